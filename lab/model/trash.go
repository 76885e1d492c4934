package model

const undeletions = 3

// In the model "trash", one snapshot is deleted, undeleted and purged by requests that may arrive late and
// often, while its time runs out, quotas fill, and the collector runs (I17). The arrays are the requests that have been sent,
// by the count of undeletions that their senders had read.
type trash struct {
	live, kept bool // it is a snapshot; it is in the trash
	count      uint8
	age        trashAge
	condemned  bool

	deletes, purges, undeletes [undeletions + 1]bool
}

// A trashAge says which times have passed since the deletion.
type trashAge uint8

const (
	justDeleted trashAge = iota
	leastPassed          // the namespace's least trash_for
	stayPassed           // the deletion's own trash_for too
)

func trashNext(s trash, emit step[trash]) {
	sent := s
	sent.deletes[s.count] = true
	emit("sendDelete", int(s.count), true, sent, "")
	sent = s
	sent.purges[s.count] = true
	emit("sendPurge", int(s.count), false, sent, "")
	if s.kept && s.count < undeletions {
		sent = s
		sent.undeletes[s.count] = true
		emit("sendUndelete", int(s.count), false, sent, "")
	}
	for count := range s.count + 1 {
		s.deliver(count, emit)
	}
	if n := s; s.kept && s.age < stayPassed {
		n.age++
		emit("wait", 0, true, n, "")
	}
	emptied := s
	emptied.kept = false
	if s.age == stayPassed {
		emit("expire", 0, true, emptied, "")
	}
	if is("trashYields") && s.age >= leastPassed {
		emit("makeRoom", 0, false, emptied, violationIf(s.kept && s.age < stayPassed, "emptied early"))
	}
	if n := s; !s.live && (!s.kept || is("trashIsNoReference")) {
		n.condemned = true
		emit("condemn", 0, true, n, "")
	}
}

// deliver offers the arrival of each request that was sent with a count.
func (s trash) deliver(count uint8, emit step[trash]) {
	current := count == s.count
	if s.deletes[count] && (current || is("deleteIgnoresCount")) {
		n := s
		if s.live {
			n.live, n.kept, n.age = false, true, justDeleted
			emit("delete", int(count), true, n, violationIf(!current, "undeletion undone"))
		} else if s.kept && is("repeatPurges") {
			n.kept = false
			emit("delete", int(count), true, n, violationIf(s.age < stayPassed, "emptied early"))
		}
	}
	mayPurge := s.kept && (s.age >= leastPassed || is("purgeIgnoresLeast"))
	if n := s; s.purges[count] && mayPurge && (current || is("purgeIgnoresCount")) {
		n.kept = false
		emit("purge", int(count), false, n, violationIf(!current, "emptied early")+s.leastBroken())
	}
	if n := s; s.undeletes[count] && s.kept && (current || is("undeleteIgnoresCount")) {
		n.live, n.kept = true, false
		n.count++
		emit("undelete", int(count), false, n, violationIf(!current, "deletion undone")+violationIf(s.condemned, "protected bytes missing"))
	}
}

// leastBroken is the violation of emptying the trash in this state, if any.
func (s trash) leastBroken() string {
	return violationIf(s.kept && s.age < leastPassed, "emptied before the namespace's least time")
}

func violationIf(broken bool, violation string) string {
	if broken {
		return violation
	}
	return ""
}

func trashClean(s trash) bool { return s.condemned }

// In the model "unnaming", shard 0 deletes a named snapshot of another shard together with its name. Any number of
// drivers repeat its steps, the snapshot's shard may refuse, and a second name is being set meanwhile (I11).
type unnaming struct {
	phase          unnamingPhase
	named, another bool
	deleted        bool
	preparedAgain  bool // on the snapshot's shard

	// These are messages that have been sent.
	cleared, refused, done, mayPutBack bool
}

type unnamingPhase uint8

const (
	notBegun unnamingPhase = iota
	deleting
	puttingBack
	unnamingEnded
)

func unnamingNext(s unnaming, emit step[unnaming]) {
	take := func(what string, allowed bool, change func(n *unnaming)) {
		if !allowed {
			return
		}
		n := s
		change(&n)
		dangling := n.deleted && (n.named || n.another)
		lost := n.phase == unnamingEnded && !n.deleted && !n.named
		emit(what, 0, true, n, violationIf(dangling, "dangling name")+violationIf(lost, "name lost"))
	}
	take("begin", s.phase == notBegun, func(n *unnaming) { n.phase, n.named = deleting, false })
	take("setName", s.phase == deleting && is("noBar"), func(n *unnaming) { n.another = !s.deleted })
	take("clear", s.phase == deleting, func(n *unnaming) { n.cleared = true })
	take("delete", s.cleared && !s.preparedAgain, func(n *unnaming) { n.deleted, n.done = true, true })
	take("refuse", s.phase != notBegun && !s.deleted, func(n *unnaming) { n.refused = true })
	take("giveUp", s.phase == deleting && s.refused, func(n *unnaming) { n.phase = puttingBack })
	take("prepare", s.phase == puttingBack && !s.deleted, func(n *unnaming) { n.preparedAgain, n.mayPutBack = !is("putBackUnprepared"), true })
	take("putBack", s.phase == puttingBack && s.mayPutBack, func(n *unnaming) { n.phase, n.named = unnamingEnded, !is("quotaRefusesPutBack") })
	take("end", s.done, func(n *unnaming) { n.phase = unnamingEnded })
}

func unnamingClean(s unnaming) bool { return s.phase == unnamingEnded }
