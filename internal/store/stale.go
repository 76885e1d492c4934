package store

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/ids"
)

// A copy of a bucket has the same marker as the original. It can be recognised by an ownership
// record that is older than one whose write the shard has seen confirmed (I15). Layers that were
// stored in the copy would be lost to every other node.

var errBucketIsCopy = errors.New("a bucket of this node lacks an ownership record that was confirmed, so it is a copy or has been rolled back")

// staleRecords are the records that shards have found stale while they ran on this node.
type staleRecords struct {
	any atomic.Bool // lets each upload skip the lock

	mu      sync.Mutex
	byShard map[ids.Shard][]Record
}

func (s *staleRecords) err() error {
	if s.any.Load() {
		return errBucketIsCopy
	}
	return nil
}

// NoteStale keeps the node from storing, sealing and deleting layers for as long as
// a shard's records are as they were read. Nil says that they are not stale.
func (l *Layers) NoteStale(shard ids.Shard, read []Record) {
	s := &l.stale
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byShard == nil {
		s.byShard = map[ids.Shard][]Record{}
	}
	s.byShard[shard] = read
	if read == nil {
		delete(s.byShard, shard)
	}
	s.any.Store(len(s.byShard) > 0)
}

// watchStaleRecords reports stale records as a problem, and polls the buckets to see when they have
// been replaced. A node with a stale record hands its shards over, so it has no shard from which to
// learn that an operator has finished the copy or taken the bucket over.
func (l *Layers) watchStaleRecords(ctx context.Context, problems *health.Registry) {
	const kind = "bucket_stale"
	for clock.Sleep(ctx, retryEvery) {
		l.stale.mu.Lock()
		stale := maps.Clone(l.stale.byShard)
		l.stale.mu.Unlock()
		for shard, read := range stale {
			if l.allReplaced(ctx, shard, read) {
				l.NoteStale(shard, nil)
			}
		}
		if l.stale.err() == nil {
			problems.Clear(kind)
			continue
		}
		problems.Set(kind, health.Problem{
			Kind:   kind,
			What:   errBucketIsCopy.Error(),
			Advice: "This node stores, seals and deletes nothing. Give it the same buckets as the other nodes (docs/how-to/stores.md, \"A bucket is a copy\").",
		})
	}
}

// allReplaced reports whether a shard's record has changed in every bucket. If only
// one bucket is a copy, the records in the others change all the time.
func (l *Layers) allReplaced(ctx context.Context, shard ids.Shard, before []Record) bool {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	now, err := l.ReadRecords(ctx, shard)
	return err == nil && slices.EqualFunc(before, now, func(old, present Record) bool {
		return present.Data != nil && !bytes.Equal(old.Data, present.Data)
	})
}
