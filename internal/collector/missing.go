package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// lookAtOnce is how many layers the store is asked about in parallel.
const lookAtOnce = 256

// silence counts, for each layer, the tries in a row in which the store answered other requests but none
// about that layer. Some stores answer like that for an object that they have lost. The zero value is ready.
type silence struct{ tries map[ids.Layer]int }

// count takes the result of one try, and returns the layers that are not worth another.
func (s *silence) count(ctx context.Context, objects Store, layers []schema.Layer, verdicts catalog.Verdicts, err error) (hopeless []ids.Layer) {
	if s.tries == nil {
		s.tries = map[ids.Layer]int{}
	}
	for _, l := range layers {
		if _, answered := verdicts[l.ID]; answered {
			delete(s.tries, l.ID)
		}
	}
	if err == nil || errors.Is(err, store.ErrUnfinished) {
		return nil
	}
	for _, l := range layers {
		if _, answered := verdicts[l.ID]; answered {
			continue
		}
		if objects.Responds(ctx, l.ID) != nil {
			break // An outage must not count against every layer.
		}
		s.tries[l.ID]++
		if s.tries[l.ID] >= maxUnanswered {
			hopeless = append(hopeless, l.ID)
		}
	}
	return hopeless
}

// reportMissing records as missing the layers whose objects the store did not find. The layers must
// have been seen as sealed before the store was asked.
func (c *Collector) reportMissing(ctx context.Context, asked moment, layers []schema.Layer, verdicts catalog.Verdicts) error {
	var denied []ids.Layer
	for _, l := range layers {
		if present, answered := verdicts[l.ID]; answered && !present {
			denied = append(denied, l.ID)
		}
	}
	missing, err := c.reportDenied(ctx, asked, denied, recovery.ReportMissing)
	for _, id := range missing {
		c.Log.Warn("the object of a sealed layer is missing", "layer", id)
	}
	return err
}

// lookAgain asks about the missing layers over and over, because a store can be wrong when it says
// that an object is not there (I13). It waits for longer after each pass, until the losses change.
type lookAgain struct {
	*Collector
	after    ids.Layer
	known    schema.Losses
	interval time.Duration
	due      time.Duration // how much of the present wait is left
}

func (l *lookAgain) step(ctx context.Context) (time.Duration, error) {
	view := l.Arbiter.Committed()
	losses := view.State().Losses
	if losses.Missing+losses.Alarms == 0 || view.Err() != nil {
		return task.Idle(ctx, slowInterval), view.Err()
	}
	if losses != l.known {
		l.known = losses
		l.interval = 0
		l.due = 0
	}
	if l.due > 0 {
		l.due -= slowInterval
		return slowInterval, nil
	}
	next, err := l.glance(ctx, l.after)
	l.after = next
	if next != (ids.Layer{}) {
		return 0, err
	}
	l.due = l.interval
	l.interval = min(l.interval+slowInterval, l.Config.ReconcileRest)
	return slowInterval, err
}

// A missingPage is one page of the missing layers.
type missingPage struct {
	all   []ids.Layer
	own   []schema.Layer    // this shard's
	links []catalog.LinkPin // to those of other shards
	next  ids.Layer         // where the next page begins, or zero at the end
}

// missingAfter returns a page of the missing layers, for its caller to look for them again.
func (c *Collector) missingAfter(after ids.Layer) (page missingPage, _ error) {
	view := c.Arbiter.Committed()
	page.all = recovery.MissingLayers(view.View, after, lookAtOnce)
	if len(page.all) == lookAtOnce {
		page.next = page.all[lookAtOnce-1]
	}
	for _, id := range page.all {
		if l, err := view.Layer(id); err == nil {
			page.own = append(page.own, l)
		} else if link, linked := recovery.PinOfLink(view.View, id); linked {
			page.links = append(page.links, link)
		}
	}
	return page, view.Err()
}

