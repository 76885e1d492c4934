package volumefs

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// More than one process that passes for a Firecracker may open a volume's files: a tool, a second load that will
// fail, or any number of VMs that share a read-only drive. None of them may hide the one that runs the volume's VM.

// firecrackerKey is the key of a note that says that a Firecracker has opened a file of a volume. It has a line
// for each that was running when it was written, oldest first. Of those that only read, it has only the last.
func firecrackerKey(v *volume.Volume) string { return fmt.Sprint(v.ID(), firecrackerSuffix) }

const firecrackerSuffix = ".firecracker"

// readerMark ends the line of a process that has neither loaded the volume's state nor opened a file for writing.
const readerMark = " r"

// An opener is a running Firecracker that has opened a file of a volume.
type opener struct {
	pid       int
	identity  string // from identifyProcess
	onlyReads bool
}

func (fs *FS) openersOf(v *volume.Volume) (running []opener) {
	for line := range strings.SplitSeq(fs.o.Notes.get(firecrackerKey(v)), "\n") {
		var o opener
		o.identity, o.onlyReads = strings.CutSuffix(line, readerMark)
		if _, err := fmt.Sscan(line, &o.pid); err == nil && o.identity == identifyProcess(o.pid) {
			running = append(running, o)
		}
	}
	return running
}

func (fs *FS) noteFirecracker(v *volume.Volume, pid int, onlyReads bool) error {
	fs.notingFirecrackers.Lock()
	defer fs.notingFirecrackers.Unlock()
	openers := fs.openersOf(v)
	onlyReads = onlyReads && !slices.ContainsFunc(openers, func(o opener) bool { return o.pid == pid && !o.onlyReads })
	openers = slices.DeleteFunc(openers, func(o opener) bool {
		return o.pid == pid || o.onlyReads && (onlyReads || !fs.hasFileOf(o.pid, v))
	})
	var lines []string
	for _, o := range append(openers, opener{pid, identifyProcess(pid), onlyReads}) {
		if o.onlyReads {
			o.identity += readerMark
		}
		lines = append(lines, o.identity)
	}
	return fs.o.Notes.replace(firecrackerKey(v), strings.Join(lines, "\n"))
}

// candidatesOf returns the openers that may run a volume's own VM. A reader may, since a VM's state can have
// any name, and its drives can all be read-only. But it does not if the volume has no memory file, or if
// the process does more than read in another volume.
func (fs *FS) candidatesOf(v *volume.Volume) []opener {
	return slices.DeleteFunc(fs.openersOf(v), func(o opener) bool {
		return o.onlyReads && (v.Mapped() == nil || fs.o.Notes.hasLine(firecrackerSuffix, o.identity)) // with no readerMark
	})
}

// ownersOf is candidatesOf without the readers that have not loaded the volume's memory either.
func (fs *FS) ownersOf(v *volume.Volume) []opener {
	return slices.DeleteFunc(fs.candidatesOf(v), func(o opener) bool { return o.onlyReads && !fs.ImagesMappedIn(o.pid)[v.Mapped()] })
}

// HasHadFirecracker reports whether a Firecracker has ever opened a writable file of a volume.
func (fs *FS) HasHadFirecracker(v *volume.Volume) bool {
	return fs.o.Notes.get(firecrackerKey(v)) != ""
}

// ReserveForFirecracker records that a Firecracker runs on a volume, even if it opens none of its files. It refuses a second one.
func (fs *FS) ReserveForFirecracker(v *volume.Volume, pid int) error {
	openers := fs.ownersOf(v)
	if len(openers) > 0 && !slices.ContainsFunc(openers, func(o opener) bool { return o.pid == pid }) {
		return api.Errorf(api.AlreadyExists, "a Firecracker is running on volume %s; for another VM, open another volume", v.Name())
	}
	return fs.noteFirecracker(v, pid, false)
}

// RunningFirecracker returns the running Firecracker that is likeliest to be a volume's, or 0 if none can be.
func (fs *FS) RunningFirecracker(v *volume.Volume) int { return likeliest(fs.candidatesOf(v)) }

// OwnFirecracker is RunningFirecracker, but returns 0 rather than one that may only share a read-only drive.
func (fs *FS) OwnFirecracker(v *volume.Volume) int { return likeliest(fs.ownersOf(v)) }

// likeliest returns the last opener with processors that does more than read, if there is one.
func likeliest(openers []opener) (pid int) {
	best := 0
	for _, o := range openers {
		rank := 0
		if len(openers) > 1 && hasThread(o.pid, allThreads, "fc_vcpu") {
			rank += 2
		}
		if !o.onlyReads {
			rank++
		}
		if rank >= best {
			pid, best = o.pid, rank
		}
	}
	return pid
}

// identifyProcess returns a running process's ID and the time of its start, or "exited".
func identifyProcess(pid int) string {
	const exited = "exited"
	process, err := procfs.NewProc(pid)
	if err != nil {
		return exited
	}
	stat, err := process.Stat()
	if err != nil || stat.State == "Z" {
		return exited
	}
	return fmt.Sprint(pid, stat.Starttime)
}
