package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	req := &api.CheckpointVolumeRequest{}
	cmd := &cobra.Command{
		Use:   "checkpoint NAME",
		Short: "Publish a volume's files as a snapshot, and print its ID once it is durable",
		Long: `Checkpoint takes all files of a volume at one instant, and uploads what has changed.
The volume stays open, and can be written meanwhile. If a checkpoint fails, nothing is
lost: the next one has the same changes.`,
		Example: `  tidemark volume checkpoint vm1 --label sandbox=17
  tidemark volume checkpoint vm1 --last && kill $VM && tidemark volume close vm1`,
		Args: cobra.ExactArgs(1),
	}
	complete := addSavingFlags(cmd, req)
	flags := cmd.Flags()
	// This lets a volume be checkpointed again after its mount has ended, which is not a gain that was measured.
	// It is off because the snapshot may be torn. Use it once, after you have checked the files, and never in a
	// script. See journal/bugs/dirty-pages-die-with-the-mount.md.
	flags.BoolVar(&req.AcceptLoss, "accept-loss", false, "take the files although the end of the agent's mount or server may have lost stores to their shared mappings")
	// See volume.PublishOptions.Last for what this gains, and when to turn it on.
	flags.BoolVar(&req.Last, "last", false, "the volume is about to leave this host, so merge its layers first if they need it; its VM must be paused")
	// See layer.Input.Gather for what this gains, and when to turn it on.
	flags.BoolVar(&req.Template, "template", false, "many hosts will resume the snapshot, so store all of its VM's working set together")
	flags.StringVar(&req.Token, "token", "", "any new `string`; running the command again with it prints the same snapshot")
	addVolumeIDFlag(cmd, req)
	flags.StringVar(&req.SaveAs, "save-as", "", "make it the first checkpoint of this new `SANDBOX`, which the volume writes from then on")
	callsAgent(cmd, untilDone, func(ctx context.Context, a *localAgent, args []string) error {
		if err := complete(args[0]); err != nil {
			return err
		}
		resp, err := a.CheckpointVolume(ctx, req)
		if err != nil {
			return err
		}
		a.row(resp.Snapshot.Id)
		return a.object(resp, nil)
	})
	volumeGroup.AddCommand(cmd)
}

func addVolumeIDFlag(cmd *cobra.Command, req *api.CheckpointVolumeRequest) {
	cmd.Flags().Uint64Var(&req.Id, "id", 0, "only if the volume has this `ID`; needed if the token has saved an earlier volume of its name")
}
