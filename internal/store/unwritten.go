package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/store/probe"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A leader that cannot write confirms nothing, so it must hand over. It then writes no more heads,
// and would seem well again. So a failed write only raises a doubt, and the monitor writes until the store answers.

// answersWrite reports whether the outcome of a write is the store's own answer, which every node would get.
func answersWrite(err error) bool {
	for _, answer := range []error{nil, s3.ErrStale, s3.ErrExists, s3.ErrMissing, s3.ErrFull, s3.ErrUnfit} {
		if errors.Is(err, answer) {
			return true
		}
	}
	return false
}

// noteWrite is notice for the outcome of a write.
func (g *guard) noteWrite(err error) error {
	if !answersWrite(err) && !errors.Is(err, context.Canceled) {
		g.doubtedWrite.Store(new(probe.Prefix + rand.Text()))
	}
	return g.notice(err)
}

// TakesWrites is false from a write that a bucket has not answered until the monitor gets an answer. It does not use the network.
func (l *Layers) TakesWrites() bool {
	return !slices.ContainsFunc(l.guards, func(g *guard) bool { return g.doubtedWrite.Load() != nil })
}

// tryWrite returns an error unless the store answers a conditional write in time. It leaves nothing there.
func tryWrite(ctx context.Context, bucket s3.Bucket, key string) error {
	err := bucket.Create(ctx, key, []byte("probe\n"))
	if !answersWrite(err) {
		return fmt.Errorf("it takes no writes: %w", err)
	}
	bucket.Delete(ctx, []string{key}) // probe.RemoveOld deletes what this leaves
	return nil
}
