package salvage

import (
	"context"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/salvage/scratch"
	"github.com/tidemark/tidemark/internal/store"
)

const repository ids.Repository = "r"

// A listingBucket has the size of each layer's objects under each hash prefix.
type listingBucket [ids.HashPrefixes]map[ids.Layer]int64

func (b *listingBucket) put(id ids.Layer, key string, size int64) {
	for i := range b {
		if b[i] == nil {
			b[i] = map[ids.Layer]int64{}
		}
		if strings.HasPrefix(key, repository.Prefix(id.Shard, i)) {
			b[i][id] += size
		}
	}
}

func (b *listingBucket) ListEach(_ context.Context, from []store.Cursor) []store.Listing {
	const longAgo = -1 << 50
	pages := make([]store.Listing, len(from))
	for i, cursor := range from {
		for id, size := range b[cursor.HashPrefix] {
			pages[i].Listed = append(pages[i].Listed, store.Listed{ID: id, Size: size, Written: longAgo})
		}
	}
	return pages
}

// Any layer that the listing does not settle costs a request for each of its objects, while the cluster is off.
func TestTheListingSettlesExactlyTheWholeLayers(t *testing.T) {
	const partShift = 16
	bucket := &listingBucket{}
	isWhole := map[schema.Entry]bool{}
	for _, shift := range []uint8{partShift, partShift | schema.SpreadParts} {
		for _, objects := range []int{2, 10} {
			for lost := -1; lost < objects; lost++ {
				e := schema.Entry{ID: ids.Layer{Serial: uint64(len(isWhole) + 1)}, Spec: schema.Spec{Size: int64(objects) << partShift, PartShift: shift}}
				isWhole[e] = lost < 0
				for n := range objects {
					if n != lost {
						bucket.put(e.ID, repository.PartKey(e.ID, e.Spec.PartNumber(n)), e.Spec.ObjectSize(n))
					}
				}
			}
		}
	}
	space, err := scratch.Open(t.TempDir(), func(error) {})
	if err != nil {
		t.Fatal(err)
	}
	defer space.Close()
	sizes := space.NewTable()
	r := &run{Plan: &Plan{}}
	if _, err := r.listLayers(t.Context(), bucket, &shard{chosen: &Version{Rows: space.NewTable()}}, sizes); err != nil {
		t.Fatal(err)
	}
	for e, want := range isWhole {
		if got := isListedWhole(schema.NewView(0, sizes), schema.Layer{ID: e.ID, Spec: e.Spec}); got != want {
			t.Errorf("%v, with %d objects and spread %v, is taken to be whole: %v", e.ID, e.Spec.Objects(), e.Spec.IsSpread(), got)
		}
	}
}
