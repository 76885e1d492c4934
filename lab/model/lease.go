package model

// In the model "lease", a node grants pins of another shard's snapshot for some ticks from its question, without asking again.
// Meanwhile the snapshot's shard deletes it, outright or in favour of a successor, and is replaced by a new leader or a recovery.
type lease struct {
	// These are in the leader's memory. Each time is a number of ticks from now.
	lastEnds       uint8
	recalled, knew bool // knew says that the leader has allowed for the leases of earlier ones
	attempt        leaseAttempt
	// formerAnswers says that a recovery has begun, and does not serve yet, since the former leader still may.
	formerAnswers bool

	deleted bool
	// misled says that somebody has pinned the snapshot after the attempt was listed, and so counts on its staying.
	misled bool

	question   suspectQuestion
	sinceAsked uint8
	offered    bool
	relies     uint8
}

type leaseAttempt uint8

const (
	noLeaseAttempt leaseAttempt = iota
	leaseAttemptListed
	leaseAttemptClear // it has found no lease in force
)

const (
	leaseTicks         = 2
	replacedAfterShown = "replaced although it was shown"
)

func leaseNext(s lease, emit step[lease]) {
	take := func(what string, allowed bool, change func(n *lease)) {
		if n := s; allowed {
			change(&n)
			violation := violationIf(n.relies > 0 && n.deleted, grantedAfterDeletion)
			if what == "replace" && n.misled {
				violation = replacedAfterShown
			}
			emit(what, 0, false, n, violation)
		}
	}
	take("tick", true, func(n *lease) {
		n.lastEnds, n.relies = max(s.lastEnds, 1)-1, max(s.relies, 1)-1
		n.sinceAsked = min(s.sinceAsked+1, leaseTicks)
	})
	serves := s.knew && !s.formerAnswers

	take("ask", s.question == notAsked, func(n *lease) { n.question, n.sinceAsked = justAsked, 0 })
	take("offer", s.question == justAsked && serves, func(n *lease) {
		n.question, n.offered = halfAnswered, !s.recalled && !s.deleted
		if n.offered {
			n.lastEnds = leaseTicks
		}
	})
	take("lookForAttempt", s.question == halfAnswered, func(n *lease) {
		n.question = answered
		n.offered = s.offered && (s.attempt == noLeaseAttempt || is("leasesDuringAnAttempt"))
	})
	take("formerOffers", s.question == justAsked && s.formerAnswers, func(n *lease) { n.question, n.offered = answered, !s.deleted })
	take("hear", s.question == answered, func(n *lease) {
		if is("countsFromTheReply") {
			n.sinceAsked = 0
		}
		if s.offered {
			n.relies = max(s.relies, leaseTicks-n.sinceAsked)
		}
		n.question = notAsked
	})
	take("pin", s.relies > 0, func(n *lease) { n.misled = s.attempt == leaseAttemptClear })

	take("recallOrResume", true, func(n *lease) { n.recalled = !s.recalled })
	hasEnded := s.lastEnds == 0
	take("delete", serves && (hasEnded || is("deletesAtOnce")), func(n *lease) { n.deleted = true })
	take("list", serves && s.attempt == noLeaseAttempt, func(n *lease) { n.attempt = leaseAttemptListed })
	take("findNoLease", s.attempt == leaseAttemptListed && (hasEnded || is("attemptIgnoresLeases")), func(n *lease) { n.attempt = leaseAttemptClear })
	take("replace", s.attempt == leaseAttemptClear && hasEnded, func(n *lease) { n.deleted = true })
	take("endAttempt", true, func(n *lease) { n.attempt, n.misled = noLeaseAttempt, false })

	newLeader := func(n *lease) {
		*n = lease{formerAnswers: s.formerAnswers, deleted: s.deleted, question: s.question, sinceAsked: s.sinceAsked, offered: s.offered, relies: s.relies}
		if s.question == halfAnswered {
			n.question = notAsked
		}
	}
	take("failOver", true, newLeader)
	take("recover", true, func(n *lease) { newLeader(n); n.formerAnswers = true })
	take("replaceRecord", s.formerAnswers, func(n *lease) { n.formerAnswers = false })
	take("allowForEarlier", !s.knew && (!s.formerAnswers || is("countsFromTheEpoch")), func(n *lease) {
		n.knew = true
		if !is("newLeaderForgets") {
			n.lastEnds = leaseTicks
		}
	})
}
