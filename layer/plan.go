package layer

// Urgency says how much a merge may cost its caller.
type Urgency int

const (
	// Background is for a merge that nobody waits for.
	Background Urgency = iota
	// Leaving is for the last checkpoint on a host, which waits for the merge.
	Leaving
	// Forced is for a chain that must become shorter now.
	Forced
)

// PlanMerge says whether to merge the layers [from:] of a chain. Other snapshots
// share its first layers, as many as shared says.
func PlanMerge(chain *Chain, shared int, urgency Urgency) (from int, ok bool) {
	depth := chain.Depth()
	if urgency == Forced && depth > 1 {
		return min(max(shared, 1), depth/2, depth-2), true
	}
	from = max(shared, 1)
	return from, depth-from >= 8
}
