package model

// The model "resume" has a sandbox on a shard whose log goes to the bucket. Opens, takeovers and closes are
// answered early, and the shard may lose all that the bucket lacks, any number of times. Each open pins the head,
// a rule keeps only the last checkpoint, and the collector runs. Every checkpoint is a chain of its own, as after
// a merge, so that no child protects what a host reads. A checkpoint whose decision is lost may be decided again.

const resumeLayers = 4 // the first, and one for each checkpoint

// These are the states of a layer.
const (
	resumeAbsent = iota
	resumePublished
	resumeUnreferenced
	resumeCondemned
)

// These are the states of a hold that has been made.
const (
	resumeHeld = iota + 1
	resumeReleased
)

type resumeRows struct {
	layers                     [resumeLayers]uint8
	holds                      [boxOpens]uint8
	head, sequence, generation uint8
	open                       bool
	accepted                   uint8 // the writes of all checkpoints in this history
	doubt, old                 uint8 // a bit for each host, and for each layer
}

type resumeWriter struct {
	phase, takesOver  uint8
	generation, layer uint8
	sequence, content uint8
}

type resumeRequest struct{ generation, sequence, content uint8 }

type resume struct {
	rows, bucket resumeRows
	writers      [boxOpens]resumeWriter
	requests     [resumeLayers]resumeRequest
	opened, made uint8
	issued       uint8 // the highest generation of any history
}

type resumeShape struct {
	opens, checkpoints uint8
	exclusive          bool // also require that only the latest open's checkpoints are accepted
	durable            bool // opens wait for the bucket
	onlyCuts           bool // no disk loses anything
}

func (sh resumeShape) check() Result {
	r := resumeRows{layers: [resumeLayers]uint8{resumePublished}}
	return explore(resume{rows: r, bucket: r}, sh.next, func(s resume) bool {
		for _, state := range s.bucket.layers {
			if state == resumeUnreferenced {
				return false
			}
		}
		return !s.bucket.open && s.rows == s.bucket
	})
}

func (s *resume) violation() string {
	if b := s.bucket; b.accepted&^s.requests[b.head].content != 0 || b.layers[b.head] != resumePublished {
		return "lost write"
	}
	for _, w := range s.writers {
		if state := s.bucket.layers[w.layer]; w.phase == boxAccepted && (state == resumeCondemned || s.rows.layers[w.layer] == resumeAbsent) {
			return "lost hold"
		}
	}
	return ""
}

type resumeStep func(enabled bool, name string, i uint8, fair bool, change func(n *resume) string)

func (sh resumeShape) next(s resume, offer step[resume]) {
	var n resume
	do := func(enabled bool, name string, i uint8, fair bool, change func(n *resume) string) {
		if enabled {
			n = s
			violation := change(&n)
			n.bucket.doubt, n.bucket.old = 0, 0 // a cold start works them out again
			if violation == "" {
				violation = n.violation()
			}
			offer(name, int(i), fair, n, violation)
		}
	}
	do(true, "ship", 0, true, func(n *resume) string { n.bucket = n.rows; return "" })
	do(!sh.onlyCuts || s.rows == s.bucket, "coldStart", 0, false, func(n *resume) string {
		n.rows = n.bucket
		b := &n.rows
		for i, w := range s.writers { // the others have nothing to settle, and answer at once
			if w.phase == boxAccepted || w.phase == boxClosing {
				b.doubt |= 1 << i
			}
		}
		for l, state := range b.layers {
			if state != resumeAbsent && state != resumeCondemned && b.doubt != 0 {
				b.old |= 1 << l
			}
		}
		return ""
	})
	do(s.opened < sh.opens, "sendOpen", s.opened, false, func(n *resume) string { return n.sendOpen(0) })
	do(s.opened < sh.opens && s.rows.open, "sendTakeover", s.opened, false, func(n *resume) string { return n.sendOpen(s.rows.generation) })
	for i := range s.opened {
		sh.write(&s, i, do)
	}
	for l := range s.made + 1 {
		sh.checkpoint(&s, l, do)
		s.collect(l, do)
	}
}

func (s *resume) sendOpen(takesOver uint8) string {
	s.writers[s.opened] = resumeWriter{phase: boxSent, takesOver: takesOver}
	s.opened++
	return ""
}

