package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

func init() { sandboxGroup.AddCommand(sandboxDelete(), sandboxUndelete(), sandboxExpire()) }

func sandboxDelete() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete SANDBOX...",
		Short: "Delete a sandbox with all its checkpoints",
		Long: `Delete frees the name at once. "sandbox undelete" undoes it for 30 minutes.
Until then the checkpoints stay. One that has a name stays until it has none.

It succeeds if there is no such sandbox. To delete one from the trash, give its ID and --now.
It takes up to 1,000 sandboxes, and each succeeds or fails by itself.

` + undeletionsHelp,
		Example: `  tidemark sandbox delete acme/box`,
		Args:    cobra.RangeArgs(1, api.MaxSandboxes),
	}
	read := addSandboxConditions(cmd)
	now := cmd.Flags().Bool("now", false, "skip the trash, so that it cannot be undone")
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		how := client.SandboxDeletion{TrashFor: api.DefaultTrash}
		if *now {
			how = client.SandboxDeletion{Mode: api.TrashMode_TRASH_MODE_PURGE}
		}
		readToDelete := func(t target) (*api.Sandbox, error) {
			box, err := read(ctx, r, t.what)
			if err != nil {
				return nil, err
			}
			return box, t.check(api.SandboxMoved, box.Id, box.Undeletions)
		}
		if len(args) > 1 {
			return r.deleteSandboxes(ctx, args, readToDelete, how)
		}
		t := parseTarget(args[0])
		box, err := readToDelete(t)
		if errors.Is(err, api.NotFound) {
			return r.printNoSandbox(t)
		}
		if err != nil {
			return err
		}
		return r.deleteSandbox(ctx, box, how)
	})
	return cmd
}

func (p *printer) printNoSandbox(t target) error {
	p.row("there was no " + t.what)
	return p.object(&api.Sandbox{Deleted: true}, nil)
}

// deleteSandboxes reads some sandboxes side by side, and deletes in one call those that it may.
func (r *remote) deleteSandboxes(ctx context.Context, args []string, read func(target) (*api.Sandbox, error), how client.SandboxDeletion) error {
	const readsAtOnce = 256
	boxes, failures := make([]*api.Sandbox, len(args)), make([]error, len(args))
	var reading errgroup.Group
	reading.SetLimit(readsAtOnce)
	for i, arg := range args {
		reading.Go(func() error {
			boxes[i], failures[i] = read(parseTarget(arg))
			return nil
		})
	}
	_ = reading.Wait() // Each has its own error.
	var doomed []*api.Sandbox
	var names []string
	for i, err := range failures {
		switch {
		case errors.Is(err, api.NotFound):
			failures[i] = r.printNoSandbox(parseTarget(args[i]))
		case err == nil:
			doomed = append(doomed, boxes[i])
			names = append(names, boxes[i].Name)
		}
	}
	if len(doomed) == 0 {
		return errors.Join(failures...)
	}
	results, err := r.DeleteSandboxes(ctx, doomed, how)
	if err == nil {
		err = printResults(names, results, func(i int, deleted *api.Sandbox) error { return r.printDeletedSandbox(doomed[i], deleted) })
	}
	return errors.Join(append(failures, err)...)
}

// deleteSandbox deletes a sandbox if it is still as it was read, and prints the outcome.
func (r *remote) deleteSandbox(ctx context.Context, box *api.Sandbox, how client.SandboxDeletion) error {
	if isGone := box.Name == ""; isGone {
		r.row("deleted " + box.Id)
		return r.object(box, nil)
	}
	deleted, err := r.DeleteSandbox(ctx, box, how)
	if err != nil {
		return err
	}
	return r.printDeletedSandbox(box, deleted)
}

func (r *remote) printDeletedSandbox(box, deleted *api.Sandbox) error {
	if deleted.TrashedUntilUnixMs == 0 {
		r.row("deleted " + box.Name)
	} else {
		r.row(fmt.Sprintf("deleted %s, which is %s in the trash until %s", box.Name, box.Id, timeOf(deleted.TrashedUntilUnixMs)))
	}
	return r.object(deleted, nil)
}

func sandboxUndelete() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "undelete SANDBOX",
		Short:   "Take a sandbox out of the trash",
		Long:    `If several in the trash have the name, give an ID from "sandbox list --deleted".`,
		Example: `  tidemark sandbox undelete acme/box`,
		Args:    cobra.ExactArgs(1),
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		box, err := r.findDeletedSandbox(ctx, args[0])
		if err != nil {
			return err
		}
		return r.printSandbox(r.UndeleteSandbox(ctx, box))
	})
	return cmd
}

// findDeletedSandbox returns the sandbox that an ID or a name means, and prefers one in the trash to a live one.
func (r *remote) findDeletedSandbox(ctx context.Context, sandbox string) (*api.Sandbox, error) {
	name, notAName := ids.ParseSandboxName(sandbox)
	if notAName != nil {
		return r.Sandbox(ctx, sandbox)
	}
	var found *api.Sandbox
	for box, err := range r.DeletedSandboxes(ctx, name.Namespace) {
		switch {
		case err != nil:
			return nil, err
		case box.Name != sandbox:
		case found != nil:
			return nil, fmt.Errorf("%w: both %s and %s in the trash were %s; give an ID", ErrUsage, found.Id, box.Id, sandbox)
		default:
			found = box
		}
	}
	if found == nil {
		return r.Sandbox(ctx, sandbox)
	}
	return found, nil
}

func sandboxExpire() *cobra.Command {
	var ttl age
	cmd := &cobra.Command{
		Use:     "expire SANDBOX (--ttl AGE | --never)",
		Short:   "Change when the cluster deletes a sandbox",
		Long:    "An expired sandbox is deleted with its checkpoints, as soon as it has no writer.",
		Example: `  tidemark sandbox expire acme/box --ttl 7d`,
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().Var(&ttl, "ttl", "it expires this long from now, such as 90m, 12h or 30d")
	never := cmd.Flags().Bool("never", false, "remove its expiry")
	cmd.MarkFlagsOneRequired("ttl", "never")
	cmd.MarkFlagsMutuallyExclusive("ttl", "never")
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		if ttl == 0 && !*never {
			return fmt.Errorf("%w: give a --ttl above 0, or --never", ErrUsage)
		}
		box, err := r.Sandbox(ctx, args[0])
		if err != nil {
			return err
		}
		return r.printSandbox(r.SetSandboxExpiry(ctx, box, time.Duration(ttl)))
	})
	return cmd
}
