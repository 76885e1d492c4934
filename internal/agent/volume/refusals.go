package volume

import (
	"errors"
	"sync/atomic"
	"syscall"
)

// Refusals remembers that a volume has lacked room for a change, after which its VM may have stopped.
type Refusals struct {
	hasNew atomic.Bool
	writer atomic.Int64
}

// Take reports whether a change or a sync may have failed for lack of room since the last call.
func (r *Refusals) Take() bool { return r.hasNew.Swap(false) }

// Note makes the next Take return true.
func (r *Refusals) Note() { r.hasNew.Store(true) }

// NoteWriter says that a process's write has failed for lack of room. The pid is 0 if that process cannot be seen.
func (r *Refusals) NoteWriter(pid int) { r.writer.Store(int64(pid)) }

// Writer returns what NoteWriter was last told, or 0.
func (r *Refusals) Writer() (pid int) { return int(r.writer.Load()) }

// noteIf returns its argument.
func (r *Refusals) noteIf(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		r.Note()
	}
	return err
}
