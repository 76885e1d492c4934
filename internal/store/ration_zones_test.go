package store

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// A severedBucket answers for no layer once it is cut off.
type severedBucket struct {
	*memoryBucket
	isCut atomic.Bool
}

func (b *severedBucket) Head(ctx context.Context, key string) (s3.Head, error) {
	if b.isCut.Load() {
		return s3.Head{}, errors.New("no route to the store")
	}
	return b.memoryBucket.Head(ctx, key)
}

func TestTheRationStopsNoSealsWhileTheOtherZoneLacksTheStore(t *testing.T) {
	onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
		c.names = strings.Split("abcdefgh", "")
		c.setZones("xxxxyyyy")
		far := &severedBucket{memoryBucket: c.original}
		leader := c.start("a", c.original)
		for _, name := range c.names[1:4] {
			c.start(name, c.original)
		}
		for _, name := range c.names[4:] {
			c.start(name, far)
		}
		if !leader.sealsIn(c.original) {
			t.Fatal("a sound layer was refused")
		}
		far.isCut.Store(true)
		began, refused := time.Now(), 0
		for range 100 {
			if !leader.sealsIn(c.original) {
				refused++
			}
		}
		if took := time.Since(began); took > 3*time.Second || refused > 0 {
			t.Errorf("the seals took %v of virtual time, and %d were refused", took, refused)
		}
	})
}
