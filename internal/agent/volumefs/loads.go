package volumefs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// A Firecracker loads a snapshot without asking the agent. It reads the state, maps the memory, and
// opens the drives, all before the guest runs. So the agent refuses one of those opens if the volume
// has changed, since the mapped memory is then older than the other files.

// These are the keys of notes that say that WatchState was called, and that a process has read the state.
func stateWatchedKey(v *volume.Volume) string { return fmt.Sprint(v.ID(), ".state-watched") }
func stateReadKey(v *volume.Volume) string    { return fmt.Sprint(v.ID(), ".state-read") }

// WatchState is called before a volume's first QEMU starts.
func (fs *FS) WatchState(v *volume.Volume) error {
	return fs.o.Notes.replace(stateWatchedKey(v), "yes")
}

// IsStateUnread reports whether it is known that no VMM has loaded a volume's saved VM.
func (fs *FS) IsStateUnread(v *volume.Volume) bool {
	return fs.o.Notes.get(stateWatchedKey(v)) != "" && fs.o.Notes.get(stateReadKey(v)) == ""
}

// noteRead is called before a process gets any bytes of a file.
func (fs *FS) noteRead(f *file) {
	v := f.directory.volume
	if f.name == fs.o.StateFile && fs.o.Notes.replace(stateReadKey(v), "yes") != nil {
		fs.o.Notes.remove(stateWatchedKey(v)) // this works on a full disk too
	}
}

// admit decides whether a process may open a file. Its pid is 0 if it is hidden from the agent.
func (fs *FS) admit(f *file, pid int, flags uint32) fuse.Status {
	v := f.directory.volume
	isRecognised := isFirecracker(pid)
	if isRecognised && fs.mayBeDrive(f, flags) {
		f.directory.drives.forget()
	}
	if isRecognised {
		onlyReads := flags&unix.O_ACCMODE == unix.O_RDONLY && f.name != fs.o.StateFile
		err := fs.noteFirecracker(v, pid, onlyReads)
		if err != nil {
			return fs.fileStatus(f, err)
		}
	}
	if v.Mapped() == nil || f.isDiff {
		return fuse.OK
	}
	mode := flags & unix.O_ACCMODE
	isLoad := pid == 0 && mode == unix.O_RDONLY && f.name == fs.o.StateFile
	if isRecognised {
		isLoad = fs.isStepOfLoad(f, pid, mode)
	}
	if !isLoad || v.IsAsOpened() {
		return fuse.OK
	}
	fs.warnings.Do(func() {
		fs.o.Log.Warn("refused to let a VM be loaded from a volume that has changed since it was opened, "+
			"because its memory no longer matches its other files; open its last snapshot again",
			"volume", v.Name(), "file", f.name, "pid", pid)
	})
	return fuse.EPERM
}

// isStepOfLoad reports whether a Firecracker opens a file in order to load a snapshot.
func (fs *FS) isStepOfLoad(f *file, pid int, mode uint32) bool {
	v := f.directory.volume
	switch mode {
	case unix.O_RDONLY:
		// Whoever has saved a VM by hand may have given its state any name.
		return f.name == fs.o.StateFile || fs.MemoryWriter(v) == UnknownWriter
	case unix.O_RDWR:
		// This is a drive of a VM that is being loaded, wherever its state was. Its processors start later.
		return fs.ImagesMappedIn(pid)[v.Mapped()] && !hasThread(pid, allThreads, "fc_vcpu")
	}
	return false
}

// isFirecracker goes by the names of a process and its first threads. Firecracker's program can be
// renamed, but it starts its API's thread before any other. This guards against slips, not attacks.
func isFirecracker(pid int) bool {
	const firstThreads = 4
	return hasThread(pid, firstThreads, "fc_api\n", "firecracker")
}

// allThreads makes hasThread look at every thread.
const allThreads = 0

// hasThread reports whether the name of one of a process's first threads has one of some prefixes.
func hasThread(pid, firstThreads int, prefixes ...string) bool {
	tasks, err := os.Open(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		return false
	}
	defer tasks.Close()
	threads, _ := tasks.Readdirnames(firstThreads) // the process may have exited
	for _, thread := range threads {
		name, _ := os.ReadFile(filepath.Join(tasks.Name(), thread, "comm"))
		for _, prefix := range prefixes {
			if strings.HasPrefix(string(name), prefix) {
				return true
			}
		}
	}
	return false
}
