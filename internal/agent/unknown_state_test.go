package agent_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// guestDisk returns a disk with a boot sector.
func guestDisk(size int) []byte {
	disk := noise(size)
	copy(disk[510:], "\x55\xaa")
	return disk
}

func TestNoKindOfChangePairsAnUnknownStateWithANewerDisk(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	// The last name is that of a second disk, which is of no known format either.
	saved := w.push(files{"disk": guestDisk(mib), "saved": noise(999), "scratch": noise(2 * page)})
	for name, change := range map[string]func(disk *os.File) error{
		"punched": func(disk *os.File) error {
			return unix.Fallocate(int(disk.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, page, page)
		},
		"truncated": func(disk *os.File) error { return errors.Join(disk.Truncate(page), disk.Truncate(mib)) },
		"unmarked": func(disk *os.File) error {
			_, err := disk.WriteAt([]byte{0, 0}, 510)
			return err
		},
		"mapped": func(disk *os.File) error {
			pages, err := unix.Mmap(int(disk.Fd()), 0, mib, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			w.check(err)
			t.Cleanup(func() { w.check(unix.Munmap(pages)) })
			pages[page]++
			return nil
		},
		"second": func(*os.File) error { return os.WriteFile(h.Path("second", "scratch"), noise(2*page), 0o600) },
	} {
		h.open(name, saved)
		disk, err := os.OpenFile(h.Path(name, "disk"), os.O_RDWR, 0)
		w.check(err)
		defer disk.Close()
		w.check(change(disk))
		if err := h.beginCheckpoint(name).await(); err == nil || !strings.Contains(err.Error(), "older than its disks; remove saved") {
			t.Errorf("the checkpoint of %s got %v", name, err)
		}
	}
}

func TestAWriteDuringACheckpointDoesNotPairAnUnknownStateWithANewerDisk(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--fill-rate", "0")
	content := files{"disk": guestDisk(16 * mib), "saved": noise(16*mib + 999)}
	h.open("vm", w.push(content))
	w.refusing.Store(true)
	checkpoint := h.beginCheckpoint("vm")
	w.eventually("the check waits for the store", func() bool { return w.refused.Load() > 0 })
	w.writeAt(h.Path("vm", "disk"), make([]byte, 2*mib), noise(mib), mib)
	w.refusing.Store(false)
	if err := checkpoint.await(); err == nil {
		w.wantSnapshot(string(checkpoint.data), content)
	} else if !strings.Contains(err.Error(), "older than its disks") {
		t.Errorf("the checkpoint got %v", err)
	}
}

func TestAnUnknownFileMayChangeBesideAnUnchangedDisk(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"disk": guestDisk(mib)}
	h.open("vm", w.push(content))
	for range 2 {
		content["work"] = noise(999)
		w.check(os.WriteFile(h.Path("vm", "work"), content["work"], 0o600))
		w.wantSnapshot(h.checkpoint("vm"), content)
	}
}

func TestTheAdviceAfterARebootNeitherDropsNorOutdatesASavedVM(t *testing.T) {
	stream := append([]byte("QEVM\x00\x00\x00\x03"), noise(999)...)
	for name, content := range map[string]files{
		"no memory file": {"disk": guestDisk(4 * page), "saved": stream},
		"a memory file":  {"disk": guestDisk(4 * page), "saved": stream, "memory": make([]byte, mib)},
		"encrypted":      {"disk": guestDisk(mib), "saved": noise(999)},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			h := w.newHost()
			h.boot(recoveredCard)
			h.open("vm", w.push(content))
			h.writeAndCrash(content)
			advice := strings.Fields(strings.Split(h.listed("vm").Error, "`")[1])
			h.wantRefusal(2, "in its file saved", advice[2:]...)
			w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), content)
		})
	}
}
