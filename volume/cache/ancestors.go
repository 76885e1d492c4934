package cache

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/backoff"
)

// A writer that has a chain's indexes in its cache can build on layers which nobody else can open any more.

const (
	indexesAtOnce = 8
	// indexPatience is how long the store must keep denying or garbling an index before a check believes it.
	indexPatience = 5 * time.Second
)

// CheckIndexes returns an error unless the store has the indexes of those of the chain's first layers for which
// wanted returns true. Call it before publishing on those layers, at least with Doubts. It waits while the store is silent.
func (c *Chain) CheckIndexes(ctx context.Context, layers int, wanted func(i int) bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(indexesAtOnce)
	for i := range layers {
		if wanted(i) {
			group.Go(func() error { return c.checkIndex(ctx, i) })
		}
	}
	return group.Wait()
}

func (c *Chain) checkIndex(ctx context.Context, i int) error {
	var pause backoff.Backoff
	var damagedSince time.Time
	for began := time.Now(); ; {
		err := c.layers.CheckIndex(ctx, i)
		switch limit := c.cache.options.GiveUpAfter; {
		case err == nil, errors.Is(err, client.ErrReleased), errors.Is(err, client.ErrClosed), errors.Is(err, fs.ErrClosed):
			return err
		case errors.Is(err, errStalled):
		case limit != 0 && time.Since(began) >= limit:
			return err
		case !isSignOfDamage(err):
		case damagedSince.IsZero():
			damagedSince = time.Now()
		case time.Since(damagedSince) >= indexPatience:
			return err
		}
		if pause.Wait(ctx) != nil {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}
