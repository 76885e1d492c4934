package regroup

// The model "regroup" has one shard's replicas with their terms, logs, rows and floors, the head in the
// bucket, one layer, and one holder. Every entry in the head counts as an acknowledged decision.
//
// No node has to take any step, so each may be frozen or cut off for any time. A leader keeps the
// acknowledgements that it has had, even if their senders have forgotten them. An early reply may arrive at
// any later time, and so may the news of a claim. No rule relies on a timer: a claim may be made at any
// moment, even beside a working leader.
//
// An election is one step, and so is a quorum confirmation, which lab/model checks in detail. A
// conditional write is one step too, which the model "ship" takes apart. A leader proposes one decision
// at a time, and only while it could still commit it. It may be deposed just afterwards, so logs do
// have tails that were never committed.

const (
	maxNodes  = 5
	maxGroups = 5
)

type replica struct {
	log, rows log // rows is what it has applied
	term      term
	floor     position
	group     uint8 // the latest group that this run has heard of
	running   bool  // otherwise it is at the gate
	leads     bool
	refilling bool // its disk began empty, and has not yet reached a floor
	acked     [maxNodes]uint8
}

func (r *replica) voters() set { return r.rows.end().voters }

func (r *replica) follow(t term) { r.term, r.leads, r.acked = t, false, [maxNodes]uint8{} }

type claim struct {
	head    log      // what the bucket had
	floor   position // the best that the head and the reports have shown so far
	runs    set      // the nodes whose listed run has neither ended nor entered
	awaited set      // the listed runs that have not reported
	start   kind     // the group's first decision
	loads   bool     // recover made it
}

const (
	idle = iota
	reading
	finished
)

type regroup struct {
	nodes  [maxNodes]replica
	claims [maxGroups]claim
	head   log
	group  uint8 // the head's

	announced log  // it ends with the latest change of voters that gossip has told of
	written   bool // the write of a removalShape is committed
	crashed   bool

	phase   uint8
	heard   uint8 // the latest group whose roll call the holder has answered
	replies uint8 // early replies in flight, a bit for each group

	copied                      replica // an image of one disk
	copiedFrom                  set
	faults, badDisks, failovers uint8 // how many are left
	begun, stopped, operated    bool
}

type regroupShape struct {
	nodes     int
	faults    uint8 // restarts, power cuts, needless claims and needless recoveries
	badDisks  uint8 // how many of the restarts may bring an old or empty disk
	failovers uint8 // elections beside a working leader
	dead      set   // these nodes may take any step, but nothing may depend on that
	lists     []set // the voters at first, and after each change that the first group makes
	recoverOn set   // the voters that recover chooses, or 0 if there is no operator

	holds     bool // the holder may pin
	stops     bool // one leader may write a final entry
	images    bool // a bad disk is an image from any earlier moment, and not a prefix of the log
	rowsAhead bool // a bad disk may keep its rows while its log goes back
	mistaken  bool // the operator may recover at any time
	noTicket  bool // the holder answers no roll call, and the operator resumes while it holds nothing
	fewFaults bool // no power cut, no needless claim, and no election of a dead node
	allAnswer bool // every claim lists every node

	exact      bool // no commit at all may be lost
	allowStale bool

	consentShape
	removalShape
}

func (sh regroupShape) all() set  { return one(sh.nodes) - 1 }
func (sh regroupShape) live() set { return sh.all() &^ sh.dead }

func (sh regroupShape) check() Result {
	forgetLogs()
	if sh.lists == nil {
		sh.lists = []set{sh.all()}
	}
	first := log(0).addVoters(1, sh.lists[0])
	s := regroup{head: first, faults: sh.faults, badDisks: sh.badDisks, failovers: sh.failovers}
	for i := range sh.nodes {
		s.nodes[i] = replica{log: first, rows: first, term: 1, running: true}
	}
	return explore(s, sh.next, sh.clean)
}

// clean requires that the shard serves, that every live voter has caught up, and that the layer is gone.
func (sh regroupShape) clean(s regroup) bool {
	if sh.regrouped(&s) != 0 {
		return true
	}
	for i, r := range s.nodes {
		if (sh.live() & s.head.end().voters).has(i) && (!r.running || r.log != s.head) {
			return false
		}
	}
	return sh.hasLeader(&s, s.group, sh.live()) && s.head.group() == s.group && (!sh.holds || s.head.end().condemned)
}

