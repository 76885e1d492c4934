package shard

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A lost layer may have descendants on any shard. So for as long as a shard has missing layers, it keeps
// telling the others, which then confirm no publish on top of them, and delete nothing in their favour.
// The others commit what they are told. They forget a loss only when they ask, and its shard says that it has ended.

const (
	lossInterval = time.Second
	// lossPage is how many layers one message names.
	lossPage = 10_000
)

// lostElsewhere reports whether a chain has a layer that another shard has lost. It reads the chain only if any has.
func (s Losses) lostElsewhere(view *schema.View, head ids.Layer) bool {
	if !s.hasForeignLosses.Load() {
		return false
	}
	return slices.ContainsFunc(view.Chain(head), func(e schema.Entry) bool {
		return e.ID.Shard != s.ID && view.Has(schema.ForeignLossKey(e.ID))
	})
}

// findingIn is View.FindingIn, for the parts of a chain that are on other shards too.
func (s Losses) findingIn(view *schema.View, state *schema.State, head ids.Layer) (_ schema.Finding, found bool) {
	finding, found := view.FindingIn(state, head)
	return finding, found || s.lostElsewhere(view, head)
}

// noteForeignLosses brings hasForeignLosses up to date. It runs in a decision, so that an old value never replaces a new one.
func (s Losses) noteForeignLosses(tx *catalog.Tx) {
	some := tx.Count(schema.Table(schema.TableForeignLoss), 1) > 0
	s.hasForeignLosses.Store(some || tx.Err() != nil)
}

