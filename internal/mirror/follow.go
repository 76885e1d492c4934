package mirror

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const (
	callTimeout = time.Minute
	// baseTimeout allows for a large shard's new base.
	baseTimeout = 30 * time.Minute
	// laterBaseParts is how much of a base a round stores while the chain is in use, so that this adds little lag.
	laterBaseParts = 4
)

// A follower takes one shard's chain forward, for one plan.
type follower struct {
	*Process
	shard      ids.Shard
	before     int64 // the plan's time, by this shard's clock
	room       int   // how many more layers it may add to the plan
	hasDeleted bool  // the record has ever allowed a deletion

	chain     chain
	arrived   bool
	restarted bool
	sealed    map[uint64]layer // those that are not condemned
	condemned map[uint64]bool
	garbage   []garbage
}

func (f *follower) follow(ctx context.Context) error {
	f.sealed, f.condemned = map[uint64]layer{}, map[uint64]bool{}
	if f.chain.Next != nil {
		f.chain.Next = new(*f.chain.Next) // The last plan may be needed again.
	}
	var err error
	switch {
	case f.chain.MustWait:
		// The record has this chain now, so no process can date another DELETE for the last one.
		f.chain.MustWait, f.chain.NotBefore = false, f.to.now().Add(f.requestLife()).UnixMilli()
	case f.to.now().UnixMilli() < f.chain.NotBefore:
	case f.chain.Place.Detail == nil:
		err = f.begin(ctx) // The base may be from after the plan's time, so this round does not arrive.
	default:
		err = f.readLog(ctx)
	}
	if err != nil {
		return fmt.Errorf("shard %d: %w", f.shard, err)
	}
	return nil
}

func (f *follower) read(ctx context.Context, req *api.ReadMirrorPageRequest) (*api.MirrorPage, error) {
	calling, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	req.Shard, req.Chain, req.Mirror = uint32(f.shard), f.chain.ID, f.name()
	page, err := f.Cluster.ReadMirrorPage(calling, req)
	if err != nil || page.Name == "" {
		return page, err
	}
	return page, f.to.create(ctx, pagesFolder+page.Name, page.Data)
}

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

func (f *follower) newChainID() string { return fmt.Sprintf("%d-%s", f.shard, rand.Text()[:12]) }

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
	var mu sync.Mutex
	left := garbage{Shard: f.shard, Chain: f.chain.ID}
	found := map[uint64]int64{}
	group, ctx := errgroup.WithContext(ctx)
	for hash := range ids.HashPrefixes {
		prefix := f.to.repository.Prefix(f.shard, hash)
		after := prefix + ids.Layer{Shard: f.shard, Serial: f.chain.Next.Compared}.String() + ".999" // after all of that layer's keys
		group.Go(func() error {
			return each(ctx, f.to.all[hash%len(f.to.all)], prefix, after, func(o s3.Object) bool {
				id, ours := f.to.repository.ParseKey(o.Key)
				mu.Lock()
				defer mu.Unlock()
				switch {
				case !ours:
				case id.Serial > through:
					return false
				case needed[id.Serial]:
					found[id.Serial] += o.Size
				default:
					left.Keys = append(left.Keys, o.Key)
				}
				return true
			})
		})
	}
	if err := group.Wait(); err != nil {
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
	f.chain.Next.Compared = through
	return nil
}

// restart gives the shard a new chain. The last whole round stays as it is until the new chain is part of one.
func (f *follower) restart(why string) {
	f.Log.Warn("the mirror begins a shard anew", "shard", f.shard, "why", why)
	f.garbage = []garbage{{Shard: f.shard, Chain: f.chain.ID, PagesBefore: math.MaxUint64}}
	f.chain = chain{ID: f.newChainID(), MustWait: f.hasDeleted}
	f.restarted, f.arrived = true, false
	clear(f.sealed)
}

func (f *follower) readLog(ctx context.Context) error {
	left := garbage{Shard: f.shard, Chain: f.chain.ID}
	var newestBase uint64
	for !f.arrived && len(f.sealed)+len(left.Layers) <= f.room {
		page, err := f.read(ctx, &api.ReadMirrorPageRequest{After: f.chain.Place.message(), BeforeUnixMs: f.before})
		if err != nil {
			return err
		}
		if page.Broken != "" {
			f.restart(page.Broken)
			return nil
		}
		for _, l := range page.Sealed {
			f.sealed[l.Serial] = layerOf(l)
		}
		for _, l := range page.Condemned {
			delete(f.sealed, l.Serial)
			f.condemned[l.Serial] = true
			l.Sha256 = nil
			left.Layers = append(left.Layers, layerOf(l))
		}
		f.chain.Place, f.arrived, newestBase = placeOf(page.Place), page.Arrived, page.BaseIndex
	}
	err := f.rebase(ctx, newestBase, &left)
	if len(left.Layers) > 0 || left.PagesBefore != 0 {
		f.garbage = append(f.garbage, left)
	}
	return err
}

// rebase stores some of the shard's newest base, which keeps the chain short. The chain already has its layers.
func (f *follower) rebase(ctx context.Context, newest uint64, left *garbage) error {
	if f.chain.Next == nil && newest > f.chain.Base {
		if err := f.findBase(ctx, false); err != nil {
			return err
		}
	}
	next := f.chain.Next
	if next == nil {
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
	}
	if next.Stored == next.Parts && next.Place.Index <= f.chain.Place.Index {
		f.chain.Base, f.chain.Parts, f.chain.Next = next.Place.Index, next.Parts, nil
		left.PagesBefore = f.chain.Base
	}
	return nil
}
