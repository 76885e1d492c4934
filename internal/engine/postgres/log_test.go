package postgres

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/enginetest"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestLogConformance(t *testing.T) {
	d := startDatabase(t)
	shards := 0
	enginetest.RunLog(t, func(*testing.T) engine.Shard {
		shards++
		return d.shard(d.options("a", shards), ids.Shard(shards-1))
	})
}

// fill begins an epoch, and makes some commits in it.
func (d *database) fill(s *shard, commits int, after func()) {
	d.Helper()
	for guard := d.begin(s); guard.Seq < uint64(commits); guard.Seq++ {
		d.check(s.Commit(guard, put(fmt.Sprint("key", guard)))())
		if after != nil {
			after()
		}
	}
}

func (d *database) copyOf(s *shard) *enginetest.Copy {
	d.Helper()
	c, err := enginetest.CopyOf(s)
	d.check(err)
	return c
}

func (d *database) wantCatchUp(c *enginetest.Copy, s *shard) {
	d.Helper()
	d.check(c.CatchUp(s, 1000))
	if want := d.copyOf(s); c.At != want.At || !maps.Equal(c.Rows, want.Rows) {
		d.Fatalf("the log leads to %d rows at %v, want %d at %v", len(c.Rows), c.At, len(want.Rows), want.At)
	}
}

func (d *database) wantHole(c *enginetest.Copy, s *shard) {
	d.Helper()
	if err := c.CatchUp(s, 1000); !errors.Is(err, engine.ErrHole) {
		d.Fatalf("got %v, want a hole", err)
	}
}

func TestOnlyShippedEntriesAreTrimmed(t *testing.T) {
	d := startDatabase(t)
	first, second := d.shard(d.options("a", 1), 0), d.shard(d.options("b", 1), 0)
	d.fill(first, 1, nil)
	early := d.copyOf(first)
	d.fill(first, 2*trimEvery, nil)
	shipped := d.copyOf(first)
	d.fill(second, 2*trimEvery, func() { second.MarkShipped(shipped.At) })
	d.wantHole(early, second)
	d.wantCatchUp(shipped, second)
}

func TestALogThatIsNotShippedHasALimit(t *testing.T) {
	d := startDatabase(t)
	s := d.shard(d.options("a", 1), 0)
	s.logLimit = 1024
	d.fill(s, 1, nil)
	early := d.copyOf(s)
	d.fill(s, 50, nil)
	late := d.copyOf(s)
	d.fill(s, 20, nil)
	d.wantHole(early, s)
	d.wantCatchUp(late, s)
}

func TestAColdStartBeginsAGroupAndReplacedRowsEndTheLog(t *testing.T) {
	d := startDatabase(t)
	s := d.shard(d.options("a", 1), 0)
	d.fill(s, 3, nil)
	c, group := d.copyOf(s), engine.Group(s.Term())
	d.fill(s, 3, nil)
	if engine.Group(s.Term()) != group {
		t.Error("a new epoch has begun a group")
	}
	conn := d.connect(d.primary)
	d.exec(conn, `UPDATE tidemark.shards SET home = 'an earlier run of the server'`)
	d.fill(s, 3, nil)
	if engine.Group(s.Term()) != group+1 {
		t.Errorf("group %d follows group %d", engine.Group(s.Term()), group)
	}
	d.wantCatchUp(c, s)
	d.exec(conn, `TRUNCATE tidemark.rows_0`)
	d.fill(s, 3, nil)
	d.wantHole(c, s)
}
