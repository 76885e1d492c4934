package cli

import (
	"context"

	"github.com/spf13/cobra"
)

func init() {
	cmd := &cobra.Command{
		Use:   "heartbeat",
		Short: "Send a holder's heartbeats until stopped",
		Long: `Heartbeat is for a host whose agent does not send its own. Once it has run, silence
makes the holder a suspect, and a fence agent may then power the host off. It exits
with 4 if the holder is fenced, and the host should then stop its VMs.`,
		Example: `  tidemark heartbeat --holder $HOLDER &`,
		Args:    cobra.NoArgs,
	}
	r := newRemote(cmd, untilDone, func(ctx context.Context, r *remote, _ []string) error {
		outliveLogReader()
		if err := r.host().KeepAlive(ctx); ctx.Err() == nil {
			return err
		}
		return nil
	})
	r.addHolderFlag(cmd)
	root.AddCommand(cmd)
}
