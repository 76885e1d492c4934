package cache

import (
	"bytes"
	"testing"

	"github.com/tidemark/tidemark/layer"
)

// A database that reads at random leaves such a page cache: each page is from another megabyte of the disk.
func TestFetchingAroundScatteredPointersLeavesMostOfTheirLayerAlone(t *testing.T) {
	const pages = 3 * mostWidened
	s := newStore(t, pages*mib, 1)
	var memory []byte
	for i := range pages {
		memory = append(memory, s.want[i*mib:][:block]...)
	}
	parent, err := layer.Open(t.Context(), s)
	check(t, err)
	all := layer.Extent{Length: pages * block}
	object, err := layer.Builder{NewScratch: scratchIn(t), Parent: parent}.Build(t.Context(),
		layer.Input{Name: "memory", Size: all.Length, Data: bytes.NewReader(memory), Extents: []layer.Extent{all}, Whole: true})
	check(t, err)
	s.add(t, object)
	c := newCache(t, "", Options{})
	chain, err := c.OpenChain(t.Context(), s)
	check(t, err)

	chain.Guess(t.Context(), "memory", all)
	c.waitUntilIdle()
	if fetched := s.fetched.Load(); fetched < mostWidened*mib || fetched > pages*mib/2 {
		t.Errorf("%d KiB of memory have fetched %d MiB", all.Length>>10, fetched>>20)
	}
}
