package bucketlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/engine"
)

// An Increment continues a head without replacing it (N1). Its name comes from the ownership record before it,
// and its own record names the next. It may repeat entries that the head, or the increment before it, has too.
type Increment struct {
	Record string          `json:"-"`
	After  engine.Position `json:"after"`
	// End, Members and Counter are as in a head. Members is zero if there are no entries.
	End     engine.Position `json:"end"`
	Members engine.Members  `json:"members"`
	Counter uint64          `json:"counter"`
	Entries []engine.Entry  `json:"-"`
}

// SealIncrement returns the object that follows a record.
func (a Archive) SealIncrement(previous string, inc Increment) (Object, error) {
	from, _ := parseLink(previous)
	to, _ := parseLink(inc.Record)
	err := checkRun(inc.After, inc.Entries, inc.End)
	if !to.follows(from) {
		err = fmt.Errorf("%s cannot follow %s", inc.Record, previous)
	}
	if err != nil {
		return Object{}, fmt.Errorf("shard %d has made a wrong increment: %w", a.Shard, err)
	}
	room := takeScratch(0)
	defer scratches.Put(room)
	data, err := a.seal(from.next(), inc.Record, encodeRun(room, inc, inc.After, inc.Entries))
	return Object{Ref{Name: from.next()}, data}, err
}

func (a Archive) openIncrement(stored Object) (Increment, error) {
	record, contents, err := a.open(stored.Name, stored.Data)
	if err != nil {
		return Increment{}, err
	}
	inc := Increment{Record: record}
	encoded, err := decodeHeader(contents, &inc)
	if err == nil {
		inc.Entries, err = decodeEntries(inc.After, encoded)
	}
	if err == nil {
		err = checkRun(inc.After, inc.Entries, inc.End)
	}
	if err != nil {
		return Increment{}, a.corrupt(stored.Name, "%v", err)
	}
	return inc, nil
}

// An increment leaves out the entries of a head that the bucket had accepted, and so does not fit an older one.
var errHeadMovedOn = errors.New("the shard's head was replaced while it was being read; try again")

// Plus returns the head that could have been written in place of some increments. After an error, it has those that fitted.
func (h Head) Plus(increments []Increment) (Head, error) {
	h.Tail = slices.Clip(h.Tail)
	for _, inc := range increments {
		if inc.After.Index > h.End.Index {
			return h, errHeadMovedOn
		}
		if inc.End.Index > h.End.Index {
			added := inc.Entries[h.End.Index-inc.After.Index:]
			h.Tail = append(h.Tail, added...)
			h.End, h.Members = inc.End, inc.Members
			h.SinceBase += int64(Size(added))
		}
		h.Record, h.Counter = inc.Record, max(h.Counter, inc.Counter)
	}
	return h, nil
}

// Continue returns a head with its increments, and their chain. If one is damaged, the head has those before it.
func (a Archive) Continue(ctx context.Context, h Head) (Head, Chain, error) {
	chain, failure := a.Follow(ctx, h.Record)
	h, err := a.plusStored(h, chain.objects)
	return h, chain, cmp.Or(err, failure)
}

func (a Archive) plusStored(h Head, objects []Object) (Head, error) {
	var increments []Increment
	var damage error
	for _, stored := range objects {
		inc, err := a.openIncrement(stored)
		if err != nil {
			damage = err
			break
		}
		increments = append(increments, inc)
	}
	h, err := h.Plus(increments)
	return h, cmp.Or(err, damage)
}
