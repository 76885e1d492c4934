package raftlog

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

func TestCommittedGivesTheMembersAsOfItsLastEntry(t *testing.T) {
	const changesEvery, last = 3, 8
	l := newLog(t)
	var entries []*pb.Entry
	for index := uint64(1); index <= last; index++ {
		entry := &pb.Entry{Index: new(index), Term: new(uint64(1)), Data: []byte("x")}
		if index%changesEvery == 0 {
			entry = unconditionalChange(1, index, cluster.Change{Action: cluster.Promote, ID: index, URL: "http://node"})
		}
		entries = append(entries, entry)
	}
	l.must(l.saveOwn(State{Term: 1, Commit: last}, entries))
	for index := uint64(2); index <= last; index++ {
		got, members, err := l.Committed(cluster.Position{Term: 1, Index: index - 1}, last, 1)
		l.must(err)
		if len(got) != 1 || got[0].GetIndex() != index {
			t.Errorf("instead of entry %d it gives %v", index, got)
		}
		if want := int(index / changesEvery); len(members.Voters) != want {
			t.Errorf("entry %d has the voters %v, and not %d", index, members.Voters, want)
		}
	}
}