// changeForeignLosses commits a change to the row of each of some layers.
func (s Losses) changeForeignLosses(ctx context.Context, layers []ids.Layer, change func(*catalog.Tx, ids.Layer)) error {
	for batch := range slices.Chunk(layers, maxPage) {
		_, err := arbiter.Decide(ctx, s.Arbiter, arbiter.Grant, func(tx *catalog.Tx) (struct{}, error) {
			if err := tx.State.Serving(); err != nil {
				return struct{}{}, err
			}
			for _, id := range batch {
				change(tx, id)
			}
			s.noteForeignLosses(tx)
			return struct{}{}, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func parseLayers(texts []string) (layers []ids.Layer, _ error) {
	f := newForm("losses")
	for _, text := range texts {
		layers = append(layers, field(f, "layers", text, ids.ParseLayer))
	}
	return layers, f.err
}

func formatLayers(layers []ids.Layer) (texts []string) {
	for _, id := range layers {
		texts = append(texts, id.String())
	}
	return texts
}

// ReportLosses records that some layers of another shard are missing.
func (s Losses) ReportLosses(ctx context.Context, req *api.ReportLossesRequest) (*api.ReportLossesResponse, error) {
	lost, err := parseLayers(req.Layers)
	if err != nil {
		return nil, err
	}
	view := s.Arbiter.Committed()
	news := slices.DeleteFunc(lost, func(id ids.Layer) bool { return view.Has(schema.ForeignLossKey(id)) })
	err = s.changeForeignLosses(ctx, news, recovery.RecordForeignLoss)
	return &api.ReportLossesResponse{}, err
}

// ConfirmLosses returns those of some layers of this shard that are still missing, have been dropped, or await a verdict.
func (s Losses) ConfirmLosses(ctx context.Context, req *api.ConfirmLossesRequest) (*api.ConfirmLossesResponse, error) {
	asked, err := parseLayers(req.Layers)
	if err != nil {
		return nil, err
	}
	mayBeClear := s.allClears.Offer() && !s.hasSuspects()
	// This comes before the read, which then sees the finding of a suspect that has just had its verdict.
	var suspected []ids.Layer
	for _, id := range asked {
		if s.awaitsVerdict(id) {
			suspected = append(suspected, id)
		}
	}
	return peek(ctx, s, func(view catalog.Committed) (*api.ConfirmLossesResponse, error) {
		state := view.State()
		hasDropped := state.Drop.Version != 0
		hasMissing := state.Losses.Missing+state.Losses.Alarms > 0
		// A dropped layer stays until the other shards have deleted its descendants.
		lost := slices.DeleteFunc(asked, func(id ids.Layer) bool {
			dropped := hasDropped && view.IsDropped(id.Serial)
			missing := hasMissing && view.Has(schema.MissingKey(id))
			return !dropped && !missing && !slices.Contains(suspected, id)
		})
		isClear := mayBeClear && !hasMissing && !state.Drop.UnderWay && !state.MayLackHolds() // The last two cover all dropped layers that have descendants.
		return &api.ConfirmLossesResponse{Layers: formatLayers(lost), AllClear: isClear && len(lost) == 0}, nil
	})
}

// LossReports returns the task that tells the other shards of this one's missing layers, and asks them about theirs.
func (s Losses) LossReports() task.Task {
	step := func(ctx context.Context) (time.Duration, error) {
		view := s.Arbiter.Committed()
		if own := view.State().Losses; own.Missing+own.Alarms == 0 && !s.hasForeignLosses.Load() {
			return task.Idle(ctx, lossInterval), view.Err()
		}
		telling := s.TellLosses(ctx)
		asking := s.forgetEndedLosses(ctx)
		return lossInterval, cmp.Or(telling, asking)
	}
	return task.Task{Name: "tell other shards of missing layers", Step: step}
}

// TellLosses tells every other shard of this one's missing layers. It goes on after a shard that does not answer.
func (s Losses) TellLosses(ctx context.Context) (failure error) {
	view := s.Arbiter.Committed()
	state := view.State()
	if state.Losses.Missing+state.Losses.Alarms == 0 || state.Serving() != nil {
		return view.Err()
	}
	for other := range uint32(state.Shards) {
		if other == uint32(s.ID) {
			continue
		}
		err := inPages(ctx, s.ID, view, recovery.MissingLayers, func(ctx context.Context, lost []ids.Layer) error {
			_, err := s.Peers.ReportLosses(ctx, &api.ReportLossesRequest{Shard: other, From: uint32(s.ID), Layers: formatLayers(lost)})
			return err
		})
		failure = cmp.Or(failure, err)
	}
	return failure
}

// forgetEndedLosses asks the shards that have reported losses whether those have ended.
func (s Losses) forgetEndedLosses(ctx context.Context) (failure error) {
	if !s.hasForeignLosses.Load() {
		return nil
	}
	view := s.Arbiter.Committed()
	for other := range uint32(view.State().Shards) {
		err := inPages(ctx, ids.Shard(other), view, recovery.ForeignLosses, func(ctx context.Context, reported []ids.Layer) error {
			reply, err := s.Peers.ConfirmLosses(ctx, &api.ConfirmLossesRequest{Shard: other, Layers: formatLayers(reported)})
			if err != nil {
				return err
			}
			stillLost := map[string]bool{}
			for _, id := range reply.Layers {
				stillLost[id] = true
			}
			ended := slices.DeleteFunc(reported, func(id ids.Layer) bool { return stillLost[id.String()] })
			return s.changeForeignLosses(ctx, ended, recovery.ForgetForeignLoss)
		})
		failure = cmp.Or(failure, err)
	}
	return failure
}

// A layerList returns a page of a table of layers, in order.
type layerList func(v *schema.View, after ids.Layer, limit int) []ids.Layer

// inPages sends those layers of a list that belong to one shard. Each page has its own time limit.
func inPages(ctx context.Context, of ids.Shard, view catalog.Committed, list layerList, send func(context.Context, []ids.Layer) error) error {
	for after := (ids.Layer{Shard: of}); ; {
		page := slices.DeleteFunc(list(view.View, after, lossPage), func(id ids.Layer) bool { return id.Shard != of })
		if len(page) == 0 {
			return view.Err()
		}
		after = page[len(page)-1]
		sending, cancel := context.WithTimeout(ctx, lookUpTimeout)
		err := send(sending, page)
		cancel()
		if err != nil {
			return err
		}
	}
}
