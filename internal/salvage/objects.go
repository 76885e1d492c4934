package salvage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/intent"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/salvage/scratch"
	"github.com/tidemark/tidemark/internal/store"
)

// compareWithBucket finds the layers that the bucket lacks, and claims a block of serials above all that it has.
func (r *run) compareWithBucket(ctx context.Context, s *shard) error {
	if r.Mirror != nil { // It vouches for its layers, and the new cluster looks for them in the background.
		s.absent = r.space.NewTable()
		return r.claimSerials(ctx, s, s.beyondFirstSite())
	}
	sizes := r.space.NewTable()
	defer sizes.Clear()
	highest, err := r.listLayers(ctx, r.Store, s, sizes)
	if err == nil {
		err = r.findAbsent(ctx, s, sizes)
	}
	if err == nil {
		err = r.claimSerials(ctx, s, highest)
	}
	if err != nil {
		return fmt.Errorf("shard %d: %w", s.id, err)
	}
	return nil
}

func sizeKey(id ids.Layer, hashPrefix int) schema.Key {
	return schema.LayerKey(id.Serial).Tag(byte(hashPrefix))
}

// isListedWhole adds up what listLayers has stored for each of a layer's prefixes.
func isListedWhole(listing *schema.View, l schema.Layer) bool {
	prefixes := 1
	if l.Spec.IsSpread() {
		prefixes = min(l.Spec.Objects(), ids.SpreadPrefixes)
	}
	var total int64
	for n := range prefixes {
		encoded, listed := listing.GetBytes(sizeKey(l.ID, l.ID.SpreadPrefix(n)))
		if !listed {
			return false
		}
		size, _ := binary.Varint(encoded)
		total += size
	}
	return total == l.Spec.Size
}

// beforeLostCommits returns a time, in Unix milliseconds, before all that a shard's rows lack. A layer may have
// been deleted since, and a late upload may then have put other bytes under its key.
func (r *run) beforeLostCommits(s *shard) int64 {
	return s.chosen.state().Reached(r.Node.Collector.TokenWindow.Milliseconds())
}

type lister interface {
	ListEach(context.Context, []store.Cursor) []store.Listing
}

// listLayers stores each layer's size under each prefix, if those objects are older than a shard's rows. It returns the highest serial of all.
func (r *run) listLayers(ctx context.Context, buckets lister, s *shard, sizes *scratch.Table) (highest uint64, _ error) {
	old := r.beforeLostCommits(s) - store.RequestLife.Milliseconds() // The store would have refused a clock that was further off.
	cursors := make([]store.Cursor, ids.HashPrefixes)
	for i := range cursors {
		cursors[i] = store.Cursor{After: ids.Layer{Shard: s.id}, HashPrefix: i}
	}
	for len(cursors) > 0 {
		var next []store.Cursor
		for i, page := range buckets.ListEach(ctx, cursors) {
			if page.Err != nil {
				return 0, page.Err
			}
			for _, layer := range page.Listed {
				if layer.Written != 0 && layer.Written < old {
					sizes.Put(sizeKey(layer.ID, cursors[i].HashPrefix), binary.AppendVarint(nil, layer.Size))
				}
				highest = max(highest, layer.ID.Serial)
				cursors[i].After = layer.ID
			}
			if page.More {
				next = append(next, cursors[i])
			}
		}
		cursors = next
	}
	return highest, nil
}

// eachSealed visits a shard's sealed layers that have objects, a page at a time.
func eachSealed(s *shard, visit func([]schema.Layer) error) error {
	const page = 1024
	rows := schema.NewView(s.id, s.chosen.Rows)
	for after := uint64(0); ; {
		var layers []schema.Layer
		layers, after = rows.Layers(after, page)
		layers = slices.DeleteFunc(layers, func(l schema.Layer) bool { return l.State != schema.Sealed || l.Synthetic })
		if err := errors.Join(visit(layers), rows.Err()); err != nil || after == 0 {
			return err
		}
	}
}

func (r *run) findAbsent(ctx context.Context, s *shard, sizes *scratch.Table) error {
	s.absent = r.space.NewTable()
	rows, listing := schema.NewView(s.id, s.chosen.Rows), schema.NewView(s.id, sizes)
	r.askAbout(ctx, s, intent.Layers(rows, intent.All(rows))) // The salvage may seal those.
	return eachSealed(s, func(layers []schema.Layer) error {
		r.askAbout(ctx, s, slices.DeleteFunc(layers, func(l schema.Layer) bool { return isListedWhole(listing, l) }))
		return errors.Join(ctx.Err(), rows.Err(), listing.Err())
	})
}

// askAbout looks for some layers one by one, since a listing may be short (I13). One about which the store gives
// only errors counts as absent too. That drops nothing, and the new cluster goes on looking for it.
func (r *run) askAbout(ctx context.Context, s *shard, layers []schema.Layer) {
	const denials = 3
	answered := catalog.Verdicts{}
	for denied := 0; len(layers) > 0 && denied < denials; {
		asking, cancel := context.WithTimeout(ctx, time.Minute)
		present, err := r.hasty.VerifyNewer(asking, layers, r.beforeLostCommits(s))
		cancel()
		maps.Copy(answered, present)
		layers = slices.DeleteFunc(layers, func(l schema.Layer) bool { return present[l.ID] })
		if !errors.Is(err, store.ErrUnfinished) || ctx.Err() != nil {
			denied++
		}
	}
	for _, l := range layers {
		_, denied := answered[l.ID]
		s.absent.Put(schema.LayerKey(l.ID.Serial), schema.Encode(&schema.Finding{Size: l.Spec.Size, Unanswered: !denied}))
	}
}

// claimSerials goes above every block of which there is any trace. If the bucket has been rolled back, the claims
// are gone with it, so it also leaves out some serials by chance, as a leader does (I14).
func (r *run) claimSerials(ctx context.Context, s *shard, highestObject uint64) error {
	const skippedBlocks, skippedSerials = 16, 1 << 34
	used := max(schema.FirstBlock(r.layers.Repository()), schema.BlockOf(highestObject))
	for _, v := range []*Version{s.chosen, s.latest()} {
		serials := v.state().Serials
		used = max(used, serials.Block(), serials.LowestBlock)
	}
	for _, stored := range s.seen {
		record, _ := recovery.ParseRecord(string(stored.Data))
		used = max(used, record.Block)
	}
	return patiently(ctx, func(ctx context.Context) error {
		block, err := r.layers.ClaimSerialsAbove(ctx, s.id, used, rand.Uint64N(skippedBlocks))
		s.firstSerial = schema.FirstSerial(block) + rand.Uint64N(skippedSerials)
		return err
	})
}
