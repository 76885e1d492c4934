package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vm"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// MaxSocketPath is the longest path that a Unix socket can have.
const MaxSocketPath = 107

// qemus prepares volumes for QEMU, captures their VMs, and resumes those that a fault has left stopped.
type qemus struct{ a *agent }

// workDir returns the directory that holds captured pages, the notes that mark paused VMs, and
// the dir of each volume that has one.
func (q *qemus) workDir() string { return filepath.Join(q.a.State, "qemu") }

// dir returns a directory that exists once a volume has been prepared for QEMU. Unlike the
// socket in it, the directory remains after QEMU exits.
func (q *qemus) dir(v *volume.Volume) string {
	return filepath.Join(q.workDir(), fmt.Sprint(v.ID()))
}

func (q *qemus) hasHad(v *volume.Volume) bool {
	_, err := os.Stat(q.dir(v))
	return err == nil
}

func (q *qemus) socket(v *volume.Volume) string { return filepath.Join(q.dir(v), "qmp") }

func (q *qemus) prepared(v *volume.Volume) vm.VMM {
	return vm.VMM{Socket: vm.Socket{QMP: q.socket(v)}}
}

// check returns Records.Check for the QEMU at a socket.
func (q *qemus) check(v *volume.Volume, socket string) func(context.Context, int) error {
	if socket == q.socket(v) {
		return nil // whoever listens there is the volume's QEMU
	}
	return func(ctx context.Context, pid int) error { return q.a.vms.Check(ctx, v, pid) }
}

// isRunning reports whether a volume's attached QEMU runs, or one listens on its socket.
func (q *qemus) isRunning(v *volume.Volume) bool {
	if attached := q.a.vms.Of(v).VMM; attached.Socket.QMP != "" && attached.Process.IsAlive() {
		return true
	}
	conn, err := net.Dial("unix", q.socket(v))
	if err != nil {
		return errors.Is(err, unix.EAGAIN) // its queue of connections is full
	}
	_ = conn.Close()
	return true
}

