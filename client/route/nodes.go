package route

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/transport/mux"
)

// This file chooses the node for each call. If every host connected to every
// leader, each node would have as many connections as the fleet has hosts. So a
// Router ranks the nodes at random and prefers the first few. It calls a leader
// directly if that is one of them, or if it has many calls for it. One of the
// preferred nodes relays all other calls (journal/connections.md).
const (
	// preferredNodes is the most nodes that a Router prefers. In a cluster of up to this size, no
	// call is relayed.
	preferredNodes = 10
	// In a larger cluster most calls are relayed anyway, so the Router prefers fewer nodes, down to
	// fewestPreferred.
	fewestPreferred = 3
	// Other nodes are tried only when all preferred ones have been silent for this long. A
	// host or a network that is merely slow would get slower still by opening more connections.
	lookFurtherAfter = time.Second
	// A leader that gets busyCalls calls within a second is called directly for the next busyFor. A
	// node can serve only a few thousand hosts that are so busy, which bounds its connections.
	busyCalls = 50
	busyFor   = 10 * time.Second
	// After a call that was slower than all recent ones, another preferred node relays. The slow node is avoided for
	// avoidFactor times as long as the call took, so that slightly slow calls do not lead back to a very slow node.
	longestCounted = 500 * time.Millisecond
	avoidFactor    = 200
	// In a cluster of more nodes than this, a relay takes each host's heartbeats to shard 0, together with other hosts'.
	mostForDirectHeartbeats = 5
	// The connection to a node that has had no call for idleAfter is closed, unless it is preferred.
	idleAfter = 20 * time.Second
)

// A node is the Router's connection to one node, and what it knows about it. Router.mu guards all
// fields but url.
type node struct {
	url string

	rank   uint64
	client *mux.Client // nil while it is not in use
	used   time.Time

	preferred    bool
	calls        int // calls for the shards that it leads, since the time in counted
	counted      time.Time
	busyUntil    time.Time
	avoidedUntil time.Time // as a relay, while another will do

	down    bool      // it gets no calls until it answers a probe
	heard   time.Time // when it last sent a reply of any kind
	served  time.Time // when a shard's call last succeeded there
	probed  time.Time // when the last probe was sent
	probing bool

	mismatch *mismatch // set if the last call or probe failed because of a mismatch
}

func (r *Router) node(url string) *node {
	n := r.known[url]
	if n == nil {
		n = &node{url: url, rank: rand.Uint64()}
		r.known[url] = n
	}
	return n
}

// setNodes replaces the list of nodes. It always keeps the seeds, because they may be the only
// addresses that this host can reach.
func (r *Router) setNodes(urls []string) {
	for _, n := range r.nodes {
		n.preferred = false
	}
	r.nodes = r.nodes[:0]
	for _, url := range slices.Concat(r.seeds, urls) {
		r.nodes = append(r.nodes, r.node(url))
	}
	slices.SortFunc(r.nodes, func(a, b *node) int { return cmp.Compare(a.rank, b.rank) })
	r.nodes = slices.Compact(r.nodes)
	for _, n := range r.preferred() {
		n.preferred = true
	}
}

// Nodes returns the URLs that the Router was given, and those of the cluster's nodes if it has learnt them.
func (r *Router) Nodes() (given, learnt []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.seeds), slices.Clone(r.topology.GetNodes())
}

// Recall adds the nodes that an earlier process has learnt, until a node says which there are now.
func (r *Router) Recall(urls []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.topology == nil {
		r.setNodes(urls)
	}
}

func (r *Router) preferred() []*node {
	count := max(fewestPreferred, preferredNodes*preferredNodes/len(r.nodes))
	return r.nodes[:min(count, len(r.nodes))]
}

// choose returns the node to which to send a call. leader is nil if the shard's leader is unknown,
// and failed is the node on which the call's last try failed, if any.
func (r *Router) choose(leader, failed *node, now time.Time) *node {
	if leader == nil {
		return r.other(r.relay, failed, now)
	}
	direct := leader.countCall(now)
	if direct {
		if !leader.down && leader != failed {
			return leader
		}
		r.probeIfDown(leader, now)
	}
	return r.other(r.relay, failed, now)
}

// chooseFor is choose for a call of a lane.
func (r *Router) chooseFor(l lane, leader, failed *node, now time.Time) *node {
	if l == heartbeats && len(r.nodes) > mostForDirectHeartbeats {
		return r.other(r.relay, failed, now)
	}
	if l == nameReads && leader != nil && !leader.preferred { // However many there are, since a relay resolves a popular name by itself.
		return r.other(r.relay, failed, now)
	}
	return r.choose(leader, failed, now)
}

// countCall counts a call for a shard that the node leads, and reports whether
// such calls go to it directly.
func (n *node) countCall(now time.Time) (direct bool) {
	if now.Sub(n.counted) > time.Second {
		n.counted = now
		n.calls = 0
	}
	n.calls++
	if n.calls >= busyCalls {
		n.busyUntil = now.Add(busyFor)
	}
	return n.preferred || now.Before(n.busyUntil)
}

// other returns a node that is up and is not the given one. It looks at the
// preferred nodes first, beginning at start. If there is none, any node will do.
func (r *Router) other(start int, avoid *node, now time.Time) *node {
	preferred := r.preferred()
	for i := range preferred {
		n := preferred[(start+i)%len(preferred)]
		if !n.down && n != avoid {
			return n
		}
		r.probeIfDown(n, now)
	}
	if len(preferred) < len(r.nodes) {
		latest := slices.MaxFunc(preferred, func(a, b *node) int { return a.heard.Compare(b.heard) })
		if now.Sub(latest.heard) < lookFurtherAfter {
			return latest
		}
	}
	var best *node
	start = rand.N(len(r.nodes))
	for i := range r.nodes {
		n := r.nodes[(start+i)%len(r.nodes)]
		if !n.down && n != avoid {
			return n
		}
		if best == nil || best.down && (!n.down || best == avoid) {
			best = n
		}
	}
	return best
}

// avoidRelay notes a slow call on n, and lets the preferred node relay whose turn comes first. The delay
// may have been the leader's fault rather than n's, but switching costs little.
func (r *Router) avoidRelay(n *node, took time.Duration, now time.Time) {
	n.avoidedUntil = now.Add(avoidFactor * min(took, longestCounted))
	var best *node
	for i, other := range r.preferred() {
		if other.down || other == n {
			continue
		}
		if best == nil || other.avoidedUntil.Before(best.avoidedUntil) {
			best, r.relay = other, i
		}
	}
}

// connect returns the client of a node, for a call that is about to be made.
func (r *Router) connect(n *node, now time.Time) *mux.Client {
	if n.client == nil {
		n.client = mux.NewHostClient(n.url, observer{r.http})
	}
	n.used = now
	return n.client
}

func (n *node) disconnect() {
	if n.client != nil {
		n.client.Close()
		n.client = nil
	}
}

func (r *Router) closeIdle(now time.Time) {
	for _, n := range r.known {
		if !n.preferred && now.Sub(n.used) > idleAfter {
			n.disconnect()
		}
	}
}
