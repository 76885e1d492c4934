package cluster

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// A StoredList is what the bucket knows of a shard's members. A leader names a node in it before
// that node gets a vote. So a poll that has heard from its nodes has missed no voter, even if every
// disk in reach is from before a move.
type StoredList struct {
	// Forced, Version and Term are those of a committed member list.
	Forced, Version, Term uint64
	// Nodes has that list's voters, and also its learners if one is about to be promoted.
	Nodes []string
	// LeaderTerm is the writer's term. It makes each leader change the object, so that an earlier
	// leader's conditional write cannot land afterwards.
	LeaderTerm uint64
	// RecordAhead is never stored. It says that the bucket has no list, and that its ownership record
	// names a commit which the disks that were asked do not have.
	RecordAhead bool `json:",omitempty"`
}

// Stored returns what the leader of a term stores of this list.
func (m Members) Stored(leaderTerm uint64, promoting bool) StoredList {
	nodes := slices.Collect(maps.Values(m.Voters))
	if promoting {
		nodes = slices.AppendSeq(nodes, maps.Values(m.Learners))
	}
	slices.Sort(nodes)
	return StoredList{Forced: m.Forced, Version: m.Version, Term: m.Term, Nodes: nodes, LeaderTerm: leaderTerm}
}

// Rank is the Rank of the member list.
func (s StoredList) Rank() Position { return Position{s.Forced, s.Version} }

// CheckStored returns nil if a cold start may go on although the bucket has this list, or else an
// error that says what to wait for. Only reports that were requested after the time since count.
func (v View) CheckStored(shard ids.Shard, stored StoredList, since time.Time) error {
	if stored.RecordAhead {
		return errors.New("the shard's ownership record names a commit that no voter's disk has, so those disks are old, and the shard may have moved; " +
			"start all nodes with their latest disks. If those are lost for good, run `tidemark force-start`")
	}
	if unheard := v.unheard(shard, stored, since); len(unheard) > 0 {
		return fmt.Errorf("waiting for %s, which the bucket lists as members of the shard, and which may hold the latest writes; "+
			"bring them back. If their disks are lost, start nodes with an empty dir at the same url, or else run `tidemark force-start`", strings.Join(unheard, " and "))
	}
	if !v.Members[shard].Rank().Before(stored.Rank()) {
		return nil
	}
	// After a power cut, the logs may have the entry that made the list, and not know that it was committed.
	_, best := v.best(shard, func(r Replica) bool { return !r.Learner })
	if best.Log.Index >= stored.Version && best.Log.Term >= max(stored.Term, ForcedTerm(stored.Forced)) {
		return nil
	}
	return fmt.Errorf("the bucket has a later member list than any disk in reach, so those are old; start %s with the right disks. "+
		"If those are lost for good, run `tidemark force-start`", strings.Join(stored.Nodes, " and "))
}

// unheard returns the nodes of a stored list that have not said what they hold, unless a later list
// is known. The bucket may lag behind removals, and behind forced starts.
func (v View) unheard(shard ids.Shard, stored StoredList, since time.Time) []string {
	if stored.Rank().Before(v.Members[shard].Rank()) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(stored.Nodes), func(url string) bool { return v.answered(shard, url, since) })
}

// heldBy returns the stored list that keeps one of a shard's members at the gate, or nil.
func (v View) heldBy(shard ids.Shard) *StoredList {
	members := v.Members[shard].all()
	for _, id := range sortedKeys(members) {
		stored := v.replica(shard, id, members[id]).HeldBy
		if stored != nil && v.CheckStored(shard, *stored, time.Time{}) != nil {
			return stored
		}
	}
	return nil
}
