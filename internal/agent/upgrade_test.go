package agent_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/kvfile"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestTheLastReleaseIsUpgradedUnderARunningVM(t *testing.T) {
	previous := localtest.FirstRelease(t)
	w := newWorld(t, 1)
	h := w.newHost()
	present := h.Command[0]
	program := filepath.Join(t.TempDir(), "tidemark")
	w.check(os.Symlink(previous, program))
	h.Command[0] = program
	h.start()
	content := files{"memory": noise(mib), "disk": noise(mib)}
	open := &api.OpenVolumeRequest{Name: "vm", Snapshot: w.pushWith(previous, content), Token: "open"}
	_, err := h.OpenVolume(w.ctx, open)
	w.check(err)
	memory := w.mapMemory(h.Path("vm", "memory"))
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR, 0)
	w.check(err)
	defer disk.Close()
	first := h.volume("checkpoint", "vm", "--token", "first")
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)

	server := h.Status().ServerPid
	w.check(os.Remove(program))
	w.check(os.Symlink(present, program))
	h.Signal(syscall.SIGHUP)
	h.AwaitSuccessor(server)

	w.check(memory.evict())
	memory.want("the memory", content["memory"])
	copy(content["disk"][page:], noise(page))
	_, err = disk.WriteAt(content["disk"][page:2*page], page)
	w.check(err)
	_, err = h.OpenVolume(w.ctx, open)
	w.check(err)
	if again := h.volume("checkpoint", "vm", "--token", "first"); again != first {
		t.Errorf("a token made %s, and after the upgrade %s", first, again)
	}
	w.wantSnapshot(h.checkpoint("vm"), content)
	w.wantError("a close under the VM", h.closeIfSaved("vm"), api.VolumeInUse)
	memory.unmap()
	w.check(disk.Close())
	w.check(h.closeIfSaved("vm"))
	w.eventually("all holds are released", func() bool { return w.holds(h.Status().Holder) == 0 })
}

// Releases before the last did not say when a volume was made, and kept no list of its files.
func TestAnAgentDoesNotStartOnAVolumeThatIsTooOld(t *testing.T) {
	state := t.TempDir()
	dir := filepath.Join(state, "volumes", "volumes", "1")
	if err := os.MkdirAll(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	for record, wantRefused := range map[string]bool{
		`{"name":"old-vm","boot":"` + kvfile.BootID() + `"}`:          true,
		`{"name":"old-vm","boot":"` + kvfile.BootID() + `","made":1}`: false,
		`{"name":"old-vm","boot":"earlier"}`:                          false,
		`damaged`:                                                     false,
	} {
		if err := os.WriteFile(filepath.Join(dir, "record"), []byte(record), 0o600); err != nil {
			t.Fatal(err)
		}
		check := exec.Command(localtest.Binary(t), "agent", "--check", "--state", state, "--mount", t.TempDir(), "--node", "http://127.0.0.1:1")
		output, err := check.CombinedOutput()
		if (err != nil) != wantRefused || strings.Contains(string(output), "old-vm") != wantRefused {
			t.Errorf("with the record %s, the check ends with %v: %s", record, err, output)
		}
	}
}

// The supervisor starts whatever program is at its path when a server dies, with no check.
func TestNoServerTakesOverAVolumeThatIsTooOld(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"disk": page})
	want := make([]byte, page)
	w.writeAt(h.Path("vm", "disk"), want, noise(page), 0)
	old := filepath.Join(h.State, "volumes", "volumes", "1000")
	w.check(os.Mkdir(old, 0o700))
	w.check(os.WriteFile(filepath.Join(old, "record"), []byte(`{"name":"old-vm","boot":"`+kvfile.BootID()+`"}`), 0o600))

	server := h.Status().ServerPid
	w.check(syscall.Kill(int(server), syscall.SIGTERM))
	w.eventually("the next server refuses to start", func() bool {
		log, _ := os.ReadFile(h.Agent.Log)
		return strings.Contains(string(log), "cannot take them over: old-vm")
	})
	w.check(os.RemoveAll(old)) // in place of putting the earlier program back
	h.AwaitSuccessor(server)
	w.wantFile(h.Path("vm", "disk"), want)
}
