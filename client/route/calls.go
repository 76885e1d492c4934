package route

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

var (
	_ api.RepositoryServiceClient = (*Router)(nil)
	_ api.AdminServiceClient      = (*Router)(nil)
)

// A target says where a call belongs.
type target struct {
	shard int // negative if any node is as good as another
	lane  lane
	// If long is set, the call may run for minutes, so the watchdog cancels it only if its node is
	// gone.
	long bool
}

var (
	anyShard   = target{shard: -1}
	firstShard = target{shard: 0} // shard 0 has the holders and the names
)

// shardOf returns the shard that an ID names. A malformed ID goes to any node, which will say what
// is wrong with it.
func shardOf(id string) target {
	if shard, ok := ids.ShardOf(id); ok {
		return target{shard: int(shard)}
	}
	return anyShard
}

func (t target) in(l lane) target {
	t.lane = l
	return t
}

// A method is one call of the API, as made on one node.
type method[Req, Resp any] = func(*mux.Client, context.Context, *Req) (*Resp, error)

// admin adapts a method of AdminService. The client for that service is made on demand, because
// most hosts never need it.
func admin[Req, Resp any](m func(api.AdminServiceClient, context.Context, *Req) (*Resp, error)) method[Req, Resp] {
	return func(c *mux.Client, ctx context.Context, req *Req) (*Resp, error) { return m(c.Admin(), ctx, req) }
}

func (r *Router) RegisterHost(ctx context.Context, req *api.RegisterHostRequest) (*api.RegisterHostResponse, error) {
	return call(ctx, r, firstShard, (*mux.Client).RegisterHost, req)
}

// GetCaller says who the nodes take this client for. Only nodes with credentials answer it.
func (r *Router) GetCaller(ctx context.Context, req *api.GetCallerRequest) (*api.GetCallerResponse, error) {
	return call(ctx, r, anyShard, func(c *mux.Client, ctx context.Context, req *api.GetCallerRequest) (*api.GetCallerResponse, error) {
		return c.Access().GetCaller(ctx, req)
	}, req)
}

// CheckPass tells a host who has called its agent.
func (r *Router) CheckPass(ctx context.Context, req *api.CheckPassRequest) (*api.CheckPassResponse, error) {
	return call(ctx, r, anyShard, func(c *mux.Client, ctx context.Context, req *api.CheckPassRequest) (*api.CheckPassResponse, error) {
		return c.Access().CheckPass(ctx, req)
	}, req)
}

func (r *Router) ListHolders(ctx context.Context, req *api.ListHoldersRequest) (*api.ListHoldersResponse, error) {
	return call(ctx, r, firstShard, (*mux.Client).ListHolders, req)
}

func (r *Router) Heartbeat(ctx context.Context, req *api.HeartbeatRequest) (*api.HeartbeatResponse, error) {
	return call(ctx, r, firstShard.in(heartbeats), (*mux.Client).Heartbeat, req)
}

func (r *Router) FenceHost(ctx context.Context, req *api.FenceHostRequest) (*api.FenceHostResponse, error) {
	return call(ctx, r, firstShard.in(fences), (*mux.Client).FenceHost, req)
}

func (r *Router) FenceHosts(ctx context.Context, req *api.FenceHostsRequest) (*api.FenceHostsResponse, error) {
	return call(ctx, r, firstShard.in(fences), (*mux.Client).FenceHosts, req)
}

func (r *Router) Pin(ctx context.Context, req *api.PinRequest) (*api.PinResponse, error) {
	to := shardOf(cmp.Or(req.GetSnapshot(), req.GetLayer(), req.GetSandbox()))
	if box := req.GetNewSandbox(); box != nil {
		to = r.anchorOf(box.Name)
	}
	if shard, named := ids.ShardOfToken(req.GetToken()); named && req.GetSnapshot() != "" {
		to.shard = int(shard)
	}
	reply, err := call(ctx, r, to, (*mux.Client).Pin, req)
	if err == nil && req.GetSnapshot() != "" {
		r.hot.notePinned(to.shard, req.GetSnapshot(), reply.Hot, time.Now())
	}
	r.learnAnchors(reply.GetOpened().GetAnchors())
	if reply.GetPopular() {
		r.NotePopular(reply.Hold.GetLayer())
	}
	return reply, err
}

