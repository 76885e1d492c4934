package firecracker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
)

// A trackedCapture saves a VM whose Firecracker was attached. The agent copies the memory itself, and takes only
// the state from Firecracker. journal/tracking-writes.md says why it works this way.
type trackedCapture struct {
	Capturer
	volume    *volume.Volume
	process   process
	directory string // where Firecracker sees the volume
	last      bool
	result    *Capture
	// paused takes the place of process within pauseFor.
	paused process
}

// run fills in the result. After an error that has no checkpoint, but it still counts the pauses.
func (c *trackedCapture) run(ctx context.Context, info instance) error {
	if c.last && info.State != "Paused" {
		return vmm.ErrNotPaused
	}
	identity, err := identify(c.result.PID, c.process.socket)
	if err != nil {
		return err
	}
	// Between two tracked captures the volume's memory can be half mended, which only its list of captured pages
	// shows. A capture by diff does not read that list, so it must not take this writer for itself.
	writer := "tracked " + identity
	isOurs := c.FS.MemoryWriter(c.volume) == writer
	if !isOurs {
		c.Trackers.Forget(c.volume)
	}
	start := func() (*vmm.Tracker, error) { return c.startTracker(ctx, identity) }
	err = c.Trackers.Use(c.volume, identity, start, func(tracker *vmm.Tracker) error {
		if !isOurs {
			if err := c.takeMemory(identity, writer); err != nil {
				return err
			}
		}
		if err := c.capture(ctx, tracker); err != nil {
			return err
		}
		if c.FS.MemoryWriter(c.volume) != writer {
			return volumefs.ErrOtherWriter
		}
		return nil
	})
	if err != nil && c.result.Checkpoint != nil {
		c.result.Checkpoint.Discard()
		c.result.Checkpoint = nil
	}
	return err
}

// takeMemory makes sure that a new Tracker replaces whatever others have written to the volume's memory.
func (c *trackedCapture) takeMemory(identity, writer string) error {
	if !c.beganWithMemoryOf(c.volume, c.result.PID, identity) {
		if err := vmm.ForgetCaptured(c.volume); err != nil {
			return err
		}
	}
	return c.FS.SetMemoryWriter(c.volume, writer)
}

func (c *trackedCapture) startTracker(ctx context.Context, identity string) (_ *vmm.Tracker, err error) {
	pid, files := c.result.PID, c.Files(c.volume)
	a := c.attachmentOf(c.volume, identity)
	if a == nil {
		return nil, errors.New("its Firecracker was not attached to this volume")
	}
	if a.Untracked != "" {
		return nil, errors.New(a.Untracked)
	}
	// Finding this out now leaves the volume's memory as a capture by diff needs it.
	if vmm.MayReadDirectly(pid, files) {
		if err := c.settle(ctx); err != nil {
			return nil, err
		}
	}
	if a.Regions == nil {
		a.Regions, err = c.learnRegions(ctx)
		if err != nil {
			return nil, err
		}
		if err := c.note(c.volume, a); err != nil {
			return nil, err
		}
	}
	userfaultfd, err := vmm.CopyUserfaultfd(pid, a.Userfaultfd)
	if err != nil {
		return nil, err
	}
	return vmm.NewTracker(pid, userfaultfd, a.Regions, files)
}

func (c *trackedCapture) capture(ctx context.Context, tracker *vmm.Tracker) error {
	rest, err := tracker.CopyAhead(ctx, c.volume, vmm.AheadOptions{
		WorkDir: c.Dir, Allowance: c.Allowance, Settle: func() error { return c.settle(ctx) },
	})
	if err != nil {
		return err
	}
	defer rest.Close()
	watch, err := c.FS.Watch(c.volume)
	if err != nil {
		return err
	}
	var state []byte
	err = c.pauseFor(ctx, func() (err error) {
		state, err = c.takeState(ctx, func() (err error) {
			if err := c.acceptState(c.volume, c.result.PID); err != nil {
				return err
			}
			if err := rest.Take(); err != nil {
				return err
			}
			c.result.Checkpoint, err = watch.Freeze(ctx)
			return err
		})
		return err
	})
	if err != nil {
		return err
	}
	c.result.CopiedBytes = rest.CopiedBytes
	if err := rest.AddTo(ctx, c.result.Checkpoint); err != nil {
		return err
	}
	return c.result.Checkpoint.SetFile(stateFile, state)
}

func (c *trackedCapture) pauseFor(ctx context.Context, work func() error) error {
	pause, err := c.whilePaused(ctx, c.volume, c.process, c.result.PID, c.last, func(paused process) error {
		c.paused = paused
		return work()
	})
	c.result.Pause += pause
	return err
}

// settle returns once the reads of the VM's drives that have begun so far have ended. The thread that answers
// this request also does those reads, except for a drive that uses io_uring.
func (c *trackedCapture) settle(ctx context.Context) error {
	var config struct {
		Drives []struct {
			Engine string `json:"io_engine"`
		} `json:"drives"`
	}
	err := c.process.call(ctx, http.MethodGet, "/vm/config", nil, &config)
	for _, drive := range config.Drives {
		if cmp.Or(drive.Engine, "Sync") != "Sync" {
			return fmt.Errorf("a drive with the engine %q may be reading directly into the VM's memory", drive.Engine)
		}
	}
	return err
}
