package agent_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
)

// The pages of a failed writeback stay in the cache, where they are the only copy of their stores.
func TestAcceptingALossSavesTheCachedStores(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--no-resend")
	h.create("vm", map[string]int64{"disk": 64*mib - 100})
	pages := w.mapShared(h.Path("vm", "disk"))
	stored := h.loseWriteback(h.Path("vm", "disk"), pages)
	h.wantRefusal(1, "--accept-loss", "checkpoint", "vm")
	saved := h.volume("checkpoint", "vm", "--accept-loss")
	w.wantBytes("the mapping", pages, stored)
	w.wantSnapshot(saved, files{"disk": stored})
}

// Without a path to the file, a checkpoint has dirty pages written back by dropping all pages.
func TestARefusedCheckpointDropsNoCachedStores(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--no-resend")
	h.create("vm", map[string]int64{"disk": 64 * mib})
	pages := w.mapShared(h.Path("vm", "disk"))
	stored := h.loseWriteback(h.Path("vm", "disk"), pages)
	w.check(unix.Unmount(h.Mount, unix.MNT_DETACH))
	h.wantRefusal(1, "--accept-loss", "checkpoint", "vm")
	h.wantRefusal(1, "no loss was accepted", "checkpoint", "vm", "--accept-loss")
	w.wantBytes("the mapping", pages, stored)
}

// loseWriteback repeats killInWriteback until the volume lacks some of the stores.
func (h host) loseWriteback(path string, pages []byte) (stored []byte) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	h.w.check(err)
	defer file.Close()
	return h.loseWritebackOf(file, pages)
}

// loseWritebackOf is loseWriteback with a descriptor whose reads bypass the cache.
func (h host) loseWritebackOf(file *os.File, pages []byte) (stored []byte) {
	for served := make([]byte, len(pages)); stored == nil || bytes.Equal(served, stored); {
		stored = h.killInWriteback(pages)
		_, err := file.ReadAt(served, 0)
		h.w.check(err)
	}
	return stored
}

// A VM's disk may have gigabytes in the cache, which must not all count as changed.
func TestAcceptingALossWritesNoPageThatTheVolumeHas(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--no-resend")
	content := noise(16 * mib)
	h.open("vm", w.push(files{"disk": content}))
	w.mapShared(h.Path("vm", "disk"))
	_, err := os.ReadFile(h.Path("vm", "disk"))
	w.check(err)
	h.KillServer()
	h.wantRefusal(1, "--accept-loss", "checkpoint", "vm")
	h.volume("checkpoint", "vm", "--accept-loss")
	listed, err := h.ListVolumes(w.ctx, &api.ListVolumesRequest{})
	w.check(err)
	if stored := listed.Volumes[0].StoredBytes; stored > 17*mib || listed.Volumes[0].Depth > 2 {
		t.Fatalf("the volume has %d bytes in the bucket, although its 16 MiB have not changed", stored)
	}
}

// A page that is read into the cache during a direct write can be older than the volume's. So in a file
// that has had such writes, neither copy of a page may replace the other, until the caller has chosen.
func TestAcceptingALossLeavesADirectlyWrittenFileAlone(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--no-resend")
	served, after := make([]byte, 64*mib), make([]byte, 64*mib)
	h.create("vm", map[string]int64{"disk": int64(len(served))})
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR|unix.O_DIRECT, 0)
	w.check(err)
	defer disk.Close()
	_, err = disk.WriteAt(noise(page), 0)
	w.check(err)
	pages := w.mapShared(h.Path("vm", "disk"))
	stored := h.loseWriteback(h.Path("vm", "disk"), pages)
	_, err = disk.ReadAt(served, 0)
	w.check(err)
	h.wantRefusal(1, "iflag=nocache", "checkpoint", "vm", "--accept-loss")
	h.wantRefusal(1, "--accept-loss", "checkpoint", "vm")
	_, err = disk.ReadAt(after, 0)
	w.check(err)
	w.wantBytes("the volume", after, served)
	w.wantBytes("the mapping", pages, stored)

	w.check(unix.Madvise(pages, unix.MADV_DONTNEED)) // as if its process had stopped
	w.check(exec.Command("dd", "if="+h.Path("vm", "disk"), "iflag=nocache", "count=0").Run())
	w.wantSnapshot(h.volume("checkpoint", "vm", "--accept-loss"), files{"disk": served})
	w.wantBytes("the mapping", pages, served)
}

