package tables

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidwall/btree"

	"github.com/tidemark/tidemark/internal/engine"
)

// A model is the sorted map that the tables must behave like.
type model = btree.Map[string, string]

func applyToModel(m *model, batch *engine.Batch) {
	_ = batch.Each(func(op engine.Op, key, value []byte) error {
		if op == engine.Put {
			m.Set(string(key), string(value))
		} else {
			m.Delete(string(key))
		}
		return nil
	})
}

// A generator makes rows of every shape that pages treat differently.
type generator struct {
	*rand.Rand
	serial uint64
}

func newGenerator(seed uint64) *generator {
	return &generator{Rand: rand.New(rand.NewPCG(seed, 0)), serial: 1<<40 - 3000}
}

func (g *generator) bytes(n int, alphabet string) []byte {
	b := make([]byte, n)
	for i := range min(n, 24) {
		b[n-1-i] = alphabet[g.IntN(len(alphabet))]
	}
	return b
}

func (g *generator) key() []byte {
	be := binary.BigEndian
	switch g.IntN(16) {
	case 0, 1, 2: // at the end of a table
		g.serial += 1 + g.Uint64N(5)
		return be.AppendUint64([]byte{'l'}, g.serial)
	case 3, 4: // near its end
		return be.AppendUint64([]byte{'l'}, g.serial-g.Uint64N(300))
	case 5, 6, 7: // many with one head
		return be.AppendUint64(be.AppendUint64([]byte{'r'}, g.Uint64N(4)), g.Uint64N(3000))
	case 8, 9:
		return be.AppendUint64([]byte("nsame namespace\x00"), g.Uint64N(1<<20))
	case 10, 11: // prefixes of each other, which differ only in padding
		return append([]byte{'N'}, g.bytes(g.IntN(12), "\x00\x00\x01\xff")...)
	case 12:
		return g.bytes(1+g.IntN(2), "\x00amz\xfe")
	case 13:
		if g.IntN(8) == 0 { // about as long as a page
			return append([]byte{'N'}, g.bytes(capacity-20+g.IntN(60), "ab")...)
		}
	}
	return be.AppendUint64([]byte{'t'}, g.Uint64())
}

func (g *generator) value(key []byte) []byte {
	size := g.IntN(90)
	switch n := g.IntN(200); {
	case key[0] == 'r' && n > 0:
		size = 0
	case n == 1:
		size = g.IntN(4 * pageSize)
	case n == 2:
		size = capacity - g.IntN(30)
	case n < 80 && (key[0] == 'n' || key[0] == 't'): // These tables get many pages, and so several nodes.
		size = g.IntN(3000)
	}
	return g.bytes(size, "\x00abcdefg\xff")
}

// someKey returns a key that the model has, with a probability in percent.
func (g *generator) someKey(m *model, percent int) []byte {
	if m.Len() == 0 || g.IntN(100) >= percent {
		return g.key()
	}
	key, _, _ := m.GetAt(g.IntN(m.Len()))
	return []byte(key)
}

func (g *generator) batch(m *model, most, percentDeletes int) *engine.Batch {
	batch := new(engine.Batch)
	for range g.IntN(most) {
		if g.IntN(100) < percentDeletes {
			batch.Add(engine.Delete, g.someKey(m, 90), nil)
		} else {
			key := g.someKey(m, 25)
			batch.Add(engine.Put, key, g.value(key))
		}
	}
	return batch
}

// compareScan checks a scan that stops at a limit. It calls during, if that is set, in each visit.
func compareScan(t *testing.T, r engine.Reader, m *model, from, to []byte, limit int, during func()) {
	t.Helper()
	it := m.Iter()
	valid := it.Seek(string(from))
	seen := 0
	err := r.Scan(from, to, func(key, value []byte) bool {
		if during != nil {
			during()
		}
		if seen == limit || !valid || it.Key() >= string(to) {
			t.Fatalf("a scan of [%.40q, %.40q) also visits %.40q", from, to, key)
		}
		if it.Key() != string(key) || it.Value() != string(value) {
			t.Fatalf("a scan visits %.40q = %.40q, not %.40q = %.40q", key, value, it.Key(), it.Value())
		}
		valid = it.Next()
		seen++
		return seen < limit
	})
	if err != nil {
		t.Fatal(err)
	}
	if seen < limit && valid && it.Key() < string(to) {
		t.Fatalf("a scan of [%.40q, %.40q) misses %.40q", from, to, it.Key())
	}
}

