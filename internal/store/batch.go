package store

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/base/gather"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/store/hedge"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// Nearly every seal finds its layers just as they were declared. A node looks for those of all its present seals
// together, and asks each witness one question about them. A batch proves only that layers are there. Whatever
// else it meets is left to that one seal, so nobody's missing layer is another's failure.

const (
	// maxBatchedObjects is the most objects that a seal in a batch may have.
	maxBatchedObjects = maxSought / gather.MaxBatch
	// batchPatience is how many of the hedger's delays a batch waits for an object, before it goes on without.
	batchPatience = 4
	// It waits for at least this long, or a node that is short of CPU would leave its seals to the dearer path.
	leastBatchPatience = 750 * time.Millisecond
	// A batch costs a call to each witness, and a probe unless it has a chair. A node begins one every leastSealSpacing at
	// most, and a whole cluster one every sealSpacingPerNode, which is well within S3's limit on writes.
	leastSealSpacing, sealSpacingPerNode = 4 * time.Millisecond, 500 * time.Microsecond
)

// A seal is one call's part of a batch.
type seal struct {
	layers []schema.Layer
	// done gets nil unless the node has found all the layers as they were declared. The objection is the witnesses'.
	done func(b *batch.Batch, heads [][]s3.Head, objection error)
}

func (l *Layers) sealSpacing() time.Duration {
	spacing := max(leastSealSpacing, batch.NodeTempo.Beat(time.Now()))
	if l.witnesses == nil {
		return spacing
	}
	return max(spacing, time.Duration(1+len(l.witnesses.peers.Others()))*sealSpacingPerNode)
}

func fitsBatch(layers []schema.Layer) bool {
	objects := 0
	for _, layer := range layers {
		objects += layer.Spec.Objects()
	}
	return 0 < objects && objects <= maxBatchedObjects
}

// VerifySoon is a Verify that does not wait. It calls done once, perhaps before it returns. Done must not block.
// It gets no verdicts unless all the layers are plainly intact, and the caller must then use Verify.
func (l *Layers) VerifySoon(b *batch.Batch, layers []schema.Layer, done func(*batch.Batch, catalog.Verdicts)) {
	if !fitsBatch(layers) {
		done(b, nil)
		return
	}
	l.seals.Add(&seal{layers, func(b *batch.Batch, heads [][]s3.Head, objection error) {
		verdicts := make(catalog.Verdicts, len(heads))
		for i := range heads {
			if objection != nil || !hasChecksums(heads[i]) {
				verdicts = nil
				break
			}
			verdicts[layers[i].ID] = true
		}
		done(b, verdicts)
	}})
}

// awaitBatch returns what the next batch passes to a seal, or nil if ctx ends first.
func (l *Layers) awaitBatch(ctx context.Context, layers []schema.Layer) (_ [][]s3.Head, objection error) {
	if !fitsBatch(layers) {
		return nil, nil
	}
	type outcome struct {
		heads     [][]s3.Head
		objection error
	}
	ended := make(chan outcome, 1)
	l.seals.Add(&seal{layers, func(_ *batch.Batch, heads [][]s3.Head, objection error) { ended <- outcome{heads, objection} }})
	select {
	case o := <-ended:
		return o.heads, o.objection
	case <-ctx.Done():
		return nil, nil
	}
}

func (l *Layers) verifyBatch(seals []*seal) {
	heads := make([][][]s3.Head, len(seals))
	probes := checksumProbes{}
	objection := l.findBatch(seals, heads, probes)
	var b batch.Batch
	for i, s := range seals {
		strained := probes.apply(l, s.layers, heads[i])
		s.done(&b, heads[i], cmp.Or(objection, strained))
	}
	b.End()
}

// findBatch sets the heads of each seal whose layers it finds, and returns the witnesses' objection to those.
// It adds a probe of each of their buckets, unless the chair has made one or there is an objection.
func (l *Layers) findBatch(seals []*seal, heads [][][]s3.Head, probes checksumProbes) (objection error) {
	defer panics.Recover("looking for new layers", &objection)
	var keys []string
	var guards []*guard
	for _, s := range seals {
		for _, layer := range s.layers {
			keys = l.appendKeys(keys, layer)
			for len(guards) < len(keys) {
				guards = append(guards, l.guardOf(layer.ID))
			}
		}
	}
	check := l.witnesses.newSealCheck(keys)
	if !check.byBeacon {
		probes.join(guards...)
	}
	asking, stopAsking := context.WithCancel(context.Background())
	defer stopAsking()
	early := make(chan error, 1)
	var probedByChair bool
	go func() {
		var err error
		defer func() { early <- err }()
		defer panics.Recover("asking witnesses", &err)
		probedByChair, err = check.confirmEarly(asking)
	}()

	found := l.glance(keys, guards)
	close(check.looked)
	foundKeys := make([]string, 0, len(keys))
	next := 0
	for i, s := range seals {
		var objects int
		heads[i], objects = asDeclared(s.layers, found[next:])
		if heads[i] != nil {
			foundKeys = append(foundKeys, keys[next:next+objects]...)
		}
		next += objects
	}
	var denial earlyDenial
	if len(foundKeys) == len(keys) {
		err := <-early
		denial, _ = errors.AsType[earlyDenial](err)
		if err == nil && !probedByChair {
			probes.join(guards...)
		}
		if denial == "" {
			return err
		}
	}
	stopAsking()
	if len(foundKeys) == 0 {
		return nil
	}
	probes.join(guards...)
	return l.witnesses.confirmFound(context.Background(), foundKeys, denial)
}