func (q *qemus) PrepareQemu(ctx context.Context, req *api.PrepareQemuRequest) (*api.PrepareQemuResponse, error) {
	unlock, err := q.a.lockName(ctx, req.Name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	v, err := q.a.findVolume(req.Name, req.Id)
	if err != nil {
		return nil, err
	}
	return q.prepare(ctx, v, req)
}

// prepare needs the lock of the volume's name.
func (q *qemus) prepare(ctx context.Context, v *volume.Volume, req *api.PrepareQemuRequest) (_ *api.PrepareQemuResponse, err error) {
	a := q.a
	image := v.Mapped()
	if image == nil {
		return nil, api.Errorf(api.InvalidArgument, "volume %s has no memory file", req.Name)
	}
	if excess := len(q.socket(v)) - MaxSocketPath; excess > 0 {
		return nil, api.Errorf(api.InvalidArgument, "QEMU's socket does not fit in %s; give the agent a --state that is %d characters shorter", a.State, excess)
	}
	// We refuse to prepare for a second QEMU, because it would replace the first one's socket
	// before it failed to start. One that does not listen yet is known only by its lock (vmm.LockMonitor).
	if q.isRunning(v) {
		return nil, api.Errorf(api.AlreadyExists, "QEMU is running on volume %s; for another VM, open another volume", req.Name)
	}
	resp := &api.PrepareQemuResponse{
		Memory:      filepath.Join(a.path(v), image.Name()),
		MemoryBytes: image.Size(),
		Socket:      q.socket(v),
	}
	if v.File(vmm.StateFile) != nil {
		resp.State = filepath.Join(a.path(v), vmm.StateFile)
		// A capture replaces the state some time after the pause, even if its QEMU has died by then.
		if a.locks.isHeld(captureKey(v)) && v.IsAsOpened() {
			return nil, api.Errorf(api.Unavailable, "a checkpoint of volume %s is being captured, and may change its saved VM; try again", req.Name)
		}
		err = checkResumable(ctx, v, vmm.QEMU+"/"+req.Version, req.Force)
		if err != nil {
			return nil, err
		}
		saved, _ := vmm.Recorded(ctx, v) // only --force gets here with an unreadable one, which vouches for nothing
		resp.HasGenerationId = saved != nil && saved.GenerationID
	}
	if other := a.vms.Of(v).VMM; other.Socket.Firecracker != "" && other.Process.IsAlive() {
		return nil, api.Errorf(api.AlreadyExists, "a Firecracker is running on volume %s; for another VM, open another volume", req.Name)
	}
	if resp.State != "" && !q.hasHad(v) {
		if err := a.fs.WatchState(v); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(q.dir(v), 0o700); err != nil {
		return nil, err
	}
	return resp, a.vms.Begin(v, q.prepared(v))
}

// checkResumable is checkFit, and also refuses a volume whose saved VM is older than its disks.
func checkResumable(ctx context.Context, v *volume.Volume, name string, force bool) error {
	if !v.IsAsOpened() {
		return api.Errorf(api.DoesNotFit,
			"volume %s has changed since it was opened, so its memory no longer matches its disks; open its last snapshot again", v.Name())
	}
	return checkFit(ctx, v, name, force)
}

// checkFit returns an error if a volume's saved VM cannot be resumed on this host, or by the VMM if
// one is named.
func checkFit(ctx context.Context, v *volume.Volume, name string, force bool) error {
	here, err := vmm.Describe(name)
	if err != nil {
		return api.Errorf(api.InvalidArgument, "%v", err)
	}
	if force {
		return nil
	}
	saved, err := vmm.Recorded(ctx, v)
	if err != nil || saved == nil {
		return err
	}
	err = vmm.Check(*saved, here)
	if err != nil {
		return api.Errorf(api.DoesNotFit, "%v", err)
	}
	return nil
}

// refuseMisfit closes a volume that has just been opened, if its VM cannot be resumed here.
func (a *agent) refuseMisfit(ctx context.Context, v *volume.Volume, req *api.OpenVolumeRequest) error {
	// If the volume has changed, this request is a late retry and the volume is in use, so it must
	// stay open.
	if !v.IsAsOpened() {
		return nil
	}
	misfit := checkFit(ctx, v, req.Vmm, req.Force)
	if _, isRefusal := api.StatedReason(misfit); !isRefusal {
		return misfit
	}
	_ = v.Receipts.ForgetOpening() // so that a repeat hears of the misfit too; another repeat may have done this
	_, err := a.closer.CloseVolume(ctx, &api.CloseVolumeRequest{Name: v.Name(), Id: v.ID(), Discard: true})
	if err != nil {
		return err
	}
	return misfit
}

// captureUnnamed takes the checkpoint for a request that does not name a VMM.
func (a *agent) captureUnnamed(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest) (captured, error) {
	switch socket := a.vms.Of(v).DefaultSocket(); {
	case socket.QMP != "":
		return a.qemus.capture(ctx, v, socket.QMP, req.Last)
	case socket.Firecracker != "":
		return a.captureFirecracker(ctx, v, &api.Firecracker{Socket: socket.Firecracker}, req.Last)
	}
	if v.File(vmm.DescriptionFile) != nil {
		return captured{}, api.Errorf(api.InvalidArgument,
			"volume %s has the memory of a VM, which must be saved with its disks; name its VMM, or leave the VM out with --no-vm", v.Name())
	}
	if a.fs.HasHadCapture(v) && v.File(vmm.StateFile) != nil {
		return captured{}, api.Errorf(api.InvalidArgument,
			"a checkpoint of volume %s has failed while it saved the VM, so the memory may not match the state; "+
				"name its VMM again, leave the VM out with --no-vm, or remove %s before you save the VM yourself", v.Name(), vmm.StateFile)
	}
	checkpoint, err := a.fs.Freeze(ctx, v)
	if err != nil {
		return captured{}, err
	}
	if !req.AsIs {
		err = a.savedVMs.refuseSavedVM(ctx, checkpoint)
	} else if v.File(noVMFile) != nil {
		err = checkpoint.RemoveFile(noVMFile)
	}
	if err != nil {
		checkpoint.Discard()
		return captured{}, err
	}
	return captured{checkpoint: checkpoint}, nil
}

func (q *qemus) capture(ctx context.Context, v *volume.Volume, socket string, last bool) (captured, error) {
	a := q.a
	if err := refuseOtherState(ctx, v, v); err != nil { // this spares the VM a pause
		return captured{}, err
	}
	if v.Mapped() == nil || !filepath.IsAbs(socket) {
		return captured{}, api.Errorf(api.InvalidArgument, "capturing QEMU takes a volume with a memory file, and the absolute path of a socket")
	}
	if a.device == 0 {
		return captured{}, fmt.Errorf("%s is not mounted", a.Mount)
	}
	err := q.takeMemory(v)
	if err != nil {
		return captured{}, err
	}
	watch, err := a.fs.Watch(v)
	if err != nil {
		return captured{}, err
	}
	checkpoint, stats, err := q.captureEitherWay(ctx, v, vmm.QEMUOptions{
		QMP: socket, Files: a.filesOf(v), WorkDir: q.workDir(), Allowance: a.captures, Last: last,
		Begin: func() error { return a.fs.NoteCapture(v) }, Freeze: watch.Freeze,
		Check: q.check(v, socket), Suspending: suspending[*vmm.QEMUControl](a, v),
		AddOutput: func(output vmm.Output) (string, func()) { return q.addOutput(v, output) },
	})
	if errors.Is(err, vmm.ErrNotRunning) {
		return captured{}, fmt.Errorf("%w; --no-vm saves the disks without the VM", err)
	}
	if err != nil {
		return captured{}, err
	}
	if a.fs.MemoryWriter(v) != vmm.QEMU {
		checkpoint.Discard()
		return captured{}, volumefs.ErrOtherWriter
	}
	if err := refuseOtherState(ctx, v, checkpoint); err != nil {
		checkpoint.Discard()
		return captured{}, err
	}
	return captured{checkpoint: checkpoint, stats: stats}, nil
}

func (q *qemus) addOutput(v *volume.Volume, output vmm.Output) (path string, remove func()) {
	name, remove := q.a.fs.AddPort(v, volumefs.Port{
		PID: output.PID, Closing: output.Closing,
		Writing: func(_ int, data []byte, _ int64) bool { return output.Writing(data) },
	})
	return filepath.Join(q.a.path(v), name), remove
}

// takeMemory makes sure that a capture replaces whatever others have written to the memory diff.
// QEMU never sees those pages.
func (q *qemus) takeMemory(v *volume.Volume) error {
	writer := q.a.fs.MemoryWriter(v)
	if writer != "" && writer != vmm.QEMU {
		q.a.trackers.Forget(v)
		err := vmm.ForgetCaptured(v)
		if err != nil {
			return err
		}
	}
	return q.a.fs.SetMemoryWriter(v, vmm.QEMU)
}

// filesOf returns the device and inode numbers by which a volume's files can be recognised in
// another process. The volume must have a memory file.
func (a *agent) filesOf(v *volume.Volume) vmm.Files {
	files := a.memoryFiles(v.Mapped())
	files.Others = a.fs.FileInodes(v)
	return files
}

// resumeInterrupted resumes the VMs that an earlier server had paused when it died.
func (q *qemus) resumeInterrupted(ctx context.Context) error {
	err := os.MkdirAll(q.workDir(), 0o700)
	if err != nil {
		return err
	}
	interruptions, err := vmm.Interruptions(q.workDir())
	for _, interruption := range interruptions {
		go func() {
			for delay := 10 * time.Millisecond; ; delay = min(2*delay, time.Minute) {
				err := interruption.Resume(ctx)
				if err == nil {
					return
				}
				q.a.Log.Error("cannot resume a VM that was paused for a checkpoint", "error", err)
				if !clock.Sleep(ctx, delay) {
					return
				}
			}
		}()
	}
	return err
}
