//go:build alternatives

package rounds

// The model "relink" has one chain with a layer on each of two or three shards, and a link between
// each layer and its parent. Forced starts take shards back in time, and the shards then recover
// (I12, I13).

// tokens is a set of the tokens of one shard's link.
type tokens uint8

// chainRows are one shard's rows, which a forced start takes back in time.
type chainRows struct {
	layer        uint8
	ref          bool // a snapshot or a host's hold
	link         uint8
	token        tokens
	paused, task bool
	// layerMarked says that the layer's object is missing. linkMarked says that the link's pin was
	// answered with "missing".
	layerMarked, linkMarked bool
	// These are the outcomes of the next shard's pins. A token is spent if it has expired or its
	// hold has been released.
	held, spent, refused tokens
}

// A pinAnswer is the answer to a repeated pin, on its way to the pass that must act on it.
type pinAnswer struct {
	token tokens
	says  uint8
}

const (
	tokenSpent = iota
	parentMissing
	parentWhole
)

type chainShard struct {
	chainRows
	object             bool
	unscanned, revived bool // revived: the link's token is from before the force
	born               uint8
	issued, release    tokens // every pin that was issued stays deliverable
	pinned             tokens // the answer on its way to a forwarded add
	passing            bool
	answer, stalled    pinAnswer

	// owed says that the reference and its chain are promised. wanted says that at least the
	// chain's objects are promised, until deletion is resumed.
	owed, wanted bool
}

type relink struct {
	rounds
	forces   forces[chainRows]
	on       [3]chainShard
	expiries uint8 // how many more times tokens may expire
	patient  bool  // the operator accepts a loss only when every shard has recovered
	doubt    bool  // a force has lost or revived part of the chain
}

const (
	brokenPromise = "a kept reference was dropped"
	lostBytes     = "protected bytes missing"
	notWhole      = "recovered with a broken chain that has no mark"
)

// newRelink returns an initial state with no layers, in which the given shards will be forced to
// start.
func newRelink(shards uint8, forced ...uint8) relink {
	return relink{rounds: rounds{shards: shards}, forces: plan[chainRows](forced...), expiries: 1}
}

// built returns an initial state with a sealed layer on each of the first few shards, and a
// reference to the last of those layers.
func (s relink) built(layers int) relink {
	for i := range layers {
		o := &s.on[i]
		o.layer = sealed
		o.born = sealed
		o.object = true
		if i > 0 {
			o.link = live
			o.token = 1
			o.issued = 1
			s.on[i-1].held = 1
		}
	}
	top := &s.on[layers-1]
	top.ref = true
	top.owed = true
	top.wanted = true
	return s
}

// patiently makes the operator wait for the recovery before accepting a loss, which keeps the
// number of states small.
func (s relink) patiently() relink {
	s.patient = true
	return s
}

// emptied makes the first forced start lose all of the shard's rows.
func (s relink) emptied() relink {
	s.forces.copy(0, chainRows{})
	return s
}

func (o *chainRows) usable() bool { return o.layer == open || o.layer == sealed }
func (o *chainRows) linked() bool { return o.link == pending || o.link == live }
func (o *chainRows) marked() bool { return o.layerMarked || o.linkMarked }
func (o *chainRows) hasRow() bool { return o.usable() || o.layer == condemned }

// whole reports whether a link's pin is told that its parent's chain is whole. Accepting a loss
// removes the marks before the passes have dropped the holds, so the lack of a mark is not enough.
func (o *chainRows) whole() bool {
	dropped := !o.usable() || o.link == dying
	// This rule would hide the faults of linkHoldsStay and dropIsNoChange, so those variants break
	// it too.
	unnoticed := is("droppedIsWhole") || is("linkHoldsStay") || is("dropIsNoChange")
	return !o.marked() && (!dropped || unnoticed)
}

func (o *chainShard) newToken() {
	o.token = o.issued + 1
	o.revived = false
	o.pinned = 0
	if o.token == 0 {
		panic("the model has run out of tokens")
	}
	o.issued |= o.token
}

