package model

// The model "descent" is keep-last-1 over one label, for snapshots that belong to no sandbox. Three writers
// begin from any snapshot at any time, so any of them may be stale, and publish five snapshots in all.
// The rule may use any part of a listing.
//
// A write may vanish from all snapshots only with a push that has it, in favour of one that began
// after that was published, and not while a script still holds it. If the writers come one after
// another, as pushes or each from the last snapshot, a single snapshot must be left in the end.

const (
	descentWriters   = 3
	descentSnapshots = 6
)

// A writerKind says what a writer tells the node.
type writerKind uint8

const (
	sendsMarks  writerKind = iota // a volume that sends the marks of its pin
	namesItself                   // a volume that leaves the marks to the node
	pushesOnce                    // a push, which says when it began
	saysNothing                   // a script; each of its publishes is a push that began with its first hold
)

// A descentMark is a writer and a step. A push is a writer of its own, whose number follows those of the volumes.
type descentMark struct{ writer, step uint8 }

type descentSnapshot struct {
	live, isPush, held bool
	began              uint8 // how many snapshots had been published by then
	own                descentMark
	from               [descentSnapshots - 1]descentMark
	content            uint8 // a bit for each write
}

type descentWriter struct {
	open        bool
	began, step uint8
	base        uint8 // the snapshot that it was opened from, or has published last
	from        [descentSnapshots - 1]descentMark
	content     uint8
}

type descent struct {
	kinds        [descentWriters]writerKind
	snapshots    [descentSnapshots]descentSnapshot
	writers      [descentWriters]descentWriter
	made, opened uint8
	givenUp      uint8 // the writes of pushes that later pushes have displaced
	branched     bool
}

func newDescent(kinds ...writerKind) descent {
	s := descent{kinds: [descentWriters]writerKind(kinds), made: 1}
	s.snapshots[0] = descentSnapshot{live: true, isPush: true, own: descentMark{descentWriters, 1}, content: 1}
	return s
}

// marks returns what a pin of a snapshot says.
func (x descentSnapshot) marks() (marks [descentSnapshots - 1]descentMark) {
	marks[0] = x.own
	if !is("remembersOneOpening") {
		copy(marks[1:], x.from[:])
	}
	return marks
}

func (y descentSnapshot) descendsFrom(x descentSnapshot) bool {
	if y.own.writer == x.own.writer {
		return y.own.step > x.own.step
	}
	for _, m := range y.from {
		if m.step != 0 && m.writer == x.own.writer {
			return m.step >= x.own.step || is("ignoresStep")
		}
	}
	return false
}

func (s *descent) displaces(newer, older int) bool {
	y, x := s.snapshots[newer], s.snapshots[older]
	beganAfter := int(y.began) > older || is("arrivalDecides")
	finished := !x.held || is("ignoresHold")
	switch {
	case is("byDate"), y.descendsFrom(x):
		return true
	case !x.isPush:
		return is("closedIsDisplaced") && beganAfter && !s.writers[x.own.writer].open
	}
	return beganAfter && finished && (y.isPush || is("volumeDisplacesPush"))
}

func descentNext(s descent, offer step[descent]) {
	for i, x := range s.snapshots {
		if !x.live {
			continue
		}
		if s.opened < descentWriters {
			n := s
			n.writers[s.opened] = descentWriter{open: true, began: s.made, base: uint8(i), from: x.marks(), content: x.content}
			n.opened++
			offer("open", i, false, n, "")
		}
		for j := i + 1; j < descentSnapshots; j++ {
			if s.snapshots[j].live && s.displaces(j, i) {
				n := s.without(i, s.snapshots[j])
				offer("ruleDeletes", i, true, n, n.violation())
			}
		}
	}
	for w, writer := range s.writers {
		if !writer.open {
			continue
		}
		n := s
		n.release(w)
		n.writers[w] = descentWriter{}
		offer("close", w, true, n, "")
		if s.made < descentSnapshots {
			offer("publish", w, false, s.published(w), "")
		}
	}
}

// release ends a writer's hold on the last snapshot that it has published.
func (s *descent) release(w int) {
	if writer := s.writers[w]; writer.step > 0 {
		s.snapshots[writer.base].held = false
	}
}

func (s descent) published(w int) descent {
	s.release(w)
	kind, writer := s.kinds[w], &s.writers[w]
	writer.step++
	writer.content |= 1 << s.made
	y := descentSnapshot{live: true, began: writer.began, own: descentMark{uint8(w), writer.step}, from: writer.from, content: writer.content}
	if kind == namesItself || kind == saysNothing {
		y.from = s.inherited(writer.base)
	}
	if kind == pushesOnce || kind == saysNothing {
		y.isPush = true
		y.held = kind == saysNothing
		y.own = descentMark{descentWriters + s.made, 1}
	}
	goesOn := writer.base == s.made-1
	pushedInTurn := y.isPush && s.snapshots[s.made-1].isPush && y.began == s.made
	s.branched = s.branched || !goesOn && !pushedInTurn
	if is("scriptsAreNoPushes") && kind == saysNothing {
		y.began = 0
	}
	s.snapshots[s.made] = y
	writer.base = s.made
	s.made++
	if kind == pushesOnce {
		*writer = descentWriter{}
	}
	return s
}

// inherited returns the marks that the node finds for a writer that sends none. A snapshot that is deleted has none.
func (s *descent) inherited(parent uint8) [descentSnapshots - 1]descentMark {
	switch {
	case is("nodeFindsNoMarks"):
		return descentSnapshot{}.marks()
	case is("nodeTakesTheNewest"):
		return s.snapshots[s.made-1].marks()
	}
	return s.snapshots[parent].marks()
}

// without deletes a snapshot in favour of another.
func (s descent) without(i int, y descentSnapshot) descent {
	x := s.snapshots[i]
	if x.isPush && y.isPush && !x.held && int(y.began) > i {
		s.givenUp |= x.content
	}
	s.snapshots[i] = descentSnapshot{}
	// A listing that lacks a shard can cut the way to a snapshot there, which then stays as an abandoned branch.
	for older := range i {
		cutOff := s.snapshots[older].live && y.content>>older&1 == 0
		s.branched = s.branched || cutOff
	}
	return s
}

func (s *descent) violation() string {
	kept := s.givenUp
	for _, x := range s.snapshots {
		kept |= x.content
	}
	if kept != 1<<s.made-1 {
		return "lost write"
	}
	return ""
}

func descentClean(s descent) bool {
	for _, x := range s.snapshots[:s.made-1] {
		if x.live && !s.branched {
			return false
		}
	}
	return true
}
