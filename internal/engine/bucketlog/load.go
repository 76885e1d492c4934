package bucketlog

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tidemark/tidemark/internal/engine"
)

// ErrNoBase means that a shard of an earlier version has begun to ship, but has not finished its first base.
var ErrNoBase = errors.New("the shard's log has no base yet")

// These say how many objects are fetched and opened ahead of the one that is being applied.
const (
	partsAhead    = 4
	segmentsAhead = 16
)

// An Apply function takes the writes that make a shard's rows, in order. It may keep the batch.
type Apply func(*engine.Batch) error

// Load gives apply all the rows as of a head's end, and returns that point. It first passes the
// newest base's rows, in the order of their keys, and then the writes of each later commit. It has only
// a few objects in memory at a time. After an error, what was applied must be thrown away.
//
// An object that is missing may have been trimmed, so that is damage only if the head is unchanged (G18).
func (a Archive) Load(ctx context.Context, h Head, apply Apply) (engine.Point, error) {
	base, found := h.Base()
	if !found {
		return engine.Point{}, fmt.Errorf("shard %d: %w", a.Shard, ErrNoBase)
	}
	point, err := a.LoadBase(ctx, base, apply)
	if err != nil {
		return engine.Point{}, err
	}
	return a.Replay(ctx, h, point, apply)
}

// LoadBase is the first half of Load, for any base.
func (a Archive) LoadBase(ctx context.Context, base Base, apply Apply) (engine.Point, error) {
	m, err := a.readManifest(ctx, base)
	if err != nil {
		return engine.Point{}, err
	}
	fetch := func(ctx context.Context, part Ref) (*engine.Batch, error) {
		contents, err := a.read(ctx, part)
		if err != nil {
			return nil, err
		}
		rows := engine.BatchOf(contents)
		if err := checkBatch(rows); err != nil {
			return nil, a.corrupt(part.Name, "%v", err)
		}
		return rows, nil
	}
	return m.Point, inOrder(ctx, m.Parts, partsAhead, fetch, func(_ Ref, rows *engine.Batch) error { return apply(rows) })
}

// Replay is the second half of Load. It takes rows from a point in a head's lineage to the head's end.
// If apply refuses a batch, the point is the one before that batch.
func (a Archive) Replay(ctx context.Context, h Head, from engine.Point, apply Apply) (engine.Point, error) {
	if from.At.Index < h.Start.Index || from.At.Index > h.End.Index {
		return engine.Point{}, fmt.Errorf("%w: it runs from %v to %v, and the rows are at %v", engine.ErrNotInLog, h.Start, h.End, from.At)
	}
	segments, err := a.segmentsAfter(ctx, h, from.At.Index)
	if err != nil {
		return engine.Point{}, err
	}
	r := replayer{archive: a, point: from, apply: apply}
	fetch := func(ctx context.Context, s Segment) ([]engine.Entry, error) {
		_, entries, err := a.readSegment(ctx, s)
		return entries, err
	}
	err = inOrder(ctx, segments, segmentsAhead, fetch, func(s Segment, entries []engine.Entry) error {
		return r.replay(s.Name, s.After, entries)
	})
	if err == nil {
		err = r.replay(HeadName, h.TailStart(), h.Tail)
	}
	r.point.Members = h.Members
	return r.point, err
}

type replayer struct {
	archive Archive
	point   engine.Point
	apply   Apply
}

// replay applies those of an object's entries that the rows do not have yet.
func (r *replayer) replay(name string, at engine.Position, entries []engine.Entry) error {
	for len(entries) > 0 && at.Index < r.point.At.Index {
		at, entries = entries[0].At, entries[1:]
	}
	if at != r.point.At {
		return r.archive.corrupt(name, "it continues from %v, but the rows are at %v", at, r.point.At)
	}
	for _, entry := range entries {
		guard, writes, err := engine.Replay(r.point.Guard, entry.Data)
		if err == nil {
			err = checkBatch(writes)
		}
		if err != nil {
			return r.archive.corrupt(name, "entry %d: %v", entry.At.Index, err)
		}
		if len(writes.Bytes()) > 0 {
			if err := r.apply(writes); err != nil {
				return err
			}
		}
		r.point.At, r.point.Guard = entry.At, guard
	}
	return nil
}

func checkBatch(batch *engine.Batch) error {
	return batch.Each(func(engine.Op, []byte, []byte) error { return nil })
}

// inOrder fetches some items side by side, and uses them one after another.
func inOrder[Item, Value any](ctx context.Context, items []Item, ahead int, fetch func(context.Context, Item) (Value, error), use func(Item, Value) error) error {
	type result struct {
		value Value
		err   error
	}
	var fetches sync.WaitGroup
	defer fetches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var queue []chan result
	for i, item := range items {
		for len(queue) < min(ahead, len(items)-i) {
			next, done := items[i+len(queue)], make(chan result, 1)
			queue = append(queue, done)
			fetches.Go(func() {
				value, err := fetch(ctx, next)
				done <- result{value, err}
			})
		}
		fetched := <-queue[0]
		queue = queue[1:]
		if fetched.err != nil {
			return fetched.err
		}
		if err := use(item, fetched.value); err != nil {
			return err
		}
	}
	return nil
}
