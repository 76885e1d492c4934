package grants

import (
	"time"

	"github.com/tidemark/tidemark/api"
)

// sameTime is how far apart two clocks may be and still count as one. The store states its time in
// whole seconds.
const sameTime = 2 * time.Second

// Clocks judge deadlines by the node's clock and by the store's. Either may be wrong, so neither is
// believed against the other.
type Clocks struct {
	// Offset returns how far the node's clock is ahead of the store's. If it is nil, the two agree.
	Offset func() time.Duration
}

// Difference returns how far the node's clock is ahead of the store's, or 0 if they agree.
func (c Clocks) Difference() time.Duration {
	if c.Offset == nil {
		return 0
	}
	offset := c.Offset()
	if offset.Abs() <= sameTime {
		return 0
	}
	return offset
}

// StoreNow returns the time by the store's clock.
func (c Clocks) StoreNow() time.Time { return time.Now().Add(-c.Difference()) }

// Passed reports whether a deadline has passed. If it lies between the two clocks, the error is
// api.Unavailable, so that the caller asks another node or asks again.
func (c Clocks) Passed(deadline time.Time) (bool, error) {
	now := time.Now()
	difference := c.Difference()
	passed := now.After(deadline)
	if passed != now.Add(-difference).After(deadline) {
		return false, api.Errorf(api.Unavailable, "this node cannot tell whether it is past %s, because its clock and the store's differ by %v; set the wrong one right",
			deadline.UTC().Format(time.RFC3339), difference.Abs().Round(time.Second))
	}
	return passed, nil
}
