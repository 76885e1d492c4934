package retention

import "slices"

// A ranking goes through snapshots from the newest to the oldest, and finds which are displaced. For each line it
// remembers only the keepLast kept snapshots that cover it furthest, so its work for a snapshot does not grow with their number.
//
// Snapshots of one date count as one, so a squash's copy does not take the place of another checkpoint.
type ranking struct {
	keepLast int
	furthest map[line][]cover // the furthest first

	lastNewer map[family][]*candidate // a long run of displaced snapshots shares one list
	merges    int                     // how often with has merged
	seenIn    []int                   // for each date, the last merge that has met it
}

// A cover says that a kept snapshot displaces all of a line up to a point, perhaps through other snapshots.
type cover struct {
	by   *candidate
	upTo int64
}

// rank ranks candidates that are sorted newest first. Only those that
// count are ever among the newer ones, but descent is followed through all. It returns each line's furthest covers.
func rank(candidates []*candidate, keepLast int, counts func(*candidate) bool) map[line][]cover {
	r := &ranking{keepLast: keepLast, furthest: map[line][]cover{}, lastNewer: map[family][]*candidate{}, seenIn: make([]int, len(candidates))}
	noted := 0
	for _, c := range candidates {
		for ; candidates[noted].CreatedUnixMs > c.CreatedUnixMs; noted++ {
			r.note(candidates[noted], counts)
		}
		c.date = noted
		r.judge(c)
	}
	for _, c := range candidates[noted:] {
		r.note(c, counts)
	}
	return r.furthest
}

func (r *ranking) judge(c *candidate) {
	c.newer = r.newerThan(c)
	c.displaced = len(c.newer) == r.keepLast
	if last := r.lastNewer[c.family]; slices.Equal(last, c.newer) {
		c.newer = last
	} else if c.displaced {
		r.lastNewer[c.family] = c.newer
	}
}

func (r *ranking) newerThan(c *candidate) (newer []*candidate) {
	for _, place := range c.places() {
		newer = slices.Grow(newer, len(r.furthest[place.line]))
		for _, cover := range r.furthest[place.line] {
			if cover.upTo >= place.at {
				newer = append(newer, cover.by)
			}
		}
	}
	slices.SortFunc(newer, func(a, b *candidate) int { return a.date - b.date })
	newer = slices.CompactFunc(newer, func(a, b *candidate) bool { return a.date == b.date })
	return newer[:min(len(newer), r.keepLast)]
}

// note records what a snapshot covers, for itself and for those that displace it.
func (r *ranking) note(c *candidate, counts func(*candidate) bool) {
	by := c.newer
	if !c.displaced && counts(c) {
		by = append(slices.Clip(by), c)
	}
	for _, covered := range c.covers() {
		r.furthest[covered.line] = r.with(r.furthest[covered.line], by, covered.at)
	}
	if !c.displaced {
		c.newer = nil
	}
}

// with adds some covers to those of a line, and keeps the furthest.
func (r *ranking) with(covers []cover, by []*candidate, upTo int64) []cover {
	i := slices.IndexFunc(covers, func(c cover) bool { return c.upTo < upTo })
	if i < 0 {
		i = len(covers)
	}
	if i == r.keepLast {
		return covers
	}
	added := make([]cover, len(by))
	for j, c := range by {
		added[j] = cover{c, upTo}
	}
	covers = slices.Insert(covers, i, added...)
	r.merges++
	distinct := covers[:0]
	for _, c := range covers {
		if r.seenIn[c.by.date] != r.merges && len(distinct) < r.keepLast {
			r.seenIn[c.by.date] = r.merges
			distinct = append(distinct, c)
		}
	}
	return distinct
}
