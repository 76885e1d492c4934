package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	req := &api.ForkVolumeRequest{Checkpoint: &api.CheckpointVolumeRequest{}}
	cmd := &cobra.Command{
		Use:   "fork NAME CHILD...",
		Short: "Capture a volume, open others on that capture, and print their paths",
		Long: `Fork is "volume capture", and then opens each child on that capture, without waiting
for the bucket. The volume's VM runs on, and the children's VMs share their memory.
A child's own checkpoints become durable after the capture has.`,
		Example: `  tidemark volume fork vm1 try1 try2 try3
  tidemark volume fork vm1 try4 --capture "$step" --sandbox-prefix acme/`,
		Args: cobra.MinimumNArgs(2),
	}
	complete := addSavingFlags(cmd, req.Checkpoint)
	addVolumeIDFlag(cmd, req.Checkpoint)
	flags := cmd.Flags()
	flags.StringVar(&req.Checkpoint.Token, "token", "", "any new `string`, which \"volume wait\" takes too; running the command again with it prints the same children")
	flags.StringVar(&req.Capture, "capture", "", "fork the earlier capture with this `token`, and take no new one")
	prefix := flags.String("sandbox-prefix", "", "each child's first checkpoint creates the sandbox whose name is this `prefix` and the child's")
	flags.StringVar(&req.Grant, "grant", "", "a `grant` that names the snapshot of --capture, if this host needs grants and no longer holds it")
	grants := flags.StringToString("child-grant", nil, "a `CHILD=GRANT`, as for \"volume extend\"; repeat it for more")
	callsAgent(cmd, untilDone, func(ctx context.Context, a *localAgent, args []string) error {
		if err := complete(args[0]); err != nil {
			return err
		}
		for name := range *grants {
			if !slices.Contains(args[1:], name) {
				return fmt.Errorf("%w: --child-grant names %q, which is not among the children", ErrUsage, name)
			}
		}
		req.Children = nil
		for _, name := range args[1:] {
			child := &api.Fork{Name: name, Grant: (*grants)[name]}
			if *prefix != "" {
				child.Sandbox = *prefix + name
			}
			req.Children = append(req.Children, child)
		}
		resp, err := a.ForkVolume(ctx, req)
		if err != nil {
			return err
		}
		for _, child := range resp.Children {
			a.row(child.Path)
		}
		return a.object(resp, nil)
	})
	volumeGroup.AddCommand(cmd)
}

func init() {
	req := &api.RollBackVolumeRequest{}
	cmd := &cobra.Command{
		Use:   "rollback NAME",
		Short: "Take a volume back to a capture, a checkpoint or its start, and print a token for \"volume wait\"",
		Long: `Rollback drops what was written since the volume's last capture or checkpoint, and gives
it the files of an earlier point. It kills a VMM that the agent has started or attached,
so start the VM again afterwards. The volume keeps its name, and gets a new ID.

The rollback is saved as one more capture, after those that are waiting. Only then does
a sandbox's head move. A volume that goes back to its start before any checkpoint has
nothing to save, and no token is printed.`,
		Example: `  step=$(tidemark volume capture vm1)
  tidemark volume rollback vm1 --capture "$step"`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	capture := flags.String("capture", "", "the `token` of one of its captures, which need not be durable")
	snapshot := flags.String("snapshot", "", "the `ID` of one of its checkpoints, or of its sandbox's")
	start := flags.Bool("start", false, "the point at which it was forked or opened")
	flags.Uint64Var(&req.Id, "id", 0, "leave the volume alone unless it has this `ID`")
	flags.StringVar(&req.Token, "token", "", "any new `string`; running the command again with it does nothing more")
	flags.StringVar(&req.Grant, "grant", "", "a `grant` that names the snapshot, if this host needs grants and no longer holds it")
	flags.StringToStringVar(&req.Labels, "label", nil, "a `NAME=VALUE` for the rollback's checkpoint; repeat it for more")
	callsAgent(cmd, untilDone, func(ctx context.Context, a *localAgent, args []string) error {
		req.Name = args[0]
		switch {
		case *capture != "" && *snapshot == "" && !*start:
			req.To = &api.RollBackVolumeRequest_Capture{Capture: *capture}
		case *capture == "" && *snapshot != "" && !*start:
			req.To = &api.RollBackVolumeRequest_Snapshot{Snapshot: *snapshot}
		case *capture == "" && *snapshot == "" && *start:
			req.To = &api.RollBackVolumeRequest_Start{Start: true}
		default:
			return fmt.Errorf("%w: give one of --capture, --snapshot and --start", ErrUsage)
		}
		resp, err := a.RollBackVolume(ctx, req)
		if err != nil {
			return err
		}
		if resp.Capture != nil {
			a.row(resp.Capture.Token)
		}
		return a.object(resp, nil)
	})
	volumeGroup.AddCommand(cmd)
}
