package store

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const withdrawalPrefix = "withdrawn/"

// Withdrawals are the objects that each say that a hold's proofs are void. Any node can read them, while the hold's shard is down too.
type Withdrawals struct{ layers *Layers }

// Withdrawals returns those of the repository.
func (l *Layers) Withdrawals() Withdrawals { return Withdrawals{l} }

// Add stores the withdrawal of a hold's proofs. It can be repeated.
func (w Withdrawals) Add(ctx context.Context, hold ids.Hold) error {
	err := w.layers.CreateOwn(ctx, withdrawalPrefix+hold.String(), []byte("released by an admin\n"))
	if errors.Is(err, s3.ErrExists) {
		return nil
	}
	return err
}

// Has reports whether a hold's proofs are withdrawn.
func (w Withdrawals) Has(ctx context.Context, hold ids.Hold) (bool, error) {
	_, err := w.layers.ReadOwn(ctx, withdrawalPrefix+hold.String())
	if errors.Is(err, s3.ErrMissing) {
		return false, nil
	}
	return err == nil, err
}

// DeleteBefore deletes the withdrawals that were stored before a time.
func (w Withdrawals) DeleteBefore(ctx context.Context, before time.Time) error {
	objects, err := w.layers.ListOwn(ctx, withdrawalPrefix)
	if err != nil {
		return err
	}
	var old []string
	for _, o := range objects {
		if o.Written < before.UnixMilli() {
			old = append(old, o.Key)
		}
	}
	return w.layers.deleteUnder(ctx, withdrawalPrefix, old)
}
