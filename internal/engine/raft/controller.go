package raft

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/raftlog"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// A new leader changes nothing for this long, so that all views can catch up.
	awaitBalance = time.Second
	// After this long a new leader counts as warmed up, and a busy cluster may move the next one.
	warmUp = 3 * time.Second
	// A handover that fails holds up commits for a moment, so one
	// that is only for balance is not tried again soon.
	balanceRetry = 10 * time.Second
	unfitRetry   = 3 * time.Second
	resignRetry  = time.Second
	// A voter is chosen to take over only if it has answered within this time. Gossip takes seconds
	// to notice a frozen node, which meanwhile looks idle and so seems the best choice.
	targetHeard = 120 * time.Millisecond

	// A leader whose log hangs can still commit through its followers. It keeps leading for up to
	// hungLogTimeout, unless no commit has got through for stillAfter.
	hungLogTimeout = 5 * time.Second
	stillAfter     = 300 * time.Millisecond
	// If a replica has handed over because its disk hung, and has won an election since, then its
	// disk is only slow. For this long, it hands over again only after hungLogTimeout. Otherwise a
	// shard whose disks are all slow would spend its time in elections.
	slowDiskMemory = time.Minute

	changeTimeout = time.Second
	planEvery     = 500 * time.Millisecond
	digestEvery   = time.Second
	// An idle shard slows its digests down, once it has compared all of its rows. It takes them
	// when it is awake anyway, as it is for its tasks' rounds, and seldom wakes for one.
	idleDigestEvery     = 5 * time.Second
	sleepingDigestEvery = 40 * time.Second
)

// A leaderController does the work that only a shard's leader does: handovers, changes of members,
// and starting digests.
type leaderController struct {
	*replica
	handedOver time.Time
	balanced   time.Time // when it last began a handover for balance, in any term
	leftDisk   time.Time // when it last began a handover because its disk hung
	planned    time.Time
	digested   time.Time
	idlePasses int // how many passes of digests have begun since the shard became idle
	applied    uint64
	appliedAt  time.Time // when the rows were first seen at that index
}

func (st *leaderController) work(view cluster.View) {
	s := st.leading.Load()
	self := st.k.e.self.URL
	if s == nil {
		return
	}
	stopping := st.k.e.stopping.Load()
	resignTerm := st.resign.Swap(0)
	if resignTerm == s.term {
		why := "a replica is at the start gate"
		if stopping {
			why = "the node is stopping"
		}
		st.handOver(s, st.successor(), resignRetry, why)
		return
	}
	if stopping {
		return
	}
	earlier := s.yieldTo.Swap(nil)
	if earlier != nil {
		st.handOver(s, *earlier, resignRetry, "the shard may not migrate yet")
		return
	}
	if st.diskHangs(s) {
		leaving := st.leaveHungDisk(s)
		if leaving {
			return
		}
	}
	if st.k.shard == 0 {
		st.bootstrapConfig(s, view)
	}
	if time.Since(s.began) < awaitBalance {
		return
	}
	if view.MustHandOver(st.k.shard, self) {
		handingOver := st.handOver(s, st.k.e.plan().leaders[st.k.shard], unfitRetry, view.Fitness(self).Why)
		if handingOver {
			return
		}
	}
	if st.idlePasses > 1 {
		st.digestIfDue(s) // The shard may be asleep again by the next plan.
	}
	if time.Since(st.planned) < planEvery {
		return
	}
	st.planned = time.Now()
	if status := st.log.Status(); status.Shipped.Index < status.Version {
		st.k.e.opts.Archive.Ship(st.k.shard)
	}
	plan := st.k.e.plan()
	change, changing := plan.changes[st.k.shard]
	switch {
	case plan.members[st.k.shard].Version != view.Members[st.k.shard].Version:
		st.planned = time.Time{} // The next plan will know of the last change.
	case changing && change.URL == self:
		to := st.k.e.peers.View().LastingSuccessor(st.k.shard, self)
		st.handOver(s, to, resignRetry, "its replica is to be removed")
	case changing:
		st.change(s, view.Members[st.k.shard].Version, change)
	default:
		handingOver := st.balance(s, plan.leaders[st.k.shard])
		if handingOver {
			return
		}
	}
	st.digestIfDue(s)
}

func (st *leaderController) digestIfDue(s *shard) {
	if !st.leadsIdly() {
		st.idlePasses = 0
	}
	every := digestEvery
	if st.idlePasses > 1 {
		every = idleDigestEvery
		if st.asleep() {
			every = sleepingDigestEvery
		}
	}
	if time.Since(st.digested) <= every || st.k.e.room.Load() != ample {
		return
	}
	st.digested = time.Now()
	from := st.digestCheck.next(st.rows.Digests())
	if len(from) == 0 {
		st.idlePasses++
	}
	// Do not wait for this commit, because a slow node must stay free to hand over.
	s.start(rows.TakeDigest(from)) // if it fails, the next one makes up for it
}

func (st *leaderController) successor() string {
	return st.k.e.peers.View().Successor(st.k.shard, st.k.e.self.URL)
}

