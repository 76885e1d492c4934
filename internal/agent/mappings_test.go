package agent_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/loopdisk"
)

// mapShared returns a writable, shared mapping of a whole file, which ends with the test.
func (w *world) mapShared(path string) []byte {
	w.Helper()
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	w.check(err)
	defer file.Close()
	info, err := file.Stat()
	w.check(err)
	pages, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	w.check(err)
	w.Cleanup(func() { w.check(unix.Munmap(pages)) })
	return pages
}

// A checkpoint has all that was stored through a shared mapping, with no msync or munmap.
func TestACheckpointHasTheStoresOfASharedMapping(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": mib, "disk": mib})
	w.check(os.WriteFile(h.Path("vm", "new"), make([]byte, page+100), 0o600))
	mapped := files{
		"memory": w.mapShared(h.Path("vm", "memory.diff")),
		"disk":   w.mapShared(h.Path("vm", "disk")),
		"new":    w.mapShared(h.Path("vm", "new")),
	}
	store := func() files {
		stored := files{}
		for name, pages := range mapped {
			stored[name] = noise(len(pages))
			copy(pages, stored[name])
		}
		return stored
	}
	stored := store()
	w.wantSnapshot(h.checkpoint("vm"), stored)
	stored = store()
	w.wantSnapshot(h.volume("checkpoint", "vm", "--no-vm"), files{"memory": make([]byte, mib), "disk": stored["disk"], "new": stored["new"]})
	w.wantSnapshot(h.checkpoint("vm"), stored)
	// The next server has not seen the files being opened.
	stored = store()
	h.KillServer()
	w.wantSnapshot(h.checkpoint("vm"), stored)
}

// A VM's checkpoint has those stores too.
func TestACaptureHasTheStoresOfASharedMapping(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("qemu", map[string]int64{"memory": qemuMemory, "disk": mib})
	h.startQEMU("qemu")
	h.create("fc", map[string]int64{"memory": mib, "disk": mib})
	f := w.startFirecracker(filepath.Dir(h.State), make([]byte, mib))
	h.attach("fc", f)
	for _, args := range [][]string{{"qemu"}, {"fc", "--firecracker", f.socket}} {
		stored := noise(mib)
		copy(w.mapShared(h.Path(args[0], "disk")), stored)
		dir := t.TempDir()
		w.run("restore", h.volume(slices.Concat([]string{"checkpoint"}, args)...), dir, "disk")
		w.wantFile(dir+"/disk", stored)
	}
}

// storeAndLog stores each number through a mapping, and then logs it with write(2).
const storeAndLog = `
import mmap, os, struct, sys, time
disk = memoryview(mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)).cast("Q")
log = os.open(sys.argv[2], os.O_RDWR)
for n in range(1, 1 << 60):
    disk[0] = n
    os.pwrite(log, struct.pack("Q", n), 0)
    time.sleep(0.001)
`

// While a process goes on storing, a checkpoint is of one instant, or says to pause that process.
func TestABusyMappingTearsNoCheckpoint(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"disk": page, "log": page})
	writer := w.startReader("the disk", "python3", "-c", storeAndLog, h.Path("vm", "disk"), h.Path("vm", "log"))
	defer writer.kill()
	number := func(volume, file string) uint64 {
		data, err := os.ReadFile(h.Path(volume, file))
		w.check(err)
		return binary.NativeEndian.Uint64(data)
	}
	wantOneInstant := func(snapshot string) {
		h.open("copy", snapshot)
		stored := number("copy", "disk")
		logged := number("copy", "log")
		if stored != logged && stored != logged+1 {
			t.Fatalf("the checkpoint's log says that %d was stored, and its disk has %d", logged, stored)
		}
		h.close("copy")
	}
	w.eventually("the program counts", func() bool { return number("vm", "log") > 0 })
	for range 100 {
		resp, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
		if errors.Is(err, api.Unavailable) && strings.Contains(err.Error(), "pause the writer") {
			continue
		}
		w.check(err)
		wantOneInstant(resp.Snapshot.Id)
	}

	w.check(writer.process.Signal(unix.SIGSTOP))
	w.eventually("the writer has stopped", func() bool {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", writer.process.Pid))
		w.check(err)
		return strings.Contains(string(status), "(stopped)")
	})
	wantOneInstant(h.checkpoint("vm"))
}

