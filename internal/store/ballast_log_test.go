package store

import (
	"strconv"
	"testing"
	"time"

	"github.com/tidemark/tidemark/lab/knownbug"
)

// Pins, names and refusals go on in a full bucket, and their entries in the log take the same ballast as a deletion's.
func TestTheLogLeavesBallastForADeletion(t *testing.T) {
	bug := knownbug.Open(t, "log-uses-up-ballast")
	var refusal error
	onOneBucket(t, func(t *testing.T, b *memoryBucket, n *testNode) {
		fillUp(b)
		var written int
		write := func() error {
			written++
			return n.Log(0).Create(t.Context(), strconv.Itoa(written), make([]byte, testBallast/64), true)
		}
		for range 120 {
			for write() == nil {
			}
			time.Sleep(time.Minute)
		}
		refusal = write()
	})
	if refusal != nil {
		bug.Errorf("after two hours of load, a deletion's entry gets: %v", refusal)
	}
}
