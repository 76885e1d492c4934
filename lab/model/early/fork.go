package early

import "github.com/tidemark/tidemark/lab/model"

// The model "fork" has one shard's rules, as internal/catalog has them, under a log that can fork. A deposed
// leader keeps a tail that was never committed. A regrouping may choose that log until a later term is shipped.
//
// Layer 1 is a child of layer 0, and has a snapshot. Two calls of one holder pin the snapshot or a layer, or
// the second is a link's pin, which is repeated by its token and has no receipt. A fence is like a release.
// Holds and places in the delete queue come from one counter. A reply arrives at once, since "tail"
// checks late ones. Drafts are left out, because a leader adds none until its term is shipped (L5).

const (
	forkBlock = 32 // serials in a block
	forkSkip  = 1  // a leader has at most this many uncommitted serials
)

const (
	undecided = iota
	granted
	ended
	refusedCondemned
	refusedDeleted
)

const ofSnapshot = 2 // a call's target, beside the layers 0 and 1

type forkRows struct {
	deleted   bool // the snapshot
	condemned [2]bool
	place     [2]uint8 // of each layer's oldest entry in the delete queue
	latest    [2]uint8 // and of its newest
	outcome   [2]uint8 // the record of each call's token
	serial    [2]uint8 // of the hold that it made
	counter   uint8
	gapFrom   [4]uint8 // for each block that the counter has left or passed
	doubt     set
}

type forkCall struct {
	phase, target uint8
	asked         bool
	serial        uint8
}

func (c forkCall) layer() uint8 { return min(c.target, 1) }

type fork struct {
	rows, committed, head forkRows
	tail                  forkRows // a deposed leader's rows, or zero
	calls                 [2]forkCall
	gone                  [2]bool
	termShipped, serves   bool
	failovers, group      uint8
	block                 uint8 // the last that was reserved in the bucket
}

type forkShape struct {
	failovers, groups uint8
	oneCall           bool // only the second call is made
	link              bool // the second call is a link's pin
	takesBack         bool // the first G10 stands in for the present one
	onlyLosses        bool // a wrong answer that loses nothing is not reported
}

func (sh forkShape) check() model.Result {
	r := forkRows{counter: 1}
	first := fork{rows: r, committed: r, head: r, termShipped: true, serves: true}
	return model.Explore(first, sh.next, func(s fork) bool { return s.gone[0] })
}

func (s *fork) referenced(r *forkRows, layer uint8) bool {
	for i, c := range s.calls {
		if r.outcome[i] == granted && c.layer() == layer {
			return true
		}
	}
	return layer == 1 && !r.deleted || layer == 0 && !r.condemned[1]
}

func (r *forkRows) inGap(serial uint8) bool {
	from := r.gapFrom[serial/forkBlock]
	return from != 0 && serial >= from
}

func (sh forkShape) violation(s *fork) string {
	for i, c := range s.calls {
		if c.phase == reading && s.gone[c.layer()] {
			return "lost hold"
		}
		if s.gone[i] && !s.head.condemned[i] {
			return "deleted layer comes back"
		}
		if sh.onlyLosses {
			continue
		}
		if s.head.outcome[i] == refusedCondemned && !s.head.condemned[c.layer()] {
			return "a usable layer is refused as condemned"
		}
		if c.phase == reading && !s.head.doubt.has(i) && s.head.outcome[i] >= refusedCondemned {
			return "a token has two outcomes"
		}
	}
	return ""
}

type forkStep func(enabled bool, name string, i uint8, fair bool, change func(n *fork))

func (sh forkShape) next(s fork, offer model.Step[fork]) {
	var n fork
	do := func(enabled bool, name string, i uint8, fair bool, change func(n *fork)) {
		if !enabled {
			return
		}
		n = s
		change(&n)
		ownBlock := n.rows.counter/forkBlock > n.committed.counter/forkBlock
		if ownBlock || n.rows.counter-n.committed.counter <= forkSkip || is("tailIsUnbounded") {
			offer(name, int(i), fair, n, sh.violation(&n))
		}
	}
	do(true, "commit", 0, true, func(n *fork) { n.committed = n.rows })
	do(true, "ship", 0, true, func(n *fork) {
		n.head, n.tail, n.termShipped, n.serves = n.committed, forkRows{}, true, true
	})
	for i, tail := range []forkRows{s.rows, s.tail} { // the label 1 keeps the tail of an earlier leader
		do(s.failovers < sh.failovers && s.group < sh.groups && tail.counter != 0, "failover", uint8(i), false, func(n *fork) {
			n.failovers++
			if !is("noSkip") {
				n.committed.counter += forkSkip
			}
			n.rows, n.tail, n.termShipped = n.committed, tail, false
		})
	}
	do(sh.oneCall && s.block == 0, "enterBlock", 0, false, func(n *fork) {
		if n.enterBlock(&n.rows); is("onlyGroupsLeaveGaps") {
			n.rows.gapFrom = s.rows.gapFrom
		}
	})
	names := [...]string{"regroupAtHead", "regroupWithAll", "regroupWithTail"}
	for i, r := range []forkRows{s.head, s.rows, s.tail} {
		do(s.group < sh.groups && r.counter != 0, names[i], 0, false, func(n *fork) { sh.regroup(n, r) })
	}
	for i := range uint8(2) {
		if s.serves {
			sh.call(&s, i, do)
			sh.collect(&s, i, do)
		}
	}
}

