package collector

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A reader's word proves nothing, since its own network may be at fault. So a report records no loss. It
// has the node read the layer, and makes saves on top of that layer wait for the verdict (lab/model/suspect.go).

// shortTry bounds a try at a suspect on which the store has not been silent. The next try goes on from there.
const shortTry = 3 * time.Second

// Suspect has a layer read whole soon.
func (s *Scrubber) Suspect(id ids.Layer) {
	if layer, isWorthReading, _ := s.lookUpSuspect(id); isWorthReading {
		s.suspects.add(layer)
	}
}

// Report is Suspect for a reader who relies on the answer. It returns once a later leader would know of the report too,
// and no save on the layer can be confirmed before the node has read it anew.
func (s *Scrubber) Report(ctx context.Context, id ids.Layer) error {
	layer, isWorthReading, err := s.lookUpSuspect(id)
	if err != nil || !isWorthReading {
		return err
	}
	r := s.suspects.add(layer)
	if r.suspect == nil {
		return api.Errorf(api.Unavailable, "the shard has yet to read %d other layers that were reported as damaged", maxSuspects)
	}
	if err := s.storeListing(ctx, arbiter.Grant, id); err != nil {
		return err
	}
	for !s.suspects.isHeeded(r) {
		if !clock.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// storeListing makes a layer's row say whether it is on the list. It looks within the decision, so the last of several has the truth.
func (s *Scrubber) storeListing(ctx context.Context, priority arbiter.Priority, id ids.Layer) error {
	return s.Arbiter.Do(ctx, priority, func(tx *catalog.Tx) { recovery.SetReported(tx, id, s.suspects.has(id)) })
}

// LoadReports lists the layers that earlier leaders had yet to read. Call it before the shard serves.
func (s *Scrubber) LoadReports() error {
	view := s.Arbiter.Committed()
	for _, id := range recovery.Reported(view.View, maxSuspects) {
		layer, _ := view.Layer(id) // One that has gone is dropped at its first turn, with its row.
		layer.ID = id
		s.suspects.add(layer)
	}
	return view.Err()
}

// HasSuspects reports whether HoldsUpSaves can be true of any layer. It takes no lock.
func (s *Scrubber) HasSuspects() bool { return s.suspects.any.Load() }

// HoldsUpSaves reports whether a save on top of a layer must wait for the node's verdict, and notes when the first did.
func (s *Scrubber) HoldsUpSaves(id ids.Layer) bool { return s.suspects.holdsUpSaves(id) }

func (s *Scrubber) lookUpSuspect(id ids.Layer) (_ schema.Layer, isWorthReading bool, _ error) {
	view := s.Arbiter.Committed()
	layer, err := view.Layer(id)
	isStored := err == nil && layer.State == schema.Sealed && !layer.Synthetic
	return layer, isStored && !recovery.Damaged(view.View, id), view.Err()
}

// readSuspect makes one short try at each suspect in turn, so that a large layer holds up no other.
func (s *Scrubber) readSuspect(ctx context.Context) (time.Duration, error) {
	return s.trySuspect(ctx, answering, shortTry)
}

// readSilentSuspect is a task of its own, so that an object that hangs holds up no verdict on the others.
func (s *Scrubber) readSilentSuspect(ctx context.Context) (time.Duration, error) {
	return s.trySuspect(ctx, silent, readTimeout)
}

func (s *Scrubber) trySuspect(ctx context.Context, q suspectQueue, timeout time.Duration) (time.Duration, error) {
	l, wasDropped, waiting := s.suspects.beginTurn(q)
	var notStored error // If a row stays, the next leader reads its layer once more.
	if wasDropped {
		notStored = s.storeListing(ctx, arbiter.Background, l.layer.ID)
	}
	if waiting == 0 {
		return task.Idle(ctx, idleInterval), notStored
	}
	if wasDropped {
		return pauseAmong(waiting), notStored
	}
	p := &l.probe
	_, isWorthReading, err := s.lookUpSuspect(p.layer.ID)
	if err != nil {
		return 0, err
	}
	denials := p.denials
	if isWorthReading {
		reading, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		s.try(reading, s.Reader.ReadAll, []*probe{p})
		if err := s.reportLost(ctx, p); err != nil {
			p.denials-- // so that it is tried again
			return 0, err
		}
	}
	if p.unreadable() && !p.intact { // Silence is no verdict, so the layer stays a suspect too.
		s.unreadable.add(*p, s.Reader.ReadAll)
	}
	hasVerdict := p.intact || p.lost() || !isWorthReading
	isStillReading := !hasVerdict && p.denials == denials && p.unanswered == 0
	waiting = s.suspects.endTurn(l, hasVerdict)
	if isStillReading {
		return pollInterval, nil
	}
	return pauseAmong(waiting), nil
}

// pauseAmong returns the pause that gives each of some suspects one turn in denialInterval.
func pauseAmong(suspects int) time.Duration {
	return max(denialInterval/time.Duration(max(suspects, 1)), pollInterval)
}
