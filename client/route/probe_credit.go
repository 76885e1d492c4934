package route

import "time"

const (
	// A Router probes for a late call only while it has had fewer false alarms than this to pay for.
	mostFalseAlarms = 4
	// The questions that follow one probe may run up a debt, since a failover needs them all.
	mostProbeDebt = 3 * mostFalseAlarms
	// A probe is earned in each probeEarnedEvery, and for each callsForAProbe calls that succeed.
	probeEarnedEvery = time.Minute
	callsForAProbe   = 256
)

// A probeCredit bounds the probes that find nothing wrong. In a cluster that is merely slow, each new try is late
// again, so a fleet would never stop asking. Without credit, a node is probed only once it has ignored a ping. Its zero value is full.
type probeCredit struct {
	spent  float64
	earned time.Time
}

func (c *probeCredit) isLeft(now time.Time) bool {
	c.earn(now.Sub(c.earned).Seconds() / probeEarnedEvery.Seconds())
	c.earned = now
	return c.spent+1 <= mostFalseAlarms
}

// mayBorrow reports whether there is credit for a probe whose reason is better than a late call.
func (c *probeCredit) mayBorrow() bool { return c.spent+1 <= mostProbeDebt }

func (c *probeCredit) earn(probes float64) { c.spent = max(0, c.spent-probes) }

func (c *probeCredit) noteSuccess() { c.earn(1.0 / callsForAProbe) }

// noteAnswer charges for a probe that a late call has caused, and a node has answered.
func (c *probeCredit) noteAnswer() { c.spent = min(c.spent+1, mostProbeDebt) }

// noteFailure says that a node has really failed, or lost a shard. So the alarm was right, and the next may be too.
func (c *probeCredit) noteFailure() { c.spent = 0 }
