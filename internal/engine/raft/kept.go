package raft

import (
	"context"
	"sync/atomic"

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
		k.since.Store(cluster.Group(status.Term))
	}
	k.end = max(k.end, log.Durable())
}

// check is called when the log has been opened again. It reports whether the log has lost nothing.
func (k *keptLog) check(log *raftlog.Log) bool {
	whole := log.End() >= k.end
	if !whole {
		k.forget()
	}
	return whole
}

func (k *keptLog) forget() {
	k.since.Store(0)
	k.end = 0
}

// findKeptSince turns the verdict of the group's claim (G11) into a value for KeptSince. It is called
// before each epoch, and finds one only before the group's first.
func (s *shard) findKeptSince(ctx context.Context) error {
	if s.r.pass.KeptSince == 0 {
		return nil
	}
	// The barrier applies the earlier cold starts.
	if _, err := s.start(barrier)(ctx.Done()); err != nil {
		return err
	}
	group, value, err := s.r.rows.ColdStart()
	if group == s.r.pass.KeptSince {
		s.keptSince.Store(value)
	}
	return err
}
