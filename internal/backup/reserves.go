package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A reserve keeps the layers of a squashed snapshot (see catalog/reserve.go). No clock says when it may end.
// Each shard commits a backup's ID before it reads any row for it. So after a squash, the shards of the original and of
// the copy know the highest ID of a backup that may lack the deletion or the copy. Once a backup with a higher ID is complete,
// no restore from the newest backup needs the original. A short listing (I13) can only make that seem later.
//
// Earlier versions committed no such ID. For the sake of their backups, the reserve also waits for all that
// the bucket lists, and the newer backup's manifest must show that it has the copy.

const (
	reservesPage     = 256
	reservesInterval = 500 * time.Millisecond
	// waitingInterval is how often the bucket and the copies' shards are asked about reserves that must wait.
	waitingInterval = 5 * time.Second
	// replicasWaitMs is how far a replica may be behind without keeping reserves from ending.
	replicasWaitMs = 1500
)

// EndReserves returns the task that ends this shard's reserves once they are not needed.
func (s *Shard) EndReserves(peers api.PeerServiceClient, c clock.Clock) task.Task {
	var after uint64
	var nextPass time.Duration
	return task.Task{Name: "reserves", Step: func(ctx context.Context) (time.Duration, error) {
		view := s.Arbiter.Committed()
		page := view.Reserves(after, reservesPage)
		if view.Err() != nil {
			return 0, view.Err()
		}
		isNew := func(r schema.Reserve) bool { return r.Backup == "" && !r.CopyLost }
		isOnlyPage := after == 0 && len(page) < reservesPage
		if isOnlyPage && c.Monotonic() < nextPass && !slices.ContainsFunc(page, isNew) {
			return reservesInterval, nil
		}
		nextPass = c.Monotonic() + waitingInterval
		after = 0
		if len(page) == reservesPage {
			after = page[len(page)-1].Original.ID.Serial
		}
		err := s.review(ctx, peers, page)
		if after != 0 {
			if _, stays := s.Arbiter.Committed().Reserve(after); !stays {
				return 0, err // A rule may have left very many while a replica was down.
			}
		}
		return reservesInterval, err
	}}
}

// review ends those of some committed reserves that are not needed, and brings the others up to date.
func (s *Shard) review(ctx context.Context, peers api.PeerServiceClient, page []schema.Reserve) error {
	page = slices.DeleteFunc(slices.Clone(page), func(r schema.Reserve) bool { return r.CopyLost }) // a recovery revives those
	if len(page) == 0 {
		return nil
	}
	lags, unasked := ownReplicasLag(ctx, peers, page[0].Original.ID.Shard)
	answers, unanswered := askAboutCopies(ctx, peers, page)
	var ended, squashed, orphaned []schema.Reserve
	for _, r := range page {
		switch answer := answerAbout(r, answers); {
		case answer.lost.Serial != 0: // This cannot wait, since only the copy's tombstone may know it.
			orphaned = append(orphaned, r)
		case lags || answer.atRisk:
			// The copy could still be lost, and with it any snapshot in whose favour that has been deleted.
		case !r.AwaitsBackup() && (r.Displaced || answer.deleted && answer.replacedBy.Serial == 0):
			ended = append(ended, r)
		default:
			squashed = append(squashed, r)
		}
	}
	needless, extended, unread := s.compareWithBackups(ctx, squashed, answers)
	ended = append(ended, needless...)
	var err error
	if len(ended)+len(extended)+len(orphaned) > 0 {
		err = s.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) {
			for _, r := range ended {
				tx.EndReserve(r.Original.ID.Serial)
			}
			for _, r := range extended {
				tx.ExtendReserve(r.Original.ID.Serial, r.Backup, r.Copy)
			}
			for _, r := range orphaned {
				// If what is lost is only a copy of the copy, the first one has the files again, and the reserve stays.
				tx.ExtendReserve(r.Original.ID.Serial, r.Backup, r.Original.ReplacedBy)
				tx.Revive(r.Original.ID.Serial, answerAbout(r, answers).lost)
			}
		})
	}
	return errors.Join(err, unread, unasked, unanswered)
}

