package vmm

import (
	"errors"
	"time"
)

// QEMU does not count pauses, so our "cont" would undo a "stop" that the VM's owner has sent after ours. But the command
// that saves the devices also stops a running VM, and resumes only a VM that it has stopped itself. QEMU runs no other
// command meanwhile. So we capture the VM within that command, by keeping QEMU waiting as it closes its output.

// An Output is a file that hands over what one process does with it. The process waits during each call.
type Output struct {
	PID     int
	Writing func(data []byte) (isAllowed bool)
	Closing func()
}

// errNoOutput means that QEMU could not open an Output, or that the kernel has not reported its closing.
var errNoOutput = errors.New("QEMU cannot be kept waiting at a file of its volume")

// atOneMoment saves the VM's devices and calls work, while the VM stands still. The devices come first, because saving
// one may write to the guest's memory. It returns how long it has paused the VM.
func (c *capture) atOneMoment(work func() error) (time.Duration, error) {
	return c.pause(work, func() error {
		if err := c.devices.save(); err != nil {
			return err
		}
		return work()
	})
}

// finishIO stops the VM for a moment. QEMU finishes all I/O when it stops, and promises that at no other time.
func (c *capture) finishIO() (time.Duration, error) {
	nothing := func() error { return nil }
	return c.pause(nothing, nothing)
}

// pause calls withinSave at the end of the command that saves a running VM's devices. If the VM does not run, or
// its QEMU cannot be kept waiting there, pause calls afterStop instead, as whileStopped does.
func (c *capture) pause(withinSave, afterStop func() error) (time.Duration, error) {
	running, err := isRunning(c.monitor, c.options.Last)
	if err != nil {
		return 0, err
	}
	var first time.Duration
	if running && c.options.AddOutput != nil {
		start := time.Now()
		err = c.devices.saveAround(c.options.AddOutput, withinSave)
		first = time.Since(start)
		if !errors.Is(err, errNoOutput) {
			return first, err
		}
	}
	second, err := whileStopped(c.monitor, c.mapping.pid, c.options, afterStop)
	return first + second, err
}

// saveAround is save for a VM that may be running. It calls work once the devices are saved, and before the VM goes on.
func (d *devices) saveAround(addOutput func(Output) (string, func()), work func() error) error {
	var saved []byte
	var isClosed bool
	var outcome error
	collect := func(data []byte) bool {
		if len(saved)+len(data) > maxDeviceBytes {
			outcome = errHugeDevices
		}
		if isClosed || outcome != nil {
			return false
		}
		saved = append(saved, data...)
		return true
	}
	finish := func() {
		if !isClosed && outcome == nil {
			outcome = errors.Join(d.readFirmware(), work())
		}
		isClosed = true
	}
	path, remove := addOutput(Output{PID: d.pid, Writing: collect, Closing: finish})
	err := d.saveTo(path)
	remove()
	if !isClosed {
		return errNoOutput
	}
	d.saved = saved
	return errors.Join(outcome, err)
}
