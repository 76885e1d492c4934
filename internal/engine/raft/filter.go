package raft

import (
	"math"
	"sync/atomic"
	"time"

	pb "github.com/lni/dragonboat/v4/raftpb"

	"github.com/tidemark/tidemark/internal/cluster"
)

// allow sees each message, in or out. Raft expects to lose any, so dropping one
// is always safe.
//
// It enforces the floor: the replica neither hears nor sends a request for
// votes on behalf of a log that may lack what it once acknowledged. It also sends
// nothing to a removed replica, which a muster counts on. The rest only saves
// time (journal/failover.md).
func (r *replica) allow(m *pb.Message) bool {
	if m.To != r.id && r.k.members().Removed(m.To) {
		return false
	}
	switch m.Type {
	case pb.RequestVote, pb.RequestPreVote:
		c := candidacy{m.From, cluster.Position{Term: m.LogTerm, Index: m.LogIndex}, time.Now()}
		if c.log.Before(r.log.Floor()) {
			return false
		}
		if m.Type == pb.RequestPreVote && m.From == r.id {
			r.stood.Store(new(c))
		} else if m.Type == pb.RequestPreVote {
			return !r.stood.Load().beats(c)
		}
	case pb.Propose:
		return false // a deposed arbiter's Begin would end its successor's epoch
	case pb.Replicate:
		r.leaderCommit.Store(m.Commit)
	case pb.Heartbeat:
		r.heardLeader.Store(true)
	case pb.ReplicateResp:
		if m.To == r.id && !m.Reject && m.LogIndex > 0 {
			r.progress(m.From).acked.Store(m.LogIndex)
		}
	case pb.HeartbeatResp:
		// A follower that was away answers seconds of heartbeats at once, and for
		// each answer the leader would read it the same part of the log again.
		if m.To == r.id {
			p := r.progress(m.From)
			if p.silence() < raftTickMillis*time.Millisecond {
				return false
			}
			p.answered.Store(new(time.Now()))
		}
	}
	return true
}

// A progress is what a leader last heard from a follower. Dragonboat knows it
// too, but does not tell.
type progress struct {
	answered atomic.Pointer[time.Time] // a heartbeat
	acked    atomic.Uint64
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
