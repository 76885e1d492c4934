package vmm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// QEMUOptions say where a volume's QEMU is.
type QEMUOptions struct {
	QMP     string // the socket of a monitor that nobody else keeps open
	Files   Files
	WorkDir string // a local directory for captured pages, which must outlive the agent's process
	// Allowance is shared by all of the agent's captures.
	Allowance *Allowance
	// Begin is called once the VM is known to be the volume's, and before any file is changed.
	Begin func() error
	// Freeze begins the volume's checkpoint. It is called while the VM is stopped.
	Freeze func(context.Context) (*volume.Checkpoint, error)
	// AddOutput, if set, gives an Output a path. None of its calls is under way once remove has returned.
	AddOutput func(Output) (path string, remove func())
	// Last says that this is the VM's last checkpoint, so its owner must have paused it.
	Last bool
	// Check, if set, returns an error unless a process is the volume's QEMU.
	Check func(ctx context.Context, pid int) error
	// Suspending, if set, has the VM paused. The capture borrows its connection, since a monitor takes only one.
	Suspending *QEMUControl
}

// Stats describe one capture.
type Stats struct {
	PID        int
	Pause      time.Duration // from before the command that stops the VM until the answer to the one that resumes it
	DirtyBytes int64         // how much of the VM's memory was copied
}

// ErrNotRunning is returned by a capture if no QEMU is listening on the socket.
var ErrNotRunning = errors.New("no QEMU is running")

// ErrNotPaused refuses the last checkpoint of a VM that is running. Its owner may well have paused
// it, but a pause during another checkpoint is undone when that one resumes the VM.
var ErrNotPaused = fmt.Errorf("%w: the VM is running, so it would go on working after its last checkpoint; pause it, and try again", api.InvalidArgument)

// monitorTimeout bounds the wait for a monitor that another program is using.
const monitorTimeout = 30 * time.Second

// CaptureQEMU pauses a VM, captures its devices, its dirty pages and its disks as of that moment,
// and resumes it. The caller must publish or discard the checkpoint, and must not run two captures
// of one volume at once.
func CaptureQEMU(ctx context.Context, v *volume.Volume, o QEMUOptions) (*volume.Checkpoint, Stats, error) {
	if v.Mapped() == nil {
		return nil, Stats{}, fmt.Errorf("volume %s has no memory file", v.Name())
	}
	before, err := readCaptured(ctx, v)
	if err != nil {
		return nil, Stats{}, err
	}
	c := &capture{volume: v, options: o}
	defer c.close()
	err = c.prepare(ctx)
	if err != nil {
		return nil, Stats{}, err
	}
	pause, err := c.atOneMoment(func() error { return c.take(ctx, before) })
	if err == nil && c.pages != nil {
		c.pages.unmap()
		err = c.addDirtyPages(before, c.pages)
	}
	if err == nil {
		err = c.addToCheckpoint(ctx, before)
	}
	if err != nil {
		if c.checkpoint != nil {
			c.checkpoint.Discard()
		}
		return nil, Stats{}, err
	}
	return c.checkpoint, Stats{PID: c.mapping.pid, Pause: pause, DirtyBytes: c.dirty.bytes()}, nil
}

// A capture is the state of one call of CaptureQEMU.
type capture struct {
	volume  *volume.Volume
	options QEMUOptions

	// These are set while the VM still runs.
	monitor     *qmp.Monitor
	description Description
	mapping     *mapping
	devices     *devices
	pages       *buffer // nil if the disk has no room for one

	// These are set while it is stopped.
	dirty      pageSet
	checkpoint *volume.Checkpoint
}

// prepare does all the work that does not need the VM to be paused. Most failures are found here,
// before the pause.
func (c *capture) prepare(ctx context.Context) error {
	err := c.connect(ctx)
	if err != nil {
		return err
	}
	estimate, err := c.mapping.ownPages()
	if err != nil {
		return err
	}
	const growth = 4 << 20 // what a busy guest may add before it stops
	if c.volume.Room().Available() < 2*(estimate.bytes()+growth) {
		return nil
	}
	c.pages, err = newBuffer(c.volume.Room(), c.options.WorkDir, c.mapping.size, estimate.bytes()+growth, c.options.Allowance)
	if errors.Is(err, syscall.ENOSPC) {
		return nil // Available includes the floor, which a buffer may not take, and others use the disk too
	}
	return err
}

// connect finds QEMU, and checks that its VM can be saved in the volume.
func (c *capture) connect(ctx context.Context) error {
	if err := c.find(ctx); err != nil {
		return err
	}
	if err := c.inspect(); err != nil {
		return err
	}
	return c.options.Begin()
}

