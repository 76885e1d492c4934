package early

import "github.com/tidemark/tidemark/lab/model"

// The model "tail" has one shard whose log goes to the bucket, two layers, one holder with one pin, and
// two clusters that may both believe that they run the shard. Layer 0 is published from the start.
//
// Commits, writes of the head and failovers have no bound. A position in the log is not a number
// here. Each set of rows only knows whether it descends from the head, and from each write in flight.
// A hold is known by its token. A DELETE takes effect when it is sent, which is the worst case, since
// every state is checked.

const (
	absent = iota
	published
	unreferenced // its snapshot is deleted
	condemned
)

const (
	noHold = iota
	held
	released
)

const (
	notEnrolled = iota
	enrolled
	struckOff
)

// Each row has a bit, which says that it has a write that the bucket is not known to have.
const (
	rowLayer  = 1 << iota // and the next bit, for layer 1
	rowHold   = 2 << iota
	rowRoster = 2 << iota
	rowFence  = 2 << iota
	rowStart  = 2 << iota
	rowBlock  = 2 << iota
)

type rows struct {
	layer  [2]uint8
	hold   uint8
	roster uint8
	fenced bool
	start  uint8 // counts cold starts
	doubt  bool  // the holder has yet to answer the roll call
	old    uint8 // the layers from before the last cold start, while there is doubt
	final  bool
	block  uint8 // these two are for shapes with drafts
	draft  bool  // layer 1 has a row, which is open while its state is absent
}

// A disk is rows, with the objects whose commits it has: bit 0 is the head, and bit 1+i is write i.
type disk struct {
	rows
	has uint8
}

type cluster struct {
	disk
	up      bool
	current bool  // it knows the head's present ETag
	unsent  uint8 // rows that were written since it last sent the head
	pending uint8 // rows that were written since it sent the last head that was confirmed
}

// A write is a conditional PUT of the head. Write i is that of cluster i, and the last is an abandoned one.
type write struct {
	rows
	sent, landed, matches bool
}

const abandoned = 2

const (
	idle = iota
	pinning
	reading
	releasing
	done
	off
)

type holder struct {
	phase    uint8
	layer    uint8
	heard    uint8 // the latest start whose roll call it has heard
	seenIn   uint8 // the start in which it last saw its hold
	shipped  bool  // it was told that the bucket has its hold
	early    uint8 // early replies in flight, a bit for each start
	answers  uint8 // answers to roll calls in flight, likewise
	pinned   bool  // these three requests are in flight
	renewed  bool
	finished bool
}

type tail struct {
	head     rows
	clusters [2]cluster
	writes   [3]write
	copy     disk
	copied   bool
	holder   holder
	starts   uint8 // how many cold starts are left

	claimed, uploaded bool
	hasTicket         bool
	reported          uint8 // the latest cold start that shard 0 knows of

	shown, deleteAsked, deleteAnswered, gone uint8 // a bit for each layer
}

type tailShape struct {
	starts    uint8
	copies    bool // the disks may be copied, and may go back to that copy
	second    bool // a second cluster may start while the first runs on
	slow      bool // a write of the head takes three steps, and may land after it is abandoned
	stops     bool // a cluster may stop cleanly
	fences    bool // the host may die, and be fenced
	twoLayers bool
	noHolder  bool
	tickets   bool // the roster is on shard 0 only; see tickets.go
	drafts    bool // layer 1 comes from an early AddLayers; see drafts.go
	onlyCuts  bool // no disk loses anything, and no operator helps
	silent    bool // the holder need do nothing, and only new layers must be collected
}

func (sh tailShape) check() model.Result {
	r := rows{layer: [2]uint8{published}}
	s := tail{head: r, shown: 1, starts: sh.starts}
	s.clusters[0] = cluster{disk: disk{r, 1}, up: true, current: true}
	return model.Explore(s, sh.next, sh.clean)
}

func (sh tailShape) next(s tail, offer model.Step[tail]) {
	checked := func(name string, i int, fair bool, n tail, _ string) {
		n.forgetUseless()
		offer(name, i, fair, n, n.violation())
	}
	for i := range s.writes {
		s.land(i, checked)
	}
	for i, c := range s.clusters {
		if i == 0 || sh.second {
			sh.faults(s, i, checked)
		}
		if !c.up {
			continue
		}
		sh.ship(s, i, checked)
		if c.pending&rowStart == 0 || is("servesBeforeItsHead") {
			sh.snapshots(s, i, checked)
			s.collect(i, checked)
			if sh.drafts {
				s.drafts(i, checked)
			}
			if !sh.noHolder {
				sh.holds(s, i, checked)
				sh.rollCall(s, i, checked)
			}
		}
	}
	if !sh.noHolder {
		sh.use(s, checked)
	}
}

