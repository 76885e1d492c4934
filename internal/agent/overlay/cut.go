package overlay

import (
	"errors"
	"io/fs"
)

// A truncation or a removal frees data to which the flush log may point, so it tells the log first. But it must
// also work on a disk that is too full for that. The data file's mode, which takes no room, then says that the
// file is short on purpose. Without such a mode, OpenFlushed takes a short file for damage.
const (
	plainMode     fs.FileMode = 0o600
	truncatedMode fs.FileMode = 0o700
	removedMode   fs.FileMode = 0o710
)

// cut tells the log that a delta's file has been truncated or removed. It returns false if the log may
// still point to data beyond the new end. It needs the log's lock.
func (l *flushLog) cut(d *delta) (isTold bool) {
	if !l.isKnown {
		return !l.exists
	}
	if d.logged == nil {
		return true
	}
	h := d.logged.cutTo(d.header.Size, d.header.Removed)
	if !h.equals(*d.logged) {
		d.logged = &h
		l.isKnown = l.append([]logEntry{d.entryWith(h)}) == nil
	}
	return l.isKnown
}

func (h header) cutTo(size int64, removes bool) header {
	return header{Size: min(h.Size, size), Inherits: min(h.Inherits, size), Removed: h.Removed || removes, Fragments: h.Fragments}
}

// markUnloggedCut must succeed before the data beyond the file's end is freed.
func (d *delta) markUnloggedCut() error {
	if !d.hasUnloggedCut.Load() {
		return nil
	}
	mode := truncatedMode
	if d.header.Removed {
		mode = removedMode
	}
	return errors.Join(d.data.Chmod(mode), d.syncData())
}

// forgetUnloggedCut is called once the log has the delta's header. It needs the log's lock.
func (d *delta) forgetUnloggedCut() {
	if hadCut := d.hasUnloggedCut.Swap(false); hadCut {
		_ = d.data.Chmod(plainMode) // a mode that stays only hides a later loss of the file's end
	}
}
