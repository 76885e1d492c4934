package shard

import (
	"testing"
	"time"
)

func TestStatusTellsOfAHorizonThatIsAhead(t *testing.T) {
	s, _ := newShard(t.Context())
	founded := time.UnixMilli(1 << 41)
	dayBefore := founded.Add(-24 * time.Hour)
	for _, c := range []struct {
		node, store time.Time
		want        int
	}{
		{founded, founded, 0},
		{dayBefore, founded, 0}, // only the node is wrong, and callers' tokens are accepted
		{dayBefore, dayBefore, 1},
	} {
		s.StoreTime = func() time.Time { return c.store }
		if problems := s.Jobs().HorizonProblems(c.node); len(problems) != c.want {
			t.Errorf("with the node's clock at %v and the store's at %v, the problems are %v", c.node, c.store, problems)
		}
	}
}
