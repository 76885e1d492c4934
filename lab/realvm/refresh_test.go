//go:build large

package realvm

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/guest"
)

const debianImage = "../../.tools/vm"

// QEMU's microvm does not tell a guest that it was forked, so here only the guide's commands can make forks differ.
func TestQEMUForksAreRefreshed(t *testing.T) {
	needProgram(t, guest.QEMU)
	if _, err := os.Stat(debianImage + "/disk"); err != nil {
		testreport.CannotRun(t, "make guest builds its image: ", err)
	}
	h := newRig(t).newHost()
	follow := func(block string) string {
		cmd := exec.Command("bash", "-euc", `in_guest() { echo "echo '$(cat)' | $*"; }; `+block)
		cmd.Dir = "../.."
		return h.output(cmd)
	}
	blocks := h.blocks("forks.md")
	build, refresh := blocks[0], blocks[1]
	follow(build)
	disk := h.tempDir() + "/disk"
	h.output(exec.Command("cp", "--sparse=always", debianImage+"/disk", disk))
	for _, request := range []string{"write ../../bin/refresh /usr/bin/refresh", "mkdir /work/project"} {
		h.output(exec.Command("debugfs", "-w", "-R", request, disk))
	}
	parent := h.runDebian("parent", h.tidemark("push", "memory="+h.zeros(256*mib), "disk="+disk))
	h.check(parent.AwaitBoot())
	run := func(vm *guest.VM, command string) string {
		t.Helper()
		output, err := vm.Ask("run", command)
		h.check(err)
		return output
	}
	// Linux reseeds itself after half of its uptime. This leaves the forks 15 s in which it will not.
	run(parent, `while [ $(cut -d. -f1 /proc/uptime) -lt 30 ]; do sleep 1; done`)
	run(parent, fmt.Sprintf("echo 1000000000 %032d | refresh", 0))
	saved, err := h.CheckpointVolume(h.context(), &api.CheckpointVolumeRequest{Name: "parent"})
	h.check(err)
	parent.Kill()

	// fork returns a fork's first random bytes, and whether its clock is right.
	fork := func(name string, isRefreshed bool) (string, bool) {
		vm := h.runDebian(name, saved.Snapshot.Id)
		defer vm.Kill()
		before := time.Now().Unix()
		if isRefreshed {
			run(vm, follow(refresh))
		}
		drawn := run(vm, "head -c 16 /dev/urandom | base64")
		shown, err := strconv.ParseInt(run(vm, "date +%s"), 10, 64)
		h.check(err)
		return drawn, before <= shown && shown <= time.Now().Unix()
	}
	shared, isOnTime := fork("plain1", false)
	if again, _ := fork("plain2", false); again != shared || isOnTime {
		t.Fatalf("forks that were not refreshed read %s and %s (on time: %v), so this test shows nothing", shared, again, isOnTime)
	}
	seen := map[string]bool{shared: true}
	for i := range 8 {
		drawn, isOnTime := fork(fmt.Sprint("refreshed", i), true)
		if seen[drawn] || !isOnTime {
			t.Errorf("fork %d read %s after %v (on time: %v)", i, drawn, seen, isOnTime)
		}
		seen[drawn] = true
	}
}

func (h host) runDebian(volume, snapshot string) *guest.VM {
	h.open(volume, snapshot)
	vm, err := guest.Start(h.context(), guest.Options{
		Image:   debianImage,
		Command: []string{localtest.Binary(h.t), "volume", "qemu", volume, "--agent", h.State, "--", guest.QEMU},
		Disk:    "format=raw,file=" + h.Path(volume, "disk"),
	})
	h.check(err)
	h.t.Cleanup(vm.Kill)
	return vm
}
