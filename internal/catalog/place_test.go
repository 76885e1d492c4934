package catalog

import (
	"testing"

	"github.com/tidemark/tidemark/internal/ids"
)

func TestABusyShardForwardsOnlyForAReason(t *testing.T) {
	for _, c := range []struct {
		name     string
		backlog  float64
		there    *ShardLoad
		silence  int64
		forwards bool
	}{
		{"nothing heard yet", 50, nil, 0, false},
		{"both idle", 1, &ShardLoad{1, 1000, 2, 0}, 0, true},
		{"the other is busy", 1, &ShardLoad{1, 1000, 50, 0}, 0, false},
		{"about as busy", 55, &ShardLoad{1, 1000, 50, 0}, 0, false},
		{"busier", 80, &ShardLoad{1, 1000, 50, 0}, 0, true},
		{"bigger", 50, &ShardLoad{1, 400, 50, 0}, 0, true},
		{"the other is silent", 80, &ShardLoad{1, 0, 0, 0}, loadLife, false},
		{"the news was old when it came", 80, &ShardLoad{1, 0, 0, loadLife - 1}, 1, false},
		{"the other is unwell", 80, new(Unwell(1)), 0, false},
	} {
		state := State{Shards: 2, Counts: Counts{Layers: 1000}, memo: &memo{loads: map[ids.Shard]heardLoad{}}}
		if c.there != nil {
			NewTx(nil, &state, Env{}).HearLoad(*c.there)
		}
		tx, forwarded := NewTx(nil, &state, Env{Uptime: c.silence, Backlog: c.backlog}), 0
		for i := range uint64(100) {
			forwarded += int(tx.place(ids.TokenAt(1, 0, i), Layer{}))
		}
		if c.forwards && (forwarded < 30 || forwarded > 70) || !c.forwards && forwarded > 0 {
			t.Errorf("%s: %d of 100 roots were forwarded", c.name, forwarded)
		}
	}
}
