package sim

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

var errNoReply = api.Errorf(api.Unavailable, "no reply")

// A message is a call to a shard. Its serve function runs once for each copy that arrives, whether
// or not the caller is still waiting.
type message[R any] struct {
	to     ids.Shard
	site   *site // of the caller
	what   func() string
	serve  func(*node) (R, error)
	client bool // it is from a client, so the faults are not over until it has arrived
}

type reply[R any] struct {
	value   R
	err     error
	sources []*shardHistory
}

// send makes the call and waits for its outcome. The request and the reply may each be lost or
// delayed, and the request may be repeated.
func (m message[R]) send(w *world) (R, error) {
	r := await(&w.scheduler, func(done func(reply[R])) {
		if w.chance(w.faults.Lose) || w.chance(w.faults.Impatient) {
			w.after(w.stall(), func() { done(reply[R]{err: errNoReply}) })
			if w.chance(0.4) {
				return
			}
			if w.chance(0.3) {
				m.deliver(w, true, done)
				return
			}
		}
		m.deliver(w, false, done)
		for w.chance(w.faults.Repeat) {
			m.deliver(w, w.chance(0.5), done)
		}
	})
	if t := w.current; t.sources != nil {
		t.sources = append(t.sources, r.sources...)
	}
	return r.value, r.err
}

func (m message[R]) deliver(w *world, late bool, done func(reply[R])) {
	delay := m.delay(w)
	if late {
		delay = w.late()
	}
	if m.client {
		w.busy++
	}
	w.spawn("", delay, func() {
		r := reply[R]{err: errNoReply}
		if n := w.route(m.site, m.to); n != nil {
			w.current.name = n.name
			w.current.host = n.shardHistory
			w.current.sources = []*shardHistory{n.shardHistory}
			if w.now < n.shardHistory.frozenUntil {
				w.sleep(0) // The call waits in its socket.
			}
			m.log(w, "gets", nil)
			r.value, r.err = m.serve(n)
			if r.err != nil {
				r = reply[R]{err: shard.Explain(r.err)}
			}
			r.sources = w.current.sources
			m.log(w, "answers", r.err)
		}
		if w.chance(w.faults.Lose) {
			r = reply[R]{err: errNoReply}
		}
		if m.client {
			w.busy--
		}
		w.after(m.delay(w), func() { done(r) })
	})
}

func (m message[R]) delay(w *world) time.Duration {
	if !m.client && w.chance(w.faults.LateBetweenShards) {
		return w.late()
	}
	return w.delay()
}

func (m message[R]) log(w *world, verb string, err error) {
	switch {
	case !w.tracing:
	case err != nil:
		w.logf("fails %s: %.110v", m.what(), err)
	default:
		w.logf("%s %s", verb, m.what())
	}
}

// route returns the node that a call reaches, or nil if it reaches none. That may be a deposed
// leader.
func (w *world) route(from *site, to ids.Shard) *node {
	c := w.historyFor(from, to)
	if c == nil {
		return nil
	}
	if w.now < c.frozenUntil && w.chance(0.7) {
		return nil
	}
	n := c.leader()
	if len(c.nodes) > 1 && (!n.serving || w.chance(w.faults.StaleRoute)) {
		if old := pickRecent(w, c.nodes[:len(c.nodes)-1]); old.serving && !old.stopped {
			w.reach(deposedAsked)
			return old
		}
	}
	if !n.serving || n.stopped {
		return nil
	}
	return n
}

// historyFor returns the history of a shard that a site's call goes to, or nil.
func (w *world) historyFor(from *site, to ids.Shard) *shardHistory {
	if from != nil && (!from.partial || from.shards[to] != nil) {
		return from.shards[to]
	}
	for _, s := range w.sites {
		c := s.shards[to]
		if c == nil || c.off {
			continue
		}
		if s.everybody || s.partial && w.chance(0.2) {
			return c
		}
	}
	return w.shards[to]
}

func shardOf(id string) ids.Shard {
	shard, _ := ids.ShardOf(id)
	return shard
}

func saying(format string, args ...any) func() string {
	return func() string { return fmt.Sprintf(format, args...) }
}

// peers carries one node's calls to other shards. It implements only the methods that the simulated
// code calls; any other panics on the nil interface.
type peers struct {
	api.PeerServiceClient
	n *node
}

func (p peers) ConfirmLosses(_ context.Context, req *api.ConfirmLossesRequest) (*api.ConfirmLossesResponse, error) {
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Jobs, shard.Jobs.ConfirmLosses), req, saying("ConfirmLosses %v", req.Layers))
}

func relay[Q, R any](p peers, to ids.Shard, call func(*shard.Shard, context.Context, Q) (R, error), req Q, what func() string) (R, error) {
	return post(p, to, what, func(n *node) (R, error) { return call(n.Shard, context.Background(), req) })
}

// of makes a method of one of a shard's jobs look like the shard's own.
func of[Job, Req, Reply any](job func(*shard.Shard) Job, call func(Job, context.Context, Req) (Reply, error)) func(*shard.Shard, context.Context, Req) (Reply, error) {
	return func(s *shard.Shard, ctx context.Context, req Req) (Reply, error) { return call(job(s), ctx, req) }
}

