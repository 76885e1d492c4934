package route

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
)

// This file is the watchdog. One timer checks all attempts, so that a call needs no timer of its
// own. The watchdog cancels an attempt only on evidence that a new one would do better, because
// repeating calls to a cluster that is merely slow makes it slower.
const (
	tick = 50 * time.Millisecond
	// A node is probed at most this often.
	probeEvery = 100 * time.Millisecond
	// The interval between probes is the time for which the trouble has lasted, divided by
	// probeSlowdown, up to probeRarely. Otherwise the probes of a whole fleet would make an
	// overload much worse.
	probeSlowdown = 8
	probeRarely   = time.Second
	// A node counts as frozen if it has not replied for this long after a probe, while another node
	// has replied.
	frozenAfter = 600 * time.Millisecond
	// A node that only relays the call counts as frozen much sooner, because any other node can
	// relay instead.
	relayFrozenAfter = 80 * time.Millisecond
	// Cancelling a long call would lose minutes of work, so its node may be silent for this long.
	goneAfter = 10 * time.Second
	// An attempt that may have been lost times out after this long even if nothing seems wrong with its node. Each timeout
	// doubles the limit for the next attempt.
	firstTimeout = 4 * time.Second

	// A plain call may have a probe with no credit once it is this old, which is just before it would time out.
	unheardFor = firstTimeout - frozenAfter - 2*tick

	probeTimeout = 3 * time.Second
	refreshEvery = 30 * time.Second
)

var (
	errFrozen  = errors.New("the node is silent while others answer")
	errDeposed = errors.New("the shard has a new leader")
	errOverdue = errors.New("no reply in time")
)

// watch runs once a tick while attempts wait, and otherwise only to refresh the topology.
func (r *Router) watch() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.life.Err() != nil {
		return
	}
	now := time.Now()
	stalled, waited := r.inspect(now)
	// A node that answers its probes says itself who leads, so for a while no other need be asked.
	inDoubt := stalled != nil && (stalled.silent(now) || waited > frozenAfter && r.probeCredit.isLeft(now))
	if inDoubt && now.Sub(r.refreshed) >= probeGap(waited) || now.Sub(r.refreshed) >= refreshEvery {
		r.refreshed = now
		r.probe(r.other(rand.N(len(r.preferred())), stalled, now), now, inDoubt)
		r.closeIdle(now)
	}
	r.watching = r.waiting.Len() > 0
	if r.watching {
		r.watchTimer.Reset(tick)
	} else {
		r.watchTimer.Reset(refreshEvery - now.Sub(r.refreshed))
	}
}

// inspect probes the nodes of the attempts that have stalled, and cancels the attempts that should be
// retried. It returns the node and the age of the oldest that has stalled, so that the caller can ask
// a different node who leads.
func (r *Router) inspect(now time.Time) (stalled *node, waited time.Duration) {
	for e := r.waiting.Front(); e != nil; e = e.Next() {
		a := e.Value.(*attempt)
		n := a.node
		age := now.Sub(a.started)
		if age < leastPatience {
			break
		}
		if a.hasStalled(now) || a.isIgnored(now) {
			if stalled == nil {
				stalled = n
				waited = age
			}
			if now.Sub(n.probed) >= probeGap(waited) && r.mayProbe(a, now) {
				r.probe(n, now, !n.down)
			}
		}
		switch {
		case a.long:
			if n.down && age > goneAfter && r.heard.Sub(n.heard) > goneAfter {
				a.cancel(errFrozen)
			}
		case r.silentAlone(n) > a.allowedSilence():
			n.down = true
			a.cancel(errFrozen)
		case a.leader != nil && a.leader != r.leaders[a.shard]:
			r.probeCredit.noteFailure()
			a.cancel(errDeposed)
		case age > a.allowedTime() && a.mayBeLost():
			a.cancel(errOverdue)
		}
	}
	return stalled, waited
}

// mayProbe needs credit, unless nothing else would show that the attempt's node is frozen. A plain call has
// no pings, so its node is probed if it has never been heard, or not during unheardFor of the call.
func (r *Router) mayProbe(a *attempt, now time.Time) bool {
	n := a.node
	isUnheard := n.heard.IsZero() || min(now.Sub(n.heard), now.Sub(a.started)) > unheardFor
	isUnwatched := isUnheard && !a.multiplexed.Load()
	return n.down || isUnwatched || r.probeCredit.isLeft(now) || r.probeCredit.mayBorrow() && a.isIgnored(now)
}

// hasStalled reports whether an attempt is late, and its node has served no other call lately either. A node
// that serves is alive and in touch with its peers, so it will itself send the call after a new leader.
func (a *attempt) hasStalled(now time.Time) bool {
	return min(now.Sub(a.started), now.Sub(a.node.served)) >= time.Duration(a.patience)
}