// glance looks for one page of the missing layers, cheaply enough to be repeated often. It returns
// where the next page begins. Damaged layers would seem to be there every time, so it leaves them to the scrub.
func (c *Collector) glance(ctx context.Context, after ids.Layer) (next ids.Layer, _ error) {
	page, err := c.missingAfter(after)
	_, _ = c.askAboutParents(ctx, page.links) // A parent that gets no answer stays missing.
	view := c.Arbiter.Committed()
	layers := slices.DeleteFunc(page.own, func(l schema.Layer) bool { return recovery.Damaged(view.View, l.ID) })
	if err != nil || len(layers) == 0 {
		return page.next, err
	}
	present, _ := c.Store.Present(ctx, layers) // A layer that gets no answer stays missing.
	_, err = c.readBack(ctx, slices.DeleteFunc(layers, func(l schema.Layer) bool { return !present[l.ID] }))
	return page.next, err
}

// readBack reads some missing layers in full, and clears the findings of those that are intact. An
// object that has come back may have other bytes, so nothing less will do. It returns the layers
// about which the store gave no answer.
func (c *Collector) readBack(ctx context.Context, layers []schema.Layer) (unanswered []*probe, _ error) {
	var left []*probe
	for _, l := range layers {
		left = append(left, &probe{layer: l})
	}
	var intact []ids.Layer
	for len(left) > 0 && ctx.Err() == nil {
		c.try(ctx, c.Store.ReadAll, left)
		left = slices.DeleteFunc(left, func(p *probe) bool {
			if p.intact {
				intact = append(intact, p.layer.ID)
			} else if p.unanswered > 0 {
				unanswered = append(unanswered, p)
			}
			return p.intact || p.denials+p.unanswered > 0
		})
	}
	return unanswered, cmp.Or(c.reportIntact(ctx, intact), ctx.Err())
}

// confirmLosses looks for one page of the missing layers again, because an object may have been put back since
// the operator was shown it. It fails if it gets no answer about one, unless that is its finding.
func (c *Collector) confirmLosses(ctx context.Context, after ids.Layer) (checked, parentsGone []ids.Layer, _ error) {
	page, err := c.missingAfter(after)
	if err != nil {
		return nil, nil, err
	}
	unanswered, err := c.readBack(ctx, page.own)
	if err != nil {
		return nil, nil, err
	}
	view := c.Arbiter.Committed()
	for _, p := range unanswered {
		finding, _ := recovery.FindingOf(view.View, p.layer.ID)
		if !finding.Unanswered || c.Store.Responds(ctx, p.layer.ID) != nil {
			return nil, nil, fmt.Errorf("layer %v may be back, and is given up only once the store answers for it or its object is removed: %v", p.layer.ID, p.err)
		}
	}
	parentsGone, err = c.askAboutParents(ctx, page.links)
	return page.all, parentsGone, err
}

// AcceptLoss gives up one page of the missing layers and unaccounted objects that an operator has
// been shown.
func (c *Collector) AcceptLoss(ctx context.Context, req *api.AcceptLossRequest) (*api.AcceptLossResponse, error) {
	after, amongMissing := recovery.MissingAfter(req.From)
	var checked, parentsGone []ids.Layer
	if amongMissing {
		var err error
		checked, parentsGone, err = c.confirmLosses(ctx, after)
		if err != nil {
			return nil, err
		}
	}
	isUnchecked := func(id ids.Layer) bool { return !slices.Contains(checked, id) }
	return arbiter.Decide(ctx, c.Arbiter, arbiter.Background, func(tx *catalog.Tx) (*api.AcceptLossResponse, error) {
		if err := tx.State.Serving(); err != nil {
			return nil, err
		}
		if !recovery.Showed(tx.State, req.FoundBefore) {
			return nil, api.Errorf(api.InvalidArgument, "the shard was starting when it showed its findings, or has restarted since; run the command again")
		}
		if amongMissing && slices.ContainsFunc(recovery.MissingLayers(&tx.View, after, c.Sizes.Batch), isUnchecked) {
			// So many findings have cleared that the page has moved on.
			return &api.AcceptLossResponse{Next: schema.MissingKey(after).Tag(0)}, nil
		}
		return &api.AcceptLossResponse{Next: recovery.AcceptLoss(tx, req.FoundBefore, parentsGone, req.From, c.Sizes.Batch)}, nil
	})
}
