package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/gather"
	"github.com/tidemark/tidemark/internal/store/credentials"
	"github.com/tidemark/tidemark/internal/store/hedge"
	"github.com/tidemark/tidemark/internal/store/pace"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// errUnchecked is a guard's state until its first check has an outcome.
var errUnchecked = errors.New("its marker and its conditional writes have not been checked yet")

// A guard wraps one of the buckets of a Layers, and refuses the calls that are unsafe given what
// the node knows about that bucket. That way no caller can forget to check. A refusal says nothing
// about the object, and the call can be repeated later.
//
//   - Until all the buckets have been checked, it allows only download URLs and
//     reads of Tidemark's own objects. The wrong bucket would confirm every
//     deletion, and keep uploads where no other node looks for them.
//   - While an ownership record shows that a bucket is a copy, it allows listings and
//     Tidemark's own objects, but no other use of layers than download URLs.
//   - On a node that has not shown that it has the same buckets as its peers, it
//     allows no write but revocations, and no other use of layers than download URLs.
//   - Either way, a bucket that has passed by itself takes Tidemark's own objects while another is down (see alone.go).
//   - While the bucket is unfit, it refuses deletions and every write that relies
//     on its condition.
//   - While the bucket is full, it refuses uploads, and deletes
//     ballast to make room for the small writes without which nothing is deleted.
type guard struct {
	s3.Bucket
	layers *Layers
	index  int
	budget *pace.Budget

	checksumProbes gather.Turns

	unchecked fault // why the bucket is not yet known to be the right one, and fit for use
	unfit     fault // an ErrUnfit
	silent    fault // why the last poll got no answer
	unmarked  fault // the last poll found no marker
	// doubtedKey is the key of a layer about which the store gave no clear answer, until a poll has found
	// that the store answers for others. refusesLayers is why the last poll has not.
	// doubtedPut and doubtedDelete are the same for an upload that has not arrived, and a DELETE that was denied.
	doubtedKey, doubtedPut, doubtedDelete atomic.Pointer[string]
	// doubtedWrite is a key to write to, after a write of the node's own has got no answer.
	doubtedWrite atomic.Pointer[string]
	// lastUpload is the key of the latest upload that was allowed.
	lastUpload    atomic.Pointer[string]
	refusesLayers fault
	// recognised says that the bucket has no marker, but is fit and has other objects of this repository.
	recognised atomic.Bool
	// sharedAlone says that the peers have this bucket, while the comparison of all buckets has no verdict.
	sharedAlone atomic.Bool
	// checkedBefore is MonitorOptions.CheckedBefore.
	checkedBefore atomic.Bool

	ballast             ballast
	deletes             [6]hedge.Hedger // see deletesOf
	heads               hedge.Hedger
	records, increments hedge.Transfers

	raced atomic.Pointer[time.Time] // when the bucket last passed a probe with races
}

// A fault is an ongoing error, with the time at which it began. It is safe for concurrent use.
type fault struct {
	isSet atomic.Bool // Each upload asks about every bucket's faults, and so should take no lock.

	mu    sync.Mutex
	cause error
	began time.Time
}

// set records the present cause. Nil ends the fault.
func (f *fault) set(cause error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cause == nil {
		f.began = time.Now()
	}
	f.cause = cause
	f.isSet.Store(cause != nil)
}

func (f *fault) err() error { return f.after(0) }

