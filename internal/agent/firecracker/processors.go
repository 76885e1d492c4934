package firecracker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// Firecracker's API does not say whether a VM has run, or where its processors have stopped. The kernel does.

const (
	// settleTimeout is how long a paused Firecracker may take to come to rest.
	settleTimeout = 10 * time.Second
	// pauseTries is enough for a guest that does nothing but use its serial port, where every other pause is of no use.
	pauseTries = 100
)

// wakeups says how often the thread of each processor has gone to sleep. A paused one wakes only for a request or a signal.
type wakeups map[int]uint64

// countWakeups waits until the processors of a paused VM sleep.
func countWakeups(pid int) (wakeups, error) {
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return nil, err
	}
	counts := wakeups{}
	deadline := time.Now().Add(settleTimeout)
	for _, thread := range threads {
		stat, err := thread.Stat()
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) {
			continue // the workers of io_uring come and go
		}
		if err == nil && !strings.HasPrefix(stat.Comm, "fc_vcpu") {
			continue
		}
		for err == nil && stat.State == "R" {
			if time.Now().After(deadline) {
				return nil, vmm.ErrNotPaused
			}
			time.Sleep(100 * time.Microsecond)
			stat, err = thread.Stat()
		}
		if err != nil {
			return nil, err
		}
		status, err := thread.NewStatus()
		if err != nil {
			return nil, err
		}
		counts[thread.PID] = status.VoluntaryCtxtSwitches
	}
	return counts, nil
}

var errWithinInstruction = fmt.Errorf("%w: Firecracker has paused the VM in the middle of an access to a device, which a snapshot would repeat; "+
	"resume the VM and try again, or use Firecracker 1.19.0", api.InvalidArgument)

// pause pauses a running VM between two instructions. The VM may be paused after an error too.
func (p process) pause(ctx context.Context, pid int, info instance) error {
	runs, err := findRuns(pid, info) // first, since a VM that shares its memory has thousands of areas
	if err != nil {
		return err
	}
	for try := 1; ; try++ {
		// Once the request is sent, we must have its answer before we resume the VM.
		if err := p.setState(context.WithoutCancel(ctx), "Paused"); err != nil {
			return err
		}
		err := checkRuns(pid, runs)
		if !errors.Is(err, errWithinInstruction) || try == pauseTries {
			return err
		}
		if err := p.resume(); err != nil {
			return err
		}
		if !clock.Sleep(ctx, time.Duration(try)*100*time.Microsecond) { // for the processor to enter KVM again
			return ctx.Err()
		}
	}
}

// checkBetweenInstructions refuses a paused VM if a device has seen an access that the saved registers would not show.
func checkBetweenInstructions(pid int, info instance) error {
	runs, err := findRuns(pid, info)
	if err != nil {
		return err
	}
	return checkRuns(pid, runs)
}

// findRuns returns the address of each processor's kvmRun, unless this release needs no check of those.
func findRuns(pid int, info instance) (addresses []int64, err error) {
	if info.finishesIO() {
		return nil, nil
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	areas, err := process.ProcMaps()
	for _, area := range areas {
		if strings.Contains(area.Pathname, ":kvm-vcpu:") && area.Offset == 0 {
			addresses = append(addresses, int64(area.StartAddr))
		}
	}
	return addresses, err
}

func checkRuns(pid int, addresses []int64) error {
	for _, address := range addresses {
		var run kvmRun
		if _, err := vmm.MemoryOf(pid).ReadAt(run[:], address); err != nil {
			return err
		}
		if run.isWithinAccess() {
			return errWithinInstruction
		}
	}
	return nil
}

// A kvmRun is the start of struct kvm_run, from the kernel's include/uapi/linux/kvm.h. It says why a processor last left KVM.
type kvmRun [40]byte

// isWithinAccess reports whether the processor has left KVM for an access that must not happen twice.
// KVM finishes such an instruction only when it is entered again.
func (r kvmRun) isWithinAccess() bool {
	const exitIO, exitMMIO, serialStatusPort = 2, 6, 0x3fd
	switch binary.NativeEndian.Uint32(r[8:]) {
	case exitIO:
		return binary.NativeEndian.Uint16(r[34:]) != serialStatusPort
	case exitMMIO:
		// On x86, KVM has finished a write by now, and reading a virtio device's register changes nothing.
		return runtime.GOARCH != "amd64"
	}
	return false
}
