package raft

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/shortage"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/raftlog"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
	"github.com/tidemark/tidemark/internal/engine/raft/wal"
	"github.com/tidemark/tidemark/internal/ids"
)

// The engine's directory holds:
//
//	members                    the member lists that the node has heard of
//	last-sync                  how far wal must reach
//	wal                        the last seconds of all replicas' logs; empty after a clean stop
//	probe-3                    for a moment, when the replica of shard 3 has failed
//	shard-3/replica-2/log      a replica's log
//	shard-3/replica-2/rows     and its rows: a checkpoint, and any cold rows
//	shard-3/replica-2/refill   how far its log must get to count as a copy, if it began empty
//	shard-3/replica-2/differs  the nodes whose rows differ from those, if any ever did
//	shard-3/aside              a replica that was dropped, while its files are being deleted
//	shard-3/given-up-TIME      a replica that may be of another history, which is kept for an operator
//	shard-3/damaged-TIME       the same, for a replica that is too damaged to show its history
//	shard-3/loading            the rows that a recovery loads from the bucket
const (
	walDir       = "wal"
	lastSyncFile = "last-sync"
	probeFile    = "probe-%d"
	shardDir     = "shard-%d"
	replicaDir   = "replica-%d"
	differsFile  = "differs"
	droppedDir   = "aside"
	givenUpDir   = "given-up-%d"
	loadingDir   = "loading"
)

// findReplicas gives each shard on disk a supervisor, before the node can be asked
// what it holds, and opens the write-ahead log for them.
func (e *Engine) findReplicas() error {
	var streams []string
	shards, err := numbered(e.opts.Dir, shardDir)
	if err != nil {
		return err
	}
	for _, shard := range shards {
		replicas, err := numbered(filepath.Join(e.opts.Dir, fmt.Sprintf(shardDir, shard)), replicaDir)
		if err != nil {
			return err
		}
		k := e.addSupervisor(ids.Shard(shard), slices.Max(append(replicas, 0)))
		streams = append(streams, raftlog.StreamDir(k.replicaDir(k.id)))
	}
	e.wal, err = wal.Open(wal.Options{
		Dir: filepath.Join(e.opts.Dir, walDir), LastSync: filepath.Join(e.opts.Dir, lastSyncFile), Streams: streams, Log: e.opts.Log,
	})
	return err
}

// numbered returns the numbers of the entries of dir that fit a format.
func numbered(dir, format string) (numbers []uint64, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		var n uint64
		if _, err := fmt.Sscanf(entry.Name(), format, &n); err == nil && entry.Name() == fmt.Sprintf(format, n) {
			numbers = append(numbers, n)
		}
	}
	return numbers, err
}

// A disk is one replica's open files.
type disk struct {
	breaker *breaker.Breaker
	log     *raftlog.Log
	rows    *rows.Rows
}

// openDisk opens or creates a replica's files. The caller closes the disk even
// after an error, when it has what could be opened.
func (k *supervisor) openDisk(id uint64) (*disk, error) {
	d := &disk{breaker: breaker.New()}
	dir := k.replicaDir(id)
	began := time.Now()
	if err := dirs.Make(dir); err != nil {
		return d, err
	}
	// Open the log even if the rows are damaged, because it shows how far the shard had committed.
	applied := uint64(math.MaxUint64)
	var rowsErr, err error
	opts := k.rowsOptions(dir, d.breaker)
	opts.Parked = k.takeParked()
	d.rows, rowsErr = breaker.Get(d.breaker, func() (*rows.Rows, error) {
		return rows.Open(opts)
	})
	var apply func([]*pb.Entry) error
	if rowsErr == nil {
		applied, apply = d.rows.Applied(), d.replayer()
	}
	loaded := time.Now()
	d.log, err = raftlog.Open(raftlog.Options{
		Dir: dir, ID: id, WAL: k.e.wal, Applied: applied, Segment: k.e.tuning.segment(), Breaker: d.breaker, Log: k.log,
		Apply: apply,
		Learn: func(members cluster.Members) { k.e.peers.Learn(k.shard, members) },
	})
	err = errors.Join(rowsErr, err)
	if err == nil && d.rows.Applied() < d.log.NeedsRows() {
		err = fmt.Errorf("the rows are at entry %d, but the log begins after %d", d.rows.Applied(), d.log.NeedsRows())
	}
	if err == nil && time.Since(began) > time.Second {
		used, _ := d.rows.Memory()
		k.log.Info("the rows are in memory", "mib", used>>20,
			"loading", loaded.Sub(began).Round(time.Millisecond), "replaying", time.Since(loaded).Round(time.Millisecond))
	}
	return d, err
}

func (k *supervisor) rowsOptions(dir string, fuse *breaker.Breaker) rows.Options {
	return rows.Options{Dir: dir, Ended: k.e.opts.Ended, Cache: k.e.cache, Room: rowsRoom{k}, Breaker: fuse, Log: k.log}
}

// applyEntry applies a committed entry to the rows.
func (d *disk) applyEntry(entry *pb.Entry) (rows.Result, error) {
	return d.rows.Apply(positionOf(entry), dataForRows(entry))
}

// replayer returns a function that applies the entries of a start, whose results nobody waits for.
func (d *disk) replayer() func([]*pb.Entry) error {
	replay := d.rows.Replay()
	return func(entries []*pb.Entry) error {
		return replay.Apply(func(yield func(engine.Position, []byte) bool) {
			for _, entry := range entries {
				if !yield(positionOf(entry), dataForRows(entry)) {
					return
				}
			}
		})
	}
}

