package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "rollback SANDBOX SEQUENCE|SNAPSHOT",
		Short: "Make an earlier checkpoint the head again",
		Long: `Rollback adds a checkpoint with the files of the earlier one. It deletes nothing, so
it can be undone by another rollback, for as long as retention keeps the checkpoints.
A script that may run it twice should give --sequence.`,
		Example: `  tidemark sandbox rollback acme/box 3`,
		Args:    cobra.ExactArgs(2),
	}
	read := addSandboxConditions(cmd)
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		box, err := read(ctx, r, args[0])
		if err != nil {
			return err
		}
		to, err := r.sequenceOf(ctx, box, args[1])
		if err != nil {
			return err
		}
		return r.printSandbox(r.RollBackSandbox(ctx, box, to))
	})
	sandboxGroup.AddCommand(cmd)
}

// sequenceOf returns the number of a checkpoint that is given by that number, or as a snapshot.
func (r *remote) sequenceOf(ctx context.Context, box *api.Sandbox, checkpoint string) (uint64, error) {
	if sequence, err := strconv.ParseUint(checkpoint, 10, 64); err == nil {
		return sequence, nil
	}
	s, _, err := r.Snapshot(ctx, checkpoint)
	if err != nil {
		return 0, err
	}
	if s.Sandbox != box.Id {
		return 0, fmt.Errorf("%w: %s is not a checkpoint of %s; \"sandbox create\" starts a sandbox from any snapshot", ErrUsage, checkpoint, box.Name)
	}
	return s.Sequence, nil
}
