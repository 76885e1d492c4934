package raft

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

// A shard that has no head to claim starts cold by a poll of all its voters. That happens at its
// founding, and in an upgrade until it has shipped for the first time.

// pollCold returns the pass of a replica that starts without a claim. It founds the shard if that is due.
func (k *supervisor) pollCold(ctx context.Context, d *disk, since time.Time) (cluster.Pass, error) {
	view := k.view()
	pass, err := k.pollVoters(ctx, view, since)
	if !errors.Is(err, cluster.ErrBlank) {
		return pass, err
	}
	served, askErr := k.askBucket(ctx)
	switch {
	case askErr != nil:
		return cluster.Pass{}, askErr
	case served:
		return cluster.Pass{}, cluster.ErrServedBefore
	case k.damage != nil:
		return cluster.Pass{}, err
	case !view.Bootstrapped(k.shard):
		return cluster.Pass{}, fmt.Errorf("%w; in a new cluster, give all nodes the same founders and replicas", err)
	}
	if err := d.log.Found(view.Members[k.shard]); err != nil {
		return cluster.Pass{}, err
	}
	return k.pollVoters(ctx, k.view(), since)
}

// pollVoters polls all voters, and returns a pass whose term also records whether this is a cold
// start. Every majority includes a replica that got such a pass, so every later leader knows of it.
func (k *supervisor) pollVoters(ctx context.Context, view cluster.View, since time.Time) (cluster.Pass, error) {
	pass, err := view.PollVoters(k.shard, since)
	if err != nil {
		return pass, err
	}
	if view.Cold(k.shard) {
		// The record is read after the view was taken, because the voters may have gone on until then.
		if err := k.e.checkPast(ctx, k.shard, cluster.Group(view.ColdStartTerm(k.shard))); err != nil {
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
	return cluster.Pass{}, cluster.ErrLogsLost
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
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	served, err = k.e.opts.Archive.Founded(ctx, k.shard)
	if err != nil {
		return false, fmt.Errorf("asking the bucket whether the shard has served: %w", err)
	}
	return served, nil
}

// A recordCheck is a node's answer to whether its disk has the commit that the ownership record names.
type recordCheck struct{ RecordAhead bool }

// checkPast returns nil unless the bucket shows that the shard may have gone on without the disks in reach.
// They would begin this group.
func (e *Engine) checkPast(ctx context.Context, shard ids.Shard, group uint64) error {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	commit, err := e.opts.Archive.RecordedCommit(ctx, shard)
	if err != nil {
		return fmt.Errorf("reading the shard's ownership record: %w", err)
	}
	if commit == nil {
		return e.checkGroupIsNew(ctx, shard, group)
	}
	if err := e.checkRecord(ctx, shard, *commit); err != nil {
		return err
	}
	if commit.MayHideMove {
		return cluster.ErrMayHaveMoved
	}
	return nil
}

func (e *Engine) checkGroupIsNew(ctx context.Context, shard ids.Shard, group uint64) error {
	latest, err := e.opts.Archive.LatestGroup(ctx, shard)
	if err != nil {
		return fmt.Errorf("reading the shard's count of groups: %w", err)
	}
	if group <= latest {
		return cluster.ErrGroupUsed
	}
	return nil
}

// checkRecord returns nil if some voter has the commit that the ownership record names. That was
// committed before the record was written, so otherwise the shard has gone on without these disks.
func (e *Engine) checkRecord(ctx context.Context, shard ids.Shard, commit Commit) error {
	own, err := e.lookFor(shard, commit)
	if err != nil {
		return fmt.Errorf("looking for the commit that the shard's ownership record names: %w", err)
	}
	if !own.RecordAhead {
		return nil
	}
	view := e.peers.View()
	for _, url := range view.Members[shard].Voters {
		if url == e.self.URL || !view.Nodes[url].Live {
			continue
		}
		var other recordCheck
		if err := e.self.Call(ctx, http.MethodGet, fmt.Sprint(url, recordCheckPath, shard), &other); err == nil && !other.RecordAhead {
			return nil
		}
	}
	return cluster.ErrRecordAhead
}

func (e *Engine) lookForRecord(ctx context.Context, shard ids.Shard) (recordCheck, error) {
	commit, err := e.opts.Archive.RecordedCommit(ctx, shard)
	if err != nil || commit == nil {
		return recordCheck{}, err
	}
	return e.lookFor(shard, *commit)
}

func (e *Engine) lookFor(shard ids.Shard, commit Commit) (recordCheck, error) {
	d := e.usableDisk(shard)
	if d == nil {
		return recordCheck{RecordAhead: true}, nil
	}
	found, err := d.has(commit)
	return recordCheck{RecordAhead: !found}, err
}

// usableDisk returns the files of the node's replica if they are open and undamaged, or else nil.
func (e *Engine) usableDisk(shard ids.Shard) *disk {
	k := e.supervisor(shard)
	if k == nil {
		return nil
	}
	now := k.phase.Load()
	if now.state != cluster.Waiting && now.state != cluster.Running {
		return nil
	}
	return now.disk
}
