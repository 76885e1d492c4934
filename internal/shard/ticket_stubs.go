package shard

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// TicketStubs is the part of store.TicketStubs that shard 0 uses.
type TicketStubs interface {
	Create(context.Context, schema.TicketStub) error
	Names(context.Context) ([]string, error)
	Delete(ctx context.Context, names []string) error
}

// StubSweep returns the task that deletes the stubs of tickets that have ended. It rests before its first pass too.
func (s Tickets) StubSweep() task.Task {
	const rest = 10 * time.Minute
	rested := false
	return task.Task{Name: "delete the stubs of ended tickets", Step: func(ctx context.Context) (time.Duration, error) {
		if !rested || s.ID != 0 {
			rested = true
			return rest, nil
		}
		return rest, s.sweepStubs(ctx)
	}}
}

// sweepStubs lists the stubs before it reads the tickets, since a stub is written after its ticket's row.
func (s Tickets) sweepStubs(ctx context.Context) error {
	names, err := s.stubs.Names(ctx)
	if err != nil {
		return err
	}
	view := s.Arbiter.Committed()
	live := map[string]bool{}
	for _, k := range view.Keys(schema.TicketsKey(), schema.TicketsKey().End(), math.MaxInt) {
		live[schema.StubName(k)] = true
	}
	ended := slices.DeleteFunc(names, func(name string) bool { return live[name] })
	if len(ended) == 0 || view.Err() != nil {
		return view.Err()
	}
	paused, err := decideInBackground(ctx, s, func(tx *catalog.Tx) (bool, error) {
		tx.RestsOnItself() // A deposed group lacks the later tickets.
		return tx.State.WhyPaused() != "", nil
	})
	if paused || err != nil {
		return err
	}
	return s.stubs.Delete(ctx, ended)
}
