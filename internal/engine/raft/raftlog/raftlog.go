// Package raftlog is a replica's Raft log, kept by Tan. It stands between Tan
// and Dragonboat, so that the log can be checked and described before the
// replica starts, and so that a failing disk blows a fuse.
package raftlog

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/plugin/tan"
	"github.com/lni/dragonboat/v4/raftio"
	pb "github.com/lni/dragonboat/v4/raftpb"
	"github.com/lni/vfs"

	"github.com/tidemark/tidemark/internal/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/fuse"
	"github.com/tidemark/tidemark/internal/engine/raft/marks"
)

// ErrBelowFloor stops a replica that elected itself by a list in which it is
// the only voter, while it had not caught up.
var ErrBelowFloor = errors.New("stood for election before it had caught up")

// Options configure a Log.
type Options struct {
	Dir       string
	Group, ID uint64      // Dragonboat's names for the shard and the replica
	Mark      *marks.Mark // follows the log, from Admit on
	Fuse      *fuse.Fuse
	Log       *slog.Logger
	// Flush makes the rows durable, so that the log need not replay them.
	Flush func() error
	// Learn is told of each committed member list, before Status shows it.
	Learn func(cluster.Members)
}

// A Log is one replica's log.
type Log struct {
	// Leads is set while the replica does. Its reads are then for followers that lag.
	Leads    atomic.Bool
	lastRead atomic.Pointer[time.Time] // for one of those

	opts     Options
	tan      raftio.ILogDB
	snapshot pb.Snapshot // the one that the log was opened with

	writing    sync.Mutex                // Tan syncs outside its own lock
	writeBegan atomic.Pointer[time.Time] // nil between writes

	mu      sync.Mutex
	state   pb.State
	end     cluster.Position
	floor   cluster.Position
	refill  cluster.Position // see refillFile
	written uint64           // bytes since the snapshot that it was opened with
	roll    roll
	replay  []pb.Entry // what Open read, until the next checkpoint
}

// Open opens or creates a log, and reads all that a start would replay.
func Open(opts Options) (*Log, error) {
	if err := syncLogs(opts.Dir); err != nil {
		return nil, err
	}
	var cfg config.NodeHostConfig
	cfg.Expert.FS = tanFS{vfs.Default, opts.Fuse}
	cfg.Expert.LogDB.KVWriteBufferSize = 128 << 10
	db, err := tan.Factory.Create(cfg, nil, []string{opts.Dir}, nil)
	if err != nil {
		return nil, err
	}
	l := &Log{opts: opts, tan: db}
	if err := l.read(); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	// Dragonboat has no use for older entries after a start, and a replica that
	// restarts often would never get to drop them.
	if err := db.RemoveEntriesTo(opts.Group, opts.ID, l.snapshot.Index); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	opts.Learn(l.Members())
	return l, nil
}

func (l *Log) read() (err error) {
	l.refill, err = readRefill(l.opts.Dir)
	if err != nil {
		return err
	}
	if l.snapshot, err = l.tan.GetSnapshot(l.opts.Group, l.opts.ID); err != nil {
		return err
	}
	saved, err := l.tan.ReadRaftState(l.opts.Group, l.opts.ID, l.snapshot.Index)
	if err != nil && !errors.Is(err, raftio.ErrNoSavedLog) {
		return err
	}
	// Dragonboat applies entries before it has saved that they are committed.
	saved.State.Commit = max(saved.State.Commit, l.snapshot.Index)
	l.follow(pb.Update{Snapshot: l.snapshot, State: saved.State})
	for last := l.snapshot.Index + saved.EntryCount; l.end.Index < last; {
		entries, _, err := l.tan.IterateEntries(nil, 0, l.opts.Group, l.opts.ID, l.end.Index+1, last+1, 8<<20)
		if err != nil {
			return err
		}
		if len(entries) == 0 || entries[0].Index != l.end.Index+1 || entries[0].Term < l.end.Term {
			return fmt.Errorf("the log breaks off after entry %d of %d", l.end.Index, last)
		}
		l.follow(pb.Update{EntriesToSave: entries})
		l.replay = append(l.replay, entries...)
	}
	if l.state.Commit > l.end.Index || l.state.Term < l.end.Term {
		return fmt.Errorf("the log ends at %+v, which contradicts its state %+v", l.end, l.state)
	}
	l.roll.commit(l.state.Commit)
	return nil
}

// follow takes note of an update.
func (l *Log) follow(u pb.Update) {
	if !pb.IsEmptyState(u.State) {
		l.state = u.State
	}
	if !pb.IsEmptySnapshot(u.Snapshot) {
		l.end = cluster.Position{Term: u.Snapshot.Term, Index: u.Snapshot.Index}
		l.roll.restore(u.Snapshot.Membership)
	}
	l.roll.append(u.EntriesToSave)
	for _, entry := range u.EntriesToSave {
		l.end = cluster.Position{Term: entry.Term, Index: entry.Index}
		l.written += uint64(entry.SizeUpperLimit())
	}
}

