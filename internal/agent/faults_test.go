package agent_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
)

// smallDisk mounts a disk of 16 MiB at dir. The function fills it, or makes room again.
func (w *world) smallDisk(dir string) (setFull func(bool)) { return w.diskOfSize(dir, 16*mib) }

func (w *world) diskOfSize(dir string, size int) (setFull func(bool)) {
	w.check(errors.Join(os.MkdirAll(dir, 0o700), unix.Mount("none", dir, "tmpfs", 0, fmt.Sprint("size=", size))))
	w.Cleanup(func() { w.check(unix.Unmount(dir, unix.MNT_DETACH)) })
	filler := filepath.Join(dir, "filler")
	return func(full bool) {
		if full {
			w.wantError("filling the disk", os.WriteFile(filler, make([]byte, size+mib), 0o600), syscall.ENOSPC)
		} else {
			w.check(os.Remove(filler))
		}
	}
}

func TestAFullCacheDiskOnlySlowsReads(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(4 * mib), "disk": noise(4 * mib)}
	snapshot := w.push(content)
	disk := filepath.Join(t.TempDir(), "disk")
	w.smallDisk(disk)(true)
	h := w.startHost("--cache", filepath.Join(disk, "cache"))
	h.open("vm", snapshot)
	memoryRead, diskRead := h.beginReads("vm")
	memoryRead.want(content["memory"])
	diskRead.want(content["disk"])
	h.awaitProblem("agent_cache_unwritable")
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(mib), 99)
	w.wantSnapshot(h.checkpoint("vm"), content)
}

func TestAFullStateDiskRefusesWritesAndLosesNone(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "disk": noise(4 * mib)}
	snapshot := w.push(content)
	h := w.newHost("--cache", filepath.Join(t.TempDir(), "cache"))
	setFull := w.smallDisk(h.State)
	h.start()
	h.open("vm", snapshot)
	vm := w.mapMemory(h.Path("vm", "memory"))
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(mib), 0)

	setFull(true)
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_WRONLY, 0)
	w.check(err)
	defer disk.Close()
	_, err = disk.WriteAt(noise(mib), 2*mib)
	w.wantError("a write to a full disk", err, syscall.ENOSPC)
	_, err = disk.WriteAt(noise(100), 3*mib+5)
	w.wantError("a write of part of a page", err, syscall.ENOSPC)
	w.wantFile(h.Path("vm", "disk"), content["disk"])
	h.awaitProblem("agent_disk_low")
	resp, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
	if err == nil {
		w.wantSnapshot(resp.Snapshot.Id, content)
	} else if len(w.snapshots()) != 1 {
		t.Fatalf("a checkpoint failed with %v, and left a snapshot", err)
	}

	// A new server must start on a full disk, or every VM would stop.
	h.KillServer()
	vm.want("memory", content["memory"])
	w.wantFile(h.Path("vm", "disk"), content["disk"])

	setFull(false)
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(mib), 2*mib)
	w.wantSnapshot(h.checkpoint("vm"), content)
}

// A hole that fails may have been punched in part. Readers must then see what a checkpoint will have.
func TestAFileAndItsCheckpointAgreeAfterAFailedHole(t *testing.T) {
	w := newWorld(t, 1)
	snapshot := w.push(files{"disk": noise(mib)})
	h := w.newHost("--cache", filepath.Join(t.TempDir(), "cache"))
	setFull := w.smallDisk(h.State)
	h.start()
	for name, mode := range map[string]uint32{"punched": unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, "zeroed": unix.FALLOC_FL_ZERO_RANGE} {
		h.open(name, snapshot)
		disk, err := os.OpenFile(h.Path(name, "disk"), os.O_RDWR, 0)
		w.check(err)
		defer disk.Close()
		_, err = disk.WriteAt(noise(page), 0) // the hole's first edge then needs no room
		w.check(err)
		seen := make([]byte, mib)
		_, err = disk.ReadAt(seen, 0)
		w.check(err)

		setFull(true)
		w.wantError("a hole on a full disk", unix.Fallocate(int(disk.Fd()), mode, 512, 2*page), syscall.ENOSPC)
		setFull(false)
		_, err = disk.ReadAt(seen, 0)
		w.check(err)
		w.wantSnapshot(h.checkpoint(name), files{"disk": seen})
	}
}

