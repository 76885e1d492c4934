package store

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/probe"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A racyBucket enforces its conditions, except on every fourth write that overlaps the write to which it has lost.
type racyBucket struct {
	*memoryBucket
	overlooked error // the refusal that it fails to give
	writing    sync.Map
	losers     atomic.Int32
}

func (b *racyBucket) overlap(key string, write func() error) error {
	const duration = 10 * time.Millisecond
	err := write()
	if err == nil {
		b.writing.Store(key, true)
		defer b.writing.Delete(key)
		time.Sleep(duration)
		return nil
	}
	time.Sleep(duration / 2)
	_, overlaps := b.writing.Load(key)
	if overlaps && errors.Is(err, b.overlooked) && b.losers.Add(1)%4 == 0 {
		return nil
	}
	return err
}

func (b *racyBucket) Create(ctx context.Context, key string, data []byte) error {
	return b.overlap(key, func() error { return b.memoryBucket.Create(ctx, key, data) })
}

func (b *racyBucket) Replace(ctx context.Context, key string, data []byte, version string) (string, error) {
	return versionOf(data), b.overlap(key, func() error {
		_, err := b.memoryBucket.Replace(ctx, key, data, version)
		return err
	})
}

func TestAStoreOnWhichTwoConditionalWritesCanWinIsRefused(t *testing.T) {
	for name, overlooked := range map[string]error{"Creates": s3.ErrExists, "Replaces": s3.ErrStale} {
		t.Run(name, func(t *testing.T) {
			onOneBucket(t, func(t *testing.T, b *memoryBucket, founder *testNode) {
				unused := &racyBucket{memoryBucket: newMemoryBucket(), overlooked: overlooked}
				_, err := Claim(t.Context(), []s3.Bucket{unused}, founders, 0)
				wantError(t, "founding", err, s3.ErrUnfit)
				if len(unused.objects) > 0 {
					t.Errorf("a refused founding left %d objects", len(unused.objects))
				}

				// A running node finds it, and does not take it back when some races go well.
				n := startNode(t, founder.Repository(), &racyBucket{memoryBucket: b, overlooked: overlooked})
				time.Sleep(probe.RaceEvery + 3*probeEvery)
				for range 20 {
					n.wantProblems("bucket_ignores_conditions")
					if n.claimSerials() == nil {
						t.Fatal("the node still relies on the bucket")
					}
					time.Sleep(time.Second)
				}
			})
		})
	}
}

// An oddBucket refuses the right ETag a few times.
type oddBucket struct {
	*memoryBucket
	refusals atomic.Int32
}

func (b *oddBucket) Replace(ctx context.Context, key string, data []byte, version string) (string, error) {
	if b.refusals.Add(-1) >= 0 {
		return "", s3.ErrStale
	}
	return b.memoryBucket.Replace(ctx, key, data, version)
}

func TestOneRefusalOfTheRightETagStopsNothing(t *testing.T) {
	b := &oddBucket{memoryBucket: newMemoryBucket()}
	l := NewLayers(found(t, b), []s3.Bucket{b})
	b.refusals.Store(1)
	wantError(t, "the check", l.Check(t.Context()), nil)
	wantError(t, "a record", (&testNode{Layers: l, t: t}).advance(), nil)
}
