package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// A reserve keeps the layers of a squashed snapshot (see catalog/reserve.go). No clock says when it may end.
// Each shard stores a note before it reads any row for a backup. So a backup whose note is not listed
// after the squash has both the copy and the deletion. Once such a backup is complete, and is newer than
// all that were listed, no restore from the newest backup needs the original. A listing may be short (I13),
// so that backup's manifest must also show that it has the copy.

const (
	reservesPage     = 256
	reservesInterval = 500 * time.Millisecond
	// waitingInterval is how often the bucket and the copies' shards are asked about reserves that must wait.
	waitingInterval = 5 * time.Second
)

// EndReserves returns the task that ends this shard's reserves once they are not needed.
func (s *Shard) EndReserves(peers api.PeerServiceClient) task.Task {
	var after uint64
	var lastPass time.Time
	return task.Task{Name: "reserves", Step: func(ctx context.Context) (time.Duration, error) {
		view := s.Arbiter.Committed()
		page := view.Reserves(after, reservesPage)
		if view.Err() != nil {
			return 0, view.Err()
		}
		isNew := func(r schema.Reserve) bool { return r.Backup == "" && !r.CopyLost }
		isOnlyPage := after == 0 && len(page) < reservesPage
		if isOnlyPage && time.Since(lastPass) < waitingInterval && !slices.ContainsFunc(page, isNew) {
			return reservesInterval, nil
		}
		lastPass = time.Now()
		after = 0
		if len(page) == reservesPage {
			after = page[len(page)-1].Original.ID.Serial
		}
		return reservesInterval, s.review(ctx, peers, page)
	}}
}

// review ends those of some committed reserves that are not needed, and brings the others up to date.
func (s *Shard) review(ctx context.Context, peers api.PeerServiceClient, page []schema.Reserve) error {
	if len(page) == 0 {
		return nil
	}
	begun, complete, err := lastBackups(ctx, s.Store)
	if err != nil {
		return err
	}
	newest := extent{store: s.Store, backup: complete}
	var needed []schema.Reserve
	var unread error
	isNeeded := map[ids.Snapshot]bool{}
	for _, r := range page {
		mayEnd := r.Backup == "" && begun == ""
		if r.Backup != "" && complete > r.Backup && unread == nil {
			mayEnd, unread = newest.has(ctx, r.Original.ReplacedBy)
		}
		if !mayEnd {
			needed = append(needed, r)
			isNeeded[r.Original.ID] = true
		}
	}
	deleted, unanswered := deletedCopies(ctx, peers, needed)
	page = slices.DeleteFunc(page, func(r schema.Reserve) bool {
		_, isDeleted := deleted[r.Copy]
		return r.CopyLost || r.Backup != "" && isNeeded[r.Original.ID] && !isDeleted
	})
	if len(page) == 0 {
		return errors.Join(unread, unanswered)
	}
	err = s.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) {
		for _, seen := range page {
			serial := seen.Original.ID.Serial
			next, isDeleted := deleted[seen.Copy]
			if isNeeded[seen.Original.ID] && (!isDeleted || next.Serial != 0) {
				tx.ExtendReserve(serial, cmp.Or(seen.Backup, begun), cmp.Or(next, seen.Copy))
			} else {
				tx.EndReserve(serial)
			}
		}
	})
	return errors.Join(err, unread, unanswered)
}

// lastBackups returns the highest ID of a backup that has begun, and that of one that is complete, or "".
func lastBackups(ctx context.Context, s Store) (begun, complete string, _ error) {
	notes, err := s.ListOwn(ctx, begunPrefix)
	if err != nil {
		return "", "", err
	}
	done, err := list(ctx, s)
	if err != nil {
		return "", "", err
	}
	noted := map[string]bool{}
	for _, note := range notes {
		if validID(note.Key) {
			noted[note.Key] = true
			begun = max(begun, note.Key)
		}
	}
	for _, b := range done {
		if noted[b.id] {
			complete = max(complete, b.id)
		} else { // An earlier version stored no note, and may have taken the ID from a wrong clock.
			begun = max(begun, b.at.UTC().Format(idFormat))
		}
	}
	if begun != "" {
		return begun, complete, nil
	}
	_, err = s.ReadOwn(ctx, anyBegun)
	if errors.Is(err, store.ErrMissing) {
		return "", "", nil
	}
	return "", "", cmp.Or(err, errNoneListed)
}

var errNoneListed = errors.New("the store lists no backup, although one was begun, so squashed snapshots keep their layers; take a backup")

// deletedCopies returns those of the reserves' copies that are known to be deleted, each with the copy
// that has replaced it, or zero. One that its shard does not know is left out, since absence proves nothing (I13).
func deletedCopies(ctx context.Context, peers api.PeerServiceClient, reserves []schema.Reserve) (deleted map[ids.Snapshot]ids.Snapshot, failure error) {
	byShard := map[ids.Shard][]string{}
	for _, r := range reserves {
		byShard[r.Copy.Shard] = append(byShard[r.Copy.Shard], r.Copy.String())
	}
	deleted = map[ids.Snapshot]ids.Snapshot{}
	for shard, copies := range byShard {
		asking, cancel := context.WithTimeout(ctx, waitingInterval)
		reply, err := peers.ConfirmSuccessors(asking, &api.ConfirmSuccessorsRequest{Shard: uint32(shard), Snapshots: copies})
		cancel()
		failure = errors.Join(failure, err)
		for gone, replacement := range reply.GetDeleted() {
			id, err := ids.ParseSnapshot(gone)
			var next ids.Snapshot
			if err == nil && replacement != "" {
				next, err = ids.ParseSnapshot(replacement)
			}
			if err != nil {
				return nil, err
			}
			deleted[id] = next
		}
	}
	return deleted, failure
}

// markIfCopyIsLost returns a reserve's row, with CopyLost if its copy was published after the backup had read that copy's shard.
func (l *loader) markIfCopyIsLost(ctx context.Context, key schema.Key, row []byte) ([]byte, error) {
	r := schema.Reserve{Original: schema.Snapshot{ID: ids.Snapshot{Shard: l.id, Serial: key.LastSerial()}}}
	decoded := schema.Decode(row, &r)
	if !decoded {
		return row, nil
	}
	hasCopy, err := l.extent.has(ctx, r.Original.ReplacedBy)
	r.CopyLost = r.CopyLost || !hasCopy
	return schema.Encode(&r), err
}

// An extent says how far a complete backup reaches on each shard.
type extent struct {
	store       Store
	backup      string
	nextSerials map[ids.Shard]uint64
}

// has reports whether a snapshot was published before the backup read its shard.
func (e *extent) has(ctx context.Context, id ids.Snapshot) (bool, error) {
	next, known := e.nextSerials[id.Shard]
	if known {
		return id.Serial < next, nil
	}
	next, err := e.readNextSerial(ctx, id.Shard)
	if err != nil {
		return false, err
	}
	if e.nextSerials == nil {
		e.nextSerials = map[ids.Shard]uint64{}
	}
	e.nextSerials[id.Shard] = next
	return id.Serial < next, nil
}

// readNextSerial returns a bound above every serial that the backup has of a shard.
func (e *extent) readNextSerial(ctx context.Context, shard ids.Shard) (uint64, error) {
	m, err := ReadManifest(ctx, e.store, e.backup, 0)
	if err != nil || int(shard) >= m.Shards {
		return 0, err
	}
	m, err = ReadManifest(ctx, e.store, e.backup, shard)
	if err != nil {
		return 0, err
	}
	var state schema.State
	err = state.Decode(m.State)
	return state.NextSerial(), err
}
