package recoverer

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/ids"
)

const idleInterval = time.Second

// Tasks returns the shard's background tasks. They are idle unless some shard has gone back in time
// or has missing layers.
func (s *Shard) Tasks() []task.Task {
	return []task.Task{
		{Name: "settle", Step: (&recoverer{Shard: s}).step},
		{Name: "ask again about missing parents", Step: (&askAgain{Shard: s}).step},
		{Name: "look for forgotten holds", Step: (&orphanHoldSweeper{linkAsker: linkAsker{Shard: s, apply: recovery.Supersede}}).step},
		{Name: "wait for forgotten links", Step: (&dyingLinkWatcher{linkAsker: linkAsker{Shard: s, apply: recovery.NoteDyingAbroad}}).step},
	}
}

// askAgain repeats the pins of the links whose parents' chains had a missing layer, because that
// layer may have been found since (I13).
type askAgain struct {
	*Shard
	after ids.Layer
}

func (a *askAgain) step(ctx context.Context) (time.Duration, error) {
	view := a.Arbiter.Committed()
	state := view.State()
	// While the shard is recovering, the rounds repeat these pins.
	if state.Losses.Missing == 0 || state.Recovery.Recovering() || view.Err() != nil {
		return idleInterval, view.Err()
	}
	locked := a.repairing.TryLock()
	if !locked {
		return idleInterval, nil
	}
	defer a.repairing.Unlock()
	missing := recovery.MissingLayers(view.View, a.after, a.Batch)
	if len(missing) == 0 {
		a.after = ids.Layer{}
		return 2 * idleInterval, view.Err()
	}
	a.after = missing[len(missing)-1]
	var page recovery.RepairPage
	for _, parent := range missing {
		if pin, linked := recovery.PinOfLink(view.View, parent); linked {
			page.Links = append(page.Links, pin)
		}
	}
	return 0, a.resync(ctx, page, state.Shards)
}

// recoverer runs rounds for as long as its own shard is recovering.
type recoverer struct {
	*Shard
	rounds *rounds
}

func (s *recoverer) step(ctx context.Context) (time.Duration, error) {
	view := s.Arbiter.Committed()
	if !view.State().Recovery.Recovering() {
		s.rounds = nil
		return idleInterval, view.Err()
	}
	if s.rounds == nil {
		// The recovering shard with the lowest number runs the rounds for all of them.
		for lower := range uint32(s.ID) {
			if reply, err := s.Peers.RecoverShard(ctx, &api.RecoverShardRequest{Shard: lower}); err != nil || reply.Recovering {
				return idleInterval, err
			}
		}
		s.rounds = &rounds{peers: s.Peers, Rounds: recovery.SavedRounds(view.View)}
	}
	if _, err := s.rounds.step(ctx); err != nil {
		return 0, err
	}
	progress := s.rounds.Rounds
	progress.Round = slices.Clone(progress.Round) // The decision may outlast this step.
	return 0, s.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) { recovery.SaveRounds(tx, progress) })
}

// orphanHoldSweeper finds the holds that nobody would ever end, because another shard has forgotten
// their link or their holder. Once it has begun, it runs for ever. The delayed pin of a forgotten
// link may arrive at any time, and a forgotten holder may go on taking holds.
type orphanHoldSweeper struct {
	linkAsker
	afterLink   uint64
	afterHolder uint32
}

// dyingLinkWatcher finds out when the other shards have deleted the children of dropped layers.
type dyingLinkWatcher struct {
	linkAsker
	after catalog.LinkPin
}

func (w *dyingLinkWatcher) step(ctx context.Context) (time.Duration, error) {
	if len(w.open) > 0 {
		return w.askOpen(ctx)
	}
	view := w.Arbiter.Committed()
	links := recovery.DyingAbroad(view.View, w.after, w.Batch)
	if len(links) == 0 || view.Err() != nil {
		w.after = catalog.LinkPin{}
		return idleInterval, view.Err()
	}
	w.after = links[len(links)-1].LinkPin
	w.open = questions(links)
	return 0, nil
}

// A linkAsker asks other shards what has become of their links, and applies the answers.
type linkAsker struct {
	*Shard
	apply func(tx *catalog.Tx, old recovery.LinkHold, present catalog.LinkPin)
	open  []question // the questions of the last page that have no answer yet
}

