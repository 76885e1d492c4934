package api

// MaxPruned is the most snapshots in one page of Prune, and in its request.
const MaxPruned = 10_000

// These are the values of Pruned.Outcome.
const (
	PruneDue     = "due"
	PruneDeleted = "deleted"
	PruneNamed   = "named"
	PruneSpared  = "spared"
	PruneGone    = "gone" // only from an SDK: somebody else has deleted or squashed it, or a reply was lost
)

// MaxChosen is how many values, sandboxes and snapshots a SnapshotChoice may name together.
const MaxChosen = 500

// MaxPlanned is how many snapshots PlanDeletion takes.
const MaxPlanned = 10_000

// These are the values of Leftover.Why.
const (
	LeftRunning   = "running"
	LeftChanged   = "changed"
	LeftNamed     = "named"
	LeftName      = "name"
	LeftUndeleted = "undeleted"
)
