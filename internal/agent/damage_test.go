package agent_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/loopdisk"
)

// A volume whose disk has lost writes gives its guest EIO. It never gives zeros, an end of file or an
// empty directory, and it is not saved, also after a restart.
func TestADamagedVolumeGivesErrorsAndIsNotSaved(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost("--cache", t.TempDir())
	w.check(os.MkdirAll(h.State, 0o700))
	device := loopdisk.MountThin(t, h.State)
	t.Cleanup(h.KillAll)
	h.start()
	content := noise(8 * mib)
	h.open("vm", w.push(files{"disk": content}))
	path := h.Path("vm", "disk")
	disk, err := os.OpenFile(path, os.O_RDWR, 0)
	w.check(err)
	defer disk.Close()
	w.writeAt(path, content, noise(page), 0)
	device.Lose(filepath.Join(h.State, "volumes", "volumes", "*", "*", "*.data"), func() { w.writeAt(path, content, noise(4*mib), 0) })

	w.dropCachedPages(path)
	_, err = disk.ReadAt(make([]byte, 4*mib), 0)
	w.wantError("a read of the lost blocks", err, unix.EIO)
	w.wantError("a sync", disk.Sync(), unix.EIO)
	info, err := disk.Stat()
	w.check(err)
	if info.Size() != 8*mib {
		t.Errorf("a disk of 8 MiB is said to have %d bytes", info.Size())
	}
	_, err = disk.ReadAt(make([]byte, page), 6*mib)
	w.wantError("a read after a stat", err, unix.EIO)

	h.KillServer()
	h.awaitProblem("agent_volume_failed")
	_, err = os.ReadDir(filepath.Dir(path))
	w.wantError("a listing after a restart", err, unix.EIO)
	_, err = h.CheckpointVolume(w.within(30*time.Second), &api.CheckpointVolumeRequest{Name: "vm"})
	if err == nil {
		t.Error("a checkpoint of lost writes is confirmed")
	}
}

// The last release's unsaved writes outlive an upgrade, and also a downgrade
// and a second upgrade, and the writes after that are checked.
func TestUnsavedWritesOutliveAnUpgrade(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	present := h.Command[0]
	previous := localtest.FirstRelease(t)
	content := noise(mib)
	snapshot := w.pushWith(previous, files{"disk": content})
	path := h.Path("vm", "disk")
	for round, program := range []string{previous, present, previous, present, present} {
		h.KillAll()
		h.Command[0] = program
		h.start()
		if round == 0 {
			h.open("vm", snapshot)
		}
		w.wantFile(path, content)
		w.writeAt(path, content, noise(3*page), round*page+100)
	}
	w.wantSnapshot(h.checkpoint("vm"), files{"disk": content})

	w.writeAt(path, content, noise(page), 0)
	data, _ := filepath.Glob(filepath.Join(h.State, "volumes", "volumes", "*", "*", "*.data"))
	for _, name := range data {
		w.check(os.WriteFile(name, make([]byte, mib), 0o600))
	}
	w.dropCachedPages(path)
	_, err := os.ReadFile(path)
	w.wantError("a read of a block that was zeroed on the disk", err, unix.EIO)
}

// A server must not take the empty mount point of a disk that is away for a new state directory.
// It would fail the writebacks of the volumes that it does not know, and keep no note of that.
func TestAServerWaitsForAStateDirectoryThatIsAway(t *testing.T) {
	for name, part := range map[string]string{"all of it": "", "its volumes": "volumes"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			h := w.startHost()
			h.needResend()
			h.create("vm", map[string]int64{"disk": mib})
			pages := w.mapShared(h.Path("vm", "disk"))
			stored := noise(mib)
			copy(pages, stored)
			server := h.Status().ServerPid
			dir := filepath.Join(h.State, part)
			w.check(os.Rename(dir, dir+".away"))
			w.check(os.Mkdir(dir, 0o700))
			w.check(unix.Kill(int(server), unix.SIGKILL))
			written := make(chan error, 1)
			go func() { written <- unix.Msync(pages, unix.MS_SYNC) }()
			h.wantInLog("if its disk is not mounted")

			w.check(os.Remove(dir)) // this fails if a server has begun to use it
			w.check(os.Rename(dir+".away", dir))
			h.AwaitSuccessor(server)
			w.check(<-written)
			w.wantSnapshot(h.volume("checkpoint", "vm"), files{"disk": stored})
		})
	}
}

