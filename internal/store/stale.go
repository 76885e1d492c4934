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

var errRecordNotFound = errors.New("a bucket of this node lacks a shard's ownership record, so it may be an unfinished copy")

// staleRecords are the records that shards have found stale or missing while they ran on this node.
type staleRecords struct {
	any atomic.Bool // lets each upload skip the lock

	mu      sync.Mutex
	byShard map[ids.Shard][]Record
	missing map[ids.Shard]bool
}

func (s *staleRecords) err() error {
	if s.any.Load() {
		return errBucketIsCopy
	}
	return nil
}

// NoteStale keeps the node from storing, sealing and deleting layers for as long as
// a shard's stale records are as they were read. Those of the other buckets are zero. Nil says that none is stale.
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

// NoteMissing makes the node unfit to lead for as long as a bucket lacks a shard's record, since
// another node may have the right bucket. It stops nothing else, because a 404 proves nothing (I13).
func (l *Layers) NoteMissing(shard ids.Shard, missing bool) {
	s := &l.stale
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.missing == nil {
		s.missing = map[ids.Shard]bool{}
	}
	s.missing[shard] = true
	if !missing {
		delete(s.missing, shard)
	}
}

func (s *staleRecords) missingErr() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.missing) > 0 {
		return errRecordNotFound
	}
	return nil
}

// lookForMissingRecords forgets the missing records that every bucket has again.
func (l *Layers) lookForMissingRecords(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	l.stale.mu.Lock()
	missing := maps.Clone(l.stale.missing)
	l.stale.mu.Unlock()
	for shard := range missing {
		records, err := l.ReadRecords(ctx, shard)
		if err == nil && !slices.ContainsFunc(records, func(r Record) bool { return r.Data == nil }) {
			l.NoteMissing(shard, false)
		}
	}
}

// watchStaleRecords reports stale records as a problem, and polls the buckets to see when they have
// been replaced. A node with a stale record hands its shards over, so it has no shard from which to
// learn that an operator has finished the copy or taken the bucket over.
func (l *Layers) watchStaleRecords(ctx context.Context, problems *health.Registry) {
	const kind = "bucket_stale"
	for clock.SleepUntilNext(ctx, retryEvery) {
		l.lookForMissingRecords(ctx)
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

// allReplaced reports whether every bucket has a record of the shard, and none has its stale one.
func (l *Layers) allReplaced(ctx context.Context, shard ids.Shard, before []Record) bool {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	now, err := l.ReadRecords(ctx, shard)
	return err == nil && slices.EqualFunc(before, now, func(old, present Record) bool {
		return present.Data != nil && !bytes.Equal(old.Data, present.Data)
	})
}
