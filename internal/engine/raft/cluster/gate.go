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
		return Pass{}, fmt.Errorf("waiting for %s, which may hold the latest writes; bring it back. If its disk is lost, start a node "+
			"with an empty dir at the same url, or else run `tidemark force-start`", strings.Join(absent, " and "))
	}
	// We do not poll removed replicas, but one may still be counting a vote or an acknowledgement
	// that has been forgotten. So every voter must know of the removal, and send it no more.
	members := v.Members[shard]
	for _, id := range sortedKeys(members.Voters) {
		if r := v.replica(shard, id, members.Voters[id]); r.ID != 0 && r.Heard != members.Version {
			return Pass{}, fmt.Errorf("waiting for %s to hear the latest member list", members.Voters[id])
		}
	}
	// A learner may know of commits that the voters have lost. One that is down or has failed is not waited for.
	for _, id := range sortedKeys(members.Learners) {
		if r := v.replica(shard, id, members.Learners[id]); r.State == Opening && r.Starting && v.Cold(shard) {
			return Pass{}, fmt.Errorf("waiting for %s to open its replica; if its disk hangs, stop that node", members.Learners[id])
		}
	}
	// A floor that only a learner reaches would leave nobody to elect.
	_, best := v.best(shard, func(r Replica) bool { return !r.Learner })
	if best.Log.Index == 0 {
		return Pass{}, ErrBlank
	}
	if committed := v.committed(shard); best.Log.Index < committed || Forced(best.Log.Term) < members.Forced {
		return Pass{}, fmt.Errorf("entry %d was committed, but the best usable log ends at %d; bring back "+
			"a disk that has it, or run `tidemark force-start`, which gives it up", committed, best.Log.Index)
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

// survivor returns the replica with the most advanced usable log in reach. It need not have a vote,
// because a learner and a removed replica have their entries from the same leaders. A tie goes to a voter.
func (v View) survivor(shard ids.Shard) (url string, best Replica) {
	url, best = v.best(shard, func(Replica) bool { return true })
	for _, at := range sortedKeys(v.Nodes) {
		if r := v.Nodes[at].Hosted[shard]; v.Nodes[at].Live && r.usable() && best.Log.Before(r.Log) {
			url = at
			best = r
		}
	}
	return url, best
}

// usable reports whether the replica could start from the log that it reports.
func (r Replica) usable() bool { return r.State != Damaged && r.State != Opening }

// committed returns the highest index that some member knows to have been committed. It leaves out a log
// from before a forced start, whose commits may be of the history that was given up.
func (v View) committed(shard ids.Shard) uint64 {
	members := v.Members[shard]
	index := members.Version
	for id, url := range members.all() {
		r := v.replica(shard, id, url)
		if r.Log.Index == 0 || Forced(r.Log.Term) >= members.Forced {
			index = max(index, r.Commit)
		}
	}
	return index
}

func (v View) highestTerm(shard ids.Shard) uint64 {
	term := v.Members[shard].Forced << forcedShift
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

// An Override is a way to start a shard without waiting for all its voters, or for their lost disks.
type Override struct {
	Shard ids.Shard
	// Survivor is the reachable node with the best log, which the shard then starts from. It is
	// empty if there is none.
	Survivor string
	Log      Position
	// Committed is the highest index known to have been committed. If it is
	// beyond Log, the loss is certain.
	Committed uint64
	// RecordAhead says that the ownership record names a commit which no voter in reach has.
	RecordAhead bool `json:",omitempty"`
	// ListError is why the bucket's member list could not be read. Absent may then be incomplete.
	ListError string `json:",omitempty"`
	// SetAside has the files that the nodes in reach keep beside their replicas, and SetAsideError is
	// why that may be incomplete. A View knows neither.
	SetAside      []SetAside `json:",omitempty"`
	SetAsideError string     `json:",omitempty"`
	// Absent has the members that have not said what they hold, and so may have later writes.
	Absent []string
	// Drop has the nodes whose replicas are given up, which is all but the survivor. If one kept its
	// ID, a disk from the abandoned history could later take its place.
	Drop []string
	Term uint64 // the lowest term after the forced start; its claim may raise that
}

// Override returns how a shard could be forced to start, unless it has a
// leader or will start by itself. A majority that runs is about to elect one, which could go on
// acknowledging commits while the start is forced.
func (v View) Override(shard ids.Shard) (Override, bool) {
	leader, _ := v.Leader(shard)
	_, err := v.PollVoters(shard, time.Time{})
	stored := v.heldBy(shard)
	if leader != "" || !v.Cold(shard) || err == nil && !v.LogsLost(shard) && stored == nil {
		return Override{}, false
	}
	survivor, best := v.survivor(shard)
	o := Override{
		Shard: shard, Survivor: survivor, Log: best.Log, Committed: v.committed(shard),
		Absent: v.absent(shard, time.Time{}), Term: raise(v.highestTerm(shard), forcedShift),
	}
	for _, url := range v.Members[shard].all() {
		if !v.answered(shard, url, time.Time{}) {
			o.Absent = append(o.Absent, url)
		}
		if url != survivor {
			o.Drop = append(o.Drop, url)
		}
	}
	slices.Sort(o.Absent)
	o.Absent = slices.Compact(o.Absent)
	slices.Sort(o.Drop)
	if stored != nil {
		o = v.WithStored(o, *stored)
	}
	return o, true
}

// WithStored returns an override that also tells what the bucket's list says can be lost.
func (v View) WithStored(o Override, stored StoredList) Override {
	if v.CheckStored(o.Shard, stored, time.Time{}) == nil {
		return o
	}
	o.Committed = max(o.Committed, stored.Version)
	o.RecordAhead = stored.RecordAhead
	o.Absent = slices.Concat(o.Absent, v.unheard(o.Shard, stored, time.Time{}))
	slices.Sort(o.Absent)
	o.Absent = slices.Compact(o.Absent)
	return o
}
