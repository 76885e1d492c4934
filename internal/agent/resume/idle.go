package resume

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/clock"
)

const (
	// idleInterval is the least time over which idleness is measured. The kernel counts in steps of 10 ms.
	idleInterval = 100 * time.Millisecond
	// minIdle is the share of the cores that must be idle for work that may prove needless.
	minIdle = 0.2
)

// An idleMeter tells whether the host has cores to spare. If it has none, fetching
// ahead only slows the VMs: while one of them waits for the store, another runs.
type idleMeter struct {
	// read returns the seconds that the cores have spent idle, and in all.
	read func() (idle, total float64)

	mu          sync.Mutex
	readAt      time.Time
	idle, total float64
	wasBusy     bool
}

// isBusy reports on the time since the call before, or repeats its last answer if that was too short.
func (m *idleMeter) isBusy() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.readAt) < idleInterval {
		return m.wasBusy
	}
	idle, total := m.read()
	m.wasBusy = idle-m.idle < minIdle*(total-m.total)
	m.readAt = time.Now()
	m.idle = idle
	m.total = total
	return m.wasBusy
}

// await returns once the host is not busy, or at the deadline.
func (m *idleMeter) await(ctx context.Context, deadline time.Time) {
	for ctx.Err() == nil && time.Now().Before(deadline) && m.isBusy() {
		clock.Sleep(ctx, idleInterval)
	}
}

// readCores counts the cores on which this process may run. After an error both
// numbers are zero, and the host counts as idle.
func readCores() (idle, total float64) {
	var allowed unix.CPUSet
	err := unix.SchedGetaffinity(0, &allowed)
	if err != nil {
		return 0, 0
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := proc.Stat()
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			idle += core.Idle + core.Iowait
			total += core.Idle + core.Iowait + core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
		}
	}
	return idle, total
}
