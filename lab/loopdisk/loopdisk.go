// Package loopdisk gives tests an ext4 file system on a loop device. The
// device's image file has what the kernel has written to the disk, and nothing that is only
// in the page cache. So a copy of that file is the disk as a power cut would leave it.
//
// It needs root and e2fsprogs.
package loopdisk

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

// Create makes a file system of a size such as "4G" in a temporary file, and returns the
// path of that image. The options are passed to mkfs.ext4.
func Create(t testing.TB, size string, options ...string) string {
	t.Helper()
	image := filepath.Join(t.TempDir(), "disk")
	run(t, "mkfs.ext4", slices.Concat([]string{"-q"}, options, []string{image, size})...)
	return image
}

// Mount mounts an image on a directory. The caller unmounts it.
func Mount(t testing.TB, image, dir string) {
	t.Helper()
	run(t, "mount", "-o", "loop", image, dir)
}

// Copy returns the path of a new image, which has what a power cut would now leave of this one.
func Copy(t testing.TB, image string) string {
	t.Helper()
	copied := filepath.Join(t.TempDir(), "disk")
	run(t, "cp", "--sparse=always", image, copied)
	return copied
}

// Repair runs e2fsck on an image that is not mounted, as a boot after a power cut would.
func Repair(t testing.TB, image string) {
	t.Helper()
	check := exec.Command("e2fsck", "-fy", image)
	output, err := check.CombinedOutput()
	t.Logf("e2fsck on %s:\n%s", image, output)
	const repaired = 1
	if err != nil && check.ProcessState.ExitCode() != repaired {
		t.Fatalf("e2fsck: %v", err)
	}
}

func run(t testing.TB, program string, args ...string) {
	t.Helper()
	output, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", program, args, err, output)
	}
}
