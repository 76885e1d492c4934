package life

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/health"
)

const (
	// silentIntervals is how many heartbeats an earlier life must have missed.
	silentIntervals = 3
	// A life that is not found silent in this many looks, one for each interval, is
	// running on another machine. A failover also restarts the count of silence, so
	// one look is not enough.
	looksToProveAlive = 12
)

// FenceEarlier fences the recorded lives that are over, and returns when none is
// left or ctx has ended.
//
// A record from another boot may have come with a copied state directory or a cloned
// disk, and its life may be running VMs elsewhere. So a life is fenced only if it was
// on this very hardware, and the catalog too has stopped hearing from it.
func (l *Life) FenceEarlier(ctx context.Context) {
	l.mu.Lock()
	earlier := slices.Clone(l.record.Earlier)
	l.mu.Unlock()
	var group sync.WaitGroup
	for _, old := range earlier {
		group.Go(func() {
			if l.resolve(ctx, old) {
				l.forgetEarlier(old)
			}
		})
	}
	group.Wait()
}

// resolve reports true once an earlier life is fenced, or is seen to be another machine's.
func (l *Life) resolve(ctx context.Context, old identity) bool {
	defer l.o.Health.Clear(old.Holder)
	sameMachine := old.Machine.provablySame(l.identity().Machine)
	for timesHeard := 0; timesHeard < looksToProveAlive; {
		interval := l.heartbeatInterval()
		holder, err := l.find(ctx, old)
		switch {
		case err != nil || interval == 0:
		case holder == nil || holder.Fenced:
			return true
		case holder.Watched && !holder.Suspect && time.Duration(holder.UnheardMs)*time.Millisecond < silentIntervals*interval:
			timesHeard++
		case sameMachine && holder.Watched:
			err = l.o.Client.Fence(ctx, old.Holder, "the machine has rebooted, and is now holder "+l.identity().Holder)
			l.o.Log.Info("fencing this machine's earlier life", "holder", old.Holder, "error", err)
		default:
			l.reportUnsure(old)
		}
		if !clock.Sleep(ctx, max(interval, 100*time.Millisecond)) {
			return false
		}
	}
	l.o.Log.Warn("the state directory came from a machine that is still running, whose holds are left alone", "holder", old.Holder)
	return true
}

// find returns nil if the catalog does not know the life.
func (l *Life) find(ctx context.Context, old identity) (*api.Holder, error) {
	for holder, err := range l.o.Client.Holders(ctx, old.Host) {
		if err != nil || holder.Id == old.Holder {
			return holder, err
		}
	}
	return nil, nil
}

func (l *Life) reportUnsure(old identity) {
	l.o.Health.Set(old.Holder, health.Problem{
		Kind:   "agent_earlier_life_unfenced",
		What:   fmt.Sprintf("holder %s used this state directory and is silent, but nothing proves that it ran on this machine", old.Holder),
		Advice: fmt.Sprintf("If that host can no longer run its VMs, run `tidemark fence %s`. Until then its layers are kept.", old.Holder),
	})
}

func (l *Life) forgetEarlier(old identity) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.record.Earlier = slices.DeleteFunc(l.record.Earlier, func(other identity) bool { return other.Holder == old.Holder })
	err := l.save()
	if err != nil {
		l.o.Log.Warn("cannot update the record of this host's lives", "error", err)
	}
}
