package raft

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/lni/dragonboat/v4"

	"github.com/tidemark/tidemark/internal/clock"
)

var errHung = errors.New("its disk has stopped answering")

// A hang notices a replica that runs and gets nowhere.
type hang struct {
	hung atomic.Bool

	// The rest belongs to watchForHang.
	applied uint64
	waited  time.Duration // for the rows to get beyond that
}

// watchForHang reports whether a write to the log, or to the rows, has been stuck for
// too long. It is called by Engine.Run, which does not wait for the disk.
func (r *replica) watchForHang(elapsed time.Duration) bool {
	h := &r.hang
	applied := r.rows.Applied()
	h.waited += elapsed
	if applied != h.applied || applied >= r.log.Status().Commit || r.installing.Load() > 0 {
		h.applied = applied
		h.waited = 0
	}
	hung := max(h.waited, r.log.WriteTakes()) > r.k.e.tuning.hangAfter
	if h.hung.Swap(hung) != hung {
		r.k.e.peers.Announce()
	}
	return hung
}

// checkWorkers finds out whether a failure inside Dragonboat was this replica's. The
// goroutine that failed has ended, and a checkpoint passes through all of them.
func (r *replica) checkWorkers(ctx context.Context, fault error) {
	patience := 2 * r.k.e.tuning.hangAfter
	blow := time.AfterFunc(patience, func() { r.fuse.Blow(fault) })
	defer blow.Stop()
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	for r.fuse.Err() == nil {
		_, err := r.host.SyncRequestSnapshot(ctx, r.k.group(), dragonboat.SnapshotOption{})
		if err == nil || errors.Is(err, dragonboat.ErrRejected) || !clock.Sleep(ctx, tick) {
			return
		}
	}
}
