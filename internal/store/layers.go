// Package store keeps a repository's layers and records in its buckets, and watches those buckets.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/gather"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/credentials"
	"github.com/tidemark/tidemark/internal/store/pace"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// leastRenewal keeps hosts from asking all the time while a session is running out.
const leastRenewal = time.Second

// Layers is one repository's objects, over all its buckets. It is the only part of a node that can
// delete, and it deletes only layers for which it is given a catalog.Doomed (I6).
type Layers struct {
	repository    ids.Repository
	foundedShards int
	generation    int
	attempt       int
	unfinished    string // see Restore.Unfinished; only Find sets it
	readings      readings
	stale         staleRecords
	unshared      fault       // why the buckets are not known to be those of the other nodes
	buckets       []s3.Bucket // each is the guard with the same index
	guards        []*guard
	addresses     uint64 // a digest of this node's addresses for its buckets
	witnesses     *witnesses
	seals         gather.Batcher[*seal]

	// beforeRecords has, for each shard, the signingDates from before this node last wrote its record.
	beforeRecords sync.Map
	// marked has the shards whose servedMark is known to exist.
	marked sync.Map
}

// Repository returns the repository's ID.
func (l *Layers) Repository() ids.Repository { return l.repository }

// Credentials returns the records of API keys and revocations.
func (l *Layers) Credentials() credentials.Records { return credentials.In(l.buckets[0]) }

// Key returns the key of a layer's first object.
func (l *Layers) Key(id ids.Layer) string { return l.repository.Key(id) }

func (l *Layers) bucket(id ids.Layer) s3.Bucket { return l.buckets[id.Bucket(len(l.buckets))] }

func (l *Layers) guardOf(id ids.Layer) *guard { return l.guards[id.Bucket(len(l.guards))] }

// PresignPut allows the upload of exactly the declared bytes, once. It takes
// the checksum of each of the layer's objects, and returns a request for each.
func (l *Layers) PresignPut(layer schema.Layer, sums [][32]byte) (puts []s3.Transfer, err error) {
	puts = make([]s3.Transfer, layer.Spec.Objects())
	if len(sums) != len(puts) || layerChecksum(layer.Spec, sums) != layer.Spec.SHA256 {
		return nil, fmt.Errorf("these are not the checksums of layer %v", layer.ID)
	}
	for n := range puts {
		puts[n], err = l.bucket(layer.ID).PresignPut(l.repository.PartKey(layer.ID, layer.Spec.PartNumber(n)), layer.Spec.ObjectSize(n), sums[n], s3.TransferLife)
		if err != nil {
			return nil, err
		}
	}
	return puts, nil
}

// PresignGet allows a layer to be read. It returns a request for each of its objects.
func (l *Layers) PresignGet(layer schema.Layer) (gets []s3.Transfer, err error) {
	gets = make([]s3.Transfer, layer.Spec.Objects())
	for n := range gets {
		gets[n], err = l.bucket(layer.ID).PresignGet(l.repository.PartKey(layer.ID, layer.Spec.PartNumber(n)), s3.TransferLife)
		if err != nil {
			return nil, err
		}
	}
	return gets, nil
}

// RenewAfter says when a host should ask for new URLs in place of those that are signed
// next. It leaves two thirds of their life in which to reach any node.
func (l *Layers) RenewAfter() time.Duration {
	life := s3.TransferLife
	for _, bucket := range l.buckets {
		life = min(life, bucket.Session().Left)
	}
	return max(life/3, leastRenewal)
}

// CanSpread reports whether a layer's parts may be spread over prefixes.
func (l *Layers) CanSpread() bool { return ids.CanSpread(len(l.buckets)) }

// Exists reports whether there is still an object of a layer that has been listed.
func (l *Layers) Exists(ctx context.Context, listed Listed) (bool, error) {
	id, prefixes := listed.ID, 1
	if listed.IsSpread {
		prefixes = ids.SpreadPrefixes
	}
	keys, err := l.findKeys(ctx, id, prefixes)
	if err != nil {
		return false, err
	}
	// A listing may be stale, so only a HEAD counts.
	for _, key := range keys {
		if _, err := l.bucket(id).Head(ctx, key); !errors.Is(err, s3.ErrMissing) {
			return err == nil, err
		}
	}
	return false, nil
}

// findKeys finds the keys of a layer that has no row to say how many objects it has. It returns the
// first key, and any other that the bucket lists under so many of the layer's prefixes.
func (l *Layers) findKeys(ctx context.Context, id ids.Layer, prefixes int) ([]string, error) {
	keys := make([][]string, prefixes)
	errs := make([]error, prefixes)
	inParallel(prefixes, func(n int) { keys[n], errs[n] = l.listParts(ctx, id, id.SpreadPrefix(n)) })
	return append([]string{l.Key(id)}, slices.Concat(keys...)...), cmp.Or(errs...)
}

// listParts returns the keys of a layer's later objects under one hash prefix.
func (l *Layers) listParts(ctx context.Context, id ids.Layer, hashPrefix int) (keys []string, _ error) {
	for after := ""; ; {
		objects, more, err := l.bucket(id).List(ctx, l.repository.Prefix(id.Shard, hashPrefix)+id.String()+".", after)
		if err != nil {
			return nil, err
		}
		for _, o := range objects {
			if listed, ours := l.repository.ParseKey(o.Key); ours && listed == id {
				keys = append(keys, o.Key)
			}
		}
		if !more || len(objects) == 0 {
			return keys, nil
		}
		after = objects[len(objects)-1].Key
	}
}