// forgetUseless drops what can have no further effect, so that fewer states differ.
func (s *tail) forgetUseless() {
	if s.copy.has == 0 && !is("overwritesAnyHead") || s.starts == 0 {
		s.copy, s.copied = disk{}, false
	}
	h := &s.holder
	var asking uint8
	for _, c := range s.clusters {
		if c.doubt {
			asking |= 1 << c.start
		}
	}
	if !is("oldAnswerCounts") && !is("servesBeforeItsHead") {
		h.answers &= asking // a start that has served never comes again
	}
}

func (s *tail) violation() string {
	for l := range uint8(2) {
		bit := uint8(1) << l
		switch {
		case s.shown&^s.deleteAsked&bit != 0 && (s.head.layer[l] != published || s.gone&bit != 0):
			return "lost snapshot"
		case s.holder.phase == reading && s.holder.layer == l && s.gone&bit != 0:
			return "lost hold"
		case s.holder.phase == reading && s.holder.layer == l && s.head.layer[l] == absent:
			return "hold on a layer that the log lacks"
		case s.deleteAnswered&bit != 0 && s.head.layer[l] < unreferenced:
			return "deletion undone"
		case s.gone&bit != 0 && s.head.layer[l] != condemned:
			return "deleted layer can come back"
		}
	}
	return ""
}

func (sh tailShape) clean(s tail) bool {
	for l, state := range s.head.layer {
		excused := sh.silent && (s.head.old>>l&1 != 0 || s.head.hold == held && int(s.holder.layer) == l)
		if state >= unreferenced && s.gone>>l&1 == 0 && !excused {
			return false
		}
	}
	return !s.uploaded || s.head.layer[1] != absent
}

func (c *cluster) wrote(row uint8) {
	c.unsent |= row
	c.pending |= row
}

func (s *tail) eachDisk(f func(*disk)) {
	f(&s.clusters[0].disk)
	f(&s.clusters[1].disk)
	f(&s.copy)
}

// moveBit gives each disk's bit "from" the place "to".
func (s *tail) moveBit(from, to int) {
	s.eachDisk(func(d *disk) { d.has = d.has&^(1<<to|1<<from) | d.has>>from&1<<to })
}

func (s *tail) dropWrite(i int) {
	s.writes[i] = write{}
	s.eachDisk(func(d *disk) { d.has &^= 2 << i })
}

func (sh tailShape) abandon(s *tail, i int) {
	if w := s.writes[i]; w.matches {
		s.writes[abandoned] = w
		s.moveBit(1+i, 1+abandoned)
	}
	s.dropWrite(i)
	s.clusters[i].unsent = s.clusters[i].pending
}

func (sh tailShape) ship(s tail, i int, offer model.Step[tail]) {
	c, w := s.clusters[i], s.writes[i]
	if !c.current && !w.sent && (c.has&1 != 0 || is("overwritesAnyHead")) {
		n := s
		n.clusters[i].current = true
		offer("readHead", i, true, n, "")
	}
	if !w.sent && c.pending != 0 && (c.current || is("unconditionalHead")) {
		n := s
		n.writes[i] = write{rows: c.rows, sent: true, matches: true}
		n.clusters[i].has |= 2 << i
		n.clusters[i].unsent = 0
		if sh.slow {
			offer("sendHead", i, true, n, "")
		} else {
			n.land(i, func(_ string, _ int, _ bool, n tail, _ string) { n.confirm(i, offer) })
		}
	}
	if w.landed {
		s.confirm(i, offer)
	}
	if w.sent {
		n := s
		sh.abandon(&n, i)
		n.clusters[i].current = false
		offer("failoverOrTimeout", i, false, n, "")
	}
}

func (s tail) confirm(i int, offer model.Step[tail]) {
	s.clusters[i].pending = s.clusters[i].unsent
	s.dropWrite(i)
	offer("headWritten", i, true, s, "")
}

func (s tail) land(i int, offer model.Step[tail]) {
	if !s.writes[i].matches {
		return
	}
	s.head = s.writes[i].rows
	s.moveBit(1+i, 0)
	for j := range s.writes {
		if s.writes[j].matches {
			s.dropWrite(j) // its condition fails now
			if j != i && j != abandoned {
				s.clusters[j].unsent = s.clusters[j].pending
			}
		}
	}
	for j := range s.clusters {
		s.clusters[j].current = j == i
	}
	if i != abandoned {
		s.writes[i] = write{sent: true, landed: true}
	}
	offer("headLands", i, true, s, "")
}

