// Package firecracker checkpoints a stock Firecracker through its API. If the agent was attached to it,
// the agent copies the pages that have changed. Otherwise Firecracker writes a snapshot into the volume's files.
//
// The agent's tests use a stand-in, and those of lab/realvm use the real program.
// docs/how-to/firecracker.md says what was run.
package firecracker

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/tidemark/tidemark/internal/agent/vm"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
)

// stateFile is the volume's file for the state of the devices and processors.
const stateFile = "state"

// resumeTimeout is long, because Firecracker first finishes any earlier call.
const resumeTimeout = 5 * time.Minute

// A Capturer captures the VMs of one agent. Its calls for one volume must not overlap.
type Capturer struct {
	// Dir has notes that outlive the agent's process. They need no sync, because no
	// VM outlives the machine.
	Dir string
	FS  *volumefs.FS
	Log *slog.Logger
	// Files says how to recognise a volume's files in another process.
	Files func(*volume.Volume) vmm.Files
	// Lock keeps two captures of one process apart, even if they are for different volumes.
	Lock func(ctx context.Context, key string) (unlock func(), err error)
	// VMs says which process is a volume's VMM.
	VMs *vm.Records
	// Suspending returns the Control of the suspension that has a volume's VM paused, or nil.
	Suspending func(*volume.Volume) *Control

	Trackers  *vmm.Trackers
	Allowance *vmm.Allowance
	// NeedsFullCapture is given the outcome of a tracked capture, and says whether to take an untracked one.
	NeedsFullCapture func(context.Context, *volume.Volume, error) bool
}

func lockKey(pid int) string { return fmt.Sprint("firecracker/", pid) }

// A Capture is a VM at one instant. Its Checkpoint must be published or discarded.
type Capture struct {
	Checkpoint *volume.Checkpoint
	Pause      time.Duration
	PID        int
	Version    string // Firecracker's
	// CopiedBytes is how much of the VM's memory a tracked capture has copied.
	CopiedBytes int64
}

// pausedNote returns the path of a file that exists while the agent has a VM paused. The file has
// the path of the VM's socket.
func (c Capturer) pausedNote(v *volume.Volume) string {
	return filepath.Join(c.Dir, fmt.Sprint(v.ID(), ".paused"))
}

// Capture pauses a VM, has it write a snapshot into directory, which is where it sees
// the volume, freezes the volume, and lets the VM go on. A paused VM stays paused. For the VM's last
// checkpoint, its owner must have paused it.
func (c Capturer) Capture(ctx context.Context, v *volume.Volume, socket, directory string, last bool) (Capture, error) {
	if v.Mapped() == nil {
		return Capture{}, fmt.Errorf("volume %s has no memory file; create it with one of the VM's size", v.Name())
	}
	err := c.ResumeInterrupted(v)
	if err != nil {
		return Capture{}, err
	}
	p := c.processAt(v, socket)
	pid, err := p.pid(ctx)
	if err != nil {
		return Capture{}, fmt.Errorf("calling Firecracker: %w", err)
	}
	unlock, err := c.Lock(ctx, lockKey(pid))
	if err != nil {
		return Capture{}, err
	}
	defer unlock()
	info, err := p.inspect(ctx)
	if err != nil {
		return Capture{}, err
	}
	err = c.checkOwnership(ctx, v, p, pid)
	if err != nil {
		return Capture{}, err
	}
	err = c.FS.NoteCapture(v)
	if err != nil {
		return Capture{}, err
	}
	capture := Capture{PID: pid, Version: info.Version}
	tracked := trackedCapture{Capturer: c, volume: v, process: p, directory: directory, last: last, result: &capture}
	err = tracked.run(ctx, info)
	if !c.NeedsFullCapture(ctx, v, err) {
		return capture, err
	}
	// A pause that it has failed to end must not pass for the owner's.
	err = c.ResumeInterrupted(v)
	if err != nil {
		return Capture{}, err
	}
	todo, err := c.prepare(ctx, v, p, pid)
	if err != nil {
		return Capture{}, err
	}
	pause, err := c.whilePaused(ctx, v, p, pid, last, func(paused process) (err error) {
		todo.process = paused
		capture.Checkpoint, err = c.snapshot(ctx, v, todo, directory)
		return err
	})
	capture.Pause += pause
	if err != nil && capture.Checkpoint != nil {
		capture.Checkpoint.Discard()
	}
	return capture, err
}

