package raft

import (
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

const (
	// A stalled leader waits this much longer than hangAfter before it makes way. By then, followers
	// whose disks hang too have said so.
	stallGrace = 2 * time.Second
	// A leader that has made way is demoted for this long, and for twice as long each further time.
	firstDemotion   = time.Minute
	longestDemotion = 16 * time.Minute
	// A replica that is demoted or hung stands for election only when the shard has had no leader
	// for this long. It may be the only one that can win.
	lastToStand = 5 * time.Second
)

// A stall is the one test of whether a replica gets its work done, whatever the fault may be: its
// rows must move while there are entries to apply. An idle shard has such entries too, because its
// leader commits digests. Only a read that hangs can hold up the arbiter while the rows
// move, so that counts as standing still too.
type stall struct {
	stalled atomic.Bool // the rows have stood still for hangAfter
	demoted atomic.Bool // see cluster.Replica.Demoted

	// Only tend uses the remaining fields.
	checked      time.Time
	applied      uint64
	waited       time.Duration // how long the rows have stood at that index
	demotion     time.Duration // the length of the last one
	demotionLeft time.Duration
}

// watchForStall keeps r.stall up to date. If the replica leads and is stalled, it makes way for
// others that may do better.
func (r *replica) watchForStall(view cluster.View, now time.Time) {
	s := &r.stall
	elapsed := min(now.Sub(s.checked), time.Second) // a pause of this process is no stall
	s.checked = now
	leader, _ := view.Leader(r.k.shard)
	leaderStatus := view.Nodes[leader].Hosted[r.k.shard]
	status := r.log.Status()
	leads := r.leading.Load() != nil
	due := leaderStatus.Commit
	if leads {
		due = status.Log.Index
	}
	applied := r.rows.Applied()
	s.waited += elapsed
	moves := applied != s.applied || applied >= due || !leads && r.lags(view) // one that lags may be waiting for a rebuild
	readHangs := r.rows.ReadTakes() > r.k.e.tuning.hangAfter
	s.applied = applied
	if moves && !readHangs {
		s.waited = 0
	}
	s.stalled.Store(s.waited > r.k.e.tuning.hangAfter)

	// A demotion runs out only while another leader does better. So if none does, the replicas do
	// not take turns: too few are left for the next leader to make way.
	if leaderStatus.Ready {
		s.demotionLeft -= elapsed
	}
	s.demoted.Store(s.demotionLeft > 0)

	commits := moves || status.Commit > applied
	if leads && s.waited > r.k.e.tuning.hangAfter+stallGrace && view.OthersCanLead(r.k.shard, r.k.e.self.URL, commits) {
		r.makeWay()
	}
}

// makeWay demotes the leader. It steps down instead of handing over, since a handover needs its
// entries to arrive.
func (r *replica) makeWay() {
	s := &r.stall
	s.demotion = min(max(2*s.demotion, firstDemotion), longestDemotion)
	s.demotionLeft = s.demotion
	s.demoted.Store(true)
	r.k.log.Warn("stepping down, because this leader gets nothing done", "since", s.waited, "demoted_for", s.demotion)
	s.waited = 0
	r.drive(func() {
		_, term := r.follows()
		r.detector.heard(time.Now(), r.id, term) // the wait for lastToStand begins now
		r.stepDown()
	})
}

// letsOthersStand reports whether the replica should leave an election to those that would lead better.
func (r *replica) letsOthersStand() bool {
	overdue, _ := r.detector.overdue(time.Now())
	return (r.stall.demoted.Load() || r.hang.hung()) && overdue < lastToStand
}