func (s *fork) enterBlock(r *forkRows) {
	s.block++
	for b := r.counter / forkBlock; b < s.block; b++ {
		r.gapFrom[b] = max(r.counter, b*forkBlock)
	}
	r.counter = s.block * forkBlock
}

func (sh forkShape) regroup(s *fork, r forkRows) {
	s.group++
	s.enterBlock(&r)
	for i, c := range s.calls {
		if c.phase == reading { // the other has nothing to settle, and answers at once
			r.doubt |= one(i)
		}
		if sh.takesBack && r.condemned[i] && r.latest[i] >= s.head.counter {
			r.condemned[i], r.latest[i] = false, 0
			if !is("leavesTheQueueEntry") {
				r.place[i] = 0
			}
		}
	}
	s.rows, s.committed, s.termShipped, s.serves = r, r, false, false
	if s.group == sh.groups {
		s.tail, s.failovers = forkRows{}, 0
	}
}

func (sh forkShape) call(s *fork, i uint8, do forkStep) {
	c, r, isLink := s.calls[i], &s.rows, sh.link && i == 1
	for target, name := range [...]string{"askForParent", "askForChild", "askForSnapshot"} {
		possible := (i == 1 || !sh.oneCall) && !(isLink && target == ofSnapshot)
		do(!c.asked && possible, name, i, false, func(n *fork) {
			n.calls[i] = forkCall{asked: true, target: uint8(target)}
		})
	}
	outcome := uint8(granted)
	if c.target == ofSnapshot && r.deleted {
		outcome = refusedDeleted
	} else if r.condemned[c.layer()] {
		outcome = refusedCondemned
	}
	mayGrant := s.termShipped || s.referenced(r, c.layer()) || sh.takesBack || is("pinsUnreferencedLayer")
	sends := c.asked && c.phase == idle || isLink && c.phase == reading
	do(sends && r.outcome[i] == undecided && (outcome != granted || mayGrant), "pin", i, true, func(n *fork) {
		if n.rows.outcome[i] = outcome; outcome == granted {
			n.rows.serial[i] = n.rows.counter
			n.rows.counter++
		}
	})
	do(c.phase == idle && s.committed.outcome[i] == granted, "replyEarly", i, true, func(n *fork) {
		n.calls[i].phase, n.calls[i].serial = reading, n.committed.serial[i]
	})

	has := func(r *forkRows) bool { return r.outcome[i] == granted && (isLink || r.serial[i] == c.serial) }
	restorable := r.inGap(c.serial) && !r.condemned[c.layer()] &&
		!(is("receiptNeedsSnapshot") && outcome == refusedDeleted) &&
		!(is("recordOutranksReceipt") && r.outcome[i] >= refusedCondemned)
	if isLink {
		restorable = r.outcome[i] == undecided
	}
	called := r.doubt.has(int(i))
	do(called && c.phase == reading && !isLink && !has(r) && restorable, "presentReceipt", i, true, func(n *fork) {
		n.rows.outcome[i], n.rows.serial[i] = granted, c.serial
	})
	answer := func(n *fork) { n.rows.doubt &^= one(int(i)) }
	do(called && (c.phase != reading || has(&s.head)), "answer", i, true, answer)
	do(called && c.phase == reading && !has(r) && !restorable, "answerAfterRefusal", i, true, answer)

	do(c.phase == reading, "finish", i, true, func(n *fork) { n.calls[i].phase = done })
	do(c.phase == done, "release", i, true, func(n *fork) {
		for j := range n.calls { // it ends its token's hold, and any hold with the same ID
			if j == int(i) || !sh.link && r.serial[j] == c.serial {
				n.rows.outcome[j], n.rows.serial[j] = ended, 0
			}
		}
	})
}

func (sh forkShape) collect(s *fork, l uint8, do forkStep) {
	do(l == 1, "deleteSnapshot", 0, true, func(n *fork) { n.rows.deleted = true })

	// This allows all that G10 does. A commit here stands for any part of the log that a later leader inherits.
	dropCommitted := !s.referenced(&s.committed, l) || is("condemnsBeforeTheDropCommits")
	do(!s.rows.condemned[l] && !s.referenced(&s.rows, l) && dropCommitted && s.rows.doubt == 0, "condemn", l, true, func(n *fork) {
		r := &n.rows
		r.condemned[l], r.latest[l] = true, r.counter
		if r.place[l] == 0 {
			r.place[l] = r.counter
		}
		r.counter++
	})

	// Committed.Doomed tests the place of the queue's entry, and the state of the row.
	c := &s.committed
	do(c.condemned[l] && c.place[l] < s.head.counter && (l == 1 || s.gone[1]), "delete", l, true, func(n *fork) { n.gone[l] = true })
}
