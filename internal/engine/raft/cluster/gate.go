package cluster

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// A Pass lets a replica through the start gate. A replica cannot tell from its disk that the disk
// is an old copy, so it may have forgotten votes that it cast and entries that it acknowledged.
// Term makes up for the votes, and Floor for the acknowledgements.
type Pass struct {
	// Term is at least as high as any in which a forgotten vote can still
	// count. The replica records a vote for itself in it.
	Term uint64
	// Floor is the end of a log that has every write that the replica may have acknowledged. The
	// replica supports no candidate whose log is behind the floor, not even itself.
	Floor Position
	// Claimed says that the group began with a claim in the bucket.
	Claimed bool `json:",omitempty"`
	// KeptSince is that of the claim, if the pass comes from one.
	KeptSince uint64 `json:",omitempty"`
}

// ErrBlank means that no voter of a shard has a log.
var ErrBlank = errors.New("no replica has a usable log")

// Quorate reports whether a shard has a leader and enough running voters to commit, and so to give
// a quorum confirmation to a replica that wants to start.
func (v View) Quorate(shard ids.Shard) bool {
	leader, _ := v.Leader(shard)
	return leader != "" && v.majority(shard, func(_ Node, r Replica) bool { return r.State == Running })
}

// majority reports whether counts returns true for more than half of a shard's voters.
func (v View) majority(shard ids.Shard, counts func(Node, Replica) bool) bool {
	voters := v.Members[shard].Voters
	counted := 0
	for id, url := range voters {
		if counts(v.Nodes[url], v.replica(shard, id, url)) {
			counted++
		}
	}
	return counted > len(voters)/2
}

// PollVoters returns a pass once every voter has reported what its log holds, or else an error that
// says what to wait for. Only reports that were requested after the time since, when the replica
// had stopped, count.
func (v View) PollVoters(shard ids.Shard, since time.Time) (Pass, error) {
	for _, url := range sortedKeys(v.Nodes) {
		// Any node may know that our member list is outdated.
		if node := v.Nodes[url]; !node.Live && node.Silent == 0 {
			return Pass{}, fmt.Errorf("asking %s", url)
		}
	}
	if absent := v.absent(shard, since); len(absent) > 0 {
		return Pass{}, errAbsent(absent)
	}
	// We do not poll removed replicas, but one may still be counting a vote or an acknowledgement
	// that has been forgotten. So every voter must know of the removal, and send it no more.
	members := v.Members[shard]
	for _, id := range sortedKeys(members.Voters) {
		if r := v.replica(shard, id, members.Voters[id]); r.ID != 0 && r.Heard != members.Version {
			return Pass{}, fmt.Errorf("waiting for %s to hear the latest member list", members.Voters[id])
		}
	}
	// A floor that only a learner reaches would leave nobody to elect.
	_, best := v.best(shard, func(r Replica) bool { return !r.Learner })
	if best.Log.Index == 0 {
		return Pass{}, ErrBlank
	}
	if Group(best.Log.Term) < members.group() {
		return Pass{}, errCommitLost(members.Version, best.Log)
	}
	if err := v.checkCommitted(shard, best.Log); err != nil {
		return Pass{}, err
	}
	return Pass{Term: v.highestTerm(shard) + 1, Floor: best.Log}, nil
}

// absent returns the voters, on both sides of a change in flight, that have
// not said what they hold.
func (v View) absent(shard ids.Shard, since time.Time) []string {
	members := v.Members[shard]
	needed := map[string]bool{}
	for id, url := range members.Voters {
		needed[url] = true
		if r := v.replica(shard, id, url); r.Promoting != "" && r.Version == members.Version {
			needed[r.Promoting] = true
		}
	}
	return slices.DeleteFunc(sortedKeys(needed), func(url string) bool { return v.answered(shard, url, since) })
}

// answered reports whether a node has said what it holds of a shard, in a report that was requested
// after the time since.
func (v View) answered(shard ids.Shard, url string, since time.Time) bool {
	node := v.Nodes[url]
	return node.Live && !node.Asked.Before(since) && node.Hosted[shard].State != Opening
}

// best returns the voter with the most advanced usable log, among those for which fit returns true.
func (v View) best(shard ids.Shard, fit func(Replica) bool) (url string, best Replica) {
	voters := v.Members[shard].Voters
	for _, id := range sortedKeys(voters) {
		if r := v.replica(shard, id, voters[id]); r.usable() && fit(r) && best.Log.Before(r.Log) {
			url = voters[id]
			best = r
		}
	}
	return url, best
}

// usable reports whether the replica could start from the log that it reports.
func (r Replica) usable() bool { return r.State != Damaged && r.State != Opening }

// full reports whether the replica counts as a copy of what it has acknowledged. One that began empty,
// or lost its write-ahead log, does not until it has reached a floor.
func (r Replica) full() bool { return r.usable() && r.Log.Index > 0 && !r.Log.Before(r.Refill) }

func (r Replica) atGate() bool { return r.State == Waiting || r.State == Damaged }

// committed returns the highest index that some member knows to have been committed. It leaves out
// what is from before a group, since that group may have begun without those commits.
func (v View) committed(shard ids.Shard, group uint64) (index uint64) {
	members := v.Members[shard]
	if members.group() >= group {
		index = members.Version
	}
	for id, url := range members.all() {
		r := v.replica(shard, id, url)
		if r.Log.Index == 0 && r.Applied.Term == 0 || Group(later(r.Log, r.Applied).Term) >= group {
			index = max(index, r.Commit)
		}
	}
	return index
}

// checkCommitted fails if the best log certainly lacks a commit.
func (v View) checkCommitted(shard ids.Shard, best Position) error {
	members := v.Members[shard]
	// A learner may know of commits that the voters have lost. One that is down or has failed is not waited for.
	for _, id := range sortedKeys(members.Learners) {
		if r := v.replica(shard, id, members.Learners[id]); r.State == Opening && r.Starting && v.Cold(shard) {
			return fmt.Errorf("waiting for %s to open its replica; if its disk hangs, stop that node", members.Learners[id])
		}
	}
	if committed := v.committed(shard, Group(best.Term)); best.Index < committed {
		return errCommitLost(committed, best)
	}
	return nil
}

// Upgrading reports whether one of a shard's voters is of a version that knows no claims.
func (v View) Upgrading(shard ids.Shard) bool {
	for id, url := range v.Members[shard].Voters {
		if r := v.replica(shard, id, url); r.ID != 0 && r.Run == 0 {
			return true
		}
	}
	return false
}

func (v View) highestTerm(shard ids.Shard) uint64 {
	term := FirstTerm(max(v.Members[shard].group(), v.Group(shard)))
	for _, node := range v.Nodes {
		term = max(term, node.Hosted[shard].Term)
	}
	return term
}

// Bootstrapped reports whether a shard's list is still its first, and all its
// voters agree on it. Whoever founds it then writes the same first entries.
func (v View) Bootstrapped(shard ids.Shard) bool {
	members := v.Members[shard]
	for _, url := range members.Voters {
		if !maps.Equal(v.Nodes[url].Members[shard].Voters, members.Voters) {
			return false
		}
	}
	return members.Forced == 0 && members.Version <= uint64(len(members.Voters))
}
