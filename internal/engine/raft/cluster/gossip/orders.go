package gossip

import (
	"maps"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// Order sets the state of a node, unless it already has that state. The order's serial is based on
// the clock, so that it outranks an earlier order that this node has not heard of yet.
func (p *Peers) Order(url string, nodeState cluster.NodeState) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if old := p.orders[url]; old.NodeState != nodeState {
		p.obey(map[string]cluster.Order{url: {NodeState: nodeState, Serial: max(old.Serial+1, time.Now().UnixMilli())}})
	}
}

// Spread reports whether the order for a node would survive the loss of this node, because another
// node that is in service has it too. If this node is in service itself, it does not wait for
// silent nodes.
func (p *Peers) Spread(url string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	alone := true
	staying := p.orders[p.opts.Self.URL].NodeState == cluster.InService
	for other, peer := range p.peers {
		if p.orders[other].NodeState != cluster.InService || staying && !peer.node.Live {
			continue
		}
		alone = false
		if peer.orders[url] == p.orders[url] {
			return true
		}
	}
	return alone
}

// NodeState returns the state that an operator has ordered for a node, even if the node has been
// forgotten.
func (p *Peers) NodeState(url string) cluster.NodeState {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.orders[url].NodeState
}

func (p *Peers) obey(orders map[string]cluster.Order) {
	for url, order := range orders {
		if order.Supersedes(p.orders[url]) {
			p.orders = maps.Clone(p.orders)
			p.orders[url] = order
			p.opts.Log.Info("a node has a new duty", "node", url, "duty", order.NodeState)
			p.announce()
		}
	}
}

// allOrders returns a map that the caller must not change.
func (p *Peers) allOrders() map[string]cluster.Order {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.orders
}
