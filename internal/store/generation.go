package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A Restore hands the repository to a new cluster. Each begins a generation, and only the cluster
// of the last generation may run. The first cluster has generation 0. A salvage writes two of them.
type Restore struct {
	// Unfinished is set in a salvage's first, in whose generation no node runs. It is the salvage's name.
	Unfinished string `json:"unfinished,omitempty"`
	// Founders and At, which is in Unix milliseconds, are set in its second.
	Founders []string `json:"founders"`
	At       int64    `json:"at,omitempty"`
	// Attempt is random. It tells apart the clusters that have had one generation, as after a rollback of the bucket.
	Attempt int `json:"attempt,omitempty"`
	// Records are set only by row formats up to 10. They are each shard's ownership records, as the old cluster had left them.
	Records [][]string `json:"records,omitempty"`
}

// Generation returns how many restores came before this cluster.
func (l *Layers) Generation() int { return l.generation }

// Cluster returns the name by which nodes and disks know that they belong together. It is the
// repository's ID, followed by the generation and the attempt unless they are 0.
func (l *Layers) Cluster() ids.Repository {
	switch {
	case l.generation == 0:
		return l.repository
	case l.attempt == 0:
		return ids.Repository(fmt.Sprintf("%s.%d", l.repository, l.generation))
	}
	return ids.Repository(fmt.Sprintf("%s.%d.%d", l.repository, l.generation, l.attempt))
}

// NewLayers returns the Layers for a name that Cluster has returned. It makes no request to the
// buckets.
func NewLayers(cluster ids.Repository, buckets []s3.Bucket) *Layers {
	repository, suffix, _ := strings.Cut(string(cluster), ".")
	generation, attempt, _ := strings.Cut(suffix, ".")
	l := &Layers{repository: ids.Repository(repository)}
	l.generation, _ = strconv.Atoi(generation) // a number that is left out is 0
	l.attempt, _ = strconv.Atoi(attempt)
	l.guard(buckets)
	return l
}

// Find returns the repository that has the buckets, in its last generation, and
// that generation's founders.
func Find(ctx context.Context, buckets []s3.Bucket) (*Layers, []string, error) {
	m, err := readMarker(ctx, buckets[0])
	if err != nil {
		return nil, nil, err
	}
	l := NewLayers(m.Repository, buckets)
	l.foundedShards = min(m.Shards, ids.MaxShards)
	founders := m.Founders
	for ; ; l.generation++ {
		next, err := l.readRestore(ctx, l.generation+1)
		if errors.Is(err, s3.ErrMissing) {
			break
		} else if err != nil {
			return nil, nil, err
		}
		founders = next.Founders
		l.attempt = next.Attempt
		l.unfinished = next.Unfinished
	}
	if err := l.confirmLastGeneration(ctx); err != nil {
		return nil, nil, err
	}
	return l, founders, nil
}

// FoundedShards returns the number of shards that the first Claim gave the repository. It is 0 if that
// gave none, or if the marker has not been read by Claim or Find.
func (l *Layers) FoundedShards() int { return l.foundedShards }

// confirmLastGeneration fails if a listing shows the next restore. A 404 for it may be false, so
// this must agree before anything is done that cannot be undone.
func (l *Layers) confirmLastGeneration(ctx context.Context) error {
	return l.confirmUnlisted(ctx, restorePrefix, restoreName(l.generation+1))
}

// confirmUnlisted fails if the listing of a prefix shows one of the repository's own objects, whose
// 404 was then false.
func (l *Layers) confirmUnlisted(ctx context.Context, prefix, name string) error {
	listed, err := l.ListOwn(ctx, prefix)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(listed, func(o s3.Object) bool { return prefix+o.Key == name }) {
		return fmt.Errorf("the store lists %s, but has just said that it does not exist; try again", l.ownKey(name))
	}
	return nil
}

const restorePrefix = "restores/"

func restoreName(generation int) string { return fmt.Sprintf("%s%d.json", restorePrefix, generation) }

func (l *Layers) readRestore(ctx context.Context, generation int) (r Restore, err error) {
	text, err := l.ReadOwn(ctx, restoreName(generation))
	if err != nil {
		return r, err
	}
	return r, json.Unmarshal(text, &r)
}

// CheckGeneration returns ErrForeign if a later generation has begun, or another attempt at this one.
func (l *Layers) CheckGeneration(ctx context.Context) error {
	r, err := l.readRestore(ctx, l.generation+1)
	if errors.Is(err, s3.ErrMissing) && l.generation > 0 {
		r, err = l.readRestore(ctx, l.generation)
		if err == nil && r.Attempt == l.attempt {
			return nil
		}
	}
	if errors.Is(err, s3.ErrMissing) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%w: a salvage has handed the repository to a new cluster; this node's dir is of the old one, and must stay off", ErrForeign)
}

// ownKey returns the key of one of the repository's own objects. Those are in the first bucket,
// under a prefix that the collector never lists.
func (l *Layers) ownKey(name string) string { return fmt.Sprintf("tidemark/%s/%s", l.repository, name) }

// CreateOwn stores one of the repository's own objects, unless it exists (ErrExists).
func (l *Layers) CreateOwn(ctx context.Context, name string, data []byte) error {
	return l.buckets[0].Create(ctx, l.ownKey(name), data)
}

// ReadOwn reads one of the repository's own objects, or fails with ErrMissing.
func (l *Layers) ReadOwn(ctx context.Context, name string) ([]byte, error) {
	body, err := l.buckets[0].Open(ctx, l.ownKey(name))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// ListOwn lists the repository's own objects whose names have a prefix, in order. Their keys
// are the names without that prefix.
func (l *Layers) ListOwn(ctx context.Context, prefix string) ([]s3.Object, error) {
	return s3.ObjectsUnder(ctx, l.buckets[0], l.ownKey(prefix))
}