func compareAll(t *testing.T, r engine.Reader, m *model) {
	t.Helper()
	compareScan(t, r, m, nil, []byte{0xff}, m.Len()+1, nil)
}

// compareSome checks a few reads of each kind.
func (g *generator) compareSome(t *testing.T, rows engine.Reader, m *model) {
	t.Helper()
	r := engine.Quick(rows)
	key := g.someKey(m, 60)
	want, present := m.Get(string(key))
	got, found, err := r.AppendValue([]byte("x"), key)
	if err != nil || found != present || string(got) != "x"+want {
		t.Fatalf("%.40q reads as %.40q, %v, %v; want %.40q, %v", key, got, found, err, want, present)
	}

	compareScan(t, r, m, g.someKey(m, 50), g.someKey(m, 50), 1+g.IntN(120), nil)

	prefix := key[:1+g.IntN(len(key))]
	limit := g.IntN(400)
	count := 0
	m.Ascend(string(prefix), func(key, _ string) bool {
		if count == limit || !bytes.HasPrefix([]byte(key), prefix) {
			return false
		}
		count++
		return true
	})
	if got, err := r.Count(prefix, limit); err != nil || got != count {
		t.Fatalf("%.40q has %d rows, %v; want %d", prefix, got, err, count)
	}

	found, err = r.Follow(key, func(value []byte) []byte {
		if want, present := m.Get(string(key)); !present || want != string(value) {
			t.Fatalf("following reads %.40q as %.40q; want %.40q, %v", key, value, want, present)
		}
		key = nil
		if g.IntN(8) > 0 {
			key = g.someKey(m, 90)
		}
		return key
	})
	if _, present := m.Get(string(key)); err != nil || present || found != (key == nil) {
		t.Fatalf("following ends at %.40q with %v, %v", key, found, err)
	}
}

// checkPages checks that each page is either free or in one place.
func checkPages(t *testing.T, pages *pool, forests ...*forest) {
	t.Helper()
	ids := slices.Clone(pages.free)
	for _, f := range forests {
		for _, tr := range f.trees {
			if tr == nil {
				continue
			}
			for _, n := range tr.nodes.items {
				for _, id := range n.items {
					ids = append(ids, id)
					for p := pages.page(id); p.continued; p = pages.page(p.next) {
						ids = append(ids, p.next)
					}
				}
			}
		}
	}
	slices.Sort(ids)
	if len(ids) != pages.issued || len(slices.Compact(ids)) != pages.issued {
		t.Fatalf("of %d pages, some are lost or used twice", pages.issued)
	}
}

func mustApply(t testing.TB, tables *Tables, m *model, batch *engine.Batch) {
	t.Helper()
	if err := tables.Apply(batch); err != nil {
		t.Fatal(err)
	}
	if m != nil {
		applyToModel(m, batch)
	}
}

func TestRandomBatchesMatchASortedMap(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runBatches(t, seed, 400) })
	}
}

// runBatches lets the tables grow and then shrink to nothing, with views and scans open meanwhile.
func runBatches(t *testing.T, seed uint64, growing int) {
	type opened struct {
		view *View
		rows *model
	}
	g := newGenerator(seed)
	tables := New()
	defer tables.Close()
	m := new(model)
	var views []opened
	closeOldest := func() {
		compareAll(t, views[0].view, views[0].rows)
		_ = views[0].view.Close()
		views = views[1:]
	}
	for step := 0; step < growing || m.Len() > 0; step++ {
		deletes := 15
		if step >= growing {
			deletes = min(60+(step-growing)/4, 100)
		}
		mustApply(t, tables, m, g.batch(m, 100, deletes))
		g.compareSome(t, tables, m)
		for _, v := range views {
			g.compareSome(t, v.view, v.rows)
		}
		switch g.IntN(40) {
		case 0:
			views = append(views, opened{tables.View(), m.Copy()})
		case 1:
			compareScan(t, tables, m.Copy(), g.key(), []byte{0xff}, 200, func() { mustApply(t, tables, m, g.batch(m, 5, deletes)) })
		}
		if len(views) > 2 {
			closeOldest()
		}
		if step == growing {
			compareAll(t, tables.Clone(), m)
		}
		if tables.Rows() != int64(m.Len()) {
			t.Fatalf("%d rows are counted as %d", m.Len(), tables.Rows())
		}
	}
	for len(views) > 0 {
		closeOldest()
	}
	checkPages(t, tables.rows.pool, &tables.rows)
	if tables.Bytes() != 0 || len(tables.views) != 0 {
		t.Fatalf("empty tables have %d bytes and %d views", tables.Bytes(), len(tables.views))
	}
}

