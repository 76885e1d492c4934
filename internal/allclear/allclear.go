// Package allclear lets a shard promise, for a short time, that it will show no layer as lost.
//
// No snapshot may be confirmed on a layer that is known to be lost, so a publish asks the shards of its ancestors. A popular
// template's shard would be asked by every node all the time. If that shard knows of no loss at all, its answer is an
// all-clear, on which the asking node relies until it ends. In return the shard shows no finding, and answers no
// reader's report, until its all-clears have ended. lab/model/all_clear.go checks this, and journal/all-clear.md has the reasons.
package allclear

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// Lasts is how long an all-clear binds its shard. A reader's report may wait that long, and gives up after 2 s.
	Lasts = relied + ClockLoss
	// relied is how long after its question a node relies on the answer.
	relied = 450 * time.Millisecond
	// ClockLoss is the most that the guarantees let one node's monotonic clock lose against another's in three seconds.
	// It may lose that all at once, as when its VM is paused.
	ClockLoss = 500 * time.Millisecond
)

// An Issuer gives the all-clears of one epoch of a shard. A nil Issuer gives none.
type Issuer struct {
	mu         sync.Mutex
	lastEnds   time.Time
	withheldBy int
}

// NewIssuer must be called after the epoch has begun. Earlier leaders can give no all-clear then, but their last may still run.
func NewIssuer() *Issuer { return &Issuer{lastEnds: time.Now().Add(Lasts)} }

// Offer reports whether the answer to a question may be an all-clear. Call it before looking for losses.
func (i *Issuer) Offer() bool {
	if i == nil {
		return false
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.withheldBy > 0 {
		return false
	}
	i.lastEnds = time.Now().Add(Lasts)
	return true
}

func (i *Issuer) left() time.Duration {
	if i == nil {
		return 0
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	return time.Until(i.lastEnds)
}

// HaveEnded reports whether no node relies on an all-clear.
func (i *Issuer) HaveEnded() bool { return i.left() <= 0 }

// Outlast waits until the all-clears that have been offered so far have ended. Later ones may have begun by then.
func (i *Issuer) Outlast(ctx context.Context) error {
	if left := i.left(); left > 0 && !clock.Sleep(ctx, left) {
		return ctx.Err()
	}
	return nil
}

// Withhold offers no all-clear until resume is called.
func (i *Issuer) Withhold() (resume func()) {
	if i == nil {
		return func() {}
	}
	i.addWithholder(1)
	return func() { i.addWithholder(-1) }
}

func (i *Issuer) addWithholder(n int) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.withheldBy += n
}

// Heard has the all-clears on which a node relies. Its zero value has none.
type Heard struct {
	ends [ids.MaxShards]atomic.Pointer[time.Time]
}

// Note records an all-clear, given a time from before its question was sent.
func (h *Heard) Note(from ids.Shard, asked time.Time) { h.ends[from].Store(new(asked.Add(relied))) }

// Has reports whether a shard's all-clear is in force.
func (h *Heard) Has(from ids.Shard) bool {
	ends := h.ends[from].Load()
	return ends != nil && time.Now().Before(*ends)
}
