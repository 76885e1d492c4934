package raft

import (
	"errors"
	"sync/atomic"
	"time"
)

// A replica whose log has not finished a write for diskTimeout does not stand for
// election, and may hand over if it leads.
const diskTimeout = 500 * time.Millisecond

// A refusal for lack of room counts for this long. The leader asks again well before.
const noRoomLasts = 3 * time.Second

var errHung = errors.New("its disk has stopped answering")

// A hang notices a replica that runs and gets nowhere.
type hang struct {
	cause  atomic.Pointer[error]     // or nil
	noRoom atomic.Pointer[time.Time] // when it last refused a rebuild for that reason

	// The rest belongs to watchForHang.
	applied uint64
	waited  time.Duration // for the rows to get beyond that
}

func (h *hang) hung() bool { return h.cause.Load() != nil }

// watchForHang reports whether a write to the log, or to the rows, has been stuck for too long,
// or a rebuild cannot begin. It is called by Engine.Run, which does not wait for the disk.
func (r *replica) watchForHang(elapsed time.Duration) bool {
	h := &r.hang
	applied := r.rows.Applied()
	h.waited += elapsed
	if applied != h.applied || applied >= r.log.Status().Commit || r.installing.Load() > 0 {
		h.applied = applied
		h.waited = 0
	}
	var cause *error
	if refused := h.noRoom.Load(); refused != nil && time.Since(*refused) < noRoomLasts {
		cause = &errNoRoomToRebuild
	}
	if max(h.waited, r.k.e.wal.WriteTakes()) > r.k.e.tuning.hangAfter {
		cause = &errHung
	}
	if h.cause.Swap(cause) != cause {
		r.k.e.peers.Announce()
	}
	return cause != nil
}
