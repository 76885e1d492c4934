package raft

import (
	"math"
	"sync/atomic"
	"time"

	pb "github.com/lni/dragonboat/v4/raftpb"

	"github.com/tidemark/tidemark/internal/cluster"
	"github.com/tidemark/tidemark/internal/delay"
	"github.com/tidemark/tidemark/internal/engine/raft/wire"
)

// allow sees each message, in or out. Raft expects to lose any, so dropping one
// is always safe.
//
// It enforces the floor: the replica neither hears nor sends a request for
// votes on behalf of a log that may lack what it once acknowledged. It also sends
// nothing to a removed replica, which a muster counts on. The rest only saves
// time or space (journal/failover.md, journal/failure-detector.md).
func (r *replica) allow(m *pb.Message) bool {
	if m.To != r.id && r.k.members().Removed(m.To) {
		return false
	}
	switch m.Type {
	case pb.RequestVote, pb.RequestPreVote:
		return r.allowCandidate(m)
	case pb.Propose:
		return false // a deposed arbiter's Begin would end its successor's epoch
	case wire.Pulse:
		r.noteLeader(m)
		return m.From == r.id // Dragonboat has no use for it
	case pb.Replicate:
		r.noteLeader(m)
		r.leaderCommit.Store(m.Commit)
		if m.From == r.id && len(m.Entries) > 0 {
			r.progress(m.To).acks.Start(m.Entries[len(m.Entries)-1].Index, time.Now())
		}
		return m.From == r.id || len(m.Entries) == 0 || !r.backlog.full.Load()
	case pb.Heartbeat:
		r.noteLeader(m)
		r.heardLeader.Store(true)
	case pb.ReplicateResp:
		if m.To == r.id && !m.Reject && m.LogIndex > 0 {
			p := r.progress(m.From)
			p.acked.Store(m.LogIndex)
			p.acks.Done(m.LogIndex, time.Now())
		}
	case pb.HeartbeatResp:
		// A follower that was away answers seconds of heartbeats at once, and for
		// each answer the leader would read it the same part of the log again.
		if m.To == r.id {
			p := r.progress(m.From)
			if p.silence() < raftTick/4 {
				return false
			}
			p.answered.Store(new(time.Now()))
		}
	}
	return true
}

func (r *replica) noteLeader(m *pb.Message) {
	if m.To == r.id {
		r.detector.heard(time.Now(), m.From, m.Term)
	}
}

// allowCandidate sees each request for a vote or a pre-vote.
func (r *replica) allowCandidate(m *pb.Message) bool {
	c := candidacy{m.From, cluster.Position{Term: m.LogTerm, Index: m.LogIndex}, time.Now()}
	if c.log.Before(r.log.Floor()) {
		return false
	}
	if m.From == r.id {
		if m.Type == pb.RequestPreVote {
			r.stood.Store(new(c))
		}
		return true
	}
	if m.Type == pb.RequestPreVote && r.stood.Load().beats(c) {
		return false
	}
	if leader, _ := r.follows(); leader == r.id || !r.detector.suspects(c.at) {
		return true // and Dragonboat ignores it while it has a leader
	}
	// Dragonboat would stay loyal to the silent leader for its own, longer timeout.
	// It makes an exception for a candidate that names itself here.
	m.Hint = m.From
	if !c.log.Before(r.log.Status().Log) {
		r.detector.postpone(c.at.Add(firstPreVoteRetry))
	}
	return true
}

// A progress is what a leader last heard from a follower. Dragonboat knows it
// too, but does not tell.
type progress struct {
	answered atomic.Pointer[time.Time] // a heartbeat
	acked    atomic.Uint64
	acks     delay.Stopwatch
}

func (r *replica) progress(id uint64) *progress {
	p, found := r.followers.Load(id)
	if !found {
		p, _ = r.followers.LoadOrStore(id, new(progress))
	}
	return p.(*progress)
}

func (p *progress) silence() time.Duration {
	if at := p.answered.Load(); at != nil {
		return time.Since(*at)
	}
	return math.MaxInt64
}

// A candidacy is a replica's asking whether it could win an election.
type candidacy struct {
	id  uint64
	log cluster.Position
	at  time.Time
}

// crossing is well short of an election timeout, so that a replica which cannot
// win mostly lets a rival through.
const crossing = 100 * time.Millisecond

// beats breaks a tie between two that ask at once. Each would say yes to the
// other and then vote for itself, which costs another timeout.
func (c *candidacy) beats(rival candidacy) bool {
	return c != nil && rival.at.Sub(c.at) < crossing && (rival.log.Before(c.log) || rival.log == c.log && c.id < rival.id)
}
