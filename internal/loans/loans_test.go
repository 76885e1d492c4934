package loans

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
)

func lent() bool    { return true }
func notLent() bool { return false }

func TestARecallStopsTheLeasesOfItsSnapshotOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Lender
		if left := l.Recall(1, lent); left != lasts {
			t.Errorf("an earlier leader's lease has %v left", left)
		}
		if left := l.Recall(1, notLent); left != 0 {
			t.Errorf("a snapshot that was never lent waits for %v", left)
		}
		time.Sleep(lasts)
		if left := l.Recall(1, lent); left != 0 || !l.Offer(2) {
			t.Fatalf("it waits for %v, or gives no lease", left)
		}
		time.Sleep(lasts / 5)
		if left := l.Recall(2, lent); left != lasts*4/5 || l.Offer(2) || !l.Offer(3) {
			t.Errorf("it waits for %v, or has stopped the wrong leases", left)
		}
		time.Sleep(recallLasts)
		if !l.Offer(2) {
			t.Error("a deletion that never came has ended the leases for good")
		}
	})
}

func TestARecallOutlastsALeaseWhoseNodesClockHasStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stall = 499 * time.Millisecond
		var l Lender
		l.Offer(1)
		if left := l.Recall(1, lent); left <= relied+stall {
			t.Errorf("a deletion waits for only %v", left)
		}
	})
}

func TestAFullLenderForgetsNoLeaseThatIsInForce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Lender
		for serial := range uint64(mostLeases) {
			l.Offer(serial)
		}
		if l.Offer(mostLeases) || l.Recall(7, notLent) != lasts {
			t.Error("it has no bound, or has forgotten a lease")
		}
		time.Sleep(2 * lasts)
		if !l.Offer(mostLeases) {
			t.Error("it stays full")
		}
	})
}

func TestABusyBorrowerAsksAFewTimesASecondAndStopsBeforeTheDeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 40 * time.Millisecond
		var lender Lender
		reported := make(chan uint32, 1000)
		const worthALease = 4
		b := &SnapshotBorrower{WorthALease: worthALease, Ask: func(_ context.Context, _ string, uses uint32) (*api.SandboxSource, error) {
			reported <- uses
			answer := &api.SandboxSource{Leased: lender.Offer(1)}
			time.Sleep(trip) // The lease counts from the question.
			return answer, nil
		}}
		for range worthALease {
			b.NoteUse("hot")
		}
		time.Sleep(trip + time.Millisecond)
		for range 2000 {
			if b.Find("hot") == nil {
				t.Fatal("a pin has to ask")
			}
			time.Sleep(time.Millisecond)
		}
		if len(reported) > 12 || <-reported != worthALease || <-reported < 100 {
			t.Errorf("it has asked %d more times, or has not reported its pins", len(reported))
		}
		deleted, asked := time.Now().Add(lender.Recall(1, lent)), len(reported)
		for range 1000 {
			if b.Find("hot") != nil && !time.Now().Before(deleted) {
				t.Fatal("a pin is granted after the deletion")
			}
			time.Sleep(time.Millisecond)
		}
		if len(reported) > asked+1 {
			t.Errorf("it has asked %d times after the recall", len(reported)-asked)
		}
	})
}
