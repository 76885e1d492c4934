package retention

import "slices"

// This file finds the abandoned branches. Any snapshot shows that its branch was alive, even one that displaces
// nothing because it has an expiry or has lost a layer. Such a snapshot is a sign of life.

// noteSignOfLife remembers each writer's last one. If they do not fit in memory, this selector finds no branch abandoned.
func (s *selector) noteSignOfLife(c *candidate) {
	if c.Sandbox != "" || len(c.Marks) == 0 {
		return
	}
	writer := line{c.family, c.Marks[0].Writer}
	switch last := s.signsOfLife[writer]; {
	case last != nil:
		if newestFirst(c.Snapshot, last.Snapshot) < 0 {
			s.signsOfLife[writer] = c
			s.signsWeight += weight(c) - weight(last)
		}
	case s.signsWeight+weight(c) > s.memory/4:
		s.leaveToWindows()
	default:
		s.signsOfLife[writer] = c
		s.signsWeight += weight(c)
	}
}

// An activity is the latest date, and the latest publication, of some snapshots.
type activity struct{ date, published int64 }

func (a activity) with(b activity) activity {
	return activity{max(a.date, b.date), max(a.published, b.published)}
}

// A continuation is the activity of the snapshots that come after a line's points, up to one.
type continuation struct {
	upTo int64
	activity
}

// mostContinuations bounds the work for a line. Further ones are merged, which can only make a branch seem younger.
const mostContinuations = 64

func addContinuation(known []continuation, c continuation) []continuation {
	includes := func(k continuation) bool { return k.upTo >= c.upTo && k.with(c.activity) == k.activity }
	switch {
	case slices.ContainsFunc(known, includes):
	case len(known) < mostContinuations:
		known = append(known, c)
	default:
		last := &known[len(known)-1]
		*last = continuation{max(last.upTo, c.upTo), last.with(c.activity)}
	}
	return known
}

// dateBranches returns the activity of each kept snapshot and of all that come after it.
// It begins with the continuations of any newer snapshots, and adds those of its own.
func (s *selector) dateBranches(continuations map[line][]continuation) map[*candidate]activity {
	all := slices.Clone(s.kept)
	for _, c := range s.signsOfLife {
		all = append(all, c)
	}
	sortNewestFirst(all)
	branches := map[*candidate]activity{}
	for _, c := range all {
		branch := activity{c.CreatedUnixMs, published(c.Snapshot)}
		for _, place := range c.places() {
			for _, later := range continuations[place.line] {
				if later.upTo >= place.at {
					branch = branch.with(later.activity)
				}
			}
		}
		for _, covered := range c.covers() {
			continuations[covered.line] = addContinuation(continuations[covered.line], continuation{covered.at, branch})
		}
		branches[c] = branch
	}
	return branches
}

// abandoned comes last, and finds the kept snapshots that their family's newest does not displace. Those are due in its
// favour if the rule says so, once the last snapshot of their branch is old enough. A partial listing may lack that one.
func (s *selector) abandoned() (due, kept []*candidate) {
	return s.abandonedAmong(s.dateBranches(map[line][]continuation{}), map[family]*candidate{})
}

// abandonedAmong is abandoned, given the result of dateBranches and the newest snapshots of some families. It adds those of the others.
func (s *selector) abandonedAmong(branches map[*candidate]activity, newest map[family]*candidate) (due, kept []*candidate) {
	for _, c := range s.kept {
		if newest[c.family] == nil && lasts(c) {
			newest[c.family] = c
		}
		tip := newest[c.family]
		overtaken := tip != nil && branches[c].date < tip.CreatedUnixMs
		if !overtaken || c.Sandbox != "" {
			continue
		}
		isOld := s.rule.AbandonedAfterMs != 0 && branches[c].published < s.now-max(s.rule.AbandonedAfterMs, s.rule.OlderThanMs)
		mayGo := isOld && !isSpared(c.Snapshot)
		if !mayGo || s.partial {
			kept = append(kept, c)
			continue
		}
		// This is a new candidate, so that what c has displaced still needs all of its own successors.
		due = append(due, &candidate{Snapshot: c.Snapshot, newer: []*candidate{tip}})
	}
	return due, kept
}
