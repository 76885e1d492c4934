package rows

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark/tidemark/internal/engine"
)

const (
	loadedFileBytes = 32 << 20
	// Writing back every so many bytes keeps the final sync of a whole file from delaying the logs'
	// syncs.
	loadedSyncBytes = 512 << 10
	lastLevel       = 6
)

// A loader writes sorted rows straight into the files of an empty database's
// last level, with no buffer, flush or compaction.
type loader struct {
	db   *pebble.DB
	opts *pebble.Options
	dir  string

	paths []string
	file  *sstable.Writer // or nil
	table byte            // of the rows in file
}

func (l *loader) add(_ engine.Op, key, value []byte) error {
	if l.file == nil || key[0] != l.table || l.file.Raw().EstimatedSize() >= loadedFileBytes {
		if err := l.closeFile(); err != nil {
			return err
		}
		path := filepath.Join(l.dir, fmt.Sprintf("loading-%d.sst", len(l.paths)))
		f, err := l.opts.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: loadedSyncBytes})
		l.file = sstable.NewWriter(objstorageprovider.NewFileWritable(f), l.opts.MakeWriterOptions(lastLevel, l.db.TableFormat()))
		l.paths = append(l.paths, path)
		l.table = key[0]
	}
	return l.file.Set(key, value)
}

// closeFile syncs the file that is being written, if there is one.
func (l *loader) closeFile() error {
	file := l.file
	l.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}

// load takes pages until next returns io.EOF. All is durable when it succeeds.
func (l *loader) load(next func() ([]byte, error)) error {
	for {
		page, err := next()
		if err == io.EOF {
			break
		} else if err == nil {
			err = engine.BatchOf(page).Each(l.add)
		}
		if err != nil {
			return errors.Join(err, l.closeFile())
		}
	}
	return l.finish()
}

// finish makes the rows that were added a durable part of the database.
func (l *loader) finish() error {
	if err := l.closeFile(); err != nil || len(l.paths) == 0 {
		return err
	}
	return l.db.Ingest(context.Background(), l.paths)
}
