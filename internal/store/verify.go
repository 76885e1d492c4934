package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/parts"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const (
	// maxRequests is how many requests one call sends to the store in parallel.
	maxRequests = 256
	// tailSize is how much of the end of each object ReadTails reads.
	tailSize = 4 << 10
)

// Verify says which layers are stored exactly as they were declared. A layer
// that the store gave no clear answer about has no verdict, and the error says why.
// Nor has one that other nodes do not find in their buckets.
//
// If the store keeps no checksums, Verify reads the bytes. When it is cut short,
// the next call for the same layer goes on where this one stopped.
//
// A layer whose object the bucket lists as just uploaded is never called missing, however long
// the store denies it, because the refusal of a seal is final. Nor is any layer in a context from AfterUpload.
func (l *Layers) Verify(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	heads, answers := l.witnessedHeads(ctx, layers)
	streams := newCallStreams(ctx)
	return l.readAndJudge(layers, answers, func(i int) error {
		if hasChecksums(heads[i]) {
			return nil
		}
		return doubtIfUploaded(ctx, doubtIfNew(l.read(ctx, layers[i], heads[i], streams)))
	})
}

// witnessedHeads is heads for a seal. Only the layers that a batch does not simply find are asked about by themselves.
func (l *Layers) witnessedHeads(ctx context.Context, layers []schema.Layer) (heads [][]s3.Head, answers []error) {
	heads, objection := l.awaitBatch(ctx, layers)
	if heads != nil {
		return heads, slices.Repeat([]error{objection}, len(layers))
	}
	heads, answers = l.heads(ctx, layers, func(ctx context.Context, id ids.Layer, n int) (s3.Head, error) {
		head, err := l.head(ctx, id, n)
		if err == nil { // Only a seal's look counts, since the scrub finds old layers in a full bucket too.
			l.guardOf(id).ballast.arrived(head.Size)
		}
		return head, doubtIfUploaded(ctx, err)
	})
	probes := checksumProbes{}
	probes.begin(l, layers)
	l.confirmLayers(ctx, layers, answers)
	strained := probes.apply(l, layers, heads)
	for i := range answers {
		answers[i] = cmp.Or(answers[i], strained)
	}
	return heads, answers
}

// ReadAll is like Verify, but reads every byte even if the store keeps checksums. It calls
// a new object missing if the store describes it but denies its bytes, as Ceph does once it has lost them.
func (l *Layers) ReadAll(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return l.smallFirst(ctx, layers, smallLayer, l.readAll)
}

func (l *Layers) readAll(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	streams := newCallStreams(ctx)
	verdicts, err := l.readAndJudge(layers, make([]error, len(layers)), func(i int) error { return l.readWhole(ctx, layers[i], streams) })
	if !errors.Is(err, ErrUnfinished) { // the caller acts on these verdicts, and will want new ones next time
		for id := range verdicts {
			l.readings.forget(id)
		}
	}
	return verdicts, err
}

// VerifyNewer is like Present, but it is like Verify for the layers that have an object which may
// have been written since a time, in Unix milliseconds.
func (l *Layers) VerifyNewer(ctx context.Context, layers []schema.Layer, since int64) (catalog.Verdicts, error) {
	heads, answers := l.heads(ctx, layers, l.headOnce)
	streams := newCallStreams(ctx)
	return l.readAndJudge(layers, answers, func(i int) error {
		margin := clockWarning + max(l.bucket(layers[i].ID).ClockOffset(), 0)
		isNewer := func(h s3.Head) bool { return h.Written == 0 || h.Written >= since-margin.Milliseconds() }
		if hasChecksums(heads[i]) || !slices.ContainsFunc(heads[i], isNewer) {
			return nil
		}
		return l.read(ctx, layers[i], heads[i], streams)
	})
}

// Present is like Verify, but never reads a layer's bytes. It compares the
// size of each object, and the checksum if the store keeps one.
//
// Unlike the others, it believes the first denial. So a layer that it calls missing may be
// recorded and looked for again, but that is no ground for an alarm or for a final answer.
func (l *Layers) Present(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	_, answers := l.heads(ctx, layers, l.headOnce)
	return judge(layers, answers)
}

// ReadTails is like Present, and also reads the last bytes of each object. Ceph
// keeps the start of an object with its name, and can lose the rest unnoticed.
func (l *Layers) ReadTails(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return l.smallFirst(ctx, layers, tailSize, l.readTails)
}

func (l *Layers) readTails(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	_, answers := l.heads(ctx, layers, l.headAndTail)
	return judge(layers, answers)
}

