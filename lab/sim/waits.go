package sim

import (
	"errors"
	"time"
)

// waits is the script of the wait after a cold start.
func (w *world) waits() {
	if w.chance(0.5) {
		w.restlessCluster()
		return
	}
	// The copies' disks have been through a whole wait, which must not count for them.
	w.withCopies(func() {
		w.foundWell()
		w.restartWhileLeadersMove()
		w.copyWellCluster()
	})
}

// restlessCluster has layers and links when the power is cut, and must lose none.
func (w *world) restlessCluster() {
	w.referee = newReferee(w)
	w.mix.favourLinks(w)
	w.mix.Weights["pause"] = 0
	w.freshLoads = true
	w.found()
	for _, c := range w.shards {
		c.safe = true
	}
	w.work()
	w.calm()
	w.restartWhileLeadersMove()
	w.clearDoubts()
	w.finish()
}

// restartWhileLeadersMove cuts the power of all shards. No epoch after that lasts as
// long as the wait, and every shard must write its record all the same.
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
}

func (w *world) allKnowOfTheirStart() bool {
	for _, c := range w.shards {
		if !c.leader().serving {
			return false
		}
	}
	return true
}
