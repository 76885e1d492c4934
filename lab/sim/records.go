package sim

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// maxBuckets is the most buckets that have ownership records. The simulation keeps all layers in
// one bucket, because in the product only store.Layers knows which bucket has which layer.
const maxBuckets = 2

// A blockClaim is the object with which an epoch claims a block of serial numbers. It is never
// replaced.
type blockClaim struct {
	shard ids.Shard
	block uint64
}

func (b *bucket) recordsOf(shard ids.Shard) []string { return b.records[shard][:b.count] }

func (b *bucket) Generation() int { return 0 }

func (b *bucket) Buckets() int { return b.count }

// NoteMissing does nothing, because no simulated node has other buckets than the rest.
func (b *bucket) NoteMissing(ids.Shard, bool) {}

func (b *bucket) Founded(_ context.Context, shard ids.Shard) (bool, error) {
	founded := b.records[shard][b.w.logOf(shard).bucket()] != ""
	b.w.sleep(b.w.stall())
	if b.fails() {
		return false, errStore
	}
	return founded, nil
}

// ClaimSerials may claim a block even when it returns an error.
func (b *bucket) ClaimSerials(_ context.Context, shard ids.Shard, lowest uint64) (uint64, error) {
	b.w.sleep(b.w.delay())
	claim := blockClaim{shard, lowest}
	for b.claimed[claim] {
		claim.block++
	}
	b.claimed[claim] = true
	b.w.sleep(b.w.delay())
	if b.fails() {
		return 0, errStore
	}
	return claim.block, nil
}

func (b *bucket) ReadRecords(_ context.Context, shard ids.Shard) ([]store.Record, error) {
	records := make([]store.Record, b.count)
	for i := range records {
		if value := b.records[shard][i]; value != "" && !b.denies(recordDenied) {
			records[i] = store.Record{Data: []byte(value), Version: value}
		}
		b.w.sleep(b.w.delay())
	}
	if b.fails() {
		return nil, errStore
	}
	return b.w.logOf(shard).withHead(records), nil
}

type signingDateKey struct{}

func (b deleter) Backdate(ctx context.Context, _ ids.Shard) context.Context {
	return context.WithValue(ctx, signingDateKey{}, *b.beforeRecord)
}

// checkSignature makes sure that a DELETE is dated from before a record, from which a salvage counts its wait (I6).
func (b *bucket) checkSignature(ctx context.Context, id ids.Layer) {
	signed, backdated := ctx.Value(signingDateKey{}).(time.Duration)
	if !backdated {
		signed = b.w.now
	}
	if late := signed - b.lastRecordAt[id.Shard]; late > 0 {
		b.w.breach("DELETE dated too late: that of %v is dated %v after the last record", id, late)
	}
}

// A recorder is the bucket as one node's ownership.Owner sees it. It also dates that node's DELETEs.
type recorder struct {
	*bucket
	n *node
}

// WriteRecords writes to the buckets in turn, the log's first. A write that fails may have been lost, or may have
// taken effect. It may also take effect much later, if the record then still has the value that was
// read.
func (b recorder) WriteRecords(_ context.Context, shard ids.Shard, read []store.Record, data []byte) ([]store.Record, error) {
	w := b.w
	log := w.logOf(shard)
	data = log.recordOf(data)
	value := string(data)
	began := w.now
	for turn := range read {
		i := (log.bucket() + turn) % len(read)
		old := read[i]
		if turn > 0 && b.n.stopped {
			return nil, errStore
		}
		if w.ownershipChecker != nil {
			w.ownershipChecker.recordSent(b.n, i, old.Version, value)
		}
		b.writesSent++
		sent := b.writesSent
		land := func() bool {
			if b.records[shard][i] != old.Version || slices.Contains(log.fenced, b.n.shardHistory) {
				return false
			}
			w.logf("%s lands in bucket %d", value, i)
			b.records[shard][i] = value
			b.lastRecordAt[shard] = w.now
			if old.Version == "" && sent < b.lastLanded[shard][i] {
				b.revived[shard][i] = value
			}
			b.lastLanded[shard][i] = max(b.lastLanded[shard][i], sent)
			if w.ownershipChecker != nil {
				w.ownershipChecker.recordLanded(b.n.shardHistory, i, old.Version, value)
			}
			log.recordLanded(i)
			return true
		}
		w.sleep(w.delay())
		if w.chance(w.faults.RecordLost) {
			w.reachIf(turn > 0, recordsDiffer)
			if w.chance(0.6) {
				w.after(oneOf(w, w.stall, w.late)(), func() { w.reachIf(land(), recordLandedLate) })
			}
			return nil, errStore
		}
		landed := land()
		if !landed {
			return nil, errStore
		}
		w.sleep(w.delay())
		if b.fails() {
			return nil, errStore
		}
	}
	b.n.beforeRecord = began
	return log.withHead(slices.Repeat([]store.Record{{Data: data, Version: value}}, len(read))), nil
}

// denies reports whether the store says, falsely, that an object does not exist.
func (b *bucket) denies(p path) bool {
	if !b.w.chance(b.w.faults.FalseNotFound) {
		return false
	}
	b.lied = true
	b.w.reach(p)
	return true
}

// NoteStale treats a report of a stale record as a violation, because the simulation never copies a
// bucket. The exception is a record that really has gone back. A shard that finds no record sends a
// write that may only create one. If that write is delayed until a newer record has landed and
// somebody has deleted it, then it lands, and the bucket looks just like an old copy.
func (b recorder) NoteStale(shard ids.Shard, read []store.Record) {
	wentBack := false
	for i, r := range read {
		revived := b.revived[shard][i]
		wentBack = wentBack || revived != "" && revived == string(r.Data)
	}
	if read != nil && !wentBack {
		b.w.breach("alarm raised: shard %d takes its bucket for a copy", shard)
	}
}
