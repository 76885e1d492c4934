package cli

import (
	"encoding/json"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/base/version"
)

func init() {
	cmd := &cobra.Command{
		Use:     "version",
		Short:   "Print this program's version",
		Long:    `Version needs no cluster. "tidemark status" shows the version of each node.`,
		Example: `  tidemark version --json`,
		Args:    cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		platform := runtime.GOOS + "/" + runtime.GOARCH
		if *asJSON {
			fields := map[string]string{"version": version.String(), "go": runtime.Version(), "platform": platform}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(fields)
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "tidemark %s (%s, %s)\n", version.String(), runtime.Version(), platform)
		return err
	}
	root.AddCommand(cmd)
}
