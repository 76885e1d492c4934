package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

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
	var named bool
	cmd := &cobra.Command{
		Use:   name + " SNAPSHOT...",
		Short: "Delete snapshots",
		Long: `Delete removes snapshots for good. Their layers go within seconds, except those
that another snapshot or a hold still needs. Given a name, it removes that name
and its snapshot. A snapshot with any other name is refused, unless --named.

"tidemark rm" and "tidemark snapshot delete" are the same.`,
		Example: `  tidemark rm $SNAPSHOT python:3.11
  tidemark ls --namespace ci --json | jq -r .id | xargs tidemark rm --yes`,
		Args: cobra.MinimumNArgs(1),
	}
	r := newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		plan := "This deletes for good, with the layers that nothing else needs:"
		var doomed []deletion
		for _, arg := range args {
			d, line, err := planDeletion(ctx, r, arg)
			if err != nil {
				return err
			}
			if i := slices.IndexFunc(d.names, func(n string) bool { return !slices.Contains(args, n) }); i >= 0 && !named {
				return fmt.Errorf("%w: %s is called %s; give that name too, or pass --named", api.SnapshotNamed, d.id, d.names[i])
			}
			if !slices.ContainsFunc(doomed, func(other deletion) bool { return other.id == d.id }) {
				doomed = append(doomed, d)
				plan = plan + "\n  " + line
			}
		}
		return r.confirmed(cmd, plan, func(ctx context.Context) error {
			for _, d := range doomed {
				if err := d.carryOut(ctx, r); err != nil {
					return err
				}
				r.row("deleted " + d.id)
				if err := r.object(&api.DeleteSnapshotResponse{}, map[string]any{"snapshot": d.id}); err != nil {
					return err
				}
			}
			return nil
		})
	})
	r.addYesFlag(cmd)
	cmd.Flags().BoolVar(&named, "named", false, "remove the snapshots' names too")
	return cmd
}

// A deletion is a snapshot, and the names that the user agreed to lose with it.
type deletion struct {
	id    string
	names []string
	// inFavourOf are the snapshots that must still be there, if it is deleted only because of them.
	inFavourOf []string
	pruning    bool
}

var errSpared = errors.New("a snapshot that was to be kept in its place has gone, or expires sooner")

// carryOut fails if the snapshot has gained a name since the plan was made. It
// also fails if a name has moved or the snapshot has been squashed, because the
// data then may live on under another ID. A snapshot that stays gets its names back, or its copy does.
func (d deletion) carryOut(ctx context.Context, r *remote) error {
	// It takes more rights to put a name back than to remove it, so we first point each name at
	// the snapshot that it has already. Whoever may do that may also delete the snapshot.
	_, err := d.moveNames(ctx, r, d.id)
	if err != nil {
		return err
	}
	if err := d.requireNoOtherName(ctx, r); err != nil {
		return err
	}
	removed, err := d.moveNames(ctx, r, "")
	if err == nil {
		err = d.deleteUnnamed(ctx, r)
	}
	if err == nil {
		return nil
	}
	stays := d
	if replaced, wasSquashed := errors.AsType[*client.ReplacedError](err); wasSquashed {
		stays.id = replaced.By
	}
	var lost error
	for _, name := range removed {
		failure := stays.putBack(ctx, r, name)
		if failure != nil && !errors.Is(failure, api.NameMoved) { // somebody else may have taken the name
			lost = errors.Join(lost, fmt.Errorf("%s may have lost its name %s: %w", d.id, name, failure))
		}
	}
	if lost != nil {
		return fmt.Errorf("%v\n%w", err, lost) // this must not pass for a snapshot that was merely spared
	}
	return err
}

