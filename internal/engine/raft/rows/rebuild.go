package rows

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/engine"
)

// A rebuild fills partialDir, and takes effect when that is renamed to
// wholeDir. After a crash, the first is dropped and the second is used.
const (
	currentDir = "rows"
	partialDir = "rows.partial"
	wholeDir   = "rows.whole"
)

const pageBytes = 256 << 10

// Export sends all rows as they are now, in pages. It reads rows and not
// files, so that damage is found here instead of being copied.
func (r *Rows) Export(send func(page []byte) error) error {
	view, err := r.View()
	if err != nil {
		return err
	}
	defer view.Close()
	var from []byte
	for more := true; more; more = from != nil {
		var page *engine.Batch
		if page, from, err = view.page(from); err != nil {
			return err
		}
		if err := send(page.Bytes()); err != nil {
			return err
		}
	}
	return nil
}

// Size returns about how much disk a copy of the rows takes.
func (r *Rows) Size() uint64 { return r.CheckpointSize() + sizeOfDir(r.path(currentDir, coldDir)) }

func sizeOfDir(dir string) (size uint64) {
	files, _ := os.ReadDir(dir) // whoever reads the files will report any error that matters
	for _, file := range files {
		info, err := file.Info()
		if err == nil { // an error means that a compaction has just removed the file
			size += uint64(info.Size())
		}
	}
	return size
}

// Install reads the pages of an Export until next returns io.EOF. When it
// succeeds, the rows on disk are at least as new as those.
func (r *Rows) Install(next func() (page []byte, err error)) error {
	if !r.rebuilding.TryLock() {
		return errors.New("another rebuild is under way")
	}
	defer r.rebuilding.Unlock()
	if err := r.stopped(); err != nil {
		return err
	}
	applied, err := r.fill(next)
	if err == nil {
		err = r.swap(applied)
	}
	if err := errors.Join(err, r.remove(partialDir)); err != nil || r.Durable() >= applied {
		return err
	}
	return r.Flush()
}

func (r *Rows) fill(next func() ([]byte, error)) (applied uint64, err error) {
	return r.build(partialDir, func(b *builder) error {
		for {
			page, err := next()
			if err == io.EOF {
				return nil
			} else if err == nil {
				err = engine.BatchOf(page).Each(b.addSorted)
			}
			if err != nil {
				return err
			}
		}
	})
}

// swap puts the new rows in place, unless the old have overtaken them.
func (r *Rows) swap(applied uint64) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	if applied <= r.Applied() {
		return nil
	}
	err := r.current.Load().close()
	if err == nil {
		err = r.rename(partialDir, wholeDir)
	}
	if err == nil {
		err = r.finishInstall()
	}
	if err == nil {
		err = r.open()
	}
	if err != nil {
		r.opts.Breaker.Trip(err)
	}
	return err
}

func (r *Rows) finishInstall() error {
	if _, err := os.Stat(r.path(wholeDir)); errors.Is(err, os.ErrNotExist) {
		return r.remove(partialDir)
	} else if err != nil {
		return err
	}
	if err := r.remove(currentDir); err != nil {
		return err
	}
	return r.rename(wholeDir, currentDir)
}

func (r *Rows) remove(names ...string) error {
	r.opts.Breaker.Fence()
	return dirs.RemoveAll(context.Background(), r.path(names...))
}

func (r *Rows) rename(from, to string) error {
	r.opts.Breaker.Fence()
	if err := os.Rename(r.path(from), r.path(to)); err != nil {
		return err
	}
	return dirs.Sync(r.opts.Dir)
}
