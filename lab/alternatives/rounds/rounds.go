//go:build alternatives

package rounds

// This file has what the three models of forced starts share: relink, restamp and refence.
//
// After a forced start, a coordinator makes the shards recover in rounds (I12). In a round, each
// shard makes one pass, in which it repeats what it had asked of the other shards. Each shard has a
// stamp, a number that changes whenever recovery changes its rows. When a whole round has changed
// no stamp, the coordinator tells each shard to finish, and the shard does so only if its stamp is
// still the same.

// A taker offers the checker the state as the caller has just changed it. It then restores the
// state, so that the caller can go on to the next possible step.
type taker func(name string, i int, fair bool)

// A force is a forced start that has yet to happen. The disk that it will start from is copied at
// any earlier moment. So a second forced start may go further back than the first, or bring back
// commits that the first had lost.
type force[R any] struct {
	shard           uint8
	planned, copied bool
	disk            R
}

// forces is a queue of forced starts. Its first entry happens next.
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

// These say what the present round has heard from a shard.
const (
	unheard = iota
	passing // a pass has begun within the round
	passed
	changedSince
)

// rounds models the coordinator and the shards' stamps. A stamp never repeats, so all that matters
// is whether it has changed since it was read.
//
// The model follows only one round: the one that began just after the last change that it would
// have noticed. No coordinator could finish sooner than that. Other coordinators could only add
// more passes and late messages to finish, so passes may run at any time, and a message to finish
// stays deliverable.
type rounds struct {
	shards     uint8
	lastForced uint8
	recovering [3]bool
	heard      [3]uint8
	finish     [3]bool // a message to finish is in flight, and has the shard's present stamp
}

func (r *rounds) recovered() bool { return r.recovering == [3]bool{} }

// promised reports whether all promises hold for a reference that this shard grants now.
func (r *rounds) promised(i int) bool { return r.recovered() || int(r.lastForced) == i }

func (r *rounds) grants(i int) bool { return !r.recovering[i] || is("grantsUnsettled") }

// change gives a shard a new stamp. A pass reports the stamp that the shard has when the pass ends.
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
