package shard

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
)

// A core is what every job of a shard needs, to decide and to ask other shards. Its fields are the Shard's.
type core struct {
	ID         ids.Shard
	Arbiter    arbiter.Arbiter
	Owner      *ownership.Owner
	Peers      api.PeerServiceClient
	SideBySide task.Runner
}

func coreOf(s *Shard) core {
	return core{ID: s.ID, Arbiter: s.Arbiter, Owner: s.Owner, Peers: s.Peers, SideBySide: s.SideBySide}
}

// A decider is a Shard, or one of its jobs.
type decider interface {
	order() (arbiter.Arbiter, *ownership.Owner)
}

func (s core) order() (arbiter.Arbiter, *ownership.Owner)   { return s.Arbiter, s.Owner }
func (s *Shard) order() (arbiter.Arbiter, *ownership.Owner) { return s.Arbiter, s.Owner }

// decide runs f as a decision of the arbiter, and returns its result once that may leave the shard
// (I2, I15). By default that is when the bucket has every earlier write, and its own (W1).
func decide[T any](ctx context.Context, s decider, f func(*catalog.Tx) (T, error)) (T, error) {
	order, owner := s.order()
	return ownership.Answer(ctx, order, owner, arbiter.Grant, f)
}

// decideInBackground is decide for work that must not delay grants.
func decideInBackground[T any](ctx context.Context, s decider, f func(*catalog.Tx) (T, error)) (T, error) {
	order, owner := s.order()
	return ownership.Answer(ctx, order, owner, arbiter.Background, f)
}

// early lets a decision succeed as soon as the stamps on which it rests are shipped (W2).
func early[T any](f func(*catalog.Tx) (T, error)) func(*catalog.Tx) (T, error) {
	return func(tx *catalog.Tx) (T, error) {
		tx.AllowEarly()
		return f(tx)
	}
}

func (s *Shard) do(ctx context.Context, f func(*catalog.Tx)) error { return coreOf(s).do(ctx, f) }

func (s core) do(ctx context.Context, f func(*catalog.Tx)) error {
	_, err := decide(ctx, s, func(tx *catalog.Tx) (struct{}, error) {
		f(tx)
		return struct{}{}, nil
	})
	return err
}

// look runs a read outside the arbiter's order, so that no grant waits for it. An empty decision
// follows the read, so that the ownership record names all that it has seen (I15).
func look[T any](ctx context.Context, s decider, read func(catalog.Committed) (*T, error)) (*T, error) {
	return lookAnd(ctx, s, read, func(*catalog.Tx) {})
}

// lookAtHolds is look for a read that shows nothing but holds, and so rests on no stamp (W2).
func lookAtHolds[T any](ctx context.Context, s decider, read func(catalog.Committed) (*T, error)) (*T, error) {
	return lookAnd(ctx, s, read, (*catalog.Tx).AllowEarly)
}

// lookAnd is look with a decision that says what the answer waits for.
func lookAnd[T any](ctx context.Context, s decider, read func(catalog.Committed) (*T, error), then func(*catalog.Tx)) (*T, error) {
	reply, readErr := peek(ctx, s, read)
	return decide(ctx, s, func(tx *catalog.Tx) (*T, error) {
		then(tx)
		return reply, readErr
	})
}

// peek is look without the wait for the record. Status reads that way, because it must work while
// the store does not. An empty commit comes first, which proves that the read sees everything from
// before the call (I2).
func peek[T any](ctx context.Context, s decider, read func(catalog.Committed) (*T, error)) (*T, error) {
	order, _ := s.order()
	_, err := arbiter.Decide(ctx, order, arbiter.Grant, func(tx *catalog.Tx) (struct{}, error) { return struct{}{}, tx.State.Serving() })
	if err != nil {
		return nil, err
	}
	view := order.Committed()
	reply, err := read(view)
	if view.Err() != nil {
		return nil, view.Err()
	}
	return reply, err
}
