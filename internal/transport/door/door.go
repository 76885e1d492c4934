// Package door turns calls away from a node that is short of CPU, before any work is done for them.
// Go's scheduler has no priorities, so Raft's heartbeats wait behind every call that is let in.
// journal/overload.md has the measurements.
package door

import (
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/delay"
	"github.com/tidemark/tidemark/internal/base/threads"
	"github.com/tidemark/tidemark/internal/transport/limit"
)

// A rank says how many calls a congested node may be working on, for each of its cores, and still admit this one.
type rank int

const (
	// exempt calls are few, or come from calls that were admitted, or must get through an overload.
	exempt rank = 0
	// retried calls were turned away before. They get what room is left, so that a backlog delays no new caller.
	retried rank = 64
	// beginning calls lead to more calls.
	beginning rank = 256
	// finishing calls end what an admitted call has begun.
	finishing rank = 512
)

// mostRetries is a further limit for retried calls, which counts only those. With more of them,
// a backlog would keep the node full, and new calls slow, for as long as it lasted.
const mostRetries rank = 4

// A Call is what is known of a call before its request is read.
type Call struct {
	Procedure         string
	IsRetry, FromNode bool
}

func (c Call) rank() rank {
	switch c.Procedure {
	case api.RepositoryServicePinProcedure, api.RepositoryServiceAddLayersProcedure, api.RepositoryServiceGetNameProcedure,
		api.RepositoryServiceGetSnapshotProcedure, api.RepositoryServiceGetLayerProcedure, api.RepositoryServiceDeleteSnapshotProcedure:
		if c.IsRetry {
			return retried
		}
		return beginning
	case api.RepositoryServiceReleaseProcedure, api.RepositoryServiceSealProcedure, api.RepositoryServicePublishProcedure:
		return finishing
	}
	return exempt
}

const (
	// A call counts for one or two periods at most. One that takes longer waits for something other than the CPU.
	period = 200 * time.Millisecond
	// The node is congested for a period after a goroutine has waited this long for a core.
	longestDelay = 5 * time.Millisecond
	probeEvery   = 5 * time.Millisecond
	// A node's cores may be slow, or shared with other processes. So if goroutines wait for longer than usualDelay,
	// the room for calls that are not finishing shrinks in proportion, until it is mostNarrowing times smaller.
	usualDelay    = 15 * time.Millisecond
	mostNarrowing = 16
	// A crowd that comes after a calm may be only a burst, so at first all its calls rank as finishing.
	burstLasts = 300 * time.Millisecond
	calmAfter  = time.Second
)

// A crowd counts the calls in progress that began in this period, and in the last.
type crowd [2]int

// A Door is safe for concurrent use. A nil Door admits every call.
type Door struct {
	cores  int
	opened time.Time
	probe  func(due time.Time) time.Duration // tests replace it

	mu     sync.Mutex
	period int64
	// Calls that need the store pile up when it is slow, so they are counted apart, and leave room for pins.
	needingStore, others      crowd
	retries                   crowd     // these are in one of the other two as well
	probeDue                  time.Time // zero unless a probe is under way
	congestedUntil            time.Time
	waited                    time.Duration // by the last probes
	crowdedSince, lastCrowded time.Time
	turnedAway                int64
}

// New returns the door of this process.
func New() *Door {
	return &Door{cores: threads.Most(), opened: time.Now(), probe: delay.ForACore}
}

// A Pass belongs to a call in progress. Its zero value needs no Leave, but allows one.
type Pass struct {
	door    *Door
	crowd   *crowd
	period  int64
	isRetry bool
}

// Enter admits a call, or turns it away.
func (d *Door) Enter(c Call) (Pass, error) {
	rank := c.rank()
	if d == nil || rank == exempt {
		return Pass{}, nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	d.age(now)
	d.startProbe(now)
	crowd := &d.others
	if limit.NeedsStore(c.Procedure) {
		crowd = &d.needingStore
	}
	full := d.exceeds(crowd, d.narrowed(rank, now))
	if rank == retried {
		full = full || d.exceeds(&d.retries, mostRetries)
	}
	if full && d.congested(now) && !d.absorbsBurst(crowd, now) {
		d.turnedAway++
		return Pass{}, c.refusal()
	}
	crowd[0]++
	if rank == retried {
		d.retries[0]++
	}
	return Pass{d, crowd, d.period, rank == retried}, nil
}

// Leave ends the call.
func (p Pass) Leave() {
	if p.door == nil {
		return
	}
	p.door.mu.Lock()
	defer p.door.mu.Unlock()
	if age := p.door.period - p.period; age < int64(len(p.crowd)) {
		p.crowd[age]--
		if p.isRetry {
			p.door.retries[age]--
		}
	}
}

// TurnedAway returns how many calls the door has turned away.
func (d *Door) TurnedAway() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.turnedAway
}

func (d *Door) age(now time.Time) {
	present := int64(now.Sub(d.opened) / period)
	for range min(present-d.period, int64(len(d.others))) {
		d.needingStore = crowd{0, d.needingStore[0]}
		d.others = crowd{0, d.others[0]}
		d.retries = crowd{0, d.retries[0]}
	}
	d.period = present
}

func (d *Door) exceeds(c *crowd, r rank) bool { return c[0]+c[1] >= int(r)*d.cores }

// absorbsBurst notes that the node is crowded, and reports whether it admits a call all the same.
func (d *Door) absorbsBurst(c *crowd, now time.Time) bool {
	if now.Sub(d.lastCrowded) > calmAfter {
		d.crowdedSince = now
	}
	d.lastCrowded = now
	return now.Sub(d.crowdedSince) < burstLasts && !d.exceeds(c, finishing)
}

// startProbe does nothing unless the door could close, so that only a crowded node pays for probes.
func (d *Door) startProbe(now time.Time) {
	const least = retried / mostNarrowing
	crowded := d.exceeds(&d.others, least) || d.exceeds(&d.needingStore, least)
	if crowded && d.probeDue.IsZero() {
		d.probeDue = now.Add(probeEvery)
		go d.measure(d.probeDue)
	}
}

func (d *Door) narrowed(r rank, now time.Time) rank {
	if r == finishing || d.probeDue.IsZero() {
		return r
	}
	waited := max(d.waited, now.Sub(d.probeDue), usualDelay)
	return max(rank(time.Duration(r)*usualDelay/waited), r/mostNarrowing)
}

func (d *Door) congested(now time.Time) bool {
	return now.Before(d.congestedUntil) || now.Sub(d.probeDue) > longestDelay
}

func (d *Door) measure(due time.Time) {
	waited := d.probe(due)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.probeDue = time.Time{}
	d.waited = max(waited, d.waited*3/4)
	if waited > longestDelay {
		d.congestedUntil = time.Now().Add(period)
	}
}

const refusalText = "this node is short of CPU; back off and retry with the same token"

var (
	errTurnedAway = api.TurnedAway.Errorf(api.Overloaded, refusalText)
	errOverloaded = api.Errorf(api.Overloaded, refusalText)
)

// refusal gives the cause that puts a call in its client's queue of retries. A finishing call must not wait there.
// A node that relays a call may have tried it elsewhere before, so its caller must not hear that the call had no effect.
func (c Call) refusal() error {
	if c.FromNode || c.rank() == finishing {
		return errOverloaded
	}
	return errTurnedAway
}
