package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const (
	// maxReadings is how many unfinished readings of layers a node remembers.
	// One takes about 200 bytes for each of the layer's objects. Each shard that the node leads may have a few hundred for a rule,
	// and if they did not all fit, each call would make the node forget what the others have read.
	maxReadings = 1 << 14
	// maxStreams is how many objects a node reads at once. One call and one layer
	// may use only some of those, so that a long chain or a big layer leaves room for small ones.
	maxStreams      = 128
	maxCallStreams  = 64
	maxLayerStreams = 8
	// maxBatchStreams is for all batches of calls together. One that hangs leaves some for the other batches,
	// and any number leave some for seals.
	maxBatchStreams = 96
	// A reading may lie unused for leastPause, and for pauseFactor times as long as it has been in use.
	leastPause, pauseFactor = time.Minute, 10
)

// ErrUnfinished means that a call has read some more of a layer, but not yet
// all of it. It decides nothing, and the next call goes on from there.
var ErrUnfinished = errors.New("still being read")

var (
	errNoStream = errors.New("waiting for other layers to be read")
	errBegun    = errors.New("an earlier call has begun to read the layer")
)

// A reading is how far a layer's bytes have been hashed. It outlives the call
// that began it, because reading a big layer takes longer than any one call.
// No work is done between calls, so a caller that gives up leaves none behind.
type reading struct {
	turn    *semaphore.Weighted // a lock, held by the one call that is reading
	objects []objectReading
	used    uint64 // the value of readings.uses when it was last asked for

	began, lastUsed time.Time
}

// abandoned reports whether a reading's caller seems to have given up. Bytes can rot while their ETag stays the
// same, so nobody may go on from there. A long reading is given longer, because its caller may do other work between calls.
func (r *reading) abandoned(now time.Time) bool {
	return now.Sub(r.lastUsed) > leastPause+pauseFactor*r.lastUsed.Sub(r.began)
}

type objectReading struct {
	etag string // of the object whose bytes these are
	hash hash.Hash
	done int64
}

// readings are a node's unfinished readings. The zero value is ready for use.
type readings struct {
	mu           sync.Mutex
	byLayer      map[ids.Layer]*reading
	uses         uint64
	streams      *semaphore.Weighted
	batchStreams *semaphore.Weighted
}

// of finds or begins the reading of a layer. To make room, it forgets the least recently used
// readings.
func (r *readings) of(id ids.Layer) *reading {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byLayer == nil {
		r.byLayer = map[ids.Layer]*reading{}
		r.streams = semaphore.NewWeighted(maxStreams)
		r.batchStreams = semaphore.NewWeighted(maxBatchStreams)
	}
	now := time.Now()
	if earlier := r.byLayer[id]; earlier != nil && earlier.abandoned(now) {
		delete(r.byLayer, id)
	}
	if r.byLayer[id] == nil {
		if len(r.byLayer) >= maxReadings {
			r.forgetOldest()
		}
		r.byLayer[id] = &reading{turn: semaphore.NewWeighted(1), began: now, lastUsed: now}
	}
	r.uses++
	r.byLayer[id].used = r.uses
	return r.byLayer[id]
}

// keepUsing notes that a reading is not abandoned.
func (r *readings) keepUsing(reading *reading) {
	r.mu.Lock()
	defer r.mu.Unlock()
	reading.lastUsed = time.Now()
}

// forgetOldest makes room for many readings at once, since it must look at all.
func (r *readings) forgetOldest() {
	var uses []uint64
	for _, reading := range r.byLayer {
		uses = append(uses, reading.used)
	}
	slices.Sort(uses)
	maps.DeleteFunc(r.byLayer, func(_ ids.Layer, reading *reading) bool { return reading.used <= uses[len(uses)/8] })
}

func (r *readings) forget(id ids.Layer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.byLayer, id)
}

type callsKey struct{}

// AmongCalls returns a context for some calls that run side by side, and together may use only one call's streams.
// Each has an equal part, and at least one stream, so a call whose objects hang takes nothing from the others.
func AmongCalls(ctx context.Context, calls int) context.Context {
	return context.WithValue(ctx, callsKey{}, calls)
}

func newCallStreams(ctx context.Context) *semaphore.Weighted {
	calls, _ := ctx.Value(callsKey{}).(int)
	return semaphore.NewWeighted(int64(max(maxCallStreams/max(calls, 1), 1)))
}

// readWhole is read for a caller that has no heads. One GET of each object proves a layer intact.
// The heads are asked for only to take up an earlier reading, or before a layer is called missing or damaged.
func (l *Layers) readWhole(ctx context.Context, layer schema.Layer, callStreams *semaphore.Weighted) error {
	err := l.read(ctx, layer, nil, callStreams)
	if !isDefinite(err) && !errors.Is(err, errBegun) {
		return err
	}
	heads, answers := l.heads(ctx, []schema.Layer{layer}, l.head)
	if answers[0] != nil {
		return answers[0]
	}
	return l.read(ctx, layer, heads[0], callStreams)
}