func (r *Router) GetHold(ctx context.Context, req *api.GetHoldRequest) (*api.GetHoldResponse, error) {
	to := shardOf(req.GetHold()).in(renewals)
	if ticket := r.tickets.toRenew(req); ticket != nil {
		sent := proto.CloneOf(req)
		sent.Ticket = ticket
		if reply, err := call(ctx, r, to, (*mux.Client).GetHold, sent); !api.InvalidTicket.In(err) {
			return reply, err
		}
	}
	return call(ctx, r, to, (*mux.Client).GetHold, req)
}

func (r *Router) Release(ctx context.Context, req *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	to := shardOf(req.GetHold()).in(releases)
	if reply := r.releaseRiding(ctx, to, req); reply != nil {
		return reply, nil
	}
	return call(ctx, r, to, (*mux.Client).Release, req)
}

func (r *Router) FindPeers(ctx context.Context, req *api.FindPeersRequest) (*api.FindPeersResponse, error) {
	return call(ctx, r, shardOf(cmp.Or(req.GetLayers()...)), (*mux.Client).FindPeers, req)
}

func (r *Router) ListHolds(ctx context.Context, req *api.ListHoldsRequest) (*api.ListHoldsResponse, error) {
	return call(ctx, r, anyShard, (*mux.Client).ListHolds, req)
}

func (r *Router) AddLayers(ctx context.Context, req *api.AddLayersRequest) (*api.AddLayersResponse, error) {
	to := shardOf(cmp.Or(req.GetHold(), req.GetBeside(), req.GetParent(), req.GetHolder()))
	if shard, named := ids.ShardOfToken(req.GetToken()); named {
		to.shard = int(shard)
	}
	if ticket := r.tickets.toRenew(req); ticket != nil {
		sent := proto.CloneOf(req)
		sent.Ticket = ticket
		if reply, err := call(ctx, r, to, (*mux.Client).AddLayers, sent); !api.InvalidTicket.In(err) {
			return reply, err
		}
	}
	reply, err := call(ctx, r, to, (*mux.Client).AddLayers, req)
	if reply.GetPopularParent() {
		r.NotePopular(req.Parent)
	}
	return reply, err
}

func (r *Router) Seal(ctx context.Context, req *api.SealRequest) (*api.SealResponse, error) {
	return call(ctx, r, shardOf(req.GetLayer()).in(storeCalls), (*mux.Client).Seal, req)
}

func (r *Router) GetLayer(ctx context.Context, req *api.GetLayerRequest) (*api.GetLayerResponse, error) {
	return call(ctx, r, shardOf(req.GetLayer()), (*mux.Client).GetLayer, req)
}

func (r *Router) Publish(ctx context.Context, req *api.PublishRequest) (*api.PublishResponse, error) {
	return call(ctx, r, shardOf(req.GetHead()).in(storeCalls), (*mux.Client).Publish, req)
}

func (r *Router) DeleteSnapshot(ctx context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	return api.DeleteCiting(req, nil, func(req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
		return call(ctx, r, shardOf(req.GetSnapshot()), (*mux.Client).DeleteSnapshot, req)
	})
}

func (r *Router) GetSnapshot(ctx context.Context, req *api.GetSnapshotRequest) (*api.GetSnapshotResponse, error) {
	return call(ctx, r, shardOf(req.GetSnapshot()), (*mux.Client).GetSnapshot, req)
}

func (r *Router) ListSnapshots(ctx context.Context, req *api.ListSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	return call(ctx, r, anyShard, (*mux.Client).ListSnapshots, req)
}

func (r *Router) SetName(ctx context.Context, req *api.SetNameRequest) (*api.SetNameResponse, error) {
	return call(ctx, r, firstShard, (*mux.Client).SetName, req)
}

func (r *Router) GetName(ctx context.Context, req *api.GetNameRequest) (*api.GetNameResponse, error) {
	return call(ctx, r, firstShard.in(nameReads), (*mux.Client).GetName, req)
}

func (r *Router) ListNames(ctx context.Context, req *api.ListNamesRequest) (*api.ListNamesResponse, error) {
	return call(ctx, r, firstShard, (*mux.Client).ListNames, req)
}

func (r *Router) GetTopology(ctx context.Context, req *api.GetTopologyRequest) (*api.GetTopologyResponse, error) {
	topology, err := call(ctx, r, anyShard, (*mux.Client).GetTopology, req)
	r.tickets.learn(topology)
	return topology, err
}

