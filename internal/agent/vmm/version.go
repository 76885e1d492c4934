package vmm

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
)

// RememberedQEMUVersion is QEMUVersion for a command with no arguments. It asks each program only once, and keeps
// the answer in a file beneath dir, unless that is empty. Asking takes a quarter as long as the whole resume of a small VM.
func RememberedQEMUVersion(qemu *exec.Cmd, dir string) (string, error) {
	identity := identifyBinary(qemu.Path)
	if dir == "" || identity == "" {
		return askVersion(qemu)
	}
	path := filepath.Join(dir, "tidemark", "qemu-version")
	note, _ := os.ReadFile(path) // without it, the program is asked
	version, found := strings.CutSuffix(string(note), identity)
	if found {
		return version, nil
	}
	version, err := askVersion(qemu)
	if err == nil {
		// The identity comes last, so a note that is only half written matches no program.
		_ = os.MkdirAll(filepath.Dir(path), 0o700)
		_ = os.WriteFile(path, []byte(version+identity), 0o600)
	}
	return version, err
}

// identifyBinary returns a string that changes whenever the program is replaced. It is empty for a
// script, which may run another QEMU each time.
func identifyBinary(program string) string {
	file, err := os.Open(program)
	if err != nil {
		return ""
	}
	defer file.Close()
	magic, _ := io.ReadAll(io.LimitReader(file, 4))
	info, err := file.Stat()
	if err != nil || string(magic) != "\x7fELF" {
		return ""
	}
	stat := info.Sys().(*syscall.Stat_t)
	return fmt.Sprintf(" device %d inode %d size %d changed %d\n", stat.Dev, stat.Ino, stat.Size, stat.Ctim.Nano())
}
