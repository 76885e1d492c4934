package collector

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// lookAtOnce is how many layers the store is asked about in parallel.
const lookAtOnce = 256

// lookForLayers is the first part of a recovery (I12). The lost commits may have deleted any layer,
// and a listing may still show a deleted object, so the store is asked about each layer. The
// position is committed after each page, so it survives errors and failovers.
type lookForLayers struct {
	*Collector
	unasked []schema.Layer // the layers of the present page that have no answer yet
	through uint64         // the last serial of that page, or 0 if it is the last page
	inPage  bool           // whether there is a present page
}

func (l *lookForLayers) step(ctx context.Context) (time.Duration, error) {
	if !l.inPage {
		view := l.Arbiter.Committed()
		state := view.State()
		if state.Recovery.Scanned() {
			return time.Hour, view.Err() // Another recovery can only begin with another epoch.
		}
		if !recovery.MayScan(&state) {
			return pollInterval, nil
		}
		layers, last := view.Layers(state.Reconcile.After, l.Sizes.Page)
		if view.Err() != nil {
			return 0, view.Err()
		}
		l.unasked = slices.DeleteFunc(layers, func(l schema.Layer) bool { return l.State != schema.Sealed || l.Synthetic })
		l.through = last
		l.inPage = true
	}
	if len(l.unasked) > 0 {
		return 0, l.askSome(ctx)
	}
	l.inPage = false
	through := l.through
	return 0, l.do(ctx, func(tx *catalog.Tx) {
		if tx.State.Recovery.Scanned() || !recovery.MayScan(tx.State) {
			return // This step is being repeated, or a takeover has begun another recovery.
		}
		tx.Checkpoint(&tx.State.Reconcile, through, 0)
		if through == 0 {
			recovery.FinishScan(tx)
		}
	})
}

// askSome asks the store about some of the page's layers. Those that get no answer are left for the
// next step.
func (l *lookForLayers) askSome(ctx context.Context) error {
	some := l.unasked[:min(len(l.unasked), lookAtOnce)]
	verdicts, err := l.Store.Present(ctx, some)
	if err := l.reportMissing(ctx, some, verdicts); err != nil {
		return err
	}
	l.unasked = slices.DeleteFunc(l.unasked, func(layer schema.Layer) bool {
		_, answered := verdicts[layer.ID]
		return answered
	})
	if len(verdicts) > 0 {
		return nil
	}
	return err
}

// reportMissing records as missing the layers whose objects the store did not find. The layers must
// have been seen as sealed before the store was asked. One counts as missing only if it is still
// sealed, because otherwise it may simply have been deleted.
func (c *Collector) reportMissing(ctx context.Context, layers []schema.Layer, verdicts catalog.Verdicts) error {
	var denied []ids.Layer
	for _, l := range layers {
		if present, answered := verdicts[l.ID]; answered && !present {
			denied = append(denied, l.ID)
		}
	}
	if len(denied) == 0 {
		return nil
	}
	missing, err := arbiter.Decide(ctx, c.Arbiter, arbiter.Background, func(tx *catalog.Tx) (missing []ids.Layer, _ error) {
		for _, id := range denied {
			stillSealed := recovery.ReportMissing(tx, id)
			if stillSealed {
				missing = append(missing, id)
			}
		}
		return missing, nil
	})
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
		return slowInterval, view.Err()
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
	next, err := l.recheck(ctx, l.after)
	l.after = next
	if next != (ids.Layer{}) {
		return 0, err
	}
	l.due = l.interval
	l.interval = min(l.interval+slowInterval, l.Config.ReconcileRest)
	return slowInterval, err
}

// recheck asks the store about one page of the missing layers. It returns where the next page
// begins, or zero at the end. It leaves parents on other shards to package recoverer.
func (c *Collector) recheck(ctx context.Context, after ids.Layer) (next ids.Layer, _ error) {
	view := c.Arbiter.Committed()
	missing := recovery.MissingLayers(view.View, after, lookAtOnce)
	if len(missing) == lookAtOnce {
		next = missing[lookAtOnce-1]
	}
	var own []schema.Layer
	for _, id := range missing {
		if l, err := view.Layer(id); err == nil {
			own = append(own, l)
		}
	}
	if len(own) == 0 || view.Err() != nil {
		return next, view.Err()
	}
	verdicts, _ := c.Store.Present(ctx, own) // A layer that gets no answer stays missing.
	return next, c.do(ctx, func(tx *catalog.Tx) {
		for _, l := range own {
			if verdicts[l.ID] {
				recovery.ReportSeen(tx, l.ID)
			}
		}
	})
}

// AcceptLoss gives up one page of the missing layers and unaccounted objects that an operator has
// been shown.
func (c *Collector) AcceptLoss(ctx context.Context, req *api.AcceptLossRequest) (*api.AcceptLossResponse, error) {
	// An object may have been put back since the operator was shown it.
	if after, missing := recovery.MissingAfter(req.From); missing {
		if _, err := c.recheck(ctx, after); err != nil {
			return nil, err
		}
	}
	return arbiter.Decide(ctx, c.Arbiter, arbiter.Background, func(tx *catalog.Tx) (*api.AcceptLossResponse, error) {
		if err := tx.State.Serving(); err != nil {
			return nil, err
		}
		if !tx.State.Recovery.Scanned() {
			return nil, schema.ErrRecovering
		}
		if !recovery.Showed(tx.State, req.FoundBefore) {
			return nil, api.Errorf(api.InvalidArgument, "the shard was not settled when it showed its findings, or has restarted since; run the command again")
		}
		return &api.AcceptLossResponse{Next: recovery.AcceptLoss(tx, req.FoundBefore, req.From, c.Sizes.Batch)}, nil
	})
}
