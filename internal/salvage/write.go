package salvage

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// partSize is how many bytes of rows make a part of a base.
const partSize = 4 << 20

// origin is where a salvaged log begins. It has no members, so only a recovery can claim it.
// No disk of an earlier cluster can join the new one, so its positions need not follow theirs.
var origin = engine.Point{At: engine.Position{Term: engine.FirstTerm(1) + 1, Index: 1}, Guard: engine.Guard{Epoch: 1}}

// writeLog stores a shard's rows as the base of a new lineage, and puts a head in place of the fence.
func (r *run) writeLog(ctx context.Context, s *shard, record recovery.Record, at time.Time) error {
	base, err := r.writeBase(ctx, s, at)
	if err == nil {
		state := s.chosen.state()
		head := bucketlog.Head{
			Record: record.String(), Writer: r.epoch, Group: engine.Group(origin.At.Term), Counter: state.NextSerial(), Final: true,
			Lineage: base.Lineage, Start: origin.At, End: origin.At, Bases: append(s.oldBases, base),
		}
		err = patiently(ctx, func(ctx context.Context) error { return r.writeHead(ctx, s, head) })
	}
	if err != nil {
		return fmt.Errorf("writing the log of shard %d: %w", s.id, err)
	}
	return nil
}

func (r *run) unusedLineage(ctx context.Context, s *shard) (uint64, error) {
	var highest uint64
	for _, base := range s.oldBases {
		highest = max(highest, base.Lineage)
	}
	err := logOf(r.Store, r.Keys, s.id).each(ctx, bucketlog.Boundary(highest+1, 0), func(object s3.Object) bool {
		if lineage, ours := bucketlog.LineageOf(object.Key); ours {
			highest = max(highest, lineage)
		}
		return true
	})
	return highest + 1, err
}

func (r *run) writeBase(ctx context.Context, s *shard, at time.Time) (bucketlog.Base, error) {
	lineage, err := r.unusedLineage(ctx, s)
	if err != nil {
		return bucketlog.Base{}, err
	}
	// An old leader that wakes may still upload a base, in the lineage after its own. It must not pass for a later one than this.
	lineage++
	writer := r.layers.Archive(s.id, r.Keys).NewBase(lineage, r.epoch, origin, at.UnixMilli())
	upload := func(object bucketlog.Object) error {
		return patiently(ctx, func(ctx context.Context) error { return r.layers.Log(s.id).Create(ctx, object.Name, object.Data, true) })
	}
	var rows engine.Batch
	count := 0
	flush := func() error {
		part, err := writer.Part(&rows, count)
		if err != nil {
			return err
		}
		rows, count = *engine.BatchOf(rows.Bytes()[:0]), 0
		return upload(part)
	}
	err = s.chosen.Rows.Each(func(key, value []byte) error {
		if len(rows.Bytes()) >= partSize {
			if err := flush(); err != nil {
				return err
			}
		}
		rows.Add(engine.Put, key, value)
		count++
		return nil
	})
	if err == nil {
		err = flush()
	}
	if err != nil {
		return bucketlog.Base{}, err
	}
	base, list, err := writer.Finish()
	if err != nil {
		return bucketlog.Base{}, err
	}
	return base, upload(list)
}

// writeHead replaces only this run's own records, so it can be repeated after a lost reply.
func (r *run) writeHead(ctx context.Context, s *shard, head bucketlog.Head) error {
	records, err := r.layers.ReadRecords(ctx, s.id)
	if err != nil {
		return err
	}
	if err := r.checkNotOvertaken(ctx); err != nil {
		return err
	}
	isForeign := func(stored store.Record) bool {
		record, _ := recovery.ParseRecord(string(stored.Data))
		return !strings.HasPrefix(record.Epoch, r.epoch)
	}
	if i := slices.IndexFunc(records, isForeign); i >= 0 {
		return fmt.Errorf("somebody has changed its ownership record in store %d", i+1)
	}
	data, err := r.layers.Archive(s.id, r.Keys).SealHead(head)
	if err != nil {
		return err
	}
	_, err = r.layers.WriteRecords(ctx, s.id, records, data)
	return err
}
