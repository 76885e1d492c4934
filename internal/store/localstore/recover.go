package localstore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
)

// cacheFile returns the path of the file that names the page cache (see disk.cache) in which all
// the log's records have been applied to the files.
func (f *files) cacheFile() string { return filepath.Dir(f.bucket) + "/.log/cache" }

// distrustCache makes the next start replay the log.
func (f *files) distrustCache() { _ = os.Remove(f.cacheFile()) }

// recover replays the log if unsynced writes to the files may have been lost. If only the process
// was killed, none were, and any changes that somebody has since made by hand are kept.
func (f *files) recover() error {
	cache := f.disk.cache()
	if last, _ := os.ReadFile(f.cacheFile()); cache != "" && string(last) == cache {
		return f.retireIfDamaged()
	}
	if err := f.checkDamage(); err != nil {
		return err
	}
	if err := f.restoreObjects(); err != nil {
		return fmt.Errorf("restore objects from %s: %w", f.log.dir, err)
	}
	_ = os.WriteFile(f.cacheFile(), []byte(cache), 0o600) // if this fails, the next start replays too
	return nil
}

// retireIfDamaged makes the files durable without a damaged log, while they still have all its records.
func (f *files) retireIfDamaged() error {
	if !slices.ContainsFunc(f.log.list(), func(s *segment) bool { return s.damaged }) {
		return nil
	}
	slog.Warn("The disk has damaged the log; nothing is lost, but check the disk", "directory", f.log.dir)
	// The keys of a damaged frame are not known, so they cannot be synced one by one.
	if err := f.disk.syncAll(); err != nil {
		return err
	}
	return f.checkpointAll()
}

// checkDamage returns an error if the disk has damaged a frame. Nobody can say which objects that had,
// so an operator must accept the loss, which they do for one segment at a time.
func (f *files) checkDamage() error {
	for _, s := range f.log.list() {
		if !s.damaged {
			continue
		}
		if _, err := os.Stat(s.acceptedPath()); err != nil {
			return fmt.Errorf("the disk has damaged %s, so a few confirmed objects may be lost or out of date; check the disk, and put back a good copy "+
				"if there is one; or else create the empty file %s to start with all that is intact, and then run tidemark fsck", s.path, s.acceptedPath())
		}
	}
	return nil
}

func (s *segment) acceptedPath() string { return s.path + ".accept-loss" }

// restoreObjects replays the log, and leaves the files durable without it.
func (f *files) restoreObjects() error {
	// The replay begins by removing files. If it is cut short, the next start must repeat it, whichever
	// cache that start has.
	if err := os.Remove(f.cacheFile()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	segments := f.log.list()
	for _, s := range segments {
		if err := s.rewriteLastFrame(f.disk); err != nil {
			return err
		}
	}
	if err := f.replay(); err != nil {
		return err
	}
	if err := f.checkpointAll(); err != nil {
		return err
	}
	for _, s := range segments {
		_ = os.Remove(s.acceptedPath()) // few have one, and it means nothing without its segment
	}
	return nil
}

// replay does what each key's last record says. It can be repeated, since the records stay.
func (f *files) replay() error {
	type record struct {
		number int
		kind   kind
	}
	last := map[string]record{}
	err := f.log.scan(func(number int, k kind, key string, _ []byte) error {
		last[key] = record{number, k}
		return nil
	})
	if err != nil {
		return err
	}
	// First remove the files of these keys. They may be torn, and one may sit where a directory
	// belongs.
	var removals errgroup.Group
	removals.SetLimit(parallelSyncs)
	for key, r := range last {
		if r.kind != synced {
			removals.Go(func() error { return f.unlink(key) })
		}
	}
	if err := removals.Wait(); err != nil {
		return err
	}
	return f.log.scan(func(number int, _ kind, key string, data []byte) error {
		if last[key] != (record{number, stored}) {
			return nil
		}
		return f.stage(writing(data, sha256.Sum256(data)), func(staged *os.File) error {
			err := f.name(staged.Name(), key, true)
			if noFile(err) { // most likely its PUT failed too
				slog.Warn("A logged object cannot have its name", "error", err)
				return nil
			}
			return err
		})
	})
}
