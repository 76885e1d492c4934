package collector

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// An open layer gets fresh URLs however old it is, so its upload can land just after its deletion.
func TestALateUploadOfALayerThatWasLongOpenIsFoundSoon(t *testing.T) {
	bug := knownbug.Open(t, "late-upload-of-an-old-layer")
	c := withGarbage(t, nil)
	view := c.Arbiter.Committed()
	var serials []uint64
	must(t, c.do(t.Context(), func(tx *catalog.Tx) {
		open := schema.Layer{State: schema.Open, NeverSealed: true, Spec: schema.Spec{Kind: "disk", Size: 1}}
		serials = []uint64{tx.AddChild(schema.Layer{}, open).ID.Serial}
		for range 3 { // hours
			tx.AgeRecent(0)
		}
		tx.Propose(serials)
	}))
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
	if len(doomed()) == 0 {
		bug.Errorf("the pass over the recent layers has missed the upload")
	}
	reconcileOnce(t, c, func() {})
	if orphans := doomed(); len(orphans) != 1 {
		t.Errorf("the full scan has found %v", orphans)
	}
}
