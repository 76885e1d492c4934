package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// maxLogObject is more than any segment or part of a base has.
const maxLogObject = 512 << 20

// A Log is the objects of one shard's log. It can delete those, and nothing else.
type Log struct {
	layers *Layers
	shard  ids.Shard
	guard  *guard
	prefix string
}

// LogBucket returns which of so many buckets has a shard's log (B2).
func LogBucket(shard ids.Shard, buckets int) int { return int(shard) % buckets }

// Log returns a shard's log.
func (l *Layers) Log(shard ids.Shard) Log {
	return Log{layers: l, shard: shard, guard: l.guards[LogBucket(shard, len(l.guards))], prefix: l.ownKey(fmt.Sprintf("log/%d/", shard))}
}

// Archive returns a shard's log, as it is read with some keys.
func (l *Layers) Archive(shard ids.Shard, keys bucketlog.Keys) bucketlog.Archive {
	return bucketlog.Archive{Repository: l.repository, Shard: shard, Bucket: l.Log(shard), Increments: increments{l.Log(shard)}, Keys: keys}
}

// Key implements bucketlog.Bucket. The head is in the place of the ownership record, so that one write stores and fences.
func (l Log) Key(name string) string {
	if name == bucketlog.HeadName {
		return l.layers.recordKey(l.shard)
	}
	if rest, isIncrement := strings.CutPrefix(name, bucketlog.IncrementsPrefix); isIncrement {
		return l.layers.ownKey(fmt.Sprintf("next/owners/%d/%s", l.shard, rest))
	}
	return l.prefix + name
}

// absence returns the error of a read. It calls an object missing only if a listing agrees (I13).
func (l Log) absence(ctx context.Context, name string, err error) error {
	if !errors.Is(err, s3.ErrMissing) {
		return err
	}
	err = patientBucket{l.guard}.confirm(ctx, l.Key(name), err)
	if errors.Is(err, s3.ErrMissing) {
		return bucketlog.ErrMissing
	}
	return err
}

// ReadHead implements bucketlog.Bucket.
func (l Log) ReadHead(ctx context.Context) (data []byte, version string, err error) {
	data, version, err = l.guard.Read(ctx, l.Key(bucketlog.HeadName))
	return data, version, l.absence(ctx, bucketlog.HeadName, err)
}

// ReplaceHead implements bucketlog.Bucket.
func (l Log) ReplaceHead(ctx context.Context, data []byte, version string) error {
	_, err := l.guard.Replace(ctx, l.Key(bucketlog.HeadName), data, version)
	return err
}

// Read implements bucketlog.Bucket. It is patient, because one failure would waste the loading of a whole shard.
func (l Log) Read(ctx context.Context, name string) (data []byte, err error) {
	err = Patiently(ctx, func() error {
		body, err := l.guard.Open(ctx, l.Key(name))
		if err != nil {
			return l.absence(ctx, name, err)
		}
		defer body.Close()
		data, err = io.ReadAll(io.LimitReader(body, maxLogObject))
		return err
	})
	return data, err
}

// Create stores a segment or an object of a base, unless it exists. In a full bucket, an object that
// is needed takes the place of some ballast, and any other is refused.
func (l Log) Create(ctx context.Context, name string, data []byte, needed bool) error {
	create := l.guard.createIfRoom
	if needed {
		create = l.guard.Create
	}
	err := create(ctx, l.prefix+name, data)
	if errors.Is(err, s3.ErrExists) {
		return nil
	}
	return err
}

// createIfRoom is Create, but leaves the ballast alone.
func (g *guard) createIfRoom(ctx context.Context, key string, data []byte) error {
	if err := cmp.Or(g.mayClaim(), g.ballast.full.err()); err != nil {
		return err
	}
	return g.ballast.notice(g.notice(g.Bucket.Create(ctx, key, data)))
}

// Full reports whether the log's bucket has been full for longer than a passing fault would last.
func (l Log) Full() bool { return l.guard.ballast.full.after(10*time.Second) != nil }

var errLastRoom = errors.New("the bucket is full, and its last room is kept for deletions; delete snapshots with tidemark rm --now, or raise its quota")

// LacksRoom returns an error once the log must take only the entries that help to make room. It does not block.
func (l Log) LacksRoom() error {
	if l.guard.ballast.scarce.Load() || l.guard.ballast.isOutpaced() {
		return errLastRoom
	}
	return nil
}

// Confirm has the witnesses look for objects that this node has created.
func (l Log) Confirm(ctx context.Context, names []string) error {
	for some := range slices.Chunk(l.keys(names), maxSought) {
		if err := l.layers.witnesses.confirm(ctx, Sought{Keys: some, Shard: l.shard, Record: inLog}); err != nil {
			return err
		}
	}
	return nil
}

// List returns a page of the objects after a name. Their keys are their names.
func (l Log) List(ctx context.Context, after string) (objects []s3.Object, more bool, err error) {
	if after != "" {
		after = l.prefix + after
	}
	objects, more, err = l.guard.List(ctx, l.prefix, after)
	for i := range objects {
		objects[i].Key = strings.TrimPrefix(objects[i].Key, l.prefix)
	}
	return objects, more, err
}

// Delete deletes up to a page of objects. It cannot delete the head.
func (l Log) Delete(ctx context.Context, names []string) error {
	return cmp.Or(l.guard.Delete(ctx, l.keys(names))...)
}

func (l Log) keys(names []string) (keys []string) {
	for _, name := range names {
		keys = append(keys, l.prefix+name)
	}
	return keys
}

// CountLogs returns how many shards the repository has had, given some of which that is known.
// It finds a shard whose head is gone by the other objects of its log.
func (l *Layers) CountLogs(ctx context.Context, known int) (int, error) {
	for ; known < ids.MaxShards; known++ {
		objects, _, err := l.Log(ids.Shard(known)).List(ctx, "")
		if err != nil || len(objects) == 0 {
			return known, err
		}
	}
	return known, nil
}
