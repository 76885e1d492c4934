package gossip

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// A node that shares a shard with the caller reports this often, unless that shard sleeps.
	refresh = 500 * time.Millisecond
	// From any other node, the caller needs only changes promptly. It asks
	// such nodes for routine reports so seldom that together they send ten a second, however large
	// the cluster is.
	refreshPerPeer = 100 * time.Millisecond
	longestRefresh = 10 * time.Second
	// A node whose replicas all sleep is asked less often still.
	refreshPerSleepingPeer = 400 * time.Millisecond
)

var errNeededSooner = errors.New("the report is needed sooner")

// Attend has a shard's members report often for the next second. It gives up the requests that they may hold for longer,
// which were made while the shard slept. Otherwise a frozen member would count as live for ten seconds.
func (p *Peers) Attend(members cluster.Members) {
	until := time.Now().Add(2 * refresh)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, list := range []map[uint64]string{members.Voters, members.Learners} {
		for _, url := range list {
			if peer := p.peers[url]; peer != nil {
				peer.attend(until)
			}
		}
	}
}

func (p *peer) attend(until time.Time) {
	p.attendedUntil = until
	if p.giveUp != nil {
		p.giveUp(errNeededSooner)
		p.giveUp = nil
	}
}

// nextHold returns how long a node may hold the next request, given its last message. Attend may call giveUp.
func (p *Peers) nextHold(last message, giveUp context.CancelCauseFunc) time.Duration {
	if last.URL == "" { // A node that has not answered yet will answer at once.
		return refresh
	}
	hold := p.refreshOf(last.Hosted)
	p.mu.Lock()
	defer p.mu.Unlock()
	peer := p.peers[last.URL]
	if time.Now().Before(peer.attendedUntil) {
		return refresh
	}
	if hold > 2*refresh { // A shorter wait is not worth a new connection.
		peer.giveUp = giveUp
	}
	return hold
}

// refreshOf returns how long a node with these replicas may hold a request while it has no news.
func (p *Peers) refreshOf(hosted map[ids.Shard]cluster.Replica) time.Duration {
	members := p.Members()
	perPeer := refreshPerSleepingPeer
	if len(hosted) == 0 {
		perPeer = refreshPerPeer // It may be about to get some.
	}
	for shard, replica := range hosted {
		if replica.Asleep {
			continue
		}
		perPeer = refreshPerPeer
		if members[shard].At(p.opts.Self.URL) != 0 {
			return refresh
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(max(refresh, time.Duration(len(p.peers))*perPeer), longestRefresh)
}

// timeout returns how late a reply may be. Both nodes may stall while it is on its way.
func (p *Peers) timeout() time.Duration {
	if p.opts.Jitter == nil {
		return timeout
	}
	return timeout + 2*p.opts.Jitter()
}