// A call that finds the state disk full says that it can be repeated, and succeeds once there is room.
func TestCallsThatFindTheStateDiskFullCanBeRepeated(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"disk": noise(4 * mib)}
	snapshot := w.push(content)
	h := w.newHost("--cache", filepath.Join(t.TempDir(), "cache"))
	setFull := w.smallDisk(h.State)
	h.start()
	h.open("vm", snapshot)
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(mib), 0)
	calls := map[string]func() error{
		"opening": func() error {
			_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "opened", Snapshot: snapshot})
			return err
		},
		"creating": func() error {
			_, err := h.CreateVolume(w.ctx, &api.CreateVolumeRequest{Name: "created", Files: map[string]int64{"disk": mib}})
			return err
		},
		"a checkpoint": func() error {
			resp, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
			if err == nil {
				w.wantSnapshot(resp.Snapshot.Id, content)
			}
			return err
		},
	}

	setFull(true)
	for name, call := range calls {
		err := call()
		w.wantError(name, err, api.Unavailable)
		if !strings.Contains(err.Error(), "make room") {
			t.Errorf("%s failed with %q, which does not say what to do", name, err)
		}
	}
	setFull(false)
	for _, call := range calls {
		w.check(call())
	}
}

func TestACorruptCacheIsFetchedAgain(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(2 * mib), "disk": noise(2 * mib)}
	h := w.startHost()
	h.open("vm", w.push(content))
	vm := w.mapMemory(h.Path("vm", "memory"))
	vm.want("memory", content["memory"])
	w.wantFile(h.Path("vm", "disk"), content["disk"])
	w.eventually("the cache has the layer", func() bool { return w.corrupt(filepath.Join(h.State, "cache")) >= 4*mib })

	w.refusing.Store(true)
	h.KillServer() // which forgets what it had in memory
	w.check(vm.evict())
	w.dropCachedPages(h.Path("vm", "disk"))
	memory, disk := h.beginReads("vm")
	disk.wantWaiting()
	w.refusing.Store(false)
	memory.want(content["memory"])
	disk.want(content["disk"])
}

// corrupt changes a byte in each page of each file under dir, and returns their size.
func (w *world) corrupt(dir string) (size int64) {
	w.check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for i := 100; i < len(data); i += page {
			data[i]++
		}
		size += int64(len(data))
		w.writeAt(path, data, data, 0)
		return nil
	}))
	return size
}

func TestACheckpointFailsCleanlyWhileTheStoreOrCatalogIsDead(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "disk": noise(mib)}
	snapshot := w.push(content)
	h := w.startHost()
	h.open("vm", snapshot)
	vm := w.mapMemory(h.Path("vm", "memory"))
	vm.want("memory", content["memory"])
	w.wantFile(h.Path("vm", "disk"), content["disk"])

	for i, dead := range w.cluster.Processes() {
		dead.Kill()
		w.writeAt(h.Path("vm", "disk"), content["disk"], noise(3*page), i*8*page)
		disk, err := os.Open(h.Path("vm", "disk"))
		w.check(err)
		w.check(errors.Join(disk.Sync(), disk.Close())) // a sync needs neither
		_, err = h.CheckpointVolume(w.within(moment), &api.CheckpointVolumeRequest{Name: "vm"})
		w.wantError("a checkpoint without "+dead.Name, err, api.Unavailable)

		// A new server needs neither to serve what the host has.
		h.KillServer()
		w.check(vm.evict())
		vm.want("memory", content["memory"])
		w.wantFile(h.Path("vm", "disk"), content["disk"])

		waiting := w.begin("a checkpoint without "+dead.Name, func() ([]byte, error) {
			resp, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
			return []byte(resp.GetSnapshot().GetId()), err
		})
		waiting.wantWaiting()
		w.check(dead.Start())
		w.check(waiting.await())
		w.wantSnapshot(string(waiting.data), content)
		if got := len(w.snapshots()); got != i+2 {
			t.Fatalf("there are %d snapshots, so a failed checkpoint has left one", got)
		}
	}
}

