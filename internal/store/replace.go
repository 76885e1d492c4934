package store

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/store/hedge"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// repeatPatience is how long a write that has failed waits to hear whether its own repeat has won instead.
const repeatPatience = time.Second

// replaceRecord is Replace for an ownership record or a head in bucket i. All of a shard's publishes wait for that
// write, so it is sent again if it is late. The requests have the same bytes and the same condition, so at most one takes
// effect, and to everybody else they are one write. As with any write, an error leaves open whether it has (I15).
func (l *Layers) replaceRecord(ctx context.Context, i int, key string, data []byte, version string) (string, error) {
	return writeOnce(ctx, &l.guards[i].records, len(data), func(ctx context.Context) (string, error) {
		newVersion, err := l.buckets[i].Replace(ctx, key, data, version)
		if errors.Is(err, s3.ErrStale) && hedge.IsRepeat(ctx) {
			// An earlier request may have taken effect, and lost its reply. No other write has these bytes (G14).
			if stored, storedVersion, readErr := l.buckets[i].Read(ctx, key); readErr == nil && bytes.Equal(stored, data) {
				return storedVersion, nil
			}
		}
		return newVersion, err
	})
}

// writeOnce repeats a conditional write that is late, and returns the version from the first request that succeeds.
func writeOnce(ctx context.Context, transfers *hedge.Transfers, size int, write func(context.Context) (string, error)) (string, error) {
	var repeats atomic.Int32 // that have not failed
	return hedge.Transfer(ctx, transfers, int64(size), func(ctx context.Context, _ *hedge.Try) (string, error) {
		if hedge.IsRepeat(ctx) {
			repeats.Add(1)
		}
		newVersion, err := write(ctx)
		switch {
		case err == nil:
		case hedge.IsRepeat(ctx):
			repeats.Add(-1)
		case repeats.Load() > 0:
			clock.Sleep(ctx, repeatPatience) // the repeat's success ends ctx
		}
		return newVersion, err
	})
}
