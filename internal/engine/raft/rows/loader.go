package rows

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/engine"
)

const (
	loadedFileBytes = 32 << 20
	// Pebble decides on the level of a file. One that is written for the last level would hide its own deletions.
	anyLevel = 0
	// So many deletions in a row end their file. A table's oldest rows are deleted while its newest
	// are added, and a file with both would have to be compacted with all that lies between them.
	manyDeletions = 4096
)

// A loader makes one move. It writes sorted rows straight into Pebble's files, with no buffer or flush.
type loader struct {
	owner  *Rows
	dir    string
	before *coldRows // nil until there is something to write
	after  coldRows

	paths     []string
	file      *sstable.Writer // or nil
	last      []byte          // the last key in file
	deletions int             // how many end the file
}

func (r *Rows) newLoader(dir string, before *coldRows) *loader {
	l := &loader{owner: r, dir: dir, before: before}
	if before != nil {
		l.after = *before
	}
	return l
}

func (l *loader) add(op engine.Op, key, value []byte) error {
	if op == engine.Delete && bytes.Compare(key, l.after.highest[key[0]]) > 0 {
		return nil
	}
	if l.needsFile(op, key) {
		if err := l.beginFile(); err != nil {
			return err
		}
	}
	l.last = append(l.last[:0], key...)
	if op == engine.Delete {
		l.deletions++
		return l.file.Delete(key)
	}
	l.deletions = 0
	return l.file.Set(key, value)
}

func (l *loader) needsFile(op engine.Op, key []byte) bool {
	if l.file == nil || key[0] != l.last[0] {
		return true
	}
	endsDeletions := op == engine.Put && l.deletions >= manyDeletions
	return endsDeletions || l.file.Raw().EstimatedSize() >= loadedFileBytes
}

func (l *loader) beginFile() (err error) {
	if err := l.closeFile(); err != nil {
		return err
	}
	if l.before == nil {
		if l.before, err = l.owner.openColdRows(l.dir); err != nil {
			return err
		}
		l.after = *l.before
	}
	opts := l.owner.pebbleOptions()
	path := filepath.Join(l.dir, fmt.Sprintf("loading-%d.sst", len(l.paths)))
	f, err := opts.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: writeBackBytes})
	l.file = sstable.NewWriter(objstorageprovider.NewFileWritable(f), opts.MakeWriterOptions(anyLevel, l.after.disk.TableFormat()))
	l.paths = append(l.paths, path)
	return nil
}

// closeFile syncs the file that is being written, if there is one.
func (l *loader) closeFile() error {
	file := l.file
	l.file = nil
	if file == nil {
		return nil
	}
	if highest := &l.after.highest[l.last[0]]; l.last[0] != movesKey[0] && bytes.Compare(l.last, *highest) > 0 {
		*highest = bytes.Clone(l.last)
	}
	return file.Close()
}

// finish makes what was added a durable part of the cold rows, unless the caller has failed. It
// returns the cold rows even after an error, so that they can be closed, or nil if there are none.
func (l *loader) finish(index uint64, err error) (*coldRows, error) {
	if len(l.paths) == 0 {
		return l.before, err
	}
	l.after.moved = lastMove{l.after.moved.Count + 1, index}
	if err == nil {
		err = l.add(engine.Put, movesKey, be.AppendUint64(be.AppendUint64(nil, l.after.moved.Count), index))
	}
	if err = errors.Join(err, l.closeFile()); err != nil {
		return l.before, errors.Join(err, l.removeFiles())
	}
	if err := l.after.disk.Ingest(context.Background(), l.paths); err != nil {
		l.owner.opts.Breaker.Trip(err) // only opening the rows again shows whether the move was made
		return l.before, err
	}
	return &l.after, nil
}

func (l *loader) removeFiles() (failed error) {
	l.owner.opts.Breaker.Fence()
	for _, path := range l.paths {
		if err := dirs.Remove(path); !errors.Is(err, os.ErrNotExist) {
			failed = errors.Join(failed, err)
		}
	}
	return failed
}
