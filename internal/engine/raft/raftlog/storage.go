package raftlog

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/base/shortage"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// This file is the log as Raft reads it. Raft is called by goroutines that serve all of
// the node's shards, so it must never wait for the disk. When it wants an old entry for
// a follower that lags, it is told that the entry is gone. It then asks for a snapshot,
// and is told to try later. Meanwhile the entry's segment is read in the background.

var _ raft.Storage = (*Log)(nil)

const (
	// A leader keeps this many old segments in memory, for this long.
	keptSpans   = 4
	keptSpanFor = 5 * time.Second

	pauseAfterShortage = 100 * time.Millisecond
)

// A loader has the old entries that followers need. The log's mu guards it.
type loader struct {
	spans    []span // the latest last
	loadedAt time.Time
	busy     bool
	missed   bool // Raft has just been told that an entry is gone, although it is on disk
}

// InitialState implements raft.Storage.
func (l *Log) InitialState() (*pb.HardState, *pb.ConfState, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	state := &pb.HardState{Term: new(l.state.Term), Vote: new(l.state.Vote), Commit: new(l.state.Commit)}
	return state, confState(l.memberHistory.members), nil
}

func confState(members cluster.Members) *pb.ConfState {
	return &pb.ConfState{Voters: slices.Sorted(maps.Keys(members.Voters)), Learners: slices.Sorted(maps.Keys(members.Learners)), AutoLeave: new(false)}
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) == 0 {
		return 1, nil
	}
	return l.segments[0].base.Index + 1, nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.recent.after.Index + uint64(len(l.recent.entries)), nil
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.spanAfter(index)
	if s == nil {
		return 0, raft.ErrCompacted
	}
	term, found := s.term(index)
	if !found {
		return 0, raft.ErrUnavailable
	}
	return term, nil
}

// Entries implements raft.Storage.
func (l *Log) Entries(from, to, maxSize uint64) ([]*pb.Entry, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.spanAfter(from - 1)
	if s == nil {
		return nil, raft.ErrCompacted
	}
	entries := s.from(from)
	count := 0
	for size := uint64(0); count < len(entries) && uint64(count) < to-from && (count == 0 || size < maxSize); count++ {
		size += uint64(len(entries[count].GetData()))
	}
	return slices.Clone(entries[:count]), nil
}

// spanAfter returns the span that has the entries after an index. If there is none in
// memory, it returns nil and begins to read one. The caller holds mu.
func (l *Log) spanAfter(index uint64) *span {
	if index >= l.recent.after.Index {
		return &l.recent
	}
	for i, s := range l.old.spans {
		if index >= s.after.Index && index < s.end().Index {
			return &l.old.spans[i]
		}
	}
	next := slices.IndexFunc(l.segments, func(s segment) bool { return s.base.Index > index })
	l.old.missed = next > 0
	if l.old.missed && !l.old.busy {
		l.old.busy = true
		go l.load(l.segments[next-1], l.segments[next].base)
	}
	return nil
}

// load reads a segment's entries up to the base of the next. If that fails, the log
// is taken to begin at that base, and a follower that needs more is rebuilt. After a
// shortage the log stays whole, and Raft asks again.
func (l *Log) load(from segment, until cluster.Position) {
	s, err := l.readSpan(from, until)
	if shortage.Caused(err) {
		time.Sleep(pauseAfterShortage)
	}
	l.mu.Lock()
	if err == nil {
		l.old.spans = append(l.old.spans[max(0, len(l.old.spans)+1-keptSpans):], s)
		l.old.loadedAt = time.Now()
	} else if !shortage.Caused(err) {
		l.segments = slices.DeleteFunc(l.segments, func(s segment) bool { return s.base.Index < until.Index })
	}
	l.old.busy = false
	listener := l.listener
	l.mu.Unlock()
	if err != nil {
		l.opts.Log.Warn("an old part of the log cannot be used", "until", until.Index, "error", err)
	}
	listener.Loaded()
}

// Snapshot implements raft.Storage. It has only the member list. The rows are sent before it, once
// they have reached its index (see the rebuild in package raft).
func (l *Log) Snapshot() (*pb.Snapshot, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.old.missed {
		l.old.missed = false
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	b := l.rebuildBase()
	// Raft ignores a snapshot that does not name its receiver, which may have joined since the base.
	conf := confState(b.Members)
	now := confState(l.memberHistory.members)
	for _, id := range slices.Concat(now.Voters, now.Learners) {
		if b.Members.Voters[id] == "" && b.Members.Learners[id] == "" {
			conf.Learners = append(conf.Learners, id)
		}
	}
	data, err := json.Marshal(b.Members)
	metadata := &pb.SnapshotMetadata{Index: &b.At.Index, Term: &b.At.Term, ConfState: conf}
	return &pb.Snapshot{Data: data, Metadata: metadata}, err
}

func baseOf(snapshot *pb.Snapshot) (*base, error) {
	b := &base{At: cluster.Position{Term: snapshot.GetMetadata().GetTerm(), Index: snapshot.GetMetadata().GetIndex()}}
	if err := json.Unmarshal(snapshot.GetData(), &b.Members); err != nil {
		return nil, fmt.Errorf("the member list of a snapshot: %w", err)
	}
	return b, nil
}

// Release says that Raft has handed out the entries up to an index to be applied. Those
// before the last two durable segments then leave memory.
func (l *Log) Release(applied uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.old.spans) > 0 && time.Since(l.old.loadedAt) > keptSpanFor {
		l.old.spans = nil
	}
	for i := len(l.segments) - 2; i >= 0 && l.segments[i].base.Index > l.recent.after.Index; i-- {
		if s := l.segments[i]; s.base.Index <= applied && s.End <= l.durable {
			l.releaseBefore(s)
			return
		}
	}
}

// releaseBefore takes the entries before a segment out of memory. The caller holds mu.
func (l *Log) releaseBefore(s segment) {
	if s.base.Index > l.recent.after.Index {
		l.recent = span{s.base, s.members, slices.Clone(l.recent.from(s.base.Index + 1))}
	}
}

// Shorten deletes the oldest segments, while what is left is larger than keep by either
// measure and reaches back to flushed, the index at which the rows are durable.
func (l *Log) Shorten(flushed uint64, keep Size) error {
	l.mu.Lock()
	drop := 0
	for ; drop+1 < len(l.segments); drop++ {
		next := l.segments[drop+1]
		enough := l.end()-next.Start >= keep.Bytes || l.state.Commit-next.base.Index >= keep.Entries
		if !enough || next.base.Index > flushed || next.Start >= l.durable {
			break
		}
	}
	l.segments = l.segments[drop:]
	first := l.segments[0]
	l.releaseBefore(first)
	// Files before the first segment are also left by a rebuild, and by damage.
	due := first.Start > l.dropped && first.base.Index <= flushed && first.Start < l.durable
	if due {
		l.dropped = first.Start
	}
	l.mu.Unlock()
	if !due {
		return nil
	}
	return l.stream.DropBefore(first.Start)
}