// The kernel does not write a page back twice, and tells nobody who does not ask. So a volume that
// has lost such a page must refuse checkpoints, under every server, until the file is removed.
func TestAMappedPageThatCouldNotBeWrittenFailsLaterCheckpoints(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost("--cache", filepath.Join(t.TempDir(), "cache"))
	setFull := w.smallDisk(h.State)
	h.start()
	h.create("vm", map[string]int64{"disk": mib, "other": page})
	h.create("neighbour", map[string]int64{"disk": mib})
	other := make([]byte, page)
	w.writeAt(h.Path("vm", "other"), other, noise(page), 0)
	pages := w.mapShared(h.Path("vm", "disk"))
	copy(pages, noise(page))

	setFull(true)
	w.wantError("writing the page back", unix.Msync(pages, unix.MS_SYNC), unix.ENOSPC)
	h.KillServer()
	setFull(false)
	for range 2 {
		h.wantRefusal(1, "has lost what was stored", "checkpoint", "vm")
		h.wantRefusal(1, "has lost what was stored", "checkpoint", "vm", "--no-vm")
		h.awaitProblem("agent_volume_failed")
		h.KillServer()
	}
	h.checkpoint("neighbour")

	w.check(os.Remove(h.Path("vm", "disk")))
	w.wantSnapshot(h.checkpoint("vm"), files{"other": other})
}

// A descriptor or a mapping of a removed file never reaches the next file of that name.
func TestAnOldDescriptorDoesNotReachANewFile(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"disk": mib})
	path := h.Path("vm", "disk")
	var old []*os.File
	for range 3 {
		current, err := os.OpenFile(path, os.O_RDWR, 0)
		w.check(err)
		defer current.Close()
		h.KillServer()
		_, err = current.WriteAt([]byte("the file outlives a server"), 0)
		w.check(err)
		old = append(old, current)
		copy(w.mapShared(path), "a dirty page of the old disk")

		fresh := noise(mib)
		w.check(os.WriteFile(path+".new", fresh, 0o600))
		w.check(exec.Command("mv", path+".new", path).Run())
		for range 2 {
			for _, file := range old {
				_, err = file.WriteAt([]byte("meant for an old disk"), 0)
				w.wantError("a write to a removed file", err, unix.ESTALE)
			}
			h.KillServer()
		}
		w.wantSnapshot(h.checkpoint("vm"), files{"disk": fresh})
	}
}

// The kernel syncs a file only after the writes to it, which may wait for the store. A server that
// waits for that must still answer its caller, checkpoint other volumes, and be replaced if it dies.
func TestAServerThatWaitsToSyncAFileCanBeKilled(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "disk": noise(mib)}
	h := w.startHost(writesWait)
	h.needResend()
	h.create("other", map[string]int64{"disk": mib})
	other := noise(mib)
	copy(w.mapShared(h.Path("other", "disk")), other)
	h.openUnread("vm", w.push(content))
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR, 0)
	w.check(err)
	defer disk.Close()
	copy(content["disk"][7:], "part of a block")
	write := w.begin("the write", func() ([]byte, error) {
		_, err := disk.WriteAt([]byte("part of a block"), 7)
		return nil, err
	})
	write.wantWaiting()

	_, err = h.CheckpointVolume(w.within(moment), &api.CheckpointVolumeRequest{Name: "vm"})
	w.wantError("a checkpoint behind the write", err, api.Unavailable)
	saved := h.checkpoint("other")
	h.KillServer()
	w.refusing.Store(false)
	w.check(write.await())
	w.wantSnapshot(h.checkpoint("vm"), content)
	w.wantSnapshot(saved, files{"disk": other})
}

