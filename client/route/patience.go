package route

import "time"

const (
	// No election is quicker than leastPatience, so no probe could help a call that is younger.
	leastPatience = 100 * time.Millisecond
	// mostPatience is more than a call waits at the door of an overloaded node.
	mostPatience = 2500 * time.Millisecond
	// A call is late once it has taken lateFactor times as long as the slowest recent one.
	lateFactor = 2
	// A slow call is mostly forgotten after this many quicker ones.
	forgetOver = 32
)

// A patience is how long the calls of one lane may take before they suggest that their node has failed. It follows the
// slowest recent calls and not the average, so few are late however widely their times vary (journal/chatter.md).
type patience time.Duration

// firstPatience is for a lane that has had no call.
func firstPatience(l lane) patience {
	if l == storeCalls || l == heartbeats {
		return patience(5 * leastPatience)
	}
	return patience(leastPatience)
}

// slowestRecent is the time that the patience follows.
func (p patience) slowestRecent() time.Duration { return time.Duration(p) / lateFactor }

// learn takes the time of an answered call, which began under the patience given. That can at most double,
// so the calls that have waited for one failover hardly delay the notice of the next.
func (p *patience) learn(took time.Duration, given patience) {
	wanted := patience(min(max(lateFactor*took, leastPatience), mostPatience))
	if wanted < *p {
		*p -= (*p - wanted) / forgetOver
		return
	}
	*p = max(*p, min(wanted, 2*given))
}
