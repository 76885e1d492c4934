package expiry

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Retention deletes snapshots on a tenant's behalf, with DeleteSnapshot, so it spares names
// and ends no hold. Package retention chooses them before the decision. This file has what
// must be checked again in the decision that deletes. See journal/retention.md.

// SetExpiry makes a snapshot expire so many milliseconds from now, or never if that is 0.
// It returns the snapshot as it is today. If mustStay is not nil, a snapshot that has an expiry
// keeps it, and that is the error. A retry still gets its first answer (I8).
func SetExpiry(tx *catalog.Tx, req catalog.Request, id ids.Snapshot, ttl int64, mustStay error) (schema.Snapshot, error) {
	err := tx.ChangeOnce(req, catalog.Setting("expiry "+id.String()), func() error {
		s, err := tx.Snapshot(id)
		if err != nil {
			return err
		}
		if s.Expires != 0 && mustStay != nil {
			return mustStay
		}
		policy.UnindexExpiry(&tx.Tx, &s)
		s.Expires = policy.ExpiryAfter(&tx.Tx, req.Token, ttl)
		policy.IndexExpiry(&tx.Tx, &s)
		tx.PutSnapshotRow(&s)
		return nil
	})
	if err != nil {
		return schema.Snapshot{}, err
	}
	today, gone := tx.Snapshot(id)
	today.Deleted = gone != nil
	return today, nil
}

// SetRule replaces a namespace's rule, or removes it if encoded is empty. A new rule's deletions go to the trash at first.
func SetRule(tx *catalog.Tx, namespace string, encoded []byte, skipTrash bool) {
	tx.Tenants().SetRule(namespace, encoded)
	tx.Tenants().SetRuleHasTrial(namespace, len(encoded) > 0 && !skipTrash)
}

// Covers reports whether a snapshot has the labels to which a rule applies.
func Covers(rule *api.RetentionRule, snapshot *api.Snapshot) bool {
	for name, value := range rule.Labels {
		if has, found := snapshot.Labels[name]; !found || has != value {
			return false
		}
	}
	_, grouped := snapshot.Labels[rule.PerLabel]
	return grouped || rule.PerLabel == ""
}

// A Position is a place in the list of snapshots by their expiry. The zero value is its start.
type Position struct {
	At       int64
	Snapshot ids.Snapshot
}

// Expired lists the snapshots after a place that had expired by a time.
func Expired(v *schema.View, after Position, now int64, limit int) (found []Position) {
	from := schema.ExpiryKey(after.At, after.Snapshot.Serial+1)
	v.Scan(from, schema.ExpiryKey(max(now, after.At), 0), limit, func(k schema.Key, _ []byte) {
		found = append(found, Position{int64(k.SerialAt(1)), ids.Snapshot{Shard: v.Shard, Serial: k.LastSerial()}})
	})
	return found
}

// RetentionTime returns a time that has certainly passed. It comes from the horizon, so a
// clock that jumps does not move it, and it lags by the time that the shard had no leader.
func RetentionTime(tx *catalog.Tx) int64 { return tx.State.Reached(tx.Env.Window) }

// ErrRetentionPaused and ErrRuleChanged say why retention has deleted nothing.
var (
	ErrRetentionPaused = errors.New("retention is paused")
	ErrRuleChanged     = errors.New("the namespace's retention rule has changed, or has yet to reach this shard")
)

// MayRetain returns nil if retention may act on what this shard says. A shard that was
// salvaged may have forgotten a name, a later expiry or the removal of a rule. It may also
// show snapshots that are deleted or damaged. So retention waits whenever the collector does.
func MayRetain(s *schema.State) error {
	if why := s.WhyPaused(); why != "" {
		return fmt.Errorf("%w with the collector: %s", ErrRetentionPaused, why)
	}
	return s.Serving()
}

// Due is retention's reason to delete some snapshots.
type Due struct {
	// If Rule is not 0, it is the version of the namespace's rule that chose them.
	Namespace string
	Rule      uint64
	HasTrial  bool
	// Otherwise they had expired by this time, which several nodes' clocks have reached.
	Now int64
}

// A Deleting is a snapshot that retention wants deleted, and the intent that shard 0 has cleared, if any.
type Deleting struct {
	ID     ids.Snapshot
	Intent uint64
	// KeptInstead is how many snapshots are kept in its place.
	KeptInstead int
}

// DeleteDue deletes those of some snapshots that are still due, and says how many. It returns
// the ones that may have a name, with the intents that shard 0 must clear first (I11).
// It may leave some to another decision.
func DeleteDue(tx *catalog.Tx, due Due, snapshots []Deleting) (deleted int, toClear, left []Deleting, err error) {
	if err := MayRetain(tx.State); err != nil {
		return 0, nil, nil, err
	}
	if due.Rule != 0 && due.Rule != tx.Usage().RuleVersion(due.Namespace) {
		return 0, nil, nil, ErrRuleChanged
	}
	trial := trialOf(tx, due.Namespace)
	if due.HasTrial && !isOver(trial) {
		tx.Stay = catalog.DefaultStay
	}
	for i, d := range snapshots {
		if tx.Spent() {
			return deleted, toClear, snapshots[i:], nil
		}
		s, gone := tx.Snapshot(d.ID)
		if gone != nil || tx.Spares(s) {
			continue
		}
		if !tx.CheckpointDisplaced(s, d.KeptInstead) {
			continue
		}
		switch {
		case due.Rule != 0 && s.Namespace == due.Namespace && s.Expires == 0:
			s.Deleter = schema.ByRule
		case due.Rule == 0 && s.Expires != 0 && s.Expires < min(due.Now, RetentionTime(tx)):
			s.Deleter = schema.ByExpiry
		default:
			continue
		}
		intent := tx.DeleteSnapshotRow(s, d.Intent)
		if intent != 0 {
			toClear = append(toClear, Deleting{ID: d.ID, Intent: intent})
			continue
		}
		if due.HasTrial && deleted == 0 {
			tx.Tenants().SetTrial(due.Namespace, trial)
		}
		deleted++
		tx.State.Counts.Expired++
	}
	return deleted, toClear, nil, nil
}
