//go:build large

package realvm

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

const trackingFlag = "--track-writes"

var trackWrites = flag.Bool("track-writes", false, "give the small guest's agents "+trackingFlag+", and attach its Firecrackers")

// newTrackingHost returns one that logs, at the test's end, why it has taken any full capture.
func (r rig) newTrackingHost() host {
	agent := agenttest.New(r.t, r.cluster, trackingFlag)
	agent.Command[0] = localtest.LabBinary(r.t)
	agent.Launch()
	agent.AwaitReady()
	r.t.Cleanup(func() {
		for line := range strings.Lines(string(r.read(agent.Log))) {
			if strings.Contains(line, "not tracked") {
				r.t.Log(line)
			}
		}
	})
	return host{r, agent}
}

func (h host) tracksWrites() bool { return h.Agent != nil && slices.Contains(h.Command, trackingFlag) }

// attach reports whether the agent has loaded a VM.
func (f firecracker) attach() (isLoaded bool) {
	f.t.Helper()
	f.checked = f.memorySize(f.dir) - guestsOwnBytes
	resp, err := f.AttachFirecracker(f.context(), &api.AttachFirecrackerRequest{Name: f.request.Name, Firecracker: f.request.GetFirecracker()})
	f.check(err)
	if resp.Untracked != "" {
		f.t.Fatal("the VM will not be tracked: ", resp.Untracked)
	}
	return resp.Loaded
}

// Above 3 GiB the memory has two regions, and the agent must find both.
func TestFirecrackerIsTrackedInBothRegions(t *testing.T) {
	if !*trackWrites {
		t.Skip("it needs -track-writes")
	}
	const size, gap = 3*gib + 64*mib, 3*gib - guestsOwnBytes
	h := newFirecrackerRig(t).newHost()
	h.create("booted", map[string]int64{"memory": size})
	live := func(volume string) string {
		f := h.runFirecracker(volume)
		defer f.kill()
		f.write(gap-16*mib, 32*mib)
		first, err := f.tryCheckpoint(nil)
		h.check(err)
		t.Logf("the first pause of the VM that was %s: %d ms", volume, first.PauseUs/1000)
		f.write(gap-mib, 2*mib)
		f.write(f.checked-mib, mib)
		second, err := f.tryCheckpoint(nil)
		h.check(err)
		if copied := second.DirtyMemoryBytes; copied < 3*mib || copied > 16*mib {
			t.Errorf("the guest has changed 3 MiB, and the agent has copied %d bytes", copied)
		}
		return second.Snapshot.Id
	}
	h.open("loaded", live("booted"))
	restored := h.launchLocalFirecracker(h.restore(live("loaded")))
	restored.start()
	restored.verify()
}
