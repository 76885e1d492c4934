package salvage

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/catalog/mend"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
)

// blocksLeftToFirstSite is how many blocks of serials a promoted mirror leaves out. Its first site may go on, and claims one for each new leader (I14).
const blocksLeftToFirstSite = 1 << 20

// A Mirror has the rows of every shard as of one time, and vouches for their layers. No cluster has ever used its buckets.
type Mirror interface {
	Shards() int
	Load(context.Context, bucketlog.Archive, bucketlog.Apply) error
}

func (p *Plan) readMirror(ctx context.Context) error {
	p.EvenIfRunning = true // No node can have started on a mirror.
	if p.Node.ShardsUnset {
		p.Node.Shards = max(p.Node.Shards, p.Store.FoundedShards())
	}
	if count := p.Mirror.Shards(); p.Node.Shards < count {
		return fmt.Errorf("%w: the repository has %d shards; set shards to at least %[2]d in every node's file", ErrOptions, count)
	}
	for id := range ids.Shard(p.Mirror.Shards()) {
		p.shards = append(p.shards, &shard{id: id})
	}
	p.Progress("reading the catalog")
	return onEach(ctx, p.shards, lightShardsAtOnce, func(ctx context.Context, s *shard) (err error) {
		if s.seen, err = p.Store.ReadRecords(ctx, s.id); err != nil {
			return err
		}
		return p.choose(ctx, s)
	})
}

func (p *Plan) chooseMirrored(ctx context.Context, s *shard) error {
	s.chosen = &Version{Rows: p.space.NewTable(), Whole: true}
	return p.Mirror.Load(ctx, p.Store.Archive(s.id, p.Keys), func(writes *engine.Batch) error {
		return s.chosen.Rows.Apply(writes, func(key []byte) bool { return key[0] != schema.TableMirror }) // The new cluster has no mirror yet.
	})
}

// beyondFirstSite returns a serial that the first site will never reach.
func (s *shard) beyondFirstSite() uint64 {
	return s.chosen.state().Serials.Next + schema.FirstSerial(blocksLeftToFirstSite)
}

// A Drill is what a rehearsal has found.
type Drill struct {
	Snapshots, Layers, Bytes, Absent int64
}

// Rehearse takes the steps of Carry that need no write to the bucket, and reports what is not whole.
// It asks absent about every sealed layer. The plan cannot be carried out afterwards.
func (p *Plan) Rehearse(ctx context.Context, absent func(context.Context, []schema.Layer) ([]schema.Layer, error)) (Drill, error) {
	var snapshots, layers, bytes, lacking atomic.Int64
	p.Progress("looking for every layer")
	err := onEach(ctx, p.shards, lightShardsAtOnce, func(ctx context.Context, s *shard) error {
		snapshots.Add(s.chosen.state().Counts.Snapshots)
		s.absent, s.firstSerial = p.space.NewTable(), s.beyondFirstSite()
		return eachSealed(s, func(sealed []schema.Layer) error {
			lost, err := absent(ctx, sealed)
			for _, l := range sealed {
				bytes.Add(l.Spec.Size)
			}
			for _, l := range lost {
				p.Report(fmt.Sprintf("layer %v is missing or damaged: %s", l.ID, p.Store.Key(l.ID)))
				s.absent.Put(schema.LayerKey(l.ID.Serial), schema.Encode(&schema.Finding{Size: l.Spec.Size}))
			}
			layers.Add(int64(len(sealed)))
			lacking.Add(int64(len(lost)))
			return errors.Join(err, ctx.Err())
		})
	})
	if err == nil {
		p.Progress("making the shards agree")
		r := &run{Plan: p, layers: p.Store, epoch: rand.Text()}
		_, err = mend.Run(r.catalog(r.date()))
	}
	return Drill{snapshots.Load(), layers.Load(), bytes.Load(), lacking.Load()}, err
}
