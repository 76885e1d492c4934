package files

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/tidemark/tidemark/internal/base/dirs"
)

// A replacement gives a staged file its name, in a way that can be undone.
type replacement struct {
	staged, path string
	old          string // a second name for the file that was at path, if there was one
	changed      bool   // path no longer has what it had
}

// replaceAll makes all of some replacements in a directory, durably, or none of them.
func replaceAll(dir string, replacements []*replacement) (err error) {
	defer func() {
		for _, r := range replacements {
			if err != nil && r.changed {
				err = errors.Join(err, r.undo())
			} else if r.old != "" {
				_ = os.Remove(r.old) // at worst it stays, as it would after a kill
			}
		}
		if err != nil {
			err = errors.Join(err, dirs.Sync(dir))
		}
	}()
	for _, r := range replacements {
		if err := r.apply(); err != nil {
			return err
		}
	}
	return dirs.Sync(dir)
}

func checkReplaceable(path string) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s would be replaced, and is not a regular file", path)
	}
	return nil
}

func (r *replacement) apply() error {
	if err := checkReplaceable(r.path); err != nil {
		return err
	}
	if err := r.keepOld(); err != nil {
		return fmt.Errorf("%s cannot be replaced: %w", r.path, err)
	}
	if err := os.Rename(r.staged, r.path); err != nil {
		return err
	}
	r.changed = true
	return nil
}

// keepOld prefers a hard link, with which the path always has a file. Not every file system or owner allows one.
func (r *replacement) keepOld() error {
	old := r.staged + ".old"
	err := os.Link(r.path, old)
	if err != nil {
		err = os.Rename(r.path, old)
		r.changed = err == nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		r.old = old
	}
	return err
}

func (r *replacement) undo() error {
	if r.old == "" {
		return os.Remove(r.path)
	}
	if err := os.Rename(r.old, r.path); err != nil {
		return fmt.Errorf("the earlier %s could not be put back, and is now %s: %w", r.path, r.old, err)
	}
	return nil
}
