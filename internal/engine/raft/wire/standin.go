package wire

import (
	"context"
	"sync"
	"time"

	"github.com/lni/dragonboat/v4/raftio"
	pb "github.com/lni/dragonboat/v4/raftpb"
)

// A Pulse tells a follower that its leader is alive. It is cheaper than a heartbeat,
// because it is not answered and Dragonboat never sees it.
const Pulse = pb.Ping

const (
	// A leader's link that has been quiet for half of pulseEvery gets a pulse.
	pulseEvery = 40 * time.Millisecond
	// A replica that has missed a heartbeat, or its answer, counts as busy.
	busyAfter = 4 * pulseEvery
	// After this long it counts as hung, and is left to be replaced.
	standInFor = 650 * time.Millisecond
)

// processStart lets all links wake at the same moments, which costs less than one by one.
var processStart = time.Now()

func untilNext(period time.Duration) time.Duration {
	return period - time.Since(processStart).Abs()%period
}

// A standIn is a link that speaks for a replica while that is busy. Dragonboat
// sends nothing while it syncs its log, so a slow disk looks like a dead machine.
// With a stand-in, the election timeout need only cover the network and the
// process (journal/failover.md). It also fills the time between a leader's
// heartbeats with pulses.
//
// What it sends promises nothing: a pulse, a heartbeat that commits no entry, or an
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
		timer := time.NewTimer(pulseEvery)
		defer timer.Stop()
		for {
			select {
			case <-timer.C:
				timer.Reset(untilNext(s.speak(leader())))
			case <-ctx.Done():
				return
			}
		}
	}()
	return s
}

// speak gives a sign of life if one is due, and returns how often to look.
func (s *standIn) speak(leader, term uint64) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	asLeader := s.sign.Type == pb.Heartbeat && s.sign.From == leader
	asFollower := s.sign.Type == pb.ReplicateResp && s.sign.To == leader
	silence := time.Since(s.spoke)
	switch {
	case s.sign.Term != term || silence >= standInFor:
	case silence > busyAfter && (asLeader || asFollower):
		s.send(s.sign)
	case silence > pulseEvery/2 && asLeader:
		pulse := s.sign
		pulse.Type = Pulse
		s.send(pulse)
	}
	if asLeader {
		return pulseEvery
	}
	return busyAfter
}

func (s *standIn) send(m pb.Message) {
	s.batch.Requests = []pb.Message{m}
	_ = s.link.SendMessageBatch(s.batch) // a link never fails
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
