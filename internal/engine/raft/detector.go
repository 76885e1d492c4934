package raft

import (
	"math/rand/v2"
	"sync"
	"time"
)

// A leader sends a heartbeat at every beat of its node's timer, even if its disk hangs.
// journal/failure-detector.md has the reasons for these values.
const (
	// A follower suspects its leader after twice the longest recent gap between two of its
	// heartbeats, within these bounds. So a busy machine gets more time.
	shortestSilence = 150 * time.Millisecond
	longestSilence  = 600 * time.Millisecond
	silenceMemory   = 30 * time.Second

	// All voters but one wait this much longer, so that the shards of a dead node go to
	// several others. After a start they wait longer still, since they start at different times.
	handicap      = 45 * time.Millisecond
	firstHandicap = 200 * time.Millisecond

	// A pre-vote is repeated after this long, and then less and less often.
	firstPreVoteRetry = 75 * time.Millisecond
	// An election is given between this long and twice as long, which is enough for two syncs and a
	// round trip. From the third election in a row, each gets twice as long as the one before.
	// Otherwise slow disks would never finish one.
	electionTimeout = 300 * time.Millisecond
	mostDoublings   = 4
	// If the timer fires this late, it was this process that was paused, and not the leader. The
	// replica then allows the same time again to read the messages that arrived meanwhile.
	ownPause = 30 * time.Millisecond
)

// silenceBounds limit how long a follower waits for a silent leader.
type silenceBounds struct {
	shortest, longest time.Duration
	// steady overrides both once a leader is known, so it delays no first election. Only tests set it.
	steady time.Duration
}

// gaps remembers the longest recent time between two signs of life.
type gaps struct {
	longest time.Duration
	at      time.Time
}

func (g *gaps) note(now time.Time, gap time.Duration, bounds silenceBounds) {
	if gap >= 2*bounds.longest {
		return // That was an outage, and says nothing of how busy the machines are.
	}
	if gap > g.longest || now.Sub(g.at) > silenceMemory {
		*g = gaps{gap, now}
	}
}

// A detector decides when a follower asks for pre-votes. Raft's own clock would have to
// tick for every shard, and could not adapt. A mistake here costs little, because a
// leader is deposed only if a majority suspects it.
type detector struct {
	bounds silenceBounds
	jitter *jitter

	mu           sync.Mutex
	leader, term uint64
	lastSign     time.Time
	hungUp       bool // the leader's process has been found to have stopped since lastSign
	gaps         gaps
	pulse        *pulse // stands in for the heartbeats of a leader that may sleep, or is nil

	notBefore time.Time
	retry     time.Duration
	ownTerm   uint64
	elections int // since the last election that had a winner
}

func newDetector(now time.Time, term uint64, bounds silenceBounds, jitter *jitter) *detector {
	return &detector{bounds: bounds, jitter: jitter, lastSign: now, retry: firstPreVoteRetry, ownTerm: term}
}

// heard notes a sign of life from a leader.
func (d *detector) heard(now time.Time, leader, term uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if term < max(d.term, d.ownTerm) {
		return
	}
	if term == d.term && !d.hungUp && d.pulse == nil {
		d.gaps.note(now, now.Sub(d.lastSign), d.bounds)
	}
	d.pulse = nil
	d.leader = leader
	d.term = term
	d.lastSign = now
	d.hungUp = false
	d.notBefore = time.Time{}
	d.retry = firstPreVoteRetry
	d.elections = 0
}

// countOn takes a pulse for the leader's sign of life, until the leader itself is heard again.
func (d *detector) countOn(p *pulse, term uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if term == d.term {
		d.pulse = p
	}
}

// leads records that this replica is the leader. After it steps down, it then gives the others time
// to elect a new one.
func (d *detector) leads(now time.Time, term uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ownTerm = term
	d.notBefore = now.Add(electionTimeout)
	d.elections = 0
}

// hangUp records that a replica's node has closed its connection and refuses a new one.
func (d *detector) hangUp(replica uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if replica == d.leader && replica != 0 {
		d.hungUp = true
	}
}

// silence returns for how long the leader has been silent, and for how long it may be.
func (d *detector) silence(now time.Time) (silent, timeout time.Duration) {
	silent, longestGap := now.Sub(d.lastSign), d.gaps.longest
	if d.pulse != nil && d.term >= d.ownTerm {
		overdue, longest := d.pulse.overdue(now)
		if d.hungUp {
			overdue += pulseEvery // No pulse is on its way.
		}
		silent, longestGap = min(silent, overdue), longest+beatEvery
	}
	if d.hungUp {
		return silent, 0
	}
	timeout = max(min(2*longestGap, d.bounds.longest), d.bounds.shortest, d.jitter.allowance())
	if d.leader != 0 {
		timeout = max(timeout, d.bounds.steady)
	}
	return silent, timeout
}

// suspects reports whether the replica would grant another's pre-vote. It does so a little before
// it would stand itself, since the two did not get the leader's last heartbeat at the same moment.
func (d *detector) suspects(now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	silent, timeout := d.silence(now)
	return silent >= timeout*4/5
}

// overdue returns how far past its timeout the leader's silence is, and the leader's ID, or 0 if
// there is none.
func (d *detector) overdue(now time.Time) (by time.Duration, leader uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	silent, timeout := d.silence(now)
	return silent - timeout, d.leader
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
		d.elections++
		timeout := electionTimeout << min(max(d.elections-2, 0), mostDoublings)
		d.notBefore = now.Add(timeout + rand.N(timeout))
	}
	d.ownTerm = ownTerm
	silent, timeout := d.silence(now)
	wait := max(timeout-silent, d.notBefore.Sub(now))
	if wait > 0 {
		return min(wait, shortestSilence)
	}
	d.notBefore = now.Add(d.retry)
	d.retry = min(2*d.retry, electionTimeout)
	return 0
}
