package kvfile

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"syscall"
)

// identityKey is the key of the entry that has the file's ID, and the location for which that ID is
// valid.
const identityKey = "@identity"

// ID returns a name that stays the same for as long as this is the same file in the same boot of
// the same machine. Only then does holding the lock prove that earlier writers are dead. A copy of
// the file gets a new ID. So does the file after a reboot, because a reboot cannot be told apart
// from the boot of a cloned disk.
func (l *File) ID() string { return l.id }

// BootID names this boot of the machine. It is empty if the system has no such name.
func BootID() string {
	text, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(text))
}

// placeOf names a file within this boot of this machine.
func placeOf(file *os.File) (string, error) {
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	stat := info.Sys().(*syscall.Stat_t)
	sum := sha256.Sum256(fmt.Appendf(nil, "%s/%d/%d", BootID(), stat.Dev, stat.Ino))
	return hex.EncodeToString(sum[:12]), nil
}

// identify takes the ID out of the loaded entries, or writes a new one.
func (l *File) identify() error {
	id, recorded, _ := strings.Cut(string(l.entries[identityKey]), " ")
	delete(l.entries, identityKey)
	place, err := placeOf(l.file)
	if err != nil {
		return err
	}
	if place == recorded {
		l.id = id
		return nil
	}
	l.id = rand.Text()
	line, err := l.identityLine(l.file)
	if err != nil {
		return err
	}
	if _, err := l.file.Write(line); err != nil {
		l.suspect = true // the next Sync will rewrite the file, or report why it cannot
	}
	return nil
}

func (l *File) identityLine(file *os.File) ([]byte, error) {
	place, err := placeOf(file)
	return appendLine(nil, identityKey, []byte(l.id+" "+place)), err
}
