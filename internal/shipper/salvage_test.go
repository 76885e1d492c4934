package shipper

import (
	"maps"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/engine/enginetest"
	"github.com/tidemark/tidemark/internal/salvage"
	"github.com/tidemark/tidemark/internal/salvage/scratch"
)

// Package salvage is tested here, on logs that a real shipper has written.

// A chronicle is a log with two bases, and the rows at each of its positions.
type chronicle struct {
	*world
	rows  map[engine.Position]map[string]string
	space *scratch.Space
}

func newChronicle(t *testing.T) chronicle {
	space, err := scratch.Open(t.TempDir(), func(err error) { t.Error(err) })
	c := chronicle{newWorld(t), map[engine.Position]map[string]string{}, space}
	c.check(err)
	t.Cleanup(func() { c.check(space.Close()) })
	l := c.elect()
	for i := range 122 {
		if i == 70 {
			l = c.elect()
			l.AskForBase()
		}
		c.now = c.now.Add(time.Minute)
		l.run(1, 1)
		now, err := enginetest.CopyOf(c.shard)
		c.check(err)
		c.rows[now.At] = now.Rows
	}
	return c
}

// salvage fails the test unless the result is the shard's rows as they once were.
func (c chronicle) salvage() *salvage.Version {
	c.Helper()
	found, err := salvage.Find(c.Context(), salvage.Log{Archive: c.archive(), List: c.List}, c.space, salvage.Query{})
	c.check(err)
	rows, last := map[string]string{}, ""
	c.check(found.Rows.Each(func(key, value []byte) error {
		if string(key) <= last {
			c.Fatalf("%q follows %q", key, last)
		}
		last = string(key)
		rows[last] = string(value)
		return nil
	}))
	if want, known := c.rows[found.At]; !known || !maps.Equal(rows, want) {
		c.Fatalf("the salvage gives other rows than the shard had at %v", found.At)
	}
	return found
}

func TestASalvageGetsAsFarAsTheDamageAllows(t *testing.T) {
	c := newChronicle(t)
	head := c.head()
	base, _ := head.Base()
	for _, name := range c.Names() {
		want := head.End.Index
		if segment, err := c.archive().DescribeSegment(t.Context(), name); bucketlog.IsSegment(name) && segment.End.Index > base.At.Index {
			c.check(err)
			want = max(segment.After.Index, base.At.Index)
		}
		if name == bucketlog.HeadName {
			want = head.Segment.End.Index
		}
		whole, _ := c.Read(t.Context(), name)
		for _, data := range [][]byte{nil, whole[:len(whole)/2]} {
			c.Set(name, data)
			found := c.salvage()
			lost := want < head.End.Index
			if found.At.Index != want || lost && (len(found.Damage) == 0 || found.Whole) {
				t.Errorf("without %s it gets to %v (whole: %v), want index %d; it reports %v", name, found.At, found.Whole, want, found.Damage)
			}
		}
		c.Set(name, whole)
	}
}

// A leader whose log had a hole has uploaded the base of a new lineage, and died. Its successor had no hole.
func TestASalvagePassesOverALineageThatNoHeadHasNamed(t *testing.T) {
	c := newChronicle(t)
	head := c.head()
	stray := c.archive().NewBase(head.Lineage+1, "deposed", engine.Point{At: head.Bases[0].At}, 0)
	part, err := stray.Part(&engine.Batch{}, 0)
	c.check(err)
	_, list, err := stray.Finish()
	c.check(err)
	c.Set(part.Name, part.Data)
	c.Set(list.Name, list.Data)

	c.Set(bucketlog.HeadName, nil)
	if found := c.salvage(); found.At != head.Segment.End || found.Whole {
		t.Errorf("with no head it gets to %v (whole: %v), want %v", found.At, found.Whole, head.Segment.End)
	}
	saved, err := c.archive().SaveHead(head, "copy") // as a salvage that was killed leaves it
	c.check(err)
	c.Set(saved.Name, saved.Data)
	if found := c.salvage(); found.At != head.End || !found.Whole {
		t.Errorf("with a saved head it gets to %v (whole: %v), want %v", found.At, found.Whole, head.End)
	}
}
