package policy

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestABusyShardForwardsOnlyForAReason(t *testing.T) {
	for _, c := range []struct {
		name     string
		backlog  float64
		there    *schema.ShardLoad
		silence  int64
		forwards bool
	}{
		{"nothing heard yet", 50, nil, 0, false},
		{"both idle", 1, &schema.ShardLoad{Shard: 1, Layers: 1000, Backlog: 2, Age: 0}, 0, true},
		{"the other is busy", 1, &schema.ShardLoad{Shard: 1, Layers: 1000, Backlog: 50, Age: 0}, 0, false},
		{"about as busy", 55, &schema.ShardLoad{Shard: 1, Layers: 1000, Backlog: 50, Age: 0}, 0, false},
		{"busier", 80, &schema.ShardLoad{Shard: 1, Layers: 1000, Backlog: 50, Age: 0}, 0, true},
		{"bigger", 50, &schema.ShardLoad{Shard: 1, Layers: 400, Backlog: 50, Age: 0}, 0, true},
		{"the other is silent", 80, &schema.ShardLoad{Shard: 1, Layers: 0, Backlog: 0, Age: 0}, loadLife, false},
		{"the news was old when it came", 80, &schema.ShardLoad{Shard: 1, Layers: 0, Backlog: 0, Age: loadLife - 1}, 1, false},
		{"the other is unwell", 80, new(Unwell(1)), 0, false},
	} {
		state := schema.State{Shards: 2, Counts: schema.Counts{Layers: 1000}, Cache: &schema.Cache{Loads: map[ids.Shard]schema.HeardLoad{}}}
		if c.there != nil {
			tx := schema.NewTx(nil, &state, schema.Env{})
			HearLoad(&tx, *c.there)
		}
		tx := schema.NewTx(nil, &state, schema.Env{Uptime: c.silence, Backlog: c.backlog})
		forwarded := 0
		for i := range uint64(100) {
			forwarded += int(ChooseShard(&tx, ids.TokenAt(1, 0, i), schema.Layer{}))
		}
		if c.forwards && (forwarded < 30 || forwarded > 70) || !c.forwards && forwarded > 0 {
			t.Errorf("%s: %d of 100 roots were forwarded", c.name, forwarded)
		}
	}
}
