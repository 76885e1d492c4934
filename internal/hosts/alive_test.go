package hosts

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// try is one try of a fence of the first holder.
func (f *fleet) try() api.Liveness {
	holder, err := ids.ParseHolder(f.holders[0])
	f.check(err)
	liveness, err := f.watch.Liveness(holder.Number)
	f.check(err)
	return liveness
}

// refuseFence has the first holder answer a fence with a heartbeat.
func (f *fleet) refuseFence() {
	f.pass(interval, 0)
	f.same(f.try(), api.Liveness_LIVENESS_UNSPECIFIED)
	f.now.Add(int64(2 * time.Second))
	f.send(&api.HeartbeatRequest{Holder: f.holders[0]})
	f.same(f.try(), api.Liveness_LIVENESS_ALIVE)
}

func TestLateTriesOfARefusedFenceDoNotFenceAHostThatIsCutOff(t *testing.T) {
	for _, silence := range []time.Duration{3 * interval, time.Hour} {
		f := newFleet(t, 4)
		f.refuseFence()
		for range 2 { // The host is heard between two outages.
			f.pass(silence, 1)
			for range 3 {
				f.same(f.try(), api.Liveness_LIVENESS_UNSPECIFIED)
			}
			f.pass(2*interval, 0)
		}
	}
}

func TestAHostThatDiesAfterARefusalIsFencedHoweverSeldomItsCallerRetries(t *testing.T) {
	f := newFleet(t, 4)
	f.refuseFence()
	f.pass(time.Hour, 1)
	f.same(f.try(), api.Liveness_LIVENESS_UNSPECIFIED)
	f.pass(3*interval, 1)
	for range 2 { // A rack's fence asks again while it waits for another host.
		f.same(f.try(), api.Liveness_LIVENESS_SILENT)
	}
}

func TestARacksRefusalCoversTheHostsThatHadNotBeenHeardYet(t *testing.T) {
	f := newFleet(t, 6)
	tryRack := func(first, second api.Liveness) {
		t.Helper()
		rack := make([]ids.Holder, 2)
		for i := range rack {
			var err error
			rack[i], err = ids.ParseHolder(f.holders[i])
			f.check(err)
		}
		all, err := f.watch.LivenessOfAll(rack)
		f.check(err)
		f.same(all[0], first)
		f.same(all[1], second)
	}
	f.pass(interval, 0)
	tryRack(api.Liveness_LIVENESS_UNSPECIFIED, api.Liveness_LIVENESS_UNSPECIFIED)
	f.now.Add(int64(2 * time.Second))
	f.send(&api.HeartbeatRequest{Holder: f.holders[1]})
	tryRack(api.Liveness_LIVENESS_UNSPECIFIED, api.Liveness_LIVENESS_ALIVE)
	f.pass(3*interval, 2)
	tryRack(api.Liveness_LIVENESS_UNSPECIFIED, api.Liveness_LIVENESS_UNSPECIFIED)
	f.pass(3*interval, 2)
	tryRack(api.Liveness_LIVENESS_SILENT, api.Liveness_LIVENESS_SILENT)
}

func TestASilentHostThatWasNeverRefusedIsFencedAtTheFirstTry(t *testing.T) {
	f := newFleet(t, 4)
	f.pass(interval, 0)
	f.pass(3*interval, 1)
	f.same(f.try(), api.Liveness_LIVENESS_SILENT)
}

func TestARefusedFenceStaysRefusedAfterAFailover(t *testing.T) {
	bug := knownbug.Open(t, "late-try-of-a-refused-fence")
	f := newFleet(t, 4)
	f.refuseFence()
	f.failOver()
	f.pass(3*interval, 1)
	if f.try() == api.Liveness_LIVENESS_SILENT {
		bug.Fatalf("a late try fences the host")
	}
}
