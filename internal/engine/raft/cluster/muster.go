package cluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// A muster is the replicas that are ready to begin a group.
//
// The head may lack one change of voters (G8). The logs then elect by the later list, so its new voter is listed
// too. Otherwise a shard that was moving from one node to another could never get that node's vote.
type muster struct {
	voters   map[uint64]string // the head's
	next     map[uint64]string // the same, unless a later change is known to be committed
	promoted map[uint64]string // the voter that such a change adds, even if that is not known to be committed
	listed   []Replica
}

// muster returns the voters that consent, and the nodes of those that may still have a log to offer.
func (v View) muster(shard ids.Shard, head Head, since time.Time) (consenting muster, absent []string) {
	consenting.voters = head.Members.Voters
	consenting.next = v.nextVoters(shard, head)
	consenting.promoted = v.promoted(shard, head, consenting.next)
	for id, url := range merged(consenting.voters, consenting.promoted) {
		r := v.replica(shard, id, url)
		holdsNothing := r.ID == 0 && v.answered(shard, url, since)
		if r.Consents {
			consenting.listed = append(consenting.listed, r)
		} else if !holdsNothing {
			absent = append(absent, url)
		}
	}
	slices.Sort(absent)
	return consenting, absent
}

// nextVoters returns the voters after the committed change that a head lacks, or else the head's own.
func (v View) nextVoters(shard ids.Shard, head Head) map[uint64]string {
	before, after := head.Members, v.Members[shard]
	changes := 2*len(merged(before.Voters, after.Voters)) - len(before.Voters) - len(after.Voters)
	if changes == 1 && after.Supersedes(before) && after.Version > head.End.Index {
		return after.Voters
	}
	return before.Voters
}

// promoted returns the members that are no voters in a head, but are or may be voters in the logs.
func (v View) promoted(shard ids.Shard, head Head, next map[uint64]string) map[uint64]string {
	inFlight := map[string]bool{}
	for id, url := range head.Members.Voters {
		inFlight[v.replica(shard, id, url).Promoting] = true
	}
	promoted := map[uint64]string{}
	for id, url := range v.Members[shard].all() {
		mayVote := next[id] != "" || inFlight[url]
		if mayVote && head.Members.Voters[id] == "" && !head.Members.Removed(id) {
			promoted[id] = url
		}
	}
	return promoted
}

// excused returns the node of a head's voter whose consent others' holds no longer need, or "". Its removal is
// committed, and the best listed log has reached that.
//
// The head's list may have committed later entries together with the removal. But if three voters remain, each
// majority of either list has two of them, so every commit still outlasts one old disk.
func (v View) excused(shard ids.Shard, head Head, best Position) string {
	remaining, latest := v.nextVoters(shard, head), v.Members[shard]
	if len(remaining) < 3 {
		return ""
	}
	// A list from a snapshot has no term, so the index is compared by itself too.
	if best.Index < latest.Version || best.Before(Position{latest.Term, latest.Version}) {
		return ""
	}
	for id, url := range head.Members.Voters {
		if remaining[id] == "" {
			return url
		}
	}
	return ""
}

// checkRemovedOfThree fails if the removed one of three voters may have the last copy of a commit, because the
// other copy's disk is old. Once it knows of its removal, it cannot stand, and no leader would get that commit.
func (m muster) checkRemovedOfThree(best Position) error {
	if len(m.voters) != 3 || len(m.next) != 2 {
		return nil
	}
	for _, r := range m.listed {
		url := m.voters[r.ID]
		switch {
		case url == "" || m.next[r.ID] != "":
		case !r.atGate(): // its log may yet learn of the removal
			return fmt.Errorf("waiting for %s to hear the latest member list", url)
		case best.Before(r.Log):
			return stuck("only the removed replica on %s has entry %d, so another disk may be old; "+
				"bring back the latest disks, or run `tidemark recover`", url, r.Log.Index)
		}
	}
	return nil
}

// majority reports whether counts returns true for more than half of some voters. Exactly half is too
// few, because the list may have been one longer or shorter when an entry was committed.
func (m muster) majority(voters map[uint64]string, counts func(Replica) bool) bool {
	counted := 0
	for _, r := range m.listed {
		if voters[r.ID] != "" && counts(r) {
			counted++
		}
	}
	return counted > len(voters)/2
}

// hasEveryCommit reports whether each commit is on a listed disk, unless that disk is old. Commits beyond the
// head were made by a majority of one of the two lists, and a majority of either list overlaps both.
func (m muster) hasEveryCommit() bool {
	// A log beyond the floor is that of a replica which cannot stand, so no leader would get its last entries.
	floor, _ := m.floor(Position{}) // the caller checks the floor itself
	counts := func(r Replica) bool { return r.full() && !floor.Before(r.Log) }
	return m.majority(m.voters, counts) || m.majority(m.next, counts)
}

// canRegroup reports whether the listed replicas can end the old group, and elect a leader of the new one.
func (m muster) canRegroup() bool {
	all := func(Replica) bool { return true }
	return m.majority(m.voters, all) && m.majority(m.next, all)
}

// floor returns the position that the group's first leader must have: the best of the bucket, the
// logs and the rows (G5). It fails if no log reaches that.
func (m muster) floor(shipped Position) (Position, error) {
	var best, applied Position
	for _, r := range m.listed {
		// A floor that only a learner reaches would leave nobody to elect.
		if r.usable() && !r.Learner {
			best = later(best, r.Log)
			applied = later(applied, r.Applied)
		}
	}
	if best.Before(shipped) {
		return best, stuck("the bucket has entry %d, but the best usable log ends at %d, so the disks in reach are old or empty; "+
			"bring back the latest disks, or run `tidemark recover`", shipped.Index, best.Index)
	}
	if best.Index == 0 {
		return best, ErrBlank
	}
	if best.Before(applied) {
		return best, errCommitLost(applied.Index, best)
	}
	return best, nil
}
