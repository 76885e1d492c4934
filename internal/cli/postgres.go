package cli

import (
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local/localpg"
)

func init() {
	var path string
	cmd := &cobra.Command{
		Use:    "postgres --config FILE",
		Short:  "Become one PostgreSQL server of a local cluster",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			settings, err := config.LoadLocalPostgres(path)
			if err != nil {
				return err
			}
			return localpg.Exec(cmd.Context(), settings)
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the file that `tidemark up` wrote")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	root.AddCommand(cmd)
}
