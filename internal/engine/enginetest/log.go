package enginetest

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
)

// RunLog tests the contract of engine.Log. The function open is as for Run.
func RunLog(t *testing.T, open func(*testing.T) engine.Shard) {
	for _, test := range []struct {
		name string
		run  func(*writer, engine.Log)
	}{
		{"ReplayLeadsFromOneViewToTheNext", replayLeadsFromOneViewToTheNext},
		{"ForeignPositionsAreRefused", foreignPositionsAreRefused},
		{"AViewDoesNotChange", aViewDoesNotChange},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := &writer{T: t, shard: open(t)}
			w.begin()
			test.run(w, w.shard)
		})
	}
}

// A Copy is a shard's rows, kept up to date from its log.
type Copy struct {
	engine.Point
	Rows map[string]string
}

// CopyOf returns a copy of the rows as they are now.
func CopyOf(log engine.Log) (*Copy, error) {
	view, err := log.View()
	if err != nil {
		return nil, err
	}
	return readView(view)
}

func readView(view engine.View) (*Copy, error) {
	c := &Copy{view.Point(), map[string]string{}}
	err := view.Each(func(key, value []byte) error {
		c.Rows[string(key)] = string(value)
		return nil
	})
	return c, errors.Join(err, view.Close())
}

// CatchUp replays the entries that the copy lacks, asking for maxBytes at a time.
func (c *Copy) CatchUp(log engine.Log, maxBytes int) error {
	for {
		entries, members, err := log.Entries(c.At, maxBytes)
		if err != nil || len(entries) == 0 {
			return err
		}
		for _, entry := range entries {
			if err := c.replay(entry); err != nil {
				return err
			}
		}
		c.Members = members
	}
}

func (c *Copy) replay(entry engine.Entry) error {
	if entry.At.Index != c.At.Index+1 || entry.At.Term < c.At.Term {
		return fmt.Errorf("the entry %v follows %v", entry.At, c.At)
	}
	guard, batch, err := engine.Replay(c.Guard, entry.Data)
	if err != nil {
		return err
	}
	c.At, c.Guard = entry.At, guard
	return batch.Each(func(op engine.Op, key, value []byte) error {
		if op == engine.Put {
			c.Rows[string(key)] = string(value)
		} else {
			delete(c.Rows, string(key))
		}
		return nil
	})
}

// churn returns a batch that puts one of a few rows, and deletes another.
func churn(i int) *engine.Batch {
	var b engine.Batch
	b.Add(engine.Put, fmt.Append(nil, "row", i%17), fmt.Append(nil, i))
	b.Add(engine.Delete, fmt.Append(nil, "row", (i+5)%17), nil)
	return &b
}

func replayLeadsFromOneViewToTheNext(w *writer, log engine.Log) {
	w.commit(churn(0))
	replayed, err := CopyOf(log)
	w.check(err)
	var refused engine.Batch
	refused.Add(engine.Put, []byte("refused"), nil)
	for i := range 60 {
		old := w.guard
		w.commit(churn(i))
		if i%20 == 10 {
			w.begin()
		}
		if err := w.shard.Commit(old, &refused)(); !errors.Is(err, engine.ErrStale) {
			w.Fatalf("a commit with an old guard gave %v", err)
		}
	}
	committed := log.Committed()
	want, err := CopyOf(log)
	w.check(err)
	w.check(replayed.CatchUp(log, 100))
	if replayed.At.Before(committed) || committed.Term != log.Term() {
		w.Fatalf("the entries end at %v in term %d, and %v is committed", replayed.At, log.Term(), committed)
	}
	if replayed.Guard != w.guard || want.Guard != w.guard {
		w.Fatalf("the guard is %v after the replay and %v in the view, want %v", replayed.Guard, want.Guard, w.guard)
	}
	if len(want.Rows) == 0 || !maps.Equal(replayed.Rows, want.Rows) {
		w.Fatalf("the replay gave %v, and the view %v", replayed.Rows, want.Rows)
	}
	if !maps.Equal(replayed.Members.Voters, want.Members.Voters) {
		w.Fatalf("the entries name the members %v, and the view %v", replayed.Members, want.Members)
	}
}

func foreignPositionsAreRefused(w *writer, log engine.Log) {
	at := log.Committed()
	w.commit(churn(0))
	for _, foreign := range []engine.Position{{Term: at.Term + 1, Index: at.Index}, {Term: at.Term, Index: at.Index + 1000}} {
		if _, _, err := log.Entries(foreign, 1<<20); !errors.Is(err, engine.ErrNotInLog) {
			w.Errorf("the entries after %v, in a log that has %v, gave %v", foreign, at, err)
		}
	}
}

func aViewDoesNotChange(w *writer, log engine.Log) {
	w.commit(churn(5))
	guard := w.guard
	view, err := log.View()
	w.check(err)
	w.commit(churn(0))
	got, err := readView(view)
	w.check(err)
	if got.Guard != guard || !maps.Equal(got.Rows, map[string]string{"row5": "5"}) {
		w.Fatalf("the view has %v under the guard %v", got.Rows, got.Guard)
	}
}
