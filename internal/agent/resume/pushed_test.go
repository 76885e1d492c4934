package resume

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/layer"
)

func TestPushedPagesAreSkippedUntilAFaultShowsAnEviction(t *testing.T) {
	pages := func(first, count int64) layer.Extent {
		return layer.Extent{Offset: first * pageSize, Length: count * pageSize}
	}
	var p pushedPages
	wantMissing := func(want ...layer.Extent) {
		t.Helper()
		got := p.missing(pages(0, 2*regionPages))
		if !slices.Equal(got, want) {
			t.Errorf("missing %v, want %v", got, want)
		}
	}
	p.add(10*pageSize, (2*regionPages-10)*pageSize)
	p.faulted(3 * pageSize)
	wantMissing(pages(0, 3), pages(4, 6))
	p.faulted(20 * pageSize)
	wantMissing(pages(0, 20), pages(21, regionPages-21))
	p.forgetAll()
	wantMissing(pages(0, 2*regionPages))
}
