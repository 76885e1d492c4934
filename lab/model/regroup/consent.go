package regroup

// These additions to the model "regroup" say who must consent to a claim (G2), when a caller with no ticket is
// answered early (H1), and what recover requires of the nodes that it leaves out (G18).

type consentShape struct {
	irreversible bool // nothing is taken back, and a layer's first reference waits for its term to be shipped
	strict       bool // others need every voter's consent, and an empty disk is no part of the majority
	toggles      bool // the flag for others may be cleared once, and set again
	onlyEmpty    bool // every bad disk is empty
	fences       bool // the nodes that recover leaves out have stopped
	forgives     bool // commits, and the holds of others, may be lost once an operator has acted
}

// admitsOthers reports whether a log ends with the flag set.
func (sh regroupShape) admitsOthers(l log) bool { return sh.noTicket && l.end().toggles%2 == 0 }

func (sh regroupShape) enoughConsent(s *regroup, listed set) bool {
	if !sh.strict {
		return true
	}
	voters, sound := s.head.end().voters, listed
	for i := range sh.nodes {
		r := &s.nodes[i]
		if r.refilling && (r.log == 0 || !is("forgetsItWasEmpty")) && !is("emptyDiskCounts") {
			sound &^= one(i)
		}
	}
	if is("emptyDiskCannotConsent") {
		listed = sound
	}
	sound &^= sh.stranded(s, listed)
	needsAll := sh.admitsOthers(s.head) && sh.mustDoubt(s, listed) && !is("majorityDespiteOthers")
	enough, all := sound.majorityOf(voters), voters
	for i := range sh.nodes { // Any node may tell of a change of voters that the head lacks.
		r := &s.nodes[i]
		if s.head.lacksChangeOf(r.rows) {
			enough = enough || sound.majorityOf(r.voters())
		}
		if listed.has(i) && s.head.lacksChangeOf(r.log) && !is("othersIgnoreTheNewVoter") {
			all |= r.log.end().voters
		}
	}
	if needsAll && sh.strandsACommit(s, listed) {
		return false
	}
	all &^= sh.excused(s, listed)
	return enough && (all&^listed == 0 || !needsAll)
}

// stranded returns the listed nodes that cannot stand, and whose logs are ahead of all that can.
func (sh regroupShape) stranded(s *regroup, listed set) (found set) {
	var best position
	for i := range sh.nodes {
		if r := &s.nodes[i]; listed.has(i) && r.counts(i) {
			best = max(best, r.log.position())
		}
	}
	for i := range sh.nodes {
		if listed.has(i) && s.nodes[i].log.position() > best && !is("strandedLogCounts") {
			found |= one(i)
		}
	}
	return found
}

// lacksChangeOf reports whether another log's last change of voters is beyond this one's end.
func (l log) lacksChangeOf(other log) bool {
	return other.group() >= l.group() && other.end().lastChange > l.length()
}

// mayPin reports whether a leader may decide an early pin, given the part of its log that is shipped.
// The layer has no other reference, so G10 applies.
func (sh regroupShape) mayPin(r *replica, shipped log) bool {
	if sh.irreversible && shipped.end().term != r.term && !is("pinsUnreferencedLayer") {
		return false
	}
	flagShipped := shipped.end().toggles == r.log.end().toggles || is("othersByShippedRowsAlone")
	return !sh.toggles || sh.admitsOthers(shipped) && flagShipped
}

// refillInPart gives an empty disk the start of its leader's log.
func (sh regroupShape) refillInPart(s regroup, i int, offer step[regroup]) {
	l := s.nodes[i]
	for j := range sh.nodes {
		if r := s.nodes[j]; r.refilling && r.log == 0 && sh.followers(&s, i).has(j) {
			for part := l.rows; part != 0; part = part.end().before {
				n := s
				n.nodes[j].follow(l.term)
				n.nodes[j].log, n.nodes[j].rows = part, part
				offer("refillInPart", 900+10*i+j, false, n, "")
			}
		}
	}
}

// fence stops the nodes that the operator has named, as far as recover insists on that. They may start again
// at once. This is the best case, in which every live node is heard. The shape "wokenReads" has the other.
func (sh regroupShape) fence(s regroup) regroup {
	s.operated = sh.forgives
	var heard set
	named := s.head.end().voters &^ sh.recoverOn
	for i := range sh.nodes {
		switch {
		case !sh.fences || !named.has(i):
		case is("refusesOnlyForAMajority") && !(heard | one(i)).majorityOf(named):
			heard |= one(i)
		case is("ignoresNodesAtTheGate") && !s.nodes[i].running:
		default:
			s.stop(i, s.nodes[i])
		}
	}
	return s
}

// keepsTheDisks reports whether recover makes an ordinary claim, with the operator's word for the missing consent.
func (sh regroupShape) keepsTheDisks(s *regroup) bool {
	lax := sh
	lax.strict = false
	return sh.strict && !is("recoverAlwaysLoads") && lax.mayClaim(s, sh.recoverOn)
}
