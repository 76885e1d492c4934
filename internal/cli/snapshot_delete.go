package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func init() {
	snapshotGroup.AddCommand(deleteCommand("delete"))
	root.AddCommand(deleteCommand("rm"))
}

func deleteCommand(name string) *cobra.Command {
	var named, now, dryRun bool
	trashFor := age(api.DefaultTrash)
	cmd := &cobra.Command{
		Use:   name + " SNAPSHOT...",
		Short: "Delete snapshots",
		Long: `Delete moves snapshots to the trash, from which "tidemark undelete" brings them back.
They stay there for 30 minutes, and count against their quota meanwhile. Then their
layers go, except those that another snapshot or a hold still needs. A namespace may
require a longer stay, even with --now; see "tidemark namespace set".

Given a name, it removes that name and its snapshot. A snapshot with any other name is
refused, unless --named.

` + undeletionsHelp + `

"tidemark rm" also takes a sandbox, such as acme/box, unless it has a writer.
"tidemark snapshot delete" takes only snapshots.`,
		Example: `  tidemark rm $SNAPSHOT python:3.11
  tidemark ls --namespace ci --json | jq -r .id | xargs tidemark rm --yes`,
		Args: cobra.MinimumNArgs(1),
	}
	r := newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		how := client.Deletion{TrashFor: time.Duration(trashFor)}
		plan := fmt.Sprintf("This moves to the trash, and deletes for good after %s:", trashFor.String())
		if now || trashFor == 0 {
			how = client.Deletion{Mode: api.TrashMode_TRASH_MODE_PURGE}
			plan = "This deletes for good, with the layers that nothing else needs:"
		}
		var doomed []deletion
		var targets []target
		for _, arg := range args {
			targets = append(targets, parseTarget(arg))
		}
		isGiven := func(name string) bool {
			return slices.ContainsFunc(targets, func(t target) bool { return t.what == name })
		}
		for _, t := range targets {
			planOne, reason := planDeletion, api.SnapshotUndeleted
			if takesSandboxes(cmd) && isSandbox(t.what) {
				planOne, reason = planSandboxDeletion, api.SandboxMoved
			}
			d, line, err := planOne(ctx, r, t.what)
			if err == nil && !dryRun && !d.isGone() {
				err = t.check(reason, d.id, d.undeletions)
			}
			if err != nil {
				return err
			}
			if i := slices.IndexFunc(d.names, func(n string) bool { return !isGiven(n) }); i >= 0 && !named {
				return fmt.Errorf("%w: %s is called %s; give that name too, or pass --named", api.SnapshotNamed, d.id, d.names[i])
			}
			if !slices.ContainsFunc(doomed, func(other deletion) bool { return other.id == d.id }) {
				doomed = append(doomed, d)
				plan = plan + "\n  " + line
			}
		}
		if dryRun {
			return r.printFreed(ctx, doomed)
		}
		return r.confirmed(cmd, plan, func(ctx context.Context) error {
			for _, d := range doomed {
				if err := d.remove(ctx, r, how); err != nil {
					return err
				}
			}
			return nil
		})
	})
	r.addYesFlag(cmd)
	cmd.Flags().BoolVar(&named, "named", false, "remove the snapshots' names too")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "say what deleting these snapshots would free, and change nothing")
	cmd.Flags().BoolVar(&now, "now", false, "delete for good, even what is in the trash already")
	cmd.Flags().Var(&trashFor, "trash-for", "keep them in the trash for this long, such as 12h or 7d")
	cmd.MarkFlagsMutuallyExclusive("now", "trash-for")
	return cmd
}

// A deletion is a snapshot, and the names that the user agreed to lose with it.
type deletion struct {
	id    string
	names []string
	// namespace is empty if the snapshot is gone already.
	namespace string
	// unknown says that the ID is forgotten, names nothing, or is not the user's to read.
	unknown bool
	// undeletions is the count that was read, which the user must have given.
	undeletions uint64
	// sandbox is set if the ID is a sandbox's, and is as the user was shown it.
	sandbox *api.Sandbox
}

func (d deletion) isGone() bool { return d.namespace == "" && d.sandbox.GetName() == "" }

// remove fails if the snapshot has gained a name since the plan was made. It also fails if a name has
// moved or the snapshot has been squashed, because the data then may live on under another ID.
func (d deletion) remove(ctx context.Context, r *remote, how client.Deletion) error {
	if d.sandbox != nil {
		return r.deleteSandbox(ctx, d.sandbox, client.SandboxDeletion{TrashFor: how.TrashFor, Mode: how.Mode})
	}
	how.Names = d.names
	how.Undeletions = &d.undeletions
	until, err := r.Delete(ctx, d.id, how)
	if err != nil {
		return fmt.Errorf("deleting %s: %w", d.id, err)
	}
	reply := &api.DeleteSnapshotResponse{}
	switch {
	case !until.IsZero():
		reply.TrashedUntilUnixMs = until.UnixMilli()
		r.row(fmt.Sprintf("deleted %s; it is in the trash until %s", d.id, timeOf(reply.TrashedUntilUnixMs)))
	case d.unknown:
		reply.Unknown = true
		r.row("nothing to delete: " + d.id + " " + isUnknown)
	default:
		r.row("deleted " + d.id)
	}
	return r.object(reply, map[string]any{"snapshot": d.id})
}

const isUnknown = "never existed, was deleted long ago, or is not yours to read"

// readToDelete reads a snapshot by its name or its ID. The ID may be that of one in the trash.
func (r *remote) readToDelete(ctx context.Context, arg string) (*api.GetSnapshotResponse, error) {
	if !client.IsName(arg) {
		return r.Raw().GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: arg, OrTrashed: true})
	}
	s, chain, err := r.Snapshot(ctx, arg)
	return &api.GetSnapshotResponse{Snapshot: s, Chain: chain}, err
}

func planDeletion(ctx context.Context, r *remote, arg string) (deletion, string, error) {
	found, err := r.readToDelete(ctx, arg)
	switch isID := !client.IsName(arg); {
	case isID && errors.Is(err, api.SnapshotDeleted):
		return deletion{id: arg}, arg + ", which is gone already", nil
	case isID && errors.Is(err, api.NotFound):
		return deletion{id: arg, unknown: true}, arg + ", which " + isUnknown, nil
	case err != nil:
		return deletion{}, "", err
	}
	s := found.Snapshot
	for _, l := range found.Chain {
		s.Size = s.Size + l.Spec.GetSize()
		s.Depth = s.Depth + 1
	}
	all, err := r.namesOf(ctx, s.Id)
	names := all[s.Id]
	if client.IsName(arg) && !slices.Contains(names, arg) { // It has just moved, which the deletion must notice.
		names = append(names, arg)
	}
	return deletion{id: s.Id, names: names, namespace: s.Namespace, undeletions: s.Undeletions}, describeSnapshot(s, names), err
}

func describeSnapshot(s *api.Snapshot, names []string) string {
	line := fmt.Sprintf("%s in %s: %s, %s, from %s %s", s.Id, s.Namespace, english.Plural(int(s.Depth), "layer", ""), byteCount(s.Size), timeOf(s.CreatedUnixMs), labelList(s.Labels))
	line = strings.TrimSpace(line)
	if len(names) > 0 {
		line += ", called " + strings.Join(names, " and ")
	}
	return escapeLine(line)
}
