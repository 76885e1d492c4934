package bucketlog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/engine"
)

// A Segment names an object that has the entries after one position, up to another (B3).
type Segment struct {
	Ref
	After engine.Position `json:"after"`
	End   engine.Position `json:"end"`
}

type segmentHeader struct {
	After engine.Position `json:"after"`
	End   engine.Position `json:"end"`
	// Earlier has the segments just before this one, oldest first. It is empty in a lineage's first.
	Earlier []Segment `json:"earlier,omitempty"`
}

// SealSegment makes a segment of at least one entry. It must name its predecessor, if there is one.
// It may name more of those before, which saves a reader as many round trips.
func (a Archive) SealSegment(lineage uint64, unique string, earlier []Segment, after engine.Position, entries []engine.Entry) (Segment, Object, error) {
	end := entries[len(entries)-1].At
	if err := errors.Join(checkChain(earlier, after), checkRun(after, entries, end)); err != nil {
		return Segment{}, Object{}, fmt.Errorf("shard %d has made a wrong segment: %w", a.Shard, err)
	}
	room := takeScratch(0)
	defer scratches.Put(room)
	object, err := a.object(objectName(lineage, end.Index, unique, "segment"), encodeRun(room, segmentHeader{after, end, earlier}, after, entries))
	return Segment{Ref: object.Ref, After: after, End: end}, object, err
}

// checkChain fails unless each segment begins where the one before it ends, and the last ends at a position.
func checkChain(segments []Segment, end engine.Position) error {
	for _, s := range slices.Backward(segments) {
		if s.End != end || s.After.Index >= s.End.Index {
			return fmt.Errorf("it names a segment from %v to %v, where one must end at %v", s.After, s.End, end)
		}
		end = s.After
	}
	return nil
}

func (a Archive) readSegment(ctx context.Context, s Segment) (earlier []Segment, entries []engine.Entry, err error) {
	contents, err := a.read(ctx, s.Ref)
	if err != nil {
		return nil, nil, err
	}
	var header segmentHeader
	encoded, err := decodeHeader(contents, &header)
	if err == nil {
		entries, err = decodeEntries(s.After, encoded)
	}
	if err == nil {
		err = errors.Join(checkChain(header.Earlier, s.After), checkRun(s.After, entries, s.End))
	}
	if err != nil {
		return nil, nil, a.corrupt(s.Name, "%v", err)
	}
	return header.Earlier, entries, nil
}

// segmentsAfter returns the segments that have the entries after an index, oldest first.
func (a Archive) segmentsAfter(ctx context.Context, h Head, index uint64) ([]Segment, error) {
	if h.TailStart().Index <= index {
		return nil, nil
	}
	oldest := h.Segment
	chain := []Segment{oldest}
	for oldest.After.Index > index {
		earlier, _, err := a.readSegment(ctx, oldest)
		if err != nil {
			return nil, err
		}
		if len(earlier) == 0 {
			return nil, a.corrupt(oldest.Name, "it names no predecessor, but the base is at index %d", index)
		}
		for _, s := range slices.Backward(earlier) {
			if s.End.Index > index {
				chain = append(chain, s)
				oldest = s
			}
		}
	}
	slices.Reverse(chain)
	return chain, nil
}
