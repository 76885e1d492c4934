package arbiter

import "time"

// A backlog counts the decisions that are waiting for their commit. It measures a shard's load,
// because it grows both when the shard has more work and when its machines are slower.
type backlog struct {
	now     int           // the present count
	changed time.Duration // when the count last changed
	mean    float64       // the average count over about the last second
}

func (b *backlog) add(n int, at time.Duration) {
	b.mean += (float64(b.now) - b.mean) * min((at-b.changed).Seconds(), 1)
	b.now += n
	b.changed = at
}
