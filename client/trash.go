package client

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
)

// A Deletion says how to delete a snapshot. The zero value deletes it for good, unless its namespace has a least time in the trash.
type Deletion struct {
	// TrashFor is for how long Undelete can bring the snapshot back. It counts against its quota until then.
	TrashFor time.Duration
	// Mode can purge a snapshot that is in the trash already.
	Mode api.TrashMode
	// Names are removed with the snapshot. If it has any other, or one of these has moved, nothing changes.
	Names []string
	// Undeletions is the snapshot's count when you decided to delete it, and nil means 0. With any other count the call
	// fails with api.SnapshotUndeleted. So a deletion that is late or repeated cannot undo an undeletion.
	Undeletions *uint64
}

// Delete is DeleteSnapshot with options. It returns the time until which the snapshot is in the trash, or zero if it is gone for good.
// It also returns zero for an ID that is unknown or not the caller's to read, which Snapshot tells by api.NotFound.
func (c *Client) Delete(ctx context.Context, id string, how Deletion) (trashedUntil time.Time, _ error) {
	deleted, err := c.rpc.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{
		Snapshot: id, TrashForMs: milliseconds(how.TrashFor), TrashMode: how.Mode, Names: how.Names, Undeletions: how.Undeletions,
	})
	if deleted.GetTrashedUntilUnixMs() != 0 {
		trashedUntil = time.UnixMilli(deleted.TrashedUntilUnixMs)
	}
	if deleted.GetReplacedBy() != "" {
		return trashedUntil, &ReplacedError{Snapshot: id, By: deleted.ReplacedBy}
	}
	return trashedUntil, err
}

// Undelete brings a snapshot back from the trash, with its ID, labels and key, and returns it. The names
// that were removed with it are in the result's FormerNames, and it has those again that were free. A snapshot that
// is not deleted is returned as it is. One that is gone for good gives api.SnapshotDeleted or api.NotFound.
func (c *Client) Undelete(ctx context.Context, id string) (*api.Snapshot, error) {
	found, err := c.rpc.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: id, OrTrashed: true})
	if err != nil {
		return nil, err
	}
	if !found.Snapshot.Deleted {
		return found.Snapshot, nil
	}
	reply, err := c.rpc.UndeleteSnapshot(ctx, &api.UndeleteSnapshotRequest{Snapshot: id, Undeletions: found.Snapshot.Undeletions, Names: found.Snapshot.FormerNames})
	if err != nil {
		return nil, err
	}
	reply.Snapshot.FormerNames = found.Snapshot.FormerNames
	return reply.Snapshot, nil
}

// SetTrash makes every snapshot that is deleted from a namespace stay in the trash for at least some time, whoever
// deletes it and however. Only an admin may shorten that time.
func (c *Client) SetTrash(ctx context.Context, namespace string, least time.Duration) error {
	_, err := changeSetting(ctx, c, nil, func(token string) (*api.SetTrashResponse, error) {
		return c.rpc.SetTrash(ctx, &api.SetTrashRequest{Token: token, Namespace: namespace, LeastTrashMs: milliseconds(least)})
	})
	return err
}
