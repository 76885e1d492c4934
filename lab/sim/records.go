package sim

import (
	"context"
	"fmt"
	"slices"
	"strconv"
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

func (b *bucket) recordsOf(shard ids.Shard) (values []string) {
	for _, record := range b.records[shard][:b.count] {
		values = append(values, b.w.logOf(shard).lastRecord(record))
	}
	return values
}

func (b *bucket) Generation() int { return 0 }

func (b *bucket) Buckets() int { return b.count }

// NoteMissing does nothing, because no simulated node has other buckets than the rest.
func (b *bucket) NoteMissing(ids.Shard, bool) {}

func (b *bucket) Founded(_ context.Context, shard ids.Shard) (bool, error) {
	if b.fails() {
		return false, errStore
	}
	return b.served[shard], nil
}

// ClaimSerials may claim a block even when it returns an error.
func (b *bucket) ClaimSerials(_ context.Context, shard ids.Shard, lowest uint64) (uint64, error) {
	b.w.sleep(b.w.delay())
	b.served[shard] = true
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

var errFurther = fmt.Errorf("%w: %w", store.ErrFurtherBucket, errStore)

func (b recorder) readRecords(shard ids.Shard) ([]store.Record, error) {
	records := make([]store.Record, b.count)
	for i := range records {
		if record := b.records[shard][i]; record.Data != nil && !b.denies(recordDenied) {
			records[i] = record
		}
		b.w.sleep(b.w.delay())
	}
	if b.fails() || b.n.shardHistory.noBucket {
		return nil, errStore
	}
	return records, nil
}

func (b recorder) ReadRecords(_ context.Context, shard ids.Shard) ([]store.Record, error) {
	records, err := b.readRecords(shard)
	if err == nil && b.count > 1 && b.fails() {
		return nil, errFurther
	}
	return records, err
}

func (b recorder) ReadHeadRecord(_ context.Context, shard ids.Shard) ([]store.Record, error) {
	records, err := b.readRecords(shard)
	for i := range records {
		if i != b.w.logOf(shard).bucket() {
			records[i] = store.Record{}
		}
	}
	b.w.reachIf(err == nil, wentByHead)
	return records, err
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

func (b recorder) WriteRecords(_ context.Context, shard ids.Shard, read []store.Record, object []byte) ([]store.Record, error) {
	began := b.w.now
	written, err := b.writeRecords(shard, read, object, len(read))
	if err == nil {
		b.n.beforeRecord = began
	}
	return written, err
}

func (b recorder) WriteHead(_ context.Context, shard ids.Shard, read []store.Record, object []byte) ([]store.Record, error) {
	return b.writeRecords(shard, read, object, 1)
}

// writeRecords writes to so many buckets in turn, the log's first.
func (b recorder) writeRecords(shard ids.Shard, read []store.Record, object []byte, buckets int) ([]store.Record, error) {
	w := b.w
	value := store.RecordIn(object, "").Data
	written := slices.Clone(read)
	for turn := range buckets {
		i := (w.logOf(shard).bucket() + turn) % len(read)
		if turn > 0 && b.n.stopped {
			return nil, errStore
		}
		if w.ownershipChecker != nil {
			w.ownershipChecker.recordSent(b.n, string(read[i].Data), string(value))
		}
		err := b.replace(i, read[i], object, func() {
			w.logf("%s lands in bucket %d", value, i)
			written[i] = b.records[shard][i]
			b.lastRecordAt[shard] = w.now
			if w.ownershipChecker != nil {
				w.ownershipChecker.recordLanded(b.n, i, read[i].Data == nil, string(value))
			}
		})
		if err != nil {
			w.reachIf(turn > 0 && written[i].Version == read[i].Version, recordsDiffer)
			if turn > 0 {
				return nil, errFurther
			}
			return nil, err
		}
		object = value
	}
	return written, nil
}

// replace is a conditional write to one bucket. One that fails may have been lost, or may have taken
// effect. It may also take effect much later, if the object is then still the one that was read.
func (b recorder) replace(bucket int, old store.Record, object []byte, landed func()) error {
	w, c := b.w, b.n.shardHistory
	b.writesSent++
	sent := b.writesSent
	land := func() bool {
		stored := &b.records[c.id][bucket]
		if stored.Version != old.Version {
			return false
		}
		*stored = store.RecordIn(object, strconv.Itoa(sent))
		if old.Version == "" && sent < b.lastLanded[c.id][bucket] {
			b.revived[c.id][bucket] = string(stored.Data)
		}
		b.lastLanded[c.id][bucket] = max(b.lastLanded[c.id][bucket], sent)
		landed()
		w.logOf(c.id).recordLanded(bucket)
		return true
	}
	w.sleep(w.delay())
	if c.noBucket {
		return errStore
	}
	if w.chance(w.faults.RecordLost) {
		if w.chance(0.6) {
			w.after(oneOf(w, w.stall, w.late)(), func() { w.reachIf(land(), recordLandedLate) })
		}
		return errStore
	}
	if hasLanded := land(); !hasLanded {
		return errStore
	}
	w.sleep(w.delay())
	if b.fails() {
		return errStore
	}
	return nil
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
