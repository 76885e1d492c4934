package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file lets rm, undelete and ls --deleted work on sandboxes too.

// takesSandboxes is false for the same commands under "snapshot".
func takesSandboxes(cmd *cobra.Command) bool { return cmd.Parent() == root }

// isSandbox tells a sandbox's ID or name from a snapshot's. A snapshot's name ends in a colon and a tag, and a sandbox's cannot.
func isSandbox(arg string) bool {
	_, notAnID := ids.ParseSandbox(arg)
	_, notAName := ids.ParseSandboxName(arg)
	return notAnID == nil || notAName == nil
}

// planSandboxDeletion is planDeletion for a sandbox.
func planSandboxDeletion(ctx context.Context, r *remote, arg string) (deletion, string, error) {
	box, err := r.Sandbox(ctx, arg)
	isName := ids.IsSandboxName(arg)
	switch {
	case errors.Is(err, api.NotFound) && isName:
		return deletion{}, "", fmt.Errorf(`%w: no sandbox is called %s; a snapshot's name needs its tag, and a sandbox in the trash its ID from "ls --deleted"`, api.NotFound, arg)
	case errors.Is(err, api.NotFound):
		return deletion{id: arg, sandbox: &api.Sandbox{Id: arg, Deleted: true}}, arg + ", which is gone already", nil
	case err != nil:
		return deletion{}, "", err
	case box.Writer != "":
		return deletion{}, "", fmt.Errorf(`%w: %s is open on %s; close its volume, or use "sandbox delete --take-over %d"`,
			api.SandboxTaken, box.Name, describeWriter(box), box.Generation)
	}
	if isName {
		err = r.refuseLikeName(ctx, box)
	}
	line := fmt.Sprintf("the sandbox %s (%s), with all its checkpoints up to number %d", box.Name, box.Id, box.Sequence)
	return deletion{id: box.Id, sandbox: box, undeletions: box.Undeletions}, escapeLine(line), err
}

// refuseLikeName is for a user who types "acme/box", and means the snapshot "acme/box:latest".
func (r *remote) refuseLikeName(ctx context.Context, box *api.Sandbox) error {
	for name, err := range r.Names(ctx, box.Name+":", "") {
		if err != nil {
			return err
		}
		return ambiguous(box, name.Name)
	}
	return nil
}

func ambiguous(box *api.Sandbox, name string) error {
	return fmt.Errorf("%w: %s is a sandbox, and %s is a snapshot; give %s for the sandbox, or the snapshot's whole name", ErrUsage, box.Name, name, box.Id)
}

// undeleteSandbox is for the command that takes snapshots too.
func (r *remote) undeleteSandbox(ctx context.Context, arg string) error {
	box, err := r.findDeletedSandbox(ctx, arg)
	if err != nil {
		return err
	}
	if ids.IsSandboxName(arg) {
		if err := r.refuseLikeFormerName(ctx, box); err != nil {
			return err
		}
	}
	box, err = r.UndeleteSandbox(ctx, box)
	if err != nil {
		return err
	}
	r.row(fmt.Sprintf("undeleted the sandbox %s (%s)", box.Name, box.Id))
	return r.object(box, nil)
}

// refuseLikeFormerName is refuseLikeName for the trash, where the snapshot would stay while its user believes it to be back.
func (r *remote) refuseLikeFormerName(ctx context.Context, box *api.Sandbox) error {
	isLike := func(name string) bool { return strings.HasPrefix(name, box.Name+":") }
	for s, err := range r.Find(ctx, client.Query{Namespace: box.Namespace, Trashed: true}) {
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(s.FormerNames, isLike); i >= 0 {
			return ambiguous(box, s.FormerNames[i])
		}
	}
	return nil
}

// listDeletedSandboxes adds to the table of ls --deleted. A sandbox has no labels, so a query for one finds none.
func (r *remote) listDeletedSandboxes(ctx context.Context, query client.Query) error {
	if len(query.Labels) > 0 {
		return nil
	}
	return printAll(&r.printer, r.DeletedSandboxes(ctx, query.Namespace), func(box *api.Sandbox) []any {
		return []any{box.Id, box.Namespace, timeOf(box.CreatedUnixMs), timeOf(box.DeletedUnixMs), timeOf(box.TrashedUntilUnixMs), "(sandbox)", box.Name, ""}
	})
}
