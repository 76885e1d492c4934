package firecracker

import (
	"context"
	"errors"
	"fmt"
	"hash/crc64"
	"net/http"
	"os"
	"path"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/agent/isolated"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
)

// Firecracker has no request for its state alone, and none for the addresses of its VM's memory. So the functions in
// this file ask for a snapshot whose two files are ports, and make it fail as soon as they have what they need.

// trackableReleases write all of the state before they open the memory's file, take no harm if they cannot open it,
// and never use MADV_DONTNEED where they map a file. Firecracker's API promises none of that. Add a release once it
// has passed `make firecracker-kvm ARGS=-track-writes`.
var trackableReleases = map[string]bool{"1.15.1": true, "1.16.2": true, "1.18.0": true}

// maxStateBytes bounds what a Firecracker can make us allocate, since its guest may have taken it over.
const maxStateBytes = 16 << 20

// takeState returns a paused VM's state. It calls atThatMoment where Firecracker would go on to read the memory.
// Firecracker takes no other request meanwhile, so not even the VM's owner can resume it too early.
func (c *trackedCapture) takeState(ctx context.Context, atThatMoment func() error) ([]byte, error) {
	var state []byte
	var hasMoment bool
	var outcome error
	collect := func(_ int, data []byte, offset int64) bool {
		fits := offset == int64(len(state)) && len(state)+len(data) <= maxStateBytes
		if hasMoment || !fits {
			return false
		}
		state = append(state, data...)
		return true
	}
	refuseMemory := func() bool {
		if !hasMoment && isWholeState(state) {
			hasMoment = true
			outcome = atThatMoment()
		}
		return false
	}
	err := c.snapshotInto(ctx, "Diff", volumefs.Port{Writing: collect}, volumefs.Port{Opening: refuseMemory})
	if !hasMoment {
		return nil, vmm.Untracked(fmt.Errorf("no state with a right checksum came before the memory: %v", err))
	}
	if outcome != nil {
		return nil, outcome
	}
	// The answer shows that Firecracker still had its memory when we had finished reading that.
	if !errors.Is(err, errRefused) {
		return nil, vmm.Untracked(fmt.Errorf("a snapshot that had to be refused has ended with: %v", err))
	}
	return state, nil
}

// stateChecksum is the CRC-64 of Jones.
var stateChecksum = crc64.MakeTable(0x95ac9329ac4bc9b5)

// isWholeState reports whether a state ends with the checksum of its other bytes. The checksum of the whole is then zero.
func isWholeState(state []byte) bool {
	const zero = ^uint64(0) // package crc64 inverts the sum before and after, and Firecracker does not
	return len(state) > crc64.Size && crc64.Update(zero, stateChecksum, state) == zero
}

// learnRegions finds the memory of a VM that has booted. That is anonymous, and the kernel may have merged it with
// a heap. But a full snapshot passes each region to one call of write, whose arguments we can see.
func (c *trackedCapture) learnRegions(ctx context.Context) ([]vmm.Region, error) {
	size := c.volume.Mapped().Size()
	var config struct {
		MiB int64 `json:"mem_size_mib"`
	}
	if err := c.process.call(ctx, http.MethodGet, "/machine-config", nil, &config); err != nil {
		return nil, err
	}
	if config.MiB<<20 != size {
		return nil, fmt.Errorf("the VM has booted with %d MiB of the memory file's %d; the rest may be for plugging in", config.MiB, size>>20)
	}
	var regions []vmm.Region
	var known int64
	var failure error
	learn := func(thread int, data []byte, offset int64) bool {
		if offset == known && failure == nil {
			var region vmm.Region
			region, failure = vmm.RegionBeingWritten(thread, data, offset)
			regions = append(regions, region)
			known += region.Size
		}
		return offset < known && known < size
	}
	ignore := func(int, []byte, int64) bool { return true }
	err := c.pauseFor(ctx, func() error {
		err := c.snapshotInto(ctx, "Full", volumefs.Port{Writing: ignore}, volumefs.Port{Writing: learn})
		if known != size {
			return fmt.Errorf("a full snapshot has shown %d of the VM's %d bytes: %v", known, size, errors.Join(failure, err))
		}
		return nil
	})
	return regions, err
}

// snapshotInto asks a paused VM for a snapshot of some kind, and returns Firecracker's answer.
func (c *trackedCapture) snapshotInto(ctx context.Context, kind string, state, memory volumefs.Port) error {
	request := map[string]string{"snapshot_type": kind}
	var wasOpened atomic.Bool
	for field, port := range map[string]volumefs.Port{"snapshot_path": state, "mem_file_path": memory} {
		port.PID = c.result.PID
		opening := port.Opening
		port.Opening = func() bool {
			wasOpened.Store(true)
			return opening == nil || opening()
		}
		name, remove := c.FS.AddPort(c.volume, port)
		request[field] = path.Join(c.directory, name)
		defer func() {
			remove()
			if !wasOpened.Load() {
				removeStray(c.result.PID, request[field])
			}
		}()
	}
	// Like the request to pause, this one must have its answer before we resume the VM.
	return c.paused.call(context.WithoutCancel(ctx), http.MethodPut, "/snapshot/create", request, nil)
}

// removeStray removes the plain file that a Firecracker has made for a port, because its directory was not the volume.
// That file may have all of the VM's memory. Its name is random, so it can be nobody else's.
func removeStray(pid int, file string) {
	start := "cwd"
	if path.IsAbs(file) {
		start = "root"
	}
	_ = isolated.Do(func() error { return os.Remove(fmt.Sprintf("/proc/%d/%s/%s", pid, start, file)) }) // there may be none
}
