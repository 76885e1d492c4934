package collector

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/store/pace"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// deleteTimeout bounds how long a sweeper waits for the store's reply to a batch.
const deleteTimeout = 15 * time.Second

// A batch takes a request for each bucket that it touches. Unless more is waiting, the next one lets work gather for
// gatherPerRequest for each but the first, up to longestGather. A lone chain is then as quick as the store, and a
// busy shard with many buckets does not send a request for each layer. See journal/retention-on-each-shard.md.
const gatherPerRequest, longestGather = 10 * time.Millisecond, 200 * time.Millisecond

// mostPagesInABatch bounds how much of the delete queue one batch is filled from.
const mostPagesInABatch = 4

// sweep takes layers from proposed to deleted. One task condemns them, several
// tasks called sweepers delete them, and one more retries the deletions that have failed.
//
// A dead chain is condemned from its leaf upwards. It then waits once for its recount and for the ownership record to
// be written, and is deleted in the same order, as fast as commits and DELETEs allow.
type sweep struct {
	*Collector
	recount   *recount
	condemned task.Notifier
	checked   uint64 // the last place in the queue of proposals that has been dealt with

	mu      sync.Mutex
	taken   uint64           // the last place in the delete queue that a sweeper has taken
	deleted []catalog.Doomed // layers whose parents may be waiting for a sweeper
	gathers time.Duration    // no sweeper takes a batch before this time

	again schema.Span // the part of the delete queue that deleteAgain has yet to visit in this pass
	aged  uint64      // the value of taken when that pass began
	// halves are the parts of a batch that has failed as a whole. They come before the rest of the pass, the last one first.
	halves []schema.Span
}

// condemn passes the next batch of proposals to the arbiter.
func (s *sweep) condemn(ctx context.Context) (time.Duration, error) {
	view := s.Arbiter.Committed()
	proposals := view.Proposals(schema.From(s.checked), s.Sizes.Batch)
	if len(proposals) == 0 || view.Err() != nil {
		return task.Idle(ctx, pollInterval), view.Err()
	}
	type outcome struct{ done, proposedParents bool }
	result, err := arbiter.Decide(ctx, s.Arbiter, arbiter.Background, func(tx *catalog.Tx) (outcome, error) {
		s.heed(tx)
		before := tx.State.NextSerial()
		done := tx.Condemn(proposals)
		return outcome{done, tx.State.NextSerial() > before}, nil
	})
	if !result.done {
		return slowInterval, err
	}
	s.checked = proposals[len(proposals)-1].Place()
	s.recount.wake()
	s.condemned.Notify()
	return pauseUnless(len(proposals) == s.Sizes.Batch || result.proposedParents, pollInterval), nil
}

// deleteNext gives each entry of the delete queue its first try.
func (s *sweep) deleteNext(ctx context.Context) (time.Duration, error) {
	if s.mustWait() {
		return pollInterval, nil
	}
	if wait := s.leftToGather(); wait > 0 {
		return wait, nil
	}
	ctx = s.Store.Backdate(ctx, s.Shard)
	view := s.Arbiter.Committed()
	doomed, page := s.take(view)
	if page.Uncovered {
		s.Owner.Ask()
	}
	switch {
	case len(doomed) > 0:
	case page.Last != 0:
		return 0, nil // Every entry of this page is waiting for its children.
	case page.Next != 0:
		return pollInterval, nil
	default:
		return idleInterval, view.Err()
	}
	// Try twice. If a lost reply were left to deleteAgain, it would delay the whole of a deep chain
	// by seconds.
	err := s.delete(ctx, doomed)
	if err == nil || s3.IsThrottled(err) {
		return 0, err
	}
	return 0, s.delete(ctx, doomed)
}

// proofs leaves out the layers that a mirror may still be copying, unless the bucket needs their room.
func (s *sweep) proofs(view catalog.Committed) catalog.Proofs {
	proofs := s.recount.proofs()
	if s.StoreIsFull == nil || !s.StoreIsFull() {
		proofs.Recounted = proofs.Below(view.KeptForMirrors(s.Clock.Wall()))
	}
	return proofs
}

// mustWait reports whether another batch would only queue for the store's budget, and use up its time there.
func (s *sweep) mustWait() bool { return s.DeletionWaits != nil && s.DeletionWaits() }

// leftToGather returns how long the next batch should wait for more layers.
func (s *sweep) leftToGather() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.deleted) >= s.Sizes.Batch {
		return 0
	}
	return s.gathers - s.Clock.Monotonic()
}