// pin decides a link's pin on the parent's shard.
func (o *chainRows) pin(t tokens) {
	switch {
	case (o.held|o.spent|o.refused)&t != 0:
	case o.layer == sealed:
		o.held |= t
	default:
		o.refused |= t
	}
}

func (o *chainRows) unpin(t tokens) {
	o.spent |= o.held & t
	o.held &^= t
}

func (s *relink) violation() string {
	rows := true
	bytes := true
	for i := range s.shards {
		o := &s.on[i]
		rows = rows && o.usable()
		bytes = bytes && (o.object || o.born == open)
		switch {
		case o.wanted && !bytes:
			return lostBytes
		case o.owed && !(o.ref && rows):
			return brokenPromise
		case o.ref && s.recovered() && !o.marked() && !(rows && (bytes || o.layer == open)):
			return notWhole
		}
		rows = rows && o.layer == sealed
	}
	return ""
}

func relinkNext(s relink, emit step[relink]) {
	n := s
	do := func(name string, i int, fair bool) {
		emit(name, i, fair, n, n.violation())
		n = s
	}
	for k, f := range s.forces {
		if s.forces.toCopy(k) {
			n.forces.copy(k, s.on[f.shard].chainRows)
			do("copyDisk", int(f.shard), false)
		}
	}
	if s.forces[0].copied {
		do("force", n.force(), false)
	}
	for i := range int(s.shards) {
		n.layerSteps(i, do)
		n.passSteps(i, do)
		if i > 0 {
			n.linkSteps(i, do)
		}
	}
}

func (s *relink) force() int {
	i, disk := s.forces.take()
	o := &s.on[i]
	lost := disk.layer != o.layer || o.link == live && disk.link != live
	s.doubt = s.doubt || lost
	for j := i; j < int(s.shards); j++ {
		if j == i && !disk.ref || j == i && lost || j > i && disk.layer != sealed {
			s.on[j].owed = false
		}
	}
	o.chainRows = disk
	o.pinned = 0
	o.passing = false
	o.answer = pinAnswer{}
	o.stalled = pinAnswer{}
	o.paused = !is("forcedCollects")
	o.unscanned = !is("noWalk")
	o.revived = o.linked() && !is("revivedKeepsToken")
	s.forced(i)
	return i
}

func (s *relink) grant(i int) {
	o := &s.on[i]
	o.ref = true
	o.owed = s.promised(i) || !s.doubt
	o.wanted = o.wanted || o.owed
}

// layerSteps offers what hosts, the collector and the operator can do to one shard's layer.
func (s *relink) layerSteps(i int, do taker) {
	o := &s.on[i]
	if o.born == absent && s.grants(i) && !o.marked() && (i == 0 || o.link == live || o.link == pending && o.pinned == o.token) {
		o.layer = open
		o.born = open
		if i > 0 {
			o.link = live
			o.pinned = 0
		}
		if i == int(s.shards)-1 { // no other layer depends on this seal, so the model skips its open state
			o.layer = sealed
			o.born = sealed
			o.object = true
		}
		s.grant(i)
		do("add", i, false)
	}
	if o.layer == open && (o.object || o.born == open) {
		o.layer = sealed
		o.born = sealed
		o.object = true
		do("seal", i, false)
	}
	if o.ref {
		o.ref = false
		o.owed = false
		o.wanted = false
		do("release", i, true)
	} else if o.layer == sealed && s.grants(i) && !o.marked() {
		s.grant(i)
		do("pin", i, false)
	}
	if o.marked() && !o.unscanned && (!s.patient || s.recovered()) {
		s.acceptLoss(i)
		do("acceptLoss", i, true)
	}
	switch {
	case o.paused:
		if !s.recovering[i] && !s.anyLinkMarked() || is("resumeUnsettled") {
			o.paused = false
			for j := range s.on {
				s.on[j].wanted = s.on[j].owed
			}
			do("resume", i, true)
		}
	case o.usable():
		if !o.ref && o.held == 0 {
			o.layer = condemned
			o.layerMarked = false
			do("condemn", i, true)
		}
	case o.layer == condemned:
		o.layer = deleted
		o.object = false
		do("delete", i, true)
	case o.object:
		o.object = false
		do("deleteOrphan", i, true)
	}
}

