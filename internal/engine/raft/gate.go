package raft

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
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
	k.heldBy = nil
	for ctx.Err() == nil && !k.obsolete(d) {
		waiting.heldBy = k.heldBy
		k.enter(waiting)
		changed := k.e.peers.Changed()
		select {
		case answer := <-k.force:
			answer <- k.override(ctx, d)
		default:
		}
		if err := d.breaker.Err(); err != nil && k.damage == nil {
			return cluster.Pass{}, err
		}
		if k.damage != nil && time.Since(began) > damageTimeout {
			k.damage = nil
			break
		}
		pass, err := k.tryPass(ctx, d, since, &confirmation, time.Since(began) < confirmQuorumTimeout)
		if err == nil {
			return pass, nil
		}
		if time.Since(complained) > 3*time.Second && err.Error() != waiting.why {
			waiting.why = err.Error()
			complained = time.Now()
			k.log.Warn("the replica cannot start yet", "why", err)
		}
		pause(ctx, changed)
	}
	return cluster.Pass{}, errRestart
}

func (k *supervisor) tryPass(ctx context.Context, d *disk, since time.Time, confirmation *confirmationProgress, gently bool) (cluster.Pass, error) {
	if k.e.room.Load() == exhausted {
		return cluster.Pass{}, ErrFull
	}
	if k.removed() {
		return cluster.Pass{}, errors.New("the replica was removed; its log is kept for a forced start until the shard has a leader")
	}
	if k.members().At(k.e.self.URL) != k.id {
		return cluster.Pass{}, errors.New("waiting to hear the shard's member list")
	}
	if view := k.e.peers.View(); view.Quorate(k.shard) && len(view.Members[k.shard].Voters) > 1 {
		if pass, err := k.askQuorum(ctx, confirmation); err == nil || gently {
			return pass, err
		}
	}
	if failedCall(k.damage) {
		return cluster.Pass{}, fmt.Errorf("its disk has failed, and too few others run to rebuild it: %w; it keeps trying. "+
			"If the disk is lost for good, start the node with an empty dir", k.damage)
	}
	view := k.e.peers.View()
	pass, err := k.pollVoters(ctx, view, since)
	if !errors.Is(err, cluster.ErrBlank) || k.damage != nil {
		return pass, err
	}
	if !view.Bootstrapped(k.shard) {
		return pass, fmt.Errorf("%w; in a new cluster, give all nodes the same founders and replicas", err)
	}
	if err := k.found(ctx, d, view.Members[k.shard]); err != nil {
		return cluster.Pass{}, err
	}
	return k.pollVoters(ctx, k.e.peers.View(), since)
}

// errLogsLost keeps a shard from giving up commits unless an operator orders it.
var errLogsLost = errors.New("most replicas have lost their logs, so the shard may lack writes; bring back their disks, " +
	"or mount their volumes. If those are lost for good, run `tidemark force-start`")

// pollVoters polls all voters, and returns a pass whose term also records whether this is a cold
// start. Every majority includes a replica that got such a pass, so every later leader knows of it.
func (k *supervisor) pollVoters(ctx context.Context, view cluster.View, since time.Time) (cluster.Pass, error) {
	pass, err := view.PollVoters(k.shard, since)
	if err != nil {
		return pass, k.explainWait(ctx, view, since, err)
	}
	if view.Cold(k.shard) {
		if err := k.checkStored(ctx, view, since); err != nil {
			return cluster.Pass{}, err
		}
		pass.Term = max(pass.Term, view.ColdStartTerm(k.shard))
	}
	if !view.LogsLost(k.shard) {
		return pass, nil
	}
	if k.served.IsZero() {
		served, err := k.hasServed(ctx, view)
		if err != nil || !served {
			return pass, err // while a shard is being founded, most logs are empty and nothing is lost
		}
		k.served = time.Now()
	}
	// Poll again, with reports from after we learnt that the shard has served. The voters may have
	// reported empty logs only because the founding had not yet finished.
	_, err = view.PollVoters(k.shard, k.served)
	if err != nil {
		return cluster.Pass{}, err
	}
	return cluster.Pass{}, errLogsLost
}