func TestTheFirstStartSaysThatItWaitsForTheCatalog(t *testing.T) {
	w := newWorld(t, 1)
	node := w.cluster.Nodes()[0]
	node.Kill()
	h := w.newHost()
	h.Launch()
	h.awaitProblem("agent_catalog_unreachable")
	w.check(node.Start())
	h.create("vm", nil)
	h.Await("no problem", func(s *api.GetAgentStatusResponse) bool { return len(s.Problems) == 0 })
}

// touchMemory has another process read all of a volume's mapped memory, and returns its exit.
func (h host) touchMemory(name string) *pending {
	const script = `import mmap, sys; f = open(sys.argv[1]); open(sys.argv[2], "w"); mmap.mmap(f.fileno(), 0, access=mmap.ACCESS_COPY)[:]`
	started := filepath.Join(h.w.TempDir(), "started")
	vm := h.w.startReader("memory", "python3", "-c", script, h.Path(name, "memory"), started)
	h.w.eventually("the reader has started", func() bool {
		_, err := os.Stat(started)
		return err == nil
	})
	return vm.exit
}

// Unlike a fence, this can be mended, by a new grant.
func TestAReadOfMemoryWaitsForAHoldThatWasTakenAway(t *testing.T) {
	s := newScheduler(t)
	w, h := s.w, s.host
	snapshot := w.push(files{"memory": noise(16 * mib)})
	h.volume("open", "vm", "--grant", s.grant(snapshot, "1"))
	w.refusing.Store(true)
	for hold, err := range w.sdk.Host(h.Status().Holder).Holds(w.ctx) {
		w.check(err)
		_, err = w.sdk.Raw().Release(w.ctx, &api.ReleaseRequest{Hold: hold.Id, Durable: true})
		w.check(err)
	}
	h.KillServer()
	vm := h.touchMemory("vm")
	vm.wantWaiting()
	w.refusing.Store(false)
	h.volume("extend", "vm", s.grant(snapshot, "1"))
	w.check(vm.await())
}

func TestAFencedHostFailsAndThenStartsAfresh(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "disk": noise(mib)}
	snapshot := w.push(content)
	h := w.startHost()
	fenced := h.Status().Holder
	h.openUnread("vm", snapshot)
	w.check(w.sdk.FenceEvenIfAlive(w.ctx, fenced, "by mistake"))
	h.awaitProblem("agent_fenced")
	h.KillServer()
	h.awaitProblem("agent_fenced")

	_, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
	w.wantError("a checkpoint", err, api.HolderFenced)
	_, err = h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "other", Snapshot: snapshot})
	w.wantError("an open", err, api.HolderFenced)
	disk := w.begin("a read of the disk", func() ([]byte, error) { return os.ReadFile(h.Path("vm", "disk")) })
	w.wantError("a read of the disk", disk.await(), syscall.EIO)
	if err := h.touchMemory("vm").await(); err == nil || !strings.Contains(err.Error(), "bus error") {
		t.Fatalf("the reader of memory got %v", err)
	}

	w.refusing.Store(false)
	h.close("vm")
	h.Await("a new holder", func(s *api.GetAgentStatusResponse) bool { return s.Holder != "" && s.Holder != fenced })
	h.open("vm", snapshot)
	w.wantSnapshot(h.checkpoint("vm"), content)
}

// The kernel reads ahead in the background, and keeps the file open until it has an answer.
func TestAReadThatOutlivesItsProcessKeepsNoHold(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.openUnread("vm", w.push(files{"memory": noise(mib)}))
	const readAhead = `import os, sys; os.posix_fadvise(os.open(sys.argv[1], os.O_RDONLY), 0, 4096, os.POSIX_FADV_WILLNEED)`
	w.check(w.startReader("memory", "python3", "-c", readAhead, h.Path("vm", "memory")).exit.await())
	h.close("vm")
	w.eventually("the hold is released", func() bool { return w.holds(h.Status().Holder) == 0 })
}

