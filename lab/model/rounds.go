package model

// This file has what the models of forced starts share.

// A taker offers the explorer a state as it has been changed, and then changes it back.
type taker func(name string, i int, fair bool)

// A force is a forced start that is yet to come. Its disk is copied at any
// moment, so the second may go back further than the first, or to commits that
// the first has lost.
type force[R any] struct {
	shard           uint8
	planned, copied bool
	disk            R
}

// forces happen in order, and the first is always the next.
type forces[R any] [2]force[R]

func plan[R any](shards ...uint8) (f forces[R]) {
	for k, shard := range shards {
		f[k] = force[R]{shard: shard, planned: true}
	}
	return f
}

func (f *forces[R]) toCopy(k int) bool { return f[k].planned && !f[k].copied }

func (f *forces[R]) copy(k int, rows R) {
	f[k].copied = true
	f[k].disk = rows
}

func (f *forces[R]) take() (shard int, disk R) {
	next := f[0]
	*f = forces[R]{f[1]}
	return int(next.shard), next.disk
}

// What a round has heard of a shard.
const (
	unheard = iota
	passing // a pass has begun within the round
	passed
	changedSince
)

// rounds is the coordinator, and the stamps. A stamp never repeats, so all that
// matters is whether it has changed since it was read. The round that is kept
// here is the one that began just after the last change that it would notice,
// since no coordinator can finish sooner. Passes run whether it needs them or
// not, and a finish stays deliverable, which is what other coordinators add.
type rounds struct {
	shards     uint8
	lastForced uint8
	recovering [3]bool
	heard      [3]uint8
	finish     [3]bool // in flight, with the shard's present stamp
}

func (r *rounds) recovered() bool { return r.recovering == [3]bool{} }

// promised reports whether a grant on this shard has the promises in full.
func (r *rounds) promised(i int) bool { return r.recovered() || int(r.lastForced) == i }

func (r *rounds) grants(i int) bool { return !r.recovering[i] || is("grantsUnsettled") }

// change gives a shard a new stamp. A pass reports the stamp as it ends.
func (r *rounds) change(i int) {
	if is("finishBlind") {
		if r.heard[i] < passed {
			r.heard = [3]uint8{}
		}
		return
	}
	r.finish[i] = false
	if r.heard[i] >= passed {
		r.heard[i] = changedSince
	} else if !is("oneRound") {
		r.heard = [3]uint8{}
	}
}

func (r *rounds) forced(i int) {
	r.recovering[i] = true
	r.lastForced = uint8(i)
	if r.heard[i] == passing {
		r.heard[i] = unheard
	}
	if !is("forceKeepsStamp") {
		r.change(i)
	}
}

func (r *rounds) begin(i int) { r.heard[i] = max(r.heard[i], passing) }

func (r *rounds) end(i int) {
	if r.heard[i] == passing {
		r.heard[i] = passed
	}
	for j := range r.shards {
		if r.heard[j] < passed && (r.recovering[j] || !is("onlyUnsettledPass")) {
			return
		}
	}
	r.sendFinishes()
}

func (r *rounds) sendFinishes() {
	for j, heard := range r.heard {
		r.finish[j] = r.finish[j] || r.recovering[j] && heard == passed
	}
	r.heard = [3]uint8{}
}

// deliverFinish ends a shard's recovery, as the coordinator's message tells it to.
func (r *rounds) deliverFinish(i int) {
	r.finish[i] = false
	r.recovering[i] = false
}
