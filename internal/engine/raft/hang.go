package raft

import (
	"errors"
	"sync/atomic"
	"time"
)

// A replica whose log has not finished a write for diskTimeout is not ready, does not stand for
// election, and may hand over if it leads.
const diskTimeout = 500 * time.Millisecond

// After a replica refuses a rebuild for lack of room, it counts as hung for this long. The leader
// asks again well before that ends.
const noRoomLasts = 3 * time.Second

var errHung = errors.New("its disk has stopped answering")

// A hang detects a replica that is running but makes no progress.
type hang struct {
	cause  atomic.Pointer[error]          // or nil
	noRoom atomic.Pointer[refusedRebuild] // the last one, or nil

	// Only watchForHang uses the remaining fields.
	applied uint64
	waited  time.Duration // how long the rows have been stuck at that index
}

// A refusedRebuild is one for which the node had no room, on its disk or in its memory.
type refusedRebuild struct {
	at  time.Time
	why error
}

func (h *hang) hung() bool { return h.cause.Load() != nil }

// watchForHang reports whether a write to the log, or a write or a read of the rows, has been stuck
// for too long, or a rebuild cannot begin. It is called by Engine.Run, which does not wait for the disk.
func (r *replica) watchForHang(elapsed time.Duration) bool {
	h := &r.hang
	applied := r.rows.Applied()
	h.waited += elapsed
	if applied != h.applied || applied >= r.log.Status().Commit || r.installing.Load() > 0 {
		h.applied = applied
		h.waited = 0
	}
	var cause *error
	if refused := h.noRoom.Load(); refused != nil && time.Since(refused.at) < noRoomLasts {
		cause = &refused.why
	}
	if max(h.waited, r.k.e.wal.WriteTakes(), r.rows.ReadTakes()) > r.k.e.tuning.hangAfter {
		cause = &errHung
	}
	previous := h.cause.Swap(cause)
	if (previous == nil) != (cause == nil) {
		r.k.e.peers.Announce()
	}
	return cause != nil
}
