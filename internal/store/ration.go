package store

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

// When a store or the network stalls, every committee is late at once, and each further question makes that worse. So a node has
// three rations of questions, none of which grows with the lateness (journal/run-at-scale.md, journal/thin-shards.md).
const (
	// A ration may be this many questions ahead.
	rationBurst = 64
	// furtherEvery is for the witnesses beyond a poll's committee. A poll that gets none goes on waiting,
	// so it still asks every peer before it does without their votes.
	furtherEvery = 50 * time.Millisecond
	// spareEveryPerNode is for the members of a committee that are asked because others are late. A cluster asks 2,000 a second at most.
	spareEveryPerNode = 500 * time.Microsecond
	// sealEveryPerNode is for all the questions about a node's own seals. A cluster asks 10,000 a second at most,
	// since a node's next batch waits until its earlier ones are paid for.
	sealEveryPerNode = 100 * time.Microsecond
)

// A ration limits how often something is done. Its zero value is full.
type ration struct {
	mu     sync.Mutex
	fullAt time.Time
}

// take returns how many of the wanted questions may be asked now.
func (r *ration) take(wanted int, every time.Duration, now time.Time) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	owed := max(r.fullAt.Sub(now), 0)
	taken := max(min(wanted, rationBurst-int(owed/every)), 0)
	r.fullAt = now.Add(owed + time.Duration(taken)*every)
	return taken
}

// charge counts questions that are asked in any case. It returns how long further ones should wait.
func (r *ration) charge(questions int, every time.Duration, now time.Time) (wait time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	owed := max(r.fullAt.Sub(now), 0) + time.Duration(questions)*every
	r.fullAt = now.Add(owed)
	return max(owed-rationBurst*every, 0)
}

// chargeSeals is ration.charge for the seals of a node that has so many peers.
func (w *witnesses) chargeSeals(questions, peers int) (wait time.Duration) {
	return w.sealing.charge(questions, time.Duration(1+peers)*sealEveryPerNode, time.Now())
}

// awaitSealRation comes before a check that is in no batch. It takes its turn among the batches, or fails if too many wait.
func (w *witnesses) awaitSealRation(ctx context.Context) error {
	const longestWait = time.Second
	peers := len(w.peers.Others())
	if w.chargeSeals(0, peers) > longestWait {
		return ErrBusy
	}
	// The check is charged once more for what it asks. Without this, all that wait would begin together.
	if wait := w.chargeSeals(quorum, peers); wait > 0 && !clock.Sleep(ctx, wait) {
		return ErrBusy
	}
	return nil
}
