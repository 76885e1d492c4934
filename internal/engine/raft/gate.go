package raft

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// confirmQuorumTimeout is how long a replica tries only for a quorum confirmation, before it also
// tries a poll of all voters. A poll deposes the leader, which then costs an election.
const confirmQuorumTimeout = 2 * time.Second

// damageTimeout is how long a damaged replica waits to be rebuilt before it tries its own data
// again, which may be the only copy left.
const damageTimeout = 30 * time.Second

// awaitPass keeps a replica at the start gate until it gets a pass. since is a time after its last
// run ended.
func (k *supervisor) awaitPass(ctx context.Context, d *disk, since time.Time) (cluster.Pass, error) {
	waiting := phase{state: cluster.Waiting, disk: d}
	switch {
	case failedCall(k.damage):
		// The disk may yet show that it has the only copy of a write, so a poll must wait for it.
		// Only a quorum confirmation proves that it can be rebuilt with no loss.
		waiting.state = cluster.Opening
	case k.damage != nil:
		waiting.state = cluster.Damaged
	}
	began := time.Now()
	complained := time.Now()
	var confirmation confirmationProgress // it says nothing of what a later run may forget
	claimer, stop := k.startClaimer(ctx, since)
	defer stop()
	k.group.hear(cluster.Group(d.status().Term))
	for ctx.Err() == nil && !k.obsolete() && !k.lapsed() {
		changed := k.e.peers.Changed()
		if _, loaded := k.loadedClaim(); loaded != 0 {
			break
		}
		// To report a group is to promise that this run enters no earlier one (G5).
		waiting.group = k.group.hear(k.view().Group(k.shard))
		waiting.claiming = claimer.news.Load().claiming
		k.enter(waiting)
		if err := d.breaker.Err(); err != nil && k.damage == nil {
			return cluster.Pass{}, err
		}
		if k.damage != nil && time.Since(began) > damageTimeout {
			k.damage = nil
			break
		}
		pass, err := k.tryPass(ctx, d, claimer, &confirmation, time.Since(began) < confirmQuorumTimeout)
		if err == nil && cluster.Group(pass.Term) < k.group.latest() {
			err = errRegrouping
		}
		if err == nil {
			return pass, nil
		}
		if time.Since(complained) > 3*time.Second && err.Error() != waiting.why {
			waiting.why = err.Error()
			waiting.stuck = cluster.IsStuck(err)
			complained = time.Now()
			k.log.Warn("the replica cannot start yet", "why", err)
		}
		pause(ctx, changed)
	}
	return cluster.Pass{}, errRestart
}

func (k *supervisor) tryPass(ctx context.Context, d *disk, c *claimer, confirmation *confirmationProgress, gently bool) (cluster.Pass, error) {
	if k.e.room.Load() == exhausted {
		return cluster.Pass{}, ErrFull
	}
	if k.removed() {
		return cluster.Pass{}, fmt.Errorf("the replica was removed, and is kept until the shard serves on %s",
			strings.Join(slices.Sorted(maps.Values(k.members().Voters)), " and "))
	}
	if k.members().At(k.e.self.URL) != k.id {
		return cluster.Pass{}, errors.New("waiting to hear the shard's member list")
	}
	view := k.view()
	if claim, id := view.Admitting(k.shard, k.runID); id == k.id && claim.Head.Group == k.group.latest() {
		if d.log != nil {
			d.log.MarkShipped(claim.Head.End)
		}
		return claim.Pass, nil
	}
	if view.Quorate(k.shard) && len(view.Members[k.shard].Voters) > 1 {
		if pass, err := k.askQuorum(ctx, confirmation); err == nil || gently {
			return pass, err
		}
	}
	if failedCall(k.damage) {
		return cluster.Pass{}, fmt.Errorf("its disk has failed, and too few others run to rebuild it: %w; it keeps trying. "+
			"If the disk is lost for good, start the node with an empty dir", k.damage)
	}
	if view.Quorate(k.shard) {
		return k.pollWarm(c.since)
	}
	if why := c.news.Load().why; !errors.Is(why, ErrNoHead) && !view.Upgrading(k.shard) {
		return cluster.Pass{}, why
	}
	return k.pollCold(ctx, d, c.since)
}

