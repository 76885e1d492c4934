package collector

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/chore"
)

// deleteTimeout frees a sweeper whose batch gets no reply.
const deleteTimeout = 15 * time.Second

// sweep takes a layer from proposed to deleted. Each step up a chain rings
// the next, so a deep chain goes as fast as commits and DELETEs allow.
type sweep struct {
	*Collector
	proposed, condemned chore.Bell
	checked             uint64 // the last place in the queue of proposals

	mu    sync.Mutex
	taken uint64 // the last place in the delete queue that a sweeper has taken

	again catalog.Span // what deleteAgain has left of its pass
	aged  uint64       // taken, as it was when that pass began
}

func (s *sweep) condemn(ctx context.Context) (time.Duration, error) {
	view := s.Arbiter.Committed()
	proposals := view.Proposals(catalog.From(s.checked), s.Sizes.Batch)
	if len(proposals) == 0 || view.Err() != nil {
		return pollRest, view.Err()
	}
	done, err := s.ask(ctx, func(tx *catalog.Tx) bool {
		s.heed(tx)
		return tx.Condemn(proposals)
	})
	if !done {
		return slowRest, err
	}
	s.checked = proposals[len(proposals)-1].Place()
	s.condemned.Ring()
	return restUnless(len(proposals) == s.Sizes.Batch, pollRest), nil
}

// deleteNext gives each entry of the delete queue its first try.
func (s *sweep) deleteNext(ctx context.Context) (time.Duration, error) {
	view := s.Arbiter.Committed()
	s.mu.Lock()
	doomed := view.Doomed(catalog.From(s.taken), s.Sizes.Batch)
	if len(doomed) > 0 {
		s.taken = doomed[len(doomed)-1].Place()
	}
	s.mu.Unlock()
	if len(doomed) == 0 {
		return slowRest, view.Err()
	}
	if len(doomed) == s.Sizes.Batch {
		s.condemned.Ring() // there is work for another sweeper
	}
	// A lost reply would cost each layer of a deep chain seconds in deleteAgain.
	if s.delete(ctx, doomed) == nil {
		return 0, nil
	}
	return 0, s.delete(ctx, doomed)
}

// deleteAgain goes over the entries that are still there a while after they
// were taken. A key that keeps failing is thus out of everyone else's way.
func (s *sweep) deleteAgain(ctx context.Context) (time.Duration, error) {
	view := s.Arbiter.Committed()
	doomed := view.Doomed(s.again, s.Sizes.Batch)
	if len(doomed) == 0 {
		s.mu.Lock()
		s.again, s.aged = catalog.Span{Through: s.aged}, s.taken
		s.mu.Unlock()
		return slowRest, view.Err()
	}
	s.again.After = doomed[len(doomed)-1].Place()
	return 0, s.delete(ctx, doomed)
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
	defer s.proposed.Ring()
	return s.do(ctx, func(tx *catalog.Tx) { tx.Confirm(gone) })
}
