package raft

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

const (
	// A running replica consents to a claim after this long without a leader (G2).
	consentAfter = 3 * time.Second
	// A new claim is left claimWait to succeed. That doubles with each claim that finds no leader, up
	// to longestClaimWait. A majority that runs is left electionWait (G12).
	claimWait        = 3 * time.Second
	longestClaimWait = time.Minute
	electionWait     = 15 * time.Second
)

// newRun returns a value that no other run has had, and that is not 0 (G4).
func newRun() uint64 { return rand.Uint64() | 1 }

// A heardGroup is the latest group of a shard that a node has heard of.
type heardGroup struct {
	mu     sync.Mutex
	number uint64
	at     time.Time
	unled  int // how many groups it has heard of since its replica last had a leader
}

func (g *heardGroup) latest() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.number
}

// hear takes note of a group, and returns the latest.
func (g *heardGroup) hear(number uint64) uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if number > g.number {
		if g.number > 0 { // the first is only the group that the disk was in
			g.unled++
		}
		g.number, g.at = number, time.Now()
	}
	return g.number
}

// led says that a group has a leader.
func (g *heardGroup) led(number uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if number == g.number {
		g.unled = 0
	}
}

// mayYetSucceed reports whether the group's claim is too young to be replaced.
func (g *heardGroup) mayYetSucceed(first time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.unled > 0 && time.Since(g.at) < min(first<<min(g.unled-1, 10), longestClaimWait)
}

// A claimer works with the bucket for a replica at the gate, so that the gate never waits for the bucket.
type claimer struct {
	k     *supervisor
	since time.Time
	news  atomic.Pointer[claimNews]

	possible time.Time // since when a claim has been possible, or zero
}

// claimNews is how far a claimer has got.
type claimNews struct {
	why      error // why the replica has no pass yet; ErrNoHead if it must poll instead
	claiming bool  // see cluster.Replica.Claiming
}

var errRegrouping = errors.New("the shard is regrouping")

// startClaimer returns a claimer that works until stop is called.
func (k *supervisor) startClaimer(ctx context.Context, since time.Time) (c *claimer, stop func()) {
	c = &claimer{k: k, since: since}
	c.tell(errors.New("reading the shard's head in the bucket"), false)
	ctx, stop = context.WithCancel(ctx)
	k.e.background.Go(func() {
		for ctx.Err() == nil {
			c.try(ctx)
		}
	})
	return c, stop
}

func (c *claimer) tell(why error, claiming bool) {
	previous := c.news.Swap(&claimNews{why, claiming})
	if errors.Is(why, ErrNoHead) && !errors.Is(previous.why, ErrNoHead) {
		c.k.e.peers.Announce() // wakes the gate
	}
}

// try reads the head, and claims it if that becomes possible within one poll.
func (c *claimer) try(ctx context.Context) {
	k, e := c.k, c.k.e
	if changed := e.peers.Changed(); k.view().Quorate(k.shard) {
		pause(ctx, changed)
		return
	}
	stored, err := e.readHead(ctx, k.shard)
	if err != nil {
		c.tell(fmt.Errorf("reading the shard's head in the bucket: %w", err), false)
		clock.Sleep(ctx, e.opts.PollEvery/2)
		return
	}
	head := stored.Head()
	k.learnFrom(head)
	for read := time.Now(); ctx.Err() == nil && time.Since(read) < e.opts.PollEvery; {
		changed := e.peers.Changed()
		if c.isDue(k.view(), head) {
			c.claim(ctx, stored)
			clock.Sleep(ctx, e.opts.PollEvery)
			return
		}
		pause(ctx, changed)
	}
}

// learnFrom takes note of what a head says.
func (k *supervisor) learnFrom(head cluster.Head) {
	k.group.hear(head.Group)
	if head.ShippedSinceClaim() {
		k.group.led(head.Group)
	}
	k.e.learnMembers(k.shard, head)
}

// isDue reports whether this replica should claim now, and otherwise tells why not.
func (c *claimer) isDue(view cluster.View, head cluster.Head) bool {
	k, e := c.k, c.k.e
	if _, err := c.propose(view, head); err != nil {
		c.possible = time.Time{}
		c.tell(err, false)
		return false
	}
	if c.possible.IsZero() {
		c.possible = time.Now()
		c.tell(errRegrouping, true)
	}
	turn := (pollsToWait + 1) * e.opts.PollEvery
	wait := time.Duration(view.ClaimersBefore(k.shard, head.Members, c.id())) * turn
	if !view.Cold(k.shard) {
		wait += e.tuning.electionWait
	}
	return time.Since(c.possible) >= wait && !k.group.mayYetSucceed(e.tuning.claimWait)
}

func (c *claimer) id() uint64 { return c.k.phase.Load().id }

func (c *claimer) propose(view cluster.View, head cluster.Head) (cluster.Claim, error) {
	claim, err := view.Propose(c.k.shard, head, c.since)
	switch {
	case err != nil:
		return claim, err
	case c.k.e.room.Load() == exhausted:
		return claim, ErrFull
	case claim.Runs[c.id()] == 0 || c.k.members().Removed(c.id()):
		return claim, errors.New("waiting for the shard's voters to regroup")
	}
	return claim, nil
}

func (c *claimer) claim(ctx context.Context, stored StoredHead) {
	k, e := c.k, c.k.e
	err := e.claim(ctx, k.shard, stored, func() (cluster.Claim, error) { return c.propose(e.peers.View(), stored.Head()) })
	if err == nil {
		c.tell(errRegrouping, true)
		return
	}
	if !errors.Is(err, errHeadChanged) {
		c.tell(err, false)
		return
	}
	if now, err := e.readHead(ctx, k.shard); err == nil && now.Head().Group == stored.Head().Group {
		c.tell(cluster.ErrObjected, false)
	}
}
