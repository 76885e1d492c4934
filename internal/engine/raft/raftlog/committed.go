package raftlog

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/base/shortage"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// Committed returns committed entries that follow a position, up to the index last, and the member
// list as of the last one that it returns. It stops once it has maxBytes, or at the end of an old
// segment. Unlike Entries it waits for the disk. It fails with engine.ErrHole, engine.ErrNotInLog or a shortage.
func (l *Log) Committed(after cluster.Position, last uint64, maxBytes int) ([]*pb.Entry, cluster.Members, error) {
	l.mu.Lock()
	last = min(last, l.state.Commit)
	if after.Index >= l.recent.after.Index {
		defer l.mu.Unlock()
		return l.recentFrom(after).read(after, last, maxBytes)
	}
	l.mu.Unlock()
	old, err := l.oldSpanAfter(after.Index)
	if err != nil {
		return nil, cluster.Members{}, err
	}
	return old.read(after, min(last, old.end().Index), maxBytes)
}

// recentFrom leaves out the entries in memory up to a position, unless the member list as of that
// position must be worked out from them. There are thousands, and Raft waits meanwhile. The caller holds mu.
func (l *Log) recentFrom(after cluster.Position) *span {
	members := l.memberHistory.members
	if members.Version > after.Index || !l.recent.contains(after) {
		return &l.recent
	}
	return &span{after, members, l.recent.from(after.Index + 1)}
}

// TermAt returns the term of an entry, or 0 if the log does not have it. It may wait for the disk.
// Its only error is a shortage, which says nothing about the log.
func (l *Log) TermAt(index uint64) (uint64, error) {
	l.mu.Lock()
	term, found := l.recent.term(index)
	l.mu.Unlock()
	if found {
		return term, nil
	}
	old, err := l.oldSpanAfter(index) // after an error it is empty
	if shortage.Caused(err) {
		return 0, err
	}
	term, _ = old.term(index)
	return term, nil
}

// oldSpanAfter reads the segment that has the entries after an index, unless that is the last one.
func (l *Log) oldSpanAfter(index uint64) (span, error) {
	l.mu.Lock()
	next := slices.IndexFunc(l.segments, func(s segment) bool { return s.base.Index > index })
	if next <= 0 {
		l.mu.Unlock()
		return span{}, engine.ErrHole
	}
	from, until := l.segments[next-1], l.segments[next].base
	l.mu.Unlock()
	old, err := l.readSpan(from, until)
	if shortage.Caused(err) {
		return span{}, err
	}
	if err != nil {
		return span{}, fmt.Errorf("%w: %w", engine.ErrHole, err)
	}
	return old, nil
}

// read is Committed for one span, which reaches the index last.
func (s *span) read(after cluster.Position, last uint64, maxBytes int) ([]*pb.Entry, cluster.Members, error) {
	if after.Index > last || !s.contains(after) {
		return nil, cluster.Members{}, engine.ErrNotInLog
	}
	first := after.Index - s.after.Index
	end := first
	for end < last-s.after.Index {
		maxBytes -= len(s.entries[end].GetData())
		end++
		if maxBytes <= 0 {
			break
		}
	}
	history := memberHistory{members: s.members}
	if err := history.append(s.entries[:end]); err != nil {
		return nil, cluster.Members{}, err
	}
	history.commit(last)
	term, _ := s.term(s.after.Index + end)
	return slices.Clone(s.entries[first:end]), history.members.AsOf(term), nil
}

// readSpan reads a segment's entries up to the base of the next.
func (l *Log) readSpan(from segment, until cluster.Position) (span, error) {
	var s span
	if _, err := l.readSegment(from.Segment, s.add); err != nil {
		return span{}, err
	}
	if !s.contains(until) {
		return span{}, errors.New("the replica was rebuilt after that")
	}
	s.entries = s.entries[:until.Index-s.after.Index]
	return s, nil
}

// MarkShipped says that the bucket has the log up to a position. An earlier one has no effect.
func (l *Log) MarkShipped(at cluster.Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.shipped.Before(at) {
		l.shipped = at
	}
}

// rebuildBase returns where the log of a rebuilt replica begins. That is at or before the shipped
// position if possible, so that the replica is sent the unshipped entries too, and can ship them
// if it comes to lead. The caller holds mu.
func (l *Log) rebuildBase() base {
	if l.shipped.Index == 0 {
		return l.committed()
	}
	for _, s := range slices.Backward(l.segments) {
		if s.base.Index <= l.shipped.Index && s.base.Index > 0 {
			return base{s.base, s.members}
		}
	}
	return l.committed()
}
