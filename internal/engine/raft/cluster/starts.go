package cluster

import (
	"slices"

	"github.com/tidemark/tidemark/internal/ids"
)

// Cold reports whether a replica that polls the voters now is part of a cold start. A replica that
// runs below its floor does not count as running, because it may have forgotten a write whose only
// other copy is on a disk that has just been swapped.
func (v View) Cold(shard ids.Shard) bool {
	return !v.majority(shard, func(_ Node, r Replica) bool { return r.State == Running && !r.BelowFloor })
}

// LogsLost reports whether the voters that have a usable log are not a majority, so that a
// committed write may be on none of them. Exactly half is too few, because the member list may have
// been one longer or shorter when that write was made. It is also true while a shard is being
// founded.
//
// A log that is being refilled counts as usable only while some other log reaches its floor, since
// that log has all that the lost disk had acknowledged. A log from before a forced start lacks all
// that was committed since, so it is no better than an empty one.
func (v View) LogsLost(shard ids.Shard) bool {
	_, best := v.best(shard, func(r Replica) bool { return !r.Learner })
	return !v.majority(shard, func(_ Node, r Replica) bool {
		if r.Log.Before(r.Refill) {
			return r.State != Damaged && !best.Log.Before(r.Refill)
		}
		return r.State != Damaged && r.Log.Index > 0 && NoneForced(r.Log.Term, best.Log.Term)
	})
}

// Committed reports whether a shard is known to have committed more than the entries with which it
// was founded.
func (v View) Committed(shard ids.Shard) bool {
	members := v.Members[shard]
	return members.Forced > 0 || v.committed(shard, 0) > uint64(len(members.Voters))
}

// ColdStartTerm returns the lowest term whose group is later than that of any log. It
// uses the logs' terms and not the replicas' current terms, so that replicas which poll for the
// same start all count it only once.
func (v View) ColdStartTerm(shard ids.Shard) uint64 {
	return FirstTerm(Group(v.lastLogTerm(shard)) + 1)
}

func (v View) lastLogTerm(shard ids.Shard) (term uint64) {
	for _, node := range v.Nodes {
		term = max(term, node.Hosted[shard].Log.Term)
	}
	return term
}

// StoppedBy returns the shards with a voter on this node that have a majority
// running now, and will have none when the stopping nodes are gone.
func (v View) StoppedBy(url string) []ids.Shard {
	return slices.DeleteFunc(sortedKeys(v.Members), func(shard ids.Shard) bool {
		members := v.Members[shard]
		votes := members.Voters[members.At(url)] == url
		runs := v.majority(shard, func(_ Node, r Replica) bool { return r.State == Running })
		goesOn := v.majority(shard, func(n Node, r Replica) bool { return r.State == Running && !n.Stopping })
		return !votes || !runs || goesOn
	})
}

// LacksMajority reports whether some shard with a replica on this node has no majority running.
func (v View) LacksMajority(url string) bool {
	return slices.ContainsFunc(v.ShardsOn(url), func(shard ids.Shard) bool {
		return !v.majority(shard, func(_ Node, r Replica) bool { return r.State == Running })
	})
}