// pollWarm lets a replica into a group that serves, if that cannot change its leader for a quorum
// confirmation, as when it has only one voter.
func (k *supervisor) pollWarm(since time.Time) (cluster.Pass, error) {
	view := k.view()
	pass, err := view.PollVoters(k.shard, since)
	if err != nil {
		return cluster.Pass{}, err
	}
	if view.Cold(k.shard) || cluster.Group(pass.Floor.Term) != cluster.Group(pass.Term) {
		return cluster.Pass{}, errRegrouping
	}
	return pass, nil
}

// A quorumConfirmation says that a leader has just committed an entry in this term.
type quorumConfirmation struct {
	Term    uint64
	Members cluster.Members
	// Welcome says that the asking replica is new: no run of it has yet spoken to any leader.
	Welcome bool `json:",omitempty"`
	// KeptSince is that of the leader's pass, in case the asking replica begins the group's first epoch.
	KeptSince uint64 `json:",omitempty"`
}

// A confirmationProgress is how far a quorum confirmation has got. It lasts for one stay at the
// gate, so that a replica deposes only one leader, however slow the steps are.
type confirmationProgress struct {
	first uint64 // the term of the first commit, or 0
}

// askQuorum gets a pass by quorum confirmation. It asks the other replicas to commit an entry,
// change their leader, and commit again. After the first commit, nothing depends on what this
// replica may have forgotten. After the change, no leader remembers what it had acknowledged
// either. A new replica (see Welcome) needs no change of leader, since there is nothing to
// remember.
func (k *supervisor) askQuorum(ctx context.Context, progress *confirmationProgress) (cluster.Pass, error) {
	err := errors.New("the shard has no leader")
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < confirmQuorumTimeout; {
		changed := k.e.peers.Changed()
		if leader := k.e.Leader(k.shard); leader != "" {
			var v quorumConfirmation
			v, err = k.askLeader(ctx, leader, progress.first)
			if err == nil {
				k.e.peers.Learn(k.shard, v.Members)
				switch {
				case k.removed():
					return cluster.Pass{}, errors.New("the member list has changed")
				case v.Welcome || progress.first != 0 && v.Term > progress.first:
					return cluster.Pass{Term: v.Term, Floor: cluster.Position{Term: v.Term}, KeptSince: v.KeptSince}, nil
				}
				err = errors.New("the leader has not changed")
				if progress.first == 0 {
					progress.first = v.Term
					continue
				}
			}
		}
		pause(ctx, changed)
	}
	return cluster.Pass{}, err
}

// askLeader calls confirmQuorum on another node. It waits for as long as that node's commit may take.
func (k *supervisor) askLeader(ctx context.Context, leader string, resign uint64) (v quorumConfirmation, err error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout+time.Second)
	defer cancel()
	url := fmt.Sprintf("%s%s%d?replica=%d&resign=%d", leader, confirmQuorumPath, k.shard, k.id, resign)
	err = k.e.self.Call(ctx, http.MethodPost, url, &v)
	return v, err
}

// confirmQuorum commits an entry for a replica at the start gate. If this replica leads in the term
// resign, it steps down instead.
func (r *replica) confirmQuorum(asker, resign uint64) (quorumConfirmation, error) {
	s := r.leading.Load()
	if s == nil {
		return quorumConfirmation{}, errNotLeading
	}
	if s.term == resign {
		r.resign.Store(resign)
		r.nudge()
		return quorumConfirmation{}, errors.New("the leader is stepping down")
	}
	if _, err := s.do(barrier); err != nil {
		return quorumConfirmation{}, err
	}
	return quorumConfirmation{s.term, r.log.Members(), r.welcome(asker, s.term), r.pass.KeptSince}, nil
}

// welcome reports whether this leader added the replica, and returns true only once for it. The
// replica cannot know itself that it is new, because its disk may have been wiped. But any other
// pass that it could have had would be of a later term, and the commit has just shown that no such
// term has a leader.
func (r *replica) welcome(id, term uint64) bool {
	last := r.welcomed.Load()
	return id > last && id == r.log.AddedIn(term) && r.welcomed.CompareAndSwap(last, id)
}