func (r *Router) GetStatus(ctx context.Context, req *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	return call(ctx, r, anyShard, admin(api.AdminServiceClient.GetStatus), req)
}

func (r *Router) ListSuspects(ctx context.Context, req *api.ListSuspectsRequest) (*api.ListSuspectsResponse, error) {
	return call(ctx, r, firstShard, admin(api.AdminServiceClient.ListSuspects), req)
}

func (r *Router) ExplainLayer(ctx context.Context, req *api.ExplainLayerRequest) (*api.ExplainLayerResponse, error) {
	return call(ctx, r, shardOf(cmp.Or(req.GetLayer(), req.GetSnapshot())), admin(api.AdminServiceClient.ExplainLayer), req)
}

func (r *Router) ListDeletions(ctx context.Context, req *api.ListDeletionsRequest) (*api.ListDeletionsResponse, error) {
	return call(ctx, r, target{shard: int(req.GetShard())}, admin(api.AdminServiceClient.ListDeletions), req)
}

func (r *Router) PauseCollector(ctx context.Context, req *api.PauseCollectorRequest) (*api.PauseCollectorResponse, error) {
	return call(ctx, r, target{shard: int(req.GetShard())}, admin(api.AdminServiceClient.PauseCollector), req)
}

func (r *Router) GetCollector(ctx context.Context, req *api.GetCollectorRequest) (*api.GetCollectorResponse, error) {
	return call(ctx, r, target{shard: int(req.GetShard())}, admin(api.AdminServiceClient.GetCollector), req)
}

func (r *Router) DryRunMark(ctx context.Context, req *api.DryRunMarkRequest) (*api.DryRunMarkResponse, error) {
	return call(ctx, r, target{shard: int(req.GetShard()), long: true}, admin(api.AdminServiceClient.DryRunMark), req)
}

func (r *Router) Check(ctx context.Context, req *api.CheckRequest) (*api.CheckResponse, error) {
	return call(ctx, r, target{shard: int(req.GetShard()), long: true}, admin(api.AdminServiceClient.Check), req)
}

func (r *Router) LoadFiller(ctx context.Context, req *api.LoadFillerRequest) (*api.LoadFillerResponse, error) {
	return call(ctx, r, target{shard: int(req.GetShard())}, admin(api.AdminServiceClient.LoadFiller), req)
}

func (r *Router) SetNodeDuty(ctx context.Context, req *api.SetNodeDutyRequest) (*api.SetNodeDutyResponse, error) {
	return call(ctx, r, anyShard, admin(api.AdminServiceClient.SetNodeDuty), req)
}

func (r *Router) BackUpShard(ctx context.Context, req *api.BackUpShardRequest) (*api.BackUpShardResponse, error) {
	return call(ctx, r, target{shard: int(req.GetShard()), long: true}, admin(api.AdminServiceClient.BackUpShard), req)
}

func (r *Router) NoteMirror(ctx context.Context, req *api.NoteMirrorRequest) (*api.NoteMirrorResponse, error) {
	return call(ctx, r, target{shard: int(req.GetShard())}, admin(api.AdminServiceClient.NoteMirror), req)
}

func (r *Router) FindMirrorBase(ctx context.Context, req *api.FindMirrorBaseRequest) (*api.MirrorBase, error) {
	return call(ctx, r, target{shard: int(req.GetShard()), long: true}, admin(api.AdminServiceClient.FindMirrorBase), req)
}

func (r *Router) ReadMirrorPage(ctx context.Context, req *api.ReadMirrorPageRequest) (*api.MirrorPage, error) {
	return call(ctx, r, target{shard: int(req.GetShard()), long: true}, admin(api.AdminServiceClient.ReadMirrorPage), req)
}

func (r *Router) Settle(ctx context.Context, req *api.SettleRequest) (*api.SettleResponse, error) {
	return call(ctx, r, target{shard: anyShard.shard, long: true}, admin(api.AdminServiceClient.Settle), req)
}

func (r *Router) AcceptLoss(ctx context.Context, req *api.AcceptLossRequest) (*api.AcceptLossResponse, error) {
	return call(ctx, r, target{shard: int(req.GetShard()), long: true}, admin(api.AdminServiceClient.AcceptLoss), req)
}
