package vmm

import (
	"context"
	"os"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxTurnWait is the longest that a capture waits for its turn. The capture before it may be stuck
// on a VM whose disk is waiting for the store, and that must not stop all other captures.
const maxTurnWait = 2 * time.Second

// An Allowance limits how many bytes of captured pages the agent keeps mapped, because those count
// towards its resident size. Captures wait for their share before they pause their VMs. Pages that
// do not fit are mapped piece by piece during the pause, which is slower. A nil Allowance has no
// limit.
type Allowance struct {
	limit int64
	bytes *semaphore.Weighted
}

// NewAllowance returns an Allowance of about limit bytes.
func NewAllowance(limit int64) *Allowance {
	limit -= limit % int64(os.Getpagesize())
	return &Allowance{limit: limit, bytes: semaphore.NewWeighted(limit)}
}

// take reserves up to wanted bytes, and returns how many it reserved. The caller may keep that many
// mapped until it calls give.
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