// find connects to the volume's QEMU, and finds its memory.
func (c *capture) find(ctx context.Context) (err error) {
	c.monitor = c.options.Suspending.monitorAt(c.options.QMP)
	if c.monitor == nil {
		c.monitor, err = dialMonitor(ctx, c.options.QMP)
	}
	if err != nil {
		return err
	}
	pid, err := checkedPID(ctx, c.monitor, c.options.Check)
	if err != nil {
		return err
	}
	c.mapping, err = findMapping(pid, c.options.Files)
	return err
}

// inspect checks that the VM can be saved in the volume, and prepares to save its devices.
func (c *capture) inspect() error {
	pid := c.mapping.pid
	err := checkDisks(c.monitor, pid, c.options.Files)
	if err != nil {
		return err
	}
	c.description, err = describeRunning(c.monitor)
	if err != nil {
		return err
	}
	devices, err := openDevices(c.monitor, pid, c.mapping.size)
	if err != nil {
		return err
	}
	c.devices = devices
	return nil
}

// take runs while the VM is stopped. With a buffer it waits for neither the store nor the catalog.
// Without one it adds the pages to the checkpoint itself, which may have to make room for them.
func (c *capture) take(ctx context.Context, before pageSet) (err error) {
	c.dirty, err = c.mapping.ownPages()
	if err == nil && c.pages != nil {
		err = c.pages.fill(c.mapping, c.dirty.extents())
	}
	if err != nil {
		return err
	}
	// The disks must be frozen during the pause, because the guest writes to them within
	// milliseconds of resuming.
	c.checkpoint, err = c.options.Freeze(ctx)
	if err != nil || c.pages != nil {
		return err
	}
	return c.addDirtyPages(before, processReader{c.mapping.pid, c.mapping.start})
}

// addDirtyPages adds every dirty page to the checkpoint, even one that equals the mapped file or was captured
// before, because only the volume knows what the new layer's parent contains.
func (c *capture) addDirtyPages(before pageSet, pages io.ReaderAt) error {
	image := c.volume.Mapped()
	// We write the list first, so that it covers all the added pages even if the agent dies partway
	// through.
	err := writeCaptured(c.checkpoint, image, before.union(c.dirty))
	if err != nil {
		return err
	}
	return c.checkpoint.Add(image.Name(), c.dirty.extents(), pages)
}

// addToCheckpoint adds the rest of the captured state to a checkpoint that has the dirty pages.
func (c *capture) addToCheckpoint(ctx context.Context, before pageSet) error {
	image := c.volume.Mapped()
	reverted := revertedPages(before, c.dirty, image.Size())
	err := c.checkpoint.Add(image.Name(), reverted.extents(), imageReader{ctx, image})
	if err != nil {
		return err
	}
	err = writeCaptured(c.checkpoint, image, c.dirty)
	if err != nil {
		return err
	}
	return c.addDevices()
}

// addDevices adds the VM's state and its description to the checkpoint.
func (c *capture) addDevices() error {
	state, err := c.devices.stream()
	if err != nil {
		return err
	}
	err = c.checkpoint.SetFile(StateFile, state)
	if err != nil {
		return err
	}
	c.description.GenerationID = hasGenerationID(state)
	return c.description.Record(c.checkpoint)
}

func (c *capture) close() {
	if c.pages != nil {
		c.pages.close()
	}
	if c.devices != nil {
		c.devices.close()
	}
	if c.mapping != nil {
		c.mapping.close()
	}
	if c.monitor != nil && c.monitor != c.options.Suspending.monitorAt(c.options.QMP) {
		c.monitor.Close()
	}
}

type imageReader struct {
	ctx   context.Context
	image *volume.Image
}

func (r imageReader) ReadAt(p []byte, offset int64) (int, error) {
	return r.image.ReadAt(r.ctx, p, offset)
}

func describeRunning(monitor *qmp.Monitor) (Description, error) {
	var version struct {
		QEMU struct{ Major, Minor, Micro int }
	}
	var kvm struct{ Enabled bool }
	err := errors.Join(monitor.Run("query-version", nil, &version), monitor.Run("query-kvm", nil, &kvm))
	if err != nil {
		return Description{}, err
	}
	description, err := Describe(fmt.Sprintf("%s/%d.%d.%d", QEMU, version.QEMU.Major, version.QEMU.Minor, version.QEMU.Micro))
	description.Emulated = !kvm.Enabled
	return description, err
}