// asDeclared takes the heads of some layers' objects from the start of found. It returns nil unless all agree with the rows.
func asDeclared(layers []schema.Layer, found []*s3.Head) (heads [][]s3.Head, objects int) {
	heads = make([][]s3.Head, len(layers))
	agree := true
	for i, layer := range layers {
		heads[i] = make([]s3.Head, layer.Spec.Objects())
		for n := range heads[i] {
			head := found[objects]
			objects++
			if head == nil || head.Size != layer.Spec.ObjectSize(n) {
				agree = false
				continue
			}
			heads[i][n] = *head
		}
		if sum, stored := storedChecksum(layer.Spec, heads[i]); stored && sum != layer.Spec.SHA256 {
			agree = false
		}
	}
	if !agree {
		return nil, objects
	}
	return heads, objects
}

// glance returns the head of each upload that is found promptly, and nil for the others.
func (l *Layers) glance(keys []string, guards []*guard) []*s3.Head {
	found := make([]*s3.Head, len(keys))
	runs := l.planRuns(keys, guards)
	inParallel(len(runs), func(r int) {
		run := runs[r]
		ctx, cancel := context.WithTimeout(context.Background(), max(batchPatience*run.guard.heads.Delay(), run.guard.budget.Limit(leastBatchPatience, 1)))
		defer cancel()
		for k, head := range run.glance(ctx) {
			found[run.places[k]] = head
			if head != nil {
				run.guard.ballast.arrived(head.Size)
			}
		}
	})
	return found
}

// A run is the keys that are asked for together in a bucket, which is on one connection unless it sweeps.
type run struct {
	guard  *guard
	keys   []string
	places []int // of those keys among all
	sweeps bool  // the bucket is distant, so each key needs a connection of its own
}

// planRuns takes the guard of each key's bucket.
func (l *Layers) planRuns(keys []string, guards []*guard) (runs []run) {
	for _, g := range l.guards {
		all := run{guard: g}
		for i, key := range keys {
			if guards[i] == g {
				all.keys = append(all.keys, key)
				all.places = append(all.places, i)
			}
		}
		length := s3.RunLength(g.Bucket)
		if _, isClient := g.Bucket.(*s3.Client); isClient && length == 1 && len(all.keys) <= maxRequests {
			length, all.sweeps = s3.MaxSweep, true
		}
		for from := 0; from < len(all.keys); from += length {
			to := min(from+length, len(all.keys))
			runs = append(runs, run{g, all.keys[from:to], all.places[from:to], all.sweeps})
		}
	}
	return runs
}

func (r run) glance(ctx context.Context) []*s3.Head {
	if r.guard.layers.mayUseLayers() != nil {
		return make([]*s3.Head, len(r.keys))
	}
	if r.sweeps {
		return r.guard.sweep(ctx, r.keys)
	}
	return r.guard.glance(ctx, r.keys)
}

func (g *guard) glance(ctx context.Context, keys []string) []*s3.Head {
	return hedge.Do(ctx, &g.heads, func(ctx context.Context) []*s3.Head { return s3.Glance(ctx, g.Bucket, keys) })
}

// sweep asks again, one by one, for the keys whose replies are late.
func (g *guard) sweep(ctx context.Context, keys []string) []*s3.Head {
	began := time.Now()
	found, again := s3.Sweep(ctx, g.Bucket, keys, g.heads.Delay())
	if found == nil {
		found = make([]*s3.Head, len(keys))
		for i := range keys {
			again = append(again, i)
		}
	} else if len(again) == 0 {
		g.heads.Note(time.Since(began))
	}
	inParallel(len(again), func(k int) { found[again[k]] = g.glance(ctx, keys[again[k]:again[k]+1])[0] })
	return found
}
