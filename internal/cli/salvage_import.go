package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/salvage/format4"
	"github.com/tidemark/tidemark/internal/store/s3"
)

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import --config OLD_FILE",
		Short: "Copy the snapshots of a repository with row format 3 to 5 into this one",
		Long: `Import reads a backup and the layers of a repository that is too old to be upgraded,
and publishes its snapshots in a running cluster that has buckets of its own. They
keep their files, namespaces, labels, names and times, and get new IDs. It prints
each old ID with the new one. It changes nothing in the old buckets, and can be repeated.

One chain at a time waits in $TMPDIR. The copies are not encrypted.`,
		Example: `  tidemark salvage import --config old-node.toml --node http://10.0.0.1:7401`,
		Args:    cobra.NoArgs,
	}
	var o format4.Options
	path := cmd.Flags().String("config", "", "the configuration `file` of an old node")
	cmd.Flags().StringVar(&o.Backup, "backup", "", "the `ID` of the backup (default the newest)")
	newRemote(cmd, untilDone, func(ctx context.Context, r *remote, _ []string) error {
		if *path == "" {
			return fmt.Errorf("%w: name an old node's file with --config", ErrUsage)
		}
		old, err := config.Load(*path) // That version wrote [testing] settings into its own files.
		if err != nil {
			return err
		}
		if o.Buckets, err = s3.OpenAll(old.Stores); err != nil {
			return err
		}
		if o.Host, err = r.ownHost(ctx); err != nil {
			return err
		}
		if o.StateDir, err = r.journalDir(ctx); err != nil {
			return err
		}
		o.Copied = func(old, copied string) { fmt.Fprintln(cmd.OutOrStdout(), old, copied) }
		o.Note = func(line string) { fmt.Fprintln(cmd.ErrOrStderr(), line) }
		return format4.Import(ctx, o)
	})
	cmd.Flags().Lookup("json").Hidden = true
	return cmd
}
