package resume

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

const gib = 1 << 30

// pagesFrom returns count pages that follow one another.
func pagesFrom(first, count int) workingSet {
	var pages workingSet
	for i := range count {
		pages = append(pages, uint32(first+i))
	}
	return pages
}

func TestAListKeepsItsOrder(t *testing.T) {
	var set workingSet
	for _, page := range rand.Perm(gib / pageSize)[:maxPages] {
		set = append(set, uint32(page))
	}
	for _, set := range []workingSet{set, slices.Concat(pagesFrom(900, 50), pagesFrom(0, 3), pagesFrom(gib/pageSize-1, 1))} {
		data := set.encode()
		if len(data) > maxListBytes || !slices.Equal(decodeWorkingSet(data, gib), set) {
			t.Errorf("a list of %d pages in %d bytes did not come back", len(set), len(data))
		}
	}
}

func listOf(distance int64, length uint64) []byte {
	return binary.AppendUvarint(binary.AppendVarint([]byte(listMagic), distance), length)
}

// FuzzHostileList checks that no list makes the agent leave the file, repeat itself or work without bound.
func FuzzHostileList(f *testing.F) {
	f.Add(listOf(0, math.MaxUint64))
	f.Add(listOf(0, gib/pageSize))
	f.Add(listOf(-1, 1))
	f.Add(listOf(math.MaxInt64, 1))
	f.Add(listOf(gib/pageSize, 1))
	f.Add(listOf(gib/pageSize-1, 2))
	f.Add(workingSet{1, 2, 1, 2}.encode())
	f.Add(pagesFrom(1000, 1000).encode()[:7])
	f.Add([]byte("TM"))
	f.Fuzz(func(t *testing.T, data []byte) {
		set := slices.Sorted(slices.Values(decodeWorkingSet(data, gib)))
		count := len(set)
		if count > maxPages || len(slices.Compact(set)) != count || count > 0 && set[count-1] >= gib/pageSize {
			t.Errorf("%d pages came out, and they are too many, repeated or outside the file", count)
		}
	})
}

func TestANewSetHasTheTouchedPagesFirstAndDropsTheOldest(t *testing.T) {
	inherited := pagesFrom(0, maxPages)
	touched := workingSet{maxPages + 7, 5}
	got := touched.followedBy(inherited)
	want := slices.Concat(touched, pagesFrom(0, 5), pagesFrom(6, maxPages-7))
	if !slices.Equal(got, want) {
		t.Errorf("the new set has %d pages, and begins with %v", len(got), got[:10])
	}
}

func TestWhenASetIsStale(t *testing.T) {
	old := pagesFrom(0, 20000)
	for _, c := range []struct {
		name    string
		touched workingSet
		serves  bool
	}{
		{"the same pages", pagesFrom(0, 3000), true},
		{"a few new pages", pagesFrom(50000, 20), true},
		{"another order within a stage", slices.Concat(pagesFrom(0, 1536), pagesFrom(3000, 1000), pagesFrom(1536, 1000)), true},
		{"other pages with which it wakes up", pagesFrom(2000, 500), false},
		{"many new pages", pagesFrom(50000, 500), false},
		{"late pages that are now needed first", pagesFrom(15000, 500), false},
	} {
		if old.isNearlyAsGoodAs(c.touched.followedBy(old)) != c.serves {
			t.Errorf("with %s, the old set should serve: %t", c.name, c.serves)
		}
	}
	if workingSet(nil).isNearlyAsGoodAs(workingSet{1}) {
		t.Error("no set at all is as good as a small one")
	}
}

func TestAnInheritedPageMovesBackALittleInEachGeneration(t *testing.T) {
	const early = 1 << 17
	set := append(pagesFrom(0, 500), early)
	touched := pagesFrom(0, 20000)
	for range 3 {
		before := slices.Index(set, early)
		set = touched.mergedWith(set)
		place := slices.Index(set, early)
		if place <= before || place > 3*before || len(set) != len(touched)+1 {
			t.Fatalf("the page went from place %d to %d, of %d", before, place, len(set))
		}
	}
	if !slices.Equal(touched.mergedWith(touched), touched) {
		t.Error("a VM that did the same as its parent has another working set")
	}
}