// hasServed reports whether the shard has ever served. It asks the bucket too, because the only log
// that is left may date from the founding.
func (k *supervisor) hasServed(ctx context.Context, view cluster.View) (bool, error) {
	if view.Committed(k.shard) {
		return true, nil
	}
	return k.askBucket(ctx)
}

func (k *supervisor) askBucket(ctx context.Context) (served bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	served, err = k.e.opts.Founded(ctx, k.shard)
	if err != nil {
		return false, fmt.Errorf("asking the bucket whether the shard has served: %w", err)
	}
	return served, nil
}

func (k *supervisor) found(ctx context.Context, d *disk, bootstrapConfig cluster.Members) error {
	served, err := k.askBucket(ctx)
	if err != nil {
		return err
	}
	if served {
		return fmt.Errorf("%w, but the shard has served before; bring back one of its disks", cluster.ErrBlank)
	}
	return d.log.Found(bootstrapConfig)
}

// A quorumConfirmation says that a leader has just committed an entry in this term.
type quorumConfirmation struct {
	Term    uint64
	Members cluster.Members
	// Welcome says that the asking replica is new: no run of it has yet spoken to any leader.
	Welcome bool `json:",omitempty"`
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
				case k.removed() || cluster.Forced(v.Term) < k.members().Forced:
					return cluster.Pass{}, errors.New("the member list has changed")
				case v.Welcome || progress.first != 0 && v.Term > progress.first:
					return cluster.Pass{Term: v.Term, Floor: cluster.Position{Term: v.Term}}, nil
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
	return quorumConfirmation{s.term, r.log.Members(), r.welcome(asker, s.term)}, nil
}

// welcome reports whether this leader added the replica, and returns true only once for it. The
// replica cannot know itself that it is new, because its disk may have been wiped. But any other
// pass that it could have had would be of a later term, and the commit has just shown that no such
// term has a leader.
func (r *replica) welcome(id, term uint64) bool {
	last := r.welcomed.Load()
	return id > last && id == r.log.AddedIn(term) && r.welcomed.CompareAndSwap(last, id)
}

// override carries out an operator's forced start, in which the shard continues from this replica's
// log.
func (k *supervisor) override(ctx context.Context, d *disk) error {
	claimed, err := k.claimForcedStart(ctx)
	if err != nil {
		return err
	}
	o, stalled := k.e.peers.View().Override(k.shard)
	if !stalled || o.Survivor != k.e.self.URL || k.damage != nil || o.Term > claimed {
		return errStateChanged
	}
	k.log.Warn("forcing the shard to start; writes may be lost", "log", o.Log, "dropped", o.Drop)
	return d.log.Force(claimed, d.rows.Applied(), k.e.self.URL)
}

var errStateChanged = errors.New("the shard's state has changed; run the command again")

const (
	// claimTimeout is how long a forced start waits for the bucket.
	claimTimeout = 15 * time.Second
	// Earlier versions counted forced starts from 1, and did not always claim their numbers. Claims
	// now begin well above those.
	firstForcedClaim = 1000
)

// claimForcedStart returns a term that outranks all earlier forced starts. An absent node may have
// been forced to start without anybody in reach having heard of it. If both starts had one number,
// that node's return could undo the later one.
func (k *supervisor) claimForcedStart(ctx context.Context) (uint64, error) {
	o, stalled := k.e.peers.View().Override(k.shard)
	if !stalled {
		return 0, errStateChanged
	}
	if k.e.opts.ClaimForcedStart == nil {
		return o.Term, nil
	}
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	for {
		number, err := k.e.opts.ClaimForcedStart(ctx, k.shard, max(cluster.Forced(o.Term), firstForcedClaim))
		if err == nil {
			return cluster.ForcedTerm(number), nil
		}
		// A node that has just started has yet to check its bucket.
		if !clock.Sleep(ctx, tick) {
			return 0, fmt.Errorf("a forced start needs the first bucket, which tells whether an absent node was forced to start before; "+
				"mend the store, and run the command again: %w", err)
		}
	}
}
