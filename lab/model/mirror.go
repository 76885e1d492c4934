package model

// In the model "mirror", a mirror follows a shard that has two layers. The first site may delete a layer at any time,
// since its grace runs out. It may lose an object, and a salvage may bring a layer back. A plan may be recorded long
// after it was made, a DELETE may arrive late, and the mirror may be promoted at any moment (M1, M3 to M7).

const (
	lacksLayer     = "the mirror's whole time lacks a layer"
	promotedChange = "a promoted mirror's time has changed"
)

type layerSet uint8

const bothLayers layerSet = 3

// mirrorRecord is the record, with the plan that it names.
type mirrorRecord struct {
	chain          uint8    // the first site's history that it follows
	needsBase      bool     // the chain has no base yet
	mustWait       bool     // for the DELETEs of the chain before
	live, dead     layerSet // as of the plan
	wanted, missed layerSet
	arrived        bool
	finished       bool
	// garbage is that of the rounds after the last whole one, and ripe that of the rounds up to it.
	garbage, ripe layerSet
	whole         layerSet // what the last whole round needs
	promoted      bool
}

type mirror struct {
	// These are the first site's.
	sealed, condemned, objects layerSet
	history                    uint8

	record mirrorRecord
	// draft is a plan that is not recorded yet. It is stale once the record has changed.
	draft           mirrorRecord
	drafted, stale  bool
	copied          layerSet
	deletesInFlight layerSet
}

func newMirror() mirror { return mirror{record: mirrorRecord{needsBase: true, finished: true}} }

func (s *mirror) write(r mirrorRecord) { s.record, s.stale = r, s.drafted }

func (s mirror) plan() mirrorRecord {
	r := s.record
	r.finished, r.arrived, r.wanted = false, false, 0
	live := s.sealed &^ s.condemned
	switch {
	case r.chain != s.history && !r.needsBase:
		r.chain, r.needsBase, r.mustWait = s.history, true, !is("noWaitForDeletes")
		if !is("keepsOldGarbage") {
			r.garbage, r.ripe = 0, 0
		}
	case r.mustWait:
		r.mustWait = s.deletesInFlight != 0
	case r.needsBase:
		r.chain, r.needsBase, r.wanted = s.history, false, live&^s.copied
		r.live, r.dead = live, s.condemned
		if !is("noComparison") {
			r.garbage |= s.copied &^ live
		}
	default:
		r.wanted = live &^ r.live
		if !is("forgetsMissed") {
			r.wanted |= r.missed & live
		}
		r.garbage |= s.condemned &^ r.dead
		if is("absenceIsGarbage") {
			r.garbage |= s.sealed &^ s.objects
		}
		r.live, r.dead, r.arrived = live, s.condemned, true
	}
	r.missed = 0
	return r
}

