package raft

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A commit needs the leader and one of its two followers. So only the quicker follower gets each entry at once. The other
// is the spare, and gets many in one message, for one sync and one answer. Holding a message back is no more than
// a slow network does, so it cannot harm safety. journal/cells.md has the measurements.
const (
	// Both followers get an entry at least this often, and the first to acknowledge it is the quicker.
	raceEvery = 100 * time.Millisecond
	// There is a spare only while the shard has made about this many commits a second, over rateMemory. A quieter one would save little.
	busyCommits = 80
	rateMemory  = 2 * time.Second
	// The spare gets all that it lacks once a commit has taken lateFactor times as long as it does with both, and at least leastLate.
	lateFactor = 2
	leastLate  = 2 * time.Millisecond
	// After a late commit, there is no spare for this many times as long as it has waited.
	distrustFactor = 16
	// A message to the spare has about this many bytes at most.
	mostHeldBytes = 256 << 10
)

// spare is a leader's part in that. The replica's lock guards it.
type spare struct {
	id        uint64 // 0 while there is none
	held      *pb.Message
	heldBytes int

	race    uint64 // the index for which the followers race, or 0
	raced   time.Time
	commits int     // since then
	rate    float64 // of commits, a second

	newest uint64 // the last entry that was sent
	sent   time.Time

	// One entry at a time is timed until it is committed. Later ones do not begin the time again, or they would hide its lateness.
	timed     uint64
	began     time.Time
	usual     time.Duration // for an entry that both followers have got
	late      *time.Timer
	notBefore time.Time
}

// sendOrHold sends a message, unless it has new entries for the spare.
func (r *replica) sendOrHold(m *pb.Message) {
	s := &r.spare
	entries := m.GetEntries()
	if m.GetType() != pb.MsgApp || len(entries) == 0 {
		if m.GetTo() == s.id {
			r.sendHeld()
		}
		r.sendNow(m)
		return
	}
	now, last := time.Now(), entries[len(entries)-1].GetIndex()
	if last > s.newest {
		s.newest, s.sent = last, now
		if s.timed <= r.commit {
			s.timed, s.began = last, now
		}
		s.commits++
		if now.Sub(s.raced) >= raceEvery && now.After(s.notBefore) {
			s.beginRace(last, now)
		}
	}
	if m.GetTo() != s.id {
		r.sendNow(m)
		return
	}
	r.hold(m)
	isNewest := last == s.newest && last > r.commit
	if !isNewest || s.race != 0 || s.heldBytes >= mostHeldBytes {
		r.sendHeld()
		return
	}
	r.watchLateness()
}

func (r *replica) watchLateness() {
	s := &r.spare
	left := s.patience() - time.Since(s.began)
	if s.late == nil {
		s.late = time.AfterFunc(left, func() { r.drive(r.checkLateness) })
	} else {
		s.late.Reset(left)
	}
}

func (s *spare) beginRace(index uint64, now time.Time) {
	passed := now.Sub(s.raced).Seconds()
	span := max(passed, rateMemory.Seconds())
	s.rate = (s.rate*(span-passed) + float64(s.commits)) / span
	s.race, s.raced, s.commits = index, now, 0
}

func (s *spare) patience() time.Duration { return max(lateFactor*s.usual, leastLate) }

// hold adds a message to the one that is held, if it continues that.
func (r *replica) hold(m *pb.Message) {
	s := &r.spare
	continues := s.held.GetTerm() == m.GetTerm() && s.held.GetIndex()+uint64(len(s.held.GetEntries())) == m.GetIndex()
	if !continues {
		r.sendHeld()
		s.held = &pb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term, LogTerm: m.LogTerm, Index: m.Index}
	}
	s.held.Commit = m.Commit
	s.held.Entries = append(s.held.Entries, m.GetEntries()...)
	for _, entry := range m.GetEntries() {
		s.heldBytes += len(entry.GetData())
	}
}

func (r *replica) sendHeld() {
	if held := r.spare.held; held != nil {
		r.spare.held, r.spare.heldBytes = nil, 0
		r.sendNow(held)
	}
}

// useBothFollowers sends the spare all that it lacks. There is then none until a race that begins after the given time.
func (r *replica) useBothFollowers(notBefore time.Time) {
	r.sendHeld()
	r.spare.id, r.spare.race, r.spare.notBefore = 0, 0, notBefore
}

func (r *replica) checkLateness() {
	s := &r.spare
	if waited := time.Since(s.began); s.held != nil && s.timed > r.commit && waited >= s.patience() {
		r.useBothFollowers(time.Now().Add(distrustFactor * waited))
	}
}

// noteAck takes a follower's acknowledgement of an index.
func (r *replica) noteAck(from, index uint64) {
	s := &r.spare
	voters := r.k.members().Voters
	if s.race == 0 || index < s.race || voters[from] == "" {
		return
	}
	r.useBothFollowers(s.notBefore)
	if len(voters) != 3 || s.rate < busyCommits || r.handover != nil {
		return
	}
	for id := range voters {
		if id != from && id != r.id {
			s.id = id
		}
	}
}

// noteCommit follows each change of the commit index.
func (r *replica) noteCommit() {
	s := &r.spare
	if s.began.IsZero() || r.commit < s.timed {
		return
	}
	const averageOver = 8
	if s.held == nil {
		s.usual += (min(time.Since(s.began), 2*s.patience()) - s.usual) / averageOver
	}
	s.began = time.Time{}
	if s.late != nil {
		s.late.Stop()
	}
	if s.newest > r.commit {
		s.timed, s.began = s.newest, s.sent
		if s.held != nil {
			r.watchLateness()
		}
	}
}

// tendSpare is called at each of a leader's beats. It sends the last entries before a pause.
func (r *replica) tendSpare(now time.Time) {
	if now.Sub(r.spare.raced) >= raceEvery+beatEvery {
		r.sendHeld()
	}
}
