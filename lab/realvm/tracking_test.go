//go:build large

package realvm

import (
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/api"
)

// fallbacks returns the lines in which the agent has said why it could not track a VM.
func (h host) fallbacks() (lines []string) {
	for line := range strings.Lines(string(h.read(h.Log))) {
		if strings.Contains(line, "not tracked") {
			lines = append(lines, line)
		}
	}
	return lines
}

func (h host) wantNoFallback() {
	h.t.Helper()
	if lines := h.fallbacks(); lines != nil {
		h.t.Fatal("every capture should have been tracked: ", lines)
	}
}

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

func TestFirecrackerBalloonReturnsMemory(t *testing.T) {
	h := newFirecrackerRig(t).newHost()
	h.create("booted", map[string]int64{"memory": 256 * mib})
	live := func(volume string) string {
		f := h.runFirecracker(volume)
		defer f.kill()
		f.verify()
		f.write(0, 128*mib)
		f.checkpoint(nil)
		before := f.ownBytes()
		f.inflate(32*mib, 64*mib)
		if freed := before - f.ownBytes(); freed < 60*mib {
			t.Errorf("the balloon has taken 64 MiB, and the host has got %d bytes back", freed)
		}
		f.write(31*mib, 2*mib)
		saved, err := f.tryCheckpoint(nil)
		h.check(err)
		if copied := saved.DirtyMemoryBytes; copied < 2*mib || copied > 16*mib {
			t.Errorf("the guest has changed 2 MiB, and the agent has copied %d bytes", copied)
		}
		return saved.Snapshot.Id
	}
	h.open("loaded", live("booted"))
	h.open("last", live("loaded"))
	h.runFirecracker("last").verify()
	h.wantNoFallback()
}

// ownBytes returns how much of the host's memory the VMM has for itself.
func (v *vm) ownBytes() int64 {
	process, err := procfs.NewProc(v.pid)
	v.check(err)
	status, err := process.NewStatus()
	v.check(err)
	return int64(status.RssAnon)
}
