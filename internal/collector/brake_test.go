package collector

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/chore"
	"github.com/tidemark/tidemark/internal/clock"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// littered is a bucket with a stray object.
type littered struct {
	Store
}

var stray = ids.Layer{Serial: 1}

func (*littered) List(context.Context, ids.Layer, int) ([]store.Listed, bool, error) {
	return []store.Listed{{ID: stray}}, false, nil
}

func (*littered) Exists(context.Context, ids.Layer) (bool, error) { return true, nil }

func (*littered) Verify(context.Context, []catalog.Layer) (catalog.Verdicts, error) { return nil, nil }

// withGarbage returns a collector that has a layer proposed.
func withGarbage(t *testing.T, trouble error) *Collector {
	order, err := arbiter.Begin(t.Context(), memory.New(), arbiter.Settings{Clock: &clock.System{}, TokenWindow: time.Hour})
	must(t, err)
	loop := arbiter.NewLoop(order)
	go loop.Run(t.Context())
	c := &Collector{Arbiter: loop, Store: &littered{}, Sizes: DefaultSizes, Log: slog.New(slog.DiscardHandler), Trouble: func() error { return trouble }}
	must(t, c.do(t.Context(), func(tx *catalog.Tx) {
		tx.Found("secret", 1)
		tx.AdvanceHorizon()
		_, err = tx.LoadFiller(catalog.Request{Token: ids.NewToken()}, ids.Layer{}, make([]catalog.Filler, 1), catalog.LinkAnswer{})
	}))
	must(t, err)
	_, err = (&mark{Collector: c}).step(t.Context())
	must(t, err)
	return c
}

func TestWhicheverChoreFirstMeetsAnAlarmPauses(t *testing.T) {
	for _, name := range []string{"heed alarms", "condemn", "reconcile"} {
		c := withGarbage(t, errors.New("replicas differ"))
		chores := append(c.Chores(), c.Brake())
		_, err := chores[slices.IndexFunc(chores, func(c chore.Chore) bool { return c.Name == name })].Step(t.Context())
		must(t, err)
		if paused := c.Arbiter.Committed().State().Paused; paused != "alarm: replicas differ" {
			t.Errorf("after %s, the pause is %q", name, paused)
		}
		must(t, c.do(t.Context(), (*catalog.Tx).Resume))
		if len(c.Arbiter.Committed().Doomed(catalog.From(0), 1)) > 0 {
			t.Errorf("%s has condemned a layer", name)
		}
	}
}

// The store denies a layer that was sealed when it was read. A sweeper may have got there in between.
func TestOnlyALayerThatIsStillSealedRaisesTheAlarm(t *testing.T) {
	for _, condemned := range []bool{false, true} {
		c := withGarbage(t, nil)
		view := c.Arbiter.Committed()
		read, _ := view.Layers(0, 1)
		if condemned {
			must(t, c.do(t.Context(), func(tx *catalog.Tx) { tx.Condemn(view.Proposals(catalog.From(0), 1)) }))
		}
		lost, err := (&walk{Collector: c}).confirmLost(t.Context(), read)
		must(t, err)
		if paused := view.State().Paused != ""; paused == condemned || paused != (len(lost) == 1) {
			t.Errorf("condemned is %v and paused is %v, with %v lost", condemned, paused, lost)
		}
	}
}
