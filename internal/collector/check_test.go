package collector

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A losingOwner belongs to a history that has lost the bucket, and does not know yet.
type losingOwner struct{ Owner }

func (losingOwner) Confirm(context.Context) error { return schema.ErrForeign }

// An emptiedBucket has had every layer deleted.
type emptiedBucket struct{ strewn }

func (*emptiedBucket) Present(_ context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	verdicts := catalog.Verdicts{}
	for _, l := range layers {
		verdicts[l.ID] = false
	}
	return verdicts, nil
}

func (b *emptiedBucket) ReadTails(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return b.Present(ctx, layers)
}

func (b *emptiedBucket) ReadAll(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return b.Present(ctx, layers)
}

// The owner of the bucket may have deleted the layer rightly, after the check had listed it.
func TestTheSampleOfALosingHistoryReportsNoLoss(t *testing.T) {
	c := withGarbage(t, nil)
	layers, _ := c.Arbiter.Committed().Layers(0, 1)
	layers[0].Synthetic = false
	must(t, c.do(t.Context(), func(tx *catalog.Tx) { tx.PutLayer(layers[0]) }))
	c.Owner = losingOwner{c.Owner}
	c.Store = &fickleBucket{denies: func(asked string) bool { return asked != "Present" }}
	report, err := fsck(t, c)
	if !errors.Is(err, schema.ErrForeign) {
		t.Errorf("the sample gave %v, with the problems %q", err, report.GetProblems())
	}
}

// What such a history finds wrong may be the rightful work of the owner.
func TestFsckOnALosingHistoryReportsNoLoss(t *testing.T) {
	c := withGarbage(t, nil)
	layers, _ := c.Arbiter.Committed().Layers(0, 1)
	layers[0].Synthetic = false
	must(t, c.do(t.Context(), func(tx *catalog.Tx) { tx.PutLayer(layers[0]) }))
	c.Store = &emptiedBucket{}
	report, err := c.Check(t.Context())
	if err != nil || report.ProblemCount == 0 {
		t.Fatalf("the owner's fsck found nothing: %v, %v", report, err)
	}
	c.Owner = losingOwner{c.Owner}
	if report, err := c.Check(t.Context()); !errors.Is(err, schema.ErrForeign) {
		t.Fatalf("the losing history has reported %v, %v", report, err)
	}
}

// A deadBucket answers nothing.
type deadBucket struct{ strewn }

func (*deadBucket) ReadTails(context.Context, []schema.Layer) (catalog.Verdicts, error) {
	return nil, io.EOF
}

func (*deadBucket) Responds(context.Context, ids.Layer) error { return io.EOF }

func TestASampleBlamesNoLayerForAnOutage(t *testing.T) {
	c := withGarbage(t, nil)
	layers, _ := c.Arbiter.Committed().Layers(0, 1)
	layers[0].Synthetic = false
	must(t, c.do(t.Context(), func(tx *catalog.Tx) { tx.PutLayer(layers[0]) }))
	c.Store = &deadBucket{}
	report := &api.CheckResponse{}
	err := (&Scrubber{Collector: c, Reader: c.Store}).Sample(t.Context(), &api.CheckRequest{SampleAll: true}, report)
	if api.ReasonOf(err) != api.Unavailable || len(report.Problems) > 0 {
		t.Errorf("the sample gave %v, with the problems %q", err, report.Problems)
	}
}
