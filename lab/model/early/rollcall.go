package early

import "github.com/tidemark/tidemark/lab/model"

// The model "rollCall" has a shard in doubt, whose old group still answers pins early, one holder, and shard 0.
// Shard 0 may lose all that it has not shipped, any number of times. An old group of shard 0 may also run on
// after a recovery. That one can ship nothing, but answers whatever needs no write.
//
// The holder may enrol twice, and hands its ticket back in between.

// roster is what shard 0's rows say. Its sets have a bit for each enrolment.
type roster struct {
	enrolled, answered set
	reported           bool // it knows of the shard's new group
}

type rollCall struct {
	rows, shipped, old roster
	hasOld             bool

	enrolment uint8 // the holder's present one; at 2 it has left
	ticket    bool
	heard     bool // it knows of the new group
	answered  bool
	unsettled bool // it reads under a hold that only the old group has
	ended     bool // the doubt is over, so that hold protects nothing
}

func checkRollCall() model.Result {
	return model.Explore(rollCall{}, rollCallNext, func(s rollCall) bool { return s.ended })
}

func rollCallNext(s rollCall, offer model.Step[rollCall]) {
	do := func(enabled bool, name string, i int, fair bool, change func(n *rollCall)) {
		if !enabled {
			return
		}
		n, violation := s, ""
		change(&n)
		if n.ended && n.unsettled {
			violation = "lost hold"
		}
		offer(name, i, fair, n, violation)
	}
	id := one(int(s.enrolment))
	if is("enrolmentIsReused") {
		id = one(0)
	}
	enrolling := !s.ticket && s.enrolment < 2
	do(true, "ship", 0, true, func(n *rollCall) { n.shipped = s.rows })
	do(true, "loseShard0", 0, false, func(n *rollCall) { n.rows = s.shipped })
	do(true, "recoverShard0", 0, false, func(n *rollCall) { n.rows, n.old, n.hasOld = s.shipped, s.shipped, true })
	do(true, "reportDoubt", 0, true, func(n *rollCall) { n.rows.reported = true })
	do(enrolling, "enrol", 0, false, func(n *rollCall) { n.rows.enrolled |= id })
	do(s.ticket && !s.heard, "pinAtOldGroup", 0, false, func(n *rollCall) { n.unsettled = true })
	do(s.heard, "settle", 0, true, func(n *rollCall) { n.unsettled = false })
	do(s.ticket && !s.unsettled, "handBack", 0, false, func(n *rollCall) {
		n.ticket, n.answered = false, false
		n.enrolment++
		n.rows.enrolled &^= id
	})
	called := s.rows.reported && s.rows.enrolled&id != 0
	do(called, "hearRollCall", 0, true, func(n *rollCall) { n.heard = true })
	do(called && s.heard && !s.unsettled && !(s.answered && is("answersOnce")), "answer", 0, true, func(n *rollCall) {
		n.answered = true
		n.rows.answered |= id
	})
	do(s.enrolment > 0 && !is("handsBackOnce") && !is("enrolmentIsReused"), "handBackAgain", 0, true, func(n *rollCall) {
		n.rows.enrolled &^= id - 1
	})

	// These are the answers of shard 0. The label 1 marks those of its old group.
	for i, r := range []roster{s.rows, s.old} {
		exists := i == 0 || s.hasOld
		inBucket := i == 1 || s.rows == s.shipped
		do(exists && enrolling && r.enrolled&id != 0 && (inBucket || is("ticketBeforeShipped")), "getTicket", i, false, func(n *rollCall) {
			n.ticket, n.heard = true, s.heard || r.reported
		})
		complete := r.enrolled&^r.answered == 0 && (r.reported || is("verdictWithoutReport"))
		do(exists && complete && (inBucket || is("verdictBeforeShipped")), "endDoubt", i, i == 0, func(n *rollCall) { n.ended = true })
	}
}
