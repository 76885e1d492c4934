package raft

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidemark/tidemark/internal/base/clock"
)

// The replicas of an idle shard sleep: they send no heartbeats and have no timers. Their nodes' pulses stand
// in for them. The leader offers sleep in its heartbeats, and sleeps once every follower has agreed. To offer
// or agree is to promise that the node will begin a new generation if the replica stops, or changes its leader
// or term. So a pulse of the same generation says all that a heartbeat would.
//
// Sleep decides only when elections begin, and so cannot harm safety. lab/model/sleep.go checks that it hides
// no failure, and journal/idle-shards.md has the reasons.
const (
	// A leader offers sleep after this many beats with no entry and no message.
	beatsBeforeSleep = 3
	// A node tends its sleeping replicas this often, and whenever gossip has news.
	tendSleepersEvery = time.Second
	// A replica that wakes only for its periodic work is asleep again within this time.
	briefWaking = time.Second
	// A leader that wants to hand over stays awake for this long, which covers its next try.
	awakeForHandover = 2 * planEvery
)

// sleep is a replica's part in that.
type sleep struct {
	nap        atomic.Pointer[nap] // nil while it is awake
	promised   atomic.Bool
	owesAnswer atomic.Bool               // to an offer
	woke       atomic.Pointer[time.Time] // nil if it has never slept

	// The replica's lock guards the remaining fields.
	willing    map[uint64]*pulse // the leader if it has offered, or the followers that have agreed
	quietBeats int
	notBefore  time.Time
}

// A nap lasts while these pulses do.
type nap struct {
	leads  bool
	pulses []*pulse
}

// SleepWhile implements engine.Sleeper.
func (s *shard) SleepWhile(idle func() bool) { s.idle.Store(&idle) }

// leadsIdly reports whether the replica leads, and its user lets it sleep.
func (r *replica) leadsIdly() bool {
	s := r.leading.Load()
	if s == nil || r.k.e.stopping.Load() {
		return false
	}
	idle := s.idle.Load()
	return idle != nil && (*idle)()
}

func (r *replica) asleep() bool { return r.sleep.nap.Load() != nil }

// dormant reports whether the replica is asleep or has only just woken. One that is nil is not.
func (r *replica) dormant() bool {
	if r == nil {
		return false
	}
	if r.asleep() {
		return true
	}
	woke := r.sleep.woke.Load()
	return woke != nil && time.Since(*woke) < briefWaking
}

// attendToPartners keeps the reports fresh on which the node's waking replicas act.
func (e *Engine) attendToPartners() {
	for _, k := range *e.supervisors.Load() {
		if now := k.phase.Load(); now.id != 0 && !now.replica.dormant() {
			e.peers.Attend(k.members())
		}
	}
}

// tendSleepers gives the sleeping replicas their turns until ctx ends.
func (e *Engine) tendSleepers(ctx context.Context) {
	for ctx.Err() == nil {
		began := time.Now()
		changed := e.peers.Changed()
		for _, r := range e.replicas() {
			if r.asleep() {
				r.nudge()
			}
		}
		pauseFor(ctx, clock.UntilNext(tendSleepersEvery), changed)
		clock.Sleep(ctx, tick-time.Since(began))
	}
}

// breakPromise tells the replicas that may count on this one's pulse to stop that.
func (r *replica) breakPromise() {
	if r.sleep.promised.Swap(false) {
		r.k.e.generation.Add(1)
		wake(r.k.e.stirred)
	}
}

// sleepsThrough reports whether the replica needs no more of a beat than pulses, and asks for those. It takes no lock of the replica's.
func (r *replica) sleepsThrough(b *beat) bool {
	if r.breaker.Failed() {
		r.breakPromise()
	}
	n := r.sleep.nap.Load()
	if b.newGeneration || n != nil && !r.mayGoOn(n, b.now) {
		r.drive(r.stir)
		return false
	}
	if n == nil || r.sleep.owesAnswer.Load() {
		return false
	}
	if !n.leads {
		r.heardLeader.Store(true)
	}
	n.askForPulses(b)
	return true
}

