package events

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
)

// A run is what a reader of any namespace needs of some consecutive entries. It shares no bytes with them, and never changes.
type run struct {
	after   engine.Position
	steps   []step
	earlier []bucketlog.Segment // those that its segment names
	// size is about how many bytes it takes, and logBytes how many its entries took.
	size, logBytes int
}

// A step is what one entry does, provided that its guard matches.
type step struct {
	at   engine.Position
	bare []byte // the entry without its writes
	// These are from the shard's state, and are 0 if the entry leaves that as it was.
	counter, watermark uint64
	date               int64
	events             []Event
}

func newRun(shard ids.Shard, after engine.Position, entries []engine.Entry, earlier []bucketlog.Segment) (*run, error) {
	const perStep, perSegment = 128, 192
	r := &run{after: after, steps: make([]step, len(entries)), earlier: earlier, logBytes: bucketlog.Size(entries)}
	r.size = perStep*len(entries) + perSegment*(len(earlier)+1)
	var c commit
	for i, entry := range entries {
		_, writes, _ := engine.ParseCommit(entry.Data)
		c = commit{shard: shard}
		var events []Event
		err := writes.Each(c.note)
		if err == nil {
			events, err = c.events()
		}
		if err != nil {
			return nil, fmt.Errorf("entry %d of the log of shard %d: %w", entry.At.Index, shard, err)
		}
		r.steps[i] = step{
			at: entry.At, bare: slices.Clone(entry.Data[:len(entry.Data)-len(writes.Bytes())]), events: events,
			counter: c.state.NextSerial(), watermark: c.state.Shipping.Watermark, date: c.state.Shipping.WrittenAt,
		}
		for _, e := range events {
			r.size += e.size()
		}
	}
	return r, nil
}

// tailAfter returns the entries that a head has itself, after an index that is among them or just before them.
func tailAfter(shard ids.Shard, head *bucketlog.Head, index uint64) (*run, error) {
	after := head.TailStart()
	skipped := index - after.Index
	if skipped > 0 {
		after = head.Tail[skipped-1].At
	}
	return newRun(shard, after, head.Tail[skipped:], nil)
}

// stepsAfter returns the steps that follow a position. It reports false if the run has another entry at that index.
func (r *run) stepsAfter(at engine.Position) (_ []step, found bool) {
	skipped := at.Index - r.after.Index
	if skipped == 0 {
		return r.steps, r.after == at
	}
	return r.steps[skipped:], r.steps[skipped-1].at == at
}