// followers returns the nodes that would acknowledge an entry of a leader now.
func (sh regroupShape) followers(s *regroup, leader int) (found set) {
	for i := range sh.nodes {
		if r, l := &s.nodes[i], &s.nodes[leader]; r.running && r.group == l.group && r.term <= l.term {
			found |= one(i)
		}
	}
	return found
}

func (sh regroupShape) hasLeader(s *regroup, group uint8, among set) bool {
	for i := range sh.nodes {
		r := &s.nodes[i]
		works := r.leads && r.group == group && r.log.end().kind != finalEntry
		if works && among.has(i) && (sh.followers(s, i) & among).majorityOf(r.voters()) {
			return true
		}
	}
	return false
}

// serves is B8. A leader is taken to know at once what has been shipped, which is the worst case.
func (s *regroup) serves(r *replica) bool {
	return r.leads && r.rows.end().term == r.term && r.log.shared(s.head).end().led.group() == r.group
}

func (sh regroupShape) violation(old, s *regroup) string {
	if !s.head.contains(old.head) {
		return "acknowledged decision lost"
	}
	if l := sh.regrouped(s); l != 0 && s.written && !l.end().pinned && !s.operated {
		return "commit lost"
	}
	if old.head.end().condemned && !s.head.end().condemned {
		return "deleted layer comes back"
	}
	if s.phase == reading && s.head.end().condemned && !(s.operated && sh.noTicket) {
		return "lost hold"
	}
	for i := range sh.nodes {
		r := &s.nodes[i]
		if !r.leads {
			continue
		}
		canCommit := sh.followers(s, i).majorityOf(r.voters())
		mayShip := r.rows.end().term == r.term
		if (canCommit || mayShip) && r.term >= s.head.end().term && r.group >= s.group && !r.log.contains(s.head) {
			return "leader lacks an acknowledged decision"
		}
		if !sh.allowStale && s.head.end().led > r.term && s.serves(r) && canCommit {
			return "stale read"
		}
		for j := range sh.nodes {
			other := &s.nodes[j]
			switch {
			case j != i && other.leads && other.term == r.term:
				return "two leaders in a term"
			case other.term > r.term || r.log.contains(other.rows):
			case other.running && other.log.end().term == r.term:
				return "replicas differ"
			case r.group < s.group && !canCommit: // An old disk's rows may be from after this leader was deposed.
			case sh.exact && !s.operated:
				return "commit lost"
			}
		}
	}
	return ""
}

func (sh regroupShape) next(s regroup, offer step[regroup]) {
	checked := func(name string, i int, fair bool, n regroup, _ string) {
		n.forgetUseless()
		if symmetric {
			sh.sortNodes(&n)
		}
		offer(name, i, fair, n, sh.violation(&s, &n))
	}
	if sh.regrouped(&s) != 0 {
		return
	}
	if !s.begun {
		for i := range sh.nodes {
			if sh.removes && sh.dead.has(i) {
				continue
			}
			if n := s; sh.lists[0].has(i) && (i == 0 || !sh.alike(0, i)) {
				n.begun, n.nodes[i].leads = true, true
				checked("firstLeader", i, true, n, "")
			}
		}
		return
	}
	for i := range sh.nodes {
		own := func(name string, label int, fair bool, n regroup, _ string) {
			checked(name, label, fair && sh.live().has(i), n, "")
		}
		sh.restart(s, i, own)
		sh.join(s, i, own)
		sh.stand(s, i, own)
		sh.hearOfRemoval(s, i, own)
		if s.nodes[i].leads {
			sh.replicate(s, i, own)
			sh.refillInPart(s, i, own)
			sh.ship(s, i, own)
			sh.decide(s, i, own)
		}
	}
	sh.powerCut(s, checked)
	sh.crash(s, checked)
	sh.claim(s, checked)
	sh.use(s, checked)
}

