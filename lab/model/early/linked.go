package early

import "github.com/tidemark/tidemark/lab/model"

// The model "linked" has early adds across two shards. Shard P has a parent whose snapshot is deleted. Two hosts each add
// a child on shard C, and then publish or release it. They have no other hold on the parent. Each shard may lose
// all that the bucket lacks, any number of times. A power cut is a shipment followed by such a loss.
//
// A host believes a grant from the moment of its decision, and its answer to a roll call arrives at once. Both
// are the worst case. Groups are left to the model "tail", but for that of the link in a reply (B10).

const (
	linkNone = iota
	linkAsked
	linkTentative
	linkFirm
	linkEnding
)

const (
	noChild = iota
	childOpen
	childPublished
	childDropped
)

const (
	bothHosts = 3
	links     = 3 // the most tokens that links may have
)

type linkedParent struct {
	layer uint8
	holds [links]uint8
	doubt uint8 // a bit for each host
}

type linkedChild struct {
	link, token uint8
	next        uint8 // the tokens below this are known, or are in lost
	lost        uint8 // a bit for each token in a gap of the counter
	children    [2]uint8
	doubt       uint8
	oldLink     bool
}

type adder struct {
	phase   uint8 // pinning stands for an AddLayers in flight, and reading for a granted one
	saw     uint8 // the link's token, plus one, whose pin P has answered during this call
	settled bool
	awaitsP bool // its reply said that the link's hold was not shipped
}

type linked struct {
	p, pHead linkedParent
	c, cHead linkedChild
	hosts    [2]adder
	tokens   uint8

	pins, firmed, releases uint8 // messages in flight, with a bit for each token
}

type linkedShape struct {
	tokens    uint8
	overruled bool // an operator may end a doubt wrongly, after which only snapshots are promised
}

func (sh linkedShape) check() model.Result {
	p := linkedParent{layer: unreferenced}
	return model.Explore(linked{p: p, pHead: p}, sh.next, func(s linked) bool {
		kept := s.cHead.children[0] == childPublished || s.cHead.children[1] == childPublished
		return s.pHead.layer != unreferenced || kept
	})
}

func (sh linkedShape) violation(s *linked) string {
	if s.pHead.layer != condemned { // from then on it may be deleted
		return ""
	}
	for i, h := range s.hosts {
		if s.cHead.children[i] == childPublished {
			return "broken chain"
		}
		if h.phase == reading && s.c.children[i] != childDropped && !sh.overruled {
			return "lost hold"
		}
	}
	return ""
}

type linkedStep func(enabled bool, name string, i uint8, fair bool, change func(n *linked))

func (sh linkedShape) next(s linked, offer model.Step[linked]) {
	var n linked
	do := func(enabled bool, name string, i uint8, fair bool, change func(n *linked)) {
		if enabled {
			n = s
			change(&n)
			n.forgetUseless()
			offer(name, int(i), fair, n, sh.violation(&n))
		}
	}
	do(true, "shipP", 0, true, func(n *linked) { n.pHead = n.p })
	do(true, "shipC", 0, true, func(n *linked) { n.cHead = n.c })
	do(true, "recoverP", 0, false, func(n *linked) {
		n.p = n.pHead
		n.p.doubt = bothHosts
	})
	do(true, "recoverC", 0, false, func(n *linked) {
		c := &n.cHead
		c.doubt, c.oldLink = bothHosts, c.link != linkNone
		c.lost |= 1<<n.tokens - 1<<c.next
		c.next = n.tokens
		n.c = *c
	})
	do(sh.overruled, "operatorEndsDoubtOfP", 0, false, func(n *linked) { n.p.doubt = 0 })
	do(sh.overruled, "operatorEndsDoubtOfC", 0, false, func(n *linked) { n.c.doubt = 0 })
	for i := range uint8(2) {
		sh.host(&s, i, do)
	}
	s.link(do)
	s.parent(do)
}

func (s *linked) forgetUseless() {
	for i, h := range s.hosts {
		if h.phase == idle || h.phase == releasing || h.settled { // it has nothing to settle, and answers
			s.p.doubt &^= 1 << i
			s.c.doubt &^= 1 << i
		}
	}
	s.pHead.doubt = 0 // a cold start doubts everybody anyway
	s.cHead.doubt, s.cHead.oldLink = min(s.cHead.doubt, 1), false
	var known uint8
	for _, c := range []*linkedChild{&s.c, &s.cHead} {
		if c.link == linkNone {
			c.token = 0
		} else {
			known |= 1 << c.token
		}
		c.oldLink = c.oldLink && c.doubt != 0 && c.link != linkNone
	}
	s.firmed &= known
	for i := range s.hosts {
		if h := &s.hosts[i]; h.saw != 0 && known>>(h.saw-1)&1 == 0 {
			h.saw = 0
		}
	}
	for t, hold := range s.pHead.holds {
		if hold == released {
			s.pins &^= 1 << t
			s.releases &^= 1 << t
		}
	}
}