func mirrorNext(s mirror, emit step[mirror]) {
	offer := func(name string, i int, fair, allowed bool, change func(*mirror)) {
		next := s
		if !allowed {
			return
		}
		change(&next)
		violation := ""
		if s.record.promoted && next.record.whole != s.record.whole {
			violation = promotedChange
		} else if next.record.whole&^next.copied != 0 {
			violation = lacksLayer
		}
		emit(name, i, fair, next, violation)
	}
	r := s.record
	for i := range 2 {
		l := layerSet(1) << i
		offer("seal", i, true, s.sealed&l == 0, func(n *mirror) { n.sealed, n.objects = s.sealed|l, s.objects|l })
		offer("condemn", i, true, s.sealed&l != 0, func(n *mirror) { n.condemned |= l })
		offer("deleteOrLose", i, false, true, func(n *mirror) { n.objects &^= l })
		offer("salvage", i, false, s.history == 0 && s.condemned&l != 0, func(n *mirror) {
			n.history, n.condemned, n.objects = 1, s.condemned&^l, s.objects|l
		})

		hasLayer := (s.objects|s.copied)&l != 0
		offer("copy", i, true, r.wanted&l != 0 && hasLayer, func(n *mirror) { n.copied, n.record.wanted = s.copied|l, r.wanted&^l })
		offer("miss", i, true, r.wanted&l != 0 && !hasLayer, func(n *mirror) { n.record.missed, n.record.wanted = r.missed|l, r.wanted&^l })

		due := r.ripe
		if is("deletesBeforeWhole") {
			due |= r.garbage
		}
		if is("trustsRivalsPlans") && s.drafted {
			due |= s.draft.garbage
		}
		offer("signDelete", i, true, due&l != 0 && !r.promoted, func(n *mirror) { n.deletesInFlight |= l })
		offer("deleteArrives", i, true, s.deletesInFlight&l != 0, func(n *mirror) { n.copied &^= l })
	}
	offer("signaturesExpire", 0, true, true, func(n *mirror) { n.deletesInFlight = 0 })
	offer("plan", 0, true, r.finished && !r.promoted, func(n *mirror) { n.draft, n.drafted, n.stale = s.plan(), true, false })
	offer("recordPlan", 0, true, s.drafted && (!s.stale || is("unconditionalRecord")), func(n *mirror) {
		n.drafted, n.draft = false, mirrorRecord{}
		n.write(s.draft)
	})
	offer("recordRivalsPlan", 0, true, r.finished && !r.promoted, func(n *mirror) { n.write(s.plan()) })
	offer("finish", 0, true, !r.finished && r.wanted == 0 && (!r.promoted || is("ignoresPromotion")), func(n *mirror) {
		r := r
		r.finished = true
		if r.arrived && (r.missed == 0 || is("countsMissed")) {
			r.whole, r.ripe, r.garbage = r.live, r.ripe|r.garbage, 0
		}
		n.write(r)
	})
	offer("promote", 0, false, !r.promoted, func(n *mirror) {
		r := r
		r.promoted = true
		n.write(r)
	})
}

// mirrorClean holds once the first site has condemned all its layers, and the mirror has deleted them.
func mirrorClean(s mirror) bool {
	return s.record.promoted || s.condemned == bothLayers && s.copied == 0
}

// In the model "cut", a client saves a snapshot on one shard, and then deletes on another the snapshot that it
// replaces. The mirror takes a time, and reads each shard at some later moment (M2).

const bothSnapshotsLost = "the mirror has neither snapshot"

type cut struct {
	now int8
	// These are dates by the shards' clocks, or 0.
	saved, deleted int8
	acknowledged   bool
	time           int8
	// These say which shard has been read, and whether its page has the write.
	read, has [2]bool
}

func cutNext(s cut, emit step[cut]) {
	const lastTick = 6
	offer := func(name string, i int, allowed bool, change func(*cut)) {
		if next := s; allowed {
			change(&next)
			emit(name, i, true, next, "")
		}
	}
	// An answer waits for the bucket, which takes at least one tick. The saving shard's clock is ahead by no more than that.
	ahead := int8(1)
	if is("clocksDifferByMoreThanAWrite") {
		ahead = 2
	}
	offer("tick", 0, s.now < lastTick, func(n *cut) { n.now++ })
	offer("save", 0, s.now > 0 && s.saved == 0, func(n *cut) { n.saved = s.now + ahead })
	offer("acknowledge", 0, s.saved != 0 && s.now > s.saved-ahead, func(n *cut) { n.acknowledged = true })
	offer("delete", 0, s.acknowledged && s.deleted == 0, func(n *cut) { n.deleted = s.now })
	offer("takeTime", 0, s.time == 0, func(n *cut) { n.time = s.now })
	for shard, date := range []int8{s.saved, s.deleted} {
		offer("read", shard, s.time != 0 && !s.read[shard], func(n *cut) {
			n.read[shard], n.has[shard] = true, date != 0 && (date < s.time || is("eachLogsEnd"))
		})
	}
	if s.read[0] && !s.has[0] && s.has[1] {
		emit("promote", 0, true, s, bothSnapshotsLost)
	}
}
