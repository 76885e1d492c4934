package server

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// Every host sends shard 0 a heartbeat and a question about roll calls every few seconds, and nearly all of those are
// routine. So a node that relays them sends many in one call. Shard 0 still answers each, and no answer is
// cached, so they mean what they would alone (journal/chatter.md).

// largestPresence keeps one host from making a batch too large to send.
const largestPresence = 2 << 10

// presenceSpacing is the time between a node's batches. It is far less than the detector allows for a heartbeat on its way.
func presenceSpacing(suspectAfter time.Duration) time.Duration {
	return min(suspectAfter/300, 200*time.Millisecond)
}

// A presence is one host's call in a batch. The fields after done are set when that is closed.
type presence struct {
	request *api.Presence
	done    chan struct{}

	reply  *api.PresenceReply
	groups string
	err    error
}

func (p *peer) Heartbeat(ctx context.Context, req *api.HeartbeatRequest) (*api.HeartbeatResponse, error) {
	reply, err := p.relayTogether(ctx, &api.Presence{Heartbeat: req})
	if err != nil || reply.GetHeartbeat() != nil {
		return reply.GetHeartbeat(), err
	}
	return p.Client.Heartbeat(ctx, req)
}

func (p *peer) AnswerRollCall(ctx context.Context, req *api.AnswerRollCallRequest) (*api.AnswerRollCallResponse, error) {
	reply, err := p.relayTogether(ctx, &api.Presence{RollCall: req})
	if err != nil || reply.GetRollCall() != nil {
		return reply.GetRollCall(), err
	}
	return p.Client.AnswerRollCall(ctx, req)
}

// relayTogether sends a host's call in the next batch. With no reply and no error, the call must go by itself.
func (p *peer) relayTogether(ctx context.Context, req *api.Presence) (*api.PresenceReply, error) {
	if proto.Size(req) > largestPresence {
		return nil, nil
	}
	call := &presence{request: req, done: make(chan struct{})}
	p.presences.Add(call)
	select {
	case <-call.done:
		noteGroups(ctx, call.groups)
		return call.reply, call.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *peer) relayPresences(all []*presence) {
	req := &api.HearHostsRequest{}
	for _, call := range all {
		req.Hosts = append(req.Hosts, call.request)
	}
	ctx, cancel := context.WithTimeout(context.Background(), mux.CallTimeout)
	defer cancel()
	o := &origin{Context: ctx}
	reply, err := p.HearHosts(relayedCall{o}, req)
	for i, call := range all {
		if i < len(reply.GetHosts()) {
			call.reply = reply.Hosts[i]
		}
		call.groups, call.err = o.groups.String(), err
		close(call.done)
	}
}

func (c calls) HearHosts(ctx context.Context, req *api.HearHostsRequest) (*api.HearHostsResponse, error) {
	return via((*Local).HearHosts, (*peer).HearHosts).on(ctx, c, 0, req)
}

// HearHosts answers the calls that succeed without waiting. It leaves the others' replies empty, so that none holds up the rest.
func (l *Local) HearHosts(_ context.Context, req *api.HearHostsRequest) (*api.HearHostsResponse, error) {
	replies := make([]*api.PresenceReply, len(req.Hosts))
	for i, host := range req.Hosts {
		var hurry batch.Hurry
		var err error
		reply := &api.PresenceReply{}
		if host.Heartbeat != nil {
			reply.Heartbeat, err = l.Heartbeat(&hurry, host.Heartbeat)
		} else if host.RollCall != nil {
			reply.RollCall, err = l.AnswerRollCall(&hurry, host.RollCall)
		}
		if err != nil || hurry.Err() != nil {
			reply.Reset()
		}
		replies[i] = reply
	}
	return &api.HearHostsResponse{Hosts: replies}, nil
}
