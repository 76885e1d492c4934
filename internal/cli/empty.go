package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// mayBeEmpty annotates a flag for which the empty string has a meaning of its own.
const mayBeEmpty = "may-be-empty"

// refuseEmpty refuses empty arguments and flag values, which is what a shell makes of a variable
// that is not set. If they counted as "not given", a script could publish without a parent, prune
// the default namespace, or act on another cluster.
func refuseEmpty(cmd *cobra.Command, args []string) error {
	const hint = "is a shell variable not set?"
	if i := slices.Index(args, ""); i >= 0 {
		return fmt.Errorf("argument %d is empty; %s", i+1, hint)
	}
	var err error
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		for _, value := range valuesOf(cmd, flag) {
			switch {
			case strings.TrimSpace(value) == "" && flag.Annotations[mayBeEmpty] == nil:
				err = fmt.Errorf("--%s has an empty value; %s", flag.Name, hint)
			case strings.HasPrefix(value, "--"):
				// Without quotes, the variable vanishes and the next word takes its place.
				err = fmt.Errorf("--%s has the value %s; %s", flag.Name, value, hint)
			}
		}
	})
	return err
}

// valuesOf returns the strings that a flag was given. For labels, they are the
// names and the values.
func valuesOf(cmd *cobra.Command, flag *pflag.Flag) []string {
	var values []string
	list, isList := flag.Value.(pflag.SliceValue)
	labels, notLabels := cmd.Flags().GetStringToString(flag.Name)
	switch {
	case isList:
		values = list.GetSlice()
	case notLabels == nil:
		for name, value := range labels {
			values = append(values, name, value)
		}
	default:
		values = []string{flag.Value.String()}
	}
	if len(values) == 0 {
		return []string{""}
	}
	return values
}
