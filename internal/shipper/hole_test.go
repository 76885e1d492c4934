package shipper

import (
	"testing"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

func TestAHoleKeepsWhatWasShippedBeforeIt(t *testing.T) {
	c := newChronicle(t)
	before := c.head()
	if len(before.Tail) == 0 {
		t.Fatal("the head has no entries of its own")
	}
	l := c.elect()
	l.commit(3)
	c.shard.DropLog()
	l.wantRefusal(ErrAwaitsBase)
	l.run(1, 3)

	for _, name := range c.Names() { // A salvage to an earlier time has no use for these.
		if lineage, _ := bucketlog.LineageOf(name); lineage != before.Lineage {
			c.Set(name, nil)
		}
	}
	if found := c.salvage(); found.At != before.End || found.Whole {
		t.Errorf("a salvage gets to %v (whole: %v), want %v and not whole", found.At, found.Whole, before.End)
	}
}
