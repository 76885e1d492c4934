package files

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/waits"
)

// awaitTurn locks a directory against other restores.
func awaitTurn(ctx context.Context, dir string) (*os.File, error) {
	wait := waits.For("the lock of the directory")
	defer wait.End()
	for {
		lock, err := dirs.Lock(dir, "another restore, or another program that has locked it")
		if !errors.Is(err, syscall.EWOULDBLOCK) {
			return lock, err
		}
		wait.Failed(err)
		select {
		case <-ctx.Done():
			return nil, errors.Join(ctx.Err(), err)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// A replacement gives a staged file its name, in a way that can be undone.
type replacement struct {
	staged, path string
	old          string // another name for the file that was at path, if there was one
	changed      bool   // path no longer has what it had
	placed       bool   // path has the staged file
}

// replaceAll makes all of some replacements in a directory, durably, or none of them.
func replaceAll(dir string, replacements []*replacement) error {
	for _, step := range replacementSteps(dir, replacements) {
		if err := step(); err != nil {
			return errors.Join(err, undoAll(dir, replacements))
		}
	}
	for _, r := range replacements {
		r.dropOld()
	}
	return nil
}

// replacementSteps takes all the old files away before it places any new one. No system call
// replaces several files at once, so a kill or a power cut can come between two steps. Files are
// then missing, which stops a VM from starting, whereas old memory beside a new disk would corrupt it.
func replacementSteps(dir string, replacements []*replacement) (steps []func() error) {
	sync := func() error { return dirs.Sync(dir) }
	if len(replacements) == 1 {
		return []func() error{replacements[0].linkOld, replacements[0].place, sync}
	}
	for _, r := range replacements {
		steps = append(steps, r.moveOld)
	}
	steps = append(steps, sync)
	for _, r := range replacements {
		steps = append(steps, r.place)
	}
	return append(steps, sync)
}

// undoAll likewise takes all the new files away before it puts any old one back.
func undoAll(dir string, replacements []*replacement) (err error) {
	for _, r := range replacements {
		if r.placed {
			err = errors.Join(err, os.Remove(r.path))
		}
	}
	err = errors.Join(err, dirs.Sync(dir))
	for _, r := range replacements {
		err = errors.Join(err, r.putOldBack())
	}
	return errors.Join(err, dirs.Sync(dir))
}

func checkReplaceable(path string) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s would be replaced, and is not a regular file", path)
	}
	return nil
}

// linkOld leaves the old file at its path too. Not every file system or owner allows that.
func (r *replacement) linkOld() error {
	if r.keepOld(os.Link) == nil {
		return nil
	}
	return r.moveOld()
}

func (r *replacement) moveOld() error {
	err := r.keepOld(os.Rename)
	r.changed = r.old != ""
	return err
}

func (r *replacement) keepOld(rename func(from, to string) error) error {
	if err := checkReplaceable(r.path); err != nil {
		return err
	}
	old := r.staged + ".old"
	err := rename(r.path, old)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("%s cannot be replaced: %w", r.path, err)
	}
	r.old = old
	return nil
}

func (r *replacement) place() error {
	if err := os.Rename(r.staged, r.path); err != nil {
		return err
	}
	r.changed = true
	r.placed = true
	return nil
}

func (r *replacement) dropOld() {
	if r.old != "" {
		_ = os.Remove(r.old) // at worst it stays, as it would after a kill
	}
}

func (r *replacement) putOldBack() error {
	if !r.changed || r.old == "" {
		r.dropOld()
		return nil
	}
	if err := os.Rename(r.old, r.path); err != nil {
		return fmt.Errorf("the earlier %s could not be put back, and is now %s: %w", r.path, r.old, err)
	}
	return nil
}
