package mend_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/doubt"
	"github.com/tidemark/tidemark/internal/catalog/mend"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/salvage/scratch"
)

// Links, names and usage are tested on real clusters, in package test. These are the cases that are hard to bring about there.

const (
	oldSecret, newSecret = "old", "new"
	now, window          = 1_800_000_000_000, 600_000
)

var firstSerial = schema.FirstSerial(9)

type world struct {
	*testing.T
	space *scratch.Space
}

func newWorld(t *testing.T) world {
	space, err := scratch.Open(t.TempDir(), func(err error) { t.Error(err) })
	w := world{t, space}
	w.check(err)
	t.Cleanup(func() { w.check(space.Close()) })
	return w
}

func (w world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// rows returns the rows that one decision makes of a new shard.
func (w world) rows(id ids.Shard, decide func(*catalog.Tx)) *scratch.Table {
	rows := w.space.NewTable()
	state, err := schema.Load(rows)
	tx := catalog.NewTx(rows, &state, schema.Env{Shard: id, Now: now, Window: window})
	registry.Found(tx, oldSecret, 3)
	decide(tx)
	tx.PutRow(schema.Table(schema.TableState), &state)
	w.check(errors.Join(err, tx.Err()))
	return rows
}

func (w world) mend(shards ...mend.Shard) (views []*schema.View, report string) {
	for id := range shards {
		shards[id].FirstSerial = firstSerial
		views = append(views, schema.NewView(ids.Shard(id), shards[id].Rows))
	}
	_, err := mend.Run(mend.Catalog{
		Shards: shards, Scratch: w.space.NewTable(), Secret: newSecret, Now: now, Window: window,
		Writer: recovery.Writer{Epoch: "salvage"}, Report: func(line string) { report += line + "\n" },
	})
	w.check(err)
	return views, report
}

func putSandbox(tx *catalog.Tx, serial uint64, own string, generation uint64, writer string) {
	box := schema.Sandbox{ID: ids.Sandbox{Shard: tx.Shard, Serial: serial}, Name: named(own), Generation: generation, Writer: writer}
	sandbox.LearnAnchors(tx, 1)
	tx.PutRow(schema.SandboxKey(serial), &box)
	tx.PutKey(box.NameKey())
}

func named(own string) ids.SandboxName { return ids.SandboxName{Namespace: "acme", Own: own} }

func holder(secret string, number uint32) ids.Holder {
	return ids.SignTaggedHolder([]byte(secret), 0, number, ids.TagOfBoot(fmt.Sprint("host", number), "boot"))
}

func find(views []*schema.View, name ids.SandboxName) (schema.Sandbox, error) {
	box, err := sandbox.Find(views[0], name, nil)
	if elsewhere, moved := errors.AsType[sandbox.Elsewhere](err); moved {
		return sandbox.Find(views[elsewhere.Shard], name, nil)
	}
	return box, err
}

// The anchor has gone back to before any pointer, and each shard has had a sandbox of one name.
func TestEverySandboxIsFoundByANameOfItsOwn(t *testing.T) {
	w := newWorld(t)
	var shards []mend.Shard
	for id, names := range [][]string{{"thrice"}, {"thrice", "twice", "once"}, {"thrice", "twice"}} {
		shards = append(shards, mend.Shard{Rows: w.rows(ids.Shard(id), func(tx *catalog.Tx) {
			for i, own := range names {
				putSandbox(tx, uint64(1+i), own, 5, "")
			}
		})})
	}
	views, report := w.mend(shards...)
	total := 0
	for _, v := range views {
		boxes, _ := sandbox.List(v, "acme", false, sandbox.Cursor{}, 10)
		total += len(boxes)
		for _, box := range boxes {
			if found, err := find(views, box.Name); err != nil || found.ID != box.ID {
				t.Errorf("the name %v of %v leads to %v: %v", box.Name, box.ID, found.ID, err)
			}
		}
	}
	if total != 6 || strings.Count(report, "is renamed") != 3 {
		t.Errorf("%d sandboxes are left, and the report is:\n%s", total, report)
	}
}

func TestASandboxKeepsItsLatestWriter(t *testing.T) {
	w := newWorld(t)
	const taken, closed, deleted = 1, 2, 3
	then := w.rows(0, func(tx *catalog.Tx) {
		for _, serial := range []uint64{taken, closed, deleted} {
			putSandbox(tx, serial, fmt.Sprint(serial), 10, holder(oldSecret, 1).String())
		}
	})
	newest := w.rows(0, func(tx *catalog.Tx) {
		putSandbox(tx, taken, "1", 20, holder(oldSecret, 2).String())
		putSandbox(tx, closed, "2", 10, "")
	})
	views, _ := w.mend(mend.Shard{Rows: then, Newest: newest})
	if box, _ := views[0].Sandbox(taken); box.Generation != 20 || box.Writer != holder(newSecret, 2).String() {
		t.Errorf("the sandbox that was taken over is %+v", box)
	}
	for _, serial := range []uint64{closed, deleted} {
		if box, _ := views[0].Sandbox(serial); box.Writer != "" || box.Generation < firstSerial {
			t.Errorf("a sandbox that had lost its writer is %+v", box)
		}
	}
}

func TestTheRollAndTheFencesAreTheLatest(t *testing.T) {
	w := newWorld(t)
	const returned, fenced, silent = 1, 2, 3 * schema.HolderBlock
	enrolled := func(numbers ...uint32) *scratch.Table {
		return w.rows(0, func(tx *catalog.Tx) {
			for _, number := range numbers {
				tx.RecallHolder(holder(oldSecret, number))
				tx.PutTicket(schema.Ticket{Holder: number, Enrolment: ids.TokenAt(now, 0, uint64(number))})
				tx.State.LastHolder = number
			}
		})
	}
	nothing := func(*catalog.Tx) {}
	views, _ := w.mend(
		mend.Shard{Rows: enrolled(returned, fenced), Newest: enrolled(fenced, silent)},
		mend.Shard{Rows: w.rows(1, nothing), Newest: w.rows(1, func(tx *catalog.Tx) { tx.Refuse(fenced) })},
		mend.Shard{Rows: w.space.NewTable()},
	)
	for number, want := range map[uint32]bool{returned: false, fenced: false, silent: true} {
		if has := doubt.IsUpToDate(views[0], number, ids.TokenAt(now, 0, uint64(number))); has != want {
			t.Errorf("holder %d has a ticket: %v", number, has)
		}
	}
	for _, v := range views {
		if refused := v.Fenced(0, 10); len(refused) != 1 || refused[0] != fenced {
			t.Errorf("shard %d refuses %v", v.Shard, refused)
		}
		if state := v.State(); state.WhyPaused() == "" || state.NextSerial() < firstSerial {
			t.Errorf("shard %d has the state %+v", v.Shard, state)
		}
	}
	if last := views[0].State().LastHolder; last < silent+schema.HolderBlock-1 {
		t.Errorf("the next holder's number follows %d", last)
	}
}

// A first salvage has used only the log, which was rolled back. The second uses the disks.
func TestTheDisksKeepTheTicketsAndWritersThatAnEarlierSalvageLost(t *testing.T) {
	w := newWorld(t)
	const silent, enrolledAgain, box = 1, 2, 1
	enrolment := func(n uint64) ids.Token { return ids.TokenAt(now, 0, n) }
	disk := w.rows(0, func(tx *catalog.Tx) {
		for _, number := range []uint32{silent, enrolledAgain} {
			tx.RecallHolder(holder(oldSecret, number))
			tx.PutTicket(schema.Ticket{Holder: number, Enrolment: enrolment(1)})
		}
		putSandbox(tx, box, "box", 10, holder(oldSecret, silent).String())
	})
	salvaged := w.rows(0, func(tx *catalog.Tx) {
		tx.State.Secret = "between"
		tx.PutTicket(schema.Ticket{Holder: enrolledAgain, Enrolment: enrolment(2)})
		putSandbox(tx, box, "box", 20, "")
	})
	views, _ := w.mend(mend.Shard{Rows: disk, FromDisk: true, Newest: salvaged})
	if !doubt.IsUpToDate(views[0], silent, enrolment(1)) {
		t.Error("deletion would not wait for the silent host")
	}
	if doubt.IsUpToDate(views[0], enrolledAgain, enrolment(1)) {
		t.Error("deletion would wait for a ticket that its holder has replaced")
	}
	if box, _ := views[0].Sandbox(box); box.Generation != 10 || box.Writer != holder(newSecret, silent).String() {
		t.Errorf("the sandbox is %+v", box)
	}
}

// A salvage had lost checkpoint 1, and a new writer has saved another one. The first is now brought back.
func TestAWriterFromAnUndoneHistoryCannotReplaceTheHead(t *testing.T) {
	w := newWorld(t)
	history := func(secret string, generation uint64, writer string) *scratch.Table {
		return w.rows(0, func(tx *catalog.Tx) {
			tx.State.Secret = secret
			putSandbox(tx, 1, "box", generation, writer)
			box, _ := tx.Sandbox(1)
			box.Sequence = 1
			box.Head.Serial = generation + 1
			tx.PutRow(schema.SandboxKey(1), &box)
		})
	}
	views, report := w.mend(mend.Shard{
		Rows: history(oldSecret, 10, ""), Ends: []engine.Reader{history(oldSecret, 10, "")},
		Newest: history("between", 20, holder("between", 2).String()),
	})
	box, _ := views[0].Sandbox(1)
	if box.Generation < firstSerial || !strings.Contains(report, "acme/box") {
		t.Errorf("its next checkpoint would be accepted at generation %d, and the report is %q", box.Generation, report)
	}
	if box.Writer != holder(newSecret, 2).String() {
		t.Errorf("its VM still runs, and the writer is %q", box.Writer)
	}
}
