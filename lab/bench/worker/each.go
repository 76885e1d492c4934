package worker

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// timeout is how long one piece of untimed work may take. It is long, because
// loading drives a cluster as hard as it will go.
const timeout = 15 * time.Minute

// Each does n pieces of untimed work, some at once, and stops at the first error.
func Each(ctx context.Context, n, atOnce int, do func(ctx context.Context, i int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := 0; i < n && groupCtx.Err() == nil; i++ {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(groupCtx, timeout)
			defer cancel()
			return do(ctx, i)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
