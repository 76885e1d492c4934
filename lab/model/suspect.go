package model

// In the model "suspect", a reader reports a layer, truly or falsely, and the layer's shard reads it back. Meanwhile
// a publish on that shard, or on another that asks it with ConfirmLosses, builds on the layer.
type suspect struct {
	damaged bool
	// told says that a reader has been answered after reporting the damage.
	told bool
	// reportWaits says that such a reader has yet to be answered.
	reportWaits bool

	// These are in the leader's memory. A layer that is listed has a row too.
	listed, reportedAgain, inRespite bool
	reading                          suspectReading
	// finding is committed.
	finding bool

	// These belong to the other shard's question, whose answer reads the list and the rows one after the other.
	question           suspectQuestion
	afterReport, fears bool
}

type suspectReading uint8

const (
	notReading suspectReading = iota
	readsIntact
	readsDamaged
)

type suspectQuestion uint8

const (
	notAsked suspectQuestion = iota
	justAsked
	halfAnswered
	answered // only in the model "allClear"
)

const confirmedOnDamage = "confirmed after a true report"

func suspectNext(s suspect, emit step[suspect]) {
	take := func(what string, allowed, fair bool, change func(n *suspect)) {
		if n := s; allowed {
			change(&n)
			emit(what, 0, fair, n, "")
		}
	}
	unlist := func(n *suspect) { n.listed, n.reportedAgain, n.reading = false, false, notReading }
	take("damage", true, false, func(n *suspect) { n.damaged = true })
	take("report", true, false, func(n *suspect) {
		n.reportWaits = s.damaged
		n.listed = s.listed || !s.finding
		n.reportedAgain = s.reading != notReading && !is("earlierReadingAnswers")
	})
	isNext := !s.reportedAgain || is("answersDuringAReading")
	isHeeded := s.finding || isNext && s.holdsUpSaves() || is("answersInARespite")
	take("answerReport", s.reportWaits && isHeeded, true, func(n *suspect) { n.told, n.reportWaits = true, false })
	take("read", s.listed && s.reading == notReading, true, func(n *suspect) {
		n.reading = readsIntact
		if s.damaged {
			n.reading = readsDamaged
		}
	})
	take("clear", s.reading == readsIntact, true, func(n *suspect) {
		unlist(n)
		n.listed = s.reportedAgain
		n.inRespite = true
	})
	take("commitFinding", s.reading == readsDamaged, true, func(n *suspect) { n.finding = true })
	take("unlist", s.reading == readsDamaged && (s.finding || is("unlistsBeforeCommit")), true, unlist)
	take("giveUp", s.listed && is("silenceClears"), false, unlist)
	take("failOver", true, false, func(n *suspect) {
		unlist(n)
		n.listed = s.listed && !is("leaderForgets")
		n.inRespite, n.reportWaits = false, false
		n.question, n.afterReport, n.fears = notAsked, false, false
	})

	emit("publishHere", 0, false, s, violationIf(s.told && !s.holdsUpSaves() && !s.finding, confirmedOnDamage))
	s.answer(emit)
}

func (s suspect) holdsUpSaves() bool { return s.listed && (!s.inRespite || s.reading == readsDamaged) }

// answer offers the next step of the other shard's question.
func (s suspect) answer(emit step[suspect]) {
	first, second := s.holdsUpSaves() && !is("answersOnlyFindings"), s.finding
	if is("rowsBeforeList") {
		first, second = second, first
	}
	n := s
	switch s.question {
	case notAsked:
		n.question, n.afterReport = justAsked, s.told
		emit("ask", 0, false, n, "")
	case justAsked:
		n.question, n.fears = halfAnswered, first
		emit("look", 0, true, n, "")
	case halfAnswered:
		n.question, n.afterReport, n.fears = notAsked, false, false
		emit("publishElsewhere", 0, true, n, violationIf(s.afterReport && !s.fears && !second, confirmedOnDamage))
	}
}

// suspectClean holds once saves wait for no verdict.
func suspectClean(s suspect) bool { return !s.listed }
