package route

import "time"

const (
	// mostProbeCredit is enough probes for a failover.
	mostProbeCredit = 24
	// A probe is earned in each probeEarnedEvery, and for each callsForAProbe calls that succeed.
	probeEarnedEvery = 5 * time.Second
	callsForAProbe   = 16
)

// A probeCredit bounds the probes for calls that are late at nodes which answer. In a cluster that stays slow, each new
// try is late again, so a fleet would never stop asking. Its zero value is full.
type probeCredit struct {
	spent  float64
	earned time.Time
}

func (c *probeCredit) isLeft(now time.Time) bool {
	c.earn(now.Sub(c.earned).Seconds() / probeEarnedEvery.Seconds())
	c.earned = now
	return c.spent+1 <= mostProbeCredit
}

func (c *probeCredit) earn(probes float64) { c.spent = max(0, c.spent-probes) }

func (c *probeCredit) noteSuccess() { c.earn(1.0 / callsForAProbe) }

// noteAnswer charges for a probe. Those that get no answer are free, since they show a failure.
func (c *probeCredit) noteAnswer() { c.spent = min(c.spent+1, mostProbeCredit) }