// The kernel looks a name up without its directory's lock, so that can coincide with a removal. It
// must not give the next file of that name the identity of an earlier one.
func TestALookupDuringARemovalRevivesNoDescriptor(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"disk": page})
	path := h.Path("vm", "disk")
	old, err := os.OpenFile(path, os.O_WRONLY, 0)
	w.check(err)
	defer old.Close()
	var done atomic.Bool
	var lookups sync.WaitGroup
	defer lookups.Wait()
	defer done.Store(true)
	for range 4 {
		lookups.Go(func() {
			for !done.Load() {
				_ = unix.Access(path, unix.F_OK) // the file comes and goes
			}
		})
	}
	for range 500 {
		w.check(os.Remove(path))
		w.check(os.WriteFile(path, nil, 0o600))
		_, err = old.WriteAt([]byte("meant for an old disk"), 0)
		if err == nil {
			t.Fatal("a write to a removed file has reached its successor")
		}
	}
}

// The note of a lost page must outlast a crash of the state directory's file system, which may well
// leave the volume's own files whole.
func TestALostPageIsRememberedThroughACrashOfTheDisk(t *testing.T) {
	w := newWorld(t, 1)
	loopdisk.Need(t)
	h := w.newHost("--cache", t.TempDir())
	w.check(os.MkdirAll(h.State, 0o700))
	image := loopdisk.Create(t, "32M")
	loopdisk.Mount(t, image, h.State)
	t.Cleanup(func() {
		h.KillAll()
		_ = unix.Unmount(h.State, unix.MNT_DETACH) // the test may have failed between two mounts
	})
	h.start()
	h.create("vm", map[string]int64{"disk": 8 * mib})
	pages := w.mapShared(h.Path("vm", "disk"))
	filler := filepath.Join(h.State, "filler")
	w.wantError("filling the disk", os.WriteFile(filler, make([]byte, 32*mib), 0o600), unix.ENOSPC)
	w.check(exec.Command("sync", "--file-system", h.State).Run())
	copy(pages[4*mib:], noise(mib))
	w.wantError("writing the pages back", unix.Msync(pages, unix.MS_SYNC), unix.ENOSPC)

	crashed := loopdisk.Copy(t, image)
	h.KillAll()
	w.check(unix.Unmount(h.State, unix.MNT_DETACH))
	loopdisk.Mount(t, crashed, h.State)
	w.check(os.Remove(filler))
	h.start()
	_, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
	if err == nil {
		t.Fatal("a checkpoint that lacks the stores is confirmed")
	}
}

// If the mount itself ends, a checkpoint must still not have a write without the stores before it.
// The files that are left can be read, and are saved once the caller has accepted the loss.
func TestACheckpointAfterTheEndOfTheMountIsNotTorn(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	log := make([]byte, page)
	for _, name := range []string{"opened", "created", "crowded", "removed"} {
		h.create(name, map[string]int64{"disk": page, "log": page})
	}
	w.check(os.Remove(h.Path("created", "disk")))
	created, err := os.Create(h.Path("created", "disk"))
	w.check(err)
	defer created.Close()
	w.check(created.Truncate(page))
	pages, err := unix.Mmap(int(created.Fd()), 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	w.check(err)
	defer func() { w.check(unix.Munmap(pages)) }()
	mapped := files{"created": pages, "opened": w.mapShared(h.Path("opened", "disk")), "removed": w.mapShared(h.Path("removed", "disk"))}
	var crowd []*os.File
	for range 100 {
		file, err := os.OpenFile(h.Path("crowded", "disk"), os.O_RDWR, 0)
		w.check(err)
		crowd = append(crowd, file)
	}
	mapped["crowded"] = w.mapShared(h.Path("crowded", "disk"))
	for _, file := range crowd {
		w.check(file.Close())
	}
	h.KillServer()
	for name, pages := range mapped {
		h.checkpoint(name) // a mapping outlasts a checkpoint
		copy(pages, noise(page))
		w.writeAt(h.Path(name, "log"), log, []byte("the page is stored"), 0)
	}

	for _, restart := range []func(){h.endMount, h.KillServer, h.endMount} {
		restart()
		for name := range mapped {
			h.wantRefusal(1, "--accept-loss", "checkpoint", name)
		}
		h.wantRefusal(1, "--accept-loss", "checkpoint", "opened", "--as-is")
		h.wantRefusal(1, "--accept-loss", "checkpoint", "opened", "--no-vm")
		h.awaitProblem("agent_volume_failed")
	}
	w.check(os.Remove(h.Path("removed", "disk")))
	w.wantSnapshot(h.checkpoint("removed"), files{"log": log})

	disk, err := os.ReadFile(h.Path("opened", "disk"))
	w.check(err)
	w.wantSnapshot(h.volume("checkpoint", "opened", "--accept-loss"), files{"disk": disk, "log": log})
	h.endMount()
	h.checkpoint("opened")
	h.wantRefusal(1, "--accept-loss", "checkpoint", "created")
}

// endMount kills both of the agent's processes, and starts it again.
func (h host) endMount() {
	h.w.Helper()
	h.KillAll()
	h.start()
}

// A mapping that is gone has written all its pages back, so the end of the mount takes nothing from it.
func TestAMappingThatEndedBeforeTheMountRefusesNoCheckpoint(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"disk": page})
	file, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR, 0)
	w.check(err)
	pages, err := unix.Mmap(int(file.Fd()), 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	w.check(errors.Join(err, file.Close()))
	stored := noise(page)
	copy(pages, stored)
	h.KillServer()
	w.check(unix.Munmap(pages))
	w.eventually("the kernel has released the file", func() bool { return len(h.notes("writer")) == 0 })
	h.endMount()
	w.wantSnapshot(h.checkpoint("vm"), files{"disk": stored})
}