func (s *relink) anyLinkMarked() bool { return s.on[1].linkMarked || s.on[2].linkMarked }

// acceptLoss gives up the layer or link that is marked. The passes that follow drop whatever
// depends on it.
func (s *relink) acceptLoss(i int) {
	o := &s.on[i]
	if o.layerMarked {
		o.layer = deleted
	}
	if o.linkMarked {
		o.condemnLink()
	}
	o.layerMarked = false
	o.paused = o.paused || !is("orphansCollected")
	s.recovering[i] = true
	s.change(i)
}

func (o *chainShard) condemnLink() {
	o.link = dying
	o.pinned = 0
	o.linkMarked = false
}

func (s *relink) linkSteps(i int, do taker) {
	o := &s.on[i]
	parent := &s.on[i-1]
	switch {
	case o.issued == 0 && parent.born == sealed && s.grants(i):
		o.link = pending
		o.newToken()
		do("linkPending", i, false)
	case o.linked() && !o.hasRow() && !o.paused:
		o.condemnLink()
		do("condemnLink", i, true)
	case o.link == dying && (o.hasRow() || o.paused): // its child goes first
	case o.link == dying && parent.held&o.token != 0:
		o.release |= o.token
		do("sendRelease", i, true)
	case o.link == dying && (parent.spent|parent.refused)&o.token != 0:
		o.link = noLink
		o.token = 0
		o.revived = false
		do("linkGone", i, true)
	}
	if o.link == pending && parent.held&o.token != 0 && (parent.whole() || is("firstPinIgnoresMarks")) {
		o.pinned = o.token
		do("answerPin", i, false)
	}
	for k := 0; o.issued>>k&1 != 0; k++ {
		t := tokens(1) << k
		parent.pin(t)
		do("pinToken", k, o.link == dying && o.token == t)
		if o.release&t != 0 {
			parent.unpin(t)
			do("releaseToken", k, true)
		}
		acted := s.disown(i, t)
		if acted {
			do("resyncDisowns", k, true)
		}
	}
	if s.expiries > 0 && o.issued&^(parent.held|parent.spent) != 0 {
		s.expiries--
		parent.spent = o.issued &^ parent.held
		parent.refused = 0
		do("expire", i-1, false)
	}
}

// disown is the periodic resync on a parent's shard, which looks for holds whose links have been
// forgotten. It reports whether it did anything.
func (s *relink) disown(i int, t tokens) bool {
	o := &s.on[i]
	parent := &s.on[i-1]
	runs := parent.task && !is("noChore") && (parent.passing || !is("choreOnlyInAPass"))
	if !runs || parent.held&t == 0 || o.linked() && o.token == t || o.paused && !is("choreIgnoresPause") {
		return false
	}
	if o.linked() && !is("choreOnlyAsks") {
		parent.pin(o.token)
		if parent.held&o.token == 0 {
			return true
		}
	}
	o.release |= t
	return true
}

func (s *relink) passSteps(i int, do taker) {
	o := &s.on[i]
	fair := !s.recovered() // once all have recovered, a pass happens only if somebody runs fsck
	switch {
	case !o.passing:
		s.beginPass(i)
		do("scanAndAsk", i, fair)
	case o.answer.token != 0:
		s.apply(i, &o.answer)
		do("apply", i, true)
		if is("passesOverlap") {
			o.stalled = o.answer
		}
		o.passing = false
		o.answer = pinAnswer{}
		s.beginPass(i)
		do("passAgain", i, false)
	default:
		s.drop(i)
		o.passing = false
		s.end(i)
		do("dropAndEnd", i, true)
	}
	if o.stalled.token != 0 {
		s.apply(i, &o.stalled)
		do("applyStalled", i, true)
	}
	if s.finish[i] {
		s.deliverFinish(i)
		do("finish", i, true)
	}
}

