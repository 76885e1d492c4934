package model

// In the model "borrow", two pins of one snapshot are decided by another shard, which holds a link to the snapshot's head.
// They share its questions to the snapshot's shard. Meanwhile the snapshot is deleted, and both shards collect garbage.
type borrow struct {
	deleted, headCondemned bool
	link                   borrowedLink
	question               suspectQuestion
	saidAlive              bool // the answer to the last question

	pins [2]struct {
		stage             borrowStage
		cameAfterDeletion bool
	}
}

type borrowedLink uint8

const (
	noBorrowedLink borrowedLink = iota
	borrowedLinkPending
	borrowedLinkPinned // the snapshot's shard has its hold
	borrowedLinkLive
)

type borrowStage uint8

const (
	borrowNotSent borrowStage = iota
	borrowArrived
	borrowAsking
	borrowLent
	borrowHeld
	borrowOver
)

const (
	grantedAfterDeletion = "granted after the deletion"
	refusedWhileAlive    = "refused though the snapshot is not deleted"
	heldHeadCondemned    = "a held head is condemned"
)

func borrowNext(s borrow, emit step[borrow]) {
	take := func(what string, allowed bool, change func(n *borrow) (violation string)) {
		if n := s; allowed {
			violation := change(&n)
			if n.isHeld() && n.headCondemned {
				violation = heldHeadCondemned
			}
			emit(what, 0, false, n, violation)
		}
	}
	do := func(what string, allowed bool, change func(n *borrow)) {
		take(what, allowed, func(n *borrow) string { change(n); return "" })
	}
	do("delete", !s.deleted, func(n *borrow) { n.deleted = true })
	do("condemnHead", s.deleted && s.link < borrowedLinkPinned, func(n *borrow) { n.headCondemned = true })
	do("pinLink", s.link == borrowedLinkPending && !s.headCondemned, func(n *borrow) { n.link = borrowedLinkPinned })
	do("dropLink", !s.isHeld(), func(n *borrow) { n.link = noBorrowedLink })

	do("ask", s.question == notAsked, func(n *borrow) { n.question = justAsked; n.move(borrowArrived, borrowAsking) })
	do("answer", s.question == justAsked, func(n *borrow) { n.question, n.saidAlive = answered, !s.deleted })
	do("loseQuestion", s.question != notAsked, func(n *borrow) { n.question = notAsked; n.move(borrowAsking, borrowArrived) })
	do("hear", s.question == answered, func(n *borrow) {
		n.question = notAsked
		if s.saidAlive {
			n.move(borrowAsking, borrowLent)
		}
		n.move(borrowAsking, borrowOver)
	})

	for i, pin := range s.pins {
		do("arrive", pin.stage == borrowNotSent, func(n *borrow) { n.pins[i].stage, n.pins[i].cameAfterDeletion = borrowArrived, s.deleted })
		isWaiting := pin.stage == borrowArrived
		do("joinLate", isWaiting && s.question != notAsked && is("joinsAQuestionUnderWay"), func(n *borrow) { n.pins[i].stage = borrowAsking })
		do("skipAsking", isWaiting && s.link == borrowedLinkLive && is("trustsTheLink"), func(n *borrow) { n.pins[i].stage = borrowLent })

		isLent := pin.stage == borrowLent
		do("makeLink", isLent && s.link == noBorrowedLink, func(n *borrow) { n.link = borrowedLinkPending })
		take("refuse", isLent && s.link == borrowedLinkPending && s.headCondemned, func(n *borrow) string {
			n.pins[i].stage = borrowOver
			return violationIf(!s.deleted, refusedWhileAlive)
		})
		hasLink := s.link >= borrowedLinkPinned || s.link == borrowedLinkPending && is("trustsTheAnswer")
		take("grant", isLent && hasLink, func(n *borrow) string {
			n.pins[i].stage = borrowHeld
			if s.link == borrowedLinkPinned {
				n.link = borrowedLinkLive
			}
			return violationIf(pin.cameAfterDeletion, grantedAfterDeletion)
		})
		do("release", pin.stage == borrowHeld, func(n *borrow) { n.pins[i].stage = borrowOver })
	}
}

func (s *borrow) isHeld() bool { return s.pins[0].stage == borrowHeld || s.pins[1].stage == borrowHeld }

func (s *borrow) move(from, to borrowStage) {
	for i := range s.pins {
		if s.pins[i].stage == from {
			s.pins[i].stage = to
		}
	}
}
