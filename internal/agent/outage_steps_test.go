package agent_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

var outageSteps = flag.Int("outage-steps", 160, "how many steps a sandbox takes while the bucket is away; 3600 is an hour of one each second")

// A sandbox captures at each step, forks at every tenth, and goes back a few steps at every fiftieth. That is
// seldom enough for most generations to be covered. The steps follow each other with no pause.
func TestASandboxStepsOnThroughALongOutage(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	h := w.startHost()
	content := files{"disk": noise(mib), "memory": noise(mib)}
	name := w.newSandbox(content)
	h.volume("open", "vm", "--sandbox", name)
	w.wantFile(h.Path("vm", "disk"), content["disk"])
	w.wantFile(h.Path("vm", "memory"), content["memory"])
	w.cutBucket(true)

	var all, recent, sampled []waitingCapture
	took := map[string][]time.Duration{}
	timed := func(what string, do func() error) {
		began := time.Now()
		w.check(do())
		took[what] = append(took[what], time.Since(began))
	}
	for step := 1; step <= *outageSteps; step++ {
		w.writeAt(h.Path("vm", "disk"), content["disk"], noise(4*page), rand.IntN(250)*page)
		w.writeAt(h.Path("vm", "memory.diff"), content["memory"], noise(4*page), rand.IntN(250)*page)
		timed("capture", func() error {
			capture, err := h.Capture(w.ctx, &api.CheckpointVolumeRequest{Name: "vm", AsIs: true})
			recent = append(recent[max(0, len(recent)-4):], waitingCapture{capture, content.clone()})
			all = append(all, waitingCapture{Capture: capture})
			return err
		})
		if step%(*outageSteps/8) == 1 {
			sampled = append(sampled, recent[len(recent)-1])
		}
		if step%10 == 0 {
			from := sampled[rand.IntN(len(sampled))]
			timed("fork", func() error {
				_, err := h.ForkVolume(w.ctx, &api.ForkVolumeRequest{
					Checkpoint: &api.CheckpointVolumeRequest{Name: "vm"}, Capture: from.Token, Children: []*api.Fork{{Name: "child"}},
				})
				return err
			})
			w.wantFile(h.Path("child", "disk"), from.content["disk"])
			w.wantFile(h.Path("child", "memory"), from.content["memory"])
			h.close("child")
		}
		if step%50 == 0 && step > 100 {
			timed("rollback", func() error {
				_, err := h.RollBackVolume(w.ctx, &api.RollBackVolumeRequest{Name: "vm", To: &api.RollBackVolumeRequest_Capture{Capture: recent[0].Token}})
				return err
			})
			content = recent[0].content.clone()
		}
		if step == *outageSteps*2/3 {
			h.KillServer()
		}
	}
	status := h.Status()
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", status.ServerPid))
	w.check(err)
	t.Logf("the server has %d descriptors and %d MiB", len(descriptors), status.ResidentBytes>>20)
	if most := 2 * 3 * 3 * 128; len(descriptors) > most { // two files, of a volume and its image
		t.Errorf("the server has more than %d descriptors", most)
	}
	for what, times := range took {
		last := slices.Sorted(slices.Values(times[len(times)*9/10:]))
		t.Logf("a %s took %v at the median of the last tenth, and %v at most", what, last[len(last)/2], slices.Max(times))
	}

	w.cutBucket(false)
	began := time.Now()
	var sequence uint64
	for _, capture := range all {
		snapshot, err := capture.Durable(w.ctx)
		w.check(err)
		if snapshot.Sequence <= sequence {
			t.Fatalf("checkpoint %d has followed %d", snapshot.Sequence, sequence)
		}
		sequence = snapshot.Sequence
	}
	t.Logf("all were durable after %v", time.Since(began))
	for _, capture := range append(sampled, recent...) {
		w.wantSnapshot(h.volume("wait", "vm", capture.Token), capture.content)
	}
	w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), content)
	h.volume("close", "vm")
}

func TestASmallWriteToAnUncachedBlockDoesNotWaitForTheBucket(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"memory": noise(mib), "disk": noise(mib)}
	h.openUnread("vm", w.push(content))
	for sector := 1; sector < 200; sector += 5 {
		w.writeAt(h.Path("vm", "disk"), content["disk"], noise(1024), sector*512)
	}
	step := h.volume("capture", "vm")
	h.KillServer()
	w.refusing.Store(false)
	w.wantSnapshot(h.volume("wait", "vm", step), content)
	w.wantFile(h.Path("vm", "disk"), content["disk"])
}
