package raft

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// watchReplicas keeps track of the replicas that have stopped although their node
// runs, so that their leaders replace them and the operator hears why. It is called
// by Run and not by the supervisors, since a supervisor may be stuck on its disk.
func (e *Engine) watchReplicas(elapsed time.Duration) {
	for _, k := range *e.supervisors.Load() {
		k.countStoppedTime(elapsed)
		k.reportFailure()
		k.reportStall()
		k.reportCheckpoints()
	}
	e.reportRoom()
}

// countStoppedTime adds to the time for which the replica has been stopped. It counts only while
// the shard has a leader, because without one a healthy replica has to wait too.
func (k *supervisor) countStoppedTime(elapsed time.Duration) {
	now := k.phase.Load()
	hung := now.replica != nil && now.replica.watchForHang(elapsed)
	switch {
	case now.id == 0 || now.replica != nil && now.replica.ready.Load() && !hung:
		k.forgetTrouble()
	case now.stopped() && k.e.Leader(k.shard) != "":
		stopped := time.Duration(k.stopped.Add(int64(elapsed)))
		status := cluster.Replica{Stopped: stopped, Starting: k.starting(now)}
		if status.Overdue(k.e.opts.Config.ReplaceAfter) {
			k.e.lastFailing.Store(new(time.Now()))
		}
	}
}

// starting reports whether the replica is on its way to running, and nothing has gone wrong.
func (k *supervisor) starting(now *phase) bool {
	return now.state != cluster.Running && k.failure.Load() == nil && k.e.room.Load() != exhausted
}

// forgetTrouble is called when the replica is ready or has been removed.
func (k *supervisor) forgetTrouble() {
	k.stopped.Store(0)
	k.failure.Store(nil)
}

// failing reports whether the node should be given no replica for now. Having lost
// its replicas, it is the least loaded node, and would be chosen again and again.
func (e *Engine) failing() bool {
	last := e.lastFailing.Load()
	return last != nil && time.Since(*last) < e.opts.Config.ReplaceAfter
}

// whyStopped says why a replica does not run, or returns "" if it has only just stopped.
func (k *supervisor) whyStopped(now *phase) string {
	failure := k.failure.Load()
	switch {
	case now.state == cluster.Running:
		return fmt.Sprint("it has stopped, because ", *cmp.Or(now.replica.hang.cause.Load(), &errHung))
	case k.e.room.Load() == exhausted:
		return "it has stopped, because its node's disk is full; free some space"
	case now.why == "" && failure != nil:
		return fmt.Sprintf("it has stopped, because it failed: %v", *failure)
	}
	return now.why
}

func (k *supervisor) reportFailure() {
	key := fmt.Sprint("replica of shard ", k.shard)
	now := k.phase.Load()
	failure := k.failure.Load()
	if now.replica != nil && now.replica.hang.hung() {
		failure = cmp.Or(now.replica.hang.cause.Load(), failure)
		k.failure.Store(failure) // it may never get as far as closing its files
	}
	if failure == nil || !now.stopped() {
		k.e.opts.Health.Clear(key)
		return
	}
	k.e.opts.Health.Set(key, health.Problem{
		Kind: "replica_failed",
		What: fmt.Sprintf("its replica of shard %d has failed: %v", k.shard, *failure),
		Advice: "Check the node's disk, its permissions and its limits. The node keeps trying, and after replace_after " +
			"the replica is rebuilt on another node, if there is one to spare.",
	})
}

func (k *supervisor) reportStall() {
	key := fmt.Sprint("progress of shard ", k.shard)
	r := k.phase.Load().replica
	problem := health.Problem{
		Kind:   "replica_stalled",
		Advice: "Check the node's disk, and that packets of the largest size pass between the shard's nodes in both directions.",
	}
	switch {
	case r != nil && r.stall.demoted.Load():
		problem.What = fmt.Sprintf("it led shard %d and got nothing done, so it leaves the lead to others for a while", k.shard)
	case r != nil && r.stall.stalled.Load() && (r.leading.Load() != nil || !r.hang.hung()): // reportFailure has a follower that hangs
		problem.What = fmt.Sprintf("its replica of shard %d has got nothing done for over %v", k.shard, k.e.tuning.hangAfter)
	default:
		k.e.opts.Health.Clear(key)
		return
	}
	k.e.opts.Health.Set(key, problem)
}

func (e *Engine) reportSpeed(speed cluster.Speed) {
	const key = "speed"
	if !speed.Slow {
		e.opts.Health.Clear(key)
		return
	}
	problem := health.Problem{
		Kind:   "node_slow",
		What:   fmt.Sprintf("it adds %v to a commit, much more than the other nodes do", speed.Delay.Round(time.Millisecond)),
		Advice: "Check the machine's disk, network and CPU. Meanwhile the node hands the shards that it leads to quicker ones.",
	}
	if speed.Starved {
		problem.What = fmt.Sprintf("its calls wait %v for CPU, while other nodes have more idle than it gets", speed.Backlog.Round(time.Millisecond))
	}
	if speed.Stays {
		problem.Advice = "Check the machine's disk, network and CPU. The node keeps the shards that it leads, because shed_when_slow is off."
	}
	e.opts.Health.Set(key, problem)
}

func (e *Engine) reportRoom() {
	const key = "disk"
	problem := health.Problem{Kind: "disk_full", Advice: fmt.Sprintf("Free space on the disk of %s, or enlarge it.", e.opts.Dir)}
	switch e.room.Load() {
	case ample:
		e.opts.Health.Clear(key)
		return
	case low:
		problem.What = "its disk is nearly full, so it takes no writes as a leader, and no new replicas"
	case exhausted:
		problem.What = "its disk is full, so it runs no replicas"
		problem.Advice += " After replace_after, its replicas are rebuilt on other nodes, if there are any to spare."
	}
	e.opts.Health.Set(key, problem)
}
