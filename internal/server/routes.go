package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/collector"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file says which shard decides each call.

// shardOf returns the shard of one of the busiest calls, which may be batched.
func shardOf(request any) (uint32, error) {
	switch req := request.(type) {
	case *api.PinRequest:
		switch {
		case req.GetNewSandbox() != nil:
			return 0, errors.ErrUnsupported
		case req.GetSandbox() != "":
			return shardNamed("sandbox", req.GetSandbox())
		case req.GetLayer() != "":
			return shardNamed("layer", req.GetLayer())
		}
		if named, namesShard := ids.ShardOfToken(req.Token); namesShard && req.GetSnapshot() != "" {
			return uint32(named), nil
		}
		return shardNamed("snapshot", req.GetSnapshot())
	case *api.AddLayersRequest:
		named, namesShard := ids.ShardOfToken(req.Token)
		switch {
		case req.Hold != "":
			return shardNamed("hold", req.Hold)
		case req.Beside != "":
			return shardNamed("beside", req.Beside)
		case namesShard:
			return uint32(named), nil
		case req.Parent == "":
			return shardNamed("holder", req.Holder)
		}
		return shardNamed("parent", req.Parent)
	case *api.ReleaseRequest:
		return shardNamed("hold", req.Hold)
	case *api.SealRequest:
		return shardNamed("layer", req.Layer)
	case *api.PublishRequest:
		return shardNamed("head", req.Head)
	case *api.DeleteSnapshotRequest:
		return shardNamed("snapshot", req.Snapshot)
	case *api.OpenNewSandboxRequest:
		return req.Shard, nil
	case *api.LookUpSourceRequest:
		return shardNamed("source", req.Source)
	case *api.LookUpHoldRequest:
		return shardNamed("cited_holds", req.Hold)
	case *api.ConfirmSandboxRequest:
		return shardNamed("sandbox", req.Sandbox)
	case *api.CloseSandboxRequest:
		return shardNamed("sandbox", req.Sandbox)
	case *api.DeleteSandboxRequest:
		return shardNamed("sandbox", req.Sandbox)
	case *api.GetSandboxRequest:
		if id, err := ids.ParseSandbox(req.Sandbox); err == nil { // A name goes to its anchor.
			return uint32(id.Shard), nil
		}
	case *api.PinForLinkRequest:
		return shardNamed("layer", req.Layer)
	case *api.ReleaseLinkRequest:
		return shardNamed("hold", req.Hold)
	case *api.AddForwardedRequest:
		return req.Shard, nil
	case *api.ConfirmLossesRequest:
		return req.Shard, nil
	case *api.HeartbeatRequest, *api.AnswerRollCallRequest, *api.GetNameRequest:
		return 0, nil
	}
	return 0, errors.ErrUnsupported
}

// The public calls.

func (c calls) RegisterHost(ctx context.Context, req *api.RegisterHostRequest) (*api.RegisterHostResponse, error) {
	reply, err := via((*Local).RegisterHost, (*peer).RegisterHost).on(ctx, c, 0, req)
	if err == nil && c.leads(0) {
		c.spreadHolder(ctx, reply.Holder)
	}
	return reply, err
}

func (c calls) ListHolders(ctx context.Context, req *api.ListHoldersRequest) (*api.ListHoldersResponse, error) {
	return via((*Local).ListHolders, (*peer).ListHolders).on(ctx, c, 0, req)
}

func (c calls) Heartbeat(ctx context.Context, req *api.HeartbeatRequest) (*api.HeartbeatResponse, error) {
	return via((*Local).Heartbeat, (*peer).Heartbeat).routed(ctx, c, req)
}

func (c calls) FenceHost(ctx context.Context, req *api.FenceHostRequest) (*api.FenceHostResponse, error) {
	return via((*Local).FenceHost, (*peer).FenceHost).on(ctx, c, 0, req)
}

func (c calls) FenceHosts(ctx context.Context, req *api.FenceHostsRequest) (*api.FenceHostsResponse, error) {
	return via((*Local).FenceHosts, (*peer).FenceHosts).on(ctx, c, 0, req)
}

func (c calls) Pin(ctx context.Context, req *api.PinRequest) (*api.PinResponse, error) {
	if req.GetNewSandbox() != nil {
		return c.openNew(ctx, req)
	}
	return via((*Local).Pin, (*peer).Pin).routed(ctx, c, req)
}

func (c calls) AddLayers(ctx context.Context, req *api.AddLayersRequest) (*api.AddLayersResponse, error) {
	return via((*Local).AddLayers, (*peer).AddLayers).routed(ctx, c, req)
}

func (c calls) Release(ctx context.Context, req *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	return via((*Local).Release, (*peer).Release).routed(ctx, c, req)
}