func (sh tailShape) faults(s tail, i int, offer model.Step[tail]) {
	c := s.clusters[i]
	if sh.copies && c.up && !s.copied && s.starts > 0 {
		n := s
		n.copy, n.copied = c.disk, true
		offer("copyDisks", i, false, n, "")
	}
	if c.pending&rowStart != 0 && c.has&1 == 0 && !sh.onlyCuts && !is("recoverTriesOnce") {
		n := s
		n.starts++ // another write has come first, so the same recovery reads the head again
		offer("recoverAgain", i, true, sh.coldStart(n, i, disk{s.head, 1}), "")
	}
	if s.starts == 0 {
		return
	}
	if sh.stops && c.up && !c.final && c.pending&rowStart == 0 {
		n := s
		n.clusters[i].final = true
		n.clusters[i].wrote(rowRoster)
		offer("beginCleanStop", i, false, n, "")
	}
	if c.up {
		offer("powerCut", i, false, sh.coldStart(s, i, c.disk), "")
	}
	if s.copied {
		offer("startOnCopy", i, false, sh.coldStart(s, i, s.copy), "")
	}
	if !sh.onlyCuts {
		offer("recoverFromBucket", i, false, sh.coldStart(s, i, disk{s.head, 1}), "")
	}
}

func (sh tailShape) coldStart(s tail, i int, d disk) tail {
	if d.has&1 == 0 && !is("overwritesAnyHead") && !is("servesBeforeItsHead") {
		d = disk{s.head, 1} // these disks stop, and the operator recovers
	}
	d.start++
	mayHaveLost := (d.roster == enrolled || sh.tickets) && !d.fenced && !d.final && !is("noDoubt")
	d.doubt = mayHaveLost || d.doubt && !is("startForgetsDoubt")
	d.final = false
	if d.block == inUse {
		d.block = passed
	}
	d.old = 0
	for l, state := range d.layer {
		if d.doubt && state != absent {
			d.old |= 1 << l
		}
	}
	s.clusters[i] = cluster{disk: d, up: true, unsent: rowStart, pending: rowStart}
	sh.abandon(&s, i)
	s.starts--
	return s
}

func (sh tailShape) snapshots(s tail, i int, offer model.Step[tail]) {
	c := s.clusters[i]
	for l, state := range c.layer {
		bit := uint8(rowLayer) << l
		inBucket := c.pending&bit == 0
		if state == absent && (sh.twoLayers || c.draft) || state == published && s.shown&bit != 0 {
			n := s
			n.clusters[i].layer[l]++
			n.clusters[i].wrote(bit)
			if state == published {
				n.deleteAsked |= bit
			}
			offer([]string{"publish", "deleteSnapshot"}[state], 10*i+l, false, n, "")
		}
		if state == published && (inBucket || is("showsUnshipped")) {
			n := s
			n.shown |= bit
			offer("answerPublishOrListing", 10*i+l, false, n, "")
		}
		if state >= unreferenced && !inBucket && is("deletionAnsweredEarly") {
			n := s
			n.deleteAnswered |= bit
			offer("answerDeletion", 10*i+l, false, n, "")
		}
	}
}

func (s tail) collect(i int, offer model.Step[tail]) {
	c := s.clusters[i]
	for l, state := range c.layer {
		bit := uint8(rowLayer) << l
		isHeld := c.hold == held && int(s.holder.layer) == l
		inDoubt := c.old&bit != 0 || c.doubt && is("doubtStopsAll")
		if state == unreferenced && !isHeld && !inDoubt {
			n := s
			n.clusters[i].layer[l] = condemned
			n.clusters[i].wrote(bit)
			offer("condemn", 10*i+l, true, n, "")
		}
		if state == condemned && (c.pending&bit == 0 || is("deletesUnshipped")) {
			n := s
			n.gone |= bit
			offer("DELETE", 10*i+l, true, n, "")
		}
	}
}

// use has the steps that the holder takes by itself.
func (sh tailShape) use(s tail, offer model.Step[tail]) {
	switch s.holder.phase {
	case idle:
		for l := range uint8(2) {
			if l == 0 || sh.twoLayers || sh.drafts {
				n := s
				n.holder.phase, n.holder.layer, n.holder.pinned = pinning, l, true
				offer("sendPin", int(l), false, n, "")
			}
		}
	case pinning:
		for start := range uint8(8) {
			if s.holder.early>>start&1 != 0 {
				n := s
				n.holder.phase, n.holder.seenIn, n.holder.early = reading, start, 0
				offer("earlyReplyArrives", int(start), false, n, "")
			}
		}
	case reading:
		n := s
		n.holder.phase, n.holder.finished, n.holder.seenIn, n.holder.shipped = releasing, true, 0, false
		offer("sendRelease", 0, !sh.silent, n, "")
	}
	if sh.fences {
		h := &s.holder
		h.phase, h.early, h.heard, h.seenIn, h.shipped = off, 0, 0, 0, false
		offer("hostDies", 0, false, s, "")
	}
}

