// Package raftlog is a replica's Raft log: its entries, its term and vote, and the member
// lists in it. It is kept in a stream of the node's write-ahead log.
//
// A write shows in the log at once, and becomes durable later. None of the calls that
// Raft makes waits for the disk.
package raftlog

import (
	"log/slog"
	"slices"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/codec"
	"github.com/tidemark/tidemark/internal/engine/raft/wal"
)

// Options configure a Log.
type Options struct {
	Dir     string // the replica's
	ID      uint64
	WAL     *wal.WAL
	Applied uint64 // the index that the replica's rows are at
	Segment Size   // a new segment begins when the last has reached either limit
	Breaker *breaker.Breaker
	Log     *slog.Logger
	// Apply, if set, is given the committed entries after Applied while Open reads them, so that a
	// long log need not fit in memory.
	Apply func([]*pb.Entry) error
	// Learn is told of each committed member list, before Status shows it.
	Learn func(cluster.Members)
}

// A Size measures a part of the log.
type Size struct{ Bytes, Entries uint64 }

// A Listener is told of what happens in the background. Its calls must not wait for a disk.
type Listener interface {
	// Synced is called when Durable has risen.
	Synced()
	// Loaded is called when old entries that Raft has asked for are in memory.
	Loaded()
}

// A Log is one replica's log.
type Log struct {
	opts   Options
	stream *wal.Stream
	begun  bool          // whether begin has run; used only before Raft starts and after it stops
	synced chan struct{} // wakes saveOwn

	mu            sync.Mutex
	listener      Listener
	state         State
	recent        span // all entries that Raft has not handed out to be applied, and some before
	segments      []segment
	dropped       uint64 // the stream has no file before this position
	memberHistory memberHistory
	floor         cluster.Position
	shipped       cluster.Position // how far the bucket is known to have the log
	refill        cluster.Position // see refillFile
	written       uint64           // bytes of entries, since the segment that it was opened with

	durable uint64 // the stream is durable up to this position
	old     loader
}

type segment struct {
	wal.Segment
	base    cluster.Position
	members cluster.Members // as of the base
}

// A promise is the part of a log's state that must be durable before anybody is told of it.
type promise struct {
	term, vote uint64
	end        cluster.Position
	version    uint64 // of the committed member list
}

// end returns the size of the stream. The caller holds mu.
func (l *Log) end() uint64 {
	if len(l.segments) == 0 {
		return 0
	}
	return l.segments[len(l.segments)-1].End
}

// promised returns the log's present promise. The caller holds mu.
func (l *Log) promised() promise {
	return promise{term: l.state.Term, vote: l.state.Vote, end: l.recent.end(), version: l.memberHistory.members.Version}
}

// follow applies a record to the log's state in memory.
func (l *Log) follow(r record) error {
	if r.base != nil && (!l.recent.contains(r.base.At) || len(l.memberHistory.members.Voters) == 0) {
		l.memberHistory = memberHistory{members: r.base.Members}
	}
	if err := l.recent.add(r); err != nil {
		return err
	}
	if err := l.memberHistory.append(r.entries); err != nil {
		return err
	}
	l.state = r.state
	l.memberHistory.commit(l.state.Commit)
	l.written += uint64(codec.EntriesSize(r.entries))
	return nil
}

// Listen names who is told of the log's progress.
func (l *Log) Listen(listener Listener) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.listener = listener
}

// Append takes one of Raft's requests to write, and does not wait. All that the log has
// taken so far is safe once Durable has reached the result.
func (l *Log) Append(m *pb.Message) (end uint64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := record{state: l.state, entries: m.GetEntries()}
	if m.Term != nil {
		r.state = State{Term: m.GetTerm(), Vote: m.GetVote(), Commit: m.GetCommit()}
	}
	if m.GetSnapshot() != nil {
		r.base, err = baseOf(m.GetSnapshot())
		if err != nil {
			return 0, err
		}
	}
	err = l.append(r, false)
	return l.end(), err
}

// append writes a record. If only the commit index has changed, it leaves that for the next record
// to carry, unless always is set.
func (l *Log) append(r record, always bool) error {
	before := l.promised()
	committed := l.committed()
	if err := l.follow(r); err != nil {
		return err
	}
	after := l.promised()
	newGroup := cluster.Group(l.committed().At.Term) != cluster.Group(committed.At.Term)
	if after.version != before.version || newGroup {
		l.opts.Learn(l.members())
	}
	if after == before && len(r.entries) == 0 && r.base == nil && !always {
		return nil
	}
	start := l.end()
	if r.base != nil {
		l.segments = nil // their entries are of no use beside the rows of a rebuild
	} else if l.segmentIsFull(committed.At.Index) {
		// The base is from before this record, so the earlier segments have all entries up to it.
		r.base = new(committed)
		r.entries = l.recent.from(committed.At.Index + 1)
	}
	if r.base != nil {
		l.segments = append(l.segments, segment{wal.Segment{Start: start, End: start}, r.base.At, r.base.Members})
	}
	data := r.encode(start)
	l.segments[len(l.segments)-1].End += uint64(len(data))
	l.stream.Append(data, r.base != nil)
	return nil
}

