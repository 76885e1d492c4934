package wire

import (
	"context"
	"sync"
	"time"

	"github.com/lni/dragonboat/v4/raftio"
	pb "github.com/lni/dragonboat/v4/raftpb"
)

const (
	standInEvery = 50 * time.Millisecond
	// After this long the replica counts as hung, and is left to be replaced.
	standInFor = 500 * time.Millisecond
)

// A standIn is a link that speaks for a replica while that is busy. Dragonboat
// sends nothing while it syncs its log, so a slow disk looks like a dead machine.
// With a stand-in, the election timeout need only cover the network and the
// process (journal/failover.md).
//
// What it sends promises nothing: a heartbeat that commits no entry, or an
// answer that acknowledges none.
type standIn struct {
	stop context.CancelFunc

	mu    sync.Mutex
	link  raftio.IConnection
	batch pb.MessageBatch // the last one, without its messages
	sign  pb.Message      // of life
	spoke time.Time       // when the replica itself last gave one
}

// newStandIn wraps a link. leader returns whom the replica takes for the leader.
func newStandIn(ctx context.Context, link raftio.IConnection, leader func() (id, term uint64)) *standIn {
	s := &standIn{link: link}
	ctx, s.stop = context.WithCancel(ctx)
	go func() {
		ticker := time.NewTicker(standInEvery)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				s.speak(leader())
			case <-ctx.Done():
				return
			}
		}
	}()
	return s
}

func (s *standIn) speak(leader, term uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	asLeader, asFollower := s.sign.Type == pb.Heartbeat && s.sign.From == leader, s.sign.Type == pb.ReplicateResp && s.sign.To == leader
	if silence := time.Since(s.spoke); silence > 3*standInEvery/2 && silence < standInFor && s.sign.Term == term && (asLeader || asFollower) {
		s.batch.Requests = []pb.Message{s.sign}
		_ = s.link.SendMessageBatch(s.batch) // a link never fails
	}
}

func (s *standIn) SendMessageBatch(batch pb.MessageBatch) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range batch.Requests {
		m := &batch.Requests[i]
		kind := pb.Heartbeat
		if m.Type == pb.HeartbeatResp || m.Type == pb.ReplicateResp {
			kind = pb.ReplicateResp
		} else if m.Type != pb.Heartbeat && m.Type != pb.Replicate {
			continue
		}
		s.sign, s.spoke = pb.Message{Type: kind, ShardID: m.ShardID, From: m.From, To: m.To, Term: m.Term}, time.Now()
	}
	s.batch = batch
	s.batch.Requests = nil
	return s.link.SendMessageBatch(batch)
}

func (s *standIn) Close() {
	s.stop()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spoke = time.Time{}
	s.link.Close()
}
