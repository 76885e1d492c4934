package keyring

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/textfile"
)

// noMaster stands in for the master key of a cluster that has none. Everybody knows it, so what it
// wraps is not protected.
var noMaster Key

// masterPrefix begins each key's line in a file, so that secret scanners can find one.
const masterPrefix = "tidemark-master-key"

// masterLine returns a key's line in the file. It includes the key's fingerprint, which tells an
// operator which key is which, and distinguishes a key that was copied wrongly from one that
// belongs to another cluster.
func masterLine(key Key) string {
	return fmt.Sprintf("%s:%s:%x", masterPrefix, key.fingerprint(), key[:])
}

// loadMasters reads a file of master keys, the oldest first. It has one key, or two
// during a rotation. An empty path gives noMaster.
func loadMasters(path string) ([]Key, error) {
	if path == "" {
		return []Key{noMaster}, nil
	}
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("master_key: %w", err)
	}
	return parseMasters(path, string(text))
}

func parseMasters(path, text string) ([]Key, error) {
	var keys []Key
	for i, line := range strings.Split(text, "\n") {
		line = strings.TrimSpace(line)
		if line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		var key Key
		secret, _ := hex.DecodeString(line[strings.LastIndexByte(line, ':')+1:]) // a bad key fails the comparison below
		copy(key[:], secret)
		if line != masterLine(key) || key == noMaster {
			return nil, fmt.Errorf("master_key: line %d of %s is damaged, or is not from tidemark keys add", i+1, path)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("master_key: %s has no key", path)
	}
	return keys, nil
}

// AddMaster appends a new master key to a file, which it makes if need be, and
// returns the key's fingerprint. It never removes a key.
func AddMaster(path string) (fingerprint string, err error) {
	if _, absent := os.Lstat(path); absent == nil { // Writing would replace a symbolic link, and leave its target without the key.
		path, err = filepath.EvalSymlinks(path)
		if err != nil {
			return "", fmt.Errorf("following the link to the master key's file: %w", err)
		}
	}
	unlock, err := lockBeside(path)
	if err != nil {
		return "", err
	}
	defer unlock()
	text, err := textfile.Read(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		text = []byte("# Tidemark's master key. Without it, no snapshot can be read. Keep a copy in a safe place.")
	case err != nil:
		return "", err
	default:
		if _, err := parseMasters(path, string(text)); err != nil {
			return "", err
		}
	}
	key := newKey()
	lines := strings.TrimRight(string(text), "\n") + "\n" + masterLine(key) + "\n"
	return key.fingerprint(), dirs.WriteFile(path, []byte(lines))
}

// masterName is how documents and errors name a master key.
func masterName(key Key) string {
	if key == noMaster {
		return "none"
	}
	return key.fingerprint()
}

// lockBeside waits until nobody else is replacing a file. The lock is on another file, which goes with it.
func lockBeside(path string) (unlock func(), _ error) {
	for {
		lock, err := os.OpenFile(path+".lock", os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		}
		err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX)
		locked, _ := lock.Stat()
		present, _ := os.Stat(lock.Name())
		if err == nil && os.SameFile(locked, present) {
			return func() {
				_ = os.Remove(lock.Name()) // One that stays does no harm.
				lock.Close()
			}, nil
		}
		lock.Close()
		if err != nil && err != syscall.EINTR {
			return nil, fmt.Errorf("locking %s: %w", lock.Name(), err)
		}
	}
}

// MastersIn returns the fingerprints of a file's master keys. One that cannot be read has only "none".
func MastersIn(file string) (names []string) {
	masters, err := loadMasters(file)
	if err != nil {
		masters = []Key{noMaster}
	}
	for _, master := range masters {
		names = append(names, masterName(master))
	}
	return names
}