func TestAnOverlayMatchesASortedMap(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runOverlay(t, seed, 600) })
	}
}

// runOverlay writes, undoes and cuts at random. A batch is applied some time before its group is forgotten.
func runOverlay(t *testing.T, seed uint64, steps int) {
	g := newGenerator(seed)
	committed := New()
	defer committed.Close()
	o := NewOverlay(committed)
	m := new(model)
	written := []*model{new(model)} // the keys of each group
	var unapplied []*engine.Batch
	var afterwards []*model
	for range steps {
		batch := g.batch(m, 30, 35)
		fails := g.IntN(4) == 0
		_ = batch.Each(func(op engine.Op, key, value []byte) error {
			if op == engine.Put {
				o.Put(key, value)
			} else {
				o.Delete(key)
			}
			if !fails {
				written[len(written)-1].Set(string(key), "")
			}
			return nil
		})
		if fails {
			o.RollBack()
		} else {
			o.Keep()
			applyToModel(m, batch)
		}
		if want := written[len(written)-1].Len(); o.Writes() != want {
			t.Fatalf("the open group counts %d writes; want %d", o.Writes(), want)
		}
		switch n := g.IntN(20); {
		case n == 0:
			cut := new(engine.Batch)
			o.Cut(cut)
			unapplied = append(unapplied, cut)
			afterwards = append(afterwards, m.Copy())
			written = append(written, new(model))
		case n < 3 && len(unapplied) > 0:
			mustApply(t, committed, nil, unapplied[0])
			compareAll(t, committed, afterwards[0])
			unapplied = unapplied[1:]
			afterwards = afterwards[1:]
		case n < 6 && len(written)-1 > len(unapplied):
			o.Forget()
			written = written[1:]
		}
		g.compareSome(t, o, m)
		g.compareWritten(t, o, m, written)
	}
	compareAll(t, o, m)
}

// compareWritten checks the reads of a key that a group has probably written or deleted.
func (g *generator) compareWritten(t *testing.T, o *Overlay, m *model, written []*model) {
	t.Helper()
	key := g.someKey(written[g.IntN(len(written))], 70)
	want := slices.ContainsFunc(written, func(keys *model) bool {
		_, has := keys.Get(string(key))
		return has
	})
	if got := o.Uncommitted(key, append(slices.Clone(key), 0)); got != want {
		t.Fatalf("%.40q is uncommitted: %v; want %v", key, got, want)
	}
	first := g.someKey(m, 100)
	next := key
	found, err := o.Follow(first, func([]byte) []byte {
		defer func() { next = nil }()
		return next
	})
	if _, present := m.Get(string(key)); err != nil || found != present {
		t.Fatalf("following finds %.40q: %v, %v; want %v", key, found, err, present)
	}
}

func FuzzSeeds(f *testing.F) {
	f.Add(uint64(7), uint8(20))
	f.Fuzz(func(t *testing.T, seed uint64, steps uint8) {
		runBatches(t, seed, 2*int(steps))
		runOverlay(t, seed, int(steps))
	})
}

// FuzzBatches applies any bytes as a batch. It repeats each value, so that short inputs fill pages.
func FuzzBatches(f *testing.F) {
	f.Add([]byte("\x01\x02la\x01v\x01\x03la\x00\x00\x01\x01l\x02vv\x02\x02la\x00"), uint16(1500))
	f.Add([]byte("\x01\x01a\x00\x01\x00\x00"), uint16(1))
	f.Add([]byte("\x01\x01a\x00\x01\x09"), uint16(1))
	f.Fuzz(func(t *testing.T, data []byte, repeats uint16) {
		tables := New()
		defer tables.Close()
		m := new(model)
		if err := tables.Apply(engine.BatchOf(data)); err != nil {
			compareAll(t, tables, m)
			return
		}
		applyToModel(m, engine.BatchOf(data))
		view := tables.View()
		before := m.Copy()
		larger := new(engine.Batch)
		_ = engine.BatchOf(data).Each(func(op engine.Op, key, value []byte) error {
			larger.Add(op, key, bytes.Repeat(value, int(repeats%pageSize)))
			return nil
		})
		mustApply(t, tables, m, larger)
		compareAll(t, tables, m)
		compareAll(t, view, before)
		checkPages(t, tables.rows.pool, &tables.rows, &view.saved)
	})
}
