package shard

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// Start must succeed before the shard gets any call, and before its collector
// runs (I12). A new shard 0 starts the list with this many shards. Any other new
// shard announces itself in the bucket, then joins the list, then copies the fences and the
// settings, and only then may grant (I9), or delete what a least time in the trash must keep.
func (s Joining) Start(ctx context.Context, shards int) error {
	do := func(f func(*catalog.Tx)) error { return s.Arbiter.Do(ctx, arbiter.Grant, f) }
	ready, err := arbiter.Decide(ctx, s.Arbiter, arbiter.Grant, func(tx *catalog.Tx) (bool, error) {
		recovery.NoteColdStart(tx, s.coldStart, s.keptSince)
		recovery.NoteGroup(tx, s.engineGroup)
		recovery.SkipSerials(tx)
		tx.ClearOthers()
		s.losses.noteForeignLosses(tx)
		return tx.State.Ready, nil
	})
	if err != nil {
		return err
	}
	if ready {
		return s.endIntents(ctx)
	}
	if s.ID == 0 {
		secret := rand.Text()
		if s.storeTime == nil {
			return do(func(tx *catalog.Tx) { registry.Found(tx, secret, shards) })
		}
		now := s.storeTime().UnixMilli()
		return do(func(tx *catalog.Tx) { registry.FoundAt(tx, secret, shards, now) })
	}
	if err := s.announce(ctx); err != nil {
		return err
	}
	var lastHolder uint32
	var lastPolicy uint64
	for {
		page, err := s.Peers.JoinShard(ctx, &api.JoinShardRequest{Shard: uint32(s.ID), AfterHolder: lastHolder, PoliciesAfter: lastPolicy})
		if err != nil {
			return err
		}
		if len(page.Fenced) == 0 && len(page.Policies) == 0 {
			return do(func(tx *catalog.Tx) {
				registry.LearnHorizon(tx, page.HorizonUnixMs, page.HorizonTrailMs)
				registry.Join(tx, string(page.Secret), int(page.Shards), page.HorizonUnixMs)
				recovery.InheritPauses(tx, page.OperatorsPause, page.Restored)
			})
		}
		if err := do(func(tx *catalog.Tx) {
			for _, holder := range page.Fenced {
				tx.Refuse(holder)
			}
			for _, policy := range page.Policies {
				tx.Tenants().CopyPolicy(policy)
			}
		}); err != nil {
			return err
		}
		if n := len(page.Fenced); n > 0 {
			lastHolder = page.Fenced[n-1]
		}
		if n := len(page.Policies); n > 0 {
			lastPolicy = page.Policies[n-1].Changed
		}
	}
}

// HorizonProblems says if the shard refuses new tokens, because its horizon is ahead of the node's clock and the store's.
func (s Joining) HorizonProblems(now time.Time) []*api.Problem {
	horizon := time.UnixMilli(s.Arbiter.Committed().State().Horizon)
	if !horizon.After(now) || s.storeTime != nil && !horizon.After(s.storeTime()) {
		return nil
	}
	return []*api.Problem{{
		Kind: "horizon_ahead",
		What: fmt.Sprintf("every new request is refused with token_expired until %s, because the clocks were ahead earlier, or are behind now",
			horizon.UTC().Format(time.RFC3339)),
		Advice: "check the clocks; if they are right, wait until then, or found the repository again if it has no data yet",
	}}
}

// announce records this shard in the bucket, but only once shard 0 serves. If two clusters are
// founded on one bucket, the one that has lost the race for shard 0 must not win the other shards
// (I15).
func (s Joining) announce(ctx context.Context) error {
	if s.announceInBucket == nil {
		return nil
	}
	if _, err := s.Peers.CountShards(ctx, &api.CountShardsRequest{}); err != nil {
		return err
	}
	return s.announceInBucket(ctx)
}

// JoinShard lists a shard and returns a page of fences. It runs on shard 0.
func (s Joining) JoinShard(ctx context.Context, req *api.JoinShardRequest) (*api.JoinShardResponse, error) {
	if err := checkListable(req.Shard); err != nil {
		return nil, err
	}
	return decide(ctx, s, func(tx *catalog.Tx) (*api.JoinShardResponse, error) {
		registry.ListShard(tx, ids.Shard(req.Shard))
		return &api.JoinShardResponse{
			Secret: []byte(tx.State.Secret), Shards: uint32(tx.State.Shards), HorizonUnixMs: tx.State.Horizon, HorizonTrailMs: tx.State.Trail,
			Fenced:         tx.Fenced(req.AfterHolder, maxPage),
			Policies:       tx.Tenants().ChangesAfter(req.PoliciesAfter, tenants.ReportPage),
			OperatorsPause: tx.State.Pauses.Operator, Restored: tx.State.Pauses.Has(schema.PausedBySalvage),
		}, nil
	})
}

func checkListable(shard uint32) error {
	if shard >= ids.MaxShards {
		return api.Errorf(api.InvalidArgument, "shard: use less than %d", ids.MaxShards)
	}
	return nil
}

// CountShards returns the length of the list. It runs on shard 0.
func (s Joining) CountShards(ctx context.Context, _ *api.CountShardsRequest) (*api.CountShardsResponse, error) {
	return peek(ctx, s, func(view catalog.Committed) (*api.CountShardsResponse, error) {
		return &api.CountShardsResponse{Shards: uint32(view.State().Shards)}, nil
	})
}
