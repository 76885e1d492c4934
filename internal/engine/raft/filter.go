package raft

import (
	"math"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/base/delay"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// allow decides whether to let a message in or out. It runs under the replica's lock. Raft
// tolerates lost messages, so dropping one is always safe.
//
// Five of its rules are for safety. It drops everything once the pass is void. It drops the messages of other groups (G1), and takes no entries
// until the replica has compared its past with the leader's (G7). It enforces the floor: the replica neither receives nor sends a
// request for votes for a log that may lack what the replica once acknowledged. And it sends
// nothing to a removed replica, which PollVoters relies on. The other rules only save time or space
// (journal/failover.md, journal/failure-detector.md).
func (r *replica) allow(m *pb.Message) bool {
	if r.k.lapsed() {
		return false
	}
	incoming := m.GetTo() == r.id
	if !incoming && r.k.members().Removed(m.GetTo()) {
		return false
	}
	if incoming && cluster.Group(m.GetTerm()) != r.group {
		return false
	}
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		return r.allowCandidate(m, incoming)
	case pb.MsgTimeoutNow:
		return !incoming || !r.log.Status().BelowFloor
	case pb.MsgApp:
		entries := m.GetEntries()
		if incoming {
			r.detector.heard(time.Now(), m.GetFrom(), m.GetTerm())
			r.leaderCommit.Store(m.GetCommit())
			if !r.mayFollow() {
				return false
			}
			return len(entries) == 0 || !r.backlog.full.Load()
		}
		if len(entries) > 0 {
			r.progress(m.GetTo()).acks.Start(entries[len(entries)-1].GetIndex(), time.Now())
		}
	case pb.MsgAppResp:
		if incoming && !m.GetReject() && m.GetIndex() > 0 {
			now := time.Now()
			p := r.progress(m.GetFrom())
			p.answered.Store(&now)
			p.acked.Store(m.GetIndex())
			p.acks.Done(m.GetIndex(), now)
			r.noteAck(m.GetFrom(), m.GetIndex())
		}
	case pb.MsgHeartbeatResp:
		return false // the next heartbeat says the same
	}
	return true
}

// allowCandidate sees each request for a vote or a pre-vote.
func (r *replica) allowCandidate(m *pb.Message, incoming bool) bool {
	c := candidacy{m.GetFrom(), cluster.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}, time.Now()}
	if c.log.Before(r.log.Floor()) {
		return false
	}
	if m.GetType() == pb.MsgVote {
		return true // a majority suspects the leader, or it is handing over
	}
	if !incoming {
		r.stood = &c
		return true
	}
	leader, _ := r.follows()
	if leader == c.id {
		return true // it has stepped down
	}
	if leader == r.id || !r.detector.suspects(c.at) {
		return false
	}
	if r.stood.beats(c) || c.log.Before(r.log.Status().Log) {
		// Stand again ourselves. The rival now suspects the leader, so it may grant a pre-vote that
		// it refused before.
		r.stand()
		return !r.stood.beats(c)
	}
	r.detector.postpone(c.at.Add(firstPreVoteRetry))
	return true
}

// A progress is what a leader last heard from a follower.
type progress struct {
	answered atomic.Pointer[time.Time]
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

// A candidacy is one replica's request for pre-votes.
type candidacy struct {
	id  uint64
	log cluster.Position
	at  time.Time
}

// Two candidacies that are less than tieWindow apart count as simultaneous. It is well short of an
// election timeout, so that a replica which cannot win soon lets a rival through.
const tieWindow = 100 * time.Millisecond

// beats breaks a tie between two replicas that ask for pre-votes at the same time. Without it, each
// would grant the other's pre-vote and then vote for itself, which costs another timeout.
func (c *candidacy) beats(rival candidacy) bool {
	return c != nil && rival.at.Sub(c.at) < tieWindow && (rival.log.Before(c.log) || rival.log == c.log && c.id < rival.id)
}