// forgetUseless drops what can have no further effect, so that fewer states differ.
func (s *regroup) forgetUseless() {
	for i := range s.nodes {
		r := &s.nodes[i]
		r.refilling = r.refilling && (!r.running || r.log.position() < r.floor)
		if r.log.position() >= r.floor || !r.running {
			r.floor = 0
		}
		for j, index := range r.acked {
			if index <= r.rows.length() {
				r.acked[j] = 0
			}
		}
	}
	for g := range s.claims {
		c := &s.claims[g]
		for i := range s.nodes {
			if int(s.nodes[i].group) > g {
				c.runs &^= one(i)
			}
		}
		if (c.runs == 0 || c.awaited&^c.runs != 0) && !is("claimListsNodes") {
			*c = claim{start: c.start}
		}
	}
	if s.badDisks == 0 || s.faults == 0 {
		s.copied, s.copiedFrom, s.badDisks = replica{}, 0, 0
	}
	if s.phase != idle {
		s.replies = 0
	}
}

// stop ends a node's run, and begins the next on a disk.
func (s *regroup) stop(i int, disk replica) {
	s.nodes[i] = replica{log: disk.log, rows: disk.rows, term: disk.term, group: disk.term.group(), refilling: disk.refilling}
	if is("claimListsNodes") {
		return
	}
	for g := range s.claims {
		s.claims[g].runs &^= one(i)
	}
}

func (sh regroupShape) restart(s regroup, i int, offer step[regroup]) {
	if s.faults == 0 {
		return
	}
	r := s.nodes[i]
	on := func(name string, disk replica, bad uint8) {
		n := s
		n.faults--
		n.badDisks -= bad
		n.stop(i, disk)
		offer(name, i, false, n, "")
	}
	on("restart", r, 0)
	switch {
	case s.badDisks == 0:
	case sh.images && s.copied.log == 0:
		s.copied, s.copiedFrom = replica{log: r.log, rows: r.rows, term: r.term}, one(i)
		offer("takeImage", i, false, s, "")
	case sh.images && s.copiedFrom.has(i):
		on("restartOnImage", s.copied, 1)
	case !sh.images:
		for l := r.log; l != 0 && !sh.onlyEmpty; l = l.end().before {
			on("restartOnOldDisk", replica{log: l, rows: r.rows.shared(l), term: l.end().term}, 1)
			if sh.rowsAhead {
				on("restartWithRowsAhead", replica{log: l, rows: r.rows, term: r.term}, 1)
			}
		}
		on("restartEmpty", replica{refilling: sh.strict}, 1)
	}
}

func (sh regroupShape) powerCut(s regroup, offer step[regroup]) {
	if s.faults == 0 || sh.fewFaults {
		return
	}
	s.faults--
	for i := range sh.nodes {
		s.stop(i, s.nodes[i])
	}
	offer("powerCut", 0, false, s, "")
}

// mayElect reports whether some nodes, which include the candidate, would make it their leader.
func (sh regroupShape) mayElect(s *regroup, candidate int, by set) bool {
	c := &s.nodes[candidate]
	if !by.has(candidate) || by&^c.voters() != 0 || !by.majorityOf(c.voters()) {
		return false
	}
	for i := range sh.nodes {
		r := &s.nodes[i]
		if by.has(i) && (!r.running || r.group != c.group || c.log.position() < max(r.floor, r.log.position())) {
			return false
		}
	}
	return true
}

// stalled reports whether the live nodes cannot get a leader in the head's group.
func (sh regroupShape) stalled(s regroup) bool {
	for range 2 { // all hear of the claim, and then all enter
		for i := range sh.nodes {
			if sh.live().has(i) {
				sh.join(s, i, func(_ string, _ int, _ bool, n regroup, _ string) { s = n })
			}
		}
	}
	for i := range sh.nodes {
		for by := sh.live(); by != 0; by = (by - 1) & sh.live() {
			if s.nodes[i].group == s.group && sh.mayElect(&s, i, by) {
				return false
			}
		}
	}
	return true
}

