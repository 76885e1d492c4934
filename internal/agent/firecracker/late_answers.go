package firecracker

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/vmm/tracee"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/waits"
)

// Firecracker refuses a pause or a resume if a processor does not answer in 30 s. The late answer stays in a queue, so
// each later request reads an earlier one's. A snapshot can then succeed with the registers of the snapshot before.

var errOutOfStep = errors.New("this Firecracker has failed to pause or resume its VM, so its snapshots may have old registers; " +
	"have the guest write its work to its disks, and save those with --no-vm")

// awaitPages returns once a VM has the pages for which it is waiting now. A processor that waits for the store
// cannot answer a pause.
func (c Capturer) awaitPages(ctx context.Context, v *volume.Volume, pid int) error {
	reads := c.FS.MemoryReads(v)
	if len(reads) == 0 {
		return nil
	}
	defer waits.Begin("a VM to get its memory from the store, so that it can be paused").End()
	for delay := time.Millisecond; len(reads) > 0 && mayWaitFor(pid, reads); delay = min(2*delay, 50*time.Millisecond) {
		if !clock.Sleep(ctx, delay) {
			return api.Errorf(api.Unavailable, "the VM of volume %s waits for its memory from the store, and cannot be paused meanwhile", v.Name())
		}
		unanswered := c.FS.MemoryReads(v)
		maps.DeleteFunc(reads, func(request uint64, _ int) bool {
			_, isLeft := unanswered[request]
			return !isLeft
		})
	}
	return nil
}

// mayWaitFor reports whether a process has made one of some reads, or may need the page that a fork has asked for.
func mayWaitFor(pid int, reads map[uint64]int) bool {
	readers := slices.Collect(maps.Values(reads))
	threads, _ := procfs.AllThreads(pid) // the next call finds that the process has gone
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, _ := thread.Stat() // a thread that has gone waits for nothing
		return stat.State == "D" || slices.Contains(readers, thread.PID)
	})
}

// stallCheckInterval is how often an unanswered request makes us look for a stalled processor.
const stallCheckInterval = 250 * time.Millisecond

// suspendTimeout keeps Firecracker from giving up on a processor that is stalled in the kernel, until the returned function
// is called. Its main thread looks for an answer before it looks at its deadline, so we stop that thread until the answer is there.
func (p process) suspendTimeout() (end func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		if !clock.Sleep(ctx, stallCheckInterval) {
			return
		}
		pid, err := p.pid(ctx)
		for isWaiting := err == nil; isWaiting; isWaiting = clock.Sleep(ctx, stallCheckInterval) {
			if hasStalledProcessor(pid) {
				// A thread runs on when its tracer ends, so that is a process of its own, which outlives this server.
				holder := exec.CommandContext(ctx, "/proc/self/exe", "volume", HoldCommand, strconv.Itoa(pid))
				holder.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
				_ = holder.Run() // without it, a late answer is noted as such
			}
		}
	}()
	return cancel
}

// HoldCommand is the subcommand of `tidemark volume` that calls Hold.
const HoldCommand = "hold-firecracker"

// Hold stops a Firecracker's main thread until its processors have answered a request.
func Hold(pid int) error {
	return tracee.Hold(pid, func() {
		for hasStalledProcessor(pid) {
			time.Sleep(20 * time.Millisecond)
		}
		_, _ = countWakeups(pid) // each answers before it sleeps
	})
}

// pendingSignal matches the status of a processor's thread that has yet to take a signal.
var pendingSignal = regexp.MustCompile(`(?s)^Name:\tfc_vcpu.*\nSigPnd:\t0*[1-9a-f]`)

// hasStalledProcessor reports whether a processor has not taken the signal that Firecracker sends with each request.
func hasStalledProcessor(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // the request finds that the process has gone
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/status", pid, thread.PID))
		return pendingSignal.Match(status)
	})
}

func (c Capturer) outOfStepNote(v *volume.Volume) string {
	return filepath.Join(c.Dir, fmt.Sprint(v.ID(), ".out-of-step"))
}

func (c Capturer) processAt(v *volume.Volume, socket string) process {
	return process{socket: socket, outOfStepNote: c.outOfStepNote(v)}
}

func (p process) noteOutOfStep(ctx context.Context) error {
	pid, err := p.pid(ctx)
	if err != nil {
		return err
	}
	identity, err := vmm.Identify(pid)
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(filepath.Dir(p.outOfStepNote), 0o700), os.WriteFile(p.outOfStepNote, fmt.Append(nil, identity), 0o600))
}

func (p process) checkInStep(pid int) error {
	noted, err := os.ReadFile(p.outOfStepNote)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	identity, err := vmm.Identify(pid)
	if err == nil && string(noted) == fmt.Sprint(identity) {
		return errOutOfStep
	}
	return err
}