func (c calls) CancelPins(ctx context.Context, req *api.CancelPinsRequest) (*api.CancelPinsResponse, error) {
	return via((*Local).CancelPins, (*peer).CancelPins).on(ctx, c, req.Shard, req)
}

func (c calls) Seal(ctx context.Context, req *api.SealRequest) (*api.SealResponse, error) {
	return via((*Local).Seal, (*peer).Seal).routed(ctx, c, req)
}

func (c calls) GetLayer(ctx context.Context, req *api.GetLayerRequest) (*api.GetLayerResponse, error) {
	return via((*Local).GetLayer, (*peer).GetLayer).byID(ctx, c, "layer", req.Layer, req)
}

func (c calls) Publish(ctx context.Context, req *api.PublishRequest) (*api.PublishResponse, error) {
	return via((*Local).Publish, (*peer).Publish).routed(ctx, c, req)
}

func (c calls) DeleteSnapshot(ctx context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	arrived := time.Now()
	arrivedWithin := func(age time.Duration) bool { return time.Since(arrived) < age }
	return api.DeleteCiting(req, arrivedWithin, func(req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
		return via((*Local).DeleteSnapshot, (*peer).DeleteSnapshot).routed(ctx, c, req)
	})
}

func (c calls) GetSnapshot(ctx context.Context, req *api.GetSnapshotRequest) (*api.GetSnapshotResponse, error) {
	return via((*Local).GetSnapshot, (*peer).GetSnapshot).byID(ctx, c, "snapshot", req.Snapshot, req)
}

func (c calls) SetName(ctx context.Context, req *api.SetNameRequest) (*api.SetNameResponse, error) {
	return via((*Local).SetName, (*peer).SetName).on(ctx, c, 0, req)
}

func (c calls) ListNames(ctx context.Context, req *api.ListNamesRequest) (*api.ListNamesResponse, error) {
	return via((*Local).ListNames, (*peer).ListNames).on(ctx, c, 0, req)
}

// The operator's calls.

func (c calls) PauseCollector(ctx context.Context, req *api.PauseCollectorRequest) (*api.PauseCollectorResponse, error) {
	return via((*Local).PauseCollector, (*peer).PauseCollector).on(ctx, c, req.Shard, req)
}

func (c calls) ResumeCollector(ctx context.Context, req *api.ResumeCollectorRequest) (*api.ResumeCollectorResponse, error) {
	return via((*Local).ResumeCollector, (*peer).ResumeCollector).on(ctx, c, req.Shard, req)
}

func (c calls) GetCollector(ctx context.Context, req *api.GetCollectorRequest) (*api.GetCollectorResponse, error) {
	return via((*Local).GetCollector, (*peer).GetCollector).on(ctx, c, req.Shard, req)
}

func (c calls) DryRunMark(ctx context.Context, req *api.DryRunMarkRequest) (*api.DryRunMarkResponse, error) {
	return via((*Local).DryRunMark, (*peer).DryRunMark).on(ctx, c, req.Shard, req)
}

func (c calls) Check(ctx context.Context, req *api.CheckRequest) (*api.CheckResponse, error) {
	return via((*Local).Check, (*peer).Check).on(ctx, c, req.Shard, req)
}

func (c calls) LoadFiller(ctx context.Context, req *api.LoadFillerRequest) (*api.LoadFillerResponse, error) {
	if !c.config.Testing.Filler {
		return nil, api.Errorf(api.PermissionDenied, "filler is for benchmarks; it needs tidemark-lab on every node, with testing.filler set")
	}
	return via((*Local).LoadFiller, (*peer).LoadFiller).on(ctx, c, req.Shard, req)
}

// The calls between shards.

func (c calls) AddForwarded(ctx context.Context, req *api.AddForwardedRequest) (*api.AddLayersResponse, error) {
	return via((*Local).AddForwarded, (*peer).AddForwarded).routed(ctx, c, req)
}

func (c calls) ExpireForwards(ctx context.Context, req *api.ExpireForwardsRequest) (*api.ExpireForwardsResponse, error) {
	return via((*Local).ExpireForwards, (*peer).ExpireForwards).on(ctx, c, req.Shard, req)
}

func (c calls) ListUsedTemplates(ctx context.Context, req *api.ListUsedTemplatesRequest) (*api.ListUsedTemplatesResponse, error) {
	return via((*Local).ListUsedTemplates, (*peer).ListUsedTemplates).on(ctx, c, req.Shard, req)
}

func (c calls) PinForLink(ctx context.Context, req *api.PinForLinkRequest) (*api.PinResponse, error) {
	return via((*Local).PinForLink, (*peer).PinForLink).routed(ctx, c, req)
}

func (c calls) ReleaseLink(ctx context.Context, req *api.ReleaseLinkRequest) (*api.ReleaseResponse, error) {
	return via((*Local).ReleaseLink, (*peer).ReleaseLink).routed(ctx, c, req)
}

