package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/api"
)

// Replace moves a snapshot's names to a copy of it, and then deletes it. Both are given by ID. It
// leaves alone a name that someone else moves meanwhile.
//
// If someone else deletes the snapshot first, they presumably want the copy gone too: Replace
// deletes it, unless it has a name by then, and fails with api.SnapshotDeleted. After any other
// error, both snapshots may exist.
func (c *Client) Replace(ctx context.Context, old, replacement string) error {
	deleted, err := c.moveNamesAndDelete(ctx, old, replacement)
	for errors.Is(err, api.SnapshotNamed) { // it has just been given another name
		deleted, err = c.moveNamesAndDelete(ctx, old, replacement)
	}
	switch {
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
	// If somebody else's copy replaced the snapshot first, record that it replaces ours too. If theirs
	// has been deleted since, ours may be the last, and the node refuses.
	_, err = c.rpc.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: replacement, ReplacedBy: deleted.ReplacedBy})
	if err != nil {
		return fmt.Errorf("%w, but its copy %s is still there: %w", lost, replacement, err)
	}
	return fmt.Errorf("%w, so its copy was deleted too", lost)
}

func (c *Client) moveNamesAndDelete(ctx context.Context, old, replacement string) (*api.DeleteSnapshotResponse, error) {
	for name, err := range c.Names(ctx, "", old) {
		if err == nil {
			err = c.MoveName(ctx, name.Name, old, replacement)
		}
		if err != nil && !errors.Is(err, api.NameMoved) {
			return nil, err
		}
	}
	// Somebody may have seen two snapshots that look alike, and deleted the new one. The node then refuses.
	return c.rpc.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: old, ReplacedBy: replacement})
}
