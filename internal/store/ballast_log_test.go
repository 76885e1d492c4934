package store

import (
	"strconv"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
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

// Three leaders grant as much as they may. Releases and deletions need the heads as well.
func TestGrantsInAFullBucketLeaveRoomForHeadsUntilTheNextPieceIsDue(t *testing.T) {
	onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
		const grant, segment = testBallast / ballastPieces / 64, testBallast / ballastPieces / 8
		b := c.original
		nodes := []*comparingNode{c.start("a", b), c.start("b", b), c.start("c", b)}
		tails := make([]int, len(nodes))
		var granted int
		fillUp(b)
		for began := time.Now(); time.Since(began) < 10*time.Minute; time.Sleep(50 * time.Millisecond) {
			for i, n := range nodes {
				shard := ids.Shard(i)
				if n.Log(shard).LacksRoom() == nil {
					tails[i] += grant
					granted += grant
				}
				if tails[i] >= segment && n.Log(shard).Create(t.Context(), strconv.Itoa(granted), make([]byte, tails[i]), true) == nil {
					tails[i] = 0
				}
				read, err := n.ReadRecords(t.Context(), shard)
				wantError(t, "reading", err, nil)
				_, err = n.WriteRecords(t.Context(), shard, read, make([]byte, 1+tails[i]))
				if allHaveNoticed := time.Since(began) > faultGrace; err != nil && allHaveNoticed {
					t.Fatalf("after %v, a head gets: %v", time.Since(began), err)
				}
			}
		}
		if granted < testBallast/2 {
			t.Errorf("grants got only %d bytes of %d", granted, testBallast)
		}
	})
}
