package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/config"
)

// isLab is true in tidemark-lab, and false in the product.
var isLab bool

// LabMain is Main for tidemark-lab. It adds the lab's commands, and accepts the
// [testing] settings, one of which lets nodes answer the call LoadFiller.
func LabMain(store StoreMain, commands ...*cobra.Command) {
	isLab = true
	serveStore = store
	root.Use = "tidemark-lab"
	group := &cobra.Group{ID: "lab", Title: "Measuring and testing it:"}
	root.AddGroup(group)
	for _, cmd := range commands {
		cmd.GroupID = group.ID
		root.AddCommand(cmd)
	}
	Main()
}

// loadConfig reads a node's configuration. The product refuses the [testing]
// settings, because they move its clock and shorten waits that protect data.
func loadConfig(path string) (config.Node, error) {
	c, err := config.Load(path)
	if err != nil {
		return config.Node{}, err
	}
	if !isLab && c.Testing != (config.Testing{}) {
		return config.Node{}, fmt.Errorf("config %s: only tidemark-lab accepts the [testing] settings; remove them from the file and the environment", path)
	}
	return c, nil
}
