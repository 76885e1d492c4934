package sim

import (
	"errors"
	"slices"
	"time"
)

// waits is the script of the family Waits.
func (w *world) waits() {
	if w.chance(0.5) {
		w.chooseEngine(0.5)
		w.onDatabase = true
		w.restlessCluster()
		return
	}
	// The disks that are copied have been through a whole wait already. That must not shorten the
	// copies' own wait.
	w.withCopies(func() {
		w.onDatabase = true
		w.bootstrapHealthy()
		w.restartWhileLeadersMove()
		w.copyHealthyCluster()
	})
}

// restlessCluster cuts the power of a cluster that has layers and links, and then keeps moving its
// leaders. It must lose nothing.
func (w *world) restlessCluster() {
	w.ownershipChecker = newOwnershipChecker(w)
	w.mix.favourLinks(w)
	w.mix.Weights["pause"] = 0
	w.freshLoads = true
	w.bootstrap()
	for _, c := range w.shards {
		c.mustKeepRecord = true
	}
	w.work()
	w.endFaults()
	w.restartWhileLeadersMove()
	w.resolveOpenCalls()
	w.finish()
}

// restartWhileLeadersMove cuts the power of all shards, and then changes their leaders so often
// that no epoch lasts as long as the wait. Every shard must still come to write its ownership
// record, and one whose answers wait for the store must need no operator.
func (w *world) restartWhileLeadersMove() {
	const enoughMoves = 200
	pace := w.pace
	w.pace = time.Millisecond
	for _, c := range w.shards {
		w.cutPower(c)
	}
	for moves := 0; ; moves++ {
		w.sleep(w.period()/2 + w.upTo(2*w.period()))
		problem := w.needsOperator()
		if w.replicated && !slices.ContainsFunc(w.shards, func(c *shardHistory) bool { return !c.grants() }) {
			problem = ""
		}
		if problem == "" && w.allKnowOfTheirStart() {
			break
		}
		if moves == enoughMoves {
			w.breach("%s, after %d moves of its leader", problem, moves)
		}
		for _, c := range w.shards {
			c.leader().stop(errors.New("its leader moves"))
		}
	}
	w.pace = pace
	w.eventually(w.stillInDoubt)
}

func (w *world) allKnowOfTheirStart() bool {
	for _, c := range w.shards {
		if !c.leader().serving {
			return false
		}
	}
	return true
}
