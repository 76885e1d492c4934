package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// outageAfter is how long a voter must have been silent before it is blamed for
// a shard that has no leader. An election takes far less.
const outageAfter = 5 * time.Second

// Rejoined returns nil if every replica that should be on a node has caught up and
// has its vote, so that a rolling restart may go on to the next node. It leaves out
// the shards that are down because of other nodes, since waiting cannot help those.
func (v View) Rejoined(url string) error {
	// Until it hears from a leader, a node with a new or an old disk may not know of its own replicas.
	if !v.anyLeader() {
		return errors.New("this node has not heard from the leader of any shard yet")
	}
	self := v.Nodes[url]
	if len(v.Members) < self.Shards && !v.inOutage(0) { // shard 0 places the others
		return errors.New("this node has not heard of every shard yet")
	}
	for _, shard := range sortedKeys(v.Members) {
		members := v.Members[shard]
		id := members.At(url)
		r := v.replica(shard, id, url)
		switch {
		case id == 0 || v.inOutage(shard):
		case !r.Ready:
			return fmt.Errorf("this node's replica of shard %d is not back yet: %s", shard, cmp.Or(r.Why, "it is catching up"))
		case r.Learner || members.Voters[id] == "":
			return fmt.Errorf("this node's replica of shard %d has caught up, and waits for its vote", shard)
		}
	}
	return nil
}

// inOutage reports whether a shard has no leader while one of its voters has long been silent.
// If no shard has a leader, it may instead be this node that is cut off.
func (v View) inOutage(shard ids.Shard) bool {
	if leader, _ := v.Leader(shard); leader != "" {
		return false
	}
	for _, url := range v.Members[shard].Voters {
		if v.Nodes[url].Silent >= outageAfter {
			return true
		}
	}
	return false
}

func (v View) anyLeader() bool {
	for shard := range v.Members {
		if leader, _ := v.Leader(shard); leader != "" {
			return true
		}
	}
	return false
}
