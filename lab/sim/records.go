package sim

import (
	"context"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// maxBuckets is how many buckets have records. The layers are all in one, since
// only store.Layers knows which has which.
const maxBuckets = 2

// A claim of a block of serials is an object that is never replaced.
type blockClaim struct {
	shard ids.Shard
	block uint64
}

func (b *bucket) recordsOf(shard ids.Shard) []string { return b.records[shard][:b.count] }

func (b *bucket) Generation() int { return 0 }

func (b *bucket) Founded(_ context.Context, shard ids.Shard) (bool, error) {
	founded := b.records[shard][0] != ""
	b.w.sleep(b.w.stall())
	if b.fails() {
		return false, errStore
	}
	return founded, nil
}

// ClaimSerials may claim a block although it fails.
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
	return records, nil
}

// A recorder is one node's way to the records.
type recorder struct {
	*bucket
	n *node
}

// WriteRecords goes through the buckets in order. A write that fails may be lost,
// or have landed, or land much later if the record is then still as it was read.
func (b recorder) WriteRecords(_ context.Context, shard ids.Shard, read []store.Record, data []byte) error {
	w := b.w
	value := string(data)
	for i, old := range read {
		if i > 0 && b.n.stopped {
			return errStore
		}
		if w.referee != nil {
			w.referee.recordSent(b.n, i, old.Version, value)
		}
		land := func() bool {
			if b.records[shard][i] != old.Version {
				return false
			}
			w.logf("%s lands in bucket %d", value, i)
			b.records[shard][i] = value
			if w.referee != nil {
				w.referee.recordLanded(b.n.cluster, i, old.Version, value)
			}
			return true
		}
		w.sleep(w.delay())
		if w.chance(w.faults.RecordLost) {
			w.reachIf(i > 0, recordsDiffer)
			if w.chance(0.6) {
				w.after(oneOf(w, w.stall, w.late)(), func() { w.reachIf(land(), recordLandedLate) })
			}
			return errStore
		}
		landed := land()
		if !landed {
			return errStore
		}
		w.sleep(w.delay())
		if b.fails() {
			return errStore
		}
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

// NoteStale objects to every stale record, because the simulation's buckets are never copied.
func (b recorder) NoteStale(shard ids.Shard, read []store.Record) {
	if read != nil {
		b.w.breach("alarm raised: shard %d takes its bucket for a copy", shard)
	}
}