// read hashes what is left of a layer, and returns nil if its checksum is the declared one.
// The heads are what the store has just said about its objects. Without them it only begins a reading, and confirms no denial.
func (l *Layers) read(ctx context.Context, layer schema.Layer, heads []s3.Head, callStreams *semaphore.Weighted) error {
	r := l.readings.of(layer.ID)
	if err := r.turn.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w by another call: %v", ErrUnfinished, err)
	}
	defer r.turn.Release(1)
	readObject := l.readRest
	switch {
	case heads != nil:
		r.keepOnly(heads)
	case r.objects != nil:
		return errBegun
	default:
		r.objects = make([]objectReading, layer.Spec.Objects())
		readObject = l.readAnew
	}
	before := r.done()
	errs := make([]error, len(r.objects))
	inParallelUpTo(len(r.objects), maxLayerStreams, func(n int) {
		o, size := &r.objects[n], layer.Spec.ObjectSize(n)
		if o.hash == nil || o.done < size {
			errs[n] = l.readings.inStream(ctx, callStreams, func() error { return readObject(ctx, layer.ID, layer.Spec.PartNumber(n), size, o) })
		}
	})
	err := clearest(errs)
	// A reading that the store lets get no further counts as unused, however often it is asked for.
	if err == nil || r.done() > before || errors.Is(err, errNoStream) {
		l.readings.keepUsing(r)
	}
	if err != nil {
		if !isDefinite(err) && r.done() > before {
			return fmt.Errorf("%w, %d of %d bytes so far: %v", ErrUnfinished, r.done(), layer.Spec.Size, err)
		}
		return err
	}
	sums := make([][sha256.Size]byte, len(r.objects))
	for n, o := range r.objects {
		sums[n] = [sha256.Size]byte(o.hash.Sum(nil))
	}
	if layerChecksum(layer.Spec, sums) != layer.Spec.SHA256 {
		return s3.ErrMismatch
	}
	return nil
}

// keepOnly discards the progress on each object whose ETag has changed.
func (r *reading) keepOnly(heads []s3.Head) {
	if len(r.objects) != len(heads) {
		r.objects = make([]objectReading, len(heads))
	}
	for n, head := range heads {
		if o := r.objects[n]; o.hash == nil || o.etag != head.ETag {
			r.objects[n] = objectReading{etag: head.ETag, hash: sha256.New()}
		}
	}
}

func (r *reading) done() (bytes int64) {
	for _, o := range r.objects {
		bytes += o.done
	}
	return bytes
}

// inStream calls read once the call, its batch and the node each have a stream for it.
func (r *readings) inStream(ctx context.Context, callStreams *semaphore.Weighted, read func() error) error {
	if err := callStreams.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w: %w", errNoStream, err)
	}
	defer callStreams.Release(1)
	if isInBatch := ctx.Value(callsKey{}) != nil; isInBatch {
		if err := r.batchStreams.Acquire(ctx, 1); err != nil {
			return fmt.Errorf("%w: %w", errNoStream, err)
		}
		defer r.batchStreams.Release(1)
	}
	if err := r.streams.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w: %w", errNoStream, err)
	}
	defer r.streams.Release(1)
	return read()
}

// readAnew hashes an object of which nothing is known, not even its size.
func (l *Layers) readAnew(ctx context.Context, id ids.Layer, n int, size int64, o *objectReading) error {
	body, etag, err := l.bucket(id).OpenFrom(ctx, l.repository.PartKey(id, n), 0)
	if err != nil {
		return err
	}
	defer body.Close()
	*o = objectReading{etag: etag, hash: sha256.New()}
	o.done, err = io.CopyN(o.hash, body, size)
	if err == io.EOF {
		return s3.ErrMismatch
	}
	if err != nil {
		return err
	}
	if further, _ := io.CopyN(io.Discard, body, 1); further > 0 {
		return s3.ErrMismatch
	}
	return nil
}

// readRest goes on with an object that a HEAD has just described.
func (l *Layers) readRest(ctx context.Context, id ids.Layer, n int, size int64, o *objectReading) error {
	body, etag, err := l.openFrom(ctx, id, n, o.done)
	if err != nil {
		return err
	}
	defer body.Close()
	if etag != o.etag {
		return fmt.Errorf("%s has changed while it was read", l.repository.PartKey(id, n))
	}
	read, err := io.CopyN(o.hash, body, size-o.done)
	o.done += read
	return err
}
