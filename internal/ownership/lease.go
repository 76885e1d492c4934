package ownership

import (
	"time"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
)

// A majority of the replicas proves nothing against a claim of the head, which needs only the bucket. So a
// leader answers without writing its head only under a lease (G22). The model "lease" checks this file's rule.
//
// A claimer reads the head, changes the question, waits for periodsToWait, and claims on condition that the head is
// unchanged. Whoever replaces a head of this epoch has therefore changed the question after that head was prepared.

// A Poll says that the question in the log's bucket did not change between two times of the monotonic clock.
type Poll struct {
	Since time.Duration // the first read that found this question had ended
	Until time.Duration // the latest such read had not begun
}

// leaseTerm is half a period shorter than a claimer's wait, because two clocks may run at different rates.
func (o *Owner) leaseTerm() time.Duration { return periodsToWait*o.Period - o.Period/2 }

// lacksLease reports whether another history may have claimed the head by now.
func (o *Owner) lacksLease(now time.Duration) bool { return o.LastPoll != nil && o.leaseLeft(now) <= 0 }

// leaseLeft returns how much longer the lease lasts. Where answers need none, it is a whole term.
func (o *Owner) leaseLeft(now time.Duration) time.Duration {
	if o.LastPoll == nil {
		return o.leaseTerm()
	}
	prepared := o.headPrepared.Load()
	if prepared == nil {
		return 0
	}
	unchallenged := *prepared
	// A question that the node first saw after the head was prepared may be that of a claim which has succeeded.
	if poll := o.LastPoll(); poll.Since < *prepared {
		unchallenged = max(unchallenged, poll.Until)
	}
	return unchallenged + o.leaseTerm() - now
}

// MayBeDeposed reports whether what has been read so far may be out of date, because another history has the head.
func (o *Owner) MayBeDeposed() bool { return o.Superseded() || o.lacksLease(o.Clock.Monotonic()) }

// renewLease is told of each record that has become this epoch's latest head.
func (o *Owner) renewLease(record recovery.RecordWrite) {
	if record.Final { // Its claimer asks no question.
		o.headPrepared.Store(nil)
		return
	}
	o.headPrepared.Store(new(record.PreparedAt()))
}
