package store

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A tardy bucket has one object, whose version is its content. Its first writes are slow to arrive and to be answered.
type tardy struct {
	s3.Bucket
	mu      sync.Mutex
	content string
	delays  [][2]time.Duration
}

func (b *tardy) Replace(ctx context.Context, _ string, data []byte, version string) (string, error) {
	delays := [2]time.Duration{time.Hour, 0}
	b.mu.Lock()
	if len(b.delays) > 0 {
		delays, b.delays = b.delays[0], b.delays[1:]
	}
	b.mu.Unlock()
	if !clock.Sleep(ctx, delays[0]) {
		return "", ctx.Err()
	}
	defer clock.Sleep(ctx, delays[1])
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.content != version {
		return "", s3.ErrStale
	}
	b.content = string(data)
	return b.content, nil
}

func (b *tardy) Read(context.Context, string) ([]byte, string, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return []byte(b.content), b.content, nil
}

// The repeat is sent after a second, since no write has been timed yet.
func TestALateWriteOfAHeadIsRepeatedUnderItsCondition(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		before, after string
		delays        [][2]time.Duration
		want          error
	}{
		"TheFirstStalls":          {"old", "new", [][2]time.Duration{{time.Hour, 0}, {0, 0}}, nil},
		"TheFirstLosesToIt":       {"old", "new", [][2]time.Duration{{1100 * ms, 0}, {0, 300 * ms}}, nil},
		"ItLosesToTheFirst":       {"old", "new", [][2]time.Duration{{0, 1500 * ms}, {0, 0}}, nil},
		"BothLoseToAnotherWriter": {"other", "other", [][2]time.Duration{{1100 * ms, 0}, {0, 300 * ms}}, s3.ErrStale},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				bucket := &tardy{content: c.before, delays: c.delays}
				layers, _ := meagreLayers()
				layers.buckets[0] = bucket
				began := time.Now()
				_, err := layers.WriteHead(t.Context(), 0, []Record{{Version: "old"}}, []byte("new"))
				if !errors.Is(err, c.want) || bucket.content != c.after || time.Since(began) > time.Minute {
					t.Errorf("got %v after %v, and the bucket has %q", err, time.Since(began), bucket.content)
				}
			})
		})
	}
}