func (c calls) CountShards(ctx context.Context, req *api.CountShardsRequest) (*api.CountShardsResponse, error) {
	return via((*Local).CountShards, (*peer).CountShards).on(ctx, c, 0, req)
}

func (c calls) JoinShard(ctx context.Context, req *api.JoinShardRequest) (*api.JoinShardResponse, error) {
	return via((*Local).JoinShard, (*peer).JoinShard).on(ctx, c, 0, req)
}

func (c calls) RefuseHolder(ctx context.Context, req *api.RefuseHolderRequest) (*api.RefuseHolderResponse, error) {
	return via((*Local).RefuseHolder, (*peer).RefuseHolder).on(ctx, c, req.Shard, req)
}

func (c calls) ListHosts(ctx context.Context, req *api.ListHostsRequest) (*api.ListHostsResponse, error) {
	if req.FromCopy {
		return c.copyOfHosts(ctx, req), nil
	}
	return via((*Local).ListHosts, (*peer).ListHosts).on(ctx, c, 0, req)
}

func (c calls) LookUpAge(ctx context.Context, req *api.LookUpAgeRequest) (*api.Snapshot, error) {
	return via((*Local).LookUpAge, (*peer).LookUpAge).byID(ctx, c, "id", req.Id, req)
}

func (c calls) CheckCopy(ctx context.Context, req *api.CheckCopyRequest) (*api.Snapshot, error) {
	return via((*Local).CheckCopy, (*peer).CheckCopy).byID(ctx, c, "snapshot", req.Snapshot, req)
}

func (c calls) ConfirmLosses(ctx context.Context, req *api.ConfirmLossesRequest) (*api.ConfirmLossesResponse, error) {
	return via((*Local).ConfirmLosses, (*peer).ConfirmLosses).routed(ctx, c, req)
}

func (c calls) ReportLosses(ctx context.Context, req *api.ReportLossesRequest) (*api.ReportLossesResponse, error) {
	return via((*Local).ReportLosses, (*peer).ReportLosses).on(ctx, c, req.Shard, req)
}

func (c calls) LookUpHold(ctx context.Context, req *api.LookUpHoldRequest) (*api.LookUpHoldResponse, error) {
	return via((*Local).LookUpHold, (*peer).LookUpHold).routed(ctx, c, req)
}

func (c calls) PrepareSnapshot(ctx context.Context, req *api.Intent) (*api.IntentResponse, error) {
	return via((*Local).PrepareSnapshot, (*peer).PrepareSnapshot).byID(ctx, c, "snapshot", req.Snapshot, req)
}

func (c calls) ClearSnapshot(ctx context.Context, req *api.Intent) (*api.IntentResponse, error) {
	return via((*Local).ClearSnapshot, (*peer).ClearSnapshot).on(ctx, c, 0, req)
}

func (c calls) ListShardHolds(ctx context.Context, req *api.ListShardHoldsRequest) (*api.ListHoldsResponse, error) {
	return via((*Local).ListShardHolds, (*peer).ListShardHolds).on(ctx, c, req.Shard, req)
}

func (c calls) ListShardSnapshots(ctx context.Context, req *api.ListShardSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	return via((*Local).ListShardSnapshots, (*peer).ListShardSnapshots).on(ctx, c, req.Shard, req)
}

// RegisterHost also hears what a command says of itself.
func (l *Local) RegisterHost(ctx context.Context, req *api.RegisterHostRequest) (*api.RegisterHostResponse, error) {
	reply, err := l.Jobs.RegisterHost(ctx, req)
	if err != nil || reply.Fenced || req.Command == api.CommandState_COMMAND_STATE_UNSPECIFIED {
		return reply, err
	}
	holder, _ := ids.ParseHolder(reply.Holder) // the shard has just made it
	interval, err := l.Commands.Hear(ctx, holder.Number, req.Command)
	reply.IntervalMs = interval.Milliseconds()
	return reply, err
}

// Heartbeat notes that a holder lives. That needs no ownership record, but the news of a fence does (I15).
func (l *Local) Heartbeat(ctx context.Context, req *api.HeartbeatRequest) (*api.HeartbeatResponse, error) {
	reply, err := l.Detector.Heartbeat(ctx, req)
	if errors.Is(err, schema.HolderFenced) {
		return nil, cmp.Or(l.AwaitRecord(ctx), err)
	}
	return reply, err
}

// ListHolders adds to the shard's answer how long each holder has been silent, which only the
// failure detector knows.
func (l *Local) ListHolders(ctx context.Context, req *api.ListHoldersRequest) (*api.ListHoldersResponse, error) {
	reply, err := l.Jobs.ListHolders(ctx, req)
	for _, h := range reply.GetHolders() {
		if id, err := ids.ParseHolder(h.Id); err == nil && h.Watched {
			unheard, everHeard := l.Detector.Unheard(id.Number)
			h.UnheardMs = unheard.Milliseconds()
			h.NotYetHeard = !everHeard
			h.Beat = max(h.Beat, l.Detector.Beat(id.Number))
		}
	}
	return reply, err
}

