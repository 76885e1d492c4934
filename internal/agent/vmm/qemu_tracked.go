package vmm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
	"github.com/tidemark/tidemark/internal/agent/vmm/remotecall"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// CaptureTrackedQEMU is CaptureQEMU, but copies only what the VM has changed since its last capture, and most of
// that before the pause. After ErrUntracked the caller may use CaptureQEMU. The Stats are valid after an error too.
func CaptureTrackedQEMU(ctx context.Context, v *volume.Volume, o QEMUOptions, trackers *Trackers) (*volume.Checkpoint, Stats, error) {
	c := &trackedCapture{capture: capture{volume: v, options: o}}
	defer c.close()
	if err := c.find(ctx); err != nil {
		return nil, Stats{}, err
	}
	c.stats.PID = c.mapping.pid
	// A capture that is bound to be refused must not change the volume first.
	if _, err := isRunning(c.monitor, o.Last); err != nil {
		return nil, Stats{}, err
	}
	process, err := Identify(c.mapping.pid)
	if err != nil {
		return nil, Stats{}, err
	}
	c.inspected = sync.OnceValue(c.inspect)
	// So only a QEMU that has passed before, and has changed the volume then, is inspected while its pages are copied.
	if trackers.hasCaptured(v, fmt.Sprint(process)) {
		go c.inspected()
		defer c.inspected()
	} else if err := c.inspected(); err != nil {
		return nil, Stats{}, err
	}
	if err := o.Begin(); err != nil {
		return nil, Stats{}, err
	}
	err = trackers.Use(v, fmt.Sprint(process),
		func() (*Tracker, error) { return c.startTracker(ctx) },
		func(tracker *Tracker) error { return c.run(ctx, tracker) })
	if err != nil {
		if c.checkpoint != nil {
			c.checkpoint.Discard()
		}
		return nil, c.stats, err
	}
	return c.checkpoint, c.stats, nil
}

// A trackedCapture is the state of one call of CaptureTrackedQEMU.
type trackedCapture struct {
	capture
	stats Stats
	// inspected returns the outcome of inspect, which has the monitor until then.
	inspected func() error
}

func (c *trackedCapture) startTracker(ctx context.Context) (*Tracker, error) {
	if err := errors.Join(checkLastingPins(c.mapping.pid), c.checkNoNestedGuest()); err != nil {
		return nil, err
	}
	return trackQEMU(ctx, c.mapping, c.options.Files)
}

// trackQEMU leaves no descriptor in QEMU, so all protection ends with the Tracker or with this process.
func trackQEMU(ctx context.Context, m *mapping, files Files) (*Tracker, error) {
	qemu := remotecall.Process{PID: m.pid, WaitsIn: unix.SYS_PPOLL}
	userfaultfd, theirs, err := MakeUserfaultfd(ctx, qemu, ReportDiscards)
	if err != nil {
		return nil, err
	}
	return newTracker(m.pid, userfaultfd, []Region{{Address: m.start, Size: m.size}}, files, func() error {
		_, err := qemu.Call(context.WithoutCancel(ctx), unix.SYS_CLOSE, uint64(theirs))
		return err
	})
}

func (c *trackedCapture) run(ctx context.Context, tracker *Tracker) error {
	settle := func() error {
		if err := c.inspected(); err != nil {
			return err
		}
		return c.count(c.finishIO())
	}
	rest, err := tracker.CopyAhead(ctx, c.volume, AheadOptions{WorkDir: c.options.WorkDir, Allowance: c.options.Allowance, Settle: settle})
	if err == nil {
		defer rest.Close()
	}
	if err := cmp.Or(c.inspected(), err); err != nil {
		return err
	}
	tracker.hasCaptured = true
	if err := c.count(c.atOneMoment(func() error { return c.takeRest(ctx, rest) })); err != nil {
		return err
	}
	c.stats.DirtyBytes = rest.CopiedBytes
	if err := c.checkNoNestedGuest(); err != nil {
		return Untracked(err)
	}
	if err := rest.AddTo(ctx, c.checkpoint); err != nil {
		return err
	}
	return c.addDevices()
}

func (c *trackedCapture) count(pause time.Duration, err error) error {
	c.stats.Pause += pause
	return err
}

// takeRest has the steps of capture.take, in the same order and for the same reasons.
func (c *trackedCapture) takeRest(ctx context.Context, rest *Rest) (err error) {
	if err := rest.Take(); err != nil {
		return err
	}
	c.checkpoint, err = c.options.Freeze(ctx)
	return err
}

// checkNoNestedGuest returns an error if the guest may ever have run a VM of its own. KVM pins some of such a
// guest's pages, which the processor then writes by itself.
func (c *trackedCapture) checkNoNestedGuest() error {
	if c.description.Emulated {
		return nil
	}
	var processors []struct{ Stats []struct{ Value uint64 } }
	wanted := []qmp.Arguments{{"provider": "kvm", "names": []string{"nested_run"}}}
	if err := c.monitor.Run("query-stats", qmp.Arguments{"target": "vcpu", "providers": wanted}, &processors); err != nil {
		return err
	}
	if len(processors) == 0 {
		return errors.New("KVM does not say whether the guest runs VMs of its own")
	}
	for _, processor := range processors {
		if len(processor.Stats) != 1 || processor.Stats[0].Value != 0 {
			return errors.New("the guest runs VMs of its own")
		}
	}
	return nil
}
