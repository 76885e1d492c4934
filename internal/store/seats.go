package store

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/store/beacon"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A batch is as slow as the slowest of its buckets and chairs, and among twenty buckets one is nearly always late.
// So a cluster with several chairs checks each chair's layers as a batch of their own.

func (l *Layers) verifyBySeat(seals []*seal) {
	seats := 1
	if l.witnesses != nil {
		seats = beacon.Seats(len(l.witnesses.peers.Others())+1, len(l.guards))
	}
	if seats == 1 {
		l.verifyBatch(seals)
		return
	}
	batches := make([][]*seal, seats)
	for _, s := range seals {
		for _, part := range s.byLayer() {
			seat := l.guardOf(part.layers[0].ID).index % seats
			batches[seat] = append(batches[seat], part)
		}
	}
	batches = slices.DeleteFunc(batches, func(parts []*seal) bool { return len(parts) == 0 })
	inParallel(len(batches), func(i int) { l.verifyBatch(batches[i]) })
}

// byLayer returns a seal for each layer. The last of them to end ends the whole.
func (s *seal) byLayer() []*seal {
	if len(s.layers) == 1 {
		return []*seal{s}
	}
	whole := &dividedSeal{heads: make([][]s3.Head, len(s.layers)), left: len(s.layers)}
	parts := make([]*seal, len(s.layers))
	for i := range parts {
		parts[i] = &seal{s.layers[i : i+1], func(b *batch.Batch, heads [][]s3.Head, objection error) {
			if isLast := whole.note(i, heads, objection); isLast {
				s.done(b, whole.heads, whole.objection)
			}
		}}
	}
	return parts
}

type dividedSeal struct {
	mu        sync.Mutex
	heads     [][]s3.Head // nil once a layer has not been found as it was declared
	objection error
	left      int
}

func (d *dividedSeal) note(layer int, heads [][]s3.Head, objection error) (isLast bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if heads == nil || d.heads == nil {
		d.heads = nil
	} else {
		d.heads[layer] = heads[0]
	}
	d.objection = cmp.Or(d.objection, objection)
	d.left--
	return d.left == 0
}
