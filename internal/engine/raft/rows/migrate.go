package rows

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/engine"
)

// migrate converts the rows of formats up to 10, for which currentDir was one Pebble database. It
// takes the same steps as a rebuild, so a crash leaves either those rows or the new ones.
func (r *Rows) migrate() error {
	files, err := os.ReadDir(r.path(currentDir))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if !slices.ContainsFunc(files, marksDatabase) {
		return nil
	}
	old, err := r.openOld()
	if err != nil {
		return err
	}
	copied, err := r.copyOld(old)
	if err := errors.Join(err, old.Close()); err != nil || !copied {
		return errors.Join(err, r.remove(partialDir))
	}
	if err := r.rename(partialDir, wholeDir); err != nil {
		return err
	}
	return r.finishInstall()
}

func marksDatabase(f os.DirEntry) bool { return strings.HasPrefix(f.Name(), "marker.manifest.") }

func (r *Rows) openOld() (*pebble.DB, error) {
	opts := r.pebbleOptions()
	opts.ReadOnly = true
	return pebble.Open(r.path(currentDir), opts)
}

// AreEarlier reports whether a replica's directory has rows that Open would convert.
func AreEarlier(dir string) bool {
	files, _ := os.ReadDir(filepath.Join(dir, currentDir)) // Open reports any error
	return slices.ContainsFunc(files, marksDatabase)
}

// ReadEarlier returns one of such rows, or nil, and the log index that they are at. It changes nothing.
func ReadEarlier(opts Options, key []byte) (value []byte, applied uint64, err error) {
	old, err := newRows(opts).openOld()
	if err != nil {
		return nil, 0, err
	}
	state, stateErr := getOld(old, stateKey)
	value, err = getOld(old, key)
	at, _ := parseState(state)
	return value, at.Index, errors.Join(stateErr, err, old.Close())
}

// getOld returns nil if there is no such row.
func getOld(old *pebble.DB, key []byte) ([]byte, error) {
	value, closer, err := old.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	value = slices.Clone(value)
	return value, closer.Close()
}

// copyOld fills partialDir, unless a checkpoint has later rows. An earlier version that is started
// again does not see the checkpoint, and makes an empty database beside it.
func (r *Rows) copyOld(old *pebble.DB) (copied bool, err error) {
	rows, err := old.NewIter(nil)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	var state summary
	if rows.SeekGE(stateKey) {
		state.noteState(rows.Key(), rows.Value())
	}
	if err := rows.Error(); err != nil {
		return false, err
	}
	file, err := openCheckpoint(r.path(currentDir, checkpointFile))
	if err == nil {
		defer file.close()
		if file.summary.Index >= state.Index {
			return false, nil
		}
	} else if !errors.Is(err, os.ErrNotExist) {
		return false, err
	}
	size := sizeOfDir(r.path(currentDir))
	if err := r.opts.Room.Disk(size); err != nil {
		return false, err
	}
	r.opts.Log.Info("converting the replica's rows to a checkpoint", "mib", size>>20)
	_, err = r.build(partialDir, func(b *builder) error {
		for rows.First(); rows.Valid(); rows.Next() {
			value, err := rows.ValueAndErr()
			if err == nil {
				err = b.addSorted(engine.Put, rows.Key(), value)
			}
			if err != nil {
				return err
			}
		}
		return rows.Error()
	})
	return true, err
}
