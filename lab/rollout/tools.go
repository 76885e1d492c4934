package main

// A second model of a guest, for the loads brief and search. It stands for an interpreter that runs tools: it touches
// single pages all over its memory, of which a few are hot, and reads one file from end to end.

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
)

var vocabulary = strings.Fields("def class return self import for in if else None True len range print append value name path error result = ( ) : , \n")

// fillWithText makes a page. A quarter are zeros, an eighth are noise, and the rest look like source code.
func (p *plan) fillWithText(page []byte, number int, version uint32) {
	x := mix(mix(p.Seed+uint64(version)) ^ uint64(number))
	switch kind := x % 8; {
	case kind < 2:
		clear(page)
	case kind == 2:
		for i := 0; i < pageSize; i += 8 {
			x = mix(x + 1)
			binary.LittleEndian.PutUint64(page[i:], x)
		}
	default:
		for rest := page; len(rest) > 0; {
			x = mix(x + 1)
			rest = rest[copy(rest, vocabulary[x%uint64(len(vocabulary))]):]
			if x>>32%4 == 0 && len(rest) > 0 {
				rest[0], rest = 'a'+byte(x>>40%26), rest[1:]
			}
		}
	}
}

// touches picks so many distinct pages. Three quarters are single pages of memory, by a popularity that all of a family
// share, and the rest are one stretch of the disk.
func (p *plan) touches(r *rand.Rand, family uint32, pages int) []run {
	order := rand.New(rand.NewPCG(p.Seed, uint64(family))).Perm(p.memoryPages())
	popularity := rand.NewZipf(r, 1.01, 64, uint64(p.memoryPages()-1))
	onDisk := min(pages/4, p.DiskMiB*pagesInMiB)
	taken := map[uint64]bool{}
	var runs []run
	for len(runs) < pages-onDisk {
		if rank := popularity.Uint64(); !taken[rank] {
			taken[rank] = true
			runs = append(runs, run{order[rank], 1})
		}
	}
	var file []run
	first := p.memoryPages() + r.IntN(p.DiskMiB*pagesInMiB-onDisk+1)
	for done := 0; done < onDisk; done += pagesInMiB {
		file = append(file, run{first + done, min(pagesInMiB, onDisk-done)})
	}
	return slices.Insert(runs, r.IntN(len(runs)+1), file...)
}

// toolsWorkingSet is what the sandbox that a lane starts in some round reads.
func (p *plan) toolsWorkingSet(family uint32, lane, round int) []run {
	return p.touches(p.random(4, lane, round), family, p.WorkingMiB*pagesInMiB)
}