// Either would do: to save the cached stores, or to refuse until the file has been copied.
func TestAnAcceptedCheckpointHasWhatADirectlyWrittenFileReads(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--no-resend")
	served := make([]byte, 64*mib)
	h.create("vm", map[string]int64{"disk": int64(len(served))})
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR|unix.O_DIRECT, 0)
	w.check(err)
	defer disk.Close()
	_, err = disk.WriteAt(noise(page), 0)
	w.check(err)
	pages := w.mapShared(h.Path("vm", "disk"))
	h.loseWriteback(h.Path("vm", "disk"), pages)
	_, err = h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm", AcceptLoss: true})
	if err != nil {
		return
	}
	_, err = disk.ReadAt(served, 0)
	w.check(err)
	if !bytes.Equal(served, pages) {
		t.Fatal("the loss is accepted, but processes still read stores that no checkpoint will have")
	}
}

// The kernel caches the file state only for mappings, and drops those pages whenever a process opens it.
func TestAcceptingALossNeitherDropsNorIgnoresStoresToAnUncachedFile(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--no-resend")
	h.create("vm", map[string]int64{"state": 64 * mib})
	file, err := os.Open(h.Path("vm", "state"))
	w.check(err)
	defer file.Close()
	pages := w.mapShared(h.Path("vm", "state"))
	stored := h.loseWritebackOf(file, pages)
	h.wantRefusal(1, "iflag=nocache", "checkpoint", "vm", "--accept-loss", "--as-is")
	h.wantRefusal(1, "do not open or copy it", "checkpoint", "vm", "--accept-loss", "--as-is")
	w.wantBytes("the mapping", pages, stored)

	copy(pages, stored) // as the error advises
	w.wantSnapshot(h.volume("checkpoint", "vm", "--accept-loss", "--as-is"), files{"state": stored})
}

// A VM that has lost nothing need not be paused, however it writes to its disk.
func TestALossCanBeAcceptedWhileAFileIsWritten(t *testing.T) {
	for name, flags := range map[string]int{"ThroughTheCache": 0, "Directly": unix.O_DIRECT} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			h := w.startHost("--no-resend")
			content := noise(16 * page)
			h.open("vm", w.push(files{"disk": content}))
			disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR|flags, 0)
			w.check(err)
			defer disk.Close()
			for range 3 {
				h.KillServer()
				accept := h.beginAccepting("vm")
				for i := 0; !accept.isDone(); i++ {
					w.wantFile(h.Path("vm", "disk"), content)
					offset := i % 4 * page / 2
					copy(content[offset:], noise(512))
					_, err = disk.WriteAt(content[offset:offset+512], int64(offset))
					w.check(err)
				}
				w.check(accept.await())
				w.wantSnapshot(h.checkpoint("vm"), files{"disk": content})
			}
		})
	}
}

func (h host) beginAccepting(name string) *pending {
	return h.w.begin("the checkpoint", func() ([]byte, error) {
		_, err := h.CheckpointVolume(h.w.ctx, &api.CheckpointVolumeRequest{Name: name, AcceptLoss: true})
		return nil, err
	})
}

func TestALossCanBeAcceptedOnceAFullDiskHasRoom(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost("--no-resend", "--cache", filepath.Join(t.TempDir(), "cache"))
	const roomy = 16 << 30 // each try of loseWriteback takes another 64 MiB, and none may find the disk full
	w.diskOfSize(h.State, roomy)
	resize := func(size uint64) { w.check(unix.Mount("", h.State, "", unix.MS_REMOUNT, fmt.Sprint("size=", size))) }
	h.start()
	h.create("vm", map[string]int64{"disk": 64 * mib})
	stored := h.loseWriteback(h.Path("vm", "disk"), w.mapShared(h.Path("vm", "disk")))
	var disk unix.Statfs_t
	w.check(unix.Statfs(h.State, &disk))
	resize((disk.Blocks-disk.Bfree)*uint64(disk.Bsize) + mib)
	w.wantError("filling the disk", os.WriteFile(filepath.Join(h.State, "filler"), make([]byte, 64*mib), 0o600), unix.ENOSPC)
	_, _ = h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm", AcceptLoss: true}) // it may be refused
	resize(roomy)
	saved, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm", AcceptLoss: true})
	if err != nil {
		t.Fatalf("the disk has room and the cache has every store, but: %v", err)
	}
	w.wantSnapshot(saved.Snapshot.Id, files{"disk": stored})
}

