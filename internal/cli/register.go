package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "register HOST BOOT_ID",
		Short: "Print the holder ID for one life of a host",
		Long: `Register prints the ID under which a host takes holds. The same HOST and BOOT_ID
give the same ID. A new BOOT_ID gives a new one, and fences nobody.`,
		Example: `  export TIDEMARK_HOLDER=$(tidemark register $(hostname) $(cat /proc/sys/kernel/random/boot_id))`,
		Args:    cobra.ExactArgs(2),
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		host, err := r.Register(ctx, args[0], args[1])
		if err != nil {
			return err
		}
		r.row(host.ID())
		return r.object(&api.RegisterHostResponse{Holder: host.ID()}, nil)
	})
	root.AddCommand(cmd)
}
