package raft

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/raftlog"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
	"github.com/tidemark/tidemark/internal/engine/raft/wal"
	"github.com/tidemark/tidemark/internal/ids"
)

// A VisitReplica function is given the rows of one replica, as of the end of its log.
type VisitReplica func(shard ids.Shard, at engine.Position, rows engine.Reader) error

// ReadReplicas visits the replicas in a directory that no engine has open. It returns the failure of each
// that could not be read or visited. It writes to the directory, so give it a copy.
//
// The rows include entries that the replica did not know to be committed, since those may have been acknowledged.
func ReadReplicas(dir string, visit VisitReplica) (failures map[ids.Shard]error, _ error) {
	replicas, err := storedReplicas(dir)
	if err != nil {
		return nil, err
	}
	ahead, err := openStoredWAL(dir, replicas)
	if err != nil {
		return nil, err
	}
	defer ahead.Close()
	failures = map[ids.Shard]error{}
	for _, shard := range slices.Sorted(maps.Keys(replicas)) {
		d := &disk{breaker: breaker.New()}
		err := replicas[shard].open(d, ahead)
		if err == nil {
			err = d.breaker.Finish(func() error { return d.replayAndVisit(shard, visit) })
		}
		err = errors.Join(err, d.close())
		if transient(err) { // The caller would pass over a replica that may have the last commits.
			return nil, fmt.Errorf("shard %d: %w", shard, err)
		}
		if err != nil {
			failures[shard] = err
		}
	}
	return failures, nil
}

// LocateGivenUp reports whether an absolute path is that of a replica which a recovery has displaced. It returns
// the engine's directory, and the relative path at which ReadReplicas would find a copy of that replica.
func LocateGivenUp(path string) (dir, placeOfCopy string, isGivenUp bool) {
	var shard uint64
	parent := filepath.Dir(path)
	_, notGivenUp := fmt.Sscanf(filepath.Base(path), givenUpDir, new(uint64))
	if notGivenUp != nil {
		_, notGivenUp = fmt.Sscanf(filepath.Base(path), damagedDir, new(uint64))
	}
	_, notInShard := fmt.Sscanf(filepath.Base(parent), shardDir, &shard)
	if notGivenUp != nil || notInShard != nil {
		return "", "", false
	}
	return filepath.Dir(parent), filepath.Join(fmt.Sprintf(shardDir, shard), fmt.Sprintf(replicaDir, 1)), true
}

type storedReplica struct {
	id  uint64
	dir string
}

// quietLog is for reading files that no engine has open.
var quietLog = slog.New(slog.DiscardHandler)

// storedReplicas returns the latest replica of each shard in an engine's directory.
func storedReplicas(dir string) (map[ids.Shard]storedReplica, error) {
	shards, err := numbered(dir, shardDir)
	if err != nil {
		return nil, err
	}
	replicas := map[ids.Shard]storedReplica{}
	for _, shard := range shards {
		parent := filepath.Join(dir, fmt.Sprintf(shardDir, shard))
		found, err := numbered(parent, replicaDir)
		if err != nil {
			return nil, err
		}
		if len(found) > 0 {
			id := slices.Max(found)
			replicas[ids.Shard(shard)] = storedReplica{id, filepath.Join(parent, fmt.Sprintf(replicaDir, id))}
		}
	}
	return replicas, nil
}

func openStoredWAL(dir string, replicas map[ids.Shard]storedReplica) (*wal.WAL, error) {
	var streams []string
	for _, r := range replicas {
		streams = append(streams, raftlog.StreamDir(r.dir))
	}
	return wal.Open(wal.Options{Dir: filepath.Join(dir, walDir), LastSync: filepath.Join(dir, lastSyncFile), Streams: streams, Log: quietLog})
}

// openLog gives apply the committed entries after an index.
func (r storedReplica) openLog(fuse *breaker.Breaker, ahead *wal.WAL, applied uint64, apply func([]*pb.Entry) error) (*raftlog.Log, error) {
	const segment = 16 << 20
	return raftlog.Open(raftlog.Options{
		Dir: r.dir, ID: r.id, WAL: ahead, Applied: applied, Segment: raftlog.Size{Bytes: segment, Entries: segment},
		Breaker: fuse, Log: quietLog, Apply: apply, Learn: func(cluster.Members) {},
	})
}

func (r storedReplica) open(d *disk, ahead *wal.WAL) (err error) {
	d.rows, err = breaker.Get(d.breaker, func() (*rows.Rows, error) {
		return rows.Open(rows.Options{Dir: r.dir, Breaker: d.breaker, Log: quietLog})
	})
	if err != nil {
		return err
	}
	d.log, err = r.openLog(d.breaker, ahead, d.rows.Applied(), d.replayer())
	if err == nil && d.rows.Applied() < d.log.NeedsRows() {
		err = fmt.Errorf("the rows are at entry %d, but the log begins after %d", d.rows.Applied(), d.log.NeedsRows())
	}
	return err
}

func (d *disk) replayAndVisit(shard ids.Shard, visit VisitReplica) error {
	if err := d.replayer()(d.log.Recent()); err != nil {
		return err
	}
	at := d.rows.AppliedAt()
	at.Term = max(at.Term, d.log.Status().Log.Term) // Rows of formats up to 10 have no term.
	return visit(shard, at, d.rows)
}