// GetCollector says how the shard's collector is doing.
func (l *Local) GetCollector(ctx context.Context, req *api.GetCollectorRequest) (*api.GetCollectorResponse, error) {
	status, state, err := l.Collector.StatusAndState(ctx)
	if err != nil {
		return nil, err
	}
	if req.GetConfirm() {
		const patience = 3 * time.Second
		confirming, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		err := l.AwaitRecord(confirming)
		if errors.Is(err, arbiter.ErrEnded) { // The next leader can confirm its answer.
			return nil, err
		}
		if err != nil {
			status.Unconfirmed = err.Error()
		}
	} else if l.Owner.MayBeDeposed() {
		status.Unconfirmed = "the bucket has not lately confirmed this leader, so a recovery may have replaced it"
	}
	// One commit can both check the records and pause the shard, so both must come from one state.
	status.Ownership = l.Owner.Describe(state)
	if status.Ownership.Problem != nil {
		status.Problems = append(status.Problems, status.Ownership.Problem)
	}
	status.Problems = append(status.Problems, l.Scrubber.Problems()...)
	status.Problems = append(status.Problems, l.KeyProblems()...)
	status.Problems = append(status.Problems, l.Accountant.Problems()...)
	status.Problems = append(status.Problems, l.Retention.Problems()...)
	status.Problems = append(status.Problems, l.stallProblems()...)
	status.Problems = append(status.Problems, l.HorizonProblems(l.Collector.Clock.Wall())...)
	status.Problems = append(status.Problems, l.DoubtProblems(&state)...)
	l.describeMirrors(status)
	if l.Detector != nil {
		status.Problems = append(status.Problems, l.Detector.Problems()...)
		status.Problems = append(status.Problems, l.Commands.Problems()...)
	}
	return status, nil
}

// ResumeCollector fails with a retryable error while the engine reports trouble, because its alarm
// would pause the collector again at once.
func (l *Local) ResumeCollector(ctx context.Context, req *api.ResumeCollectorRequest) (*api.ResumeCollectorResponse, error) {
	if err := l.Collector.Trouble(); err != nil && !req.GetUncleanStop() {
		return nil, api.Errorf(api.Unavailable, "the collector stays paused while this alarm rings: %v", err)
	}
	return l.Jobs.ResumeCollector(ctx, req)
}

// ListShardSnapshots makes a listing with OnlyIfIntact wait while the store fails to send one of the
// shard's layers. That may be an outage, but it is also how some stores answer for an object that
// they have lost.
func (l *Local) ListShardSnapshots(ctx context.Context, req *api.ListShardSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	if req.Request.GetOnlyIfIntact() && len(l.Scrubber.Problems()) > 0 {
		return nil, l.Unreadable(fmt.Sprint("shard ", l.ID), "the newest snapshots may not be restorable")
	}
	return l.Jobs.ListShardSnapshots(ctx, req)
}

// GetLayer also has a layer read back if the caller suspects it.
func (l *Local) GetLayer(ctx context.Context, req *api.GetLayerRequest) (*api.GetLayerResponse, error) {
	if id, err := ids.ParseLayer(req.Layer); err == nil && req.Suspect {
		if err := l.Scrubber.Report(ctx, id); err != nil {
			return nil, err
		}
		if err := l.AllClears.Outlast(ctx); err != nil { // From the answer on, saves on other shards must wait too.
			return nil, err
		}
	}
	return l.Shard.GetLayer(ctx, req)
}

// DryRunMark says what the shard's collector would reclaim.
func (l *Local) DryRunMark(ctx context.Context, req *api.DryRunMarkRequest) (*api.DryRunMarkResponse, error) {
	report, err := l.Collector.DryRun(ctx, req.DeadLinks)
	if err != nil {
		return nil, err
	}
	return report, l.AwaitRecord(ctx)
}

// Check checks the shard against itself and the bucket.
func (l *Local) Check(ctx context.Context, req *api.CheckRequest) (*api.CheckResponse, error) {
	checkKeys := func(report *api.CheckResponse) error {
		return l.CheckKeys(ctx, func(problem string) { collector.Note(report, problem) })
	}
	sample := func(report *api.CheckResponse) error { return l.Scrubber.Sample(ctx, req, report) }
	report, err := l.Collector.Check(ctx, checkKeys, sample)
	// Whoever reads the report may publish on another shard at once. A shard that does not answer is told later.
	_ = l.TellLosses(ctx)
	if err != nil {
		return nil, err
	}
	return report, l.Owner.CheckLog(ctx, func(problem string) { collector.Note(report, problem) })
}