// claim has the writes that begin a group. A trace shows the listed nodes as digits after a 9.
func (sh regroupShape) claim(s regroup, offer step[regroup]) {
	if s.group+1 == maxGroups {
		return
	}
	write := func(name string, listed set, needed bool, c claim) {
		n := s.withClaim(listed, c)
		if !needed && !sh.claimsFreely(&s) {
			if s.faults == 0 || sh.fewFaults {
				return
			}
			n.faults--
		}
		offer(name, digits(listed), needed, n, "")
	}
	stalled := sh.stalled(s)
	helps := stalled && sh.mayClaim(&s, sh.live())
	if helps && len(sh.lists) > 1 { // an old disk in the middle of a change of voters may need an operator
		helps = !sh.stalled(s.withClaim(sh.live(), claim{head: s.head}))
	}
	for listed := sh.all(); listed != 0; listed-- {
		if sh.mayClaim(&s, listed) {
			write("claim", listed, helps && listed == sh.live(), claim{head: s.head, start: sh.start(&s, listed)})
		}
	}
	if needed := stalled && !helps; sh.recoverOn != 0 && (needed || sh.mistaken) {
		s = sh.fence(s)
		if sh.keepsTheDisks(&s) {
			write("recoverFromDisks", sh.recoverOn, needed, claim{head: s.head, start: sh.start(&s, 0)})
			return
		}
		founded := s.head.addVoters(firstTerm(s.group+1), sh.recoverOn)
		write("recover", sh.recoverOn, needed, claim{head: founded, start: sh.start(&s, 0), loads: true})
	}
}

func (s regroup) withClaim(listed set, c claim) regroup {
	c.runs, c.awaited = listed, listed
	if !is("ignoresHead") {
		c.floor = c.head.position()
	}
	s.group++
	s.head, s.claims[s.group] = c.head, c
	return s
}

func digits(nodes set) int {
	label := 9
	for i := range maxNodes {
		if nodes.has(i) {
			label = 10*label + i
		}
	}
	return label
}

func (sh regroupShape) mayClaim(s *regroup, listed set) bool {
	voters := s.head.end().voters
	var best, needed position
	if !is("ignoresHead") {
		needed = s.head.position()
	}
	for i := range sh.nodes {
		if r := &s.nodes[i]; listed.has(i) && r.setsFloor(i, s.head) {
			best, needed = max(best, r.log.position()), max(needed, r.reported())
		}
	}
	if is("listsOnlyTheHeadsVoters") && listed&^voters != 0 {
		return false
	}
	return listed.majorityOf(voters) && best >= needed && sh.enoughConsent(s, listed) &&
		(listed == sh.all() || !sh.allAnswer && !is("waitsForAllVoters"))
}

// counts reports whether node i's log may set a floor, or count as kept. It must be able to stand.
func (r *replica) counts(i int) bool { return r.voters().has(i) || is("floorFromANonVoter") }

// setsFloor also holds for a voter whose promotion the head lacks.
func (r *replica) setsFloor(i int, head log) bool {
	promoted := head.lacksChangeOf(r.rows) && !is("newVoterSetsNoFloor")
	return r.counts(i) && (head.end().voters.has(i) || promoted)
}

func (r *replica) reported() position {
	if is("floorIgnoresRows") {
		return r.log.position()
	}
	return max(r.log.position(), r.rows.position())
}

func (sh regroupShape) start(s *regroup, listed set) kind {
	switch {
	case !sh.holds || !sh.mustDoubt(s, listed) || is("noDoubt"):
		return beginEntry
	case s.head.end().condemned && !is("takesBackShipped"), is("keepsCondemnations"), sh.irreversible:
		return doubtEntry
	}
	return takeBackEntry
}

func (sh regroupShape) mustDoubt(s *regroup, listed set) bool {
	var kept set
	for i := range sh.nodes {
		r := &s.nodes[i]
		if listed.has(i) && r.counts(i) && r.running && r.floor == 0 && r.group == s.head.group() {
			kept |= one(i)
			if r.leads && is("survivingLeaderVouches") {
				return false
			}
		}
	}
	noClaimSince := s.group == s.head.end().led.group() || is("keptAcrossClaims")
	return s.head.end().kind != finalEntry && !(noClaimSince && kept.majorityOf(s.head.end().voters)) &&
		!(listed == sh.all() && is("fullPollVouches"))
}

