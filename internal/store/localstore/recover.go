package localstore

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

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
		return nil
	}
	if err := f.replay(); err != nil {
		return fmt.Errorf("restore objects from %s: %w", f.log.dir, err)
	}
	_ = os.WriteFile(f.cacheFile(), []byte(cache), 0o600) // if this fails, the next start replays too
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
