package resume

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tidemark/tidemark/layer"
)

const (
	// ListFile is the hidden file of a snapshot that has its working set.
	ListFile = layer.HiddenPrefix + "workingset"
	// listMagic begins that file. Two varints follow for each run of pages: its
	// distance from the end of the run before, which may be negative, and its length.
	listMagic = "TMW1"

	pageSize = layer.BlockSize
	// usualPages bounds a working set to 128 MiB of memory, because a VM that runs for long touches much that a resume does not need.
	// A template's VM has run just what its forks will, so maxPages lets it and its descendants have 256 MiB.
	usualPages = 32 << 10
	maxPages   = 64 << 10
	// maxListBytes is more than any list of maxPages needs.
	maxListBytes = 8 * maxPages
)

// A workingSet has the numbers of the pages that a resumed VM is likely to touch,
// the most urgent first, and each once. It is only a hint. It holds no bytes of
// memory, so a wrong one can waste a bounded amount of work and nothing else.
type workingSet []uint32

func (w workingSet) encode() []byte {
	data := []byte(listMagic)
	var end int64
	for _, run := range runsOf(w) {
		data = binary.AppendVarint(data, (run.Offset-end)/pageSize)
		data = binary.AppendUvarint(data, uint64(run.Length/pageSize))
		end = run.Offset + run.Length
	}
	return data
}

// decodeWorkingSet decodes a list, and stops at the first invalid entry. The list is not trusted,
// because a hostile host or a dying agent may have written it.
func decodeWorkingSet(data []byte, memorySize int64) workingSet {
	if len(data) < len(listMagic) || string(data[:len(listMagic)]) != listMagic {
		return nil
	}
	data = data[len(listMagic):]
	pages := min(memorySize/pageSize, 1<<32)
	var listed workingSet
	var end int64
	for len(listed) < maxPages {
		distance, n := binary.Varint(data)
		if n <= 0 || distance < -end || distance > pages-end {
			break
		}
		start := end + distance
		length, m := binary.Uvarint(data[n:])
		if m <= 0 || length > uint64(pages-start) {
			break
		}
		data = data[n+m:]
		end = start + int64(length)
		for page := start; page < end && len(listed) < maxPages; page++ {
			listed = append(listed, uint32(page))
		}
	}
	return workingSet(nil).followedBy(listed)
}

// followedBy returns w followed by the pages of later that are not in w, up to maxPages in all.
func (w workingSet) followedBy(later []uint32) workingSet {
	joined := slices.Clone(w)
	has := make(map[uint32]bool, len(w))
	for _, page := range w {
		has[page] = true
	}
	for _, page := range later {
		if len(joined) == maxPages {
			break
		}
		if !has[page] {
			has[page] = true
			joined = append(joined, page)
		}
	}
	return joined
}

// mergedWith merges w, the pages that a VM has touched, with the working set that the VM inherited.
// What a VM needs first varies from one resume to the next, so an inherited page that this VM
// needed late or never does not drop to the end. Instead its index roughly doubles in each
// generation.
func (w workingSet) mergedWith(inherited workingSet) workingSet {
	var merged workingSet
	for place, page := range w {
		merged = append(merged, page)
		if place%2 == 1 && len(inherited) > 0 {
			merged = append(merged, inherited[0])
			inherited = inherited[1:]
		}
	}
	return workingSet(nil).followedBy(append(merged, inherited...))
}

// isNearlyAsGoodAs reports whether w is nearly as good as a newer set. That is so if few of the newer set's
// pages are missing from w or come much later in it.
func (w workingSet) isNearlyAsGoodAs(newer workingSet) bool {
	// The tolerance is low because a missing page costs a round trip to the store, while a new list
	// costs only a few kilobytes.
	const toleratedPages = 64
	places := make(map[uint32]int, len(w))
	for place, page := range w {
		places[page] = place
	}
	late := 0
	for place, page := range newer {
		oldPlace, found := places[page]
		if !found || stageOf(oldPlace) > stageOf(2*place) {
			late++
		}
	}
	return late <= min(toleratedPages, len(newer)/16)
}

// runsOf merges consecutive pages into extents, and keeps their order.
func runsOf(pages []uint32) []layer.Extent {
	var runs []layer.Extent
	for _, page := range pages {
		runs = appendPage(runs, int64(page)*pageSize)
	}
	return runs
}

// appendPage adds a page to the last run if it follows that, and otherwise as a new run.
func appendPage(runs []layer.Extent, offset int64) []layer.Extent {
	last := len(runs) - 1
	if last < 0 || runs[last].Offset+runs[last].Length != offset {
		return append(runs, layer.Extent{Offset: offset, Length: pageSize})
	}
	runs[last].Length += pageSize
	return runs
}

// regionsByHeat returns the regions of a memory file that contain pages of w, starting with the
// region that contains the most.
func (w workingSet) regionsByHeat() []int64 {
	heat := map[int64]int{}
	var regions []int64
	for _, page := range w {
		region := int64(page) * pageSize / regionSize
		if heat[region] == 0 {
			regions = append(regions, region)
		}
		heat[region]++
	}
	slices.SortStableFunc(regions, func(a, b int64) int { return cmp.Compare(heat[b], heat[a]) })
	return regions
}
