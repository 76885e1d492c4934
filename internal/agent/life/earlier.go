package life

import (
	"cmp"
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
	// silentIntervals is how many heartbeats an earlier life must have missed to count as silent.
	silentIntervals = 3
	// We check an earlier life once in each heartbeat interval. If this many checks find it still
	// sending heartbeats, it is running on another machine. One check is not enough, because the last
	// heartbeat before a quick reboot is recent too.
	looksToProveAlive = 12
)

// FenceEarlier fences the holders of earlier lives that have ended, and returns when none is left
// or ctx has ended.
//
// A record from another boot may have come with a copied state directory or a cloned disk, and its
// life may still be running VMs elsewhere. So a life is fenced only if it ran on this same hardware
// and in this very directory, the directory has its last heartbeat, and the catalog has stopped hearing from it.
func (l *Life) FenceEarlier(ctx context.Context) {
	l.mu.Lock()
	earlier := slices.Clone(l.record.Earlier)
	l.mu.Unlock()
	var group sync.WaitGroup
	for _, old := range earlier {
		group.Go(func() {
			resolved := l.resolve(ctx, old)
			if resolved {
				l.forgetEarlier(old)
			}
		})
	}
	group.Wait()
}

// resolve waits until an earlier life is fenced or turns out to be running on another machine, and
// then returns true. It returns false if ctx ends first.
func (l *Life) resolve(ctx context.Context, old identity) bool {
	defer l.o.Health.Clear(old.Holder)
	sameDirectory := old.Directory == "" || old.Directory == l.directory
	sameMachine := sameDirectory && old.Machine.provablySame(l.identity().Machine)
	timesSilent := 0 // in a row
	for timesHeard := 0; timesHeard < looksToProveAlive; {
		interval := l.heartbeatInterval()
		holder, err := l.find(ctx, old)
		if holder.GetBeat() > old.LastBeat { // That life has run on since this disk was copied from its own.
			sameMachine = false
		}
		switch {
		case err != nil || interval == 0:
			timesSilent = 0
		case holder == nil || holder.Fenced:
			return true
		case holder.Watched && !holder.Suspect && time.Duration(holder.UnheardMs)*time.Millisecond < silentIntervals*interval:
			timesSilent = 0
			// A new leader counts every holder's silence from zero, which is no sign of life.
			if !holder.NotYetHeard {
				timesHeard++
			}
		case !sameMachine:
			l.reportUnsure(old, holder.Id)
		case timesSilent < looksToProveSilent(holder):
			timesSilent++
		default:
			fence := &api.FenceHostRequest{Holder: holder.Id, Reason: "the machine has rebooted, and is now holder " + l.identity().Holder, Rebooted: true}
			_, err = l.o.Client.Raw().FenceHost(ctx, fence)
			l.o.Log.Info("fencing this machine's earlier life", "holder", holder.Id, "error", err)
		}
		if !clock.Sleep(ctx, max(interval, 100*time.Millisecond)) {
			return false
		}
	}
	l.o.Log.Warn("the state directory came from a machine that is still running, whose holds are left alone", "holder", old.Holder)
	return true
}

// looksToProveSilent returns how many checks in a row must find a holder silent before it is fenced.
// They give a life that is still running the time to show itself.
func looksToProveSilent(holder *api.Holder) int {
	switch {
	case holder.Suspect:
		return 0
	case holder.Watched:
		// The catalog may have been unable to hear anybody until just now.
		return silentIntervals
	default:
		// A salvage forgets who sends heartbeats.
		return looksToProveAlive
	}
}

// find returns the holder of an earlier life, or nil if the catalog does not know it. A salvage gives
// every holder a new ID, but keeps the boot ID under which it registered.
func (l *Life) find(ctx context.Context, old identity) (*api.Holder, error) {
	for holder, err := range l.o.Client.Holders(ctx, old.Host) {
		if err != nil || holder.Id == old.Holder || holder.BootId == cmp.Or(old.Name, old.Boot) {
			return holder, err
		}
	}
	return nil, nil
}

func (l *Life) reportUnsure(old identity, holder string) {
	l.o.Health.Set(old.Holder, health.Problem{
		Kind:   "agent_earlier_life_unfenced",
		What:   fmt.Sprintf("holder %s used this state directory and is silent, but the directory may be a copy from another machine", holder),
		Advice: fmt.Sprintf("If that host can no longer run its VMs, run `tidemark fence %s`. Until then its layers are kept.", holder),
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
