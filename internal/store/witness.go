package store

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A node's address for a bucket can come to lead to a copy at any moment, as through DNS, and perhaps
// on only some of its connections. The last comparison says nothing about that. So a layer is sealed,
// and an object of a log or an ownership record counts as written, only once other nodes, its witnesses, have
// found it in their own buckets (I15). As in a comparison, a peer that cannot look has no vote.

var errUnwitnessed = errors.New("other nodes do not find in their buckets what this node finds in its own, so one of those may be a copy")

// ErrBusy is a peer's answer if it has too many calls in progress to be a witness.
var ErrBusy = errors.New("other nodes are too busy to look in their buckets")

// maxSought is how many keys one call has, so that a witness accepts its size and can answer in time.
const maxSought = 4096

// A Sought is what a witness is to look for: some objects or, if there are no keys, a
// shard's ownership record with at least that number.
type Sought struct {
	Keys   []string
	Shard  ids.Shard
	Record uint64
	// Buckets, if there are any, are where to look for a key that is no layer's, and so a beacon's.
	Buckets []int
}

// inLog is the Record of a Sought whose keys are those of the shard's log, which may be in any bucket.
const inLog = 1

// confirmLayers has the witnesses look for the layers whose answers are nil, and sets those answers if they object.
func (l *Layers) confirmLayers(ctx context.Context, layers []schema.Layer, answers []error) {
	var keys []string
	for i, layer := range layers {
		if answers[i] == nil {
			keys = l.appendKeys(keys, layer)
		}
	}
	var err error
	for some := range slices.Chunk(keys, maxSought) {
		err = l.witnesses.confirmAlone(ctx, some)
		if err != nil {
			break
		}
	}
	for i := range answers {
		if answers[i] == nil {
			answers[i] = err
		}
	}
}

func (l *Layers) appendKeys(keys []string, layer schema.Layer) []string {
	for n := range layer.Spec.Objects() {
		keys = append(keys, l.repository.PartKey(layer.ID, layer.Spec.PartNumber(n)))
	}
	return keys
}

// ConfirmRecord has the witnesses look for an ownership record that this node has written. If one that
// is only in a copy counted as written, the other nodes would take the real bucket for the copy (I15).
func (l *Layers) ConfirmRecord(ctx context.Context, shard ids.Shard, number uint64) error {
	return l.witnesses.confirm(ctx, Sought{Shard: shard, Record: number})
}

// Witness reports whether this node's buckets have what a peer has found in its own. It fails
// if this node cannot tell, or does not take its buckets for the right ones.
func (l *Layers) Witness(ctx context.Context, sought Sought) (found bool, _ error) {
	if err := errors.Join(l.mayUseLayers(), l.Unusable(), l.checkBuckets(sought.Buckets)); err != nil {
		return false, err
	}
	if sought.Record != 0 && len(sought.Keys) == 0 {
		return l.hasRecord(ctx, sought.Shard, sought.Record)
	}
	err := l.findAll(ctx, sought)
	if errors.Is(err, s3.ErrMissing) {
		return false, nil
	}
	return err == nil, err
}

// findAll returns ErrMissing if this node's buckets lack one of the keys.
func (l *Layers) findAll(ctx context.Context, sought Sought) error {
	own := l.guards[0]
	if sought.Record == inLog {
		own = l.Log(sought.Shard).guard
	}
	var keys []string
	var guards []*guard
	for _, key := range sought.Keys {
		id, isLayer := l.repository.ParseKey(key)
		switch {
		case isLayer:
			keys, guards = append(keys, key), append(guards, l.guardOf(id))
		case len(sought.Buckets) == 0:
			keys, guards = append(keys, key), append(guards, own)
		default:
			for _, b := range sought.Buckets {
				keys, guards = append(keys, key), append(guards, l.guards[b])
			}
		}
	}
	// A 404 takes longer than a find, and an answer that comes too late stops nothing. So the first one ends the search.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	runs := l.planRuns(keys, guards)
	errs := make([]error, len(keys))
	l.sweep(ctx, runs, func(run *run) {
		run.glance(ctx)
		var unseen []int
		for k, head := range run.found {
			if head == nil {
				unseen = append(unseen, k)
			}
		}
		inParallelUpTo(len(unseen), max(maxRequests/len(runs), 1), func(u int) {
			k := unseen[u]
			errs[run.places[k]] = run.guard.lookFor(ctx, run.keys[k])
			if errors.Is(errs[run.places[k]], s3.ErrMissing) {
				cancel()
			}
		})
	})
	return clearest(errs)
}

// lookFor returns ErrMissing only if a listing agrees.
func (g *guard) lookFor(ctx context.Context, key string) error {
	_, err := g.Head(ctx, key)
	return patientBucket{g}.confirm(ctx, key, err)
}

func (l *Layers) hasRecord(ctx context.Context, shard ids.Shard, number uint64) (bool, error) {
	records, err := l.ReadRecords(ctx, shard)
	if err != nil {
		return false, err
	}
	for _, r := range records {
		record, err := recovery.ParseRecord(string(r.Data)) // This fails for a 404, which proves nothing (I13).
		if err != nil || record.Number < number {
			return false, err
		}
	}
	return true, nil
}
