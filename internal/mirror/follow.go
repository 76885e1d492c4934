package mirror

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	callTimeout = time.Minute
	// defaultShortcutPages keeps a promotion short. A day has 17,280 rounds, and a promotion reads every shard's pages.
	defaultShortcutPages = 64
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

func (f *follower) newChainID() string { return fmt.Sprintf("%d-%s", f.shard, rand.Text()[:12]) }

// restart gives the shard a new chain. The last whole round stays as it is until the new chain is part of one.
func (f *follower) restart(why string) {
	f.Log.Warn("the mirror begins a shard anew", "shard", f.shard, "why", why)
	f.garbage = []garbage{{Shard: f.shard, Chain: f.chain.ID, PagesBefore: math.MaxUint64}}
	f.chain = chain{ID: f.newChainID(), MustWait: f.hasDeleted}
	f.restarted, f.arrived = true, false
	clear(f.sealed)
}

// addShortcut stores one page that has the writes of the last many. Its layers come with the ordinary pages.
func (f *follower) addShortcut(ctx context.Context) error {
	if f.chain.Shortcut.Detail == nil {
		f.chain.Shortcut, f.chain.Pages = f.chain.Place, 0
	}
	pages := cmp.Or(f.ShortcutPages, defaultShortcutPages)
	if f.chain.Pages < pages+int(f.shard)%pages/4 { // The shards' leaders then read their logs in different rounds.
		return nil
	}
	page, err := f.read(ctx, &api.ReadMirrorPageRequest{After: f.chain.Shortcut.message(), BeforeUnixMs: f.before})
	if err != nil {
		return err
	}
	f.chain.Shortcut, f.chain.Pages = f.chain.Place, 0
	if page.Broken == "" && page.Arrived { // Otherwise the log is so busy that its bases keep the chain short.
		f.chain.Shortcut = placeOf(page.Place)
	}
	return nil
}

func (f *follower) readLog(ctx context.Context) error {
	if err := f.addShortcut(ctx); err != nil {
		return err
	}
	left := garbage{Shard: f.shard, Chain: f.chain.ID}
	copiedUpTo := f.chain.Place.Index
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
		if page.Name != "" {
			f.chain.Pages++
		}
		f.chain.Place, f.arrived, newestBase = placeOf(page.Place), page.Arrived, page.BaseIndex
	}
	err := f.rebase(ctx, newestBase, copiedUpTo, &left)
	if len(left.Layers) > 0 || left.PagesBefore != 0 {
		f.garbage = append(f.garbage, left)
	}
	return err
}
