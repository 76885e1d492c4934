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
	"github.com/tidemark/tidemark/internal/store/s3"
)

// Nearly every seal finds its layers just as they were declared. A node looks for those of all its present seals
// together, and asks each witness one question about them. A batch proves only that layers are there. Whatever
// else it meets is left to that one seal, so nobody's missing layer is another's failure.

const (
	// maxBatchedObjects is the most objects that a seal in a batch may have.
	maxBatchedObjects = maxSought / gather.MaxBatch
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

// untilSealsArePaid returns how long the next batch must wait for the node's ration of questions.
func (l *Layers) untilSealsArePaid() time.Duration {
	if l.witnesses == nil {
		return 0
	}
	return l.witnesses.chargeSeals(0, len(l.witnesses.peers.Others()))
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