// A server that cannot adopt a volume fails its writebacks, and the next may find it whole.
func TestARepairedVolumeIsNotCheckpointedWithoutItsMappedStores(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"disk": mib})
	pages := w.mapShared(h.Path("vm", "disk"))
	stored := noise(mib)
	copy(pages, stored)
	dirs, err := filepath.Glob(filepath.Join(h.State, "volumes", "volumes", "*"))
	w.check(err)
	away := filepath.Join(h.State, "away")
	w.check(os.Rename(dirs[0], away))
	h.KillServer()
	h.wantRefusal(1, "damaged", "checkpoint", "vm")
	copy(pages, stored) // the kernel may have written them back already
	w.wantError("writing the pages back", unix.Msync(pages, unix.MS_SYNC), unix.ESTALE)

	w.check(os.Rename(away, dirs[0]))
	h.KillServer()
	h.wantRefusal(1, "--accept-loss", "checkpoint", "vm")
	w.wantSnapshot(h.volume("checkpoint", "vm", "--accept-loss"), files{"disk": stored})
}

// The volume has a hole before the kernel drops its pages, which then look like lost stores.
func TestAcceptingALossUndoesNoZeroing(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--no-resend")
	content, zeros, got := noise(64*page), make([]byte, 64*page), make([]byte, 64*page)
	h.create("vm", map[string]int64{"disk": int64(len(content))})
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR, 0)
	w.check(err)
	defer disk.Close()
	for began := time.Now(); time.Since(began) < 20*time.Second; {
		h.KillServer()
		h.wantRefusal(1, "--accept-loss", "checkpoint", "vm")
		accept := w.begin("the checkpoint", func() ([]byte, error) {
			_, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm", AcceptLoss: true})
			return nil, err
		})
		for !accept.isDone() {
			_, err = disk.WriteAt(content, 0)
			w.check(err)
			w.check(unix.Fallocate(int(disk.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, int64(len(content))))
			_, err = disk.ReadAt(got, 0)
			w.check(err)
			w.wantBytes("the hole", got, zeros)
		}
		w.check(accept.await())
	}
	w.wantSnapshot(h.volume("checkpoint", "vm", "--accept-loss"), files{"disk": zeros})
}

// The hole arrives while lost stores are being saved, and while the kernel writes back every dirty page at once.
func TestSavingLostStoresUndoesNoZeroing(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--no-resend")
	zeros, served := make([]byte, 64*mib), make([]byte, 64*mib)
	h.create("vm", map[string]int64{"disk": int64(len(zeros))})
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR|unix.O_DIRECT, 0)
	w.check(err)
	defer disk.Close()
	fd := int(disk.Fd())
	pages := w.mapShared(h.Path("vm", "disk"))
	for range 4 {
		stored := h.loseWritebackOf(disk, pages)
		_, err = disk.ReadAt(served, 0)
		w.check(err)
		lost := 0
		for bytes.Equal(served[lost:lost+page], stored[lost:lost+page]) {
			lost += page
		}
		accept := h.beginAccepting("vm")
		flusher := w.begin("the writebacks", func() (_ []byte, err error) {
			for err == nil && !accept.isDone() {
				err = unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE)
			}
			return nil, err
		})
		for !accept.isDone() && !bytes.Equal(served[:page], stored[lost:lost+page]) {
			_, err = disk.ReadAt(served[:page], int64(lost))
			w.check(err)
		}
		w.check(unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, int64(len(zeros))))
		w.check(flusher.await())
		w.wantFile(h.Path("vm", "disk"), zeros)
		w.check(accept.await())
		w.wantSnapshot(h.checkpoint("vm"), files{"disk": zeros})
	}
}

// Whoever accepts a loss has not checked the files for a later one.
func TestARepeatAcceptsNoLaterLoss(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"disk": page})
	w.mapShared(h.Path("vm", "disk"))
	h.endMount()
	copy(w.mapShared(h.Path("vm", "disk")), noise(page))
	accept := func(token string) *pending {
		return w.begin("the checkpoint", func() ([]byte, error) {
			_, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm", AcceptLoss: true, Token: token})
			return nil, err
		})
	}
	wantRefused := func(what string, call *pending) {
		t.Helper()
		if err := call.await(); err == nil || !strings.Contains(err.Error(), "--accept-loss") {
			t.Errorf("%s got the error %v, and should have been refused", what, err)
		}
	}

	hasBegun, resume := w.stallNextUpload()
	uploading := accept("first")
	w.eventually("the upload has begun", hasBegun)
	h.KillAll()
	resume()
	h.start()
	wantRefused("the client's repeat", uploading)
	wantRefused("the caller's repeat", accept("first"))
	w.check(accept("second").await())

	w.mapShared(h.Path("vm", "disk"))
	w.check(unix.Kill(int(h.Status().ServerPid), unix.SIGSTOP))
	unread := accept("third")
	unread.wantWaiting()
	h.endMount()
	wantRefused("a call that no server had read", unread)
	w.check(accept("fourth").await())
}
