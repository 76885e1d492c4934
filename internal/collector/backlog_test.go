package collector

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/synthetic"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// In each of these tests a job has ten times its batch, and the store fails every request that concerns one object.

var errBadObject = errors.New("500 InternalError")

type storeWithBadObject struct {
	strewn
	bad  uint64
	done map[uint64]bool // the layers that were deleted or read
}

func (*storeWithBadObject) Backdate(ctx context.Context, _ ids.Shard) context.Context { return ctx }
func (*storeWithBadObject) Responds(context.Context, ids.Layer) error                 { return nil }

func (s *storeWithBadObject) ListEach(_ context.Context, from []store.Cursor) []store.Listing {
	pages := make([]store.Listing, len(from))
	for i, cursor := range from {
		for _, serial := range s.serials {
			if id := (ids.Layer{Serial: serial}); id.HashPrefix() == cursor.HashPrefix && serial > cursor.After.Serial {
				pages[i].Listed = append(pages[i].Listed, store.Listed{ID: id, Size: 10})
			}
		}
	}
	return pages
}

func (s *storeWithBadObject) Delete(_ context.Context, doomed []catalog.Doomed) ([]catalog.Doomed, error) {
	if slices.ContainsFunc(doomed, func(d catalog.Doomed) bool { return d.Layer().Serial == s.bad }) {
		return nil, errBadObject
	}
	for _, d := range doomed {
		s.done[d.Layer().Serial] = true
	}
	return doomed, nil
}

func (s *storeWithBadObject) Exists(_ context.Context, o store.Listed) (bool, error) {
	if o.ID.Serial == s.bad {
		return false, errBadObject
	}
	return true, nil
}

func (s *storeWithBadObject) ReadTails(_ context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	id := layers[0].ID
	if id.Serial == s.bad {
		return nil, errBadObject
	}
	s.done[id.Serial] = true
	return catalog.Verdicts{id: true}, nil
}

// withBacklog returns a collector with ten batches of sealed roots, of which the first is bad.
func withBacklog(t *testing.T) (c *Collector, bucket *storeWithBadObject, serials []uint64) {
	c = withGarbage(t, nil)
	must(t, c.do(t.Context(), func(tx *catalog.Tx) {
		for range 10 * c.Sizes.Batch {
			serial, _ := synthetic.Load(tx, catalog.Request{Token: ids.NewToken()}, ids.Layer{}, make([]synthetic.Layer, 1), catalog.LinkAnswer{})
			layer, _ := tx.LayerOrLink(serial)
			layer.Synthetic = false
			tx.PutLayer(layer)
			serials = append(serials, serial)
		}
	}))
	bucket = &storeWithBadObject{bad: serials[0], done: map[uint64]bool{}}
	c.Store = bucket
	return c, bucket, serials
}

func (s *storeWithBadObject) left(serials []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(serials), func(serial uint64) bool { return s.done[serial] })
}

func TestTheSweepWorksOffABacklogBesideABadKey(t *testing.T) {
	c, bucket, serials := withBacklog(t)
	must(t, c.do(t.Context(), func(tx *catalog.Tx) { tx.Propose(serials) }))
	proposals := c.Arbiter.Committed().Proposals(schema.From(0), 2*len(serials))
	must(t, c.do(t.Context(), func(tx *catalog.Tx) { tx.Condemn(proposals) }))
	s := &sweep{Collector: c, recount: &recount{Collector: c, cleared: c.allProofs().Recounted}, condemned: task.NewNotifier()}
	var failure error
	for step := range 50 {
		_, _ = s.deleteNext(t.Context()) // It leaves what fails to deleteAgain.
		if _, err := s.deleteAgain(t.Context()); err != nil && step > 40 {
			failure = err
		}
	}
	if left := bucket.left(serials); len(left) != 1 || failure == nil {
		t.Errorf("%d layers are left, and the last steps report %v", len(left), failure)
	}
}

func TestTheScanWorksOffABacklogBesideABadObject(t *testing.T) {
	c := withGarbage(t, nil)
	bucket := &storeWithBadObject{bad: 1}
	c.Store = bucket
	for serial := range uint64(10 * maxRowless) {
		bucket.serials = append(bucket.serials, serial+1)
	}
	reconcileOnce(t, c, func() {})
	view := c.Arbiter.Committed()
	doomed := view.Doomed(c.allProofs(), schema.From(0), 100).Doomed
	if losses := view.State().Losses; losses.Unaccounted != 10*maxRowless || len(doomed) > 0 {
		t.Errorf("no row accounts for the objects, but %d are doomed, and the losses are %+v", len(doomed), losses)
	}
}

func TestTheScrubWorksOffABacklogBesideABadObject(t *testing.T) {
	c, bucket, serials := withBacklog(t)
	s := &scrub{Scrubber: &Scrubber{Collector: c}, read: bucket.ReadTails, part: 1, cost: func(schema.Layer) float64 { return 0 }}
	for range 3 * len(serials) {
		_, err := s.step(t.Context())
		must(t, err)
	}
	if left := bucket.left(serials); len(left) != 1 || len(s.Problems()) != 1 {
		t.Errorf("%d layers were never read, and the problems are %v", len(left), s.Problems())
	}
}

// storeThatDeletes has deleted each object by the time that its HEAD fails.
type storeThatDeletes struct{ storeWithBadObject }

func (s *storeThatDeletes) Exists(context.Context, store.Listed) (bool, error) {
	s.serials = nil
	return false, errBadObject
}

func TestAnObjectThatWentAfterItsListingIsNotUnaccountedFor(t *testing.T) {
	c := withGarbage(t, nil)
	bucket := new(storeThatDeletes)
	bucket.serials = []uint64{1}
	c.Store = bucket
	reconcileOnce(t, c, func() {})
	if losses := c.Arbiter.Committed().State().Losses; losses.Unaccounted != 0 || bucket.serials != nil {
		t.Errorf("the bucket has %v, and the losses are %+v", bucket.serials, losses)
	}
}