// slowWrite is about the time after which a leader that waits for its log is replaced.
const slowWrite = 500 * time.Millisecond

// hold takes the log for one write. Dragonboat does nothing else meanwhile, so
// a slow one is reported.
func (l *Log) hold(work string) (release func()) {
	l.writing.Lock()
	l.opts.Fuse.Fence()
	began := time.Now()
	l.writeBegan.Store(&began)
	return func() {
		l.writeBegan.Store(nil)
		l.writing.Unlock()
		if took := time.Since(began); took > slowWrite {
			l.opts.Log.Warn("the log's disk was slow", "work", work, "took", took)
		}
	}
}

// WriteTakes returns for how long the present write has been under way, or 0.
func (l *Log) WriteTakes() time.Duration {
	if began := l.writeBegan.Load(); began != nil {
		return time.Since(*began)
	}
	return 0
}

// save writes an update, and syncs it unless only the commit index changed.
func (l *Log) save(u pb.Update) error {
	defer l.hold("saving entries")()
	l.mu.Lock()
	if pb.IsEmptyState(u.State) {
		// Tan takes "no change" for a change of term, and would sync for it.
		u.State = l.state
	}
	// A leader sends entries while it writes them, so they are reported as early.
	before := l.promised()
	l.forgetReplaced(u)
	l.follow(u)
	l.roll.commit(l.state.Commit)
	after := l.promised()
	changed := after.Version != before.Version
	if changed {
		l.opts.Learn(l.members())
	}
	l.mu.Unlock()
	if err := l.opts.Mark.Move(before, after); err != nil {
		return err
	}
	if err := l.tan.SaveRaftState([]pb.Update{u}, 1); err != nil {
		return err
	}
	if changed {
		// A committed member list must outlast a power cut. Removing nothing is the
		// only way to have Tan sync.
		if err := l.tan.RemoveEntriesTo(l.opts.Group, l.opts.ID, 0); err != nil {
			return err
		}
	}
	// Dragonboat sends no vote or acknowledgement, and counts none of its own, until this returns.
	return l.opts.Mark.Move(after, after)
}

// promised returns the part of the log's state that its mark keeps. The caller holds mu.
func (l *Log) promised() marks.State {
	return marks.State{Term: l.state.Term, Vote: l.state.Vote, End: l.end, Version: l.roll.members.Version}
}

// Recall returns what the replica's last run had in memory, if its mark shows that
// the log is as that run left it.
func (l *Log) Recall() (cluster.Memory, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.opts.Mark.Recall(l.promised())
}

func (l *Log) saveOwn(state pb.State, entries []pb.Entry) error {
	return l.opts.Fuse.Do(func() error {
		return l.save(pb.Update{ShardID: l.opts.Group, ReplicaID: l.opts.ID, State: state, EntriesToSave: entries})
	})
}

// Close closes the log. Dragonboat must have stopped.
func (l *Log) Close() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.tan.Close()
}

// Status describes the log.
func (l *Log) Status() cluster.Replica {
	l.mu.Lock()
	defer l.mu.Unlock()
	return cluster.Replica{
		ID: l.opts.ID, Term: l.state.Term, Log: l.end, Commit: l.state.Commit,
		Version: l.roll.members.Version, Promoting: l.roll.promoting(), Learner: l.roll.members.Learners[l.opts.ID] != "",
		BelowFloor: l.end.Before(l.floor), Refill: l.refill,
	}
}

// Members returns the last list that the log knows to be committed.
func (l *Log) Members() cluster.Members {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.members()
}

func (l *Log) members() cluster.Members {
	members := l.roll.members
	members.Forced = cluster.Forced(l.end.Term)
	return members
}

// Written returns about how many bytes of entries the log has taken.
func (l *Log) Written() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.written
}

// NeedsRows returns the index that the rows must be at for a replay to work.
func (l *Log) NeedsRows() uint64 { return l.snapshot.OnDiskIndex }

// StartsAsLearner reports whether a replay may meet this replica's joining,
// which Dragonboat accepts only in a replica that has no vote yet.
func (l *Log) StartsAsLearner() bool {
	return cluster.Joined(l.opts.ID) && l.snapshot.Membership.Addresses[l.opts.ID] == ""
}

// Admit records a pass. It must come before Dragonboat starts.
func (l *Log) Admit(pass cluster.Pass) error {
	l.mu.Lock()
	l.floor = pass.Floor
	l.mu.Unlock()
	now := l.Status()
	err := l.saveOwn(pb.State{Term: max(now.Term, pass.Term), Vote: l.opts.ID, Commit: now.Commit}, nil)
	if err != nil {
		return err
	}
	if now.Log.Index == 0 || now.Log.Before(now.Refill) {
		// The term comes first. A lower floor can end a refill, and only the term then
		// says that commits may be lost.
		if err := l.setRefill(pass.Floor); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.opts.Mark.Admit(l.promised(), pass.Floor)
}

// Floor returns the floor of the replica's pass.
func (l *Log) Floor() cluster.Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.floor
}
