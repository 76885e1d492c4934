package model

// sleep models a leader and a follower that let their nodes' pulses stand in for their heartbeats. Either may
// wake, end its role or restart, and other replicas may begin new generations on their nodes.
//
// No replica may take a pulse for a sign of life if it was sent after the other's role had ended. A state is
// clean unless one role has ended and the other replica has yet to act on that.
type sleep [2]sleeper

type sleeper struct {
	ended, promised, asleep bool
	generation              uint8 // of its node
	// These are sets of generations.
	countsOn       uint8 // the other node's, in which it last heard an offer or an agreement
	willingIn      uint8 // it has offered or agreed
	pulsedAfterEnd uint8
}

const sleepGenerations = 3

func sleepNext(s sleep, step step[sleep]) {
	for i, me := range s {
		other := s[1-i]
		change := func(name string, fair bool, edit func(*sleeper)) {
			next := s
			edit(&next[i])
			step(name, i, fair, next, "")
		}
		if me.generation < sleepGenerations-1 {
			change("another replica breaks a promise", false, func(r *sleeper) { r.generation++; r.asleep = false })
		}
		if me.ended {
			change("pulse", true, func(r *sleeper) { r.pulsedAfterEnd |= 1 << r.generation })
			continue
		}
		if leads := i == 0; leads || me.countsOn != 0 {
			change("offer or agree", false, func(r *sleeper) {
				r.willingIn |= 1 << r.generation
				r.promised = leads || !is("followerPromisesNothing")
			})
		}
		for generation := range uint8(sleepGenerations) {
			if other.willingIn&(1<<generation) != 0 {
				change("hear it and sleep", false, func(r *sleeper) { r.countsOn = 1 << generation; r.asleep = true })
			}
		}
		change("wake", false, func(r *sleeper) { r.asleep = false; r.promised = r.promised && !is("wakingEndsThePromise") })
		change("end the role", false, (*sleeper).end)
		change("restart", false, func(r *sleeper) { r.promised = !is("restartKeepsTheGeneration"); r.end() })
		if me.accepts(other.pulsedAfterEnd) {
			step("hear a pulse", i, false, s, "hidden failure")
		}
		watches := !me.asleep || !is("sleepersDoNotWatch")
		if other.ended && watches {
			change("act on the silence", true, (*sleeper).end)
		}
	}
}

func (r sleeper) accepts(generations uint8) bool {
	if is("anyPulseWillDo") {
		return r.countsOn != 0 && generations != 0
	}
	return r.countsOn&generations != 0
}

func (r *sleeper) end() {
	if r.promised {
		r.generation++
	}
	r.ended, r.promised, r.asleep, r.countsOn = true, false, false, 0
}

func sleepClean(s sleep) bool { return s[0].ended == s[1].ended }
