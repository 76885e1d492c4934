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
	NoNewLayers    Crowding = 85 // nor new replicas
	NoNewSnapshots Crowding = 95
)

// crowdingSlack is how many percent below its beginning a level ends, so that it does not come and go.
const crowdingSlack = 2

// Next returns the level that follows c if the rows use a percentage of their limit.
func (c Crowding) Next(percent float64) Crowding {
	for _, level := range []Crowding{NoNewSnapshots, NoNewLayers, Warned, MovesEndedRows} {
		stays := c >= level && percent >= float64(level-crowdingSlack)
		if stays || percent >= float64(level) {
			return level
		}
	}
	return Roomy
}

// Crowding returns the highest level among the live nodes that have a replica of the shard.
func (v View) Crowding(shard ids.Shard) (highest Crowding) {
	members := v.Members[shard]
	for _, urls := range []map[uint64]string{members.Voters, members.Learners} {
		for _, url := range urls {
			if node := v.Nodes[url]; node.Live {
				highest = max(highest, node.Crowding)
			}
		}
	}
	return highest
}