// join has a replica's two steps into a claimed group.
func (sh regroupShape) join(s regroup, i int, offer step[regroup]) {
	r := s.nodes[i]
	if c := s.claims[r.group]; !r.running && c.runs.has(i) && (c.awaited == 0 || is("entersBeforeReports")) {
		n := s
		to := &n.nodes[i]
		to.running, to.term, to.floor = true, max(r.term, firstTerm(r.group)), c.floor
		if r.log.contains(c.head) && c.head.contains(r.rows) {
			to.rows = c.head // the head shows that this much is committed
		}
		if !is("claimListsNodes") {
			n.claims[r.group].runs &^= one(i)
		}
		offer("enter", i, true, n, "")
	}
	for g := r.group + 1; g <= s.group; g++ {
		n := s
		to, c := &n.nodes[i], &n.claims[g]
		to.follow(r.term)
		to.running, to.group = false, g
		if c.runs.has(i) {
			c.awaited &^= one(i)
			if c.loads {
				to.log, to.rows, to.term = c.head, c.head, firstTerm(g)
			}
			if to.setsFloor(i, c.head) && !is("floorIsOnlyTheHead") {
				c.floor = max(c.floor, to.reported())
			}
		}
		offer("hearOfClaim", i, true, n, "")
	}
}

func (sh regroupShape) stand(s regroup, i int, offer step[regroup]) {
	r := s.nodes[i]
	if !r.running || sh.fewFaults && sh.dead.has(i) {
		return
	}
	needed := !sh.hasLeader(&s, r.group, sh.all()) || sh.live().has(i) && !sh.hasLeader(&s, r.group, sh.live())
	for by := sh.all(); by != 0; by-- {
		if !sh.mayElect(&s, i, by) {
			continue
		}
		n := s
		fair := needed && by&sh.dead == 0
		if !fair && (!needed || sh.hasLeader(&s, r.group, sh.all())) {
			if s.failovers == 0 {
				continue
			}
			n.failovers--
		}
		var t term
		for j := range sh.nodes {
			if by.has(j) {
				t = max(t, s.nodes[j].term+1)
			}
		}
		for j := range sh.nodes {
			if by.has(j) {
				n.nodes[j].follow(t)
			}
		}
		longer := r.log.add(t, beginEntry)
		if start := s.claims[r.group].start; r.log.end().led.group() < r.group {
			if !is("shipsBeforeItsStart") {
				longer = r.log
			}
			longer = longer.add(t, start)
		}
		n.nodes[i].leads = true
		sh.propose(&n, i, longer)
		offer("elect", i, fair, n, "")
	}
}

func (sh regroupShape) propose(s *regroup, i int, longer log) {
	s.nodes[i].log = longer
	sh.commit(s, i)
}

// commit applies what a majority has acknowledged.
func (sh regroupShape) commit(s *regroup, i int) {
	r := &s.nodes[i]
	for l := r.log; l.length() > r.rows.length() && l.end().term == r.term; l = l.end().before {
		have := one(i)
		for j := range sh.nodes {
			if r.acked[j] >= l.length() {
				have |= one(j)
			}
		}
		if have.majorityOf(r.voters()) {
			r.rows = l
		}
	}
	sh.noteCommits(s, r.rows)
	if !r.voters().has(i) {
		r.follow(r.term)
	}
}

// replicate has a leader's dealings with the others. A trace shows both nodes as digits after a 9.
func (sh regroupShape) replicate(s regroup, i int, offer step[regroup]) {
	l := s.nodes[i]
	upToDate := one(i)
	for j := range sh.nodes {
		if r := s.nodes[j]; r.running && r.term == l.term && r.log == l.log {
			upToDate |= one(j)
		}
	}
	for j := range sh.nodes {
		r, n, label, fair := s.nodes[j], s, 900+10*i+j, sh.live().has(j)
		to := &n.nodes[j]
		switch {
		case j == i || !(l.voters() | l.log.end().voters).has(j):
		case !r.running:
			if r.group <= l.group && (l.rows == l.log && upToDate.majorityOf(l.voters()) || is("leaderAloneAdmits")) {
				to.running, to.group, to.term, to.floor = true, l.group, max(r.term, l.term), l.log.position()
				n.nodes[i].acked[j] = 0
				n.claims[l.group].runs &^= one(j)
				offer("confirmQuorum", label, fair, n, "")
			}
		case r.group != l.group:
		case r.term > l.term:
			n.nodes[i].follow(r.term)
			offer("stepDown", i, fair, n, "")
		default:
			to.follow(l.term)
			if r.log.group() < l.group && mustRebuild(r.rows, l) || l.rows.contains(r.rows) {
				to.rows = l.rows
			}
			to.log = l.log
			n.nodes[i].acked[j] = l.log.length()
			sh.commit(&n, i)
			// A follower that learns of commits late matters only for its list of voters.
			if committed := n.nodes[i].rows; len(sh.lists) == 1 && committed.contains(to.rows) {
				to.rows = committed
			}
			offer("append", label, fair, n, "")
		}
	}
}

