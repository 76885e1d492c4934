package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/remote"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/clock"
)

const (
	// exitGrace is how long a close waits for a volume's users to go. A VMM takes a moment to exit,
	// and the kernel reports its files as closed only afterwards.
	exitGrace = 3 * time.Second
	// releaseGrace is how long a close waits for its holds to be released. After that
	// it succeeds, and releasing goes on in the background.
	releaseGrace = 2 * time.Second
	// writeBackGrace is how long a listing waits for the pages of shared mappings.
	writeBackGrace = time.Second
)

// A closer closes volumes once nothing uses them, and removes the server's notes about them.
type closer struct{ a *agent }

func (c *closer) CloseVolume(ctx context.Context, req *api.CloseVolumeRequest) (*api.CloseVolumeResponse, error) {
	reply, err := c.closeNamed(ctx, req.Name, req, "")
	if err != nil || reply.WasOpen {
		return reply, err
	}
	if req.Id == 0 || remote.IsCalling(ctx) { // A remote caller owns only names.
		return reply, nil
	}
	// A power cut may have taken the volume's record, and so its name.
	return c.closeNamed(ctx, volume.DamagedName(req.Id), req, "")
}

// closeNamed passes suspendedIn to volume.Unsaved.StopIfNone.
func (c *closer) closeNamed(ctx context.Context, name string, req *api.CloseVolumeRequest, suspendedIn string) (*api.CloseVolumeResponse, error) {
	unlock, err := c.a.lockName(ctx, name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	v, err := c.a.findVolume(name, req.Id)
	if err != nil {
		return &api.CloseVolumeResponse{}, nil
	}
	if !req.Discard {
		err = c.stopIfSaved(ctx, v, suspendedIn)
		if err != nil {
			return nil, err
		}
	}
	return &api.CloseVolumeResponse{WasOpen: true}, c.removeVolume(ctx, v)
}

// stopIfSaved makes a volume refuse all further use, unless closing it would lose something.
//
// Users come first. A shared mapping keeps its file open until its pages have been written back, so
// the volume has every store once nobody has a file open for writing.
func (c *closer) stopIfSaved(ctx context.Context, v *volume.Volume, suspendedIn string) error {
	if err := c.awaitUnused(ctx, v); err != nil {
		return err
	}
	// A file can have more descriptors than are tracked, and the page cache can have stores whose writeback was lost.
	if err := c.a.fs.CollectStores(ctx, v); err != nil {
		return api.Errorf(api.UnsavedWrites, "volume %s stays open: %v", v.Name(), err)
	}
	return v.Unsaved.StopIfNone(ctx, suspendedIn)
}

// awaitUnused waits briefly until no VM runs on a volume.
func (c *closer) awaitUnused(ctx context.Context, v *volume.Volume) error {
	return awaitNoUse(ctx, v, c.describeUse)
}

// awaitNoOtherVM is awaitUnused for a volume whose own VMM still runs. The VMs that are being suspended too
// do not count, or two that read each other's volumes would each wait for the other. The close still waits for them.
func (c *closer) awaitNoOtherVM(ctx context.Context, v *volume.Volume, own int) error {
	return awaitNoUse(ctx, v, func(v *volume.Volume) string {
		return c.a.fs.DescribeOtherVM(v, append(c.a.suspender.suspendingVMMs(), own)...)
	})
}

func awaitNoUse(ctx context.Context, v *volume.Volume, describe func(*volume.Volume) string) error {
	if use := awaitNoUser(ctx, v, describe); use != "" {
		return api.Errorf(api.VolumeInUse, "volume %s stays open, because %s; end its VM first, or close it with --discard", v.Name(), use)
	}
	return nil
}

// awaitNoUser waits briefly until describe returns "", and returns what that has said last.
func awaitNoUser(ctx context.Context, v *volume.Volume, describe func(*volume.Volume) string) string {
	ctx, cancel := context.WithTimeout(ctx, exitGrace)
	defer cancel()
	for delay := time.Millisecond; ; delay = min(2*delay, 100*time.Millisecond) {
		use := describe(v)
		if use == "" || !clock.Sleep(ctx, delay) {
			return use
		}
	}
}

// describeUse says what shows that a VM may be running on a volume, or returns "".
func (c *closer) describeUse(v *volume.Volume) string {
	if c.a.locks.isHeld(captureKey(v)) {
		return "a checkpoint is being captured"
	}
	return c.describeUsers(v)
}

// describeUsers is describeUse for processes other than the agent.
func (c *closer) describeUsers(v *volume.Volume) string {
	if use := c.a.fs.DescribeUse(v); use != "" {
		return use
	}
	if c.a.starter.machineOf(v) != "" {
		return "the VMM that the agent has started is running"
	}
	if c.a.qemus.isRunning(v) {
		return "its QEMU is running"
	}
	return ""
}

// collectMappedStores has the kernel hand over what processes have stored through shared mappings,
// so that it counts as unsaved.
func (c *closer) collectMappedStores(ctx context.Context, volumes ...*volume.Volume) {
	if _, isLow := c.a.reporter.freeDisk(); isLow {
		return // a page that finds no room is lost, and a listing must not cause that
	}
	ctx, cancel := context.WithTimeout(ctx, writeBackGrace)
	defer cancel()
	var all sync.WaitGroup
	for _, v := range volumes {
		all.Go(func() { _ = c.a.fs.CollectStores(ctx, v) }) // the listing shows a loss
	}
	all.Wait()
}

func (c *closer) removeVolume(ctx context.Context, v *volume.Volume) error {
	a := c.a
	ctx, cancel := context.WithTimeout(ctx, releaseGrace)
	defer cancel()
	if err := a.starter.end(v); err != nil {
		return err
	}
	a.prefetcher.Forget(v)
	if chain := v.Chain(); chain != nil {
		a.peers.Join(chain.Source) // the sandbox's next host can then get the layers that were made here
	}
	a.fs.Remove(v)
	if err := v.Close(ctx); err != nil {
		return err
	}
	return c.forgetVolume(v)
}

// forgetVolume drops what the agent knows about a volume that has been closed or replaced.
func (c *closer) forgetVolume(v *volume.Volume) error {
	a := c.a
	a.notes.Forget(v)
	a.trackers.Forget(v)
	a.firecrackers().Forget(v)
	return errors.Join(a.schedules.end(v), os.RemoveAll(a.qemus.dir(v)), a.vms.Forget(v))
}

// removeLeftovers removes the schedules and the VMs' records of volumes that have ended without removeVolume, as in a reboot.
func (c *closer) removeLeftovers() {
	a := c.a
	isOpen := map[string]bool{}
	for _, v := range a.manager.Volumes() {
		isOpen[fmt.Sprint(v.ID())] = true
	}
	for _, dir := range []string{a.schedules.dir(), a.vms.Dir, a.starter.processes.Dir} {
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries {
			if !isOpen[entry.Name()] {
				_ = os.RemoveAll(filepath.Join(dir, entry.Name())) // the next server tries again
			}
		}
	}
}
