package raftlog

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// A memberHistory follows the member list through a log. A change takes effect when it is known to
// be committed.
type memberHistory struct {
	members cluster.Members
	pending []change // not known to be committed
	added   change   // the last committed one that added a learner
}

// A request is what a log entry says about a change of members.
type request struct {
	cluster.Change
	// Version is the version of the list that it changes. Applied to any other list, it has no
	// effect, unless it is Unconditional.
	Version       uint64
	Unconditional bool `json:",omitempty"`
}

type change struct {
	request
	index, term uint64
}

// ChangeEntry returns the entry that makes a change to the list with this version.
func ChangeEntry(version uint64, c cluster.Change) *pb.Entry {
	return request{Change: c, Version: version}.entry()
}

// entry encodes the request as an entry of type ConfChange, so that Raft allows only one change at
// a time. Raft does not interpret the content. The caller tells it the outcome with
// ApplyConfChange.
func (r request) entry() *pb.Entry {
	text, _ := json.Marshal(r)                              // this cannot fail for these field types
	data, _ := proto.Marshal(&pb.ConfChange{Context: text}) // nor can this
	return &pb.Entry{Type: pb.EntryConfChange.Enum(), Data: data}
}

// append takes note of entries, which replace any from their index on.
func (r *memberHistory) append(entries []*pb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	r.pending = slices.DeleteFunc(r.pending, func(c change) bool { return c.index >= entries[0].GetIndex() })
	for _, entry := range entries {
		if entry.GetType() != pb.EntryConfChange {
			continue
		}
		c := change{index: entry.GetIndex(), term: entry.GetTerm()}
		var wrapper pb.ConfChange
		err := proto.Unmarshal(entry.GetData(), &wrapper)
		if err == nil {
			err = json.Unmarshal(wrapper.GetContext(), &c.request)
		}
		if err != nil {
			return fmt.Errorf("the change of members in entry %d: %w", c.index, err)
		}
		r.pending = append(r.pending, c)
	}
	return nil
}

func (r *memberHistory) commit(index uint64) {
	for len(r.pending) > 0 && r.pending[0].index <= index {
		c := r.pending[0]
		r.members = c.apply(r.members)
		r.pending = r.pending[1:]
		if c.Action == cluster.Add && r.members.Version == c.index {
			r.added = c
		}
	}
}

func (r *memberHistory) promoting() string {
	for _, c := range r.pending {
		if c.Action == cluster.Promote {
			return c.URL
		}
	}
	return ""
}

// apply returns the list after the change. A change that was meant for another version has no
// effect.
func (c change) apply(old cluster.Members) cluster.Members {
	if !c.Unconditional && c.Version != old.Version {
		return old
	}
	next := cluster.Members{Version: c.index, Term: c.term, Voters: map[uint64]string{}, Learners: map[uint64]string{}}
	maps.Copy(next.Voters, old.Voters)
	maps.Copy(next.Learners, old.Learners)
	delete(next.Voters, c.ID)
	delete(next.Learners, c.ID)
	switch c.Action {
	case cluster.Promote:
		next.Voters[c.ID] = c.URL
	case cluster.Add:
		next.Learners[c.ID] = c.URL
	}
	return next
}

// Awaits reports whether the log has the very entry that made a list, and does not
// know yet that it is committed.
func (l *Log) Awaits(members cluster.Members) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.memberHistory.pending, func(c change) bool { return c.index == members.Version && c.term == members.Term })
}

// AddedIn returns the last learner to be added, if the leader of this term
// added it, or 0.
func (l *Log) AddedIn(term uint64) (id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.memberHistory.added.term != term {
		return 0
	}
	return l.memberHistory.added.ID
}

// unconditionalChange returns an entry that changes the list whatever its version.
func unconditionalChange(term, index uint64, c cluster.Change) *pb.Entry {
	entry := request{Change: c, Unconditional: true}.entry()
	entry.Term = &term
	entry.Index = &index
	return entry
}

// Found writes a shard's first entries into an empty log. They are the same on
// every founder.
func (l *Log) Found(bootstrapConfig cluster.Members) error {
	var entries []*pb.Entry
	for id := uint64(1); id <= uint64(len(bootstrapConfig.Voters)); id++ {
		entries = append(entries, unconditionalChange(1, id, cluster.Change{Action: cluster.Promote, ID: id, URL: bootstrapConfig.Voters[id]}))
	}
	return l.saveOwn(State{Term: max(l.Status().Term, 1), Commit: uint64(len(entries))}, entries)
}

// Restore writes the log of a replica whose rows were loaded from the bucket, up to a position. The
// entries from there to end are a claim's, which name the members. The log must be empty.
func (l *Log) Restore(loaded, end cluster.Position, members cluster.Members) error {
	r := record{base: &base{loaded, members}, state: State{Term: end.Term, Commit: end.Index}}
	for index := loaded.Index + 1; index <= end.Index; index++ {
		r.entries = append(r.entries, &pb.Entry{Term: new(end.Term), Index: new(index)})
	}
	return l.saveRecord(r)
}