// The kernel caches the bytes of a write before it sends them, and keeps them if the write fails.
func TestARepairedVolumeReadsNoWriteThatHasFailed(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.needResend()
	h.create("vm", nil)
	content := noise(mib)
	path := h.Path("vm", "disk")
	disk, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	w.check(err)
	defer disk.Close()
	_, err = disk.Write(content)
	w.check(err)
	dirs, err := filepath.Glob(filepath.Join(h.State, "volumes", "volumes", "*"))
	w.check(err)
	away := filepath.Join(h.State, "away")
	w.check(os.Rename(dirs[0], away))
	h.KillServer()
	_, err = disk.WriteAt(noise(4*page), 100)
	w.wantError("writing to the broken volume", err, unix.ESTALE)

	w.check(os.Rename(away, dirs[0]))
	h.KillServer()
	w.wantFile(path, content)
	w.wantSnapshot(h.volume("checkpoint", "vm"), files{"disk": content})
}

// An operator who is told to repair the state directory may unmount it for that.
func TestAServerThatCannotStartWaitsWhileItsDiskIsRepaired(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.needResend()
	h.create("vm", map[string]int64{"disk": mib})
	pages := w.mapShared(h.Path("vm", "disk"))
	stored := noise(mib)
	copy(pages, stored)
	server := h.Status().ServerPid
	images := filepath.Join("volumes", "images")
	w.check(os.Remove(filepath.Join(h.State, images)))
	w.check(os.WriteFile(filepath.Join(h.State, images), nil, 0o600))
	w.check(unix.Kill(int(server), unix.SIGKILL))
	written := make(chan error, 1)
	go func() { written <- unix.Msync(pages, unix.MS_SYNC) }()
	h.wantInLog("cannot adopt the volumes yet")

	away := h.State + ".away"
	w.check(os.Rename(h.State, away))
	w.check(os.Mkdir(h.State, 0o700))
	h.wantInLog("if its disk is not mounted")
	w.check(os.Remove(filepath.Join(away, images)))
	w.check(os.Remove(h.State)) // this fails if a server has begun to use it
	w.check(os.Rename(away, h.State))
	h.AwaitSuccessor(server)
	w.check(<-written)
	w.wantSnapshot(h.volume("checkpoint", "vm"), files{"disk": stored})
}

// A mapped memory file has no notes, and a failed read of it would kill its VM.
func TestAServerWaitsForVolumesThatHaveNoNotes(t *testing.T) {
	w := newWorld(t, 1)
	memory := noise(mib)
	h := w.startHost()
	h.open("vm", w.push(files{"memory": memory}))
	vm := w.mapMemory(h.Path("vm", "memory"))
	server := h.Status().ServerPid
	dir := filepath.Join(h.State, "volumes")
	w.check(os.Rename(dir, dir+".away"))
	w.check(unix.Kill(int(server), unix.SIGKILL))
	h.wantInLog("if its disk is not mounted")

	w.check(os.Rename(dir+".away", dir))
	h.AwaitSuccessor(server)
	vm.want("the mapped memory", memory)
}

func TestAnAgentWithNoTmpfsDoesNotStart(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	h.Env = []string{"RUNTIME_DIRECTORY=/proc"}
	h.Launch()
	select {
	case <-h.Exited():
	case <-w.within(timeout).Done():
		t.Fatal("the agent runs")
	}
	log, err := os.ReadFile(h.Log)
	w.check(err)
	if !strings.Contains(string(log), "set RUNTIME_DIRECTORY") {
		t.Errorf("it said: %s", log)
	}
}
