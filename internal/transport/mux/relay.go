package mux

import (
	"errors"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tidemark/tidemark/internal/base/batch"
)

// In a large cluster most calls pass through a node that does not lead their shard. That node sends them on as steps of
// batches, so they need no goroutine, context or timer (journal/thin-shards.md).

var (
	errNoConnection = errors.New("there is no trunk to that node yet")
	errGivenUp      = errors.New("the relay was given up")
)

// A Relay sends one call on to another node. It makes a single try. Its zero value is ready to start.
type Relay struct {
	// mu is held while the request is sent, because nothing may conclude or repeat the call meanwhile.
	mu     sync.Mutex
	call   *Call
	then   Relayer
	to     *mux
	number uint32
	ride   *time.Timer // nil unless the call is riding
	ended  bool
}

// A Relayer is told how a relay goes. Its methods must not block.
type Relayer interface {
	// Sending comes first. From then on another goroutine may call GiveUp.
	Sending()
	// Relayed comes once, and must answer or repeat the call. The reply is still encoded, and lasts only until it returns.
	// An error that states no reason leaves open whether the other node has made it.
	Relayed(b *batch.Batch, groups string, reply proto.Message, err error)
}

// FromNode reports whether another node has sent the call.
func (c *Call) FromNode() bool { return c.session.fromNode }

// Start sends the call at the end of the batch.
func (r *Relay) Start(b *batch.Batch, call *Call, to *Client, then Relayer) {
	t := to.current.Load()
	r.mu.Lock()
	r.call, r.then, r.to = call, then, t
	then.Sending()
	err := r.send(b)
	r.mu.Unlock()
	if err != nil {
		r.fail(b, err)
	}
}

// send needs mu to be locked.
func (r *Relay) send(b *batch.Batch) error {
	if r.to == nil || r.call.kind >= r.to.methods {
		return errNoConnection
	}
	r.call.Await((*stoppedRelay)(r))
	if r.call.Rides() && r.sendRiding() {
		return nil
	}
	return r.sendAtOnce(b)
}

func (r *Relay) sendRiding() (queued bool) {
	number, carries := r.to.expectRider(r, longestRelayedRide)
	if !carries {
		return false
	}
	if !r.to.queueRider(number, ridingRelease, nil, r.call.request) {
		r.to.forget(number)
		return false
	}
	r.number, r.ride = number, time.AfterFunc(longestRelayedRide, r.hurry)
	return true
}

func (r *Relay) sendAtOnce(b *batch.Batch) (err error) {
	kind := r.call.kind
	if kind == ridingRelease {
		kind = release
	}
	if r.call.isRetry {
		kind |= retryFlag
	}
	r.number = r.to.expect(r)
	if !r.to.gather(nodeLateness.gathering(), r.number, kind, nil, r.call.request) {
		var mustFlush bool
		mustFlush, err = r.to.queue(r.number, kind, nil, r.call.request)
		if mustFlush {
			b.AtEnd(r.to)
		}
	}
	select {
	case <-r.to.ended:
		err = r.to.err
	default:
	}
	if err != nil {
		r.to.forget(r.number)
	}
	return err
}

// Flush implements batch.Flusher. A write to a node that has frozen may wait, so it has a goroutine.
func (t *mux) Flush() { go t.flush(false) }

// hurry sends a release again that has found no ride, as an ordinary call.
func (r *Relay) hurry() {
	var b batch.Batch
	defer b.End()
	var err error
	r.mu.Lock()
	if !r.ended && r.to.forget(r.number) != nil { // Otherwise its reply is being received.
		r.to.abandonRider(r.number)
		r.ride = nil
		err = r.sendAtOnce(&b)
	}
	r.mu.Unlock()
	if err != nil {
		r.fail(&b, err)
	}
}

// end reports whether the caller is the first to end the relay.
func (r *Relay) end() (first bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ride != nil {
		r.ride.Stop()
	}
	first, r.ended = !r.ended, true
	return first
}

func (r *Relay) receive(b *batch.Batch, f frame) {
	defer f.done()
	if first := r.end(); first {
		groups, reply, err := undecoded(f)
		r.then.Relayed(b, groups, reply, err)
	}
}

// undecoded returns a message that is encoded as the frame's own was. It borrows the frame's payload.
func undecoded(f frame) (groups string, reply proto.Message, _ error) {
	if f.kind == replyTooLarge {
		return "", nil, errTooLarge
	}
	route, body, err := splitReply(f)
	_, groups, _ = strings.Cut(string(route), " ")
	if err != nil {
		return groups, nil, err
	}
	reply = new(emptypb.Empty)
	reply.ProtoReflect().SetUnknown(body)
	return groups, reply, nil
}

func (r *Relay) fail(b *batch.Batch, err error) {
	if first := r.end(); first {
		r.then.Relayed(b, "", nil, err)
	}
}

// GiveUp stops waiting for the other node.
func (r *Relay) GiveUp() {
	var b batch.Batch
	(*stoppedRelay)(r).Continue(&b, errGivenUp)
	b.End()
}

// A stoppedRelay is the step that follows when the call's own caller has given up.
type stoppedRelay Relay

func (s *stoppedRelay) Continue(b *batch.Batch, why error) {
	r := (*Relay)(s)
	if first := r.end(); !first {
		return
	}
	if r.ride != nil {
		r.to.forget(r.number)
		r.to.abandonRider(r.number)
	} else if r.to != nil { // The call stays in waiting, so that watch still detects a silent node.
		_ = r.to.send(r.number, abandon, nil, nil) // a frame with no payload cannot fail to encode
	}
	r.then.Relayed(b, "", nil, why)
}
