package raftlog

import (
	"errors"
	"maps"
	"slices"

	pb "github.com/lni/dragonboat/v4/raftpb"

	"github.com/tidemark/tidemark/internal/cluster"
)

// A roll follows the member list through a log, as Dragonboat does when it
// applies the entries.
type roll struct {
	members cluster.Members
	pending []change // not known to be committed
	added   change   // the last committed one that added a learner
}

type change struct {
	pb.ConfigChange
	index, term uint64
}

func (r *roll) restore(m pb.Membership) {
	r.pending, r.added = nil, change{}
	r.members = cluster.Members{Version: m.ConfigChangeId, Voters: maps.Clone(m.Addresses), Learners: maps.Clone(m.NonVotings)}
}

// append takes note of entries, which replace any from their index on.
func (r *roll) append(entries []pb.Entry) {
	if len(entries) == 0 {
		return
	}
	r.pending = slices.DeleteFunc(r.pending, func(c change) bool { return c.index >= entries[0].Index })
	for _, entry := range entries {
		if entry.IsConfigChange() {
			c := change{index: entry.Index, term: entry.Term}
			pb.MustUnmarshal(&c.ConfigChange, entry.Cmd)
			r.pending = append(r.pending, c)
		}
	}
}

func (r *roll) commit(index uint64) {
	for len(r.pending) > 0 && r.pending[0].index <= index {
		c := r.pending[0]
		r.members, r.pending = c.apply(r.members), r.pending[1:]
		if c.Type == pb.AddNonVoting && r.members.Version == c.index {
			r.added = c
		}
	}
}

func (r *roll) promoting() string {
	for _, c := range r.pending {
		if c.Type == pb.AddNode {
			return c.Address
		}
	}
	return ""
}

// apply returns the next list. A change that was meant for another is void.
func (c change) apply(old cluster.Members) cluster.Members {
	if !c.Initialize && c.ConfigChangeId != old.Version {
		return old
	}
	next := cluster.Members{Version: c.index, Term: c.term, Voters: map[uint64]string{}, Learners: map[uint64]string{}}
	maps.Copy(next.Voters, old.Voters)
	maps.Copy(next.Learners, old.Learners)
	delete(next.Voters, c.ReplicaID)
	delete(next.Learners, c.ReplicaID)
	switch c.Type {
	case pb.AddNode:
		next.Voters[c.ReplicaID] = c.Address
	case pb.AddNonVoting:
		next.Learners[c.ReplicaID] = c.Address
	}
	return next
}

// Awaits reports whether the log has the very entry that made a list, and does not
// know yet that it is committed.
func (l *Log) Awaits(members cluster.Members) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.roll.pending, func(c change) bool { return c.index == members.Version && c.term == members.Term })
}

// AddedIn returns the last learner to be added, if the leader of this term
// added it, or 0.
func (l *Log) AddedIn(term uint64) (id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.roll.added.term != term {
		return 0
	}
	return l.roll.added.ReplicaID
}

// decree returns an entry that changes the list whatever its version.
func decree(at cluster.Position, kind pb.ConfigChangeType, id uint64, url string) pb.Entry {
	c := pb.ConfigChange{Type: kind, ReplicaID: id, Address: url, Initialize: true}
	return pb.Entry{Type: pb.ConfigChangeEntry, Term: at.Term, Index: at.Index, Cmd: pb.MustMarshal(&c)}
}

// Found writes a shard's first entries into an empty log. They are the same on
// every founder.
func (l *Log) Found(charter cluster.Members) error {
	var entries []pb.Entry
	for id := uint64(1); id <= uint64(len(charter.Voters)); id++ {
		entries = append(entries, decree(cluster.Position{Term: 1, Index: id}, pb.AddNode, id, charter.Voters[id]))
	}
	return l.saveOwn(pb.State{Term: max(l.Status().Term, 1), Commit: uint64(len(entries))}, entries)
}

// Force declares the whole log committed, and begins a new era in which only
// the replicas in keep are left. The rows are at the index applied.
func (l *Log) Force(term, applied uint64, keep cluster.Members) error {
	l.mu.Lock()
	latest, end := l.roll, l.end
	l.mu.Unlock()
	latest.commit(end.Index)
	if latest.members.Voters[l.opts.ID] == "" {
		return errors.New("this replica's log ends before it became a voter")
	}
	// Entries at or below applied would be skipped, so those are left empty.
	var entries []pb.Entry
	for at := end.Index + 1; at <= max(applied, end.Index+1); at++ {
		entries = append(entries, pb.Entry{Term: term, Index: at})
	}
	for _, list := range []map[uint64]string{latest.members.Voters, latest.members.Learners} {
		for id, url := range list {
			if keep.At(url) != id {
				at := cluster.Position{Term: term, Index: entries[len(entries)-1].Index + 1}
				entries = append(entries, decree(at, pb.RemoveNode, id, ""))
			}
		}
	}
	err := l.saveOwn(pb.State{Term: term, Commit: entries[len(entries)-1].Index}, entries)
	l.opts.Learn(l.Members()) // the era is new even if the list is not
	return err
}
