package loopdisk

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/testreport"
)

// Need skips a test on a machine that cannot mount a loop device.
func Need(t testing.TB) {
	t.Helper()
	if _, err := exec.LookPath("mkfs.ext4"); err != nil {
		testreport.CannotRun(t, "this test needs e2fsprogs: ", err)
	}
	dir := t.TempDir()
	output, err := exec.Command("mount", "-o", "loop", Create(t, "4M"), dir).CombinedOutput()
	if err != nil {
		testreport.CannotRun(t, "this test needs root and a loop device: ", err, ": ", string(output))
	}
	_ = unix.Unmount(dir, unix.MNT_DETACH)
}

// A Thin is an ext4 on a thinly provisioned device. Its metadata and journal always have room, and it
// can lose data as a real disk does.
type Thin struct {
	t    testing.TB
	dir  string
	pool string // a small tmpfs, which has the device's image
}

const poolBytes = 64 << 20

// MountThin mounts a new Thin on a directory until the test ends.
func MountThin(t testing.TB, dir string) Thin {
	t.Helper()
	Need(t)
	d := Thin{t: t, dir: dir, pool: t.TempDir()}
	run(t, "mount", "-t", "tmpfs", "-o", "size=64m", "none", d.pool)
	t.Cleanup(func() { _ = unix.Unmount(d.pool, unix.MNT_DETACH) })
	image := filepath.Join(d.pool, "image")
	run(t, "mkfs.ext4", "-q", "-b", "4096", "-N", "1024", "-J", "size=4", "-E", "packed_meta_blocks=1,lazy_itable_init=0", image, "512M")
	run(t, "fallocate", "-l", "8M", image)
	// With dioread_lock, ext4 reads a new block that it could not write as zeros, as XFS does by default.
	run(t, "mount", "-o", "loop,dioread_lock", image, dir)
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	return d
}

// Lose makes the device refuse the blocks that write adds to the files which match a pattern. The
// kernel then evicts their pages, which it takes for clean. It tells each open descriptor once.
// The write must have at least 4 MiB, since nearly that much may fit beside the metadata.
func (d Thin) Lose(pattern string, write func()) {
	d.t.Helper()
	run(d.t, "sync", "--file-system", d.dir) // nothing else may be refused
	ballast := filepath.Join(d.pool, "ballast")
	if err := os.WriteFile(ballast, make([]byte, poolBytes), 0o600); !errors.Is(err, unix.ENOSPC) {
		d.t.Fatalf("the device's pool did not fill: %v", err)
	}
	defer os.Remove(ballast)
	write()
	paths, _ := filepath.Glob(pattern)
	refused := false
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			d.t.Fatal(err)
		}
		err = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		refused = refused || err != nil
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		file.Close()
	}
	if !refused {
		d.t.Fatal("the device refused no write")
	}
}
