package overlay

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/agent/witness"
	"github.com/tidemark/tidemark/internal/base/dirs"
)

const (
	// damageMark is a symbolic link whose target says why a directory is damaged.
	damageMark = "damaged"
	// inlineLink is the longest target that ext4 keeps in the link's inode, and so can store with no
	// free block.
	inlineLink = 59
)

// A directory is what an Overlay, its generations and their deltas share.
type directory struct {
	path    string
	witness witness.Dir
	fault   Fault
	budget  *budget

	marking sync.Once
	damaged atomic.Pointer[error]
}

// damage returns ErrDamaged, with its reason, if markDamaged has been called.
func (d *directory) damage() error {
	if err := d.damaged.Load(); err != nil {
		return *err
	}
	return nil
}

// markDamaged makes all later reads and changes fail, in this process and in the next. It returns
// their error, which has the first reason that was given.
func (d *directory) markDamaged(why error) error {
	d.marking.Do(func() {
		// The reason is not wrapped. A guest must not take the device's ENOSPC for a disk that it can empty.
		err := fmt.Errorf("%w: %v", ErrDamaged, why)
		d.damaged.Store(&err)
		for _, place := range d.placesOfMark() {
			writeDamageMark(place, why.Error())
		}
	})
	return d.damage()
}

// placesOfMark has the witness first, because the disk may refuse the mark, or lose it too.
func (d *directory) placesOfMark() []string {
	if d.witness.Path() == "" {
		return []string{d.path}
	}
	return []string{d.witness.Path(), d.path}
}

func writeDamageMark(dir, why string) {
	path := filepath.Join(dir, damageMark)
	if err := os.Symlink(why, path); err != nil {
		_ = os.Symlink(why[max(0, len(why)-inlineLink):], path) // there is nothing else to try
	}
	_ = dirs.Sync(dir) // so that OpenFlushed finds it too
}

// checkDamageMark returns an error unless a directory certainly has no mark of damage.
func checkDamageMark(dir string) error {
	why, err := os.Readlink(filepath.Join(dir, damageMark))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return errors.New(why)
}
