// Package backup copies the catalog to the bucket, and loads it into a new cluster.
// docs/how-to/operations.md says what a restore can lose.
//
// Among the repository's own objects, a backup is:
//
//	backups/ID/3/SHA256   a part of shard 3: some rows as an engine.Batch, compressed
//	backups/ID/3.manifest the list of its parts, in compressed JSON, written after them
//	backups/begun/ID      a note that is stored before any row is read
//	backups/begun/any     a note that there are others, which can be read without a listing
//	backups/done/ID       the manifest of shard 0, which marks the backup as complete
//	backups/pruned/ID     a note that its parts are being deleted, even if it is completed later
//
// Shard 0 is copied last, so that its copy has every holder, fence and shard that the other shards'
// copies mention.
package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A backup's ID is the time at which it began.
const idFormat = "20060102T150405.000Z"

func began(id string) time.Time {
	t, _ := time.Parse(idFormat, id) // validID rejects an ID that cannot be parsed.
	return t
}

func validID(id string) bool { return began(id).Format(idFormat) == id }

// nowBy reads a clock, or the system's if it is nil.
func nowBy(now func() time.Time) time.Time {
	if now == nil {
		return time.Now()
	}
	return now()
}

// atOnce is how many shards are copied or verified in parallel.
const atOnce = 4

// Store is the part of store.Layers that backups use. It cannot delete.
type Store interface {
	CreateOwn(ctx context.Context, name string, data []byte) error
	ReadOwn(ctx context.Context, name string) ([]byte, error)
	ListOwn(ctx context.Context, prefix string) ([]s3.Object, error)
	Generation() int
	Attempt() int
}

// A Manifest describes one shard of a backup.
type Manifest struct {
	Shards int    `json:"shards"` // how many shards there are; exact only in shard 0's manifest
	Rows   int64  `json:"rows"`
	Bytes  int64  `json:"bytes"`
	State  []byte `json:"state"`
	Parts  []part `json:"parts"`
	// Generation and Attempt name the cluster that took it. Earlier versions left them out.
	Generation int `json:"generation,omitempty"`
	Attempt    int `json:"attempt,omitempty"`
}

// IsOf reports whether a store's cluster took the backup, and not one that a restore or its undoing has given up.
func (m Manifest) IsOf(s Store) bool {
	return m.Generation == s.Generation() && m.Attempt == s.Attempt()
}

type part struct {
	SHA256  string `json:"sha256"`
	LastKey []byte `json:"last_key"`
}

const (
	prefix       = store.BackupPrefix
	begunPrefix  = prefix + "begun/"
	anyBegun     = begunPrefix + "any"
	donePrefix   = prefix + "done/"
	prunedPrefix = prefix + "pruned/"
)

func manifestName(id string, shard ids.Shard) string {
	if shard == 0 {
		return donePrefix + id
	}
	return fmt.Sprintf("%s%s/%d.manifest", prefix, id, shard)
}

func partName(id string, shard ids.Shard, p part) string {
	return fmt.Sprintf("%s%s/%d/%s", prefix, id, shard, p.SHA256)
}

// ReadManifest reads the manifest of one shard. It fails with s3.ErrMissing if the backup lacks
// that shard.
func ReadManifest(ctx context.Context, s Store, id string, shard ids.Shard) (m Manifest, err error) {
	text, err := s.ReadOwn(ctx, manifestName(id, shard))
	if err == nil {
		text, err = decompress(text)
	}
	if err != nil {
		return m, fmt.Errorf("shard %d of backup %s: %w", shard, id, err)
	}
	return m, json.Unmarshal(text, &m)
}

// A listed backup is complete.
type listed struct {
	id string
	// at is the time in its ID, unless that is clearly later than the backup was written.
	// Earlier versions took that time from the caller's clock, unchecked.
	at time.Time
}

func list(ctx context.Context, s Store) ([]listed, error) {
	const precision = 3 * time.Second // of the store's times, and of a node's knowledge of its clock
	done, err := s.ListOwn(ctx, donePrefix)
	if err != nil {
		return nil, err
	}
	pruned, err := s.ListOwn(ctx, prunedPrefix)
	if err != nil {
		return nil, err
	}
	var all []listed
	for _, o := range done {
		b := listed{id: o.Key, at: began(o.Key)}
		if written := time.UnixMilli(o.Written); o.Written > 0 && b.at.Sub(written) > precision {
			b.at = written
		}
		if !slices.ContainsFunc(pruned, func(note s3.Object) bool { return note.Key == b.id }) {
			all = append(all, b)
		}
	}
	slices.SortStableFunc(all, func(a, b listed) int { return a.at.Compare(b.at) })
	return all, nil
}

// List returns the IDs of the complete backups, oldest first.
func List(ctx context.Context, s Store) (done []string, _ error) {
	all, err := list(ctx, s)
	for _, b := range all {
		done = append(done, b.id)
	}
	return done, err
}

// Take backs up a cluster, and returns the ID and each shard's answer.
func Take(ctx context.Context, admin api.AdminServiceClient, shards int) (string, []*api.BackUpShardResponse, error) {
	return takeAt(ctx, admin, shards, time.Now())
}

func takeAt(ctx context.Context, admin api.AdminServiceClient, shards int, now time.Time) (string, []*api.BackUpShardResponse, error) {
	id := now.UTC().Format(idFormat)
	replies := make([]*api.BackUpShardResponse, max(shards, 1))
	take := func(ctx context.Context, shard uint32) (err error) {
		replies[shard], err = admin.BackUpShard(ctx, &api.BackUpShardRequest{Shard: shard, Backup: id})
		return err
	}
	if err := onOtherShards(ctx, shards, take); err != nil {
		return id, nil, err
	}
	return id, replies, take(ctx, 0)
}

// onOtherShards calls f for every shard but 0.
func onOtherShards(ctx context.Context, shards int, f func(context.Context, uint32) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for shard := 1; shard < shards; shard++ {
		group.Go(func() (err error) {
			defer panics.Recover("a call to a shard", &err) // A shard that this node leads works in this goroutine.
			if err := f(ctx, uint32(shard)); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// storeTimeout bounds one request to the store.
const storeTimeout = time.Minute

// create stores an object. It tries more than once, because one failure would waste the copy of a
// whole shard. An object that already exists counts as success: a part with that name has the same
// bytes, and a manifest with that name is as good as this one.
func create(ctx context.Context, s Store, name string, data []byte) (err error) {
	for interval := time.Duration(0); interval < 4*time.Second; interval = 2*interval + 200*time.Millisecond {
		slept := clock.Sleep(ctx, interval)
		if !slept {
			break
		}
		attempt, cancel := context.WithTimeout(ctx, storeTimeout)
		err = s.CreateOwn(attempt, name, data)
		cancel()
		if err == nil || errors.Is(err, s3.ErrExists) {
			return nil
		}
	}
	return errors.Join(err, ctx.Err())
}
