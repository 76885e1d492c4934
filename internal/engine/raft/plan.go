package raft

import (
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// A plan lasts this long, unless there is news.
	planLasts = planEvery / 2
	// One that leaves an idle cluster as it is lasts much longer.
	idlePlanLasts = 5 * time.Second
	// Even with news, a plan lasts this many times as long as it took to make, up to planEvery.
	planShare = 20
)

// A plan says where all shards' replicas and leaders should go. The leaders on a node share one.
type plan struct {
	members map[ids.Shard]cluster.Members // from which it was made
	changes map[ids.Shard]cluster.Change
	leaders map[ids.Shard]string
}

// plans keeps a node's last plan.
type plans struct {
	mu                 sync.Mutex
	last               plan
	outdated           <-chan struct{} // closed by news
	keepUntil, expires time.Time
}

// plan returns a recent plan. The caller must not change it.
func (e *Engine) plan() plan {
	p := &e.plans
	p.mu.Lock()
	defer p.mu.Unlock()
	began := time.Now()
	if p.holds(began) {
		return p.last
	}
	p.outdated = e.peers.Changed()
	view := e.peers.View()
	p.last = plan{view.Members, view.Changes(e.opts.Config.ReplaceAfter), view.Leaders()}
	p.keepUntil = time.Now().Add(min(planShare*time.Since(began), planEvery))
	p.expires = began.Add(planLasts)
	if len(p.last.changes) == 0 && view.RestsWith(p.last.leaders) {
		p.expires = began.Add(idlePlanLasts)
	}
	return p.last
}

func (p *plans) holds(now time.Time) bool {
	if now.Before(p.keepUntil) {
		return true
	}
	select {
	case <-p.outdated:
		return false
	default:
		return now.Before(p.expires)
	}
}
