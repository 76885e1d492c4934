package vmm

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm/tracktest"
)

// A process does not list the mount of a disk that it has opened before a chroot, or that has been unmounted since.
func TestADiskOnAnUnlistedMountMayBeReadDirectly(t *testing.T) {
	tracktest.Need(t)
	dir := t.TempDir()
	must(t, unix.Mount("tmpfs", dir, "tmpfs", 0, ""))
	disk, diskErr := os.Create(filepath.Join(dir, "disk"))
	log, logErr := os.OpenFile(filepath.Join(dir, "log"), os.O_WRONLY|os.O_CREATE, 0o600)
	must(t, unix.Unmount(dir, unix.MNT_DETACH))
	must(t, diskErr)
	defer disk.Close()
	must(t, logErr)
	defer log.Close()
	var stat unix.Stat_t
	must(t, unix.Fstat(int(disk.Fd()), &stat))

	withDisk := startHolding(t, disk)
	if !MayReadDirectly(withDisk, Files{}) {
		t.Error("a disk on an unknown file system counts as buffered")
	}
	inherited := MayReadDirectly(startHolding(t, nil), Files{}) // whoever runs the test may pass files on
	if MayReadDirectly(withDisk, Files{Device: stat.Dev}) != inherited {
		t.Error("a disk of the volume counts as direct")
	}
	if MayReadDirectly(startHolding(t, log), Files{}) != inherited {
		t.Error("a file that cannot be read counts as direct")
	}
}

// startHolding returns the ID of an idle process that has a file open.
func startHolding(t *testing.T, file *os.File) int {
	cmd := exec.Command("cat")
	cmd.ExtraFiles = []*os.File{file}
	in, err := cmd.StdinPipe()
	must(t, err)
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	t.Cleanup(func() {
		in.Close()
		must(t, cmd.Wait())
	})
	// Once it answers, it has closed the files that it needs only to start.
	_, err = in.Write([]byte{0})
	must(t, err)
	_, err = out.Read(make([]byte, 1))
	must(t, err)
	return cmd.Process.Pid
}
