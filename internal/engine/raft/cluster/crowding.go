package cluster

import "github.com/tidemark/tidemark/internal/ids"

// Crowding says how near a node's rows have come to their limit in memory. Each level is the
// percentage of the limit at which it begins.
type Crowding uint8

// Each level includes those before it.
const (
	Roomy          Crowding = 0
	MovesEndedRows Crowding = 50
	Warned         Crowding = 70
	Full           Crowding = 85 // it takes no new replicas, and new rows only within its allowance
	Exhausted      Crowding = 95 // it takes no new rows
)

// crowdingSlack is how many percent below its beginning a level ends, so that it does not come and go.
const crowdingSlack = 2

// Next returns the level that follows c if the rows use a percentage of their limit.
func (c Crowding) Next(percent float64) Crowding {
	for _, level := range []Crowding{Exhausted, Full, Warned, MovesEndedRows} {
		stays := c >= level && percent >= float64(level-crowdingSlack)
		if stays || percent >= float64(level) {
			return level
		}
	}
	return Roomy
}

// Allowance returns how many bytes of rows a namespace may have on each shard of a node that is Full.
// One that uses this on all of them takes half of the room that is left until the node is Exhausted.
func Allowance(limit uint64, replicas int) int64 {
	return int64(limit) / 100 * int64(Exhausted-Full) / 2 / int64(max(replicas, 1))
}

// ShardCrowding says how much room a shard has for more rows. The zero value admits all.
type ShardCrowding struct {
	Level Crowding
	// Allowance is the least among the nodes that are Full.
	Allowance int64
}

// Admits reports whether a namespace may add rows. Weight returns the bytes that its rows take on the shard.
func (c ShardCrowding) Admits(weight func() int64) bool {
	if c.Level == Full {
		return weight() < c.Allowance
	}
	return c.Level < Full
}

// With returns the crowding of a shard that also has a replica on another node.
func (c ShardCrowding) With(node ShardCrowding) ShardCrowding {
	if node.Level > c.Level {
		return node
	}
	if node.Level == c.Level {
		c.Allowance = min(c.Allowance, node.Allowance)
	}
	return c
}

// Crowding returns the worst among the live nodes that have a replica of the shard.
func (v View) Crowding(shard ids.Shard) (worst ShardCrowding) {
	members := v.Members[shard]
	for _, urls := range []map[uint64]string{members.Voters, members.Learners} {
		for _, url := range urls {
			if node := v.Nodes[url]; node.Live {
				worst = worst.With(ShardCrowding{node.Crowding, node.Allowance})
			}
		}
	}
	return worst
}
