package model

// The model "core" has one shard and a chain of three layers, of which layer 0 is the root. There
// are four requests, each with its token:
//
//   - Token 0 adds layer 0.
//   - Token 1 adds layers 1 and 2.
//   - Token 2 pins layer 1.
//   - Token 3 publishes layer 2.
//
// Tokens 1 and 2 belong to a holder that may be fenced, and they are younger than the other two.
const depth = 3

var (
	// target is the layer to which each token makes a reference.
	target   = [4]int{0, 2, 1, 2}
	tokenAge = [4]uint8{0, 1, 1, 0}
)

type row struct {
	state uint8
	// object: the bucket has it. orphan: the row is for an object that arrived late. checked: a
	// seal has found the object. deleting: a DELETE has been sent. acked: the store has answered
	// that.
	object, orphan, checked, deleting, acked bool
	wasSealed                                bool // used only by the variant uncondemn
}

type core struct {
	l [depth]row
	// For each token, record is the outcome that the catalog has, and told is the one that its
	// caller has heard.
	record, told [4]uint8
	ref          [4]bool // whether the hold or snapshot that each token made is in force
	horizon      uint8
	fenced       bool
	marked       uint8 // 1 + the layer that a stale mark has proposed (only in the variant noRecheck)
	limbo        uint8 // 1 + the layer whose condemnation timed out, and may still commit
}

func (s *core) referenced(i int) bool {
	for t, l := range target {
		if s.ref[t] && l == i {
			return true
		}
	}
	if i+1 == depth {
		return false
	}
	return s.usable(i + 1) // a condemned child does not keep its parent
}

// hasDyingChild reports whether the deletion of a layer's child has yet to be confirmed.
func (s *core) hasDyingChild(i int) bool {
	return i+1 < depth && s.l[i+1].state == condemned && !s.l[i+1].orphan
}

func (s *core) usable(i int) bool { return s.l[i].state == open || s.l[i].state == sealed }

// check returns the safety property that a state violates, or "".
func (s *core) check() string {
	for t, top := range target {
		for i := 0; s.ref[t] && i <= top; i++ {
			if !s.usable(i) {
				return "protected layer condemned"
			}
			if (t >= 2 || s.l[i].state == sealed) && !s.l[i].object {
				return "protected bytes missing"
			}
		}
	}
	for i := 1; i < depth; i++ {
		if s.usable(i) && !s.usable(i-1) || s.hasDyingChild(i-1) && s.l[i-1].deleting && !s.usable(i-1) {
			return "not leaves-first"
		}
	}
	return ""
}

func coreNext(s core, emit step[core]) {
	do := func(name string, i int, fair bool, n core, v string) {
		if v == "" {
			v = n.check()
		}
		emit(name, i, fair, n, v)
	}
	commit := func(name string, i int, fair bool, n core, v string) {
		if !is("epochOnlyCommit") {
			n.limbo = 0 // a commit is conditional on the one before it
		}
		do(name, i, fair, n, v)
	}
	s.requests(do, commit)
	s.shardEvents(commit)
	s.layerEvents(do, commit)
}

// requests offers the clients' calls, the release of what they made, and the expiry of their
// tokens' records.
func (s core) requests(do, commit step[core]) {
	for t := range target {
		named := [4]int{-1, 0, 1, 2}[t]
		if named >= 0 && s.l[named].state == absent {
			continue
		}
		n := s
		name := [4]string{"add", "add", "pin", "publish"}[t]
		switch {
		case is("sealBeforeLookup") && t == 3 && !s.usable(2):
			v := answer(&n.told[t], refusedCondemned, false)
			do(name, t, false, n, v)
		case s.record[t] != undecided:
			v := answer(&n.told[t], s.record[t], false)
			do(name, t, false, n, v)
		case tokenAge[t] < s.horizon && !is("noHorizon"):
			v := answer(&n.told[t], expired, s.ref[t])
			do(name, t, false, n, v)
		default:
			out := uint8(granted)
			switch {
			case s.fenced && tokenAge[t] == 1 && !is("fenceDoesNotRefuse"):
				out = refusedFenced
			case t >= 2 && is("uncondemn") && s.l[named].state == condemned && s.l[named].wasSealed && s.usable(named-1):
				n.l[named].state = sealed
			case named >= 0 && !s.usable(named):
				out = refusedCondemned
			case t >= 2 && s.l[named].state != sealed:
				out = refusedUnsealed
			}
			v := answer(&n.told[t], out, false)
			if out == granted {
				if s.told[t] == granted {
					v = "executed twice"
				}
				n.ref[t] = true
				for i := named + 1; t < 2 && i <= target[t]; i++ {
					n.l[i].state = open
				}
			}
			if out == granted || !is("refusalsUnrecorded") {
				n.record[t] = out
			}
			commit(name, t, false, n, v)
		}
		if s.ref[t] {
			n = s
			n.ref[t] = false // released by its owner, or by the fence
			commit("release", t, !(is("fenceDoesNotRefuse") && s.fenced && tokenAge[t] == 1), n, "")
		} else if s.record[t] != undecided && (tokenAge[t] < s.horizon || is("expireByWindow")) {
			n = s
			n.record[t] = undecided
			commit("dropRecord", t, false, n, "")
		}
	}
}

