package fair

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/delay"
)

const (
	// The governor takes a step after every few probes of the Go scheduler.
	probeEvery    = 10 * time.Millisecond
	probesPerStep = 5
	// A call waits for the scheduler several times, so this much delay is already too much.
	congestedAbove = 2 * time.Millisecond

	// Recent use loses a quarter of its weight at each step, and is forgotten within about a second.
	decay     = 0.75
	forgotten = 0.01
	// usePerRate is the recent use of a caller who steadily takes one place a second.
	usePerRate = float64(probesPerStep*probeEvery) / float64(time.Second) / (1 - decay)

	maxFactor = 64
)

// An Allowance is what any caller may use without counting as heavy: the larger of its two fields.
type Allowance struct {
	PlacesPerSecond float64
	// Share is a fraction of what all callers use together.
	Share float64
}

// A Governor makes the calls of a node's heaviest callers cost more places while the node is
// short of CPU and lighter callers are using it. So a tenant may have the whole node while
// that delays nobody, and a slow disk or network takes no places from anybody.
// It is safe for concurrent use. A nil Governor changes nothing.
type Governor struct {
	allowance Allowance

	mu     sync.Mutex
	use    map[string]float64 // recent costs, by caller
	heavy  float64            // the use from which a caller is heavy
	factor float64            // by which a heavy caller's costs are multiplied
}

// NewGovernor returns a Governor. It does nothing without Run.
func NewGovernor(allowance Allowance) *Governor {
	return &Governor{allowance: allowance, use: map[string]float64{}, factor: 1}
}

// note records a call that has got its places. One that waits or is refused does not count, or
// the retries of a caller that is being slowed would keep it heavy, however little it was served.
func (g *Governor) note(caller string, cost int) {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.use[caller] += float64(cost)
}

// price returns what a call costs now, which is more if its caller is heavy.
func (g *Governor) price(caller string, cost int) int {
	if g == nil {
		return cost
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.use[caller] < g.heavy {
		return cost
	}
	return int(float64(cost) * g.factor)
}

// Run watches the scheduler until ctx ends.
func (g *Governor) Run(ctx context.Context) {
	for ctx.Err() == nil {
		var worst time.Duration
		for range probesPerStep {
			worst = max(worst, delay.ForACore(time.Now().Add(probeEvery)))
		}
		g.step(worst > congestedAbove)
	}
}

func (g *Governor) step(congested bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	var most, total float64
	least := math.Inf(1)
	for caller, use := range g.use {
		least, most = min(least, use), max(most, use)
		total += use
		if use < forgotten {
			delete(g.use, caller)
		} else {
			g.use[caller] = use * decay
		}
	}
	leastHeavy := max(g.allowance.PlacesPerSecond*usePerRate, g.allowance.Share*total)
	g.heavy = max(most*decay/2, leastHeavy)
	someoneIsLight := least < max(most/2, leastHeavy)
	if congested && someoneIsLight && most >= leastHeavy {
		g.factor = min(2*g.factor, maxFactor)
	} else {
		g.factor = max(0.95*g.factor, 1)
	}
}
