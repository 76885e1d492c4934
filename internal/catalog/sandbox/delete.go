package sandbox

import (
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/catalog/late"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// purgeBatch is how many checkpoints one decision deletes.
const purgeBatch = 32

// MayDelete refuses the deletion of a sandbox's head. It also refuses to replace any
// checkpoint by a copy, which would silently take it out of its sandbox.
func MayDelete(v *schema.View, id ids.Snapshot, forCopy bool) error {
	s, gone := v.Snapshot(id)
	switch {
	case gone != nil || s.Checkpoint.Sandbox == 0:
		return nil
	case forCopy:
		return api.Errorf(api.InvalidArgument, "replaced_by: a sandbox's checkpoint cannot be squashed; its volume merges layers by itself")
	case v.IsSandboxHead(s):
		return schema.SandboxHead
	}
	return nil
}

// Delete frees a sandbox's name and deposes its writer. The sandbox stays in the trash as a snapshot would, by tx.Stay
// and its namespace's least time. For one that is there already, purging ends its stay as soon as that least time allows.
func Delete(tx *catalog.Tx, req Change, expected Expected, undeletions uint64, purging bool) (schema.Sandbox, error) {
	return decideOnce(tx, req.Request, func() (ids.Sandbox, error) {
		box, err := Get(&tx.View, req.Sandbox, req.Access)
		if err != nil {
			return box.ID, err
		}
		if err := expected.check(box); err != nil {
			return box.ID, err
		}
		if err := late.CheckSandbox(box, undeletions); err != nil {
			return box.ID, err
		}
		if box.Stage == schema.SandboxLive {
			trash(tx, box)
		} else if purging {
			shortenStay(tx, box)
		}
		return box.ID, nil
	})
}

func trash(tx *catalog.Tx, box schema.Sandbox) {
	until := tx.StayEnd(box.Name.Namespace)
	box.TrashedSince = max(tx.LatestTime(), tx.Env.StoreTime)
	if until == 0 {
		purge(tx, box)
		return
	}
	update(tx, &box, func() {
		depose(tx, &box)
		box.Stage = schema.SandboxTrashed
		box.TrashedFirm = until
		box.TrashedUntil = until
	})
}

func shortenStay(tx *catalog.Tx, box schema.Sandbox) {
	least := tx.Usage().LeastTrash(box.Name.Namespace)
	if least == 0 {
		purge(tx, box)
		return
	}
	update(tx, &box, func() {
		box.TrashedUntil = min(box.TrashedUntil, box.TrashedSince+least)
		box.TrashedFirm = min(box.TrashedFirm, box.TrashedUntil)
	})
}

// purge deletes a batch of a sandbox's checkpoints, and the sandbox itself with the last of them.
func purge(tx *catalog.Tx, box schema.Sandbox) {
	update(tx, &box, func() {
		box.Stage = schema.SandboxPurging
		box.Writer = ""
		tx.DropBase(&box)
	})
	checkpoints, next := Checkpoints(&tx.View, box.ID, 0, purgeBatch)
	for _, s := range checkpoints {
		purgeCheckpoint(tx, s)
		if tx.Spent() {
			return
		}
	}
	if next == 0 {
		unindex(tx, &box)
		tx.DeleteRow(schema.SandboxKey(box.ID.Serial))
		policy.ChargeSnapshots(&tx.Tx, box.Name.Namespace, -1)
	}
}

func purgeCheckpoint(tx *catalog.Tx, s schema.Snapshot) {
	if goesAlong := catalog.LifespanOf(&tx.View, s).InTrash; !goesAlong {
		detach(tx, s, s.Expires)
		return
	}
	if intent := tx.DeleteSnapshotRow(s, 0); intent != 0 {
		s.Undeleted = 0                         // The sandbox's deletion came after it, so retention has nothing to spare.
		detach(tx, s, expiry.RetentionTime(tx)) // Retention asks shard 0, and deletes it once it has no name (I11).
	}
	tx.DropTrashed(s.ID.Serial) // It has had its stay with the sandbox.
}

// detach turns a checkpoint into a plain snapshot.
func detach(tx *catalog.Tx, s schema.Snapshot, expires int64) {
	tx.UnindexCheckpoint(&s)
	policy.UnindexExpiry(&tx.Tx, &s)
	s.LeaveSandbox()
	s.Expires = expires
	policy.IndexExpiry(&tx.Tx, &s)
	tx.PutSnapshotRow(&s)
}

// Undelete takes a sandbox out of the trash. One that has expired loses its expiry, or it would be deleted again.
// Retention spares its checkpoints for a while, as it does an undeleted snapshot.
func Undelete(tx *catalog.Tx, req Change, generation uint64) (schema.Sandbox, error) {
	return decideOnce(tx, req.Request, func() (ids.Sandbox, error) {
		box, err := Get(&tx.View, req.Sandbox, req.Access)
		if err != nil || box.Stage == schema.SandboxLive {
			return box.ID, err
		}
		if generation != box.Generation {
			return box.ID, taken(box)
		}
		if _, inUse := named(&tx.View, box.Name); inUse {
			return box.ID, schema.SandboxExists
		}
		update(tx, &box, func() {
			depose(tx, &box)
			box.Stage = schema.SandboxLive
			box.TrashedSince, box.TrashedFirm, box.TrashedUntil = 0, 0, 0
			box.Undeleted = max(tx.LatestTime(), tx.Env.StoreTime)
			box.UndeletedSequence = box.Sequence
			box.Undeletions++
			box.NeedsCount = box.NeedsCount || box.Sequence == 0
			if hasExpired(tx, box) {
				box.Expires = 0
			}
		})
		return box.ID, nil
	})
}

// SetExpiry makes a sandbox expire so many milliseconds from now, or never if that is 0. The request names the
// version that it replaces. Naming the time would let a late request shorten a life that was since made endless again.
func SetExpiry(tx *catalog.Tx, req Change, expected, ttl int64) (schema.Sandbox, error) {
	return decideOnce(tx, req.Request, func() (ids.Sandbox, error) {
		box, err := Live(&tx.View, req.Sandbox, req.Access)
		if err != nil {
			return box.ID, err
		}
		if expected != box.ExpiryVersion {
			return box.ID, fmt.Errorf("the expiry of %v has been set since: %w", box.Name, schema.SandboxMoved)
		}
		update(tx, &box, func() {
			box.Expires = policy.ExpiryAfter(&tx.Tx, req.Token, ttl)
			box.ExpiryVersion++
		})
		return box.ID, nil
	})
}

// A Due is a place in the list of sandboxes by the time of their next stage. The zero value is its start.
type Due struct {
	At     int64
	Serial uint64
}

// ListDue lists the sandboxes after a place that were due by a time.
func ListDue(v *schema.View, after Due, now int64, limit int) (due []Due) {
	from := schema.SandboxDueKey(after.At, after.Serial+1)
	for _, k := range v.Keys(from, schema.SandboxDueKey(max(now, after.At+1), 0), limit) {
		due = append(due, Due{At: int64(k.SerialAt(1)), Serial: k.LastSerial()})
	}
	return due
}

// TidyAll is Tidy for the first of some sandboxes, and for as many more as keep the decision to about a millisecond.
// It returns how many it has finished with.
func TidyAll(tx *catalog.Tx, due []Due, now int64) (done int, _ error) {
	const mostSandboxes, mostBytes = 64, 32 << 10
	for done < min(len(due), mostSandboxes) && tx.Written() < mostBytes {
		more, err := Tidy(tx, due[done].Serial, now)
		if err != nil || more {
			return done, err
		}
		done++
	}
	return done, nil
}

// Tidy moves a sandbox on if it is still due by a time that several nodes' clocks have reached. An expired
// sandbox waits while it has a writer. Tidy reports whether the sandbox has more checkpoints to purge.
func Tidy(tx *catalog.Tx, serial uint64, now int64) (more bool, err error) {
	if err := expiry.MayRetain(tx.State); err != nil {
		return false, err
	}
	box, found := tx.Sandbox(serial)
	isDue := box.Due() != 0 && box.Due() < min(now, expiry.RetentionTime(tx))
	switch {
	case !found || !isDue:
	case box.Stage != schema.SandboxLive:
		purge(tx, box)
	case !HasWriter(&tx.View, box):
		trash(tx, box)
	}
	box, found = tx.Sandbox(serial)
	return found && box.Stage == schema.SandboxPurging, nil
}
