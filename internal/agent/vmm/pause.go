package vmm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
)

// A pauseNote is a file that exists while we have a VM paused. If the agent is killed during the
// pause, the next server finds the note and resumes the VM. The note needs no sync, because the VM
// does not outlive the kernel.
type pauseNote struct {
	QMP string
	Process
}

const pauseNotePattern = "paused-*"

func newPauseNote(socket string, pid int) (pauseNote, error) {
	process, err := Identify(pid)
	return pauseNote{QMP: socket, Process: process}, err
}

func (n pauseNote) pathIn(dir string) string {
	return filepath.Join(dir, fmt.Sprintf("paused-%d-%d", n.PID, n.StartTime))
}

func (n pauseNote) write(path string) error {
	text, err := json.Marshal(n)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

// endPause resumes a VM and removes its pauseNote, if it still has one.
func endPause(monitor *qmp.Monitor, notePath string) error {
	_, err := os.Lstat(notePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err = monitor.Run("cont", nil, nil)
	if err != nil {
		return err
	}
	return os.RemoveAll(notePath) // whoever has another monitor may have removed it
}

// whileStopped pauses the VM, calls capture, and resumes the VM even if capture fails. A VM that
// somebody else has paused stays paused. It returns how long the VM was paused.
func whileStopped(monitor *qmp.Monitor, pid int, o QEMUOptions, capture func() error) (pause time.Duration, err error) {
	note, err := newPauseNote(o.QMP, pid)
	if err != nil {
		return 0, err
	}
	notePath := note.pathIn(o.WorkDir)
	// A pause that an earlier server has left is about to end, so it must not pass for the owner's.
	err = endPause(monitor, notePath)
	if err != nil {
		return 0, err
	}
	running, err := isRunning(monitor, o.Last)
	if err != nil {
		return 0, err
	}
	if !running {
		return 0, undisturbed(monitor, capture)
	}
	err = note.write(notePath)
	if err != nil {
		return 0, err
	}

	start := time.Now()
	defer func() {
		resumeErr := monitor.Run("cont", nil, nil)
		pause = time.Since(start)
		if resumeErr == nil {
			resumeErr = os.RemoveAll(notePath)
		}
		err = errors.Join(err, resumeErr)
	}()
	// QEMU finishes the guest's writes to its disks before it answers.
	err = monitor.Run("stop", nil, nil)
	if err != nil {
		return 0, err
	}
	return 0, undisturbed(monitor, capture)
}

// isRunning reports whether a VM runs, or is paused or waits for its disk. It refuses any other VM,
// and one that runs at its last checkpoint.
func isRunning(monitor *qmp.Monitor, last bool) (bool, error) {
	status, err := monitor.Status()
	if err != nil || status == "paused" || status == stoppedByDisk {
		return false, err
	}
	if status != "running" {
		return false, fmt.Errorf("the VM is neither running nor paused: QEMU says %q", status)
	}
	if last {
		return false, ErrNotPaused
	}
	return true, nil
}

// errDisturbed refuses a capture whose parts may be of different moments.
var errDisturbed = errors.New("the VM was resumed or reset through another monitor while it was being captured; leave it paused until the checkpoint has returned")

// undisturbed calls capture, and fails unless the VM stands still from before that until after.
func undisturbed(monitor *qmp.Monitor, capture func() error) error {
	before := monitor.Disturbances()
	// If the VM was resumed just after it had stopped, we may have counted that already.
	err := requirePaused(monitor)
	if err != nil {
		return err
	}
	err = capture()
	if err != nil {
		return err
	}
	// QEMU sends its answer after the events that came before it.
	err = requirePaused(monitor)
	if err == nil && monitor.Disturbances() != before {
		return errDisturbed
	}
	return err
}

func requirePaused(monitor *qmp.Monitor) error {
	status, err := monitor.Status()
	if err == nil && status == "running" {
		return errDisturbed
	}
	return err
}

// An Interruption is a VM that an earlier server may have left paused.
type Interruption struct{ path string }

// Interruptions lists the VMs that have a pauseNote in workDir. Call it before the first capture
// that uses the directory.
func Interruptions(workDir string) ([]Interruption, error) {
	paths, err := filepath.Glob(filepath.Join(workDir, pauseNotePattern))
	var found []Interruption
	for _, path := range paths {
		found = append(found, Interruption{path})
	}
	return found, err
}

// Resume resumes the VM, if it still exists. QEMU may be waiting for its disk, so the volumes must
// be served meanwhile.
func (i Interruption) Resume(ctx context.Context) error {
	text, err := os.ReadFile(i.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	var note pauseNote
	err = json.Unmarshal(text, &note)
	if err != nil {
		// The agent died while it wrote the note, and so before it stopped the VM.
		return os.Remove(i.path)
	}
	if !note.IsAlive() {
		return os.Remove(i.path)
	}
	monitor, err := qmp.Dial(ctx, note.QMP)
	if err != nil {
		return err
	}
	defer monitor.Close()
	defer context.AfterFunc(ctx, monitor.Close)()
	return endPause(monitor, i.path) // a capture that had the monitor before us may have ended it
}
