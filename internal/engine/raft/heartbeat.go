package raft

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/codec"
	"github.com/tidemark/tidemark/internal/ids"
)

// Raft's own clock never ticks here. Instead the node has one timer, and at each beat of it sends
// one frame to each node that follows any of its leaders. The frame has a heartbeat for each such
// replica. The receiver passes a heartbeat on to Raft only if it has new information. A shard that
// sleeps sends none (see sleep.go). journal/failure-detector.md has the reasons.
const (
	beatEvery = 30 * time.Millisecond
	// Followers answer once in beatsPerAnswer beats.
	beatsPerAnswer = 2
	// Idle connections get an empty frame this often.
	keepAliveEvery = 4 * pulseEvery

	// A leader that has heard no majority for this long steps down.
	quorumTimeout = 750 * time.Millisecond
	// A handover holds up commits, and is given up after this long, and the time for its syncs.
	handoverTimeout = 500 * time.Millisecond
)

// timeForSyncs returns what a step of an election needs on disks whose last write took this long.
// A voter may need one write to catch up and one to vote, and each may wait for the one before it.
// The limit leaves the commits that wait for a handover some of commitTimeout.
func timeForSyncs(last time.Duration) time.Duration { return min(4*last, 2*time.Second) }

// A heartbeat is a sign of life from a leader to a follower, or the other way.
type heartbeat struct {
	shard          ids.Shard
	from, to, term uint64
	fromLeader     bool
	commit         uint64 // the commit index, but no further than the follower's log is known to match
	// sleepy offers sleep, or agrees to it. A follower states its commit index only to agree.
	sleepy bool
}

// isPulse reports whether the heartbeat is from the node itself. Its term is then the node's generation.
func (p heartbeat) isPulse() bool { return p.to == 0 }

// These say who sends a heartbeat.
const (
	sentByFollower = iota
	sentByLeader
	sentBySleepyLeader
)

func (p heartbeat) append(frame []byte) []byte {
	var sender uint64 = sentByFollower
	if p.fromLeader && p.sleepy {
		sender = sentBySleepyLeader
	} else if p.fromLeader {
		sender = sentByLeader
	}
	return codec.AppendNumbers(frame, uint64(p.shard), p.from, p.to, p.term, sender, p.commit)
}

func readHeartbeat(in *codec.Reader) heartbeat {
	p := heartbeat{shard: ids.Shard(in.Number()), from: in.Number(), to: in.Number(), term: in.Number()}
	sender := in.Number()
	p.commit = in.Number()
	p.fromLeader = sender != sentByFollower
	p.sleepy = sender == sentBySleepyLeader || sender == sentByFollower && p.commit != 0
	return p
}

// A beat is one turn of the node's timer.
type beat struct {
	now    time.Time
	late   bool          // this process has been paused
	lost   time.Duration // for how long
	count  int
	pulses bool              // they are due
	idle   bool              // all replicas sleep and no pulse is late, so the next beats can be left out
	frames map[string]*frame // by URL

	generation    uint64 // the node's, from before any replica had its turn
	newGeneration bool
}

// A frame is what a beat has for one node.
type frame struct {
	heartbeats []byte
	due        bool
	leads      bool // this node leads one of that node's replicas
}

func (b *beat) frameFor(url string) *frame {
	if b.frames[url] == nil {
		b.frames[url] = new(frame)
	}
	return b.frames[url]
}

func (b *beat) send(n *network) {
	for url, f := range b.frames {
		if f.due {
			pulse := heartbeat{term: b.generation, fromLeader: f.leads}
			n.peer(url).heartbeats.Send(func(out []byte) []byte { return append(pulse.append(out), f.heartbeats...) })
		}
		*f = frame{heartbeats: f.heartbeats[:0]}
	}
}