// after returns the cause if the fault has lasted for at least d, and otherwise nil.
func (f *fault) after(d time.Duration) error {
	if !f.isSet.Load() {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cause == nil || time.Since(f.began) < d {
		return nil
	}
	return f.cause
}

// guard gives Layers its buckets, each behind a guard.
func (l *Layers) guard(buckets []s3.Bucket) {
	l.seals.Run = l.verifyBySeat
	l.seals.Spacing = l.sealSpacing
	l.seals.Wait = l.untilSealsArePaid
	for i, bucket := range buckets {
		g := &guard{Bucket: bucket, layers: l, index: i, budget: new(pace.Budget)}
		if client, isS3 := g.client(); isS3 {
			g.budget = client.Budget()
		}
		g.heads.Rationed = true
		g.followLatency()
		g.ballast.bucket = bucket
		g.unchecked.set(errUnchecked)
		l.buckets = append(l.buckets, g)
		l.guards = append(l.guards, g)
	}
	l.addresses = l.digestAddresses()
}

func (g *guard) name() string { return fmt.Sprint("store ", g.index+1) }

// refuse returns the error for a refused call. It keeps only the text of the cause, because the
// cause may wrap an error such as ErrMissing, which the caller would take as an answer about its
// own object.
func (g *guard) refuse(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%s cannot be used: %v", g.name(), cause)
}

// Checked returns nil once every bucket has passed its check.
func (l *Layers) Checked() error {
	for _, g := range l.guards {
		if err := g.refuse(g.unchecked.err()); err != nil {
			return err
		}
	}
	return nil
}

// mayUseLayers returns nil if the buckets are known to be those that the layers are in.
func (l *Layers) mayUseLayers() error {
	return cmp.Or(l.Checked(), l.stale.err(), l.unshared.err())
}

// mayRead lets Tidemark's own objects be read at any time, because their keys
// name the repository, or their contents do.
func (g *guard) mayRead(key string) error {
	if strings.HasPrefix(key, s3.OwnPrefix) {
		return nil
	}
	return g.layers.mayUseLayers()
}

// mayList allows the listing of a stale bucket, since a listing alone proves nothing (I13).
func (g *guard) mayList(prefix string) error {
	if strings.HasPrefix(prefix, s3.OwnPrefix) {
		return nil
	}
	return g.layers.Checked()
}

func (g *guard) mayUpload() error {
	if err := g.layers.mayUseLayers(); err != nil {
		return err
	}
	if g.ballast.full.err() != nil {
		return fmt.Errorf("%s takes no uploads: %w; delete snapshots, or raise its quota", g.name(), s3.ErrFull)
	}
	return nil
}

// mayRely returns nil if the bucket can be trusted to honour conditional writes and deletions.
func (g *guard) mayRely() error {
	if err := g.layers.mayUseLayers(); err != nil {
		return err
	}
	return g.refuse(g.unfit.err())
}

// mayClaim is a looser mayRely for ownership records and claims of IDs, without which a shard
// grants nothing after a cold start. Those objects are the same in every bucket, so they can be
// written even if the marker, which records the order of the buckets, is missing.
func (g *guard) mayClaim() error {
	return cmp.Or(g.recognisedAlone(), g.refuse(g.unfit.err()), g.unshared())
}

// recognised returns nil once each of some buckets has passed its check, or lacks only its marker.
func recognised(guards ...*guard) error {
	for _, g := range guards {
		cause := g.unchecked.err()
		if cause != nil && !(g.recognised.Load() && errors.Is(cause, s3.ErrMissing)) {
			return g.refuse(cause)
		}
	}
	return nil
}

// notice records that the bucket has become unfit, if err says so. It returns err unchanged.
func (g *guard) notice(err error) error {
	if errors.Is(err, s3.ErrUnfit) {
		g.unfit.set(err)
	}
	return err
}

func (g *guard) Create(ctx context.Context, key string, data []byte) error {
	create := func() error { return g.noteWrite(g.Bucket.Create(ctx, key, data)) }
	// It does no harm if a revocation is written twice, so that is still allowed in a bucket that is unfit.
	if strings.HasPrefix(key, credentials.RevokedPrefix) {
		if err := cmp.Or(g.layers.Checked(), g.layers.otherBuckets()); err != nil {
			return err
		}
		return ignoreVersioning(g.ballast.withRoom(ctx, create))
	}
	if err := g.mayClaim(); err != nil {
		return err
	}
	return g.ballast.withRoom(ctx, create)
}

// ignoreVersioning accepts a write that the bucket stored as a new version.
func ignoreVersioning(err error) error {
	if errors.Is(err, s3.ErrVersioned) {
		return nil
	}
	return err
}

func (g *guard) Replace(ctx context.Context, key string, data []byte, version string) (newVersion string, err error) {
	if err := g.mayClaim(); err != nil {
		return "", err
	}
	err = g.ballast.withRoom(ctx, func() (err error) {
		newVersion, err = g.Bucket.Replace(ctx, key, data, version)
		return g.noteWrite(err)
	})
	return newVersion, err
}

// deletesOf returns the Hedger for batches of about so many keys, because a large batch takes far longer than a small one.
func (g *guard) deletesOf(keys int) *hedge.Hedger {
	return &g.deletes[min(bits.Len(uint(keys))/2, len(g.deletes)-1)]
}

func (g *guard) Delete(ctx context.Context, keys []string) []error {
	if err := g.mayRely(); err != nil {
		errs := make([]error, len(keys))
		for i := range errs {
			errs[i] = err
		}
		return errs
	}
	errs := g.Bucket.Delete(ctx, keys)
	for i, err := range errs {
		_ = g.notice(err)
		if onlyDenial(err) != nil && strings.HasPrefix(keys[i], s3.LayersPrefix) {
			g.doubtedDelete.Store(&keys[i])
		}
	}
	return errs
}

func (g *guard) PresignPut(key string, size int64, sum [32]byte, valid time.Duration) (s3.Transfer, error) {
	if err := g.mayUpload(); err != nil {
		return s3.Transfer{}, err
	}
	g.lastUpload.Store(new(key))
	g.ballast.expect(size)
	return g.Bucket.PresignPut(key, size, sum, valid)
}

func (g *guard) Verify(ctx context.Context, key string, size int64, sum [32]byte) error {
	if err := g.mayRead(key); err != nil {
		return err
	}
	return g.Bucket.Verify(ctx, key, size, sum)
}

func (g *guard) OpenFrom(ctx context.Context, key string, offset int64) (io.ReadCloser, string, error) {
	if err := g.mayRead(key); err != nil {
		return nil, "", err
	}
	body, etag, err := g.Bucket.OpenFrom(ctx, key, offset)
	g.noteUnclear(key, err)
	return body, etag, err
}

// noteUnclear has the monitor find out whether a failed request for a layer is one of many. The
// failure itself does not count, or one bad object would make every node unfit.
func (g *guard) noteUnclear(key string, err error) {
	if err != nil && !isDefinite(err) && strings.HasPrefix(key, s3.LayersPrefix) {
		g.doubtedKey.Store(new(key))
	}
}

func (g *guard) Head(ctx context.Context, key string) (s3.Head, error) {
	if err := g.mayRead(key); err != nil {
		return s3.Head{}, err
	}
	type reply struct {
		head s3.Head
		err  error
	}
	first := hedgeUnlessPaced(ctx, g, &g.heads, func(ctx context.Context) (r reply) {
		r.head, r.err = g.Bucket.Head(ctx, key)
		return r
	})
	g.noteUnclear(key, first.err)
	return first.head, first.err
}

func (g *guard) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	if err := g.mayRead(key); err != nil {
		return nil, err
	}
	return g.Bucket.Open(ctx, key)
}

func (g *guard) List(ctx context.Context, prefix, after string) ([]s3.Object, bool, error) {
	if err := g.mayList(prefix); err != nil {
		return nil, false, err
	}
	return g.Bucket.List(ctx, prefix, after)
}
