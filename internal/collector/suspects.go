package collector

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// maxSuspects bounds the list. A reader that goes on failing reports its layer again.
const maxSuspects = 1024

// suspects lists the layers that readers have failed to read. A reader's word proves nothing, since its
// own network may be at fault, so it only decides which layers the node reads next.
type suspects struct {
	mu     sync.Mutex
	probes []*probe
	added  task.Notifier // of the first one only, so that more reports do not quicken the pace
}

func (s *suspects) newNotifier() task.Notifier {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.added = task.NewNotifier()
	return s.added
}

// Suspect has a layer read whole soon.
func (s *Scrubber) Suspect(id ids.Layer) {
	layer, isWorthReading, _ := s.lookUpSuspect(id)
	if !isWorthReading {
		return
	}
	s.suspects.mu.Lock()
	defer s.suspects.mu.Unlock()
	if len(s.suspects.probes) == 0 {
		s.suspects.added.Notify()
	}
	known := slices.ContainsFunc(s.suspects.probes, func(p *probe) bool { return p.layer.ID == id })
	if !known && len(s.suspects.probes) < maxSuspects {
		s.suspects.probes = append(s.suspects.probes, &probe{layer: layer})
	}
}

func (s *Scrubber) lookUpSuspect(id ids.Layer) (_ schema.Layer, isWorthReading bool, _ error) {
	view := s.Arbiter.Committed()
	layer, err := view.Layer(id)
	isStored := err == nil && layer.State == schema.Sealed && !layer.Synthetic
	return layer, isStored && !recovery.Damaged(view.View, id), view.Err()
}

func (s *suspects) first() *probe {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.probes) == 0 {
		return nil
	}
	return s.probes[0]
}

// next moves the first layer to the end if it stays, and otherwise drops it. It returns how many are left.
func (s *suspects) next(stays bool) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if stays {
		s.probes = append(s.probes, s.probes[0])
	}
	s.probes = s.probes[1:]
	return len(s.probes)
}

// readSuspect makes one try at each suspect in turn, so that a large layer holds up no other.
func (s *Scrubber) readSuspect(ctx context.Context) (time.Duration, error) {
	p := s.suspects.first()
	if p == nil {
		return task.Idle(ctx, idleInterval), nil
	}
	_, isWorthReading, err := s.lookUpSuspect(p.layer.ID)
	if err != nil {
		return 0, err
	}
	// A layer leaves the list one pause after its verdict, so repeated reports cannot keep the node reading.
	isOpen := isWorthReading && !p.done()
	if isOpen {
		s.try(ctx, s.Reader.ReadAll, []*probe{p})
		if err := s.reportLost(ctx, p); err != nil {
			p.denials-- // so that it is tried again
			return 0, err
		}
	}
	if p.unreadable() {
		s.unreadable.add(*p, s.Reader.ReadAll)
	}
	left := s.suspects.next(isOpen)
	return max(denialInterval/time.Duration(max(left, 1)), pollInterval), nil
}