// keysOf returns every key that a condemned layer may have an object under.
func (l *Layers) keysOf(ctx context.Context, d catalog.Doomed) ([]string, error) {
	if d.Objects() == 0 {
		return l.findKeys(ctx, d.Layer(), ids.SpreadPrefixes)
	}
	keys := make([]string, d.Objects())
	for n := range keys {
		keys[n] = l.repository.PartKey(d.Layer(), d.PartNumber(n))
	}
	return keys, nil
}

// Delete returns the layers of which the store says that every object is gone,
// and one of the errors of the others.
func (l *Layers) Delete(ctx context.Context, doomed []catalog.Doomed) (gone []catalog.Doomed, failed error) {
	ctx = pace.As(ctx, pace.Deletion)
	keys := make([][]string, len(doomed))
	errs := make([]error, len(doomed))
	orphans := 0 // Only their keys take a request.
	for _, d := range doomed {
		if d.Objects() == 0 {
			orphans++
		}
	}
	inParallelUpTo(len(doomed), min(1+orphans, maxRequests), func(i int) { keys[i], errs[i] = l.keysOf(ctx, doomed[i]) })

	// Each bucket gets its keys in batches. A key's owner is its layer's index in doomed.
	batches := make([]struct {
		keys   []string
		owners []int
	}, len(l.buckets))
	for i, d := range doomed {
		b := &batches[d.Layer().Bucket(len(batches))]
		b.keys = append(b.keys, keys[i]...)
		b.owners = append(b.owners, slices.Repeat([]int{i}, len(keys[i]))...)
	}
	inParallel(len(batches), func(bucket int) {
		b := batches[bucket]
		done := 0
		for g := l.guards[bucket]; done < len(b.keys); {
			some := b.keys[done:min(done+g.budget.Burst(s3.PageSize), len(b.keys))]
			request := func(ctx context.Context) []error { return g.Delete(ctx, some) }
			answer := hedgeUnlessPaced(datedFor(ctx, bucket), g, g.deletesOf(len(some)), request)
			for k, err := range answer {
				owner := b.owners[done+k]
				if err != nil {
					errs[owner] = fmt.Errorf("deleting %s: %w", some[k], err)
				}
			}
			done += len(some)
		}
	})
	for i, err := range errs {
		if err == nil {
			gone = append(gone, doomed[i])
		} else {
			failed = err
		}
	}
	return gone, failed
}

// A Listed is a layer, as a listing shows it. Size is the total of its objects,
// and Written is the time of the newest.
type Listed struct {
	ID            ids.Layer
	Size, Written int64
	IsSpread      bool // some of the objects are under another prefix than the layer's first
}

// Plus adds what the listing of another prefix shows of the same layer. The first may be the zero Listed.
func (l Listed) Plus(more Listed) Listed {
	return Listed{ID: more.ID, Size: l.Size + more.Size, Written: max(l.Written, more.Written), IsSpread: l.IsSpread || more.IsSpread}
}

// List returns the next layers of one shard and hash prefix after a serial, in order. It skips keys
// that are not this repository's layers, and returns nothing only at the end.
func (l *Layers) List(ctx context.Context, after ids.Layer, hashPrefix int) (listed []Listed, more bool, err error) {
	prefix := l.repository.Prefix(after.Shard, hashPrefix)
	// This sorts after every key of that layer, and before those of the next.
	for last := prefix + after.String() + ".999"; ; {
		objects, more, err := l.buckets[hashPrefix%len(l.buckets)].List(ctx, prefix, last)
		if err != nil {
			return nil, false, err
		}
		listed = l.addListed(listed, objects, hashPrefix)
		if !more {
			return listed, false, nil
		}
		// The last layer may have more objects on the next page, so it is left for the next call.
		if len(listed) > 1 {
			return listed[:len(listed)-1], true, nil
		}
		if len(objects) == 0 {
			return nil, false, fmt.Errorf("listing %s: the store returned an empty page", prefix)
		}
		last = objects[len(objects)-1].Key
	}
}

// addListed adds a page of objects to the layers that they belong to.
func (l *Layers) addListed(listed []Listed, objects []s3.Object, hashPrefix int) []Listed {
	for _, o := range objects {
		id, ours := l.repository.ParseKey(o.Key)
		if !ours {
			continue
		}
		if len(listed) == 0 || listed[len(listed)-1].ID != id {
			listed = append(listed, Listed{ID: id, IsSpread: id.HashPrefix() != hashPrefix})
		}
		layer := &listed[len(listed)-1]
		layer.Size += o.Size
		layer.Written = max(layer.Written, o.Written)
	}
	return listed
}

// inParallel calls f for 0 to n-1, up to maxRequests at a time.
func inParallel(n int, f func(i int)) { inParallelUpTo(n, maxRequests, f) }

// inParallelUpTo calls f for 0 to n-1, up to limit at a time. The calling goroutine does some of
// the work, and gets any panic of the others.
func inParallelUpTo(n, limit int, f func(i int)) {
	var taken atomic.Int64
	work := func() {
		for i := int(taken.Add(1)); i <= n; i = int(taken.Add(1)) {
			f(i - 1)
		}
	}
	var others sync.WaitGroup
	var relay panics.Relay
	for range min(n, limit) - 1 {
		others.Go(func() { relay.Run(work) })
	}
	relay.Run(work)
	others.Wait()
	relay.Resume()
}
