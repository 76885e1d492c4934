package early

import "github.com/tidemark/tidemark/lab/model"

// The model "open" has one open whose hold is answered before its place (S5). Copies of it arrive at any time, and the
// shard may lose what it has not shipped, twice. The head is kept by a row that may be as new as the open, as a link is.
// Another writer may take the place and move the head. The holder's state is its journal, so a restart changes nothing.
//
// The chain of an early hold must stay, a place that the holder relies on must be in the bucket, and no hold may be left.

type openRows struct {
	linked    bool  // the row that a hold would be on exists
	moved     bool  // the other writer has the sandbox, which no longer keeps the first head
	condemned bool  // the first head is
	outcome   uint8 // of the token: 0, a hold's number, or openRefused
	place     uint8 // the number of the hold whose open has it, or 0
	holds     set
	barred    set
	inDoubt   bool
}

const openRefused = 7

type openPhase uint8

const (
	opening   openPhase = iota
	holding             // it reads under its early hold
	repeating           // it still does, and has given up confirming the place
	writing
	ending // it has been refused or has finished, and releases what it knows of
	gone
)

type open struct {
	rows, head   openRows
	issued       uint8 // holds so far; no number is used twice
	lost         set
	losses       uint8
	phase        openPhase
	early, final uint8 // the holds that the holder knows of
}

func checkOpen() model.Result {
	return model.Explore(open{}, openNext, func(s open) bool {
		return s.phase == gone && s.rows == s.head && s.rows.holds == 0 && s.rows.place == 0
	})
}

func openNext(s open, offer model.Step[open]) {
	do := func(enabled, fair bool, name string, change func(n *open)) {
		if enabled {
			n := s
			change(&n)
			offer(name, 0, fair, n, n.violation())
		}
	}
	s.shardSteps(do)
	s.holderSteps(do)
}

func (s open) violation() string {
	reading := s.phase == holding || s.phase == repeating
	switch {
	case reading && s.early != 0 && s.rows.condemned:
		return "held layer condemned"
	case s.phase == writing && s.head.place != s.final:
		return "a lost place is relied on"
	}
	return ""
}

type openStep = func(enabled, fair bool, name string, change func(n *open))

func (s open) shardSteps(do openStep) {
	rows := s.rows
	do(true, true, "ship", func(n *open) { n.head = n.rows })
	do(s.losses < 2, false, "regroup", func(n *open) {
		n.losses++
		n.lost |= n.rows.holds &^ n.head.holds
		n.head.inDoubt = true
		n.rows = n.head
	})
	do(!rows.linked && !rows.condemned, true, "link", func(n *open) { n.rows.linked = true })
	do(rows.place == 0, false, "moveHead", func(n *open) { n.rows.moved = true })
	isSpared := rows.inDoubt && (rows.linked || !is("lostLinkIsVoidedAtOnce"))
	do(rows.moved && s.head.moved && rows.holds == 0 && !isSpared, false, "condemn", func(n *open) { n.rows.condemned = true })
	do(rows.outcome == 0 && rows.moved, true, "refuse", func(n *open) { n.rows.outcome = openRefused })
	do(rows.outcome == 0 && !rows.moved && rows.linked, true, "grant", func(n *open) {
		n.issued++
		n.rows.outcome, n.rows.place = n.issued, n.issued
		n.rows.holds |= one(int(n.issued))
	})
}

func (s open) holderSteps(do openStep) {
	rows, early := s.rows, one(int(s.early))
	granted := rows.outcome != 0 && rows.outcome != openRefused
	do(s.phase == opening && granted, false, "answerEarly", func(n *open) {
		n.phase, n.early = holding, rows.outcome
	})
	placeShipped := rows.place == s.early && s.head.place == s.early
	do(s.phase == holding && (placeShipped || is("placeIsNotConfirmed")), true, "confirm", func(n *open) { n.phase, n.final = writing, s.early })
	do(s.phase == holding, true, "giveUpConfirming", func(n *open) { n.phase = repeating })

	isLost := s.early != 0 && s.lost&early != 0 && rows.holds&early == 0 && rows.barred&early == 0
	do(isLost && rows.inDoubt && !is("noReceipt"), true, "restore", func(n *open) {
		n.rows.linked = true
		n.rows.holds |= early
		if is("receiptHasTheOpensToken") {
			n.rows.outcome = s.early
		}
	})
	isSettled := s.early == 0 || s.head.holds&early != 0 || s.head.barred&early != 0 || is("noReceipt")
	do(rows.inDoubt && isSettled, true, "answerRollCall", func(n *open) { n.rows.inDoubt = false })

	isFinal := (s.phase == opening || s.phase == repeating) && rows.outcome != 0 && s.head.outcome == rows.outcome
	do(isFinal, true, "answer", func(n *open) {
		n.phase = ending
		if granted {
			n.phase, n.final = writing, rows.outcome
		}
		if is("restoredHoldIsForgotten") {
			n.early = 0
		}
	})
	do(s.phase == writing, true, "finish", func(n *open) { n.phase = ending })
	do(s.phase == ending, true, "closeAndRelease", func(n *open) { // These are repeated until they are shipped.
		known := early | one(int(s.final))
		n.rows.holds &^= known
		n.rows.barred |= known
		if n.rows.place == s.final {
			n.rows.place = 0
		}
		n.head = n.rows
		n.phase = gone
	})
}
