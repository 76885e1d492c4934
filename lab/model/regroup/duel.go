package regroup

// The model "duel" asks only how often three voters claim, since "regroup" shows that any claim is safe.
// Links break and heal, and nodes restart. Each such fault may cost one claim, and no more.
//
// Here timers do matter. A wait is taken to be longer than all that can happen without one, so a claim is
// sent only when no other step is possible. Several may be sent at that moment, and they land in any order.

type voter struct {
	group   uint8
	running bool
	sent    set // the nodes that its claim in flight lists
}

type duel struct {
	voters        [3]voter
	cut           set // bit i is the link between the two nodes other than i
	group         uint8
	listed        set
	runs, awaited set
	faults        uint8
}

const duelFaults = 6

func checkDuel() Result {
	running := voter{running: true}
	return explore(duel{voters: [3]voter{running, running, running}}, duelNext, func(s duel) bool {
		return s.cut == 0b111 || s.led(s.group) != 0 && (s.cut != 0 || s.led(s.group) == 0b111)
	})
}

func (s *duel) reach(i int) set {
	found := one(i)
	for j := range s.voters {
		if j != i && !s.cut.has(3-i-j) {
			found |= one(j)
		}
	}
	return found
}

func (s *duel) runningIn(group uint8) (found set) {
	for i, v := range s.voters {
		if v.running && v.group == group {
			found |= one(i)
		}
	}
	return found
}

// leader returns the first node that has a majority in a group, or -1.
func (s *duel) leader(group uint8) int {
	for i := range s.voters {
		if running := s.runningIn(group); running.has(i) && (running & s.reach(i)).majorityOf(0b111) {
			return i
		}
	}
	return -1
}

// led returns the nodes that hear a leader of a group.
func (s *duel) led(group uint8) set {
	if leader := s.leader(group); leader >= 0 {
		return s.reach(leader) & s.runningIn(group)
	}
	return 0
}

func duelNext(s duel, offer step[duel]) {
	quiet, inFlight := true, false
	do := func(enabled bool, name string, i int, fair bool, change func(n *duel)) {
		if !enabled {
			return
		}
		n, violation := s, ""
		change(&n)
		if n.group > n.faults {
			violation = "more claims than faults"
		}
		offer(name, i, fair, n, violation)
	}
	var willing set
	for i, v := range s.voters {
		hears := v.group < s.group
		waits := !hears && !v.running
		enters := waits && s.runs.has(i) && s.awaited == 0 && (s.listed&^s.reach(i) == 0 || !is("pollsForItself"))
		confirmed := waits && s.leader(s.group) >= 0 && s.reach(i).has(s.leader(s.group))
		do(hears, "hearOfClaim", i, true, func(n *duel) {
			n.voters[i].group, n.voters[i].running = s.group, false
			n.awaited &^= one(i) & s.runs
		})
		do(enters, "enter", i, true, func(n *duel) { n.voters[i].running = true })
		do(confirmed, "confirmQuorum", i, true, func(n *duel) { n.voters[i].running = true })
		do(v.sent != 0, "claimLands", i, true, func(n *duel) {
			n.group++
			n.listed, n.runs, n.awaited = v.sent, v.sent, v.sent
			for j := range n.voters {
				if j == i || !is("loserTriesAgainAtOnce") {
					n.voters[j].sent = 0
				}
			}
		})
		quiet = quiet && !hears && !enters && !confirmed
		inFlight = inFlight || v.sent != 0
		if !s.led(v.group).has(i) || is("listsWithoutConsent") {
			willing |= one(i)
		}
	}
	for i, v := range s.voters {
		listed := willing & s.reach(i)
		enough := listed.majorityOf(0b111) || is("minorityClaims")
		once := s.runs.has(i) && is("claimsOnlyOnce")
		do(!v.running && enough && !once && (quiet || is("noWait")), "sendClaim", i, true, func(n *duel) { n.voters[i].sent = listed })
		mayFail := s.faults < duelFaults && !inFlight
		do(mayFail, "restart", i, false, func(n *duel) { n.faults++; n.voters[i].running = false; n.runs &^= one(i) })
		do(mayFail, "flapLinkOpposite", i, false, func(n *duel) { n.faults++; n.cut ^= one(i) })
	}
}