// A question asks one shard what has become of the links that made some holds.
type question struct {
	holds []recovery.LinkHold
	req   *api.FindLinksRequest
	tries int
}

// maxTries is how often a question is asked before it is left to the next pass.
const maxTries = 8

func (g *orphanHoldSweeper) step(ctx context.Context) (time.Duration, error) {
	view := g.Arbiter.Committed()
	if !view.State().Recovery.GoneBack() {
		return idleInterval, view.Err()
	}
	if len(g.open) > 0 {
		return g.askOpen(ctx)
	}
	if holds := recovery.LinkHolds(view.View, g.afterLink, g.Batch); len(holds) > 0 && view.Err() == nil {
		g.afterLink = holds[len(holds)-1].ID.Serial
		g.open = questions(holds)
		return 0, nil
	}
	if holders := recovery.Holding(view.View, g.afterHolder, g.Batch); len(holders) > 0 && view.Err() == nil {
		g.afterHolder = holders[len(holders)-1]
		return 0, g.send(ctx, &api.ResyncRequest{Holders: holders, HolderIds: recovery.HolderIDs(view.View, holders)})
	}
	g.afterLink = 0
	g.afterHolder = 0
	return max(g.Config.ReconcileRest, idleInterval), view.Err()
}

func questions(holds []recovery.LinkHold) (all []question) {
	byOwner := map[ids.Shard][]recovery.LinkHold{}
	for _, h := range holds {
		byOwner[h.Token.Shard()] = append(byOwner[h.Token.Shard()], h)
	}
	for _, owner := range slices.Sorted(maps.Keys(byOwner)) {
		q := question{holds: byOwner[owner], req: &api.FindLinksRequest{Shard: uint32(owner)}}
		for _, h := range q.holds {
			q.req.Links = append(q.req.Links, linkMessage(h.LinkPin))
		}
		all = append(all, q)
	}
	return all
}

// askOpen asks each open question. If the reply is a challenge instead of an answer, the question
// stays open, and is asked again with that challenge. A shard that does not reply at all is asked
// again in the next pass.
func (g *linkAsker) askOpen(ctx context.Context) (time.Duration, error) {
	asked := g.open
	g.open = nil
	for _, q := range asked {
		reply, _ := g.Peers.FindLinks(ctx, q.req)
		if reply.GetChallenge() != nil && q.tries < maxTries {
			again := &api.FindLinksRequest{Shard: q.req.Shard, Links: q.req.Links, Challenge: reply.Challenge}
			g.open = append(g.open, question{q.holds, again, q.tries + 1})
		}
		if len(reply.GetPresent()) != len(q.holds) {
			continue
		}
		err := g.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) {
			for i, present := range reply.Present {
				g.apply(tx, q.holds[i], linkPin(present))
			}
		})
		if err != nil {
			return 0, err
		}
	}
	if len(g.open) > 0 {
		return idleInterval / 2, nil
	}
	return 0, nil
}

// FindLinks says what has become of some of this shard's links. Denying that a link exists lets its
// parent be deleted, so the shard must first prove that no other history has made that link (I15).
// It does so by writing its ownership record after it was asked. Until then it replies with a
// challenge, which names the moment of the question, and which the caller sends back with its next
// attempt.
func (s *Shard) FindLinks(ctx context.Context, req *api.FindLinksRequest) (*api.FindLinksResponse, error) {
	challenge := req.Challenge
	if challenge.GetEpoch() != s.Owner.Epoch {
		challenge = nil
	}
	proven := challenge != nil && s.Owner.Covered().Covers(challenge.Place)
	reply, err := decide(ctx, s, func(tx *catalog.Tx) (*api.FindLinksResponse, error) {
		var present []*api.Link
		denies := false
		for _, link := range req.Links {
			pin := recovery.PresentPin(tx, linkPin(link))
			denies = denies || pin != linkPin(link)
			present = append(present, linkMessage(pin))
		}
		switch {
		case proven || !denies:
			return &api.FindLinksResponse{Present: present}, nil
		case challenge != nil:
			return &api.FindLinksResponse{Challenge: challenge}, nil
		}
		return &api.FindLinksResponse{Challenge: &api.RecordChallenge{Epoch: s.Owner.Epoch, Place: recovery.NewPlace(tx)}}, nil
	})
	if reply.GetChallenge() != nil {
		s.Owner.Ask()
	}
	return reply, err
}
