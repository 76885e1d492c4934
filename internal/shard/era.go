package shard

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
)

// regainLinks must succeed before a shard that was forced deletes again (I12).
// It has every other shard repeat the pins of its links to this one.
func (s *Shard) regainLinks(ctx context.Context, acceptOrphans bool) error {
	if lacks, err := decide(ctx, s, func(tx *catalog.Tx) (bool, error) { return tx.MayLackLinks(s.Era), nil }); !lacks {
		return err
	}
	shards, err := s.shardsEver(ctx)
	if err != nil {
		return fmt.Errorf("finding all the shards: %v", err)
	}
	var orphans []string
	for other := range shards {
		req := &api.RenewLinksRequest{Shard: other, Forced: uint32(s.ID)}
		for more := other != req.Forced; more; more = req.After != 0 {
			page, err := s.Peers.RenewLinks(ctx, req)
			if err != nil {
				return fmt.Errorf("shard %d must first pin what it needs on this one: %v", other, err)
			}
			orphans, req.After = append(orphans, page.Orphans...), page.Next
		}
	}
	if len(orphans) > 0 && !acceptOrphans {
		return api.Errorf(api.InvalidArgument, "the forced start left orphans on other shards, among them %v; "+
			"end the snapshots and holds that tidemark why shows for those, or let their chains break with gc resume --restored", orphans[:min(len(orphans), 8)])
	}
	return s.do(ctx, func(tx *catalog.Tx) { tx.RegainedLinks(s.Era) })
}

// shardsEver asks the bucket too, since shard 0 may have been forced back to a shorter list.
func (s *Shard) shardsEver(ctx context.Context) (uint32, error) {
	count, err := s.Peers.CountShards(ctx, &api.CountShardsRequest{})
	if err != nil {
		return 0, err
	}
	for n := count.Shards; ; n++ {
		if founded, err := s.Store.Founded(ctx, ids.Shard(n)); !founded {
			return n, err
		}
	}
}

// RenewLinks repeats the pins of a page of this shard's links to a forced one.
func (s *Shard) RenewLinks(ctx context.Context, req *api.RenewLinksRequest) (*api.RenewLinksResponse, error) {
	const page = 64
	reply, parent := &api.RenewLinksResponse{}, ids.Layer{Shard: ids.Shard(req.Forced), Serial: req.After}
	for range page {
		after := parent
		next, err := decide(ctx, s, func(tx *catalog.Tx) (ids.Layer, error) { return tx.NextLink(after), nil })
		if next.Serial == 0 {
			return reply, err
		}
		orphans, err := linking(ctx, s, func(tx *catalog.Tx, answer catalog.LinkAnswer) ([]ids.Layer, error) {
			return tx.RenewLink(next, answer)
		})
		if err != nil {
			return nil, err
		}
		for _, id := range orphans {
			reply.Orphans = append(reply.Orphans, id.String())
		}
		parent = next
	}
	reply.Next = parent.Serial
	return reply, nil
}
