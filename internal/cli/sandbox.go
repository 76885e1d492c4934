package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

var sandboxGroup = commandGroup("sandbox", "Give a VM a name that always resumes its last checkpoint, and one writer")

// printSandbox prints a sandbox, if there is no error.
func (p *printer) printSandbox(box *api.Sandbox, err error) error {
	if err != nil {
		return err
	}
	p.row("name", box.Name)
	p.row("id", box.Id)
	p.row("generation", box.Generation)
	p.row("sequence", box.Sequence)
	p.row("head", cmp.Or(box.Head, "none"))
	p.row("writer", describeWriter(box))
	p.row("created", timeOf(box.CreatedUnixMs))
	if box.OwnBytes != 0 {
		p.row("own size", byteCount(box.OwnBytes))
	}
	if box.Parent != "" {
		p.row("parent", box.Parent)
	}
	if len(box.Labels) > 0 {
		p.row("labels", labelList(box.Labels))
	}
	if box.ExpiresUnixMs != 0 {
		p.row("expires", timeOf(box.ExpiresUnixMs))
	}
	if box.TrashedUntilUnixMs != 0 {
		p.row("in the trash until", timeOf(box.TrashedUntilUnixMs))
	}
	return p.object(box, nil)
}

// printResults prints the successes of a call for many sandboxes, and returns its failures.
func printResults(names []string, results []*api.SandboxResult, print func(i int, box *api.Sandbox) error) error {
	var failures []error
	for i, result := range results {
		if err := result.Err(); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", names[i], err))
		} else if err := print(i, result.Sandbox); err != nil {
			return err
		}
	}
	return errors.Join(failures...)
}

func describeWriter(box *api.Sandbox) string { return cmp.Or(box.WriterHost, box.Writer, "none") }

// addSandboxConditions gives its flags to a command that would depose a sandbox's
// writer. It returns a function that reads the sandbox, and checks it against them.
func addSandboxConditions(cmd *cobra.Command) func(ctx context.Context, r *remote, sandbox string) (*api.Sandbox, error) {
	generation := cmd.Flags().Uint64("take-over", 0, "depose the writer, if it has this `GENERATION`")
	sequence := cmd.Flags().Uint64("sequence", 0, "only if the last checkpoint has this `NUMBER`")
	return func(ctx context.Context, r *remote, sandbox string) (*api.Sandbox, error) {
		box, err := r.Sandbox(ctx, sandbox)
		switch {
		case err != nil:
			return nil, err
		case cmd.Flags().Changed("sequence") && *sequence != box.Sequence:
			return nil, fmt.Errorf("%w: %s is at sequence %d, and not %d", api.SandboxMoved, box.Name, box.Sequence, *sequence)
		case cmd.Flags().Changed("take-over") && *generation != box.Generation:
			return nil, fmt.Errorf("%w: %s is at generation %d, and not %d", api.SandboxTaken, box.Name, box.Generation, *generation)
		case box.Writer != "" && *generation == 0:
			return nil, fmt.Errorf("%w: %s is open on %s; close its volume, or give --take-over %d", api.SandboxTaken, box.Name, describeWriter(box), box.Generation)
		}
		return box, nil
	}
}
