//go:build large

package realvm

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

func TestFirecrackerMainJob(t *testing.T) {
	r := newFirecrackerRig(t)
	job := func(r rig) { r.mainJob(func(h host, volume string) *vm { return h.runFirecracker(volume).vm }) }
	r.run("Attached", job)
	r.unattached = true
	r.run("Unattached", job)
}

// mainJob boots a sandbox that never stops writing. On each of three hosts it is checkpointed and
// forked, outlives kills of the agent, and moves on.
func (r rig) mainJob(start starter) {
	box := "acme/" + strings.ToLower(path.Base(r.t.Name()))
	h := r.newHost()
	h.needSurvivableKills()
	h.create("vm", map[string]int64{"memory": 256 * mib})
	v := start(h, "vm")
	v.write(0, 64*mib)
	v.churn(128 * mib)
	v.checkpoint(&api.CheckpointVolumeRequest{SaveAs: box})

	forks := 0
	fork := func() {
		r.t.Helper()
		forks++
		name := fmt.Sprint(box, "-", forks)
		least := v.writes()
		v.checkpoint(nil)
		most := v.writes()
		r.tidemark("sandbox", "fork", box, name)
		h.openSandbox("fork", name)
		h.wantMoment("fork", least, most)
		child := start(h, "fork")
		child.verify()
		child.scatter(128*mib, 8*mib, 4*page)
		child.checkpoint(nil)
		v.verify()
		child.close(true)
	}
	for range 3 {
		fork()
		h.KillServer()
		fork()
		server := h.Status().ServerPid
		h.KillSupervisor()
		v.verify()
		h.Launch()
		h.AwaitSuccessor(server)

		least := v.writes()
		v.setPaused(true)
		v.checkpointPaused(&api.CheckpointVolumeRequest{Last: true}, func() {})
		v.close(false)
		if !r.unattached {
			h.wantNoFallback()
		}
		h = r.newHost()
		h.openSandbox("vm", box)
		h.wantMoment("vm", least, math.MaxUint64)
		v = start(h, "vm")
		h.KillServer() // while the guest takes its first page faults
		v.verify()
	}
}

// checkpointPaused saves a paused VM as docs/how-to/firecracker.md says. A pause just after the guest's reply
// can come within its write of the last byte. The guest then writes no more, so few tries are needed.
func (v *vm) checkpointPaused(request *api.CheckpointVolumeRequest, afterRefusal func()) string {
	v.t.Helper()
	const tries = 5
	for try := 1; ; try++ {
		resp, err := v.tryCheckpoint(request)
		if try == tries || !errors.Is(err, api.InvalidArgument) || !strings.Contains(err.Error(), "middle of an access") {
			v.check(err)
			return resp.Snapshot.Id
		}
		v.t.Log("the pause came within an access to a port")
		afterRefusal()
		v.setPaused(false)
		time.Sleep(time.Duration(try) * 10 * time.Millisecond) // for the processor to enter KVM again
		v.setPaused(true)
	}
}

func TestFirecrackerGuestSeesWrongBytes(t *testing.T) {
	r := newFirecrackerRig(t)
	h := r.newHost()
	h.create("vm", map[string]int64{"memory": 64 * mib})
	f := h.runFirecracker("vm")
	f.write(0, 8*mib)
	older := r.read(r.restore(f.checkpoint(nil)) + "/memory")
	f.write(0, 8*mib)
	dir := r.restore(f.checkpoint(nil))
	right := r.read(dir + "/memory")
	f.kill()

	const at = guestsOwnBytes + 777*page
	for _, c := range []struct {
		name string
		harm func(memory []byte)
		want error
	}{
		{"no harm", func([]byte) {}, nil},
		{"one flipped bit", func(memory []byte) { memory[at] ^= 1 }, errWrongBytes},
		{"a byte where it has never written", func(memory []byte) { memory[len(memory)-1] = 1 }, errWrongBytes},
		{"one stale page", func(memory []byte) { copy(memory[at:], older[at:][:page]) }, errWrongBytes},
		{"an older memory than its state", func(memory []byte) { copy(memory, older) }, errWrongBytes},
	} {
		memory := slices.Clone(right)
		c.harm(memory)
		r.check(os.WriteFile(dir+"/memory", memory, 0o600))
		harmed := r.launchLocalFirecracker(dir)
		harmed.start()
		if err := harmed.tryVerify(); !errors.Is(err, c.want) {
			t.Errorf("with %s, the guest's check gave %v", c.name, err)
		}
		harmed.kill()
	}
}