// balance hands over for the sake of balance, unless this replica has tried that recently. A try in
// an earlier term counts too. If the other voter's disk is too slow to win the election, this
// replica is elected again, and would otherwise interrupt the shard again a second later.
func (st *leaderController) balance(s *shard, to string) bool {
	if time.Since(st.balanced) < balanceRetry {
		return false
	}
	handingOver := st.handOver(s, to, balanceRetry, "balance")
	if handingOver {
		st.balanced = time.Now()
	}
	return handingOver
}

// diskHangs reports whether the node's log hangs badly enough to hand over. That is when it has
// hung for long, or when the shard makes no progress, as happens if reads hang too. In other cases
// a move would only cost a busy shard its cache.
func (st *leaderController) diskHangs(s *shard) bool {
	if applied := st.rows.Applied(); applied != st.applied {
		st.applied = applied
		st.appliedAt = time.Now()
	}
	takes := st.k.e.wal.WriteTakes()
	standsStill := takes > st.k.e.tuning.diskTimeout && time.Since(st.appliedAt) > stillAfter
	onlySlow := st.leftDisk.Before(s.began) && time.Since(st.leftDisk) < slowDiskMemory
	return takes > hungLogTimeout || standsStill && !onlySlow
}

// leaveHungDisk hands over to a voter that has synced the whole log. If the disks hang everywhere
// there is none, and a new leader would do no better.
func (st *leaderController) leaveHungDisk(s *shard) bool {
	to := st.successor()
	id := st.k.members().At(to)
	if id == 0 || st.progress(id).acked.Load() < st.log.Status().Log.Index {
		return false
	}
	handingOver := st.handOver(s, to, resignRetry, "its disk hangs")
	if handingOver {
		st.leftDisk = time.Now()
	}
	return handingOver
}

// handOver asks another voter to lead, unless this term's last try was recent.
func (st *leaderController) handOver(s *shard, to string, retry time.Duration, why string) bool {
	id := st.k.members().At(to)
	if id == 0 || id == st.id || st.handedOver.After(s.began) && time.Since(st.handedOver) < retry {
		return false
	}
	st.drive(st.stayAwakeForHandover)
	// Check its progress too. A node that has just been unfrozen answers at once, and its old
	// report still says that it is ready.
	if p := st.progress(id); p.silence() > targetHeard || p.acked.Load()+readyLag < st.log.Status().Commit {
		return false
	}
	st.handedOver = time.Now()
	st.transfer(id)
	st.k.log.Info("handing over the lead", "to", to, "why", why, "kib_per_s", st.meter.rate.Load()>>10)
	return true
}

// votersAreShipped reports whether the head has the present voters. Voters change only then (G8), so a
// majority of the head's voters overlaps every majority that has committed anything since.
func (st *leaderController) votersAreShipped() bool {
	members, shipped := st.log.Members(), st.log.Status().Shipped
	if members.Version <= shipped.Index {
		return true
	}
	_, inHead, err := st.log.Committed(shipped, shipped.Index, 0)
	return err == nil && maps.Equal(inHead.Voters, members.Voters)
}

// change takes one step from the member list with this version.
func (st *leaderController) change(s *shard, version uint64, c cluster.Change) {
	changesVoters := c.Action == cluster.Promote || st.log.Members().Voters[c.ID] != ""
	if changesVoters && !st.votersAreShipped() {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, changeTimeout)
	defer cancel()
	// Hold back other commits during a promotion. Then any log that has a write which relied on the
	// new voter also shows that it is a voter, so the start gate will poll it.
	if c.Action == cluster.Promote {
		s.order.Lock()
		defer s.order.Unlock()
		// Plan the next step at once, because until a dead voter is removed, each commit needs all
		// the others.
		st.planned = time.Time{}
	}
	_, err := s.propose(raftlog.ChangeEntry(version, c))(ctx.Done())
	if err != nil && c.Action == cluster.Promote {
		s.end() // it may yet commit, and the next Begin waits for that
	}
	if err == nil && st.log.Members().Version == version {
		err = errors.New("another change was under way")
	}
	if err == nil {
		// Until the head has the change, a cold start may wait for a voter that was removed.
		st.k.e.opts.Archive.Ship(st.k.shard)
	}
	st.k.log.Info("changing members", "action", c.Action, "node", c.URL, "replica", c.ID, "error", fmt.Sprint(err))
}

// bootstrapConfig places the shards that have no members yet. Each bootstrap configuration goes through
// shard 0's log, so that a shard cannot be founded in two places.
// The other nodes hear of several at once, because each piece of news costs a report between every two nodes.
func (st *leaderController) bootstrapConfig(s *shard, view cluster.View) {
	placed := map[ids.Shard]cluster.Members{}
	defer st.k.e.peers.LearnAll(placed)
	for {
		shard, members, ok := view.NextBootstrapConfig()
		if !ok {
			return
		}
		proposed, err := json.Marshal(members)
		if err != nil {
			return
		}
		result, err := s.do(rows.BootstrapConfig(shard, proposed))
		if err != nil {
			return
		}
		var stored cluster.Members
		err = json.Unmarshal(result.Data, &stored)
		if err != nil {
			return
		}
		placed[shard] = stored
		view.Members = maps.Clone(view.Members)
		view.Members[shard] = stored
	}
}
