//go:build large

package realvm

import (
	"bytes"
	"os"
	"strings"
	"testing"
)

func (r rig) wantRefusal(err error, reason string) {
	r.t.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		r.t.Fatalf("the error should say %q, and is %v", reason, err)
	}
}

// These cases need no driver in the guest. The others are in linux/scenarios.
func TestFirecrackerEdges(t *testing.T) {
	r := newFirecrackerRig(t)
	run := func(name string, test func(host)) { r.run(name, func(r rig) { test(r.newHost()) }) }
	small := map[string]int64{"memory": 64 * mib}

	run("PersistentMemory", func(h host) {
		content := bytes.Repeat([]byte("pmem"), 2*mib/4)
		boot := func(volume, path string) firecracker {
			h.create(volume, small)
			h.check(os.WriteFile(path, content, 0o600))
			f := h.launchFirecracker(volume)
			f.call("PUT", "/pmem/pmem", fields{"id": "pmem", "path_on_host": path})
			f.start()
			return f
		}
		inside := boot("inside", h.Path("inside", "pmem"))
		if !bytes.Equal(h.read(h.restore(inside.checkpoint(nil))+"/pmem"), content) {
			h.t.Error("the snapshot lacks the persistent memory's bytes")
		}
		inside.kill()
		_, err := boot("outside", h.tempDir()+"/pmem").tryCheckpoint(nil)
		h.wantRefusal(err, "is not a file of the volume")
	})

	run("AMemoryFileOfAnotherSize", func(h host) {
		for volume, size := range map[string]int64{"smaller": 32 * mib, "larger": 128 * mib} {
			h.create(volume, map[string]int64{"memory": size})
			f := h.launchFirecracker(volume)
			f.boot(64 * mib)
			f.attachRunning()
			_, err := f.tryCheckpoint(nil)
			h.wantRefusal(err, "the VM has 64 MiB of memory")
			f.verify()
			f.kill()
		}
	})

	run("LoadedButNotResumed", func(h host) {
		h.create("first", small)
		first := h.runFirecracker("first")
		first.churn(32 * mib)
		h.open("loaded", first.checkpoint(nil))
		first.kill()
		loaded := h.launchFirecracker("loaded")
		h.check(loaded.tryLoad(false))
		h.open("fork", loaded.checkpoint(nil))
		loaded.wantState("Paused")
		h.runFirecracker("fork").verify()
	})

	run("ASecondLoad", func(h host) {
		h.create("vm", small)
		f := h.runFirecracker("vm")
		f.checkpoint(nil)
		f.kill()
		h.wantRefusal(h.launchFirecracker("vm").tryLoad(true), "Operation not permitted")
	})

	// Above 3 GiB the memory has two regions.
	run("TwoRegions", func(h host) {
		h.unattached = true
		const size, gap = 3*gib + 64*mib, 3*gib - guestsOwnBytes
		h.open("vm", h.pushTemplate(size, 0))
		f := h.runFirecracker("vm")
		f.write(gap-4*mib, 8*mib)
		f.write(f.checked-4*mib, 4*mib)
		snapshot := f.checkpoint(nil)
		f.kill()
		restored := h.launchLocalFirecracker(h.restore(snapshot))
		restored.start()
		restored.verify()
	})
}
