package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/backoff"
)

// ErrReplaced matches every ReplacedError.
var ErrReplaced = errors.New("a squash has replaced it")

// A ReplacedError means that a snapshot is gone, but not its data.
type ReplacedError struct {
	Snapshot string
	By       string // the ID of its copy
}

func (e *ReplacedError) Error() string {
	return fmt.Sprintf("%s: %v; to delete its data, delete %s", e.Snapshot, ErrReplaced, e.By)
}

func (e *ReplacedError) Unwrap() error { return ErrReplaced }

// replaceTries is how often Replace moves the names and tries to delete.
const replaceTries = 10

// Replace moves a snapshot's names to a copy of it, and then deletes it. Both are given by ID. It
// leaves alone a name that someone else moves meanwhile.
//
// No name is moved until the node has checked the copy. If the snapshot is to stay after all, the names are moved back.
//
// If someone else deletes the snapshot first, they presumably want the copy gone too: Replace
// deletes it, unless it has a name by then, and fails with api.SnapshotDeleted. It succeeds if the copy has
// taken over the snapshot's names by then. If the snapshot keeps a name that the caller may not see or move, Replace
// deletes the copy in the same way, and fails with api.SnapshotNamed. After any other error, both snapshots may exist.
//
// It fails with api.SnapshotUndeleted if the snapshot has been undeleted since the copy was published.
//
// No node can compare the files, so the snapshot stays in the trash for api.DefaultTrash.
func (c *Client) Replace(ctx context.Context, old, replacement string) error {
	return c.replace(ctx, old, replacement, false)
}

// ReplaceSquashed is Replace for the copy that files.Squash has made of this very snapshot, which therefore skips the trash.
func (c *Client) ReplaceSquashed(ctx context.Context, old, replacement string) error {
	return c.replace(ctx, old, replacement, true)
}

func (c *Client) replace(ctx context.Context, old, replacement string, sameFiles bool) error {
	deleted, moved, err := c.moveNamesAndDelete(ctx, old, replacement, sameFiles)
	if err != nil && !api.ReasonOf(err).Retryable() {
		for _, name := range moved {
			if failure := c.moveName(ctx, name, replacement, old, true); failure != nil && !errors.Is(failure, api.NameMoved) {
				err = errors.Join(err, fmt.Errorf("the name %s may still point to the copy; move it back: %w", name, failure))
			}
		}
	}
	switch {
	case errors.Is(err, api.SnapshotNamed):
		return c.withdrawCopy(ctx, fmt.Errorf("%w: %s has a name that this caller cannot move", api.SnapshotNamed, old), replacement, old)
	case err != nil:
		return fmt.Errorf("%s was published, but %s may still be there: %w", replacement, old, err)
	case deleted.ReplacedBy == replacement:
		return nil
	case deleted.Unknown:
		// The catalog has forgotten the old snapshot. We may have deleted it ourselves in an
		// earlier try, so the copy has to stay.
		return nil
	}
	lost := fmt.Errorf("%w: %s was deleted meanwhile", api.SnapshotDeleted, old)
	if deleted.ReplacedBy != "" {
		lost = fmt.Errorf("%w: %s was replaced by %s meanwhile", api.SnapshotDeleted, old, deleted.ReplacedBy)
	}
	// If somebody else's copy replaced the snapshot first, record that it replaces ours too.
	err = c.withdrawCopy(ctx, lost, replacement, deleted.ReplacedBy)
	if len(moved) > 0 && deleted.ReplacedBy == "" && errors.Is(err, api.SnapshotNamed) {
		return nil // the snapshot could go only because the copy had taken its names, so the work is done
	}
	return err
}

// withdrawCopy deletes a copy that is not wanted after all, and adds the outcome to the reason. If the
// data is to live on in a twin, and that has been deleted since, the copy may be the last, and the node refuses.
func (c *Client) withdrawCopy(ctx context.Context, reason error, id, twin string) error {
	_, err := c.rpc.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: id, ReplacedBy: twin})
	if err != nil {
		return fmt.Errorf("%w, but its copy %s is still there: %w", reason, id, err)
	}
	return fmt.Errorf("%w, so its copy was deleted", reason)
}

// moveNamesAndDelete asks for the deletion first. The node checks the copy before it looks for names,
// so api.SnapshotNamed means that the copy is fit to take them. It returns the names that it may have moved.
func (c *Client) moveNamesAndDelete(ctx context.Context, old, replacement string, sameFiles bool) (_ *api.DeleteSnapshotResponse, moved []string, _ error) {
	var pause backoff.Backoff
	for tries := 0; ; tries++ {
		deleted, err := c.deleteOriginal(ctx, &api.DeleteSnapshotRequest{Snapshot: old, ReplacedBy: replacement, SameFiles: sameFiles})
		if tries == replaceTries || !errors.Is(err, api.SnapshotNamed) {
			return deleted, moved, err
		}
		if tries > 0 {
			// It may just have been given another name. If ctx ends meanwhile, the next call says so.
			_ = pause.Wait(ctx)
		}
		for name, err := range c.Names(ctx, "", old) {
			if err != nil {
				return nil, moved, err
			}
			err = c.moveName(ctx, name.Name, old, replacement, true)
			switch {
			case err == nil, errors.Is(err, api.TokenExpired): // An expired request may have moved it. If not, the next round does.
				moved = append(moved, name.Name)
			case errors.Is(err, api.PermissionDenied):
				return nil, moved, fmt.Errorf("%w: %w", api.SnapshotNamed, err)
			case !errors.Is(err, api.NameMoved):
				return nil, moved, err
			}
		}
	}
}

// deleteOriginal deletes a snapshot in favour of its copy. A copy records its original's last undeletion. If there has been
// none since, then the copy shows that the caller has decided after it, and stands for the caller's count.
func (c *Client) deleteOriginal(ctx context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	deleted, refusal := c.rpc.DeleteSnapshot(ctx, req)
	if !errors.Is(refusal, api.SnapshotUndeleted) {
		return deleted, refusal
	}
	original, err := c.rpc.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: req.Snapshot, OrTrashed: true})
	if errors.Is(err, api.SnapshotDeleted) {
		return c.rpc.DeleteSnapshot(ctx, req) // The reply says what has replaced it.
	}
	if err != nil {
		return nil, err
	}
	copied, err := c.rpc.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: req.ReplacedBy, OrTrashed: true})
	if err != nil {
		return nil, err
	}
	if copied.Snapshot.GetUndeletedUnixMs() != original.Snapshot.GetUndeletedUnixMs() {
		return nil, refusal
	}
	req.Undeletions = new(original.Snapshot.GetUndeletions())
	return c.rpc.DeleteSnapshot(ctx, req)
}