func (s *relink) beginPass(i int) {
	o := &s.on[i]
	o.passing = true
	o.task = i < int(s.shards)-1
	s.begin(i)
	if o.unscanned && o.layer == sealed && !o.object {
		o.layerMarked = true
		s.change(i)
	}
	o.unscanned = false
	if !o.linked() || is("noRepin") || o.link == pending && is("liveLinksOnly") {
		return
	}
	if o.revived { // its pin is left to the next pass, or to a late message
		s.apply(i, &pinAnswer{token: o.token})
		return
	}
	parent := &s.on[i-1]
	parent.pin(o.token)
	switch {
	case parent.spent&o.token != 0 && !is("spentTokenWillDo"):
		o.answer = pinAnswer{token: o.token}
	case parent.refused&o.token != 0 && (parent.layer != open || !is("openParentWillDo")):
		o.answer = pinAnswer{token: o.token, says: parentMissing}
	case !parent.whole():
		o.answer = pinAnswer{token: o.token, says: parentMissing}
	case o.linkMarked:
		o.answer = pinAnswer{token: o.token, says: parentWhole}
	}
}

// apply acts on the answer to a link's repeated pin, and then discards it.
func (s *relink) apply(i int, news *pinAnswer) {
	o := &s.on[i]
	answer := *news
	*news = pinAnswer{}
	if !o.linked() || o.token != answer.token {
		return
	}
	switch {
	case answer.says == tokenSpent:
		o.newToken()
		if !is("newTokenIsNoChange") {
			s.change(i)
		}
	case answer.says == parentWhole:
		o.linkMarked = false
	case !o.usable():
		o.condemnLink()
	case !o.linkMarked && !is("orphansStay"):
		o.linkMarked = true
		if !is("markIsNoChange") {
			s.change(i)
		}
	}
}

// drop removes, during a recovery, a layer whose link is dead, and the references to a layer that
// is gone.
func (s *relink) drop(i int) {
	if !s.recovering[i] {
		return
	}
	o := &s.on[i]
	before := o.chainRows
	if i > 0 && o.link != live && o.usable() {
		o.layer = deleted
		o.layerMarked = false
	}
	if !o.usable() {
		o.ref = false
		if !is("linkHoldsStay") {
			o.unpin(o.held)
		}
	}
	if o.chainRows != before && !is("dropIsNoChange") {
		s.change(i)
	}
}

func relinkClean(s relink) bool {
	for _, o := range s.on {
		if o.object || o.hasRow() || o.held != 0 || o.link != noLink || o.paused {
			return false
		}
	}
	return s.recovered()
}

// relinks has the initial states of this model. The capitals in a name say which shards are forced
// to start, in order. Shard A has the root, B has its child, and C has the child of that.
var relinks = map[string]relink{
	"relinkA":    newRelink(2, 0),
	"relinkB":    newRelink(2, 1),
	"relinkHold": newRelink(2, 0).built(1), // the parent and its seal survive
	"relinkAA":   newRelink(2, 0, 0).built(2),
	"relinkAB":   newRelink(2, 0, 1).built(2),
	"relinkBA":   newRelink(2, 1, 0).built(2),
	"relinkBB":   newRelink(2, 1, 1).built(2),
	"relink3A":   newRelink(3, 0).built(3).emptied().patiently(),
	"relink3B":   newRelink(3, 1).built(3),

	"largeRelinkAA":  newRelink(2, 0, 0).patiently(),
	"largeRelinkAB":  newRelink(2, 0, 1).patiently(),
	"largeRelinkBA":  newRelink(2, 1, 0).patiently(),
	"largeRelinkBB":  newRelink(2, 1, 1).patiently(),
	"largeRelink3A":  newRelink(3, 0).built(2).patiently(),
	"largeRelink3B":  newRelink(3, 1).built(2).patiently(),
	"largeRelink3BA": newRelink(3, 1, 0).built(3).emptied().patiently(),
	"largeRelink3BC": newRelink(3, 1, 2).built(3).patiently(),
}
