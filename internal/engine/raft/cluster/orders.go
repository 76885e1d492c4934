package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/ids"
)

// A NodeState is what an operator wants of a node.
type NodeState string

// A node with no orders is in service.
const (
	InService NodeState = ""
	Draining  NodeState = "draining" // it gives up its replicas, and takes no more
	Removed   NodeState = "removed"  // as for Draining, and it is forgotten once it is silent
)

// ErrRefused wraps the reason why an order is not taken.
var ErrRefused = errors.New("the order is refused")

// An Order is an operator's instruction that sets a node's state. Orders spread by gossip. They
// only affect placement, so an order that is late or lost causes extra moves but never loses a
// write.
type Order struct {
	NodeState NodeState `json:"Duty,omitempty"`
	Serial    int64
}

// Supersedes reports whether o is the later order. Every node breaks a tie the same way.
func (o Order) Supersedes(old Order) bool {
	return cmp.Or(cmp.Compare(o.Serial, old.Serial), cmp.Compare(o.NodeState, old.NodeState)) > 0
}

func (v View) leaving(url string) bool { return v.Nodes[url].NodeState != InService }

// ShardsOn returns the shards that have a replica on a node.
func (v View) ShardsOn(url string) (shards []ids.Shard) {
	for _, shard := range sortedKeys(v.Members) {
		if v.Members[shard].At(url) != 0 {
			shards = append(shards, shard)
		}
	}
	return shards
}

// ListsAreCurrent returns an error unless most voters of every shard are running and have answered.
// Otherwise a shard may have changed its members without this view's knowledge.
func (v View) ListsAreCurrent() error {
	for _, shard := range sortedKeys(v.Members) {
		if !v.majority(shard, func(_ Node, r Replica) bool { return r.State == Running }) {
			return fmt.Errorf("most replicas of shard %d are down or out of this node's reach, so it cannot tell where they are; "+
				"ask another node, or try again when tidemark status shows a leader for that shard", shard)
		}
	}
	return nil
}

// MayLeave returns an error if a node's replicas would have nowhere to go, or could go to nodes that cannot lead them.
func (v View) MayLeave(url string) error {
	if len(v.ShardsOn(url)) == 0 {
		return nil
	}
	_, replicas := v.Wanted()
	staying := 0
	for other, node := range v.Nodes {
		if other != url && node.Live && !v.leaving(other) {
			staying++
		}
	}
	if need := min(replicas, fewestVoters); staying < need {
		return fmt.Errorf("%w: only %d other nodes are up and in service, and each shard needs %d; add a node first", ErrRefused, staying, need)
	}
	// A dead node is replaced with or without an order, and the upgrade may have to wait for that.
	if earlier := v.earlierInService(url); len(earlier) > 0 && v.Nodes[url].Live {
		return fmt.Errorf("%w: this node is upgraded, and its shards could be left to nodes that cannot lead them; first upgrade or remove %s",
			ErrRefused, strings.Join(earlier, ", "))
	}
	return nil
}
