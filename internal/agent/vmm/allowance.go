package vmm

import (
	"context"
	"os"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxTurnWait is how long a capture waits for its turn. The one before it may be
// waiting for a VM whose disk waits for the store, and must not stop all others.
const maxTurnWait = 2 * time.Second

// An Allowance bounds the captured pages that a process has mapped, and that count in
// its resident size. Captures take turns while their VMs still run. What does not fit is
// mapped piece by piece during the pause, which is slower. A nil Allowance bounds nothing.
type Allowance struct {
	limit int64
	bytes *semaphore.Weighted
}

// NewAllowance returns an Allowance of about so many bytes.
func NewAllowance(limit int64) *Allowance {
	limit -= limit % int64(os.Getpagesize())
	return &Allowance{limit: limit, bytes: semaphore.NewWeighted(limit)}
}

// take returns how many of the wanted bytes the caller may keep mapped, until it gives them back.
func (a *Allowance) take(wanted int64) int64 {
	if a == nil {
		return wanted
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxTurnWait)
	defer cancel()
	taken := min(wanted, a.limit)
	err := a.bytes.Acquire(ctx, taken)
	if err != nil {
		return 0
	}
	return taken
}

func (a *Allowance) give(taken int64) {
	if a != nil {
		a.bytes.Release(taken)
	}
}