// beat runs the node's timer until ctx ends.
func (e *Engine) beat(ctx context.Context) {
	ticker := time.NewTicker(beatEvery)
	defer ticker.Stop()
	b := beat{now: time.Now(), frames: map[string]*frame{}}
	const warnEvery = 5 * time.Second
	var warned time.Time
	for ; ; b.count++ {
		leftOut := e.awaitBeat(ctx, &b, ticker)
		if ctx.Err() != nil {
			return
		}
		last := b.now
		gap := time.Since(last) - leftOut
		if gap > shortestSilence && time.Since(warned) > warnEvery {
			warned = time.Now()
			e.opts.Log.Warn("this process stood still, so its shards may elect other leaders", "for", gap)
		}
		b.late = gap > beatEvery+ownPause
		b.lost = gap - beatEvery
		b.now = time.Now()
		e.jitter.note(b.now, b.lost)
		begins := func(period time.Duration) bool { return clock.Periods(b.now, period) != clock.Periods(last, period) }
		b.pulses, b.idle = begins(pulseEvery), true
		generation := e.generation.Load()
		b.generation, b.newGeneration = generation, generation != b.generation
		for _, r := range e.replicas() {
			if asleep := r.sleepsThrough(&b); !asleep {
				b.idle = false
				r.drive(func() { r.onBeat(&b) })
			}
		}
		b.send(e.network)
		if begins(keepAliveEvery) {
			e.network.keep(e.partners())
		}
	}
}

// awaitBeat waits for the next beat. It returns for how much longer than usual it has chosen to wait.
func (e *Engine) awaitBeat(ctx context.Context, last *beat, ticker *time.Ticker) (leftOut time.Duration) {
	if !last.idle {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		return 0
	}
	ticker.Stop()
	defer ticker.Reset(beatEvery)
	wait := clock.UntilNext(clock.Grid)
	pauseFor(ctx, wait, e.stirred)
	return max(wait-beatEvery, 0)
}

// partners returns the nodes with which this one shares a shard.
func (e *Engine) partners() map[string]bool {
	urls := map[string]bool{}
	for _, k := range *e.supervisors.Load() {
		members := k.members()
		if members.At(e.self.URL) == 0 {
			continue
		}
		for _, list := range []map[uint64]string{members.Voters, members.Learners} {
			for _, url := range list {
				urls[url] = true
			}
		}
	}
	delete(urls, e.self.URL)
	return urls
}

func (r *replica) onBeat(b *beat) {
	if len(r.toApply) > 0 {
		wake(r.committed)
	}
	leader, term := r.follows()
	if leader == r.id {
		r.beatAsLeader(b, term)
		return
	}
	if asleep := r.agreesToSleep(b, leader, term); asleep {
		return
	}
	if leader != 0 && b.count%beatsPerAnswer == 0 {
		r.addHeartbeat(b, heartbeat{to: leader, term: term})
	}
	if b.late {
		r.detector.postpone(b.now.Add(ownPause))
	}
	r.standIfDue(b.now)
}

func (r *replica) addHeartbeat(b *beat, p heartbeat) {
	p.shard = r.k.shard
	p.from = r.id
	if url := r.urlOf(p.to); url != "" {
		f := b.frameFor(url)
		*f = frame{heartbeats: p.append(f.heartbeats), due: true, leads: f.leads || p.fromLeader}
	}
}

func (r *replica) beatAsLeader(b *beat, term uint64) {
	r.detector.leads(b.now, term)
	r.tendSpare(b.now)
	if b.late {
		// The answers may be waiting to be read. Only the pause is forgiven, or a leader that is both
		// starved and cut off would never step down.
		r.hadQuorum = r.hadQuorum.Add(min(b.lost, b.now.Sub(r.hadQuorum)))
	}
	sleepy, allAgree := r.offersSleep()
	if allAgree {
		r.beginNap(b, true)
		return
	}
	commit := r.node.BasicStatus().GetCommit()
	halfTimeout := r.k.e.quorumTimeout() / 2
	voters := 0
	heard := 0
	r.node.WithProgress(func(id uint64, kind raft.ProgressType, p tracker.Progress) {
		if id != r.id {
			r.addHeartbeat(b, heartbeat{to: id, term: term, fromLeader: true, sleepy: sleepy, commit: min(commit, p.Match)})
		}
		if kind == raft.ProgressTypeLearner {
			return
		}
		voters++
		if id == r.id || r.progress(id).silence() < halfTimeout {
			heard++
		}
	})
	if heard > voters/2 {
		r.hadQuorum = b.now
	}
	if !b.late {
		r.checkHandover(b.now)
	}
	if b.now.Sub(r.hadQuorum) > halfTimeout {
		r.stepDown()
	}
}