func post[R any](p peers, to ids.Shard, what func() string, serve func(*node) (R, error)) (none R, _ error) {
	if p.n.stopped {
		return none, errNoReply
	}
	return message[R]{to: to, site: p.n.shardHistory.site, what: what, serve: trapped(p.n, to, what, serve)}.send(p.n.w)
}

func (p peers) AddForwarded(_ context.Context, req *api.AddForwardedRequest) (*api.AddLayersResponse, error) {
	p.n.w.reachIf(req.Request.Parent == "", rootForwarded)
	p.n.w.reachIf(req.Request.Parent != "", childForwarded)
	return relay(p, ids.Shard(req.Shard), (*shard.Shard).AddForwarded, req, saying("AddForwarded %s", req.Request.Token))
}

func (p peers) ListUsedTemplates(_ context.Context, req *api.ListUsedTemplatesRequest) (*api.ListUsedTemplatesResponse, error) {
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Links, shard.Links.ListUsedTemplates), req, saying("ListUsedTemplates"))
}

func (p peers) ExpireForwards(_ context.Context, req *api.ExpireForwardsRequest) (*api.ExpireForwardsResponse, error) {
	reply, err := relay(p, ids.Shard(req.Shard), of((*shard.Shard).Links, shard.Links.ExpireForwards), req, saying("ExpireForwards"))
	p.n.w.reachIf(len(reply.GetExpired()) > 0, forwardExpired)
	return reply, err
}

func (p peers) PinForLink(_ context.Context, req *api.PinForLinkRequest) (*api.PinResponse, error) {
	reply, err := relay(p, shardOf(req.Layer), of((*shard.Shard).Links, shard.Links.PinForLink), req, saying("PinForLink %s on %s", req.Token, req.Layer))
	reason := api.ReasonOf(err)
	if err == nil {
		p.n.w.linkHolds = append(p.n.w.linkHolds, reply.Hold.Id)
	}
	p.n.w.reachIf(reply.GetHold().GetReleased(), linkPinReleased)
	p.n.w.reachIf(reason == api.LayerCondemned, linkParentGone)
	p.n.w.reachIf(reason == api.TokenExpired, linkPinExpired)
	return reply, err
}

func (p peers) ReleaseLink(_ context.Context, req *api.ReleaseLinkRequest) (*api.ReleaseResponse, error) {
	p.n.w.reach(linkReleased)
	reply, err := relay(p, shardOf(req.Hold), of((*shard.Shard).Links, shard.Links.ReleaseLink), req, saying("ReleaseLink %s", req.Hold))
	if w := p.n.w; w.chance(w.mix.Faults.LateBetweenShards) { // even after the faults have ended, which is when most links go
		return nil, errNoReply
	}
	return reply, err
}

func (p peers) ListHosts(_ context.Context, req *api.ListHostsRequest) (*api.ListHostsResponse, error) {
	return relay(p, 0, of((*shard.Shard).Jobs, shard.Jobs.ListHosts), req, saying("ListHosts"))
}

func (p peers) CountShards(_ context.Context, req *api.CountShardsRequest) (*api.CountShardsResponse, error) {
	return relay(p, 0, of((*shard.Shard).Jobs, shard.Jobs.CountShards), req, saying("CountShards"))
}

func (p peers) CompareLoads(_ context.Context, req *api.ShardLoad) (*api.CompareLoadsResponse, error) {
	return relay(p, 0, of((*shard.Shard).Jobs, shard.Jobs.CompareLoads), req, saying("CompareLoads"))
}

func (p peers) JoinShard(_ context.Context, req *api.JoinShardRequest) (*api.JoinShardResponse, error) {
	reply, err := relay(p, 0, of((*shard.Shard).Jobs, shard.Jobs.JoinShard), req, saying("JoinShard %d", req.Shard))
	p.n.w.reachIf(len(reply.GetFenced()) > 0, fencesCopied)
	return reply, err
}

func (p peers) RefuseHolder(_ context.Context, req *api.RefuseHolderRequest) (*api.RefuseHolderResponse, error) {
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Fences, shard.Fences.RefuseHolder), req, saying("RefuseHolder number %d and %v", req.Holder, req.More))
}

func (p peers) PrepareSnapshot(_ context.Context, req *api.Intent) (*api.IntentResponse, error) {
	return relay(p, shardOf(req.Snapshot), of((*shard.Shard).Names, shard.Names.PrepareSnapshot), req, saying("PrepareSnapshot %s with %d", req.Snapshot, req.Intent))
}

func (p peers) ClearSnapshot(_ context.Context, req *api.Intent) (*api.IntentResponse, error) {
	return relay(p, 0, of((*shard.Shard).Names, shard.Names.ClearSnapshot), req, saying("ClearSnapshot %s up to %d", req.Snapshot, req.Intent))
}

func (p peers) FindLink(_ context.Context, req *api.FindLinkRequest) (*api.FindLinkResponse, error) {
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Jobs, shard.Jobs.FindLink), req, saying("FindLink"))
}

func (p peers) RepeatRequests(_ context.Context, req *api.RepeatRequestsRequest) (*api.RepeatRequestsResponse, error) {
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Jobs, shard.Jobs.RepeatRequests), req, saying("RepeatRequests"))
}

func (p peers) ReadHolders(_ context.Context, req *api.ReadHoldersRequest) (*api.ReadHoldersResponse, error) {
	return relay(p, 0, of((*shard.Shard).Jobs, shard.Jobs.ReadHolders), req, saying("ReadHolders"))
}