// ownReplicasLag reports whether a replica may lack the deletions on a shard, or the moves of their names on shard 0.
func ownReplicasLag(ctx context.Context, peers api.PeerServiceClient, own ids.Shard) (bool, error) {
	for _, shard := range slices.Compact([]ids.Shard{0, own}) {
		reply, err := confirm(ctx, peers, shard, nil)
		if err != nil || reply.ReplicasLag {
			return true, err
		}
	}
	return false, nil
}

// answerAbout returns the answer about a reserve's copy, with the worst that is known of the others that it awaits. Silence counts as a risk.
func answerAbout(r schema.Reserve, answers map[ids.Snapshot]copyAnswer) copyAnswer {
	worst := answers[r.Copy]
	for _, id := range r.Others {
		worst.lost = cmp.Or(worst.lost, answers[id].lost)
	}
	for _, id := range awaited(r) {
		answer, answered := answers[id]
		worst.atRisk = worst.atRisk || answer.atRisk || !answered
		worst.lastBackup = max(worst.lastBackup, answer.lastBackup)
	}
	return worst
}

// awaited returns the snapshots that every replica must have before a reserve ends.
func awaited(r schema.Reserve) []ids.Snapshot {
	all := slices.Concat([]ids.Snapshot{r.Copy}, r.Others, r.Original.NamedCopies)
	return slices.DeleteFunc(all, func(id ids.Snapshot) bool { return id.Serial == 0 })
}

// compareWithBackups returns those of some reserves that no restore needs, and those of the others that have changed.
func (s *Shard) compareWithBackups(ctx context.Context, reserves []schema.Reserve, answers map[ids.Snapshot]copyAnswer) (needless, extended []schema.Reserve, _ error) {
	if len(reserves) == 0 {
		return nil, nil, nil
	}
	begun, complete, err := lastBackups(ctx, s.Store)
	if err != nil {
		return nil, nil, err
	}
	view := s.Arbiter.Committed()
	begun = max(begun, view.LastBackup())
	if view.Err() != nil {
		return nil, nil, view.Err()
	}
	s.forgetMisdated(reserves, begun)
	needless, waiting, unread := s.outdoneBy(ctx, complete, reserves)
	for _, r := range waiting {
		answer := answerAbout(r, answers)
		if r.Backup != "" && !answer.deleted {
			continue
		}
		r.Backup = cmp.Or(r.Backup, max(begun, answer.lastBackup))
		if answer.deleted {
			r.Copy = answer.replacedBy
		}
		if r.Backup == "" {
			needless = append(needless, r)
		} else {
			extended = append(extended, r)
		}
	}
	return needless, extended, unread
}

// outdoneBy divides reserves into those that a complete backup has made needless, and the others.
func (s *Shard) outdoneBy(ctx context.Context, complete string, reserves []schema.Reserve) (outdone, others []schema.Reserve, unread error) {
	newest := extent{store: s.Store, backup: complete, skipsUndone: true}
	for _, r := range reserves {
		hasCopy := r.Backup != "" && complete > r.Backup && unread == nil
		for _, id := range slices.Concat(r.Successors(), r.Original.NamedCopies) {
			if hasCopy {
				hasCopy, unread = newest.has(ctx, id)
			}
		}
		if hasCopy && unread == nil {
			outdone = append(outdone, r)
		} else {
			others = append(others, r)
		}
	}
	return outdone, others, unread
}

// forgetMisdated makes those reserves new again that wait for a misdated backup, once an operator has deleted that.
func (s *Shard) forgetMisdated(reserves []schema.Reserve, lastBegun string) {
	for i, r := range reserves {
		if r.Backup > lastBegun && s.isMisdated(r.Backup) {
			reserves[i].Backup = ""
		}
	}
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
	if errors.Is(err, s3.ErrMissing) {
		return "", "", nil
	}
	return "", "", cmp.Or(err, errNoneListed)
}

