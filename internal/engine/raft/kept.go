package raft

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/raftlog"
)

// A keptLog is what a process remembers of a replica's log from one run to the next. Disks cannot
// show that they are not old, but a process that has outlived the run can see it.
type keptLog struct {
	since atomic.Uint64 // see cluster.Replica.KeptSince
	end   uint64        // the log has lost something if its stream ends before this position
}

// note is called now and then while the replica runs, and when it has stopped.
//
// The keeping begins only when the log is at its floor, since until then it may lack what an earlier
// process had promised. It counts from that moment and not from the pass, because an entry from after
// a later cold start is beyond the floor too, whatever that start has lost. A log counts only
// once it names its replica as a voter, since no poll takes its floor from a learner's.
func (k *keptLog) note(log *raftlog.Log) {
	if status := log.Status(); k.since.Load() == 0 && !status.BelowFloor && log.Members().Voters[status.ID] != "" {
		k.end = log.End() // the entries that reached the floor may not be durable yet
		k.since.Store(cluster.ColdStarts(status.Term))
	}
	k.end = max(k.end, log.Durable())
}

// check is called when the log has been opened again.
func (k *keptLog) check(log *raftlog.Log) {
	if log.End() < k.end {
		k.forget()
	}
}

func (k *keptLog) forget() {
	k.since.Store(0)
	k.end = 0
}

// vouchTimeout is how long a new leader waits for the voters to say whether they have kept their logs.
const vouchTimeout = 3 * time.Second

// vouch finds the value of KeptSince before the first epoch of a cold start.
func (s *shard) vouch(ctx context.Context) error {
	now := cluster.ColdStarts(s.term)
	if since := s.r.k.kept.since.Load(); since == 0 || since >= now {
		return nil
	}
	// The barrier applies the earlier cold starts, and brings a majority up to its floor.
	if _, err := s.start(barrier)(ctx.Done()); err != nil {
		return err
	}
	count, value, err := s.r.rows.ColdStart()
	if err != nil || count >= now {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.r.k.e.tuning.vouchTimeout)
	defer cancel()
	for ctx.Err() == nil {
		changed := s.r.k.e.peers.Changed()
		kept, settled := s.r.k.e.peers.View().Kept(s.r.k.shard, count, now, s.began)
		if kept {
			s.keptSince.Store(value)
		}
		if settled {
			break
		}
		pause(ctx, changed)
	}
	return nil
}
