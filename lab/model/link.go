package model

// The model "link" has a published parent on shard A, and two AddLayers requests that A forwards to
// shard B. Shard B can make a link to that parent twice, one after the other (I10). Each shard has
// its own horizon. These are the states of a link.
const (
	noLink = iota
	pending
	live
	dying
	gone
)

type linkRow struct {
	state, recordA   uint8
	holdA            bool
	pinOK, pinNo     bool // the replies to its pin that are in flight
	release, relDone bool // the release of its hold is in flight, and so is the reply
}

type request struct {
	forwardA, sent, held bool
	recordB, told        uint8
	child, via           uint8
}

type link struct {
	parent                           uint8
	head, fencedB                    bool
	horizonA, horizonB, linkHorizonA bool
	k                                [2]linkRow
	r                                [2]request
}

// hasChild reports whether link k has a child in some state.
func (s *link) hasChild(k int, state uint8) bool {
	for _, r := range s.r {
		if int(r.via) == k && r.child == state {
			return true
		}
	}
	return false
}

func linkNext(s link, emit step[link]) {
	do := func(name string, i int, fair bool, n link, v string) {
		for _, r := range n.r {
			if v == "" && n.parent != sealed && (r.child == open || r.child == condemned) {
				v = "foreign parent condemned under a child"
			}
		}
		emit(name, i, fair, n, v)
	}
	n := s
	for i, flag := range []*bool{&n.horizonA, &n.horizonB, &n.linkHorizonA, &n.fencedB} {
		n = s
		*flag = true
		if n.fencedB && is("forwardExpiresAlone") {
			continue // show the trace that ends in a grant
		}
		do([]string{"horizonA", "horizonB", "horizonAPassesLinks", "fenceB"}[i], 0, false, n, "")
	}
	n = s
	n.head = false
	do("deleteSnapshot", 0, true, n, "")
	n = s
	if !s.head && !s.k[0].holdA && !s.k[1].holdA {
		n.parent = condemned
		do("condemnParent", 0, true, n, "")
	}
	s.requests(do)
	s.links(do)
}

// namesShard reports whether a request goes straight to shard B, so that shard A never hears of its token.
func namesShard(t int) bool { return t == 0 && (is("one is named") || is("shardNotInToken")) }

// requests offers the steps of each request, from its arrival at shard A to the deletion of the
// child that it made.
func (s link) requests(do step[link]) {
	for t, r := range s.r {
		n := s
		v := ""
		switch {
		case namesShard(t):
			n.r[t].sent = true
		case r.forwardA:
		case s.horizonA:
			v = answer(&n.r[t].told, expired, r.held)
		default:
			n.r[t].forwardA = true
			n.r[t].sent = true
		}
		do("requestAtA", t, false, n, v)
		if n := s; is("shardNotInToken") && namesShard(t) && !s.horizonA && !s.head {
			do("retryNamesA", t, false, n, answer(&n.r[t].told, refusedCondemned, false))
		}
		alone := is("forwardExpiresAlone")
		n = s
		if r.forwardA && s.horizonA && (alone || s.horizonB && r.recordB == undecided) {
			n.r[t].forwardA = false
			do("dropForward", t, false, n, "")
		}
		if r.sent {
			s.requestAtB(t, do)
		}
		n = s
		switch {
		case r.held:
			n.r[t].held = false
			do("release", t, true, n, "")
		case r.child == open:
			n.r[t].child = condemned
			do("condemnChild", t, true, n, "")
		case r.child == condemned:
			n.r[t].child = deleted
			n.r[t].via = 0
			do("childDeleted", t, true, n, "")
		}
		n = s
		if !r.held && s.horizonB {
			n.r[t].recordB = undecided
			do("dropRecordB", t, false, n, "")
		}
	}
}

func (s link) requestAtB(t int, do step[link]) {
	r := s.r[t]
	decide := func(name string, out uint8, via int) {
		n := s
		n.r[t].recordB = out
		v := answer(&n.r[t].told, out, false)
		if out == granted {
			n.r[t].child = open
			n.r[t].via = uint8(via)
			n.r[t].held = true
		}
		if out != granted && is("forwardExpiresAlone") {
			return
		}
		if out == refusedCondemned && s.parent == sealed {
			v = "layer_condemned for a healthy parent"
		}
		do(name, t, false, n, v)
	}
	switch {
	case r.recordB != undecided: // a replay changes nothing
	case s.horizonB:
		n := s
		v := answer(&n.r[t].told, expired, r.held)
		do("expiredAtB", t, false, n, v)
	case s.fencedB:
		decide("refuseAtB", refusedFenced, 0)
	default:
		for k, l := range s.k {
			if l.state == live || l.state == pending && is("childOnPending") {
				decide("addAtB", granted, k)
			}
			if l.pinNo && s.parent != sealed || l.state == dying && is("deadLinkRefuses") {
				decide("refuseAtB", refusedCondemned, 0)
			}
			if n := s; l.state == noLink && (k == 0 || s.k[0].state >= dying) {
				n.k[k].state = pending
				do("linkPending", k, false, n, "")
			}
		}
	}
}

// links offers the steps of each link, from pending to gone.
func (s link) links(do step[link]) {
	for k, l := range s.k {
		if l.state == noLink {
			continue
		}
		a := k // the identity that shard A sees
		if is("linkIdentityReused") {
			a = 0
		}
		n := s
		switch rec := s.k[a].recordA; {
		case rec == granted:
			n.k[k].pinOK = true
		case rec != undecided || s.linkHorizonA:
			n.k[k].pinNo = true
		case s.parent == sealed:
			n.k[a].recordA = granted
			n.k[a].holdA = true
			n.k[k].pinOK = true
		default:
			n.k[a].recordA = refusedCondemned
			n.k[k].pinNo = true
		}
		do("linkPinAtA", k, l.state != gone, n, "")
		n = s
		if l.pinOK && (l.state == pending || l.state == dying && is("liveBlind")) {
			n.k[k].state = live
			do("linkLive", k, true, n, "")
		}
		n = s
		if (l.state == pending || l.state == live) && !s.hasChild(k, open) {
			n.k[k].state = dying
			do("condemnLink", k, true, n, "")
		}
		// To delete a link, shard B repeats its pin until it has an answer, and then releases that
		// hold. It first waits until the store has confirmed the deletion of the link's children.
		childless := !s.hasChild(k, condemned) || is("linkIgnoresCondemnedChild")
		n = s
		if l.state == dying && childless && (l.pinOK || is("releaseWithoutTombstone")) {
			n.k[k].release = true
			do("sendRelease", k, true, n, "")
		}
		n = s
		if l.release {
			n.k[a].holdA = false
			n.k[k].relDone = true
			do("releaseAtA", k, l.state == dying, n, "")
		}
		n = s
		if l.state == dying && (l.relDone || l.pinNo) {
			n.k[k].state = gone
			do("linkGone", k, true, n, "")
		}
		n = s
		if !l.holdA && (s.linkHorizonA || is("linkRecordExpiresByWindow")) {
			n.k[k].recordA = undecided
			do("dropLinkRecord", k, false, n, "")
		}
		n = s
		if is("linkHolderFenceable") {
			n.k[k].holdA = false
			do("publicFenceOrRelease", k, false, n, "")
		}
	}
}

func linkClean(s link) bool {
	for _, l := range s.k {
		if l.holdA || l.state != noLink && l.state != gone {
			return false
		}
	}
	return s.parent == condemned
}
