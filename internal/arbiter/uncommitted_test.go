package arbiter

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/synthetic"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
)

// The decisions that a leader never commits may come back after its successor has granted (G10, G21).

type steppedOrder struct {
	*Order
	t *testing.T
}

func beginEpoch(t *testing.T, rows engine.Shard) steppedOrder {
	order, err := Begin(t.Context(), rows, Settings{Clock: &clock.System{}, TokenWindow: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	return steppedOrder{order, t}
}

func beginStepped(t *testing.T) steppedOrder {
	o := beginEpoch(t, memory.New())
	o.commit(catalogtest.Own)
	return o
}

// decide returns the error with which the decision is undone, if it is.
func (o steppedOrder) decide(f func(*catalog.Tx)) (undone error) {
	o.Decide(f, func(err error) { undone = err })
	return undone
}

func (o steppedOrder) commit(f func(*catalog.Tx)) {
	o.t.Helper()
	if err := o.decide(f); err != nil {
		o.t.Fatal(err)
	}
	group := o.Cut()
	o.Complete(group, group.Wait())
}

func TestALayerIsCondemnedOnlyOnceItsLastReleaseIsCommitted(t *testing.T) {
	o := beginStepped(t)
	var layer ids.Layer
	o.commit(func(tx *catalog.Tx) {
		layer.Serial, _ = synthetic.Load(tx, catalog.Request{Token: ids.NewToken()}, ids.Layer{}, make([]synthetic.Layer, 1), catalog.LinkAnswer{})
		tx.Propose([]uint64{layer.Serial})
	})
	stateAfterCondemning := func(proposals []catalog.Proposal) schema.LayerState {
		o.commit(func(tx *catalog.Tx) { tx.Condemn(proposals) })
		row, _ := o.Committed().Layer(layer)
		return row.State
	}
	proposals := o.Committed().Proposals(schema.From(0), 10)
	var hold schema.Hold
	o.commit(func(tx *catalog.Tx) {
		hold, _ = tx.AnswerLink(catalog.LinkRequest{LinkPin: catalog.LinkPin{Parent: layer, Token: ids.LinkTokenAt(tx.Env.Now, 1, 1)}})
	})
	_ = o.decide(func(tx *catalog.Tx) { tx.ReleaseLink(hold.ID, 0) })

	if stateAfterCondemning(proposals) != schema.Sealed {
		t.Fatal("the layer was condemned while the next leader could still see its hold")
	}
	if stateAfterCondemning(o.Committed().Proposals(schema.From(0), 10)) != schema.Condemned {
		t.Error("the layer was not proposed again")
	}
}

func TestALeaderIssuesNoMoreSerialsThanItsSuccessorSkips(t *testing.T) {
	o := beginStepped(t)
	issueMost := func(tx *catalog.Tx) {
		for range schema.MostUncommitted * 2 / 3 {
			tx.NewSerial()
		}
	}
	if err := o.decide(issueMost); err != nil {
		t.Fatal(err)
	}
	if err := o.decide(issueMost); !errors.Is(err, ErrOverloaded) {
		t.Errorf("too many serials are uncommitted, and the decision got %v", err)
	}
	o.commit(func(*catalog.Tx) {})
	o.commit(issueMost)
}

func TestALeaderRegistersNoNewHostUntilItsEpochIsShipped(t *testing.T) {
	rows := memory.New()
	var err error
	register := func(host string) func(*catalog.Tx) {
		return func(tx *catalog.Tx) { _, err = registry.Register(tx, host, "boot") }
	}
	ship := func(tx *catalog.Tx) { tx.State.Shipping.Below = tx.NewSerial() + 1 }
	first := beginEpoch(t, rows)
	first.commit(catalogtest.Own)
	first.commit(func(tx *catalog.Tx) { tx.State.Shards = 1 })
	first.commit(register("known"))
	first.commit(ship)

	next := beginEpoch(t, rows)
	next.commit(register("known"))
	if err != nil {
		t.Errorf("a known boot needs no bucket, and got %v", err)
	}
	next.commit(register("new"))
	if !errors.Is(err, schema.ErrNewEpoch) {
		t.Errorf("the first leader may have given the next number to another host, and a new one got %v", err)
	}
	next.commit(ship)
	next.commit(register("new"))
	if err != nil {
		t.Errorf("the epoch is shipped, and a new host got %v", err)
	}
}
