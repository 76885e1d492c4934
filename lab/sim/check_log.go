package sim

import (
	"bytes"
	"context"
	"errors"

	"github.com/tidwall/btree"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
)

// A logChecker requires that the bucket alone gives a shard's rows, with every acknowledged decision, at every moment.
type logChecker struct {
	// versions has the rows after each commit of every history. No two histories have the same terms here.
	versions map[engine.Position]version
	landings int
}

// loadEvery is how many heads land for each that is loaded, outside the families that are about the log.
const loadEvery = 16

// committed notes a commit.
func (l *shardLog) committed(c *shardHistory) {
	if l.checker.versions == nil {
		l.checker.versions = map[engine.Position]version{}
	}
	l.checker.versions[c.ledger.log.End()] = c.ledger.version
}

// recordLanded checks the log after a write of a record.
func (l *shardLog) recordLanded(bucket int) {
	if bucket != l.bucket() {
		return
	}
	l.checker.landings++
	if l.w.logSettings != (logSettings{}) || l.checker.landings%loadEvery == 1 {
		l.checkWhole()
	}
}

// load returns the rows that one of a head's bases and the later entries give.
func (l *shardLog) load(head bucketlog.Head, base bucketlog.Base) (version, error) {
	rows := new(btree.Map[string, []byte])
	apply := func(batch *engine.Batch) error {
		return batch.Each(func(op engine.Op, key, value []byte) error {
			if op == engine.Put {
				rows.Set(string(key), value)
			} else {
				rows.Delete(string(key))
			}
			return nil
		})
	}
	point, err := l.archive().LoadBase(context.Background(), base, apply)
	if err == nil && base.Lineage == head.Lineage {
		point, err = l.archive().Replay(context.Background(), head, point, apply)
	}
	loaded := l.checker.versions[point.At]
	loaded.rows, loaded.log = rows, memory.HistoryFrom(point)
	return loaded, err
}

// loadWhole returns the rows at a head's end.
func (l *shardLog) loadWhole(head bucketlog.Head) (version, error) {
	newest, _ := head.Base()
	return l.load(head, newest)
}

// checkWhole loads the head's oldest and newest bases, and returns the rows that the newest leads to.
func (l *shardLog) checkWhole() (_ version, recoverable bool) {
	w := l.w
	head, _, err := l.archive().ReadHead(context.Background())
	if errors.Is(err, bucketlog.ErrNoHead) {
		return version{}, false
	}
	newest, found := head.Base()
	if err == nil && !found {
		w.breach("log has a gap: shard %d has a head with no base", l.shard)
		return version{}, false
	}
	w.reachIf(w.upgraded[l.shard], shippedOnceUpgraded)
	var loaded version
	if err == nil && len(head.Bases) > 1 {
		_, err = l.load(head, head.Bases[0])
	}
	if err == nil {
		loaded, err = l.load(head, newest)
	}
	if err != nil {
		w.breach("log has a gap: shard %d under %s: %v", l.shard, head.Record, err)
		return version{}, false
	}
	w.reachIf(head.Segment.End.Index > newest.At.Index, segmentReplayed)
	l.checkRows(head, loaded)
	return loaded, true
}

func (l *shardLog) checkRows(head bucketlog.Head, loaded version) {
	w := l.w
	replica, committed := l.checker.versions[head.End]
	if !committed || !sameRows(replica.rows, loaded.rows) {
		w.breach("log differs: shard %d under %s gives other rows than a replica had at %v", l.shard, head.Record, head.End)
		return
	}
	record, _ := recovery.ParseRecord(head.Record)
	if prepared, _ := loaded.rows.Get(string(schema.EpochKey(record.Epoch))); !record.ShownBy(prepared) {
		w.breach("acknowledged decision lost: the log of shard %d lacks the commit of %s", l.shard, head.Record)
	}
	view := loaded.view(l.shard)
	for _, r := range w.oracle.refs {
		id, err := ids.ParseSnapshot(r.name)
		if err != nil || id.Shard != l.shard {
			continue
		}
		_, absent := view.Snapshot(id)
		if absent != nil && !r.endAsked {
			w.breach("acknowledged decision lost: the log under %s lacks the publish of %s", head.Record, r.name)
		}
		if absent == nil && r.ended != 0 {
			w.breach("acknowledged decision lost: the log under %s lacks the deletion of %s", head.Record, r.name)
		}
	}
}

func sameRows(a, b *btree.Map[string, []byte]) bool {
	same := a.Len() == b.Len()
	a.Scan(func(key string, value []byte) bool {
		other, found := b.Get(key)
		same = same && found && bytes.Equal(value, other)
		return same
	})
	return same
}
