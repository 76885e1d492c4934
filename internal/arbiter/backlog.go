package arbiter

import "time"

// A backlog is how many decisions wait for their commit. It grows both with
// a shard's work and with the slowness of its machines.
type backlog struct {
	now     int
	changed time.Duration
	mean    float64 // over about the last second
}

func (b *backlog) add(n int, at time.Duration) {
	b.mean += (float64(b.now) - b.mean) * min((at-b.changed).Seconds(), 1)
	b.now = b.now + n
	b.changed = at
}