// headAndTail is the headFunc that also reads the object's end. Each object's requests follow each
// other, so an object that hangs does not use up the time of the others.
func (l *Layers) headAndTail(ctx context.Context, id ids.Layer, n int) (s3.Head, error) {
	head, err := l.head(ctx, id, n)
	if err != nil {
		return head, err
	}
	size := head.Size
	if size == 0 {
		return head, nil
	}
	body, _, err := l.openFrom(ctx, id, n, max(size-tailSize, 0))
	if err != nil {
		return head, err
	}
	defer body.Close()
	_, err = io.CopyN(io.Discard, body, min(size, tailSize))
	return head, err
}

// readAndJudge calls check with the index of each layer whose heads were right, and then gives the
// verdicts on all. Check reads the layer's bytes, if need be.
func (l *Layers) readAndJudge(layers []schema.Layer, answers []error, check func(i int) error) (catalog.Verdicts, error) {
	var read []int // indexes of the layers whose bytes may be read
	for i := range layers {
		if answers[i] == nil {
			read = append(read, i)
		}
	}
	inParallel(len(read), func(k int) { answers[read[k]] = check(read[k]) })
	verdicts, err := judge(layers, answers)
	// Sealing needs all its verdicts at once, so a layer that has been read is
	// remembered until the others have been too.
	if err == nil {
		for _, i := range read {
			l.readings.forget(layers[i].ID)
		}
	}
	return verdicts, err
}

// heads asks about every object of the layers. A layer's answer is nil if all
// that the store says agrees with its row.
func (l *Layers) heads(ctx context.Context, layers []schema.Layer, head headFunc) (heads [][]s3.Head, answers []error) {
	heads = make([][]s3.Head, len(layers))
	for i, layer := range layers {
		heads[i] = make([]s3.Head, layer.Spec.Objects())
	}
	answers = make([]error, len(layers))
	eachObject(layers, answers, func(i, n int) (err error) {
		heads[i][n], err = head(ctx, layers[i].ID, layers[i].Spec.PartNumber(n))
		if err == nil && heads[i][n].Size != layers[i].Spec.ObjectSize(n) {
			return s3.ErrMismatch
		}
		return err
	})
	for i, layer := range layers {
		sum, stored := storedChecksum(layer.Spec, heads[i])
		if answers[i] == nil && stored && sum != layer.Spec.SHA256 {
			answers[i] = s3.ErrMismatch
		}
	}
	return heads, answers
}

func hasChecksums(heads []s3.Head) bool {
	return !slices.ContainsFunc(heads, func(h s3.Head) bool { return !h.HasChecksum })
}

// storedChecksum returns a layer's checksum, if the store keeps one for each of its objects.
func storedChecksum(spec schema.Spec, heads []s3.Head) (sum [sha256.Size]byte, stored bool) {
	sums := make([][sha256.Size]byte, len(heads))
	for n, head := range heads {
		if !head.HasChecksum {
			return sum, false
		}
		sums[n] = head.SHA256
	}
	return layerChecksum(spec, sums), true
}

// layerChecksum returns a layer's checksum, given those of its objects.
func layerChecksum(spec schema.Spec, sums [][sha256.Size]byte) [sha256.Size]byte {
	if spec.PartShift == 0 {
		return sums[0]
	}
	return parts.Join(sums)
}

// eachObject calls check for object n of layer i, in parallel, for all the layers whose answer is
// still nil. It then sets those answers.
func eachObject(layers []schema.Layer, answers []error, check func(i, n int) error) {
	type object struct{ layer, n int }
	var objects []object
	errs := make([][]error, len(layers))
	for i, layer := range layers {
		if answers[i] == nil {
			errs[i] = make([]error, layer.Spec.Objects())
		}
		for n := range errs[i] {
			objects = append(objects, object{i, n})
		}
	}
	inParallel(len(objects), func(k int) {
		o := objects[k]
		errs[o.layer][o.n] = check(o.layer, o.n)
	})
	for i := range layers {
		if answers[i] == nil {
			answers[i] = clearest(errs[i])
		}
	}
}

// clearest returns one of the errors, and prefers a definite one (see isDefinite).
func clearest(errs []error) error {
	if i := slices.IndexFunc(errs, isDefinite); i >= 0 {
		return errs[i]
	}
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
		return errs[i]
	}
	return nil
}

// isDefinite reports whether an error proves that a layer is not stored as it was declared.
func isDefinite(err error) bool {
	return errors.Is(err, s3.ErrMissing) || errors.Is(err, s3.ErrMismatch)
}

// judge turns each clear answer into a verdict.
func judge(layers []schema.Layer, answers []error) (catalog.Verdicts, error) {
	verdicts := make(catalog.Verdicts, len(layers))
	var unclear error
	for i, err := range answers {
		if err == nil || isDefinite(err) {
			verdicts[layers[i].ID] = err == nil
		} else if !errors.Is(unclear, ErrUnfinished) { // the caller should learn of any progress
			unclear = fmt.Errorf("layer %v: %w", layers[i].ID, err)
		}
	}
	return verdicts, unclear
}
