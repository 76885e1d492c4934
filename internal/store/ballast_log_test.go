package store

import (
	"strconv"
	"testing"
	"time"
)

// Pins, names and refusals go on in a full bucket until it lacks room, and their entries in the log take the same ballast as a deletion's.
func TestTheLogLeavesBallastForADeletion(t *testing.T) {
	var refusal error
	onOneBucket(t, func(t *testing.T, b *memoryBucket, n *testNode) {
		fillUp(b)
		var written int
		write := func() error {
			written++
			return n.Log(0).Create(t.Context(), strconv.Itoa(written), make([]byte, testBallast/64), true)
		}
		for range 120 {
			for n.Log(0).LacksRoom() == nil && write() == nil {
			}
			time.Sleep(time.Minute)
		}
		refusal = write()
	})
	if refusal != nil {
		t.Errorf("after two hours of load, a deletion's entry gets: %v", refusal)
	}
}