// mustRebuild is the check that a replica makes before it takes its first entry in a group.
func mustRebuild(rows log, leader replica) bool {
	if is("rejoinsByIndex") {
		return rows.length() > leader.log.beforeGroup(leader.group).length()
	}
	return !leader.log.contains(rows) && !is("rejoinsUnchecked")
}

// ship does not look for the head's entry in the leader's log, which may have been trimmed.
func (sh regroupShape) ship(s regroup, i int, offer step[regroup]) {
	r := s.nodes[i]
	allowed := s.group == r.group && s.head.end().term <= r.term
	if is("shipsIfItHasTheCommit") {
		allowed = r.log.contains(s.head)
	}
	upTo := r.rows
	if is("shipsUncommitted") {
		upTo = r.log
	}
	for l := upTo; allowed && l.length() > s.head.length(); l = l.end().before {
		if l.end().term == r.term && (l == upTo || sh.toggles || is("shipsBeforeItsStart")) || is("headEndsInEarlierTerm") {
			n := s
			n.head = l
			offer("ship", i, true, n, "")
		}
	}
}

func (sh regroupShape) decide(s regroup, i int, offer step[regroup]) {
	r := s.nodes[i]
	end := *r.log.end()
	if !s.serves(&r) || end.kind == finalEntry {
		return
	}
	shipped := r.log.shared(s.head)
	add := func(name string, fair bool, longer log) {
		if n := s; r.rows == r.log && sh.followers(&s, i).majorityOf(r.voters()) {
			sh.propose(&n, i, longer)
			offer(name, i, fair, n, "")
		}
	}
	for k, list := range sh.lists[:len(sh.lists)-1] {
		settled := shipped.length() >= end.lastChange || is("changesTwiceUnshipped")
		if end.voters == list && r.voters() == list && settled && r.group == 0 {
			add("changeVoters", false, r.log.addVoters(r.term, sh.lists[k+1]))
		}
	}
	sh.write(s, i, offer)
	if n := s; sh.stops && !s.stopped {
		n.stopped = true
		sh.propose(&n, i, r.log.add(r.term, finalEntry))
		offer("stopCleanly", i, false, n, "")
	}
	if !sh.holds || end.condemned {
		return
	}
	if sh.toggles && end.toggles < 2 && r.group == 0 {
		add("toggleOthers", false, r.log.add(r.term, toggleEntry))
	}
	if !end.pinned && s.phase != finished && sh.mayPin(&r, shipped) {
		add("pin", false, r.log.add(r.term, pinEntry))
	}
	if r.rows.end().pinned && (shipped.length() > end.lastFinal || is("earlyUnderFinalHead")) && r.group >= s.heard {
		n := s
		n.replies |= 1 << r.group
		offer("replyEarly", i, true, n, "")
	}
	answers := s.phase != reading || shipped.end().pinned
	if end.doubt > s.heard && answers && !sh.noTicket {
		n := s
		n.heard = r.group
		n.replies &^= 1<<r.group - 1 // it will ignore these when they arrive
		offer("answerRollCall", i, true, n, "")
	}
	if (end.doubt <= s.heard || sh.noTicket && answers) && (!end.pinned || s.phase == finished) {
		add("condemn", true, r.log.add(r.term, condemnEntry))
	}
}

func (sh regroupShape) use(s regroup, offer step[regroup]) {
	switch {
	case s.phase == idle && s.replies != 0:
		s.phase = reading
		offer("replyArrives", 0, true, s, "")
	case s.phase == reading:
		s.phase = finished
		offer("release", 0, true, s, "")
	}
}