// notes returns the paths of the agent's notes of one kind.
func (h host) notes(kind string) []string {
	paths, err := filepath.Glob(filepath.Join(h.State, "files", "*."+kind+"*"))
	h.w.check(err)
	return paths
}

// The kernel releases a descriptor in the background, so the agent may stop before it hears of that.
// But a mount that nobody was using has lost nothing. One that is stopped by force may have.
func TestOnlyAForcedStopRefusesCheckpoints(t *testing.T) {
	t.Run("WithResends", func(t *testing.T) { stopWithAndWithoutForce(t) })
	t.Run("WithoutResends", func(t *testing.T) { stopWithAndWithoutForce(t, "--no-resend") })
}

func stopWithAndWithoutForce(t *testing.T, flags ...string) {
	w := newWorld(t, 1)
	h := w.startHost(flags...)
	h.create("mapped", map[string]int64{"disk": page})
	h.create("closed", map[string]int64{"disk": page})
	copy(w.mapShared(h.Path("mapped", "disk")), noise(page))
	h.Signal(unix.SIGTERM)
	h.wantInLog("stopping once")
	h.Signal(unix.SIGTERM)
	h.awaitExit()
	h.start()

	disk, err := os.OpenFile(h.Path("closed", "disk"), os.O_RDWR, 0)
	w.check(err)
	data := noise(page)
	_, err = disk.Write(data)
	w.check(err)
	notes := h.notes("writer")
	w.check(disk.Close())
	h.Signal(unix.SIGTERM)
	h.awaitExit()
	for _, note := range notes {
		_ = os.Symlink("open", note) // the release has come too late
	}
	h.start()
	w.wantSnapshot(h.checkpoint("closed"), files{"disk": data})
	h.wantRefusal(1, "--accept-loss", "checkpoint", "mapped")
}

// removeLinksOfMount leaves only a mount's directory of handles, as if the disk had had no room for more.
func (h host) removeLinksOfMount() {
	h.w.Helper()
	h.w.check(filepath.WalkDir(filepath.Join(h.State, "open"), func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.Type() != os.ModeSymlink {
			return err
		}
		return os.Remove(path)
	}))
}

func TestAKilledServerThatLeftNoLinkRefusesCheckpoints(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--no-resend")
	h.create("vm", map[string]int64{"disk": page})
	w.mapShared(h.Path("vm", "disk"))
	h.removeLinksOfMount()
	h.KillServer()
	h.wantRefusal(1, "--accept-loss", "checkpoint", "vm")
}

// A server may have no link to rename, and the disk may have no inode for one.
func TestAnUpgradeWithoutResendsNeedsNoInode(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost("--no-resend")
	w.check(os.Mkdir(h.State, 0o700))
	w.check(unix.Mount("state", h.State, "tmpfs", 0, "nr_inodes=300"))
	w.Cleanup(func() { w.check(unix.Unmount(h.State, unix.MNT_DETACH)) })
	h.start()
	content := noise(page)
	h.create("vm", nil)
	w.check(os.WriteFile(h.Path("vm", "disk"), content, 0o600))
	h.removeLinksOfMount()
	for i := 0; os.Mkdir(filepath.Join(h.State, fmt.Sprint("filler", i)), 0o700) == nil; i++ {
	}
	h.KillServer()
	w.wantFile(h.Path("vm", "disk"), content)
}