// take returns the parents of the layers that have just been deleted, and fills the batch with the next
// entries of the queue. So a deep chain is deleted in batches that follow each other quickly.
func (s *sweep) take(view catalog.Committed) ([]catalog.Doomed, catalog.DoomedPage) {
	proofs := s.proofs(view)
	s.mu.Lock()
	defer s.mu.Unlock()
	children := s.deleted[:min(len(s.deleted), s.Sizes.Batch)]
	s.deleted = s.deleted[len(children):]
	doomed := view.DoomedParents(proofs, children)
	var page catalog.DoomedPage
	// Most entries of a deep chain wait for their children, so one page may add few.
	for range mostPagesInABatch {
		if len(doomed) == s.Sizes.Batch {
			break
		}
		page = view.Doomed(proofs, schema.From(s.taken), s.Sizes.Batch-len(doomed))
		s.taken = max(s.taken, page.Last)
		if page.Next != 0 {
			// Skip ahead, or each read would again pass over all the entries that earlier epochs
			// have deleted.
			s.taken = page.Next - 1
		}
		doomed = append(doomed, page.Doomed...)
		if page.Last == 0 || page.Next != 0 {
			break
		}
	}
	queueHasMore := len(doomed) == s.Sizes.Batch || page.Last != 0 && page.Next == 0
	if len(doomed) > 0 && len(s.deleted) == 0 && !queueHasMore {
		s.gathers = s.Clock.Monotonic() + min(time.Duration(s.bucketsOf(doomed)-1)*gatherPerRequest, longestGather)
	}
	if len(doomed) > 0 || len(s.deleted) > 0 {
		s.condemned.Notify() // There may be work for another sweeper.
	}
	// Siblings name the same parent, and a batch that repeats a key can crash Ceph's gateway.
	slices.SortFunc(doomed, func(a, b catalog.Doomed) int { return cmp.Compare(a.Place(), b.Place()) })
	return slices.CompactFunc(doomed, func(a, b catalog.Doomed) bool { return a.Place() == b.Place() }), page
}

func (s *sweep) bucketsOf(doomed []catalog.Doomed) int {
	touched := map[int]bool{}
	for _, d := range doomed {
		touched[d.Layer().Bucket(max(s.Buckets, 1))] = true
	}
	return len(touched)
}

// deleteAgain retries the entries that are still in the queue a while after a sweeper took them. So
// an object whose deletion keeps failing does not delay any other.
func (s *sweep) deleteAgain(ctx context.Context) (time.Duration, error) {
	ctx = s.Store.Backdate(ctx, s.Shard)
	view := s.Arbiter.Committed()
	if n := len(s.halves); n > 0 {
		half := view.Doomed(s.proofs(view), s.halves[n-1], s.Sizes.Batch)
		s.halves = s.halves[:n-1]
		return 0, s.deleteOrHalve(ctx, half.Doomed)
	}
	page := view.Doomed(s.proofs(view), s.again, s.Sizes.Batch)
	if page.Last == 0 {
		s.mu.Lock()
		allGone := s.again.After == 0 && s.again.Through == s.taken
		s.again = schema.Span{Through: s.aged}
		s.aged = s.taken
		s.mu.Unlock()
		s.condemned.Notify() // A pause may have ended, or an orphan object may have been queued.
		if allGone {
			return task.Idle(ctx, slowInterval), view.Err()
		}
		return slowInterval, view.Err()
	}
	s.again.After = page.Last
	return 0, s.deleteOrHalve(ctx, page.Doomed)
}

// deleteOrHalve retries some entries, which are in the order of the queue. A store may refuse
// a whole request because of one key, so a batch that fails is tried in halves.
func (s *sweep) deleteOrHalve(ctx context.Context, doomed []catalog.Doomed) error {
	if len(doomed) == 0 {
		return nil
	}
	// The DELETEs are dated from before the last record, and the store refuses them once that is too long ago.
	s.Owner.Ask()
	defer s.condemned.Notify() // Their parents may be ready now.
	err := s.delete(ctx, doomed)
	if n := len(doomed); err != nil && !errors.Is(err, pace.ErrDeferred) && n > 1 {
		middle := doomed[n/2-1].Place()
		s.halves = append(s.halves,
			schema.Span{After: middle, Through: doomed[n-1].Place()},
			schema.Span{After: doomed[0].Place() - 1, Through: middle})
	}
	return err
}

// delete deletes the layers' objects, and confirms the layers that are gone. It fails only if the
// whole batch does, so that one bad key cannot make a sweeper back off.
func (s *sweep) delete(ctx context.Context, doomed []catalog.Doomed) error {
	if err := s.Trouble(); err != nil {
		return err
	}
	storeCtx, cancel := context.WithTimeout(ctx, deleteTimeout)
	defer cancel()
	gone, err := s.Store.Delete(storeCtx, doomed)
	if len(gone) == 0 {
		return err
	}
	if err := s.do(ctx, func(tx *catalog.Tx) { tx.Confirm(gone) }); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deleted = append(s.deleted, gone...)
	return nil
}
