package model

// In the model "group", three claimers number their groups, and none of them hears of the others' disks. The head may be
// lost or go back. An absent disk must neither pass for a later group's nor outrank it, so each claim takes its
// number from a counter beside the head (G3). The variant counterLost loses that counter instead, which is harmless too.
const (
	groupTwice     = "a group's number is used twice"
	groupOutranked = "an earlier group outranks a later one"
)

// These are the phases of a claimer.
const (
	claimerIdle = iota
	claimerHasRead
	claimerHasNumber
	claimerHasClaimed
)

type groupClaimer struct {
	phase         uint8
	head, counter uint8 // as it has read them
	number        uint8
	mustOutrank   uint8 // the highest group that had begun before it read
}

type group struct {
	head, counter uint8
	claimers      [3]groupClaimer
}

func groupNext(s group, emit step[group]) {
	n := s
	do := func(name string, i int, violation string) {
		emit(name, i, true, n, violation)
		n = s
	}
	for i, c := range s.claimers {
		switch c.phase {
		case claimerIdle:
			n.claimers[i] = groupClaimer{phase: claimerHasRead, head: s.head, counter: s.counter, mustOutrank: s.highestBegun()}
			do("read", i, "")
		case claimerHasRead:
			if s.counter == c.counter || is("counterUnconditional") {
				n.counter = c.nextNumber()
				n.claimers[i].phase, n.claimers[i].number = claimerHasNumber, n.counter
				do("reserve", i, "")
			}
		case claimerHasNumber:
			if s.head == c.head {
				n.head, n.claimers[i].phase = c.number, claimerHasClaimed
				do("claim", i, s.judge(c))
			}
		case claimerHasClaimed:
			if !is("counterLost") {
				n.head = c.head
				do("headGoesBack", i, "")
			}
		}
	}
	if is("counterLost") || is("bothLost") {
		n.counter = 0
		do("loseCounter", 0, "")
	}
}

func (c groupClaimer) nextNumber() uint8 {
	const skipped = 8
	switch {
	case is("numberFromHead"):
		return c.head + 1
	case is("onlySkipsGroups"):
		return c.head + 1 + skipped
	}
	return max(c.head, c.counter) + 1
}

func (s group) highestBegun() (highest uint8) {
	for _, c := range s.claimers {
		if c.phase == claimerHasClaimed {
			highest = max(highest, c.number)
		}
	}
	return highest
}

func (s group) judge(c groupClaimer) string {
	for _, other := range s.claimers {
		if other.phase == claimerHasClaimed && other.number == c.number {
			return groupTwice
		}
	}
	if c.number < c.mustOutrank {
		return groupOutranked
	}
	return ""
}
