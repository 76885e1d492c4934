package resume

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/cores"
)

const (
	// idleInterval is the shortest period over which idleness is measured. The kernel counts in
	// steps of 10 ms.
	idleInterval = 100 * time.Millisecond
	// minIdle is the fraction of CPU time that must be idle before we do speculative work. A host that has been busy needs
	// calmIdle, because a crowd of VMs that wait for their pages leaves gaps.
	minIdle  = 0.2
	calmIdle = 0.5
)

// An IdleMeter tells whether the host has spare CPU time. If it has none, prefetching only slows
// the VMs down, because the time that one VM spends waiting for the store is already used by
// another.
type IdleMeter struct {
	// read returns the idle seconds and the total seconds of the cores.
	read func() (idle, total float64)

	mu          sync.Mutex
	readAt      time.Time
	idle, total float64
	wasBusy     bool
}

// NewIdleMeter returns a meter of the cores on which this process may run.
func NewIdleMeter() *IdleMeter { return &IdleMeter{read: cores.Read} }

// IsBusy reports whether the host has been busy since the last measurement. If that was less than
// idleInterval ago, it repeats its last answer.
func (m *IdleMeter) IsBusy() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.readAt) < idleInterval {
		return m.wasBusy
	}
	idle, total := m.read()
	least := minIdle
	if m.wasBusy {
		least = calmIdle
	}
	m.wasBusy = idle-m.idle < least*(total-m.total)
	m.readAt = time.Now()
	m.idle = idle
	m.total = total
	return m.wasBusy
}

// await returns once the host is not busy, or at the deadline.
func (m *IdleMeter) await(ctx context.Context, deadline time.Time) {
	for ctx.Err() == nil && time.Now().Before(deadline) && m.IsBusy() {
		clock.Sleep(ctx, idleInterval)
	}
}
