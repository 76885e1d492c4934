package collector

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// maxUnreadable bounds the list. While the whole store is down, every layer would join it.
const maxUnreadable = 16

// unreadable lists the layers whose reads keep failing, although the store does not say that they
// are missing. That proves no loss, but a restore would fail too, so the operator must be told.
type unreadable struct {
	mu     sync.Mutex
	layers []unreadableLayer
}

type unreadableLayer struct {
	probe
	read readFunc // the kind of read that failed
}

func (u *unreadable) add(p probe, read readFunc) {
	u.mu.Lock()
	defer u.mu.Unlock()
	known := slices.ContainsFunc(u.layers, func(l unreadableLayer) bool { return l.layer.ID == p.layer.ID })
	if !known && len(u.layers) < maxUnreadable {
		u.layers = append(u.layers, unreadableLayer{p, read})
	}
}

func (u *unreadable) first() (l unreadableLayer, found bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.layers) == 0 {
		return l, false
	}
	return u.layers[0], true
}

// next removes the first layer from the list. If stays is set, it appends l, which is that layer's
// new state.
func (u *unreadable) next(l unreadableLayer, stays bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.layers = u.layers[1:]
	if stays {
		u.layers = append(u.layers, l)
	}
}

// retryUnreadable keeps asking for each listed layer until the store gives a
// clear answer, or the layer is no longer needed.
func (s *Scrubber) retryUnreadable(ctx context.Context) (time.Duration, error) {
	l, found := s.unreadable.first()
	if !found {
		return task.Idle(ctx, slowInterval), nil
	}
	view := s.Arbiter.Committed()
	row, err := view.Layer(l.layer.ID)
	if view.Err() != nil {
		return 0, view.Err()
	}
	needed := err == nil && row.State == schema.Sealed
	if needed {
		s.try(ctx, l.read, []*probe{&l.probe})
	}
	if err := s.reportLost(ctx, &l.probe); err != nil {
		return 0, err
	}
	stays := needed && !l.intact && !l.lost()
	s.unreadable.next(l, stays)
	return pauseUnless(!stays, denialInterval), nil
}

// Problems returns what status should say about layers that cannot be read.
func (s *Scrubber) Problems() []*api.Problem {
	l, found := s.unreadable.first()
	if !found {
		return nil
	}
	return []*api.Problem{{
		Kind:   "unreadable_layers",
		What:   fmt.Sprintf("the store keeps failing to send sealed layer %v, and perhaps others: %v", l.layer.ID, l.err),
		Advice: "look at the store's own health and logs; tidemark fsck --sample all names every such layer",
	}}
}
