package vmm

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestARememberedVersionBelongsToOneBinary(t *testing.T) {
	cache := t.TempDir()
	program := filepath.Join(t.TempDir(), "qemu")
	install := func(name string) {
		path, err := exec.LookPath(name)
		if err == nil {
			_ = os.Remove(program) // the first time, it does not exist
			err = os.Symlink(path, program)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	install("qemu-system-x86_64")
	want, _ := QEMUVersion(t.Context(), program)
	for range 2 {
		got, err := RememberedQEMUVersion(exec.Command(program), cache)
		if err != nil || got != want {
			t.Fatalf("got version %q and error %v, want %q", got, err, want)
		}
	}
	install("true")
	got, err := RememberedQEMUVersion(exec.Command(program), cache)
	if err == nil {
		t.Errorf("another program passed for QEMU %s", got)
	}
}