var errNoneListed = errors.New("the store lists no backup, although one was begun, so squashed snapshots keep their layers; take a backup")

// A copyAnswer is what a copy's shard has said about it.
type copyAnswer struct {
	lastBackup string
	deleted    bool
	lost       ids.Snapshot // the copy, if its shard has forgotten it or given it up, which is no deletion (I13)
	replacedBy ids.Snapshot
	atRisk     bool // some replica lacks it, or it cannot be restored now
}

// askAboutCopies returns an answer for each of the reserves' copies, unless its shard has given none.
func askAboutCopies(ctx context.Context, peers api.PeerServiceClient, reserves []schema.Reserve) (answers map[ids.Snapshot]copyAnswer, failure error) {
	byShard := map[ids.Shard][]ids.Snapshot{}
	seen := map[ids.Snapshot]bool{}
	for _, r := range reserves {
		for _, id := range awaited(r) {
			if !seen[id] {
				seen[id] = true
				byShard[id.Shard] = append(byShard[id.Shard], id)
			}
		}
	}
	answers = map[ids.Snapshot]copyAnswer{}
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		reply, err := confirm(ctx, peers, shard, byShard[shard])
		if err != nil {
			failure = errors.Join(failure, err)
			continue
		}
		for _, id := range byShard[shard] {
			replacement, deleted := reply.Deleted[id.String()]
			answer := copyAnswer{lastBackup: reply.LastBackup, deleted: deleted, atRisk: reply.ReplicasLag || slices.Contains(reply.Unusable, id.String())}
			if slices.Contains(reply.Lost, id.String()) {
				answer.lost = id
			}
			if replacement != "" {
				answer.replacedBy, err = ids.ParseSnapshot(replacement)
			}
			if err != nil {
				return nil, err
			}
			answers[id] = answer
		}
	}
	return answers, failure
}

// confirm asks a shard about some of its snapshots, and whether every replica has all its commits.
func confirm(ctx context.Context, peers api.PeerServiceClient, shard ids.Shard, snapshots []ids.Snapshot) (*api.ConfirmSuccessorsResponse, error) {
	req := &api.ConfirmSuccessorsRequest{Shard: uint32(shard), ReplicasWaitMs: replicasWaitMs}
	for _, id := range snapshots {
		req.Snapshots = append(req.Snapshots, id.String())
	}
	ctx, cancel := context.WithTimeout(ctx, waitingInterval)
	defer cancel()
	return peers.ConfirmSuccessors(ctx, req)
}

// markIfCopyIsLost returns a reserve's row, with CopyLost if its copy was published after the backup had read that copy's shard.
func (l *loader) markIfCopyIsLost(ctx context.Context, key schema.Key, row []byte) ([]byte, error) {
	r := schema.Reserve{Original: schema.Snapshot{ID: ids.Snapshot{Shard: l.id, Serial: key.LastSerial()}}}
	decoded := schema.Decode(row, &r)
	if !decoded || r.Original.ReplacedBy.Serial == 0 {
		return row, nil
	}
	hasCopy, err := l.extent.has(ctx, r.Original.ReplacedBy)
	r.CopyLost = r.CopyLost || !hasCopy
	return schema.Encode(&r), err
}

// An extent says how far a complete backup reaches on each shard.
type extent struct {
	store  Store
	backup string
	// skipsUndone makes the backup of an undone restore reach nowhere, because its serials say nothing about this cluster's.
	skipsUndone bool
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
	if undone := m.Generation >= e.store.Generation() && !m.IsOf(e.store); undone && e.skipsUndone {
		return 0, nil
	}
	m, err = ReadManifest(ctx, e.store, e.backup, shard)
	if err != nil {
		return 0, err
	}
	var state schema.State
	err = state.Decode(m.State)
	return state.NextSerial(), err
}
