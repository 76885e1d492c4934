package raft

import "github.com/tidemark/tidemark/internal/engine"

var _ engine.Yielder = (*shard)(nil)

// Upgrade implements engine.Yielder.
func (s *shard) Upgrade() (earlier string, mostUpgraded bool) {
	k := s.r.k
	view := k.view()
	return view.EarlierSuccessor(k.shard, k.e.self.URL), view.MostUpgraded(k.shard, k.e.self.URL)
}

// YieldTo implements engine.Yielder.
func (s *shard) YieldTo(earlier string) {
	s.yieldTo.Store(&earlier)
	s.r.nudge()
}

// noteUpgrades tells the other nodes when this one begins or ceases to await their upgrades.
func (e *Engine) noteUpgrades() {
	awaits := e.peers.ShardView(0).AwaitsUpgrades(e.self.URL) // The question is about no replica, and this view is the cheaper.
	awaited := e.awaitsUpgrades.Swap(awaits)
	if awaits != awaited {
		e.peers.Announce()
	}
}