func dataForRows(entry *pb.Entry) []byte {
	if entry.GetType() != pb.EntryNormal {
		return nil
	}
	return entry.GetData()
}

func (d *disk) status() (status cluster.Replica) {
	if d.log != nil {
		status = d.log.Status()
	}
	if d.rows != nil {
		status.Applied = d.rows.AppliedAt()
		status.Commit = max(status.Commit, status.Applied.Index)
	}
	return status
}

// has reports whether a commit is in the replica's log or rows. After a crash the rows lag, and the
// log may not know that its last entries were committed.
func (d *disk) has(commit Commit) (bool, error) {
	if end := d.log.Status().Log; end.Index < commit.Listed.Index || end.Term < commit.Listed.Term {
		return false, nil
	}
	for _, entry := range d.log.Recent() {
		if entry.GetType() == pb.EntryNormal && slices.ContainsFunc(rows.Puts(entry.GetData(), commit.Key), commit.Shows) {
			return true, nil
		}
	}
	return breaker.Get(d.breaker, func() (bool, error) {
		value, found, err := d.rows.Get(commit.Key)
		return found && commit.Shows(value), err
	})
}

func (d *disk) close() error {
	defer d.breaker.Close()
	var rowsErr, logErr error
	if d.rows != nil {
		rowsErr = d.breaker.Finish(d.rows.Close)
	}
	if d.log != nil {
		logErr = d.breaker.Finish(d.log.Close)
	}
	return errors.Join(rowsErr, logErr)
}

// putRowsAway spares the next opening of sound rows its replay. Small rows are saved, and large ones stay in memory.
func (k *supervisor) putRowsAway(d *disk) error {
	if d.rows == nil || d.breaker.Failed() {
		return nil
	}
	if d.rows.CheckpointSize() > k.e.tuning.smallCheckpoint {
		parked, err := breaker.Get(d.breaker, d.rows.Park)
		k.parked = parked
		return err
	}
	if err := d.breaker.Do(d.rows.Flush); !errors.Is(err, errNoRoomForRows) { // the log still has it all
		return err
	}
	return nil
}

// takeParked returns nil unless rows are parked.
func (k *supervisor) takeParked() *rows.Parked {
	parked := k.parked
	k.parked = nil
	return parked
}

// transient reports whether a failure comes from the state of the machine, such as a full disk, and
// so does not suggest that the data is damaged.
func transient(err error) bool {
	is := func(cause error) bool { return errors.Is(err, cause) }
	return shortage.Caused(err) || slices.ContainsFunc([]error{syscall.EACCES, syscall.EROFS, wal.ErrWrite}, is)
}

// failedCall reports whether a failure is a system call's. Unlike a bad checksum or a missing file,
// that does not show that the data is gone: the storage may only have been out of reach.
func failedCall(err error) bool {
	errno, found := errors.AsType[syscall.Errno](err)
	return found && errno != syscall.ENOENT
}

// How full the disk is. The reserve is a tenth of the disk, and at most 1 GiB.
const (
	ample = iota
	// part of the reserve is used: leaders refuse writes, and hand over if they can
	low
	exhausted // three quarters of it are used: replicas stop until all of it is free again
)

// ErrFull refuses a commit while the disk is low on space.
var ErrFull = errors.New("this node's disk is nearly full; free some space")

// A free inode counts as room for at most this many bytes, so a disk that is short of them is full.
const bytesPerInode = 1 << 20

func diskSpace(dir string) (free, total uint64, err error) {
	var stat syscall.Statfs_t
	err = syscall.Statfs(dir, &stat)
	free = stat.Bavail * uint64(stat.Bsize)
	if stat.Files > 0 && stat.Ffree < free/bytesPerInode { // a file system with no limit reports no inodes
		free = stat.Ffree * bytesPerInode
	}
	return free, stat.Blocks * uint64(stat.Bsize), err
}

// probeDisk writes and removes a file. It notices what diskSpace cannot, such as a quota.
func (k *supervisor) probeDisk() error {
	path := filepath.Join(k.e.opts.Dir, fmt.Sprintf(probeFile, k.shard))
	if err := dirs.WriteFile(path, make([]byte, 256<<10)); err != nil {
		return err
	}
	return dirs.Remove(path)
}

func reserveOf(total uint64) uint64 { return min(total/10, 1<<30) }

// spareBytes returns how much can be written before the disk is low on space, and before it is exhausted.
func (e *Engine) spareBytes() (spare, usable uint64) {
	free, total, err := e.tuning.space(e.opts.Dir)
	if err != nil {
		return math.MaxUint64, math.MaxUint64 // a write will run into the same error
	}
	return free - min(free, reserveOf(total)), usableOf(free, total)
}

func usableOf(free, total uint64) uint64 { return free - min(free, reserveOf(total)/4) }

func (e *Engine) measureRoom() {
	free, total, err := e.tuning.space(e.opts.Dir)
	if err != nil {
		return // the replicas will run into the same error
	}
	room := int32(ample)
	reserve := reserveOf(total)
	e.usable.Store(usableOf(free, total))
	if free < reserve/4 || free < reserve && e.room.Load() == exhausted {
		room = exhausted
	} else if free < reserve {
		room = low
	}
	previous := e.room.Swap(room)
	if previous != room {
		e.opts.Log.Warn("disk space", "free_mib", free>>20, "reserve_mib", reserve>>20, "accepts_writes", room == ample)
		e.peers.Announce()
	}
}