// reinstate gives the place to a writer whose open was lost.
func (r *resumeRows) reinstate(generation, expected uint8) {
	higher := generation > r.generation || !r.open && is("reinstatesIfFree")
	if higher && (expected == r.sequence || is("reinstatesAtAnySequence")) && !is("neverReinstates") {
		r.generation, r.open = generation, true
	}
}

func (sh resumeShape) write(s *resume, i uint8, do resumeStep) {
	w, r := s.writers[i], s.rows
	headShipped := r.sequence == s.bucket.sequence || is("opensUnshippedHead")
	do(w.phase == boxSent && (!r.open || w.takesOver == r.generation) && headShipped, "openEarly", i, false, func(n *resume) string {
		n.issued++
		generation := n.issued
		if is("generationFromRows") {
			generation = r.generation + 1
		}
		n.rows.generation, n.rows.open, n.rows.holds[i] = generation, true, resumeHeld
		n.writers[i] = resumeWriter{boxAccepted, 0, generation, r.head, r.sequence, s.requests[r.head].content}
		if sh.durable {
			n.bucket = n.rows
		}
		return ""
	})
	working := w.phase == boxAccepted
	do(working && s.made < sh.checkpoints, "sendCheckpoint", i, false, func(n *resume) string {
		n.made++
		n.writers[i].content |= 1 << n.made
		n.requests[n.made] = resumeRequest{w.generation, w.sequence, n.writers[i].content}
		return ""
	})
	learnable := r.sequence == s.bucket.sequence || is("learnsUnshippedSequence")
	do(working && r.open && r.generation == w.generation && learnable, "learnSequence", i, false, func(n *resume) string {
		n.writers[i].sequence = r.sequence
		return ""
	})
	inDoubt := r.doubt>>i&1 != 0
	do(working && inDoubt, "presentReceipt", i, true, func(n *resume) string {
		n.rows.holds[i] = resumeHeld
		n.rows.reinstate(w.generation, w.sequence)
		if w.generation == s.issued && w.sequence == r.sequence && n.rows.generation != w.generation {
			return "unrivalled writer stranded"
		}
		return ""
	})
	do(inDoubt && (w.phase == boxEnded || working && s.bucket.holds[i] == resumeHeld), "answer", i, true, func(n *resume) string {
		n.rows.doubt &^= 1 << i
		if n.rows.doubt == 0 {
			n.rows.old = 0
		}
		return ""
	})
	do(working, "sendClose", i, true, func(n *resume) string {
		n.writers[i] = resumeWriter{phase: boxClosing, generation: w.generation, layer: w.layer, sequence: w.sequence}
		return ""
	})
	do(w.phase == boxClosing, "closeEarly", i, true, func(n *resume) string {
		n.rows.holds[i] = resumeReleased
		if !is("closeLeavesNoTrace") {
			n.rows.reinstate(w.generation, w.sequence)
		}
		if w.generation == n.rows.generation {
			n.rows.open = false
		}
		if is("forgetsEarlyClose") {
			n.writers[i].phase = boxEnded
		}
		return ""
	})
	do(w.phase == boxClosing && s.bucket.holds[i] == resumeReleased, "closeIsShipped", i, true, func(n *resume) string {
		n.writers[i] = resumeWriter{phase: boxEnded}
		return ""
	})
}

func (sh resumeShape) checkpoint(s *resume, l uint8, do resumeStep) {
	c, r := s.requests[l], s.rows
	r.reinstate(c.generation, c.sequence)
	fits := r.open && r.generation == c.generation && r.sequence == c.sequence
	do(r.layers[l] == resumeAbsent && fits, "checkpoint", l, false, func(n *resume) string {
		r.layers[l], r.head = resumePublished, l
		r.sequence++
		r.accepted |= c.content
		n.rows = r
		if sh.exclusive && c.generation != s.issued {
			return "stale writer accepted"
		}
		return ""
	})
}

func (s *resume) collect(l uint8, do resumeStep) {
	r := s.rows
	kept := r.old>>l&1 != 0
	for i, hold := range r.holds {
		kept = kept || hold == resumeHeld && s.writers[i].layer == l
	}
	do(r.layers[l] == resumePublished && l != r.head, "ruleDeletes", l, true, func(n *resume) string { n.rows.layers[l] = resumeUnreferenced; return "" })
	do(r.layers[l] == resumeUnreferenced && !kept, "condemn", l, true, func(n *resume) string { n.rows.layers[l] = resumeCondemned; return "" })
}
