package raft

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// A leader gives a sign of life at least every 60 ms, even while it waits for its disk
// (package wire). journal/failure-detector.md has the reasons for these values.
const (
	// A follower suspects its leader after twice the longest silence that has lately
	// ended well, within these bounds. So a busy machine gets more time.
	shortestSilence = 300 * time.Millisecond
	longestSilence  = 600 * time.Millisecond
	silenceMemory   = 30 * time.Second

	// It stands within this long of that, so that two followers seldom do at once.
	standJitter = 15 * time.Millisecond
	// A pre-vote is repeated after this long, and then less and less often.
	firstPreVoteRetry = 75 * time.Millisecond
	// An election gets between this long and twice as long, for two syncs and a round trip.
	electionPatience = 300 * time.Millisecond
	// A timer that is this late shows that this process stood still, and not the leader.
	// The messages that came meanwhile then get as long to be read.
	ownPause = 30 * time.Millisecond
)

// A detector decides when a follower asks for pre-votes. Dragonboat's own clock
// would have to tick five times as often to be as quick, and could not adapt. It
// stays as a fallback. A mistake here costs little, because a leader is deposed only
// if a majority suspects it.
type detector struct {
	changed chan struct{} // wakes watchLeader

	mu           sync.Mutex
	leader, term uint64
	lastSign     time.Time
	hungUp       bool // the leader has been found to have stopped since then
	longestGap   time.Duration
	longestGapAt time.Time

	notBefore time.Time
	retry     time.Duration
	ownTerm   uint64
}

func newDetector(now time.Time, term uint64) *detector {
	return &detector{changed: make(chan struct{}, 1), lastSign: now, retry: firstPreVoteRetry, ownTerm: term}
}

// heard notes a sign of life from a leader.
func (d *detector) heard(now time.Time, leader, term uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if term < max(d.term, d.ownTerm) {
		return
	}
	// A much longer gap was an outage, and says nothing of how busy the machines are.
	gap := now.Sub(d.lastSign)
	usual := term == d.term && !d.hungUp && gap < 2*longestSilence
	if usual && (gap > d.longestGap || now.Sub(d.longestGapAt) > silenceMemory) {
		d.longestGap = gap
		d.longestGapAt = now
	}
	d.leader = leader
	d.term = term
	d.lastSign = now
	d.hungUp = false
	d.notBefore = time.Time{}
	d.retry = firstPreVoteRetry
}

// hangUp notes that a replica has ended its connection and refuses another.
func (d *detector) hangUp(replica uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if replica == d.leader && replica != 0 {
		d.hungUp = true
		wake(d.changed)
	}
}

func (d *detector) timeout() time.Duration {
	if d.hungUp {
		return 0
	}
	return min(max(2*d.longestGap, shortestSilence), longestSilence)
}

// suspects reports whether the replica would let another stand. It does so a little
// before it would stand itself, since their last signs did not come at the same moment.
func (d *detector) suspects(now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return now.Sub(d.lastSign) >= d.timeout()*4/5
}

// postpone keeps the replica from standing before a time.
func (d *detector) postpone(until time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if until.After(d.notBefore) {
		d.notBefore = until
	}
}

// untilStanding returns how long to wait, or 0 if the replica should stand now.
func (d *detector) untilStanding(now time.Time, ownTerm uint64) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if ownTerm > max(d.ownTerm, d.term) { // an election is under way
		d.notBefore = now.Add(electionPatience + rand.N(electionPatience))
	}
	d.ownTerm = ownTerm
	wait := max(d.lastSign.Add(d.timeout()).Sub(now), d.notBefore.Sub(now))
	if wait > 0 {
		return min(wait, shortestSilence)
	}
	d.notBefore = now.Add(d.retry)
	d.retry = min(2*d.retry, electionPatience)
	return 0
}

// connectionEnded saves the wait for a timeout when the leader's process has died. It
// calls back first, because a proxy or a firewall can end connections too.
func (r *replica) connectionEnded(from uint64) {
	if leader, _ := r.follows(); leader == from && r.transport.Refuses(r.k.members().Voters[from]) {
		r.detector.hangUp(from)
	}
}

// watchLeader has the replica stand for election whenever the detector says so.
func (r *replica) watchLeader(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	due := time.Now()
	for {
		select {
		case <-timer.C:
		case <-r.detector.changed:
			time.Sleep(rand.N(standJitter))
		case <-ctx.Done():
			return
		}
		now := time.Now()
		if now.Sub(due) > ownPause {
			r.detector.postpone(now.Add(ownPause))
		}
		wait := shortestSilence
		status := r.log.Status()
		if id, term := r.follows(); id == r.id {
			r.detector.postpone(now.Add(electionPatience))
			r.detector.untilStanding(now, term)
		} else if !status.Learner && !status.BelowFloor {
			wait = r.detector.untilStanding(now, status.Term)
		}
		if wait == 0 {
			r.transport.Tick(r.k.group(), r.id, 2*electionTicks, uint64(now.Sub(r.started)/raftTick))
		}
		wait += rand.N(standJitter)
		due = now.Add(wait)
		timer.Reset(wait)
	}
}