// isIgnored reports whether an attempt's node has left a ping unanswered, which says much more than a late call does.
func (a *attempt) isIgnored(now time.Time) bool {
	const usualPong = 200 * time.Millisecond
	unanswered := min(a.client.Unanswered(now), now.Sub(a.node.heard))
	return unanswered > max(usualPong, a.patience.slowestRecent()/2)
}

// mayBeLost reports whether another try could do better than one that is merely slow. A multiplexed
// connection loses no call while it lives, and every way leads to the same leader.
func (a *attempt) mayBeLost() bool { return !a.multiplexed.Load() || a.node != a.leader }

// allowedTime is for an attempt that may be lost. One that waits for the store is far more often just slow,
// and its repeat would have the leader begin all over again.
func (a *attempt) allowedTime() time.Duration {
	if a.lane == storeCalls && a.multiplexed.Load() {
		return 3 * a.timeout
	}
	return a.timeout
}

// hear notes a node's answer to a request that was sent at the time asked.
func (r *Router) hear(n *node, asked, now time.Time) {
	if min(now.Sub(asked), now.Sub(r.heard)) > frozenAfter {
		r.resumed = now
	}
	r.heard = now
	n.heard = now
}

// silentAlone returns for how long a node has left a probe unanswered while others answered. Time
// in which all were silent does not count. When a stall of the cluster, the network or our own
// process ends, one node has to answer first, and that says nothing against the others.
func (r *Router) silentAlone(n *node) time.Duration {
	if !n.probing || !n.heard.Before(n.probed) {
		return 0
	}
	return min(r.heard.Sub(n.probed), r.heard.Sub(r.resumed))
}

// silent reports whether the node is down, or has left a probe of an earlier tick unanswered.
func (n *node) silent(now time.Time) bool {
	return n.down || n.probing && n.probed.Before(now)
}

// allowedSilence grows with the times of recent calls, since the call is made twice if its node was only slow.
func (a *attempt) allowedSilence() time.Duration {
	if a.leader != nil && a.leader != a.node {
		return max(relayFrozenAfter, a.patience.slowestRecent())
	}
	return max(frozenAfter, a.patience.slowestRecent())
}

func probeGap(trouble time.Duration) time.Duration { return min(trouble/probeSlowdown, probeRarely) }

// probeIfDown probes a node that is marked as down, if a probe is due. It is called for nodes that
// a call would have used if they were up.
func (r *Router) probeIfDown(n *node, now time.Time) {
	if n.down && now.Sub(n.probed) >= probeGap(now.Sub(n.heard)) {
		r.probe(n, now, false)
	}
}

// probe asks a node for the topology, which shows both that it is alive and
// who leads. isAlarm says that a late call is the reason.
func (r *Router) probe(n *node, now time.Time, isAlarm bool) {
	if n.probing || now.Sub(n.probed) < probeEvery {
		return
	}
	n.probing = true
	n.probed = now
	client := r.connect(n, now)
	question := r.question(now)
	go func() {
		ctx, cancel := context.WithTimeout(r.life, probeTimeout)
		defer cancel()
		topology, err := client.GetTopology(ctx, question)
		_, stated := api.StatedReason(err)
		r.mu.Lock()
		defer r.mu.Unlock()
		n.probing = false
		if err == nil || stated {
			r.hear(n, now, time.Now())
		}
		n.down = n.heard.Before(now)
		if n.down {
			r.probeCredit.noteFailure()
		} else if isAlarm {
			r.probeCredit.noteAnswer()
		}
		n.mismatch, _ = errors.AsType[*mismatch](err)
		if err == nil {
			r.learn(topology)
		}
	}()
}

// question builds the request for a probe. It asks only about the shards that calls are waiting
// for, unless a refresh of the whole topology is due. In a large cluster the whole topology is many
// times longer, and during a stall every host would fetch it again and again.
func (r *Router) question(now time.Time) *api.GetTopologyRequest {
	question := &api.GetTopologyRequest{Brief: true}
	if now.Sub(r.listed) >= refreshEvery/2 {
		question = &api.GetTopologyRequest{KnownVersion: r.topology.GetVersion()}
	}
	for e := r.waiting.Front(); e != nil; e = e.Next() {
		shard := e.Value.(*attempt).shard
		if shard >= 0 && !slices.Contains(question.Shards, uint32(shard)) {
			question.Shards = append(question.Shards, uint32(shard))
		}
	}
	return question
}

func (r *Router) learn(topology *api.GetTopologyResponse) {
	r.tickets.learn(topology)
	whole := topology
	if topology.Version != "" && topology.Version == r.topology.GetVersion() {
		whole = r.topology
	}
	if len(whole.Nodes) > 0 {
		r.listed = time.Now()
		r.topology = whole
		r.setNodes(whole.Nodes)
	}
	for shard, url := range whole.Leaders {
		if url != "" {
			r.leaders[shard] = r.node(url)
		}
	}
	for shard, url := range topology.LeaderOf {
		r.leaders[int(shard)] = r.node(url)
	}
}
