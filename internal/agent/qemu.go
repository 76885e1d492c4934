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
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/volume"
)

// qemuWorkDir returns the directory that holds captured pages, the notes that mark paused VMs, and
// the qemuDir of each volume that has one.
func (a *agent) qemuWorkDir() string { return filepath.Join(a.State, "qemu") }

// qemuDir returns a directory that exists once a volume has been prepared for QEMU. Unlike the
// socket in it, the directory remains after QEMU exits.
func (a *agent) qemuDir(v *volume.Volume) string {
	return filepath.Join(a.qemuWorkDir(), fmt.Sprint(v.ID()))
}

func (a *agent) qemuSocket(v *volume.Volume) string { return filepath.Join(a.qemuDir(v), "qmp") }

func (a *agent) PrepareQemu(ctx context.Context, req *api.PrepareQemuRequest) (*api.PrepareQemuResponse, error) {
	unlock, err := a.lockName(ctx, req.Name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	v := a.manager.Volume(req.Name)
	if v == nil {
		return nil, api.Errorf(api.NotFound, "no volume %q is open", req.Name)
	}
	image := v.Mapped()
	if image == nil {
		return nil, api.Errorf(api.InvalidArgument, "volume %s has no memory file", req.Name)
	}
	// We refuse to prepare for a second QEMU, because it would replace the first one's socket
	// before it failed to start.
	conn, err := net.Dial("unix", a.qemuSocket(v))
	if err == nil {
		_ = conn.Close()
	}
	if err == nil || errors.Is(err, unix.EAGAIN) {
		return nil, api.Errorf(api.AlreadyExists, "QEMU is running on volume %s; for another VM, open another volume", req.Name)
	}
	resp := &api.PrepareQemuResponse{
		Memory:      filepath.Join(a.path(v), image.Name()),
		MemoryBytes: image.Size(),
		Socket:      a.qemuSocket(v),
	}
	if v.File(vmm.StateFile) != nil {
		resp.State = filepath.Join(a.path(v), vmm.StateFile)
		if !isAsOpened(v) {
			return nil, api.Errorf(api.DoesNotFit,
				"volume %s has changed since it was opened, so its memory no longer matches its disks; open its last snapshot again", req.Name)
		}
		err = checkFit(ctx, v, vmm.QEMU+"/"+req.Version, req.Force)
		if err != nil {
			return nil, err
		}
	}
	return resp, os.MkdirAll(a.qemuDir(v), 0o700)
}

// isAsOpened reports whether a volume is unchanged since it was opened. Only then do its disks
// still match its mapped memory file, which never changes.
func isAsOpened(v *volume.Volume) bool {
	status := v.Status()
	return v.Mapped() != nil && status.DirtyBytes == 0 && status.Head == v.Mapped().Head()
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
	if !isAsOpened(v) {
		return nil
	}
	misfit := checkFit(ctx, v, req.Vmm, req.Force)
	if _, isRefusal := api.StatedReason(misfit); !isRefusal {
		return misfit
	}
	_, err := a.CloseVolume(ctx, &api.CloseVolumeRequest{Name: v.Name(), Id: v.ID()})
	if err != nil {
		return err
	}
	return misfit
}

// captureUnnamed takes the checkpoint for a request that does not name a VMM.
func (a *agent) captureUnnamed(ctx context.Context, v *volume.Volume, asIs bool) (*volume.Checkpoint, vmm.Stats, error) {
	_, err := os.Stat(a.qemuDir(v))
	if err == nil {
		return a.captureQEMU(ctx, v, a.qemuSocket(v))
	}
	if v.File(vmm.DescriptionFile) != nil {
		return nil, vmm.Stats{}, api.Errorf(api.InvalidArgument,
			"volume %s has the memory of a VM, which must be saved with its disks; name its VMM, or leave the VM out with --no-vm", v.Name())
	}
	if hasMemoryAndState(v) && !asIs {
		return nil, vmm.Stats{}, api.Errorf(api.InvalidArgument,
			"volume %s has the memory and the state of a saved VM, which would be older than its disks; "+
				"name its VMM with --firecracker or --qmp, leave the VM out with --no-vm, or give --as-is if you have made the files match", v.Name())
	}
	checkpoint, err := a.fs.Freeze(ctx, v)
	return checkpoint, vmm.Stats{}, err
}

// hasMemoryAndState reports whether a VM can be resumed from a volume. A snapshot that was pushed
// has no description of its VMM, so the names of its files are the only sign.
func hasMemoryAndState(v *volume.Volume) bool {
	hasMemory := v.Mapped() != nil || v.File(defaultMemory) != nil
	return hasMemory && v.File(vmm.StateFile) != nil
}

func (a *agent) captureQEMU(ctx context.Context, v *volume.Volume, socket string) (*volume.Checkpoint, vmm.Stats, error) {
	if v.Mapped() == nil || !filepath.IsAbs(socket) {
		return nil, vmm.Stats{}, api.Errorf(api.InvalidArgument, "capturing QEMU takes a volume with a memory file, and the absolute path of a socket")
	}
	if a.device == 0 {
		return nil, vmm.Stats{}, fmt.Errorf("%s is not mounted", a.Mount)
	}
	watch, err := a.fs.Watch(v)
	if err != nil {
		return nil, vmm.Stats{}, err
	}
	checkpoint, stats, err := vmm.CaptureQEMU(ctx, v, vmm.QEMUOptions{
		QMP: socket, Files: a.filesOf(v), WorkDir: a.qemuWorkDir(), Allowance: a.captures, Freeze: watch.Freeze,
	})
	if errors.Is(err, vmm.ErrNotRunning) {
		return nil, vmm.Stats{}, fmt.Errorf("%w; --no-vm saves the disks without the VM", err)
	}
	return checkpoint, stats, err
}

// captureWithoutVM takes a checkpoint of the disks alone. The memory file stays in it, but cannot
// be resumed without the state file.
func (a *agent) captureWithoutVM(ctx context.Context, v *volume.Volume) (*volume.Checkpoint, vmm.Stats, error) {
	checkpoint, err := a.fs.Freeze(ctx, v)
	if err != nil {
		return nil, vmm.Stats{}, err
	}
	err = errors.Join(checkpoint.RemoveFile(vmm.StateFile), checkpoint.RemoveFile(vmm.DescriptionFile))
	if err != nil {
		checkpoint.Discard()
		return nil, vmm.Stats{}, err
	}
	return checkpoint, vmm.Stats{}, nil
}

// filesOf returns the device and inode numbers by which a volume's files can be recognised in
// another process. The volume must have a memory file.
func (a *agent) filesOf(v *volume.Volume) vmm.Files {
	return vmm.Files{Device: a.device, Memory: volumefs.ImageInode(v.Mapped()), MemorySize: v.Mapped().Size(), Others: a.fs.FileInodes(v)}
}

// resumeInterrupted resumes the VMs that an earlier server had paused when it died.
func (a *agent) resumeInterrupted(ctx context.Context) error {
	err := os.MkdirAll(a.qemuWorkDir(), 0o700)
	if err != nil {
		return err
	}
	interruptions, err := vmm.Interruptions(a.qemuWorkDir())
	for _, interruption := range interruptions {
		go func() {
			for delay := 10 * time.Millisecond; ; delay = min(2*delay, time.Minute) {
				err := interruption.Resume(ctx)
				if err == nil {
					return
				}
				a.Log.Error("cannot resume a VM that was paused for a checkpoint", "error", err)
				if !clock.Sleep(ctx, delay) {
					return
				}
			}
		}()
	}
	return err
}