func TestAReadThatOutlivesItsProcessFailsNoOtherReader(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "disk": noise(mib)}
	h := w.startHost()
	h.openUnread("vm", w.push(content))
	const readAhead = `import os, sys, time
for path in sys.argv[2:]:
    os.posix_fadvise(os.open(path, os.O_RDONLY), 0, 4096, os.POSIX_FADV_WILLNEED)
open(sys.argv[1], "w")
time.sleep(600)`
	started := filepath.Join(t.TempDir(), "started")
	first := w.startReader("both files", "python3", "-c", readAhead, started, h.Path("vm", "memory"), h.Path("vm", "disk"))
	w.eventually("the first reader has asked", func() bool {
		_, err := os.Stat(started)
		return err == nil
	})
	memory, disk := h.beginReads("vm")
	memory.wantWaiting()
	first.kill()
	memory.wantWaiting()
	disk.wantWaiting()
	w.refusing.Store(false)
	memory.want(content["memory"])
	disk.want(content["disk"])
}

func TestTheClusterHearsOfAnAgentsProblemUntilItIsOver(t *testing.T) {
	w := newWorld(t, 1)
	snapshot := w.push(files{"disk": noise(4 * mib)})
	disk := filepath.Join(t.TempDir(), "disk")
	setFull := w.smallDisk(disk)
	setFull(true)
	h := w.startHost("--cache", filepath.Join(disk, "cache"))
	h.open("vm", snapshot)
	isReported := func() bool {
		shard, err := w.sdk.Raw().GetCollector(w.ctx, &api.GetCollectorRequest{})
		w.check(err)
		return slices.ContainsFunc(shard.Problems, func(p *api.Problem) bool { return p.Kind == "agent_cache_unwritable" })
	}
	w.eventually("shard 0 has the agent's problem", isReported)
	setFull(false)
	h.KillServer()
	w.eventually("the problem is over", func() bool { return !isReported() })
}

// The agent answers every request, also one that it does not support and that allows a large reply.
func TestARequestWithALargeReplyIsAnswered(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("vm", w.push(files{"memory": noise(mib)}))
	for name, call := range map[string]string{
		// This is BTRFS_IOC_INO_LOOKUP, with which tools ask whether a file is in a subvolume.
		"ioctl":     `libc.ioctl(fd, ctypes.c_ulong(0xd0009412), buffer)`,
		"listxattr": `libc.flistxattr(fd, buffer, ctypes.c_size_t(1024))`,
		"getxattr":  `libc.fgetxattr(fd, b"user.name", buffer, ctypes.c_size_t(4096))`,
	} {
		const opens = "import ctypes, os, sys; libc = ctypes.CDLL(None); buffer = ctypes.create_string_buffer(4096); fd = os.open(sys.argv[1], os.O_RDONLY)"
		w.check(w.startReader(name, "python3", "-c", opens+"; assert "+call+" == -1", h.Path("vm", "memory")).exit.await())
	}
	h.close("vm")
	w.eventually("the hold is released", func() bool { return w.holds(h.Status().Holder) == 0 })
}

// A failed cache only slows reads, also for a server that starts after the failure.
func TestAServerStartsWithoutItsCache(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"disk": noise(mib)}
	cacheDisk := filepath.Join(t.TempDir(), "disk")
	w.smallDisk(cacheDisk)
	h := w.startHost("--cache", filepath.Join(cacheDisk, "cache"))
	h.open("vm", w.push(content))

	// An empty, read-only file system stands for the disk that has failed.
	w.check(unix.Mount("none", cacheDisk, "tmpfs", unix.MS_RDONLY, ""))
	defer func() { w.check(unix.Unmount(cacheDisk, unix.MNT_DETACH)) }()
	old := h.Status().ServerPid
	h.Signal(syscall.SIGHUP)
	h.AwaitSuccessor(old)
	w.wantFile(h.Path("vm", "disk"), content["disk"])
	h.awaitProblem("agent_cache_unwritable")
	w.wantSnapshot(h.checkpoint("vm"), content)
}