func (l *Log) segmentIsFull(committed uint64) bool {
	if len(l.segments) == 0 {
		return true
	}
	last := l.segments[len(l.segments)-1]
	entries := committed - last.base.Index
	return entries > 0 && (entries >= l.opts.Segment.Entries || last.End-last.Start >= l.opts.Segment.Bytes)
}

// committed returns the last committed entry. The caller holds mu.
func (l *Log) committed() base {
	term, _ := l.recent.term(l.state.Commit)
	return base{cluster.Position{Term: term, Index: l.state.Commit}, l.memberHistory.members}
}

// saved is called when the stream is durable up to end.
func (l *Log) saved(end uint64) {
	l.mu.Lock()
	l.durable = end
	listener := l.listener
	l.mu.Unlock()
	select {
	case l.synced <- struct{}{}:
	default:
	}
	if listener != nil {
		listener.Synced()
	}
}

// Durable returns the position up to which the log would survive a power cut. It is comparable with
// the result of Append.
func (l *Log) Durable() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.durable
}

// End returns the position that Durable will reach once all that the log has taken is safe.
func (l *Log) End() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.end()
}

// saveOwn writes on the replica's own behalf while Raft does not run, and waits for the disk.
func (l *Log) saveOwn(state State, entries []*pb.Entry) error {
	return l.saveRecord(record{state: state, entries: entries})
}

func (l *Log) saveRecord(r record) error {
	if !l.begun {
		if err := l.begin(); err != nil {
			return err
		}
	}
	l.mu.Lock()
	err := l.append(r, true)
	end := l.end()
	l.mu.Unlock()
	for err == nil && l.Durable() < end {
		select {
		case <-l.synced:
		case <-l.opts.Breaker.Tripped():
			err = l.opts.Breaker.Err()
		}
	}
	return err
}

// begin must be called before the first write.
func (l *Log) begin() error {
	if l.Status().Refill == unknownFloor {
		// Save this first, because the stream is about to forget that it was separated from its
		// last writes.
		if err := l.setRefill(unknownFloor); err != nil {
			return err
		}
	}
	var last wal.Segment
	if len(l.segments) > 0 {
		last = l.segments[len(l.segments)-1].Segment
	}
	err := l.stream.Begin(last)
	l.begun = err == nil
	return err
}

// Close saves the commit index, and closes the log. Raft must have stopped.
func (l *Log) Close() error {
	if l.begun && l.opts.Breaker.Err() == nil {
		l.mu.Lock()
		state := l.state
		l.mu.Unlock()
		_ = l.saveOwn(state, nil) // if this fails, the next leader knows the commit index too
	}
	return l.stream.Close()
}

// Status describes the log. It includes entries that are not yet durable, because a leader sends
// entries to followers while it is still writing them.
func (l *Log) Status() cluster.Replica {
	l.mu.Lock()
	defer l.mu.Unlock()
	end := l.recent.end()
	voters := l.memberHistory.members.Voters
	return cluster.Replica{
		ID: l.opts.ID, Term: l.state.Term, Log: end, Commit: l.state.Commit,
		Version: l.memberHistory.members.Version, Promoting: l.memberHistory.promoting(), Learner: len(voters) > 0 && voters[l.opts.ID] == "",
		BelowFloor: end.Before(l.floor), Refill: l.refill, Shipped: l.shipped,
	}
}

// Members returns the last list that the log knows to be committed.
func (l *Log) Members() cluster.Members {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.members()
}

func (l *Log) members() cluster.Members {
	return l.memberHistory.members.AsOf(l.committed().At.Term)
}

// Recent returns the entries that are in memory. Until Raft starts, those include all that the rows lack.
func (l *Log) Recent() []*pb.Entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.recent.entries)
}

// Written returns about how many bytes of entries the log has taken.
func (l *Log) Written() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.written
}

// NeedsRows returns the index that the rows must be at for a replay to work.
func (l *Log) NeedsRows() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.recent.after.Index
}

// Admit records a pass. It must come before Raft starts.
func (l *Log) Admit(pass cluster.Pass) error {
	l.mu.Lock()
	l.floor = pass.Floor
	l.mu.Unlock()
	now := l.Status()
	err := l.saveOwn(State{Term: max(now.Term, pass.Term), Vote: l.opts.ID, Commit: now.Commit}, nil)
	if err != nil {
		return err
	}
	if now.Log.Index == 0 || now.Log.Before(now.Refill) {
		// The term had to be saved first. A lower floor can end a refill, and after that only the
		// term shows that the start was cold.
		return l.setRefill(pass.Floor)
	}
	return nil
}

// Floor returns the floor of the replica's pass.
func (l *Log) Floor() cluster.Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.floor
}
