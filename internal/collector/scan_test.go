package collector

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/synthetic"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// A strewn store has only objects that no row knows, and counts the questions about them.
type strewn struct {
	littered
	serials []uint64
	asked   int
}

func (s *strewn) ListEach(_ context.Context, from []store.Cursor) []store.Listing {
	pages := make([]store.Listing, len(from))
	for _, serial := range s.serials {
		if from[0].HashPrefix == 0 && serial > from[0].After.Serial {
			pages[0].Listed = append(pages[0].Listed, store.Listed{ID: ids.Layer{Serial: serial}, Size: 10})
		}
	}
	return pages
}

func (s *strewn) Exists(context.Context, store.Listed) (bool, error) {
	s.asked++
	return true, nil
}

func reconcileOnce(t *testing.T, c *Collector, afterStep func()) {
	for r := (&reconcile{Collector: c}); ; {
		_, err := r.step(t.Context())
		must(t, err)
		afterStep()
		if r.bucketScan == nil {
			return
		}
	}
}

// A restore leaves as many as were written since the backup. A step that asks
// about all would run out of time, and begin again, for ever.
func TestManyUnknownObjectsDoNotHoldUpAStep(t *testing.T) {
	const objects = 5000
	c := withGarbage(t, nil)
	bucket := &strewn{}
	c.Store = bucket
	for serial := range uint64(objects) {
		bucket.serials = append(bucket.serials, serial+1)
	}
	for range 2 { // the second pass need not ask again
		before := bucket.asked
		reconcileOnce(t, c, func() {
			if bucket.asked-before > 200 {
				t.Fatalf("one step made %d requests in a row", bucket.asked-before)
			}
			before = bucket.asked
		})
	}
	if losses := c.Arbiter.Committed().State().Losses; bucket.asked != objects || losses.Unaccounted != objects {
		t.Errorf("after %d requests, the losses are %+v", bucket.asked, losses)
	}
}

// The objects are from an earlier block, from the rest of the block that this history
// was using when it was copied, and from a block that it has not come to.
func TestObjectsThatThisHistoryNeverIssuedStayUntilTheirLossIsAccepted(t *testing.T) {
	c := withGarbage(t, nil)
	view := c.Arbiter.Committed()
	state := view.State()
	bucket := &strewn{serials: []uint64{7, state.NextSerial(), schema.FirstSerial(9) + 1}}
	c.Store = bucket
	must(t, c.do(t.Context(), func(tx *catalog.Tx) { // The copy is salvaged, and an operator resumes deletion.
		recovery.BeginSalvage(tx, schema.FirstSerial(state.Serials.Block()+1))
		catalogtest.Own(tx)
	}))
	doomed := func() int { return len(view.Doomed(c.allProofs(), schema.From(0), 100).Doomed) }
	reconcileOnce(t, c, func() {})
	shown, err := c.Status(t.Context())
	must(t, err)
	if l := shown.Losses; l.UnaccountedObjects != 3 || l.UnaccountedBytes != 30 || len(shown.Problems) != 1 || doomed() != 0 {
		t.Fatalf("%d are doomed, and the status is %v", doomed(), shown)
	}

	bucket.serials = append(bucket.serials, schema.FirstSerial(9)+2) // nobody was shown this one
	reconcileOnce(t, c, func() {})
	req := &api.AcceptLossRequest{FoundBefore: shown.Losses.FoundBefore}
	for more := true; more; more = len(req.From) > 0 {
		reply, err := c.AcceptLoss(t.Context(), req)
		must(t, err)
		req.From = reply.Next
	}
	if losses := view.State().Losses; losses.Unaccounted != 1 || doomed() != 3 {
		t.Errorf("%d are doomed, and the losses are %+v", doomed(), losses)
	}
}

// A shard that has not gone back in time can have lost only early grants, whose layers are never restored.
func TestTheObjectOfALostEarlyGrantIsAnOrphan(t *testing.T) {
	c := withGarbage(t, nil)
	view := c.Arbiter.Committed()
	state := view.State()
	lost := state.NextSerial() + 100
	c.Store = &strewn{serials: []uint64{7, lost, schema.FirstSerial(9) + 1}}
	must(t, c.do(t.Context(), catalogtest.Own)) // the next epoch
	reconcileOnce(t, c, func() {})
	doomed := view.Doomed(c.allProofs(), schema.From(0), 100).Doomed
	if len(doomed) != 1 || doomed[0].Layer().Serial != lost {
		t.Errorf("%v are doomed, and only the serial %d should be", doomed, lost)
	}
	if losses := view.State().Losses; losses.Unaccounted != 2 {
		t.Errorf("the objects below the floor and above the counter must be unaccounted for, and the losses are %+v", losses)
	}
}

// The operator was shown the findings of a copy of this shard, which has claimed a later block. Its serial
// is above that of every finding here, although nobody has seen those.
func TestAnAcceptanceOfAnotherHistorysFindingsIsRefused(t *testing.T) {
	c := withGarbage(t, nil)
	c.Store = &strewn{serials: []uint64{7}}
	reconcileOnce(t, c, func() {})
	view := c.Arbiter.Committed()
	state := view.State()
	req := &api.AcceptLossRequest{
		FoundBefore: schema.FirstSerial(state.Serials.Block()+1) + 1,
		From:        schema.Table(schema.TableUnaccounted),
	}
	_, err := c.AcceptLoss(t.Context(), req)
	if left := view.State().Losses.Unaccounted; api.ReasonOf(err) != api.InvalidArgument || left != 1 {
		t.Errorf("the acceptance gave %v, and left %d findings of 1", err, left)
	}
}

func TestALateUploadIsFoundWithoutListingTheOlderLayers(t *testing.T) {
	c := withGarbage(t, nil)
	view := c.Arbiter.Committed()
	var serials []uint64
	for range 3 { // an hour apart
		must(t, c.do(t.Context(), func(tx *catalog.Tx) {
			tx.AgeRecent(0)
			serial, _ := synthetic.Load(tx, catalog.Request{Token: ids.NewToken()}, ids.Layer{}, make([]synthetic.Layer, 1), catalog.LinkAnswer{})
			serials = append(serials, serial)
			tx.Propose([]uint64{serial})
		}))
	}
	must(t, c.do(t.Context(), func(tx *catalog.Tx) { tx.Condemn(view.Proposals(schema.From(0), 100)) }))
	doomed := func() []catalog.Doomed { return view.Doomed(c.allProofs(), schema.From(0), 100).Doomed }
	gone := doomed()
	must(t, c.do(t.Context(), func(tx *catalog.Tx) { tx.Confirm(gone) }))

	c.Store = &strewn{serials: serials}
	for r := (&reconcileRecent{Collector: c}); ; {
		_, err := r.step(t.Context())
		must(t, err)
		if r.bucketScan == nil {
			break
		}
	}
	if orphans := doomed(); len(orphans) != 2 || orphans[0].Layer().Serial != serials[1] {
		t.Errorf("the uploads of %v landed late, and the strays are %v", serials, orphans)
	}
}