// checkOwnership returns an error unless a Firecracker is a volume's, and can write to no drive outside it.
func (c Capturer) checkOwnership(ctx context.Context, v *volume.Volume, p process, pid int) error {
	if err := c.VMs.Check(ctx, v, pid); err != nil {
		return err
	}
	drives, err := p.drives(ctx)
	if err != nil {
		return err
	}
	return vmm.CheckDrives(pid, c.Files(v), drives)
}

// acceptState is called as soon as Firecracker has written a VM's state, and refuses one that lacks a drive's requests.
func (c Capturer) acceptState(v *volume.Volume, pid int) error {
	if err := checkDrained(pid); err != nil {
		return err
	}
	return c.Suspending(v).noteCapture()
}

// whilePaused pauses a VM, calls work, and resumes the VM even if that fails. It returns how long it has paused the VM.
// Firecracker takes no new connection meanwhile, so work must call the process that it is given.
func (c Capturer) whilePaused(ctx context.Context, v *volume.Volume, p process, pid int, last bool, work func(process) error) (time.Duration, error) {
	if err := p.checkInStep(pid); err != nil {
		return 0, err
	}
	if err := c.awaitPages(ctx, v, pid); err != nil {
		return 0, err
	}
	conn, err := c.connectAlone(ctx, p, pid)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	p.conn = conn
	capture := func() error { return work(p) }
	// Preparing may have taken long, and a VM that its owner has paused meanwhile must stay paused.
	info, err := p.inspect(ctx)
	if err != nil {
		return 0, err
	}
	if info.State == "Paused" {
		// A VM that was loaded and never resumed counts as paused, but its devices run until this call.
		err = p.setState(context.WithoutCancel(ctx), "Paused")
		if err != nil {
			return 0, err
		}
		if err := checkBetweenInstructions(pid, info); err != nil {
			return 0, err
		}
		return 0, untilDrained(capture)
	}
	if last {
		return 0, vmm.ErrNotPaused
	}

	err = errors.Join(os.MkdirAll(c.Dir, 0o700), os.WriteFile(c.pausedNote(v), []byte(p.socket), 0o600))
	if err != nil {
		return 0, err
	}
	start := time.Now()
	err = p.pause(ctx, pid, info)
	if err == nil {
		err = untilDrained(capture)
	}
	resumeErr := p.resume()
	pause := time.Since(start)
	if resumeErr == nil {
		resumeErr = os.RemoveAll(c.pausedNote(v)) // closing the volume may have removed it
	}
	return pause, errors.Join(err, resumeErr)
}

// snapshot captures a VM that is paused.
func (c Capturer) snapshot(ctx context.Context, v *volume.Volume, todo plan, directory string) (*volume.Checkpoint, error) {
	watch, err := c.FS.Watch(v)
	if err != nil {
		return nil, err
	}
	err = watch.WriteBack(ctx)
	if err != nil {
		return nil, err
	}
	kind := "Diff"
	if todo.mirror == nil || c.FS.MemoryWriter(v) != todo.identity {
		kind = "Full"
	}
	if kind == "Diff" {
		watch.ExpectWriter(todo.pid) // The diff of an idle VM has no page.
		// KVM can give a VM its own copy of a page that the guest has only read, and no diff has such a page.
		err = todo.mirror.Copy(ctx)
		if errors.Is(err, vmm.ErrUntraceable) {
			return nil, fmt.Errorf("%w; a balloon may just have taken some memory, so try again", err)
		}
		if err != nil {
			return nil, err
		}
	}
	err = c.create(ctx, v, watch, todo, kind, directory)
	if err != nil {
		return nil, err
	}
	if err := c.acceptState(v, todo.pid); err != nil {
		return nil, err
	}
	checkpoint, err := watch.Freeze(ctx)
	if err != nil {
		return nil, err
	}
	writer := todo.identity
	if watch.HasZeroedMappedBytes() {
		// If the VM plugs that memory in, it sees those bytes. It has not written them, so no diff would have them.
		writer = "with unplugged memory, " + writer
	}
	err = watch.ClaimMemory(writer)
	if err != nil {
		checkpoint.Discard()
		return nil, err
	}
	// Firecracker does not tell us if its owner resumes the VM. That does harm only if the guest
	// then writes to a drive before the freeze.
	if name := watch.Overwritten(); name != "" {
		checkpoint.Discard()
		return nil, fmt.Errorf("%s was written after Firecracker had saved the VM's memory, so the two would not match; "+
			"leave the VM paused until the checkpoint has returned", name)
	}
	return checkpoint, nil
}

