package settle

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/chore"
	"github.com/tidemark/tidemark/internal/ids"
)

const idleRest = time.Second

// Chores returns the work that makes a forced start safe.
func (s *Shard) Chores() []chore.Chore {
	chores := []chore.Chore{
		{Name: "settle", Step: (&settler{Shard: s}).step},
		{Name: "look for forgotten holds", Step: (&gleaner{Shard: s}).step},
	}
	if s.ID == 0 {
		chores = append(chores, chore.Chore{Name: "claim holder numbers", Step: s.claimHolders})
	}
	return chores
}

// claimHolders gets shard 0 another block of holder numbers when it needs one.
func (s *Shard) claimHolders(ctx context.Context) (time.Duration, error) {
	const rest = 200 * time.Millisecond
	view := s.Arbiter.Committed()
	state := view.State()
	lowest, due := state.NextBlock()
	if !due {
		return rest, view.Err()
	}
	block, err := s.Store.ClaimHolders(ctx, lowest)
	if err != nil {
		return 0, err
	}
	return rest, s.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) { tx.TakeBlock(block) })
}

// settler runs rounds for as long as a forced start has its own shard unsettled.
type settler struct {
	*Shard
	rounds *rounds
}

func (s *settler) step(ctx context.Context) (time.Duration, error) {
	view := s.Arbiter.Committed()
	if r := view.State().Recovery; !r.Unsettled() || !r.Forced {
		s.rounds = nil
		return idleRest, view.Err()
	}
	if s.rounds == nil {
		// The lowest such shard does the work for all.
		for lower := range uint32(s.ID) {
			if reply, err := s.Peers.SettleShard(ctx, &api.SettleShardRequest{Shard: lower}); err != nil || reply.Unsettled {
				return idleRest, err
			}
		}
		s.rounds = &rounds{peers: s.Peers}
	}
	_, err := s.rounds.step(ctx)
	return 0, err
}

// gleaner finds the holds that nobody would end, because another shard has
// forgotten their link or their holder. Once begun it never ends: such a link's
// pin may arrive at any time, and such a holder may go on taking holds.
type gleaner struct {
	*Shard
	afterLink   uint64
	afterHolder uint32
}

func (g *gleaner) step(ctx context.Context) (time.Duration, error) {
	view := g.Arbiter.Committed()
	if !view.State().Recovery.GoneBack() {
		return idleRest, view.Err()
	}
	if holds := view.LinkHolds(g.afterLink, g.Batch); len(holds) > 0 && view.Err() == nil {
		g.afterLink = holds[len(holds)-1].ID.Serial
		return 0, g.supersede(ctx, holds)
	}
	if holders := view.Holding(g.afterHolder, g.Batch); len(holders) > 0 && view.Err() == nil {
		g.afterHolder = holders[len(holders)-1]
		return 0, g.send(ctx, &api.RemindRequest{Holders: holders})
	}
	g.afterLink, g.afterHolder = 0, 0
	return max(g.Config.ReconcileRest, idleRest), view.Err()
}

func (s *Shard) supersede(ctx context.Context, holds []catalog.LinkHold) error {
	byOwner := map[ids.Shard][]catalog.LinkHold{}
	for _, h := range holds {
		byOwner[h.Token.Shard()] = append(byOwner[h.Token.Shard()], h)
	}
	for _, owner := range slices.Sorted(maps.Keys(byOwner)) {
		req := &api.FindLinksRequest{Shard: uint32(owner)}
		for _, h := range byOwner[owner] {
			req.Links = append(req.Links, linkMessage(h.LinkPin))
		}
		// A shard that does not answer is asked again in the next pass.
		reply, _ := s.Peers.FindLinks(ctx, req)
		if err := s.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) {
			for i, present := range reply.GetPresent() {
				tx.Supersede(byOwner[owner][i], linkPin(present))
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// FindLinks returns the present pins of this shard's links to some parents.
func (s *Shard) FindLinks(ctx context.Context, req *api.FindLinksRequest) (*api.FindLinksResponse, error) {
	return decide(ctx, s, func(tx *catalog.Tx) (*api.FindLinksResponse, error) {
		reply := &api.FindLinksResponse{}
		for _, link := range req.Links {
			if pin, says := tx.PresentPin(linkPin(link).Parent); says {
				reply.Present = append(reply.Present, linkMessage(pin))
			}
		}
		return reply, nil
	})
}
