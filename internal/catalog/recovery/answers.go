package recovery

import (
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
)

// RecordForAnswer ends each decision whose result leaves the shard, given the stamp on which that
// result rests. It returns the record that must be in the buckets before the result may be told,
// unless a later one is there. The record's number is 0 if the answer need not wait.
func RecordForAnswer(tx *catalog.Tx, w Writer, stamp uint64) RecordWrite {
	allWait := w.Complete || tx.State.Ownership.AllAnswersWait()
	needsLease := w.LacksLease && !allWait
	if tx.IsHousekeeping() { // Shards exchange loads all the time, and an idle one must not write for that (P3).
		allWait, needsLease = false, false
	}
	if tx.NeedsNoLease {
		needsLease = false
	}
	needsProof := allWait || needsLease
	if !needsProof && tx.State.Shipped(stamp) {
		return RecordWrite{}
	}
	allShipped := tx.State.Shipped(max(stamp, tx.LastWrite(), tx.State.Shipping.Hold))
	urgent := tx.IsEarly()
	tx.Housekeeping()
	record := prepareRecord(tx, w)
	record.urgent = urgent
	if !needsProof {
		record.awaited = stamp
	}
	record.addsNothing = allShipped && !needsLease // Only a write brings the lease back.
	return record
}

// NoteShipped records that the buckets have accepted a write. The answers that wait for the write
// leave only after this is committed, so the next leader knows of it without asking the bucket (W3).
func NoteShipped(tx *catalog.Tx, w RecordWrite) {
	tx.State.Shipping.Below = max(tx.State.Shipping.Below, w.covers)
}

// Covers returns the bound below which the write ships every stamp and serial.
func (w RecordWrite) Covers() uint64 { return w.covers }

// IsServedBy reports whether the answer that has prepared this record may leave once another is shipped.
// An earlier one will do if it covers the answer's stamp, unless the answer needs proof that this history still has the head.
func (w RecordWrite) IsServedBy(other RecordWrite) bool {
	return w.Number <= other.Number || w.awaited != 0 && w.awaited < other.covers
}

// AddsNothing reports that the bucket already has every decision before the record. Its answer then waits only
// for proof that no other history has the head, and a read which finds the head unchanged is enough for that.
func (w RecordWrite) AddsNothing() bool { return w.addsNothing }

// Urgent reports that the record is for one of W2's calls, such as a pin, for which a VM may be waiting.
func (w RecordWrite) Urgent() bool { return w.urgent }

// PreparedAt returns a time of the writer's monotonic clock at which the record was not yet committed.
func (w RecordWrite) PreparedAt() time.Duration { return w.preparedAt }
