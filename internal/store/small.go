package store

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// Reading a small layer is bound by its requests, and not by its bytes. So a check of many first tries one lean
// GET for each. That can only prove that a layer is intact, and leaves all others to the full check (journal/retention-of-changes.md).

const (
	smallLayer = 128 << 10
	// A check with fewer small layers would only open connections that nobody uses again.
	manySmallLayers = 32
)

// smallReadsTime is how long the lean GETs may delay the full check, if the store is slow.
var smallReadsTime = 3 * time.Second

type fullCheck func(context.Context, []schema.Layer) (catalog.Verdicts, error)

// smallFirst reads the layers up to a size whole, and checks those that it has not found to be intact.
func (l *Layers) smallFirst(ctx context.Context, layers []schema.Layer, largest int64, check fullCheck) (catalog.Verdicts, error) {
	var small, rest []schema.Layer
	for _, layer := range layers {
		if layer.Spec.Size <= largest && layer.Spec.PartShift == 0 {
			small = append(small, layer)
		} else {
			rest = append(rest, layer)
		}
	}
	if len(small) < manySmallLayers {
		return check(ctx, layers)
	}
	verdicts := make(catalog.Verdicts, len(layers))
	for i, intact := range l.readSmall(ctx, small) {
		if intact {
			verdicts[small[i].ID] = true
		} else {
			rest = append(rest, small[i])
		}
	}
	others, err := check(ctx, rest)
	maps.Copy(verdicts, others)
	return verdicts, err
}

// readSmall gives up after a few failures, since the store may never answer plainly.
func (l *Layers) readSmall(ctx context.Context, layers []schema.Layer) (intact []bool) {
	const atOnce, mostFailures = 128, 8
	patience := smallReadsTime
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/3)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var failures atomic.Int32
	intact = make([]bool, len(layers))
	inParallelUpTo(len(layers), atOnce, func(i int) {
		layer := &layers[i]
		g := l.guardOf(layer.ID)
		if ctx.Err() != nil {
			return
		}
		key := l.Key(layer.ID)
		if failures.Load() >= mostFailures || g.mayRead(key) != nil {
			return
		}
		intact[i] = s3.HasBytes(ctx, g.Bucket, key, layer.Spec.Size, layer.Spec.SHA256)
		if !intact[i] {
			failures.Add(1)
		}
	})
	return intact
}
