package mux

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// A release costs less than the two packets that carry it. So one for which nobody waits may ride: its
// request, and then its reply, stay unsent until another frame goes the same way (journal/fewer-packets.md).

const (
	// LongestRide is how long a release waits for both of those frames. It is then sent again, as an ordinary call.
	LongestRide = 2 * time.Second
	// longestRelayedRide is the same for a node that relays such a release. It leaves the host time for its own ride.
	longestRelayedRide = 400 * time.Millisecond
	// maxRiders is how many bytes may wait on one connection.
	maxRiders = 4 << 10
)

var errNoRide = errors.New("the release has found no other frame to ride with")

// Traffic estimates the time between a connection's calls. Its zero value is that of an idle connection.
type Traffic struct {
	last time.Time
	gap  time.Duration
}

// Note counts a call that does not ride.
func (t *Traffic) Note(now time.Time) {
	const averageOver, idleGap = 16, 2 * LongestRide
	if t.last.IsZero() {
		t.gap = idleGap
	}
	t.gap += (min(now.Sub(t.last), idleGap) - t.gap) / averageOver
	t.last = now
}

// CarriesRiders reports whether two more calls are likely within LongestRide.
func (t *Traffic) CarriesRiders(now time.Time) bool { return t.carriesWithin(LongestRide, now) }

func (t *Traffic) carriesWithin(ride time.Duration, now time.Time) bool {
	return now.Sub(t.last) < ride && t.gap < ride/3
}

// Rides reports whether the call is a release for which nobody waits.
func (c *Call) Rides() bool { return c.kind == ridingRelease }

type ridesKey struct{}

// Rides reports whether a context is that of such a call. A Client lets it ride on to the shard's leader.
func Rides(ctx context.Context) bool { return ctx.Value(ridesKey{}) != nil }

// queueRider is queue for a frame that waits for another. It fails if too many wait.
func (l *framedConn) queueRider(call uint32, kind byte, prefix []byte, m proto.Message) (queued bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	riders, err := appendFrame(l.riders, call, kind, prefix, m)
	if err != nil || len(riders) > maxRiders {
		return false
	}
	l.riders = riders
	return true
}

// withdrawRider drops a call's frame, unless that has left already.
func (l *framedConn) withdrawRider(call uint32) (dropped bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for start := 0; start < len(l.riders); {
		end := start + headerSize + int(be.Uint32(l.riders[start:]))
		if be.Uint32(l.riders[start+4:]) == call {
			l.riders = slices.Delete(l.riders, start, end)
			return true
		}
		start = end
	}
	return false
}

// ReleaseRiding tries a release that has no packets of its own, until hurry is closed. Unless that
// succeeds it returns nil, and the caller must use Release. The hold may have ended even so.
func (c *Client) ReleaseRiding(ctx context.Context, req *api.ReleaseRequest, hurry <-chan struct{}) *api.ReleaseResponse {
	reply, _ := c.ride(ctx, req, hurry, LongestRide)
	return reply
}

// ride returns errNoRide unless the node has answered in time.
func (c *Client) ride(ctx context.Context, req *api.ReleaseRequest, hurry <-chan struct{}, longest time.Duration) (*api.ReleaseResponse, error) {
	t := c.current.Load()
	if t == nil || ridingRelease >= t.methods {
		return nil, errNoRide
	}
	answer := make(inbox, 1)
	number, carries := t.expectRider(answer, longest)
	if !carries {
		return nil, errNoRide
	}
	defer t.forget(number)
	if queued := t.queueRider(number, ridingRelease, nil, req); !queued {
		return nil, errNoRide
	}
	select {
	case f := <-answer:
		defer f.done()
		reply := new(api.ReleaseResponse)
		if err := decodeReply(ctx, f, reply); err != nil {
			return nil, err
		}
		return reply, nil
	case <-time.After(longest):
	case <-hurry:
	case <-ctx.Done():
	case <-t.ended:
	}
	t.abandonRider(number)
	return nil, errNoRide
}

func (t *mux) abandonRider(number uint32) {
	if dropped := t.withdrawRider(number); !dropped {
		t.queueRider(number, abandon, nil, nil) // If there is no room, the call ends by its timeout.
	}
}

// expectRider is expect for a call whose silence says nothing about the node. It fails if the connection is too quiet.
func (t *mux) expectRider(r receiver, longest time.Duration) (number uint32, carries bool) {
	t.calls.Lock()
	defer t.calls.Unlock()
	if !t.traffic.carriesWithin(longest, time.Now()) {
		return 0, false
	}
	t.last++
	t.riding[t.last] = r
	return t.last, true
}
