package collector

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// unlink does for links what sweep does for layers. It passes over the queue of dying links again
// and again, and releases their holds.
type unlink struct {
	*Collector
	recount *recount
	after   uint64
	down    []ids.Shard // shards that have failed in this pass

	// failedAt has the place in the queue at which each shard last failed. The next pass skips that
	// shard's links up to there, in case the fault was with the link and not with the shard.
	failedAt map[ids.Shard]uint64
}

func (u *unlink) step(ctx context.Context) (time.Duration, error) {
	view := u.Arbiter.Committed()
	counting := u.recount.isBusy()
	page := view.DyingLinks(u.recount.proofs(), schema.From(u.after), u.Sizes.Batch)
	if page.Uncovered {
		u.Owner.Ask()
	}
	if page.Last == 0 {
		maps.DeleteFunc(u.failedAt, func(shard ids.Shard, _ uint64) bool { return !slices.Contains(u.down, shard) })
		mayHaveWork := counting || page.Uncovered || u.after != 0
		u.after = 0
		u.down = nil
		if !mayHaveWork {
			return task.Idle(ctx, 4*pollInterval), view.Err()
		}
		return 4 * pollInterval, view.Err()
	}
	u.after = page.Last
	gone, failed := u.releaseAll(ctx, page.Links)
	if len(gone) == 0 {
		return 0, failed
	}
	return 0, u.do(ctx, func(tx *catalog.Tx) {
		for _, link := range gone {
			tx.ConfirmLink(link)
		}
	})
}

// releaseAll returns the links whose holds are gone, and the error of one of the others.
func (u *unlink) releaseAll(ctx context.Context, links []catalog.DyingLink) (gone []catalog.DyingLink, failed error) {
	var mu sync.Mutex
	var calls []func()
	for _, link := range links {
		calls = append(calls, func() {
			mu.Lock()
			// A shard that is down must not hold up the links to the others.
			skipped := slices.Contains(u.down, link.Parent.Shard) || link.Place() <= u.failedAt[link.Parent.Shard]
			mu.Unlock()
			if skipped {
				return
			}
			err := u.release(ctx, link)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failed = err
				u.noteFailure(link, err)
				return
			}
			gone = append(gone, link)
		})
	}
	u.SideBySide.Run(calls)
	return gone, failed
}

// noteFailure skips a link's shard for the remainder of this pass, unless the shard has answered
// and has refused only this link.
func (u *unlink) noteFailure(link catalog.DyingLink, err error) {
	if api.ReasonOf(err).Retryable() {
		u.down = append(u.down, link.Parent.Shard)
		u.failedAt[link.Parent.Shard] = link.Place()
	}
}

// release repeats a link's pin, and releases the hold if there is one. After
// that, no late copy of the pin can be granted (I10).
func (u *unlink) release(ctx context.Context, pin catalog.DyingLink) error {
	pinned, err := u.Peers.PinForLink(ctx, &api.PinForLinkRequest{Token: pin.Token.String(), Layer: pin.Parent.String(), Dying: true})
	switch api.ReasonOf(err) {
	case "":
		age := u.Clock.Wall().UnixMilli() - pin.Since()
		_, err = u.Peers.ReleaseLink(ctx, &api.ReleaseLinkRequest{Hold: pinned.Hold.Id, GarbageMs: age})
	case api.LayerCondemned, api.NotFound, api.TokenExpired, api.LayerNotSealed:
		// The link has no hold.
		return nil
	}
	return err
}

// forwardExpirer drops the token records of forwarded requests. It first asks the shard to which
// each was forwarded. If a record were dropped while that shard could still answer for the token,
// the token could get two results (I8).
type forwardExpirer struct {
	*Collector
	after ids.Token
}

func (s *forwardExpirer) step(ctx context.Context) (time.Duration, error) {
	view := s.Arbiter.Committed()
	forwards := view.OldForwards(s.after, s.Sizes.Batch)
	if len(forwards) == 0 || view.Err() != nil {
		s.after = ids.Token{}
		return max(s.Config.TokenWindow/10, slowInterval), view.Err()
	}
	s.after = forwards[len(forwards)-1].Token
	tokens := map[ids.Shard][][]byte{}
	for _, f := range forwards {
		tokens[f.To] = append(tokens[f.To], f.Token[:])
	}
	var expired [][]byte
	for _, shard := range slices.Sorted(maps.Keys(tokens)) {
		// A shard that does not answer is asked again in the next pass.
		reply, _ := s.Peers.ExpireForwards(ctx, &api.ExpireForwardsRequest{Shard: uint32(shard), Tokens: tokens[shard]})
		expired = append(expired, reply.GetExpired()...)
	}
	return 0, s.do(ctx, func(tx *catalog.Tx) {
		for _, token := range expired {
			tx.DropForward(ids.Token(token))
		}
	})
}
