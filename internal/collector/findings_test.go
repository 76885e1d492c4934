package collector

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/synthetic"
	"github.com/tidemark/tidemark/internal/ids"
)

// A fickleBucket lists nothing, and decides at each question whether it has the layers.
type fickleBucket struct {
	strewn
	denies func(asked string) bool
}

func (b *fickleBucket) answer(asked string, layers []schema.Layer) (catalog.Verdicts, error) {
	verdicts := catalog.Verdicts{}
	denied := b.denies(asked)
	for _, l := range layers {
		verdicts[l.ID] = !denied
	}
	return verdicts, nil
}

func (b *fickleBucket) Present(_ context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return b.answer("Present", layers)
}

func (b *fickleBucket) ReadTails(_ context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return b.answer("ReadTails", layers)
}

func (b *fickleBucket) ReadAll(_ context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return b.answer("ReadAll", layers)
}

func fsck(t *testing.T, c *Collector) (*api.CheckResponse, error) {
	scrubber := &Scrubber{Collector: c, Reader: c.Store}
	return c.Check(t.Context(), func(report *api.CheckResponse) error {
		return scrubber.Sample(t.Context(), &api.CheckRequest{SampleAll: true}, report)
	})
}

// withStoredLayers returns a collector whose layers should all have objects, and the first of them.
func withStoredLayers(t *testing.T, count int) (*Collector, ids.Layer) {
	c := withGarbage(t, nil)
	for range count - 1 {
		var err error
		must(t, c.do(t.Context(), func(tx *catalog.Tx) {
			_, err = synthetic.Load(tx, catalog.Request{Token: ids.NewToken()}, ids.Layer{}, make([]synthetic.Layer, 1), catalog.LinkAnswer{})
		}))
		must(t, err)
	}
	layers, _ := c.Arbiter.Committed().Layers(0, count)
	for _, l := range layers {
		l.Synthetic = false
		must(t, c.do(t.Context(), func(tx *catalog.Tx) { tx.PutLayer(l) }))
	}
	return c, layers[0].ID
}

func TestFsckReadsBackAFindingThatArrivesWhileItRuns(t *testing.T) {
	c, layer := withStoredLayers(t, 1)
	c.Store = &fickleBucket{denies: func(asked string) bool {
		if asked == "Present" {
			must(t, c.do(t.Context(), func(tx *catalog.Tx) { recovery.ReportMissing(tx, layer) }))
		}
		return false
	}}
	report, err := fsck(t, c)
	must(t, err)
	if alarms := c.Arbiter.Committed().State().Losses.Alarms; report.ProblemCount > 0 || alarms > 0 {
		t.Errorf("an intact layer has left %d alarms, and the problems %q", alarms, report.Problems)
	}
}

func TestASlowDenialDoesNotUndoALaterReading(t *testing.T) {
	c, layer := withStoredLayers(t, 1)
	must(t, c.do(t.Context(), func(tx *catalog.Tx) { recovery.ReportMissing(tx, layer) }))
	isBack := false
	c.Store = &fickleBucket{denies: func(asked string) bool {
		denied := !isBack
		if denied && asked == "ReadTails" { // The layer comes back, and is read, while this answer is on its way.
			isBack = true
			_, err := c.glance(t.Context(), ids.Layer{})
			must(t, err)
		}
		return denied
	}}
	reconcileOnce(t, c, func() {})
	if losses := c.Arbiter.Committed().State().Losses; !isBack || losses.Alarms > 0 {
		t.Errorf("the layer is back (%v), and the losses are %+v", isBack, losses)
	}
}

func TestFsckCountsAndNamesEachMissingLayerOnce(t *testing.T) {
	const missing = 300
	c, _ := withStoredLayers(t, missing)
	c.Store = &emptiedBucket{}
	report, err := fsck(t, c)
	must(t, err)
	if report.ProblemCount != missing || len(report.Problems) != missing {
		t.Errorf("of %d missing layers, fsck counts %d and names %d", missing, report.ProblemCount, len(report.Problems))
	}
}
