package catalog

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/ids"
)

// Retention deletes snapshots on a tenant's behalf, with DeleteSnapshot, so it spares names
// and ends no hold. Package retention chooses them outside the order. This file has what
// must be checked again in the decision that deletes. See journal/retention.md.

// A deleter says who deleted a snapshot. The values are stored.
type deleter uint8

const (
	byCaller deleter = iota
	byExpiry
	byRule
)

func (d deleter) text() string {
	switch d {
	case byExpiry:
		return "retention deleted it, because it had expired"
	case byRule:
		return "retention deleted it, under the rule of its namespace"
	}
	return "a user deleted it"
}

// latestPresent returns a time that is not before the present, even if one clock is wrong.
func (tx *Tx) latestPresent(token ids.Token) int64 {
	if tx.State.memo.confirmedStart == 0 {
		// Only two clocks are known, they disagree, and the median may have chosen the slow one.
		return max(tx.env.Now, token.UnixMilli())
	}
	return tx.present(token)
}

// expiryAfter returns the time at which a lifetime that begins now is certainly over, or 0 for none.
func (tx *Tx) expiryAfter(token ids.Token, ttl int64) int64 {
	if ttl == 0 {
		return 0
	}
	return max(tx.latestPresent(token), token.UnixMilli()) + ttl
}

// setLifetime gives a new snapshot the times that retention goes by.
func (tx *Tx) setLifetime(s *Snapshot, req Publish) {
	if req.CopyOf != nil {
		s.Expires = req.CopyOf.Expires
		s.LatestCreated = req.CopyOf.LatestCreated
		return
	}
	s.Expires = tx.expiryAfter(req.Token, req.TTL)
	if latest := tx.latestPresent(req.Token); latest > s.Created+clockTolerance {
		s.LatestCreated = latest
	}
}

func (tx *Tx) indexExpiry(s *Snapshot) {
	if s.Expires != 0 {
		tx.mark(expiryKey(s.Expires, s.ID.Serial))
	}
}

func (tx *Tx) unindexExpiry(s *Snapshot) {
	if s.Expires != 0 {
		tx.remove(expiryKey(s.Expires, s.ID.Serial))
	}
}

// SetExpiry makes a snapshot expire so many milliseconds from now, or never if that is 0.
// It returns the snapshot as it is today.
func (tx *Tx) SetExpiry(req Request, id ids.Snapshot, ttl int64) (Snapshot, error) {
	err := tx.changeOnce(req, func() error {
		s, err := tx.Snapshot(id)
		if err != nil {
			return err
		}
		tx.unindexExpiry(&s)
		s.Expires = tx.expiryAfter(req.Token, ttl)
		tx.indexExpiry(&s)
		tx.put(snapshotKey(id.Serial), &s)
		return nil
	})
	if err != nil {
		return Snapshot{}, err
	}
	today, gone := tx.Snapshot(id)
	today.Deleted = gone != nil
	return today, nil
}

// An Expiry is a place in the list of snapshots by their expiry. The zero value is its start.
type Expiry struct {
	At       int64
	Snapshot ids.Snapshot
}

// Expired lists the snapshots after a place that had expired by a time.
func (v *View) Expired(after Expiry, now int64, limit int) (found []Expiry) {
	from := expiryKey(after.At, after.Snapshot.Serial+1)
	v.scan(from, expiryKey(max(now, after.At), 0), limit, func(k key, _ []byte) {
		found = append(found, Expiry{int64(k.serialAt(1)), ids.Snapshot{Shard: v.shard, Serial: k.lastSerial()}})
	})
	return found
}

// RetentionTime returns a time that has certainly passed. It comes from the horizon, so a
// clock that jumps does not move it, and it lags by the time that the shard had no leader.
func (tx *Tx) RetentionTime() int64 { return tx.State.Horizon + tx.env.Window }

// ErrRetentionPaused and ErrRuleChanged say why retention has deleted nothing.
var (
	ErrRetentionPaused = errors.New("retention is paused")
	ErrRuleChanged     = errors.New("the namespace's retention rule has changed, or has yet to reach this shard")
)

// MayRetain returns nil if retention may act on what this shard says. A shard that has gone
// back in time may have forgotten a name, a later expiry or the removal of a rule. It may also
// show snapshots that are deleted or damaged. So retention waits whenever the collector does.
func (s *State) MayRetain() error {
	if why := s.WhyPaused(); why != "" {
		return fmt.Errorf("%w with the collector: %s", ErrRetentionPaused, why)
	}
	if s.Recovery.UnderWay() || s.Ownership.Waiting || s.Ownership.Searching {
		return fmt.Errorf("%w until the shard is sure that it has lost no commits", ErrRetentionPaused)
	}
	return s.Serving()
}

// Due is retention's reason to delete some snapshots.
type Due struct {
	// If Rule is not 0, it is the version of the namespace's rule that chose them.
	Namespace string
	Rule      uint64
	// Otherwise they had expired by this time, which several nodes' clocks have reached.
	Now int64
}

// A Deleting is a snapshot that retention wants deleted, and the ticket that shard 0 has cleared, if any.
type Deleting struct {
	ID     ids.Snapshot
	Ticket uint64
}

// DeleteDue deletes those of some snapshots that are still due, and says how many. It returns
// the ones that may have a name, with the tickets that shard 0 must clear first (I11).
func (tx *Tx) DeleteDue(due Due, snapshots []Deleting) (deleted int, toClear []Deleting, err error) {
	if err := tx.State.MayRetain(); err != nil {
		return 0, nil, err
	}
	if due.Rule != 0 && due.Rule != tx.Usage().RuleVersion(due.Namespace) {
		return 0, nil, ErrRuleChanged
	}
	for _, d := range snapshots {
		s, gone := tx.Snapshot(d.ID)
		if gone != nil {
			continue
		}
		switch {
		case due.Rule != 0 && s.Namespace == due.Namespace && s.Expires == 0:
			s.deleter = byRule
		case due.Rule == 0 && s.Expires != 0 && s.Expires < min(due.Now, tx.RetentionTime()):
			s.deleter = byExpiry
		default:
			continue
		}
		if ticket := tx.deleteSnapshot(s, d.Ticket); ticket != 0 {
			toClear = append(toClear, Deleting{d.ID, ticket})
			continue
		}
		deleted++
		tx.State.Counts.Expired++
	}
	return deleted, toClear, nil
}
