package collector

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/synthetic"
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

// littered is a bucket with an orphan object.
type littered struct {
	Store
}

var orphan = ids.Layer{Serial: 1}

func (*littered) ListEach(_ context.Context, from []store.Cursor) []store.Listing {
	pages := make([]store.Listing, len(from))
	if from[0].After.Serial < orphan.Serial {
		pages[0].Listed = []store.Listed{{ID: orphan}}
	}
	return pages
}

func (*littered) Exists(context.Context, store.Listed) (bool, error) { return true, nil }

func (*littered) Present(context.Context, []schema.Layer) (catalog.Verdicts, error) { return nil, nil }

func (*littered) ReadTails(context.Context, []schema.Layer) (catalog.Verdicts, error) {
	return nil, nil
}

func (*littered) ReadAll(context.Context, []schema.Layer) (catalog.Verdicts, error) { return nil, nil }

func (*littered) Responds(context.Context, ids.Layer) error { return nil }

// A promptOwner writes the record whenever it is asked what that covers.
type promptOwner struct {
	t       *testing.T
	arbiter arbiter.Arbiter
}

func (promptOwner) Ask() {}

func (promptOwner) Confirm(context.Context) error { return nil }

func (o promptOwner) Covered() (covered catalog.Covered) {
	must(o.t, o.arbiter.Do(o.t.Context(), arbiter.Grant, func(tx *catalog.Tx) { covered = catalogtest.Cover(tx) }))
	return covered
}

func (c *Collector) allProofs() catalog.Proofs {
	return catalogtest.Recount(c.Arbiter.Committed(), c.Owner.Covered())
}

// withGarbage returns a collector that has a layer proposed.
func withGarbage(t *testing.T, trouble error) *Collector {
	order, err := arbiter.Begin(t.Context(), memory.New(), arbiter.Settings{Clock: &clock.System{}, TokenWindow: time.Hour})
	must(t, err)
	loop := arbiter.NewLoop(order)
	go loop.Run(t.Context())
	c := &Collector{
		Arbiter: loop, Store: &littered{}, Owner: promptOwner{t, loop}, Clock: &clock.System{},
		Sizes: DefaultSizes, Log: slog.New(slog.DiscardHandler), Trouble: func() error { return trouble },
	}
	must(t, c.do(t.Context(), func(tx *catalog.Tx) {
		catalogtest.Own(tx)
		registry.Found(tx, "secret", 1)
		tx.AdvanceHorizon()
		_, err = synthetic.Load(tx, catalog.Request{Token: ids.NewToken()}, ids.Layer{}, make([]synthetic.Layer, 1), catalog.LinkAnswer{})
	}))
	must(t, err)
	_, err = (&mark{Collector: c}).step(t.Context())
	must(t, err)
	return c
}

func TestWhicheverChoreFirstMeetsAnAlarmPauses(t *testing.T) {
	for _, name := range []string{"heed alarms", "condemn", "reconcile"} {
		c := withGarbage(t, errors.New("replicas differ"))
		tasks := append(c.Tasks(), c.Brake())
		_, err := tasks[slices.IndexFunc(tasks, func(c task.Task) bool { return c.Name == name })].Step(t.Context())
		must(t, err)
		if paused := c.Arbiter.Committed().State().Pauses.Alarm; paused != "alarm: replicas differ" {
			t.Errorf("after %s, the pause is %q", name, paused)
		}
		must(t, c.do(t.Context(), recovery.Resume))
		if len(c.Arbiter.Committed().Doomed(c.allProofs(), schema.From(0), 1).Doomed) > 0 {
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
			must(t, c.do(t.Context(), func(tx *catalog.Tx) { tx.Condemn(view.Proposals(schema.From(0), 1)) }))
		}
		must(t, c.reportMissing(t.Context(), c.beforeAsking(), read, catalog.Verdicts{read[0].ID: false}))
		state := view.State()
		if paused := state.WhyPaused() != ""; paused == condemned || paused != (state.Losses.Alarms == 1) {
			t.Errorf("condemned is %v and paused is %v, with %+v", condemned, paused, state.Losses)
		}
	}
}