// stepDown makes Raft give up the lead. The first check clears its record of which followers are
// active, so the second finds no quorum.
func (r *replica) stepDown() {
	r.stepOwn(pb.MsgCheckQuorum)
	r.stepOwn(pb.MsgCheckQuorum)
}

func (r *replica) stepOwn(kind pb.MessageType) {
	_ = r.node.Step(&pb.Message{Type: &kind, From: new(raft.LocalAppendThread)}) // Raft accepts any type of message from this sender
}

// receiveHeartbeat is also given the pulse with which the frame began.
func (r *replica) receiveHeartbeat(p heartbeat, from *pulse) {
	if p.to != r.id || cluster.Group(p.term) != r.group {
		return
	}
	if p.fromLeader {
		r.detector.heard(time.Now(), p.from, p.term)
		if p.sleepy {
			r.detector.countOn(from, p.term)
		}
	}
	r.drive(func() {
		leader, term := r.follows()
		switch {
		case p.fromLeader:
			if p.term >= term {
				r.heardLeader.Store(true)
			}
			if leader != p.from || term != p.term || p.commit > r.commit {
				r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &p.from, To: &p.to, Term: &p.term, Commit: &p.commit})
			}
			if leader == p.from && term == p.term {
				r.hearSleepiness(p, from)
			}
		case leader == r.id && term == p.term:
			r.hearSleepiness(p, from)
			r.progress(p.from).answered.Store(new(time.Now()))
			r.resend(p.from)
		}
	})
}

// resend has Raft try again with a follower that is reachable and lacks entries, in case a message
// was lost.
func (r *replica) resend(follower uint64) {
	if r.spare.held.GetTo() == follower {
		return
	}
	last, _ := r.log.LastIndex() // it cannot fail
	lacks := false
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == follower {
			lacks = p.Match < last || p.State == tracker.StateProbe
		}
	})
	if lacks {
		_, term := r.follows()
		r.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(follower), To: new(r.id), Term: new(term)})
	}
}

// standIfDue asks for pre-votes if the detector says so.
func (r *replica) standIfDue(now time.Time) {
	_, term := r.follows()
	overdue, leader := r.detector.overdue(now)
	wait := handicap
	if leader == 0 {
		wait = firstHandicap
	}
	if overdue >= 0 && overdue < wait && r.k.members().FirstToStand(r.k.shard, leader) != r.id {
		return
	}
	if r.detector.untilStanding(now, term) > 0 {
		return
	}
	// An election that waits for this replica's own disk is not over.
	if !slices.ContainsFunc(r.held, func(h heldMessages) bool { return !h.since.IsZero() }) {
		r.stand()
	}
}

// stand starts an election. It is the only way to one, apart from a handover. A replica that is
// below its floor must not stand. Dropping its messages would not be enough, because if it is the
// only voter of an outdated member list, it needs no message to win.
func (r *replica) stand() {
	if r.letsOthersStand() {
		return
	}
	status := r.log.Status()
	if !status.Learner && !status.BelowFloor && r.k.e.wal.WriteTakes() < r.k.e.tuning.diskTimeout {
		_ = r.node.Campaign() // it cannot fail
	}
}

func (r *replica) leaderHungUp(leader uint64) {
	r.detector.hangUp(leader)
	r.drive(func() {
		r.stir()
		r.standIfDue(time.Now())
	})
}
