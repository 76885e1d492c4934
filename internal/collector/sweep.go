package collector

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// deleteTimeout frees a sweeper whose batch gets no reply.
const deleteTimeout = 15 * time.Second

// sweep takes a layer from proposed to deleted. A dead chain is condemned from its
// leaf upwards, waits once for the ownership record, and is then deleted in the same
// order, as fast as commits and DELETEs allow.
type sweep struct {
	*Collector
	condemned task.Notifier
	checked   uint64 // the last place in the queue of proposals

	mu      sync.Mutex
	taken   uint64           // the last place in the delete queue that a sweeper has taken
	deleted []catalog.Doomed // layers whose parents may be waiting for a sweeper

	again schema.Span // what deleteAgain has left of its pass
	aged  uint64      // taken, as it was when that pass began
}

func (s *sweep) condemn(ctx context.Context) (time.Duration, error) {
	view := s.Arbiter.Committed()
	proposals := view.Proposals(schema.From(s.checked), s.Sizes.Batch)
	if len(proposals) == 0 || view.Err() != nil {
		return pollInterval, view.Err()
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
	s.condemned.Notify()
	return pauseUnless(len(proposals) == s.Sizes.Batch || result.proposedParents, pollInterval), nil
}

// deleteNext gives each entry of the delete queue its first try.
func (s *sweep) deleteNext(ctx context.Context) (time.Duration, error) {
	view := s.Arbiter.Committed()
	doomed, page := s.take(view)
	if page.Uncovered {
		s.Owner.Ask()
	}
	switch {
	case len(doomed) > 0:
	case page.Last != 0:
		return 0, nil // they all wait for their children
	case page.Uncovered:
		return pollInterval, nil
	default:
		return idleInterval, view.Err()
	}
	// A lost reply would cost each layer of a deep chain seconds in deleteAgain.
	if s.delete(ctx, doomed) == nil {
		return 0, nil
	}
	return 0, s.delete(ctx, doomed)
}

// take returns the parents of the layers that have just been deleted or, if there are
// none, the next entries of the queue. A deep chain thus climbs in small, quick batches.
func (s *sweep) take(view catalog.Committed) ([]catalog.Doomed, catalog.DoomedPage) {
	covered := s.Owner.Covered()
	s.mu.Lock()
	defer s.mu.Unlock()
	children := s.deleted[:min(len(s.deleted), s.Sizes.Batch)]
	s.deleted = s.deleted[len(children):]
	doomed := view.DoomedParents(covered, children)
	var page catalog.DoomedPage
	if len(doomed) == 0 {
		page = view.Doomed(covered, schema.From(s.taken), s.Sizes.Batch)
		s.taken = max(s.taken, page.Last)
		if page.Uncovered {
			// Otherwise each look would wade through all the entries that earlier epochs have deleted.
			s.taken = page.Next - 1
		}
		doomed = page.Doomed
	}
	if len(doomed) > 0 || len(s.deleted) > 0 {
		s.condemned.Notify() // there may be work for another sweeper
	}
	// Siblings name the same parent, and a batch that repeats a key can crash Ceph's gateway.
	slices.SortFunc(doomed, func(a, b catalog.Doomed) int { return cmp.Compare(a.Place(), b.Place()) })
	return slices.CompactFunc(doomed, func(a, b catalog.Doomed) bool { return a.Place() == b.Place() }), page
}

// deleteAgain goes over the entries that are still there a while after they
// were taken. A key that keeps failing is thus out of everyone else's way.
func (s *sweep) deleteAgain(ctx context.Context) (time.Duration, error) {
	view := s.Arbiter.Committed()
	page := view.Doomed(s.Owner.Covered(), s.again, s.Sizes.Batch)
	if page.Last == 0 {
		s.mu.Lock()
		s.again = schema.Span{Through: s.aged}
		s.aged = s.taken
		s.mu.Unlock()
		s.condemned.Notify() // in case a pause has ended, or an orphan was adopted
		return slowInterval, view.Err()
	}
	s.again.After = page.Last
	if len(page.Doomed) == 0 {
		return 0, nil
	}
	defer s.condemned.Notify() // for their parents
	return 0, s.delete(ctx, page.Doomed)
}

// delete fails only if the whole batch does, so that one bad key cannot make
// a sweeper rest.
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
