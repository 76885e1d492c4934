package raft

import (
	"cmp"
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/raftlog"
)

// A keptLog is what a process remembers of a replica's log from one run to the next. Disks cannot
// show that they are not old, but a process that has outlived the run can see it.
type keptLog struct {
	since   uint64 // see cluster.Replica.KeptSince
	durable uint64 // the replica has promised nothing beyond this position of its log's stream
}

// resume returns the KeptSince of a run that has just been admitted.
func (k *keptLog) resume(log *raftlog.Log) uint64 {
	return cmp.Or(k.since, cluster.ColdStarts(log.Status().Term))
}

// suspend records a run that has ended. A replica that has never reached a floor may still lack
// what an earlier process had promised.
func (k *keptLog) suspend(log *raftlog.Log, since uint64) {
	if k.since != 0 || !log.Status().BelowFloor {
		*k = keptLog{since: since, durable: log.Durable()}
	}
}

// vouchTimeout is how long a new leader waits for the voters to say whether they have kept their logs.
const vouchTimeout = 3 * time.Second

// vouch finds the value of KeptSince before the first epoch of a cold start.
func (s *shard) vouch(ctx context.Context) error {
	now := cluster.ColdStarts(s.term)
	if s.r.keptSince == 0 || s.r.keptSince >= now {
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
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	for ctx.Err() == nil {
		changed := s.r.k.e.peers.Changed()
		kept, settled := s.r.k.e.peers.View().Kept(s.r.k.shard, count, now)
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