func (s core) shardEvents(commit step[core]) {
	if n := s; s.horizon < 2 {
		n.horizon++
		commit("horizon", 0, false, n, "")
	}
	if n := s; !s.fenced {
		n.fenced = true
		if is("fenceDoesNotRefuse") {
			n.ref[1] = false
			n.ref[2] = false
		}
		commit("fence", 0, false, n, "")
	}
	if n := s; s.limbo != 0 && s.usable(int(s.limbo-1)) {
		n.l[s.limbo-1].state = condemned
		n.l[s.limbo-1].checked = false
		n.limbo = 0
		commit("lateCommitLands", int(s.limbo-1), false, n, "")
	}
}

// layerEvents offers uploads, seals and the collector's steps.
func (s core) layerEvents(do, commit step[core]) {
	for i, l := range s.l {
		if l.state == absent {
			continue
		}
		n := s
		n.l[i].object = true
		do("PUT", i, false, n, "")
		n = s
		if l.state == open && (l.object || is("sealUnchecked")) {
			n.l[i].checked = true
			do("sealCheck", i, false, n, "")
		}
		n = s
		if l.checked && (i == 0 || s.l[i-1].state == sealed) && (l.state == open || is("sealBlind")) {
			n.l[i].state = sealed
			n.l[i].checked = false
			n.l[i].wasSealed = is("uncondemn")
			commit("seal", i, false, n, "")
		}
		if s.usable(i) && !s.referenced(i) {
			n = s
			n.limbo = uint8(i + 1)
			do("condemnTimesOut", i, false, n, "")
			n = s
			if is("noRecheck") {
				n.marked = uint8(i + 1)
				do("mark", i, true, n, "")
			}
		}
		// Any layer may be proposed at any time, because condemning never trusts the mark (I5).
		n = s
		if s.usable(i) && (!s.referenced(i) || int(s.marked) == i+1) {
			n.l[i].state = condemned
			n.l[i].checked = l.checked && is("sealBlind")
			commit("condemn", i, true, n, "")
		}
		childless := !s.hasDyingChild(i) || is("parentEarly")
		n = s
		if l.state == condemned && childless || is("adoptOutsideArbiter") && l.state == open && l.object {
			n.l[i].deleting = true
			do("sendDELETE", i, true, n, "")
		}
		n = s
		if l.deleting {
			n.l[i].object = false
			n.l[i].acked = true
			do("DELETE", i, l.state == condemned, n, "")
		}
		n = s
		if l.acked && l.state == condemned {
			n.l[i].state = deleted
			n.l[i].orphan = false
			n.l[i].wasSealed = false
			commit("confirm", i, true, n, "")
		}
		n = s
		if l.state == deleted {
			n.l[i].state = forgotten
			commit("forget", i, true, n, "")
		}
		// This gives an orphan object a condemned row. A listing may be stale, so the object need
		// not exist.
		n = s
		if l.state >= deleted && !is("noReconciler") {
			n.l[i].state = condemned
			n.l[i].orphan = !is("strayCountsAsChild")
			commit("adopt", i, l.object, n, "")
		}
	}
}

func coreClean(s core) bool {
	for _, l := range s.l {
		if l.object || l.state != absent && l.state != forgotten {
			return false
		}
	}
	return s.ref == [4]bool{}
}