func (sh linkedShape) host(s *linked, i uint8, do linkedStep) {
	h, c, child := s.hosts[i], s.c, s.c.children[i]
	do(h.phase == idle, "sendAdd", i, false, func(n *linked) { n.hosts[i].phase = pinning })

	// A host whose grant was lost sends it again.
	adding := (h.phase == pinning || h.phase == reading) && child == noChild
	unsure := c.link == linkAsked || c.link == linkTentative
	do(adding && c.link == linkNone && s.tokens < sh.tokens, "newLink", s.tokens, false, func(n *linked) {
		n.c.link, n.c.token = linkAsked, n.tokens
		n.pins |= 1 << n.tokens
		n.tokens++
		n.c.next = n.tokens
	})
	do(adding && unsure && s.p.holds[c.token] == held, "linkPinAnsweredEarly", i, false, func(n *linked) { n.hosts[i].saw = c.token + 1 })
	usable := c.link == linkFirm || unsure && h.saw == c.token+1 || c.link == linkTentative && is("trustsTentativeLink")
	if h.phase == reading { // It sends that with `durable`.
		usable = c.link == linkFirm || unsure && s.pHead.holds[c.token] == held
	}
	do(adding && usable, "addEarly", i, false, func(n *linked) {
		n.c.link, n.c.children[i] = max(c.link, linkTentative), childOpen
		n.hosts[i] = adder{phase: reading, awaitsP: s.pHead.holds[c.token] != held}
	})

	granted := h.phase == reading && child == childOpen
	do(granted && s.cHead.children[i] == childOpen && (c.link == linkFirm || is("settlesWithoutFirmLink")), "settle", i, true,
		func(n *linked) { n.hosts[i].settled = true })
	do(granted && (c.link == linkFirm || is("firmsAfterDeciding")), "publish", i, false, func(n *linked) { n.c.children[i] = childPublished })
	do(h.phase == pinning || h.phase == reading, "sendRelease", i, true, func(n *linked) { n.hosts[i] = adder{phase: releasing} })
	do(h.phase == releasing && child == childOpen, "release", i, true, func(n *linked) { n.c.children[i] = childDropped })
	do(h.phase == releasing && s.cHead.children[i] == childPublished, "deleteChild", i, false, func(n *linked) { n.c.children[i] = childDropped })

	ready := h.phase == reading && child == noChild && is("lostAddOnlyFails")
	do(ready, "answerC", i, true, func(n *linked) { n.c.doubt &^= 1 << i })
	unconcerned := h.phase == reading && (!h.awaitsP || is("settlesOnlyThatShard"))
	do(ready || unconcerned, "answerP", i, true, func(n *linked) { n.p.doubt &^= 1 << i })
	do(h.phase == pinning, "answerPDuringCall", i, true, func(n *linked) {
		n.p.doubt &^= 1 << i
		if !is("ignoresTheLinksGroup") {
			n.hosts[i].saw = 0
		}
	})
	do(h.phase == pinning, "answerCDuringCall", i, true, func(n *linked) { n.c.doubt &^= 1 << i })
}

func (s *linked) link(do linkedStep) {
	c, t := s.c, s.c.token
	bit := uint8(1) << t
	covered := s.pHead.holds[t] == held ||
		s.p.holds == s.pHead.holds && is("firmsByPosition") || s.p.holds[t] == held && s.p.layer == s.pHead.layer && is("firmsByWatermark")
	do(c.link == linkTentative && covered, "linkPinAnsweredShipped", t, true, func(n *linked) { n.firmed |= bit })
	do(c.link == linkTentative && s.firmed&bit != 0, "makeFirm", t, true, func(n *linked) { n.c.link = linkFirm })

	childless := true
	for _, child := range c.children {
		childless = childless && (child == noChild || child == childDropped)
	}
	do(c.link != linkNone && childless && (!c.oldLink || is("doubtSparesNoLink")), "condemnLink", t, true, func(n *linked) { n.c.link = linkEnding })
	dying := c.link == linkEnding && s.cHead.link == linkEnding && s.cHead.token == t
	do(dying, "sendLinkRelease", t, true, func(n *linked) { n.releases |= bit })
	do(dying && s.pHead.holds[t] == released, "forgetLink", t, true, func(n *linked) { n.c.link = linkNone })
	do((s.cHead.doubt == 0 || is("voidsDuringDoubt")) && !is("noVoiding"), "voidGap", 0, true, func(n *linked) { n.releases |= s.cHead.lost })
}

func (s *linked) parent(do linkedStep) {
	anyHeld := false
	for t := range uint8(links) {
		hold := s.p.holds[t]
		anyHeld = anyHeld || hold == held
		do(s.pins>>t&1 != 0 && hold == noHold && s.p.layer != condemned, "pin", t, false, func(n *linked) { n.p.holds[t] = held })
		do(s.releases>>t&1 != 0, "releaseOrVoid", t, true, func(n *linked) { n.p.holds[t] = released })
	}
	do(s.p.layer == unreferenced && !anyHeld && s.p.doubt == 0, "condemnParent", 0, true, func(n *linked) { n.p.layer = condemned })
}
