package gossip

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

// Some hypervisors move the monotonic clock forward when they resume a snapshot. The node then finds no leap in another's clock,
// and sees only that it has not run for a while. A stopped process sees the same, so only a long pause counts as a lapse.
const (
	longestPause = time.Minute
	wakeEvery    = 5 * time.Second
)

// checkPause counts a pause that has just ended. Every reader of Lapses calls it, because a message may be read before
// watchPauses wakes. The count rises before the time is noted, so no reader misses the pause, though several may count it.
func (p *Peers) checkPause(uptime time.Duration) {
	if uptime-time.Duration(p.awakeAt.Load()) > longestPause {
		p.pauses.Add(1)
		p.awakeAt.Store(int64(uptime))
	}
}

// watchPauses notes that this node runs, and announces each long pause.
func (p *Peers) watchPauses(ctx context.Context) {
	var announced uint64
	for {
		uptime := p.opts.Self.Clock.read().Uptime
		p.checkPause(uptime)
		p.awakeAt.Store(int64(uptime))
		if pauses := p.pauses.Load(); pauses != announced {
			announced = pauses
			p.opts.Log.Warn("this node was stopped for long, and may have been resumed from a snapshot, so its replicas start again", "over", longestPause)
			p.mu.Lock()
			p.announceLapse()
			p.mu.Unlock()
		}
		if !clock.Sleep(ctx, wakeEvery) {
			return
		}
	}
}
