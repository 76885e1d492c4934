package model

const deletionCalls = 3

// In the model "refusal", a caller asks up to three times to delete one snapshot, whose name comes and goes. Any try
// may be late. Once a call has been refused, none of its tries may delete the snapshot (I17).
type refusal struct {
	named, deleted bool
	recorded       uint8 // how many refusals the snapshot's shard has recorded
	call           uint8 // the call in progress; the earlier ones have been refused
	// tries has the tries that were sent, by their call and by the refusal that they claim to follow.
	tries [deletionCalls][deletionCalls + 1]bool
	// These are how far a refusal of the call in progress has come.
	foundNamed, mayTell bool
}

func refusalNext(s refusal, emit step[refusal]) {
	take := func(what string, allowed bool, violation string, change func(n *refusal)) {
		if n := s; allowed {
			change(&n)
			emit(what, int(s.call), true, n, violation)
		}
	}
	calling := s.call < deletionCalls
	take("rename", !s.deleted, "", func(n *refusal) { n.named = !s.named })
	take("send", calling, "", func(n *refusal) { n.tries[s.call][0] = true })
	take("findNamed", calling && s.tries[s.call][0] && s.named, "", func(n *refusal) { n.foundNamed = true })
	take("record", s.foundNamed && !s.mayTell && (!s.deleted || is("refusesTheDeleted")), "", func(n *refusal) {
		n.mayTell = true
		if !is("refusalForgotten") {
			n.recorded++
		}
	})
	take("tell", s.mayTell, violationIf(s.deleted, "refused and deleted"), func(n *refusal) { n.call, n.foundNamed, n.mayTell = s.call+1, false, false })
	for call := range uint8(deletionCalls) {
		refused := call < s.call
		// Whoever sends a call's tries stops once the call has its outcome.
		mayRepeat := call == s.call && !s.mayTell || is("relayAlwaysRepeats")
		for after, sent := range s.tries[call] {
			current := uint8(after) >= s.recorded
			take("repeat", sent && !current && mayRepeat, "", func(n *refusal) { n.tries[call][s.recorded] = true })
			take("delete", sent && current && !s.named && !s.deleted, violationIf(refused, "refused and deleted"), func(n *refusal) { n.deleted = true })
		}
	}
}

func refusalClean(s refusal) bool { return s.deleted || s.call == deletionCalls }
