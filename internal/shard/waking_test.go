package shard_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
)

// Deletions and releases of links are such changes. Their garbage stays, and counts in quotas, until the shard wakes.
func TestAChangeWhoseAnswerWaitsForTheBucketWakesItsShard(t *testing.T) {
	p := newPair(t)
	wakes := func(decide func(*catalog.Tx)) (wakes bool) {
		var record recovery.RecordWrite
		p.do(0, func(tx *catalog.Tx) {
			before := *tx.State
			decide(tx)
			record = recovery.RecordForAnswer(tx, recovery.Writer{Epoch: "this", Complete: true}, tx.NoteWrites(&before))
			wakes = tx.HasChanged()
		})
		if record.Number == 0 {
			t.Fatal("the answer does not wait")
		}
		return wakes
	}
	if !wakes(func(tx *catalog.Tx) { tx.Stamp() }) {
		t.Errorf("the shard would sleep on after a change")
	}
	if wakes(func(*catalog.Tx) {}) {
		t.Error("a read would wake the shard")
	}
}
