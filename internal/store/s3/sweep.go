package s3

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/store/pace"
)

// A distant store needs a connection for each HEAD, and a goroutine for each would cost more than its packets.

const (
	// MaxSweep is the most keys that one Sweep should have.
	MaxSweep = 64
	// lateGrace is how long a sweep that has run out of time still tries each connection, whose reply may have come long ago.
	lateGrace = 100 * time.Microsecond
)

// A Sweep is Glance for a store that is too distant for runs. It sends each HEAD on an idle connection of its own.
// One goroutine can begin a sweep of each bucket, and then read all their replies.
type Sweep struct {
	client          *Client
	conns           []*glanceConn
	class           pace.Class
	began, deadline time.Time
}

// BeginSweep returns nil, having sent nothing, if there are too few idle connections. Otherwise the caller must call End.
func BeginSweep(ctx context.Context, bucket Bucket, keys []string, patience time.Duration) *Sweep {
	s, isClient := bucket.(*Client)
	if !isClient {
		return nil
	}
	signer, err := s.signer()
	if err != nil {
		return nil
	}
	conns := s.glances.takeIdle(len(keys))
	if conns == nil {
		return nil
	}
	admitted := s.Budget().Admit(ctx, len(keys)) == nil
	began := time.Now()
	for i, conn := range conns {
		conn.requests = s.appendHeads(conn.requests[:0], signer, keys[i:i+1])
		// A request this small never fills an idle connection. If the write fails, so does the read.
		if admitted {
			_, _ = conn.Write(conn.requests)
		} else {
			conn.Close()
		}
	}
	return &Sweep{client: s, conns: conns, class: pace.ClassOf(ctx), began: began, deadline: began.Add(patience)}
}

// Began returns when the requests were sent.
func (w *Sweep) Began() time.Time { return w.began }

// End reads the replies, until the sweep's patience is over. Unanswered are the indexes of the keys that have had no plain reply by then.
func (w *Sweep) End() (found []*Head, unanswered []int) {
	s, conns, began, deadline := w.client, w.conns, w.began, w.deadline
	defer s.glances.vacate(len(conns))
	found = make([]*Head, len(conns))
	for i, conn := range conns {
		if soon := time.Now().Add(lateGrace); soon.After(deadline) {
			deadline = soon
		}
		_ = conn.SetReadDeadline(deadline)
		if conn.readReplies(found[i:i+1]) == nil && conn.SetReadDeadline(time.Time{}) == nil {
			s.glances.giveBack(conn, time.Since(began))
			continue
		}
		conn.Close()
		if found[i] == nil {
			unanswered = append(unanswered, i)
		}
	}
	s.Budget().Note(pace.Reply{Class: w.class, Sent: began, Accepted: len(conns) - len(unanswered)})
	if s.ignoresChecksums.Load() {
		dropChecksums(found)
	}
	return found, unanswered
}

// takeIdle returns so many connections, or nil if it would have to dial or wait. The caller must vacate their places.
func (g *glanceConns) takeIdle(n int) (conns []*glanceConn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	rest := len(g.idle) - n
	if rest < 0 {
		return nil
	}
	for taken := range n {
		select {
		case g.inUse <- struct{}{}:
		default:
			g.vacate(taken)
			return nil
		}
	}
	conns = append(conns, g.idle[rest:]...)
	clear(g.idle[rest:])
	g.idle = g.idle[:rest]
	return conns
}

func (g *glanceConns) vacate(places int) {
	for range places {
		<-g.inUse
	}
}
