package backup

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
)

const (
	mendPage = 2048
	// asksAtOnce lets the pins and stamps of a page share commits.
	asksAtOnce = 128
	// A loss takes three rounds to cross a link, and a chain has few of those.
	maxRounds = 4 * catalog.MaxDepth
)

// Settle makes the shards of a restored catalog agree with each other and with
// the bucket, and then lets them grant. It returns what each has dropped, or
// nothing if there was nothing to settle. It can be cut short and run again.
func Settle(ctx context.Context, peers api.PeerServiceClient) ([]*api.Dropped, error) {
	// Shard 0 finishes last, so it speaks for all. It also has the true list of shards.
	first, err := peers.SettleShard(ctx, &api.SettleShardRequest{FinishAt: new(int64(-1))}) // which only asks
	if err != nil || !first.Unsettled {
		return nil, err
	}
	var last []*api.SettleShardResponse
	for range maxRounds {
		round := make([]*api.SettleShardResponse, first.Shards)
		passes, passing := errgroup.WithContext(ctx)
		for shard := range first.Shards {
			passes.Go(func() (err error) {
				round[shard], err = peers.SettleShard(passing, &api.SettleShardRequest{Shard: shard})
				return err
			})
		}
		if err := passes.Wait(); err != nil {
			return nil, err
		}
		// The counts are durable, so a change shows even if its pass was repeated, or was somebody else's.
		if slices.EqualFunc(last, round, func(a, b *api.SettleShardResponse) bool { return a.Changes == b.Changes }) {
			var dropped []*api.Dropped
			for _, shard := range round {
				dropped = append(dropped, shard.Dropped)
			}
			return dropped, finish(ctx, peers, round)
		}
		last = round
	}
	return nil, api.Errorf(api.InvalidArgument, "the shards do not come to agree; check the nodes' clocks")
}

func finish(ctx context.Context, peers api.PeerServiceClient, round []*api.SettleShardResponse) error {
	one := func(ctx context.Context, shard uint32) error {
		reply, err := peers.SettleShard(ctx, &api.SettleShardRequest{Shard: shard, FinishAt: &round[shard].Changes})
		if err == nil && reply.Unsettled {
			err = api.Errorf(api.Unavailable, "it changed after its last pass; try again")
		}
		return err
	}
	if err := onOtherShards(ctx, len(round), one); err != nil {
		return err
	}
	return one(ctx, 0)
}

// SettleShard makes one pass over the shard, or finishes it.
func (s *Shard) SettleShard(ctx context.Context, req *api.SettleShardRequest) (*api.SettleShardResponse, error) {
	var err error
	if req.FinishAt != nil {
		err = s.do(ctx, func(tx *catalog.Tx) { tx.FinishSettling(*req.FinishAt) })
	} else {
		err = s.pass(ctx)
	}
	if err != nil {
		return nil, err
	}
	state, err := s.state(ctx)
	r := state.Restore
	return &api.SettleShardResponse{
		Unsettled: r.Unsettled(), Shards: uint32(state.Shards), Changes: r.Changes,
		Dropped: &api.Dropped{Layers: r.Layers, Snapshots: r.Snapshots, Holds: r.Holds, Names: r.Names},
	}, err
}

func (s *Shard) pass(ctx context.Context) error {
	state, err := s.state(ctx)
	if err == nil && !state.Restore.Walked() {
		if err = s.Walk(ctx); err == nil {
			err = s.do(ctx, (*catalog.Tx).Walked)
		}
	}
	for page := (catalog.MendPage{}); err == nil && !page.Done; {
		last := page
		page, err = arbiter.Decide(ctx, s.Arbiter, arbiter.Background, func(tx *catalog.Tx) (catalog.MendPage, error) {
			return tx.Mend(last, mendPage), nil
		})
		if err == nil {
			err = s.askOthers(ctx, page)
		}
	}
	return err
}

func (s *Shard) askOthers(ctx context.Context, page catalog.MendPage) error {
	for _, id := range page.Lost {
		s.Log.Warn("the restore drops a snapshot whose chain is not whole", "snapshot", id)
	}
	asks, ctx := errgroup.WithContext(ctx)
	asks.SetLimit(asksAtOnce)
	for _, pin := range page.Links {
		asks.Go(func() error { return s.pinAgain(ctx, pin) })
	}
	for _, name := range page.Names {
		asks.Go(func() error { return s.stampAgain(ctx, name) })
	}
	return asks.Wait()
}

func (s *Shard) pinAgain(ctx context.Context, pin catalog.LinkPin) error {
	pinned, err := s.Peers.PinForLink(ctx, &api.PinForLinkRequest{Token: pin.Token.String(), Layer: pin.Parent.String()})
	reason := api.ReasonOf(err)
	// A parent that is still open was sealed after its shard was copied, so the link is younger than the backup.
	gone := reason == api.NotFound || reason == api.LayerCondemned || reason == api.LayerNotSealed
	if gone || reason == api.TokenExpired || err == nil && pinned.Hold.Released {
		return s.do(ctx, func(tx *catalog.Tx) { tx.Relink(pin, gone) })
	}
	return err
}

// stampAgain uses the lowest ticket. Any will make a deletion ask shard 0 first.
func (s *Shard) stampAgain(ctx context.Context, name catalog.Name) error {
	_, err := s.Peers.StampSnapshot(ctx, &api.Ticket{Snapshot: name.Snapshot.String(), Ticket: 1})
	if reason := api.ReasonOf(err); reason == api.NotFound || reason == api.SnapshotDeleted {
		s.Log.Warn("the restore drops a name whose snapshot is gone", "name", name.Name, "snapshot", name.Snapshot)
		return s.do(ctx, func(tx *catalog.Tx) { tx.Unname(name) })
	}
	return err
}

func (s *Shard) do(ctx context.Context, decide func(*catalog.Tx)) error {
	return s.Arbiter.Do(ctx, arbiter.Background, decide)
}
