package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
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
	// Undeletions, if set, is the snapshot's count when you decided to delete it. The call fails with
	// api.SnapshotUndeleted if it has been undeleted since. Set it if you may repeat the call after a crash.
	Undeletions *uint64
}

// Delete is DeleteSnapshot with options. It returns the time until which the snapshot is in the trash, or zero if it is gone for good.
// It also returns zero for an ID that is unknown or not the caller's to read, which Snapshot tells by api.NotFound.
func (c *Client) Delete(ctx context.Context, id string, how Deletion) (trashedUntil time.Time, _ error) {
	deleted, err := c.deleteSnapshot(ctx, &api.DeleteSnapshotRequest{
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

// deleteSnapshot sends a deletion, and fills in its count of undeletions if it has none. That is nearly always 0, so it reads
// the count only after a refusal. The refusal stands if the undeletion may have come while this call was on its way.
func (c *Client) deleteSnapshot(ctx context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	if req.Undeletions != nil {
		return c.rpc.DeleteSnapshot(ctx, req)
	}
	began := time.Now()
	req.Undeletions = new(c.undeleted.count(req.Snapshot))
	deleted, refusal := c.rpc.DeleteSnapshot(ctx, req)
	if !errors.Is(refusal, api.SnapshotUndeleted) {
		return deleted, refusal
	}
	found, err := c.SnapshotToDelete(ctx, req.Snapshot, began)
	if errors.Is(err, api.SnapshotUndeleted) {
		return nil, refusal
	}
	if err != nil && !errors.Is(err, api.SnapshotDeleted) {
		return nil, err
	}
	req.Undeletions = new(found.GetSnapshot().GetUndeletions())
	return c.rpc.DeleteSnapshot(ctx, req)
}

// ageReads is how often an undeletion's age is read. A slow reply makes the undeletion seem later than it was, and never earlier.
const ageReads = 5

// SnapshotToDelete reads a snapshot, even from the trash, for a deletion that was decided at a time from time.Now.
// It fails with api.SnapshotUndeleted if the snapshot may have come back since then, alone or with its sandbox.
func (c *Client) SnapshotToDelete(ctx context.Context, id string, decided time.Time) (*api.GetSnapshotResponse, error) {
	for range ageReads {
		found, err := c.rpc.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: id, OrTrashed: true})
		if err != nil {
			return nil, err
		}
		cameBack := found.Snapshot.GetUndeletions() > 0 || found.Snapshot.GetUndeletedUnixMs() != 0
		if !cameBack || found.UndeletedAgoMs > time.Since(decided).Milliseconds() {
			return found, nil
		}
	}
	return nil, fmt.Errorf("%w: %s may have been undeleted since its deletion began", api.SnapshotUndeleted, id)
}

// ownUndeletions has the counts that a Client's latest undeletions have returned. An age is too coarse to show
// that such an undeletion came before a deletion that follows it at once.
type ownUndeletions struct {
	mu     sync.Mutex
	counts map[string]uint64
}

const mostOwnUndeletions = 4096

func (u *ownUndeletions) note(s *api.Snapshot) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.counts == nil || len(u.counts) >= mostOwnUndeletions {
		u.counts = map[string]uint64{}
	}
	u.counts[s.Id] = s.Undeletions
}

func (u *ownUndeletions) count(id string) uint64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.counts[id]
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
		c.undeleted.note(found.Snapshot)
		return found.Snapshot, nil
	}
	reply, err := c.rpc.UndeleteSnapshot(ctx, &api.UndeleteSnapshotRequest{Snapshot: id, Undeletions: found.Snapshot.Undeletions, Names: found.Snapshot.FormerNames})
	if err != nil {
		return nil, err
	}
	c.undeleted.note(reply.Snapshot)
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
