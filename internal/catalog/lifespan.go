package catalog

import (
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// undeletionGrace is for how long retention spares what has been undeleted.
const undeletionGrace = time.Hour

// A Lifespan says how long a snapshot that is not deleted will last, and whether retention may end it sooner. Its own row
// is not enough for that, since a checkpoint goes with its sandbox. Rules, prune, their dry runs, expiries, squashes and
// deletions in favour of others all go by it. See journal/bugs/in-favour-of-trusted-a-doomed-checkpoint.md.
type Lifespan struct {
	Expires int64 // its own expiry, or 0

	Sandbox        string // the ID of the sandbox that it goes with, or ""
	SandboxExpires int64
	InTrash        bool // that sandbox is deleted

	// Kept says that retention must leave it alone, for however long.
	Kept bool
	// Undeleted is when it last came back from the trash, alone or with its sandbox, or 0.
	Undeleted int64
}

// LifespanOf reads the lifespan of a snapshot of this shard.
func LifespanOf(v *schema.View, s schema.Snapshot) Lifespan {
	awaitsNames := s.Undeletions > 0 && v.Has(schema.RenamingKey(s.ID.Serial))
	life := Lifespan{Expires: s.Expires, Undeleted: s.Undeleted, Kept: awaitsNames}
	if s.Checkpoint.Sandbox == 0 {
		return life
	}
	box, found := v.Sandbox(s.Checkpoint.Sandbox)
	if !found {
		return life
	}
	isDeleted := box.Stage != schema.SandboxLive
	if isDeleted || box.Head == s.ID { // A sandbox comes back with all its checkpoints.
		life.Kept = true
	}
	if !life.Kept { // Sparing the head is enough only while that can be restored.
		life.Kept = v.MayNeedRollback(box)
	}
	if undeletedSince := s.Undeleted > box.TrashedSince; isDeleted && undeletedSince {
		return life
	}
	life.Sandbox = box.ID.String()
	life.SandboxExpires = box.Expires
	life.InTrash = isDeleted
	if s.Checkpoint.Sequence <= box.UndeletedSequence {
		life.Undeleted = max(life.Undeleted, box.Undeleted)
	}
	return life
}

// Show puts the lifespan into the reply that describes its snapshot.
func (l Lifespan) Show(reply *api.Snapshot) {
	reply.ExpiresUnixMs = l.Expires
	reply.SandboxExpiresUnixMs = l.SandboxExpires
	reply.SandboxDeleted = l.InTrash
	reply.Spared = l.Kept
	reply.UndeletedUnixMs = l.Undeleted
	if l.Sandbox != "" {
		reply.Sandbox = l.Sandbox
	}
}

// ShownLifespan undoes Show.
func ShownLifespan(s *api.Snapshot) Lifespan {
	return Lifespan{
		Expires: s.ExpiresUnixMs, Sandbox: s.Sandbox, SandboxExpires: s.SandboxExpiresUnixMs, InTrash: s.SandboxDeleted,
		Kept: s.Spared, Undeleted: s.UndeletedUnixMs,
	}
}

// Outlasts reports whether another snapshot may be deleted in this one's favour. Otherwise neither might be left.
func (l Lifespan) Outlasts(other Lifespan) bool {
	switch {
	case l.InTrash, !noSooner(l.Expires, other.Expires):
		return false
	case l.Sandbox == other.Sandbox:
		return true
	}
	return noSooner(l.SandboxExpires, other.Expires) || noSooner(l.SandboxExpires, other.SandboxExpires)
}

// noSooner compares two expiries, of which 0 is never.
func noSooner(a, b int64) bool {
	if a == 0 || b == 0 {
		return a == 0
	}
	return a >= b
}

// A Grace is the time after which an undeletion is recent. Retention's choice may be
// from before such an undeletion, and the user needs time to change the rule.
type Grace int64

// Grace goes by the horizon, which no one clock can move.
func (tx *Tx) Grace() Grace {
	return Grace(tx.State.Reached(tx.Env.Window) - max(undeletionGrace.Milliseconds(), tx.Env.Window))
}

// Spared reports whether rules, prune and its own expiry must leave the snapshot alone for now.
func (l Lifespan) Spared(grace Grace) bool {
	justUndeleted := l.Undeleted != 0 && l.Undeleted > int64(grace)
	return l.Kept || justUndeleted
}

// Spares is Lifespan.Spared for a snapshot of this shard.
func (tx *Tx) Spares(s schema.Snapshot) bool { return LifespanOf(&tx.View, s).Spared(tx.Grace()) }
