package volumefs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// UnknownWriter is the MemoryWriter of a volume whose memory file may be no VM's memory.
const UnknownWriter = "unknown"

// MemoryWriter says whose memory a volume's next checkpoint would have. It is "" at first, and
// UnknownWriter after any write to the memory diff, until a capture calls SetMemoryWriter. A capture
// may save only the pages that its VM has changed if nobody else has written since the last one.
func (fs *FS) MemoryWriter(v *volume.Volume) string { return fs.o.Notes.get(memoryWriterKey(v)) }

// SetMemoryWriter records a volume's MemoryWriter, also for later servers.
func (fs *FS) SetMemoryWriter(v *volume.Volume, writer string) error {
	return fs.o.Notes.replace(memoryWriterKey(v), writer)
}

// captureKey is the key of the note that NoteCapture makes.
func captureKey(v *volume.Volume) string { return fmt.Sprint(v.ID(), ".capture") }

// NoteCapture must be called before a capture changes a volume's memory or state. It changes them in several
// steps, so if it fails they are of different moments.
func (fs *FS) NoteCapture(v *volume.Volume) error { return fs.o.Notes.replace(captureKey(v), "begun") }

// HasHadCapture reports whether NoteCapture was called since the volume's state was last removed.
func (fs *FS) HasHadCapture(v *volume.Volume) bool { return fs.o.Notes.get(captureKey(v)) != "" }

// ErrOtherWriter refuses a capture whose memory may have bytes that its VM never had.
var ErrOtherWriter = errors.New("another process wrote to the volume's memory diff while its VM was being saved; stop that process, and try again")

// diffWriters has the first two processes that have written to a memory diff during a Watch.
type diffWriters struct {
	mu         sync.Mutex
	pids       []int
	lastThread uint32

	// written has the ranges that they have written, after ExpectAllMemory.
	written atomic.Pointer[spanSet]
	// wantedSize is the last size that the diff was refused, or 0.
	wantedSize atomic.Int64
	// saving is set while a Firecracker writes a snapshot at the agent's request.
	saving atomic.Bool
}

func (s *diffWriters) add(thread uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.pids) > 1 || len(s.pids) == 1 && thread == s.lastThread {
		return
	}
	s.lastThread = thread
	if pid := processOf(thread); !slices.Contains(s.pids, pid) {
		s.pids = append(s.pids, pid)
	}
}

// noteDiffWrite records that a thread writes to a volume's memory diff.
func (fs *FS) noteDiffWrite(d *directory, thread uint32) error {
	if writers := d.diffWriters.Load(); writers != nil {
		writers.add(thread)
	}
	return fs.SetMemoryWriter(d.volume, UnknownWriter)
}

// ExpectWriter counts a process among those that write to the memory diff, even if it turns out to write nothing.
func (w *Watch) ExpectWriter(pid int) { w.writers.add(uint32(pid)) }

// ClaimMemory is SetMemoryWriter for a VMM that has written the memory diff itself. It fails with
// ErrOtherWriter if more than one process has written there since the Watch began.
func (w *Watch) ClaimMemory(writer string) error {
	w.writers.mu.Lock()
	defer w.writers.mu.Unlock()
	if len(w.writers.pids) > 1 {
		return ErrOtherWriter
	}
	_ = w.fs.SetMemoryWriter(w.directory.volume, writer) // if it fails, the next capture takes all pages
	return nil
}

// noteDiffRange records that a range of a volume's memory diff has been written.
func (d *directory) noteDiffRange(written span) {
	writers := d.diffWriters.Load()
	if writers == nil {
		return
	}
	if ranges := writers.written.Load(); ranges != nil {
		ranges.add(written)
	}
}

// SetSaving says whether a Firecracker is writing a snapshot at the agent's request.
func (w *Watch) SetSaving(saving bool) { w.writers.saving.Store(saving) }

// isSavedBy reports whether a thread may be a Firecracker's that saves its VM. The agent cannot see into every jail.
func (d *directory) isSavedBy(thread uint32) bool {
	if writers := d.diffWriters.Load(); writers != nil && writers.saving.Load() {
		return true
	}
	return isFirecracker(processOf(thread))
}

// ExpectAllMemory says that a VMM is about to write all the memory that its VM has.
func (w *Watch) ExpectAllMemory() { w.writers.written.Store(&spanSet{}) }

// ZeroUnwrittenMemory zeroes what nobody has written of the memory diff since ExpectAllMemory.
func (w *Watch) ZeroUnwrittenMemory(ctx context.Context) error {
	v := w.directory.volume
	memory := v.File(v.Mapped().Name())
	if memory == nil {
		return volume.ErrClosed
	}
	for _, gap := range w.writers.written.Swap(nil).missing(span{0, memory.Size()}) {
		if err := memory.PunchHole(ctx, gap.start, gap.end-gap.start); err != nil {
			return err
		}
		for data := range v.Mapped().Data(gap.start) {
			w.hasZeroedMappedBytes = w.hasZeroedMappedBytes || data.Offset < gap.end
			break
		}
	}
	return nil
}

// HasZeroedMappedBytes reports whether ZeroUnwrittenMemory has zeroed a range in which the mapped file has other bytes.
func (w *Watch) HasZeroedMappedBytes() bool { return w.hasZeroedMappedBytes }

// WantedMemory returns the size to which a process has tried to change the memory diff during the Watch, or 0.
func (w *Watch) WantedMemory() int64 { return w.writers.wantedSize.Load() }
