package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// A shard goes on with its log's bucket alone while another is down (G23). A node that starts meanwhile can neither check nor
// compare all its buckets, so it does both for each one that answers. Such a bucket takes Tidemark's own objects, and no layers.

// The name of a probe that is for one bucket ends in that bucket's index. A node that does not know this form refuses it, and has no vote.
var probeName = regexp.MustCompile(`^[A-Z2-7]{26}(?:-([0-9]{1,4}))?$`)

// newProbeName takes all the guards, or one.
func (l *Layers) newProbeName(guards []*guard) string {
	if len(guards) == len(l.guards) {
		return rand.Text()
	}
	return fmt.Sprintf("%s-%d", rand.Text(), guards[0].index)
}

// guardsOfProbe returns nil if the name is not that of a probe.
func (l *Layers) guardsOfProbe(name string) []*guard {
	parts := probeName.FindStringSubmatch(name)
	if parts == nil {
		return nil
	}
	if parts[1] == "" {
		return l.guards
	}
	index, _ := strconv.Atoi(parts[1]) // It has only digits.
	if index >= len(l.guards) {
		return nil
	}
	return l.guards[index : index+1]
}

// recognisedAlone returns nil if this bucket is recognised, and the others raise no doubt about it. One that is
// foreign does, and so does one that has never passed a check, since the node's configuration may be wrong.
func (g *guard) recognisedAlone() error {
	if !g.checkedBefore.Load() || slices.ContainsFunc(g.layers.guards, (*guard).isForeign) {
		return recognised(g.layers.guards...)
	}
	return recognised(g)
}

func (g *guard) isForeign() bool { return errors.Is(g.unchecked.err(), ErrForeign) }

// unshared returns why this bucket is not known to be that of the other nodes.
func (g *guard) unshared() error {
	if g.sharedAlone.Load() {
		return g.layers.otherBuckets()
	}
	return g.layers.unshared.err()
}

// inUse is Layers.inUse for this bucket.
func (g *guard) inUse() bool { return g.unshared() == nil && g.layers.stale.err() == nil }

func (l *Layers) hasFailedCheck() bool {
	return slices.ContainsFunc(l.guards, func(g *guard) bool { return !g.awaitsFirstCheck() && recognised(g) != nil })
}

// compareEach gives each bucket that it can a verdict of its own, for as long as there is none for all. A node that has moved waits for that.
func (c *Comparison) compareEach(ctx context.Context) {
	if len(c.layers.guards) == 1 || !c.pending() || c.Moved {
		return
	}
	if time.Since(c.comparedEach) < pollEvery {
		return
	}
	for _, g := range c.layers.guards {
		if g.recognisedAlone() == nil && !slices.Contains(c.confirmedAlone, g) {
			c.compareAlone(ctx, g)
			c.comparedEach = time.Now()
		}
	}
}

func (c *Comparison) compareAlone(ctx context.Context, g *guard) {
	votes, err := c.collectVotes(ctx, []*guard{g})
	if err != nil {
		return
	}
	// Even a leader needs one vote, since peers that are at work may be too old to answer.
	decides := c.leading.Load() > 0 && votes.agree >= min(votes.peers, 1)
	verdict := votes.judge(g.inUse(), decides, false)
	if errors.Is(verdict, errOtherBuckets) {
		c.objections = votes.disagree
	}
	passed := verdict == nil
	g.sharedAlone.Store(passed)
	if passed && votes.majority() {
		c.confirmedAlone = append(c.confirmedAlone, g)
	}
}

// supersedeSingleVerdicts drops the verdicts of compareEach, once there is one for all buckets.
func (c *Comparison) supersedeSingleVerdicts() {
	if c.pending() {
		return
	}
	c.confirmedAlone = nil
	for _, g := range c.layers.guards {
		g.sharedAlone.Store(false)
	}
}
