package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// ResumeCollector ends every pause, if the request acknowledges the reason of each. With UncleanStop it only vouches for an unclean stop.
func (s Recovery) ResumeCollector(ctx context.Context, req *api.ResumeCollectorRequest) (*api.ResumeCollectorResponse, error) {
	before, err := decide(ctx, s, func(tx *catalog.Tx) (schema.State, error) {
		tx.RestsOnItself() // A deposed group does not know of a later pause.
		return *tx.State, checkPauseVersion(tx.State, req)
	})
	if err != nil {
		return nil, err
	}
	if req.GetUncleanStop() {
		err = s.vouchForStop(ctx, req, before)
	} else {
		err = s.resume(ctx, req, before)
	}
	if err != nil {
		return nil, err
	}
	return &api.ResumeCollectorResponse{}, nil
}

func (s Recovery) vouchForStop(ctx context.Context, req *api.ResumeCollectorRequest, before schema.State) error {
	if before.Pauses.Has(schema.PausedByEarlierVersion) {
		if err := s.allWhole(ctx); err != nil {
			return err
		}
		if err := s.allAgree(ctx, before); err != nil {
			return err
		}
	}
	_, err := decide(ctx, s, func(tx *catalog.Tx) (struct{}, error) {
		if err := checkPauseVersion(tx.State, req); err != nil {
			return struct{}{}, err
		}
		recovery.VouchForStop(tx)
		return struct{}{}, nil
	})
	return err
}

var errStoppedAnew = api.StoppedAnew.Errorf(api.InvalidArgument, "pause_version: deletion has been stopped since the command began, or since that version was read; "+
	"see tidemark status, and then run gc resume again, or call again with the pause_version from GetCollector")

func (s Recovery) resume(ctx context.Context, req *api.ResumeCollectorRequest, before schema.State) error {
	if before.MayLackHolds() {
		if err := s.allWhole(ctx); err != nil {
			return err
		}
		if err := s.allAgree(ctx, before); err != nil {
			return err
		}
	}
	if err := s.mayResume(&before, req); err != nil {
		return err
	}
	if before.MayLackHolds() && !req.GetAbandonVolumes() {
		if err := s.doubt.allHoldsChecked(ctx); err != nil {
			return err
		}
	}
	_, err := decide(ctx, s, func(tx *catalog.Tx) (struct{}, error) {
		if tx.State.Drop.Version != before.Drop.Version {
			return struct{}{}, schema.ErrDropping
		}
		err := s.mayResume(tx.State, req)
		if err == nil {
			recovery.Resume(tx)
		}
		return struct{}{}, err
	})
	return err
}

func (s Recovery) mayResume(state *schema.State, req *api.ResumeCollectorRequest) error {
	if state.MayLackHolds() && state.Losses.Alarms > 0 { // as in allWhole
		return errMissingLayers(int(s.ID))
	}
	if err := recovery.MayResume(state, req.GetAlarm(), req.GetRestored()); err != nil {
		return api.Errorf(api.InvalidArgument, "%v", err)
	}
	return checkPauseVersion(state, req)
}

// checkPauseVersion refuses a request that would end something of which its sender may not know.
func checkPauseVersion(state *schema.State, req *api.ResumeCollectorRequest) error {
	endsPause := state.Pauses.Reasons != 0 || state.Losses.Alarms > 0
	if req.GetUncleanStop() {
		endsPause = state.Pauses.Has(schema.PausedByEarlierVersion)
	}
	acts := endsPause || state.Doubt.NeedsOperator
	if acts && req.GetPauseVersion() != state.Pauses.Version {
		return errStoppedAnew
	}
	return nil
}

func errMissingLayers(shard int) error {
	return api.Errorf(api.InvalidArgument, "shard %d has missing layers; put them back, or give them up with tidemark gc accept-loss", shard)
}

// allWhole returns an error while any shard is dropping layers, or has missing ones. A link whose parent
// a salvage has lost has no hold on that parent. So if a shard resumed deletion meanwhile, it could delete
// the rest of a chain that no operator has given up (I13).
func (s Recovery) allWhole(ctx context.Context) error {
	shards, err := SettledLosses(ctx, s.Peers, s.SideBySide)
	if i := slices.IndexFunc(shards, func(l *api.CountLossesResponse) bool { return l.Missing > 0 }); i >= 0 {
		return errMissingLayers(i)
	}
	return err
}

// SettledLosses returns every shard's losses, or fails unless there was a moment at which none was dropping.
// A drop may move on to a shard that has just answered, so all are asked twice.
func SettledLosses(ctx context.Context, peers api.PeerServiceClient, sideBySide task.Runner) ([]*api.CountLossesResponse, error) {
	first, err := everyShardsLosses(ctx, peers, sideBySide)
	if err != nil {
		return nil, err
	}
	second, err := everyShardsLosses(ctx, peers, sideBySide)
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(first, second, func(a, b *api.CountLossesResponse) bool { return a.Version == b.Version }) {
		return nil, api.Errorf(api.Unavailable, "%v", schema.ErrDropping)
	}
	return second, nil
}

// everyShardsLosses asks the shards side by side, because each answer may wait for the bucket (W1).
func everyShardsLosses(ctx context.Context, peers api.PeerServiceClient, sideBySide task.Runner) ([]*api.CountLossesResponse, error) {
	count, err := peers.CountShards(ctx, &api.CountShardsRequest{})
	if err != nil {
		return nil, err
	}
	shards := make([]*api.CountLossesResponse, count.Shards)
	errs := make([]error, count.Shards)
	var calls []func()
	for shard := range count.Shards {
		calls = append(calls, func() { shards[shard], errs[shard] = peers.CountLosses(ctx, &api.CountLossesRequest{Shard: shard}) })
	}
	sideBySide.Run(calls)
	return shards, cmp.Or(errs...)
}

// CountLosses says what the shard lacks and has dropped. It fails while the shard is dropping.
func (s Recovery) CountLosses(ctx context.Context, _ *api.CountLossesRequest) (*api.CountLossesResponse, error) {
	return decideInBackground(ctx, s, func(tx *catalog.Tx) (*api.CountLossesResponse, error) {
		d := tx.State.Drop
		if d.UnderWay {
			return nil, fmt.Errorf("shard %d: %w", s.ID, schema.ErrDropping)
		}
		return &api.CountLossesResponse{
			Missing: tx.State.Losses.Missing, Version: d.Version, MayLackHolds: tx.State.MayLackHolds(), MayLackLayers: recovery.MayLackLayers(tx.State),
			Dropped: &api.Dropped{Layers: d.Layers, Snapshots: d.Snapshots, Holds: d.Holds, Names: d.Names},
		}, nil
	})
}
