package cli

import (
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/store/localstore"
)

func init() {
	var path string
	cmd := &cobra.Command{
		Use:   "store --config FILE",
		Short: "Serve one S3 bucket from a directory",
		Long: `Store is the object store of a local cluster, and "tidemark up" starts it for
you. It syncs every object before it answers, but keeps only one copy.

The file has five keys:

  listen = "127.0.0.1:7400"
  dir = "/var/lib/tidemark-store"
  bucket = "tidemark"
  access_key = "..."
  secret_key = "..."

With host_access_key and host_secret_key, it has a second key that can only read layers.
With quota_kib, it refuses any PUT that does not fit beside the objects that it has.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			outliveLogReader()
			settings, err := config.LoadLocalStore(path)
			if err != nil {
				return err
			}
			// The heap is small and each request makes much garbage.
			debug.SetGCPercent(800)
			return localstore.Serve(cmd.Context(), settings)
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the configuration file")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	root.AddCommand(cmd)
}
