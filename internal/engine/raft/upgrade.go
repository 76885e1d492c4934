package raft

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster/gossip"
	"github.com/tidemark/tidemark/internal/engine/raft/raftlog"
	"github.com/tidemark/tidemark/internal/engine/raft/rows"
	"github.com/tidemark/tidemark/internal/engine/raft/wal"
	"github.com/tidemark/tidemark/internal/ids"
)

// CheckUpgrade asks a check about each replica that Open would convert. It leaves their files as they are, so
// the version that wrote them can go on after a refusal.
func CheckUpgrade(ctx context.Context, opts Options, check engine.UpgradeCheck) error {
	found, err := peekAtEarlierReplicas(opts.Dir, check.Key)
	if err != nil || len(found) == 0 {
		return err
	}
	listening := opts.gossip()
	defer listening.Self.HTTP.CloseIdleConnections()
	listening.Report = func() cluster.Report { return cluster.Report{} }
	peers, err := gossip.Open(listening)
	if err != nil {
		return err
	}
	var view cluster.View
	var polled time.Time
	for _, shard := range slices.Sorted(maps.Keys(found)) {
		hasLeader := func(ctx context.Context) bool {
			if time.Since(polled) > probeTimeout/2 { // One poll serves many shards, since a frozen node makes each slow.
				ctx, cancel := context.WithTimeout(ctx, probeTimeout)
				defer cancel()
				view = peers.Poll(ctx)
				polled = time.Now()
			}
			leader, _ := view.Leader(shard)
			return leader != ""
		}
		if err := check.Judge(ctx, engine.StoredShard{ID: shard, Row: found[shard], HasLeader: hasLeader}); err != nil {
			return err
		}
	}
	return nil
}

// peekAtEarlierReplicas returns the last value of one row in each replica of row formats up to 10.
func peekAtEarlierReplicas(dir string, key []byte) (map[ids.Shard][]byte, error) {
	replicas, err := storedReplicas(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	isEarlier := func(r storedReplica) bool { return rows.AreEarlier(r.dir) }
	if err != nil || !slices.ContainsFunc(slices.Collect(maps.Values(replicas)), isEarlier) {
		return nil, err
	}
	// Opening a log writes to it.
	scratch := dir + ".logs"
	defer os.RemoveAll(scratch)
	if err := copyLogs(dir, scratch, replicas); err != nil {
		return nil, fmt.Errorf("copying the logs, to check them before the upgrade: %w", err)
	}
	copies, err := storedReplicas(scratch)
	if err != nil {
		return nil, err
	}
	ahead, err := openStoredWAL(scratch, copies)
	if err != nil {
		return nil, err
	}
	defer ahead.Close()
	found := map[ids.Shard][]byte{}
	for shard, r := range replicas {
		if !isEarlier(r) {
			continue
		}
		found[shard], err = r.peek(key, copies[shard], ahead)
		if transient(err) { // A damaged replica is rebuilt, and keeps no node from starting.
			return nil, fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return found, nil
}

// copyLogs makes a directory that has an engine's logs, and none of its rows.
func copyLogs(from, to string, replicas map[ids.Shard]storedReplica) error {
	logs := []string{walDir}
	for shard, r := range replicas {
		logs = append(logs, raftlog.StreamDir(filepath.Join(fmt.Sprintf(shardDir, shard), fmt.Sprintf(replicaDir, r.id))))
	}
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	for _, log := range logs {
		err := os.MkdirAll(filepath.Join(to, log), 0o700)
		if err == nil {
			err = os.CopyFS(filepath.Join(to, log), os.DirFS(filepath.Join(from, log)))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	lastSync, err := os.ReadFile(filepath.Join(from, lastSyncFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(to, lastSyncFile), lastSync, 0o600)
}

// peek returns the last value that the replica's rows, or a copy of its log, give to a key.
func (r storedReplica) peek(key []byte, copied storedReplica, ahead *wal.WAL) ([]byte, error) {
	d := &disk{breaker: breaker.New()}
	var value []byte
	var applied uint64
	err := d.breaker.Finish(func() (err error) {
		value, applied, err = rows.ReadEarlier(rows.Options{Dir: r.dir, Breaker: d.breaker, Log: quietLog}, key)
		return err
	})
	note := func(entries []*pb.Entry) error {
		for _, entry := range entries {
			if entry.GetIndex() <= applied {
				continue
			}
			for _, put := range rows.Puts(dataForRows(entry), key) {
				value = slices.Clone(put)
			}
		}
		return nil
	}
	if err == nil {
		d.log, err = copied.openLog(d.breaker, ahead, applied, note)
	}
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	_ = note(d.log.Recent()) // it cannot fail
	return value, d.close()
}
