package raft

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

// These are the steps of a claim, which a voter at the gate and a recovery both take.

const (
	// bucketTimeout bounds one request to the bucket.
	bucketTimeout = 10 * time.Second
	// A claimer waits this many polls of the question: one for a leader to see it, one for the leader's
	// response, and one to spare.
	pollsToWait = 3
	// A claim is gossiped for this long. A run that misses it needs a quorum confirmation or another claim.
	claimLifetime = time.Minute
)

var errHeadChanged = errors.New("the shard's head in the bucket has changed")

// A bucketError is a request to the bucket that has failed.
type bucketError struct{ error }

// claim begins a group in place of a head's. It calls propose after the question, so that the claim
// rests on the latest reports. It returns once the claim's pass is being gossiped.
func (e *Engine) claim(ctx context.Context, shard ids.Shard, head StoredHead, propose func() (cluster.Claim, error)) error {
	if !head.Head().Final { // a shard that has stopped has no leader to ask
		if err := e.question(ctx, head); err != nil {
			return err
		}
	}
	claim, err := propose()
	if err != nil {
		return err
	}
	group, err := e.reserveGroup(ctx, shard, claim.Head.Group)
	if err != nil {
		return err
	}
	claim = claim.InGroup(group)
	if err := e.writeClaim(ctx, shard, head, claim); err != nil {
		return err
	}
	return e.admit(ctx, shard, claim)
}

// question gives a leader that this node cannot hear the time to object, by changing the head (G3).
// That keeps a copy of a cluster from deposing its original.
func (e *Engine) question(ctx context.Context, head StoredHead) error {
	asking, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	if err := e.opts.Archive.Ask(asking); err != nil {
		return bucketError{fmt.Errorf("asking through the bucket whether the shard runs elsewhere: %w", err)}
	}
	poll := e.opts.PollEvery
	slow := max(poll, time.Second)
	for began := time.Now(); time.Since(began) < pollsToWait*poll; {
		if !clock.Sleep(ctx, poll/2) {
			return ctx.Err()
		}
		sent := time.Now()
		reading, cancel := context.WithTimeout(ctx, bucketTimeout)
		replaced, err := head.Replaced(reading)
		cancel()
		if err != nil { // the leader may be unable to respond, so the caller starts over
			return bucketError{fmt.Errorf("reading the shard's head in the bucket: %w", err)}
		}
		if replaced {
			return errHeadChanged
		}
		// The limit grows, so that a store which is always slow does not keep the shard from starting.
		if took := time.Since(sent); took > slow {
			began, poll, slow = time.Now(), took, 2*took
		}
	}
	return nil
}

// reserveGroup returns a number that no other claim has had. If the head has gone back, an absent disk
// may be of a later group than anything in reach shows. It must not pass for the new group's, or outrank that.
func (e *Engine) reserveGroup(ctx context.Context, shard ids.Shard, lowest uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	group, err := e.opts.Archive.ReserveGroup(ctx, shard, lowest)
	if err != nil {
		return 0, bucketError{fmt.Errorf("claiming the shard's head in the bucket: %w", err)}
	}
	return group, nil
}

func (e *Engine) writeClaim(ctx context.Context, shard ids.Shard, head StoredHead, claim cluster.Claim) error {
	writing, cancel := e.timeForHead(ctx)
	defer cancel()
	err := head.Claim(writing, claim)
	if err == nil {
		return nil
	}
	now, readErr := e.readHead(ctx, shard)
	if readErr != nil || now.Version() == head.Version() {
		return bucketError{fmt.Errorf("claiming the shard's head in the bucket: %w", err)}
	}
	// The reply may have been lost.
	if landed := now.Claimed(); landed.Head.Group == claim.Head.Group && maps.Equal(landed.Runs, claim.Runs) {
		return nil
	}
	return errHeadChanged
}

// admit gossips a claim that has landed, waits for the reports of its runs, and gossips its pass (G5).
func (e *Engine) admit(ctx context.Context, shard ids.Shard, claim cluster.Claim) error {
	e.opts.Log.Info("the shard regroups", "shard", shard, "group", claim.Head.Group, "replicas", len(claim.Runs))
	e.gossipClaim(shard, claim)
	ctx, cancel := context.WithTimeout(ctx, e.tuning.electionWait)
	defer cancel()
	for ctx.Err() == nil {
		changed := e.peers.Changed()
		view := e.peers.View()
		if pass, ready := view.PassFor(shard, claim); ready {
			claim.Pass = pass
			e.gossipClaim(shard, claim)
			return nil
		}
		if view.Group(shard) > claim.Head.Group || view.RunHasEnded(shard, claim) {
			break
		}
		pause(ctx, changed)
	}
	return errors.New("a replica that had agreed to regroup has stopped")
}

type gossipedClaim struct {
	cluster.Claim
	at time.Time
}

func (e *Engine) gossipClaim(shard ids.Shard, claim cluster.Claim) {
	e.mu.Lock()
	if claim.Head.Group >= e.claims[shard].Head.Group {
		e.claims[shard] = gossipedClaim{claim, time.Now()}
	}
	e.mu.Unlock()
	e.peers.Announce()
}

// recentClaims returns the claims for the node's report. The caller holds mu.
func (e *Engine) recentClaims() map[ids.Shard]cluster.Claim {
	maps.DeleteFunc(e.claims, func(_ ids.Shard, c gossipedClaim) bool { return time.Since(c.at) > claimLifetime })
	if len(e.claims) == 0 {
		return nil
	}
	recent := make(map[ids.Shard]cluster.Claim, len(e.claims))
	for shard, c := range e.claims {
		recent[shard] = c.Claim
	}
	return recent
}

// watchHead tells the supervisor if another group has taken the head from this leader's, although
// gossip has not told of it. The replicas then wait at the gate, where they can regroup or be recovered.
func (s *shard) watchHead() {
	k := s.r.k
	clock.Sleep(s.ctx, k.e.opts.PollEvery/2) // A new leader has usually begun to ship by then.
	for clock.SleepUntilNext(s.ctx, k.e.opts.PollEvery) {
		if k.e.opts.Archive.Ships(k.shard) {
			continue
		}
		if head, err := k.e.readHead(s.ctx, k.shard); err == nil {
			k.group.hear(head.Head().Group)
			end := head.Head().End
			if term, err := s.r.log.TermAt(end.Index); err == nil && term == end.Term {
				s.MarkShipped(end) // A leader that cannot ship may still change one voter (G8).
			}
		}
	}
}
