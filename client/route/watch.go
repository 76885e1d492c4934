package route

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
)

// One goroutine watches all attempts, so a call needs no timer. It cuts an
// attempt short only on evidence that another would do better, because
// repeating calls to a cluster that is merely slow makes it slower.
const (
	tick = 50 * time.Millisecond
	// An attempt is looked at when it has waited this long. No election is quicker.
	probeAfter = 250 * time.Millisecond
	// A node is probed at most this often.
	probeEvery = 100 * time.Millisecond
	// A node is frozen when it has said nothing for this long since a probe,
	// while another node has.
	frozenAfter = 600 * time.Millisecond
	// A long call would lose minutes of work, so its node may be silent for this long.
	goneAfter = 10 * time.Second
	// With no evidence, an attempt gets this long. The next gets twice as long.
	firstPatience = 4 * time.Second

	probeTimeout = 3 * time.Second
	refreshEvery = 30 * time.Second
)

var (
	errFrozen  = errors.New("the node is silent while others answer")
	errDeposed = errors.New("the shard has a new leader")
	errOverdue = errors.New("no reply in time")
)

func (r *Router) watch() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var refreshed time.Time
	for {
		r.mu.Lock()
		now := time.Now()
		if stalled := r.inspect(now); stalled != nil || now.Sub(refreshed) > refreshEvery {
			r.probe(r.other(stalled), now)
			refreshed = now
		}
		for _, n := range r.known {
			if n.down && (slices.Contains(r.nodes, n) || r.leads(n)) {
				r.probe(n, now)
			}
		}
		r.mu.Unlock()
		select {
		case <-ticker.C:
		case <-r.life.Done():
			return
		}
	}
}

// inspect looks at the attempts that have waited for a while, and returns the
// node of one of them. A second node is then asked who leads.
func (r *Router) inspect(now time.Time) (stalled *node) {
	var heard time.Time
	for _, n := range r.nodes {
		if n.heard.After(heard) {
			heard = n.heard
		}
	}
	for e := r.waiting.Front(); e != nil; e = e.Next() {
		a := e.Value.(*attempt)
		n, age := a.node, now.Sub(a.started)
		if age < probeAfter {
			break
		}
		stalled = n
		r.probe(n, now)
		switch {
		case a.long:
			if n.down && age > goneAfter && heard.Sub(n.heard) > goneAfter {
				a.cancel(errFrozen)
			}
		// The others must have answered late in the silence. If this process
		// was the one that stood still, they have not.
		case n.probing && n.heard.Before(n.probed) && heard.Sub(n.probed) > frozenAfter:
			n.down = true
			a.cancel(errFrozen)
		case a.leader != nil && a.leader != r.leaders[a.shard]:
			a.cancel(errDeposed)
		case age > a.patience:
			a.cancel(errOverdue)
		}
	}
	return stalled
}

// probe asks a node for the topology, which shows both that it is alive and
// who leads.
func (r *Router) probe(n *node, now time.Time) {
	if n.probing || now.Sub(n.probed) < probeEvery {
		return
	}
	n.probing, n.probed = true, now
	go func() {
		ctx, cancel := context.WithTimeout(r.life, probeTimeout)
		defer cancel()
		topology, err := n.GetTopology(ctx, &api.GetTopologyRequest{})
		_, stated := api.StatedReason(err)
		r.mu.Lock()
		defer r.mu.Unlock()
		n.probing = false
		if err == nil || stated {
			n.heard = time.Now()
		}
		n.down = n.heard.Before(now)
		if err != nil {
			return
		}
		r.setNodes(topology.Nodes)
		for shard, url := range topology.Leaders {
			if url != "" {
				r.leaders[shard] = r.node(url)
			}
		}
	}()
}

// setNodes keeps the seeds, which may be the only addresses this host can reach.
func (r *Router) setNodes(urls []string) {
	r.nodes = r.nodes[:0]
	for _, url := range slices.Concat(r.seeds, urls) {
		if n := r.node(url); !slices.Contains(r.nodes, n) {
			r.nodes = append(r.nodes, n)
		}
	}
}

func (r *Router) leads(n *node) bool {
	for _, leader := range r.leaders {
		if leader == n {
			return true
		}
	}
	return false
}
