package resume

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/family"
	"github.com/tidemark/tidemark/layer"
)

func TestPushedPagesAreSkippedUntilAFaultShowsAnEviction(t *testing.T) {
	pages := func(first, count int64) layer.Extent {
		return layer.Extent{Offset: first * pageSize, Length: count * pageSize}
	}
	p := &pushedPages{}
	to := &target{own: p}
	wantMissing := func(want ...layer.Extent) {
		t.Helper()
		got := to.missing(pages(0, 2*regionPages))
		if !slices.Equal(got, want) {
			t.Errorf("missing %v, want %v", got, want)
		}
	}
	to.markPresent(pages(10, 2*regionPages-10))
	p.faulted(3 * pageSize)
	wantMissing(pages(0, 3), pages(4, 6))
	p.faulted(20 * pageSize)
	wantMissing(pages(0, 20), pages(21, regionPages-21))
	p.forgetAll()
	wantMissing(pages(0, 2*regionPages))
}

func TestOneRelativeClaimsAPageOfTheirBase(t *testing.T) {
	all := []layer.Extent{{Length: 10 * pageSize}}
	plan, base := &family.Plan{Runs: []layer.Extent{{Offset: 2 * pageSize, Length: 6 * pageSize}}}, &pushedPages{}
	first, second := &target{plan, &pushedPages{}, base}, &target{plan, &pushedPages{}, base}
	wantClaim := func(to *target, want ...layer.Extent) (release func()) {
		t.Helper()
		got, release := to.claim(all)
		if !slices.Equal(got, want) {
			t.Errorf("claimed %v, want %v", got, want)
		}
		return release
	}
	release := wantClaim(first, all...)
	wantClaim(second, layer.Extent{Length: 2 * pageSize}, layer.Extent{Offset: 8 * pageSize, Length: 2 * pageSize})
	first.markPresent(layer.Extent{Length: 5 * pageSize})
	release() // as if its VM had ended
	wantClaim(second, layer.Extent{Offset: 5 * pageSize, Length: 3 * pageSize})
}