// putBack gives a name back to the snapshot, or to the copy that has its files now.
func (d deletion) putBack(ctx context.Context, r *remote, name string) error {
	const mostSquashes = 10
	d.pruning = true // The repeat of a deletion names the copy, and that of a prune's changes nothing.
	for squashes := 0; ; squashes++ {
		err := r.MoveName(ctx, name, "", d.id)
		if !errors.Is(err, api.SnapshotDeleted) || squashes == mostSquashes {
			return err
		}
		replaced, wasSquashed := errors.AsType[*client.ReplacedError](d.deleteUnnamed(ctx, r))
		if !wasSquashed {
			return err
		}
		d.id = replaced.By
	}
}

// requireNoOtherName foresees that the node would refuse the deletion. It comes before any name is removed,
// because a quota or a kill may keep that name from being put back.
func (d deletion) requireNoOtherName(ctx context.Context, r *remote) error {
	req := &api.ListNamesRequest{Snapshot: d.id, PageSize: 1000}
	for more := len(d.names) > 0; more; more = req.PageToken != "" {
		page, err := r.Raw().ListNames(ctx, req)
		if reason := api.ReasonOf(err); reason == api.NotFound || reason == api.SnapshotDeleted {
			return nil // The next steps say what has become of it.
		} else if err != nil {
			return fmt.Errorf("%s was not deleted: %w", d.id, err)
		}
		if page.HasHidden {
			return fmt.Errorf("%w: %s has a name that this credential may not see; ask an administrator to remove it", api.SnapshotNamed, d.id)
		}
		for _, n := range page.Names {
			if !slices.Contains(d.names, n.Name) {
				return fmt.Errorf("%w: %s is now also called %s, and was not deleted", api.SnapshotNamed, d.id, n.Name)
			}
		}
		req.PageToken = page.NextPageToken
	}
	return nil
}

// moveNames points the snapshot's names at another, or removes them if that is empty. It returns
// the names that it has changed, even if it then fails.
func (d deletion) moveNames(ctx context.Context, r *remote, to string) (changed []string, _ error) {
	for _, name := range d.names {
		err := r.MoveName(ctx, name, d.id, to)
		if err == nil {
			changed = append(changed, name)
			continue
		}
		if !api.ReasonOf(err).Retryable() {
			_, gone := r.Resolve(ctx, name)
			if errors.Is(gone, api.NotFound) {
				continue // somebody else has removed it
			}
		}
		return changed, fmt.Errorf("%s was not deleted: %s: %w", d.id, name, err)
	}
	return changed, nil
}

func (d deletion) deleteUnnamed(ctx context.Context, r *remote) error {
	deleted, err := r.Raw().DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: d.id, InFavourOf: d.inFavourOf, Pruning: d.pruning})
	switch {
	case deleted.GetSpared():
		return errSpared
	case deleted.GetReplacedBy() != "":
		return &client.ReplacedError{Snapshot: d.id, By: deleted.ReplacedBy}
	}
	return err
}

func planDeletion(ctx context.Context, r *remote, arg string) (deletion, string, error) {
	s, chain, err := r.Snapshot(ctx, arg)
	if gone := errors.Is(err, api.SnapshotDeleted) || errors.Is(err, api.NotFound); gone && !client.IsName(arg) {
		return deletion{id: arg}, arg + ", which is gone already", nil
	} else if err != nil {
		return deletion{}, "", err
	}
	for _, l := range chain {
		s.Size = s.Size + l.Spec.GetSize()
		s.Depth = s.Depth + 1
	}
	all, err := r.namesOf(ctx, s.Id)
	names := all[s.Id]
	if client.IsName(arg) && !slices.Contains(names, arg) { // It has just moved, which the deletion must notice.
		names = append(names, arg)
	}
	return deletion{id: s.Id, names: names}, describeSnapshot(s, names), err
}

func describeSnapshot(s *api.Snapshot, names []string) string {
	line := fmt.Sprintf("%s in %s: %s, %s, from %s %s", s.Id, s.Namespace, english.Plural(int(s.Depth), "layer", ""), byteCount(s.Size), timeOf(s.CreatedUnixMs), labelList(s.Labels))
	line = strings.TrimSpace(line)
	if len(names) > 0 {
		line += ", called " + strings.Join(names, " and ")
	}
	return escapeLine(line)
}
