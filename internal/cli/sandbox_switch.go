package cli

import "github.com/spf13/cobra"

// hideSandboxes keeps sandboxes out of the product's help, because its nodes refuse them; see config.Testing.Sandboxes.
// This file and its one caller go with that setting.
func hideSandboxes() {
	if isLab {
		return
	}
	sandboxGroup.Hidden = true
	for _, path := range [][]string{{"push"}, {"volume", "open"}, {"volume", "checkpoint"}, {"grant", "sign"}} {
		cmd, _, err := root.Find(path)
		cobra.CheckErr(err)
		for _, name := range []string{"sandbox", "sequence", "take-over", "save-as"} {
			if flag := cmd.Flags().Lookup(name); flag != nil {
				flag.Hidden = true
			}
		}
	}
}
