package cli

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/kvfile"
)

// A VM knows its disk by an address, and must never get other bytes there. Its hold
// usually tells the next attach what those were. But a salvage can
// lose the hold, and the name may stand for another snapshot by then. So attach keeps a
// file that says what it serves at an address, until it knows that the VM is gone.

const servedSuffix = ".served"

// served is the content of such a file.
type served struct {
	Boot   string `json:"boot"` // no VM outlives its boot
	Target string `json:"target"`
	Head   string `json:"head"`
	Hold   string `json:"hold"`
	// Aliases are the other targets under which earlier runs have served the same head here.
	Aliases []string `json:"aliases,omitempty"`

	path string // empty if no VM can return to the address
	// resumed says that an earlier run has served the same here, to a VM that may still be running.
	resumed bool
}

// checkServed returns an error if a VM that may still be running was served different bytes for the
// same target at this address. Otherwise it returns the record to save once this run is listening.
func (a *attachment) checkServed(ctx context.Context, target, hold, head string) (served, error) {
	address, err := a.address()
	if err != nil || address == "" || isHold(target) {
		return served{}, err
	}
	dir, err := a.journalDir(ctx)
	if err != nil {
		return served{}, err
	}
	now := served{Boot: kvfile.BootID(), Target: target, Head: head, Hold: hold}
	now.path = servedPath(dir, address)
	earlier, err := readServed(now.path)
	if err != nil {
		return served{}, err
	}
	if earlier.Boot != now.Boot {
		return now, nil
	}
	targets := append(earlier.Aliases, earlier.Target)
	if earlier.Head == head {
		now.resumed = true
		now.Aliases = slices.DeleteFunc(targets, func(other string) bool { return other == target })
	} else if slices.Contains(targets, target) {
		return served{}, fmt.Errorf(
			"%w: %s was layer %s when it was last attached at %s; "+
				"if that VM still runs, attach that layer, and otherwise run tidemark release %s on this machine",
			api.NameMoved, target, earlier.Head, address, earlier.Hold)
	}
	return now, nil
}

func servedPath(dir, address string) string {
	return filepath.Join(dir, fmt.Sprintf("%x%s", sha256.Sum256([]byte(address)), servedSuffix))
}

// servedInThisBoot reports whether a VM that may still be running was served an earlier run's hold at the address.
func servedInThisBoot(dir, address string, earlier *client.Kept) bool {
	if earlier == nil {
		return false
	}
	s, _ := readServed(servedPath(dir, address)) // checkServed reports the error
	return s.Boot == kvfile.BootID() && s.Head == earlier.Hold.Head()
}

// readServed returns the zero value if there is no file.
func readServed(path string) (served, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return served{}, nil
	}
	if err != nil {
		return served{}, err
	}
	s := served{path: path}
	if err := json.Unmarshal(text, &s); err != nil {
		return served{}, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

func (s served) save() error {
	if s.path == "" {
		return nil
	}
	text, _ := json.Marshal(s) // this cannot fail for these field types
	return dirs.WriteFile(s.path, text)
}

// forget removes the file, once the VM at its address is gone.
func (s served) forget() {
	_ = os.Remove(s.path) // if it stays, a later attach is refused and says what to do
}

// forgetServed removes the files of the given holds. A user who releases a hold is taken to say
// that its VM is gone. After an error the files stay, which is safe.
func forgetServed(dir string, holds []string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"+servedSuffix))
	for _, path := range paths {
		s, err := readServed(path)
		if err == nil && slices.Contains(holds, s.Hold) {
			s.forget()
		}
	}
}
