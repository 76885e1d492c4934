package mirror

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const (
	// baseTimeout allows for a large shard's new base.
	baseTimeout = 30 * time.Minute
	// laterBaseParts is how much of a base a round stores while the chain is in use, so that this adds little lag.
	laterBaseParts = 4
)

func (f *follower) findBase(ctx context.Context, fresh bool) error {
	ctx, cancel := context.WithTimeout(ctx, baseTimeout)
	defer cancel()
	base, err := f.Cluster.FindMirrorBase(ctx, &api.FindMirrorBaseRequest{Shard: uint32(f.shard), Fresh: fresh})
	if err == nil {
		f.chain.Next = &nextBase{Place: placeOf(base.Place), Parts: base.Parts, Detail: base.Detail}
	}
	return err
}

func (f *follower) readPart(ctx context.Context) (*api.MirrorPage, error) {
	next := f.chain.Next
	base := &api.MirrorBase{Place: next.Place.message(), Parts: next.Parts, Detail: next.Detail}
	return f.read(ctx, &api.ReadMirrorPageRequest{Base: base, Part: next.Stored})
}

// begin stores some of a chain's first base, and asks for all its layers.
func (f *follower) begin(ctx context.Context) error {
	if f.chain.ID == "" {
		f.chain.ID = f.newChainID()
	}
	if f.chain.Next == nil {
		// Only a fresh base has a row for each layer that an earlier chain has copied and that is still needed.
		if err := f.findBase(ctx, true); err != nil {
			return err
		}
	}
	next := f.chain.Next
	for ; next.Stored < next.Parts; next.Stored++ {
		if len(f.sealed) > f.room {
			return nil
		}
		page, err := f.readPart(ctx)
		if err != nil {
			return err
		}
		if page.Broken != "" {
			f.restart(page.Broken)
			return nil
		}
		if err := f.takeRows(ctx, page); err != nil {
			return err
		}
	}
	if err := f.compare(ctx, nil, math.MaxUint64); err != nil {
		return err
	}
	f.chain = chain{ID: f.chain.ID, Base: next.Place.Index, Parts: next.Parts, Place: next.Place}
	return nil
}

func (f *follower) takeRows(ctx context.Context, page *api.MirrorPage) error {
	needed, last := map[uint64]bool{}, uint64(0)
	for _, serial := range page.Open { // An earlier chain has copied such a layer if a salvage has undone its seal.
		needed[serial], last = true, max(last, serial)
	}
	for _, l := range page.Sealed {
		f.sealed[l.Serial] = layerOf(l)
		needed[l.Serial], last = true, max(last, l.Serial)
	}
	if last == 0 {
		return nil
	}
	return f.compare(ctx, needed, last)
}

// compare lists what an earlier chain has left, up to a serial. A layer that is needed need not be copied if it is there,
// since the mirror stores only bytes that it has checked. Any other is garbage, on the word of the shard's rows (M5).
func (f *follower) compare(ctx context.Context, needed map[uint64]bool, through uint64) error {
	left := garbage{Shard: f.shard, Chain: f.chain.ID}
	found := map[uint64]int64{}
	err := f.listLayers(ctx, through, func(serial uint64, o s3.Object) {
		if needed[serial] {
			found[serial] += o.Size
		} else {
			left.Keys = append(left.Keys, o.Key)
		}
	})
	if err != nil {
		return err
	}
	for serial, size := range found {
		if f.sealed[serial].Size == size {
			delete(f.sealed, serial)
		}
	}
	if len(left.Keys) > 0 {
		f.garbage = append(f.garbage, left)
	}
	return nil
}

// listLayers visits the mirror's objects one at a time, from the last serial that the next base was compared with, up to another.
func (f *follower) listLayers(ctx context.Context, through uint64, visit func(serial uint64, o s3.Object)) error {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for hash := range ids.HashPrefixes {
		prefix := f.to.repository.Prefix(f.shard, hash)
		after := prefix + ids.Layer{Shard: f.shard, Serial: f.chain.Next.Compared}.String() + ".999" // after all of that layer's keys
		group.Go(func() error {
			return each(ctx, f.to.all[hash%len(f.to.all)], prefix, after, func(o s3.Object) bool {
				id, ours := f.to.repository.ParseKey(o.Key)
				if !ours || id.Serial > through {
					return !ours
				}
				mu.Lock()
				defer mu.Unlock()
				visit(id.Serial, o)
				return true
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	f.chain.Next.Compared = through
	return nil
}

// findLost has the round copy those of a later base's layers that the mirror's own store has lost, or has with another size (M8).
func (f *follower) findLost(ctx context.Context, sealed []*api.MirrorLayer) error {
	var last uint64
	for _, l := range sealed {
		last = max(last, l.Serial)
	}
	if last == 0 {
		return nil
	}
	found := map[uint64]int64{}
	if err := f.listLayers(ctx, last, func(serial uint64, o s3.Object) { found[serial] += o.Size }); err != nil {
		return err
	}
	for _, l := range sealed {
		_, isPlanned := f.sealed[l.Serial]
		if found[l.Serial] == l.Size || isPlanned || f.condemned[l.Serial] {
			continue
		}
		lost := layerOf(l)
		lost.Repair = true
		f.sealed[l.Serial] = lost
	}
	return nil
}

// rebase stores some of the shard's newest base, which keeps the chain short. It waits until earlier rounds have copied the base's layers.
func (f *follower) rebase(ctx context.Context, newest, copiedUpTo uint64, left *garbage) error {
	if f.chain.Next == nil && newest > f.chain.Base {
		if err := f.findBase(ctx, false); err != nil {
			return err
		}
	}
	next := f.chain.Next
	if next == nil || next.Place.Index > copiedUpTo {
		return nil
	}
	for last := min(next.Stored+laterBaseParts, next.Parts); next.Stored < last; next.Stored++ {
		page, err := f.readPart(ctx)
		if err != nil {
			return err
		}
		if page.Broken != "" {
			f.chain.Next = nil
			return nil
		}
		if err := f.findLost(ctx, page.Sealed); err != nil {
			return err
		}
	}
	if next.Stored == next.Parts {
		f.chain.Base, f.chain.Parts, f.chain.Next = next.Place.Index, next.Parts, nil
		left.PagesBefore = f.chain.Base
	}
	return nil
}
