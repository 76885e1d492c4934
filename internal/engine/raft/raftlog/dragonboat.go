package raftlog

import (
	"fmt"
	"math"
	"time"

	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/raftio"
	pb "github.com/lni/dragonboat/v4/raftpb"
)

// Factory hands the open log to Dragonboat.
func (l *Log) Factory() config.LogDBFactory { return logDB{l.tan, l} }

// logDB is the log as Dragonboat sees it. Its calls halt instead of failing,
// because Dragonboat answers some errors with a bare panic.
type logDB struct {
	raftio.ILogDB
	log *Log
}

func (db logDB) Create(config.NodeHostConfig, config.LogDBCallback, []string, []string) (raftio.ILogDB, error) {
	return db, nil
}

func (db logDB) must(err error) error {
	if err != nil {
		db.log.opts.Fuse.Halt(fmt.Errorf("log: %w", err))
	}
	return nil
}

// Close leaves the log to its owner.
func (logDB) Close() error { return nil }

// GetBootstrapInfo says that the replica joined, so that Dragonboat never
// founds a shard by itself.
func (logDB) GetBootstrapInfo(uint64, uint64) (pb.Bootstrap, error) {
	return pb.Bootstrap{Join: true, Type: pb.OnDiskStateMachine}, nil
}

// GetSnapshot says that the snapshot has no file. It never had rows in it.
func (db logDB) GetSnapshot(group, id uint64) (pb.Snapshot, error) {
	defer db.log.opts.Fuse.Catch()
	snapshot, err := db.ILogDB.GetSnapshot(group, id)
	snapshot.Dummy = true
	return snapshot, db.must(err)
}

func (db logDB) SaveRaftState(updates []pb.Update, _ uint64) error {
	l := db.log
	defer l.opts.Fuse.Catch()
	for _, u := range updates {
		l.mu.Lock()
		premature := u.Term > l.state.Term && u.Vote == l.opts.ID && l.end.Before(l.floor)
		l.mu.Unlock()
		if premature {
			return db.must(ErrBelowFloor)
		}
		_ = db.must(l.save(u))
	}
	return nil
}

// SaveSnapshots runs beside the commits, which makes it the place to wait for
// the rows to be durable.
func (db logDB) SaveSnapshots(updates []pb.Update) error {
	defer db.log.opts.Fuse.Catch()
	_ = db.must(db.log.opts.Flush())
	db.log.forgetReplay()
	defer db.log.hold("recording a checkpoint")()
	return db.must(db.ILogDB.SaveSnapshots(updates))
}

func (db logDB) RemoveEntriesTo(group, id, index uint64) error {
	defer db.log.opts.Fuse.Catch()
	defer db.log.hold("dropping old entries")()
	return db.must(db.ILogDB.RemoveEntriesTo(group, id, index))
}

// A leader reads its log for a follower that lags, up to 64 MiB of it, at each
// of that follower's heartbeats, and does nothing else meanwhile. Reads that take
// longer than a heartbeat pile up until it is deposed. So they go in pieces, and
// stop after readBudget.
//
// It also reads twice for each commit, which waits. So a leader begins with a
// small piece, and reads for only a readShare-th of the time since it last did.
const (
	readBudget   = 10 * time.Millisecond
	readShare    = 5
	firstPiece   = 8
	pieceEntries = 128
	pieceBytes   = 1 << 20
)

func (db logDB) IterateEntries(entries []pb.Entry, size, group, id, low, high, maxSize uint64) ([]pb.Entry, uint64, error) {
	defer db.log.opts.Fuse.Catch()
	budget, piece := readBudget, uint64(pieceEntries)
	if l := db.log; l.Leads.Load() && high-low > firstPiece {
		if last := l.lastRead.Load(); last != nil {
			budget, piece = min(budget, time.Since(*last)/readShare), firstPiece
		}
		defer func() { l.lastRead.Store(new(time.Now())) }()
	}
	for began := time.Now(); low < high; piece = min(2*piece, pieceEntries) {
		had := len(entries)
		var err error
		var found bool
		entries, size, found = db.log.recallEntries(entries, size, low, min(high, low+piece), min(maxSize, size+pieceBytes))
		if !found {
			entries, size, err = db.ILogDB.IterateEntries(entries, size, group, id, low, min(high, low+piece), min(maxSize, size+pieceBytes))
		}
		if err == nil && len(entries) == had {
			err = fmt.Errorf("entries from %d to %d are missing", low, high)
		}
		if low += uint64(len(entries) - had); db.must(err) != nil || size > maxSize {
			break
		}
		if low < high && maxSize < math.MaxUint64 && time.Since(began) > budget {
			return entries, maxSize + 1, nil // the only reason for stopping that Dragonboat accepts
		}
	}
	return entries, size, nil
}