// A process can close its files although their writebacks have failed. The mount may then be
// unused when the agent stops, before any server has drawn its conclusions.
func TestAStopAfterAKillRefusesCheckpoints(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--no-resend")
	h.create("vm", map[string]int64{"disk": page})
	disk, err := unix.Open(h.Path("vm", "disk"), unix.O_RDWR|unix.O_CLOEXEC, 0)
	w.check(err)
	pid := h.Status().ServerPid
	w.check(os.Rename(w.cluster.Path(), w.cluster.Path()+".away")) // no server can start
	w.check(unix.Kill(int(pid), unix.SIGKILL))
	h.wantInLog("the server ended")
	w.check(unix.Close(disk))
	h.Signal(unix.SIGTERM)
	h.awaitExit()
	w.check(os.Rename(w.cluster.Path()+".away", w.cluster.Path()))
	h.start()
	h.wantRefusal(1, "--accept-loss", "checkpoint", "vm")
}

// A kernel that cannot resend fails the writebacks that a killed server had taken, and reports that
// only to the first process that asks. An upgrade fails none, and a file that is closed has none.
func TestAWritebackThatDiesWithItsServerRefusesCheckpoints(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--no-resend")
	h.create("idle", map[string]int64{"disk": page})
	h.create("vm", map[string]int64{"disk": 64 * mib})
	pages := w.mapShared(h.Path("vm", "disk"))
	old := h.Status().ServerPid
	h.Signal(unix.SIGHUP)
	h.AwaitSuccessor(old)
	h.checkpoint("vm")

	h.killInWriteback(pages)
	h.wantRefusal(1, "--accept-loss", "checkpoint", "vm")
	h.checkpoint("idle")
	old = h.Status().ServerPid
	h.Signal(unix.SIGHUP)
	h.AwaitSuccessor(old)
	h.wantRefusal(1, "--accept-loss", "checkpoint", "vm")

	saved := h.volume("checkpoint", "vm", "--accept-loss")
	disk, err := os.ReadFile(h.Path("vm", "disk"))
	w.check(err)
	w.wantSnapshot(saved, files{"disk": disk})
	h.checkpoint("vm")
}

// killInWriteback stores into a mapping and kills the server, until a writeback fails. It returns what it has stored.
func (h host) killInWriteback(pages []byte) (stored []byte) {
	w := h.w
	for hasFailed := false; !hasFailed; {
		stored = noise(len(pages))
		copy(pages, stored)
		pid := h.Status().ServerPid
		trap := h.killAtNextWrite(pid)
		msync := w.begin("the msync", func() ([]byte, error) { return nil, unix.Msync(pages, unix.MS_SYNC) })
		hasFailed = msync.await() != nil
		w.check(unix.Close(trap))
		if !hasFailed {
			_ = unix.Kill(int(pid), unix.SIGKILL) // The trap may have ended it at some other write.
		}
		h.AwaitSuccessor(pid)
	}
	w.eventually("a second msync succeeds", func() bool { return unix.Msync(pages, unix.MS_SYNC) == nil })
	return stored
}

// killAtNextWrite has the kernel kill a server when it next writes to a volume's files, before it can answer for that write.
// It returns a descriptor that must stay open until then.
func (h host) killAtNextWrite(pid int32) int {
	w := h.w
	trap, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	w.check(err)
	for _, setting := range [][2]int{{unix.F_SETOWN, int(pid)}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
		_, err = unix.FcntlInt(uintptr(trap), setting[0], setting[1])
		w.check(err)
	}
	w.check(filepath.WalkDir(filepath.Join(h.State, "volumes"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_, err = unix.InotifyAddWatch(trap, path, unix.IN_MODIFY|unix.IN_CREATE)
		}
		if errors.Is(err, fs.ErrNotExist) { // a saved generation is being removed
			return nil
		}
		return err
	}))
	return trap
}
