package memory

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/tidemark/tidemark/internal/engine"
)

// A History is a log up to some entry. It never changes, so copies and old disks of a shard can share
// what they have in common. The nil History is an empty log.
type History struct {
	last     engine.Entry
	guard    engine.Guard // after the last entry
	previous *History
	dropped  bool // the last entry is gone, with all before it
}

// End returns the position of the last entry.
func (h *History) End() engine.Position {
	if h == nil {
		return engine.Position{}
	}
	return h.last.At
}

// Begin returns the history with one more entry, which begins an epoch in a term of its own.
func (h *History) Begin(group, epoch uint64) *History {
	return h.add(engine.FirstTerm(group)+epoch, engine.AppendBegin(nil, epoch), engine.Guard{Epoch: epoch})
}

// Commit returns the history with one more entry: a commit whose guard has matched.
func (h *History) Commit(guard engine.Guard, batch *engine.Batch) *History {
	return h.add(h.End().Term, engine.AppendCommit(nil, guard, batch), engine.Guard{Epoch: guard.Epoch, Seq: guard.Seq + 1})
}

func (h *History) add(term uint64, data []byte, guard engine.Guard) *History {
	at := engine.Position{Term: term, Index: h.End().Index + 1}
	return &History{last: engine.Entry{At: at, Data: data}, guard: guard, previous: h}
}

// HistoryFrom returns a history that has dropped all its entries, which ended at a point.
func HistoryFrom(point engine.Point) *History {
	return &History{last: engine.Entry{At: point.At}, guard: point.Guard, dropped: true}
}

// Entries is engine.Log's method of that name.
func (h *History) Entries(after engine.Position, maxBytes int) ([]engine.Entry, engine.Members, error) {
	var entries []engine.Entry
	for ; h.End().Index > after.Index; h = h.previous {
		if h.dropped {
			return nil, engine.Members{}, engine.ErrHole
		}
		entries = append(entries, h.last)
	}
	if h.End() != after {
		return nil, engine.Members{}, engine.ErrNotInLog
	}
	slices.Reverse(entries)
	for i, entry := range entries {
		if maxBytes -= len(entry.Data); maxBytes <= 0 {
			return entries[:i+1], engine.Members{}, nil
		}
	}
	return entries, engine.Members{}, nil
}

// View returns a view of the rows that the history has led to. Nobody may change them afterwards.
func (h *History) View(rows *btree.Map[string, []byte]) engine.View {
	if h == nil {
		return view{rows: rows}
	}
	return view{engine.Point{At: h.End(), Guard: h.guard}, rows}
}

type view struct {
	point engine.Point
	rows  *btree.Map[string, []byte]
}

func (v view) Point() engine.Point { return v.point }

func (v view) Each(visit func(key, value []byte) error) (err error) {
	v.rows.Scan(func(key string, value []byte) bool {
		err = visit([]byte(key), value)
		return err == nil
	})
	return err
}

func (view) Close() error { return nil }