func (sh tailShape) holds(s tail, i int, offer model.Step[tail]) {
	c, h := s.clusters[i], s.holder
	setHold := func(name string, to uint8, fair bool) {
		n := s
		n.clusters[i].hold = to
		n.clusters[i].wrote(rowHold)
		offer(name, i, fair, n, "")
	}
	state := c.layer[h.layer]
	grantable := c.hold == noHold && !c.fenced && (state == published || state == unreferenced)
	if h.pinned && grantable && state == published {
		setHold("pin", held, h.phase == pinning)
	}
	if h.renewed && grantable {
		setHold("restoreHold", held, h.phase == reading)
	}
	if h.finished && !c.fenced && (c.hold == held || c.hold == noHold && !is("releaseLeavesNoTombstone")) {
		setHold("release", released, h.phase == releasing)
	}
	if h.phase == off && !c.fenced {
		n := s
		r := &n.clusters[i]
		r.fenced, r.hold, r.doubt, r.old, r.roster = true, released, false, 0, struckOff
		r.wrote(rowFence)
		offer("fence", i, !sh.silent, n, "")
	}

	onRoster := c.roster == enrolled && (c.pending&rowRoster == 0 || is("unshippedRosterCounts")) || s.hasTicket || is("earlyForAnybody")
	layerShipped := c.pending&(rowLayer<<h.layer) == 0 || is("earlyOnUnshippedLayer")
	believed := c.start >= h.heard || is("believesOlderStart")
	if h.phase == pinning && c.hold == held && onRoster && layerShipped && believed && (!c.final || is("earlyAfterFinal")) {
		n := s
		n.holder.early |= 1 << c.start
		offer("replyEarly", i, false, n, "")
	}
	inBucket := c.pending&rowHold == 0
	if (h.phase == pinning || h.phase == reading) && c.hold == held && inBucket {
		n := s
		n.holder.phase, n.holder.shipped, n.holder.early, n.holder.seenIn = reading, true, 0, 0
		offer("replyShipped", i, true, n, "")
	}
	refused := h.phase == pinning && c.hold == noHold && state > published && c.pending&(rowLayer<<h.layer) == 0
	if refused || h.phase == releasing && c.hold != held && (c.hold == released || is("releaseLeavesNoTombstone")) && (inBucket || is("releaseAnsweredEarly")) {
		n := s
		n.holder.phase, n.holder.early = done, 0
		offer("replyEnded", i, true, n, "")
	}
}

func (sh tailShape) rollCall(s tail, i int, offer model.Step[tail]) {
	c, h := s.clusters[i], s.holder
	if sh.tickets {
		s.enrol(i, offer)
	} else if c.roster != struckOff {
		n := s
		r := &n.clusters[i]
		r.roster++
		r.wrote(rowRoster)
		if r.roster == struckOff && is("silenceEndsDoubt") {
			r.doubt, r.old = false, 0
		}
		offer([]string{"enrol", "strikeOff"}[c.roster], i, false, n, "")
	}
	if !c.doubt {
		return
	}
	if h.phase != off && h.heard < c.start {
		n := s
		n.holder.heard = c.start
		if !is("believesOlderStart") {
			n.holder.early &^= 1<<c.start - 1 // it will ignore these when they arrive
		}
		offer("hearRollCall", i, !sh.silent, n, "")
	}
	unsure := h.phase == reading && !h.shipped && h.seenIn < h.heard
	if unsure && h.heard == c.start {
		n := s
		n.holder.renewed = true
		if c.hold == held {
			n.holder.seenIn = c.start
		}
		offer("renew", i, !sh.silent, n, "")
	}
	if h.phase != off && h.heard == c.start && (!unsure || is("answersBeforeRenewing")) {
		n := s
		n.holder.answers |= 1 << c.start
		offer("answerRollCall", i, !sh.silent, n, "")
	}
	if h.answers>>c.start&1 != 0 || h.answers != 0 && is("oldAnswerCounts") {
		n := s
		n.clusters[i].doubt, n.clusters[i].old = false, 0
		n.clusters[i].wrote(rowFence)
		offer("endDoubt", i, true, n, "")
	}
}