func (n *nap) askForPulses(b *beat) {
	for _, p := range n.pulses {
		f := b.frameFor(p.url)
		f.leads = f.leads || n.leads
		f.due = f.due || b.pulses
		if overdue, _ := p.overdue(b.now); overdue > beatEvery {
			b.idle = false
		}
	}
}

// mayGoOn ends a nap before a replica that is awake would act on the silence.
func (r *replica) mayGoOn(n *nap, now time.Time) bool {
	if !n.leads {
		return !r.detector.suspects(now)
	}
	for _, p := range n.pulses {
		if overdue, _ := p.overdue(now); overdue >= r.k.e.tuning.quorumTimeout/4 {
			return false
		}
	}
	return r.leadsIdly()
}

// The remaining methods need the replica's lock.

// stir wakes the replica, and forgets any agreement.
func (r *replica) stir() {
	r.endNap()
	clear(r.sleep.willing)
	r.sleep.quietBeats = 0
}

// stayAwakeForHandover has the followers answer often. One that sleeps is heard too seldom to be chosen.
func (r *replica) stayAwakeForHandover() {
	r.stir()
	r.sleep.notBefore = time.Now().Add(awakeForHandover)
}

func (r *replica) endNap() {
	n := r.sleep.nap.Load()
	if n == nil {
		return
	}
	r.sleep.woke.Store(new(time.Now()))
	r.sleep.nap.Store(nil)
	r.nudge()
	wake(r.k.e.stirred)
	if !n.leads {
		return
	}
	_, term := r.follows()
	r.hadQuorum = time.Now()
	r.detector.leads(r.hadQuorum, term)
	for id, p := range r.sleep.willing {
		r.progress(id).answered.Store(new(p.last()))
	}
}

func (r *replica) beginNap(b *beat, leads bool) {
	n := &nap{leads, slices.Collect(maps.Values(r.sleep.willing))}
	r.sleep.nap.Store(n)
	n.askForPulses(b)
}

// hearSleepiness takes a heartbeat of the replica's own term, from its leader or from one of its followers.
func (r *replica) hearSleepiness(h heartbeat, from *pulse) {
	if !h.sleepy || h.commit != r.commit {
		r.endNap()
		delete(r.sleep.willing, h.from)
		return
	}
	r.sleep.willing[h.from] = from
	r.sleep.owesAnswer.Store(h.fromLeader)
}

// hasNothingToDo reports whether the replica is healthy, and has dealt with all of its log.
func (r *replica) hasNothingToDo() bool {
	if !r.ready.Load() || r.hang.hung() {
		return false
	}
	last, _ := r.log.LastIndex() // it cannot fail
	return last == r.commit && len(r.held)+len(r.toApply) == 0
}

// offersSleep is called at each beat of a leader that is awake.
func (r *replica) offersSleep() (offers, allAgree bool) {
	r.sleep.quietBeats++
	handingOver := r.handover != nil || time.Now().Before(r.sleep.notBefore)
	quiet := r.sleep.quietBeats > beatsBeforeSleep && !handingOver
	if !quiet || !r.leadsIdly() || !r.hasNothingToDo() {
		clear(r.sleep.willing)
		return false, false
	}
	offers, allAgree = true, true
	r.node.WithProgress(func(id uint64, kind raft.ProgressType, p tracker.Progress) {
		if id == r.id {
			return
		}
		keepsUp := p.Match == r.commit && r.progress(id).silence() < r.k.e.tuning.quorumTimeout/2
		offers = offers && keepsUp && kind != raft.ProgressTypeLearner
		allAgree = allAgree && r.sleep.willing[id] != nil
	})
	if !offers {
		clear(r.sleep.willing)
		return false, false
	}
	r.sleep.promised.Store(true)
	return true, allAgree
}

// agreesToSleep is called at each beat that a follower does not sleep through.
func (r *replica) agreesToSleep(b *beat, leader, term uint64) bool {
	r.sleep.owesAnswer.Store(false)
	if r.sleep.willing[leader] == nil || !r.hasNothingToDo() || r.detector.suspects(b.now) {
		r.endNap()
		return false
	}
	r.sleep.promised.Store(true)
	r.addHeartbeat(b, heartbeat{to: leader, term: term, sleepy: true, commit: r.commit})
	r.beginNap(b, false)
	return true
}
