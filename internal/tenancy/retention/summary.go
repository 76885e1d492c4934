package retention

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"
)

// A summary is what the windows so far mean for older snapshots. It has only the lines on which such a snapshot
// has a place. If even those do not fit, it forgets some, and others in each pass. Nothing goes for the sake of a forgotten line.
type summary struct {
	covers        map[line][]cover
	continuations map[line][]continuation
	tips          map[family]*candidate

	// oldest has a date for each of a line's hashes, which is no later than that of any snapshot on the line.
	oldest []int64
	// The lines whose hashes are above keptUpTo are forgotten.
	keptUpTo uint64
	seed     uint64
	memory   int // for the three maps
}

func newSummary(memory int, seed int64) *summary {
	const bytesPerDate, fewestDates = 8, 4096
	return &summary{
		continuations: map[line][]continuation{}, tips: map[family]*candidate{},
		oldest:   slices.Repeat([]int64{math.MaxInt64}, max(memory/2/bytesPerDate, fewestDates)),
		keptUpTo: math.MaxUint64, seed: uint64(seed), memory: memory / 2,
	}
}

func (m *summary) hash(l line) uint64 {
	digest := xxhash.NewWithSeed(m.seed)
	for _, text := range []string{l.value, l.sandbox, l.labels, l.writer} {
		_, _ = digest.WriteString(text) // It never fails.
		_, _ = digest.WriteString("\x00")
	}
	return digest.Sum64()
}

// datesOf returns a line's elements of m.oldest, as in a Bloom filter.
func (m *summary) datesOf(l line) (dates [4]*int64) {
	hash := m.hash(l)
	for i := range dates {
		dates[i] = &m.oldest[(hash+uint64(i)*(hash>>32))%uint64(len(m.oldest))]
	}
	return dates
}

// foresee notes the lines that a snapshot will need when its window comes. Its family's tip is kept with the line that has no writer.
func (m *summary) foresee(c *candidate) {
	for _, place := range append(c.places(), point{line: line{family: c.family}}) {
		for _, date := range m.datesOf(place.line) {
			*date = min(*date, c.CreatedUnixMs)
		}
	}
}

// keeps reports whether the summary has all there is to know about a line, until the windows have passed a date.
func (m *summary) keeps(l line, date int64) bool {
	dates := m.datesOf(l)
	endsBefore := slices.ContainsFunc(dates[:], func(oldest *int64) bool { return *oldest > date })
	return !endsBefore && m.hash(l) <= m.keptUpTo
}

func (m *summary) hasForgotten() bool { return m.keptUpTo != math.MaxUint64 }

// assumeAliveIfUnknown keeps a snapshot and its ancestors from counting as abandoned, if the summary may lack its descendants.
func (m *summary) assumeAliveIfUnknown(c *candidate) {
	for _, place := range c.places() {
		if !m.keeps(place.line, c.CreatedUnixMs) {
			m.continuations[place.line] = []continuation{{math.MaxInt64, activity{math.MaxInt64, math.MaxInt64}}}
		}
	}
}

// standIns returns candidates that cover what the earlier windows do.
func (m *summary) standIns() []*candidate {
	byID := map[string]*candidate{}
	for l, covers := range m.covers {
		for _, c := range covers {
			if byID[c.by.Id] == nil {
				byID[c.by.Id] = standInFor(c.by)
			}
			byID[c.by.Id].inherit(point{l, c.upTo})
		}
	}
	return slices.Collect(maps.Values(byID))
}

func standInFor(c *candidate) *candidate {
	bare := proto.CloneOf(c.Snapshot)
	bare.Labels, bare.Marks = nil, nil
	return &candidate{Snapshot: bare, isStandIn: true}
}

// noteCovers replaces the covers by those of a window's candidates and the stand-ins. Like a selector, it ranks those that expire separately.
func (m *summary) noteCovers(candidates []*candidate, keepLast int) {
	sortNewestFirst(candidates)
	m.covers = rank(candidates, keepLast, lasts)
	if slices.ContainsFunc(candidates, expires) {
		for l, covers := range rank(candidates, keepLast, always) {
			m.covers[l] = append(m.covers[l], covers...)
		}
	}
}

// shrink drops the lines that have no snapshot from a date or earlier, and forgets as many others as it must.
func (m *summary) shrink(date int64) {
	const lineBytes, standInBytes, continuationBytes = 256, 640, 24
	weights := map[line]int{}
	for l, covers := range m.covers {
		weights[l] += standInBytes * len(covers)
	}
	for l, continuations := range m.continuations {
		weights[l] += continuationBytes * len(continuations)
	}
	for f, tip := range m.tips {
		m.tips[f] = standInFor(tip)
		weights[line{family: f}] += standInBytes
	}
	maps.DeleteFunc(weights, func(l line, _ int) bool { return !m.keeps(l, date) })
	used := 0
	for _, l := range slices.SortedFunc(maps.Keys(weights), func(a, b line) int { return cmp.Compare(m.hash(a), m.hash(b)) }) {
		if used > m.memory {
			m.keptUpTo = m.hash(l) - 1
			break
		}
		used += lineBytes + len(l.value) + len(l.labels) + weights[l]
	}
	maps.DeleteFunc(m.covers, func(l line, _ []cover) bool { return !m.keeps(l, date) })
	maps.DeleteFunc(m.continuations, func(l line, _ []continuation) bool { return !m.keeps(l, date) })
	maps.DeleteFunc(m.tips, func(f family, _ *candidate) bool { return !m.keeps(line{family: f}, date) })
}