// create has a paused VM write a snapshot of some kind, and returns once the volume's memory is that VM's.
func (c Capturer) create(ctx context.Context, v *volume.Volume, watch *volumefs.Watch, todo plan, kind, directory string) error {
	// Unless we see all of this snapshot arrive, only a full one can follow it.
	err := c.FS.SetMemoryWriter(v, volumefs.UnknownWriter)
	if err != nil {
		return err
	}
	if kind == "Full" {
		watch.ExpectAllMemory()
	}
	watch.SetSaving(true)
	defer watch.SetSaving(false)
	// Like the request to pause, this one must have its answer before we resume the VM.
	err = todo.process.call(context.WithoutCancel(ctx), http.MethodPut, "/snapshot/create", map[string]string{
		"snapshot_type": kind,
		"snapshot_path": path.Join(directory, stateFile),
		"mem_file_path": path.Join(directory, v.Mapped().Name()+volumefs.DiffSuffix),
	}, nil)
	if wanted := watch.WantedMemory(); err != nil && wanted != 0 {
		return fmt.Errorf("the VM has %d MiB of memory, including any that can be plugged in, but the file %s has %d MiB, so the VM cannot be saved here; "+
			"save its disks with --no-vm, and boot it in a volume whose memory has that size", wanted>>20, v.Mapped().Name(), v.Mapped().Size()>>20)
	}
	if err != nil {
		return err
	}
	// Firecracker's last step is to sync the file that it has written. If we saw no sync, it wrote
	// somewhere else.
	if !watch.DiffSynced() {
		return fmt.Errorf("the snapshot went to %s, which for this Firecracker is not volume %s; the next checkpoint will read all memory", directory, v.Name())
	}
	if kind == "Full" {
		// Firecracker skips the memory that has been unplugged, whose old bytes no fork may get.
		return watch.ZeroUnwrittenMemory(ctx)
	}
	// Somebody may have taken another snapshot since the pages were copied.
	return todo.mirror.Compare(ctx)
}

// ResumeInterrupted lets a volume's VM go on if an agent has left it paused.
func (c Capturer) ResumeInterrupted(v *volume.Volume) error {
	socket, err := os.ReadFile(c.pausedNote(v))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	// An empty note is from an agent that died before it paused the VM.
	if len(socket) > 0 {
		if err := c.processAt(v, string(socket)).resume(); err != nil {
			return err
		}
	}
	return os.Remove(c.pausedNote(v))
}

// resume lets the VM go on, if it still exists.
func (p process) resume() error {
	ask := func(ctx context.Context) error { return p.setState(ctx, "Resumed") }
	err := untilAccepted(context.Background(), ask)
	if p.conn != nil && err != nil && !errors.Is(err, errRefused) { // a broken connection must not leave the VM paused
		p.conn.Close()
		p.conn = nil
		err = untilAccepted(context.Background(), ask)
	}
	if err != nil && !isNotListening(err) {
		return fmt.Errorf("the VM may still be paused: %w", err)
	}
	return nil
}

// Forget removes the notes about a volume that has been closed.
func (c Capturer) Forget(v *volume.Volume) {
	// No later volume has its ID, so a note that stays does no harm.
	_ = os.Remove(c.pausedNote(v))
	_ = os.Remove(c.attachmentNote(v))
	_ = os.Remove(c.outOfStepNote(v))
}
