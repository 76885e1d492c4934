package store

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const testBallast = 16 << 10

var founders = []string{"http://founder"}

// A testNode is a Layers with its monitor.
type testNode struct {
	*Layers
	t      *testing.T
	health health.Registry
	ended  chan error
	stop   context.CancelFunc
}

// found makes a repository, which has an ownership record in each bucket.
func found(t *testing.T, buckets ...s3.Bucket) ids.Repository {
	t.Helper()
	l, err := Claim(t.Context(), buckets, founders, 0)
	if err != nil {
		t.Fatal(err)
	}
	wantError(t, "check", l.Check(t.Context()), nil)
	wantError(t, "write the first record", (&testNode{Layers: l, t: t}).advance(), nil)
	return l.Repository()
}

func startNode(t *testing.T, repository ids.Repository, buckets ...s3.Bucket) *testNode {
	return startNodeWith(t, MonitorOptions{}, repository, buckets...)
}

func startNodeWith(t *testing.T, o MonitorOptions, repository ids.Repository, buckets ...s3.Bucket) *testNode {
	ctx, stop := context.WithCancel(t.Context())
	n := &testNode{Layers: NewLayers(repository, buckets), t: t, ended: make(chan error, 1), stop: stop}
	o.Health = &n.health
	o.Log = slog.New(slog.DiscardHandler)
	o.BallastSize = testBallast
	go func() { n.ended <- n.Monitor(ctx, o) }()
	time.Sleep(time.Second)
	return n
}

// onOneBucket runs a test in virtual time, with a node that has just started.
func onOneBucket(t *testing.T, test func(*testing.T, *memoryBucket, *testNode)) {
	synctest.Test(t, func(t *testing.T) {
		b := newMemoryBucket()
		test(t, b, startNode(t, found(t, b), b))
	})
}

// advance writes the next ownership record, as a shard's leader does.
func (n *testNode) advance() error {
	read, err := n.ReadRecords(n.t.Context(), 0)
	if err != nil {
		return err
	}
	_, err = n.WriteRecords(n.t.Context(), 0, read, []byte(rand.Text()))
	return err
}

func (n *testNode) claimSerials() error {
	_, err := n.ClaimSerials(n.t.Context(), 0, 0)
	return err
}

func layerOfSize(size int64) schema.Layer {
	return schema.Layer{ID: ids.Layer{Serial: 1}, Spec: schema.Spec{Size: size, SHA256: sha256.Sum256(make([]byte, size))}}
}

func (n *testNode) allowUpload(size int64) error {
	layer := layerOfSize(size)
	_, err := n.PresignPut(layer, [][32]byte{layer.Spec.SHA256})
	return err
}

func (n *testNode) deleteFrom(bucket int) error {
	return n.buckets[bucket].Delete(n.t.Context(), []string{"layers/filler"})[0]
}

// wantProblems also checks that the monitor still runs.
func (n *testNode) wantProblems(kinds ...string) {
	n.t.Helper()
	var got []string
	for _, p := range n.health.Problems() {
		got = append(got, p.Kind)
	}
	if strings.Join(got, " ") != strings.Join(kinds, " ") {
		n.t.Errorf("the problems are %v, want %v", n.health.Problems(), kinds)
	}
	if len(n.ended) > 0 {
		n.t.Fatalf("the monitor has stopped the node: %v", <-n.ended)
	}
}

func (n *testNode) wantUsable(want bool) {
	n.t.Helper()
	if err := n.Unusable(); (err == nil) != want {
		n.t.Errorf("Unusable says %v", err)
	}
}

func (n *testNode) wantWorking() {
	n.t.Helper()
	n.wantProblems()
	n.wantUsable(true)
	wantError(n.t, "using the bucket", errors.Join(n.advance(), n.claimSerials(), n.allowUpload(0), n.deleteFrom(0)), nil)
}

// wantShut checks that all is refused that needs the right bucket, and that no refusal decides anything.
func (n *testNode) wantShut() {
	n.t.Helper()
	n.wantRefusals(map[string]error{"a record": n.advance(), "a claim": n.claimSerials()})
	n.wantNoLayerTouched()
}

func (n *testNode) wantRefusals(errs map[string]error) {
	n.t.Helper()
	for what, err := range errs {
		if err == nil || errors.Is(err, s3.ErrMissing) || errors.Is(err, s3.ErrExists) {
			n.t.Errorf("%s: got %v, want a refusal that decides nothing", what, err)
		}
	}
}

func (n *testNode) wantNoLayerTouched() {
	n.t.Helper()
	ctx := n.t.Context()
	layer := layerOfSize(1)
	errs := map[string]error{
		"an upload": n.allowUpload(1), "a deletion": n.deleteFrom(len(n.buckets) - 1),
		"a revocation": n.Credentials().Revoke(ctx, "x", "y"),
	}
	_, errs["a verification"] = n.Verify(ctx, []schema.Layer{layer})
	_, errs["a look"] = n.Present(ctx, []schema.Layer{layer})
	_, _, errs["a listing"] = n.List(ctx, layer.ID, len(n.buckets)-1)
	n.wantRefusals(errs)
	_, err := n.PresignGet(layer)
	wantError(n.t, "a download URL", err, nil)
}

func TestNothingIsTrustedUntilAllBucketsAreChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newMemoryBucket()
		second := newMemoryBucket()
		repository := found(t, first, second)
		first.readOnly = true
		n := startNode(t, repository, first, second)
		n.wantShut()
		n.wantUsable(true)
		_, err := n.ReadRecords(t.Context(), 0)
		wantError(t, "reading the records", err, nil)

		time.Sleep(time.Minute)
		n.wantShut()
		n.wantUsable(false)
		n.wantProblems("bucket_unchecked")
		first.with(func() { first.readOnly = false })
		time.Sleep(time.Second)
		n.wantWorking()
	})
}

func TestAStoreThatMishandlesAConditionIsRefused(t *testing.T) {
	for name, flaw := range map[string]func(*memoryBucket) *bool{
		"ignores If-None-Match":  func(b *memoryBucket) *bool { return &b.ignoresCreateOnly },
		"ignores If-Match":       func(b *memoryBucket) *bool { return &b.ignoresIfMatch },
		"refuses the right ETag": func(b *memoryBucket) *bool { return &b.refusesIfMatch },
	} {
		t.Run(name, func(t *testing.T) {
			onOneBucket(t, func(t *testing.T, b *memoryBucket, running *testNode) {
				unused := newMemoryBucket()
				*flaw(unused) = true
				_, err := Claim(t.Context(), []s3.Bucket{unused}, founders, 0)
				wantError(t, "founding", err, s3.ErrUnfit)
				if len(unused.objects) > 0 {
					t.Errorf("a refused founding left %d objects", len(unused.objects))
				}

				b.with(func() { *flaw(b) = true })
				started := startNode(t, running.Repository(), b)
				started.wantShut()
				time.Sleep(2 * probeEvery)
				for _, n := range []*testNode{running, started} {
					n.wantProblems("bucket_ignores_conditions")
					if n.advance() == nil || n.claimSerials() == nil || n.deleteFrom(0) == nil {
						t.Error("a node still relies on the bucket")
					}
				}
				b.with(func() { *flaw(b) = false })
				time.Sleep(faultGrace)
				running.wantWorking()
				started.wantWorking()
			})
		})
	}
}

func TestVersioningIsNoticedFromTheFirstReply(t *testing.T) {
	onOneBucket(t, func(t *testing.T, b *memoryBucket, n *testNode) {
		b.with(func() {
			b.versioned = true
			b.hidesVersioningSetting = true
		})
		wantError(t, "a claim", n.claimSerials(), s3.ErrVersioned)
		b.with(func() { b.objects["layers/filler"] = []byte("x") })
		time.Sleep(faultGrace)
		n.wantProblems("bucket_versioned")
		if n.deleteFrom(0) == nil {
			t.Error("a deletion counts")
		}
		b.with(func() {
			if b.objects["layers/filler"] == nil {
				t.Error("a deletion was sent, which only hides the object")
			}
		})
		wantError(t, "what needs no condition", errors.Join(n.allowUpload(0), n.Credentials().Revoke(t.Context(), "x", "y")), nil)
		b.with(func() { b.versioned = false })
		time.Sleep(faultGrace)
		n.wantWorking()
	})
}

func TestAStaleOrMissingRecordMakesANodeUnusable(t *testing.T) {
	onOneBucket(t, func(t *testing.T, _ *memoryBucket, n *testNode) {
		read, err := n.ReadRecords(t.Context(), 0)
		wantError(t, "read", err, nil)
		synctest.Wait() // The monitor now looks again only if time passes.
		n.NoteStale(0, read)
		n.wantUsable(false)
		n.NoteStale(0, nil)
		n.wantUsable(true)
		n.NoteMissing(0, true)
		n.wantUsable(false)
	})
}

func TestASilentStoreAndAWrongClockMakeANodeUnusable(t *testing.T) {
	onOneBucket(t, func(t *testing.T, b *memoryBucket, n *testNode) {
		b.with(func() { b.down = true })
		time.Sleep(faultGrace - time.Second)
		n.wantUsable(true)
		time.Sleep(faultGrace)
		n.wantUsable(false)
		n.wantProblems("store_unreachable")
		b.with(func() { b.down = false })
		time.Sleep(time.Second)
		n.wantWorking()

		for offset, usable := range map[time.Duration]bool{3 * time.Minute: true, -3 * time.Minute: true, time.Hour: false, -time.Hour: false} {
			b.with(func() { b.offset = offset })
			time.Sleep(faultGrace)
			n.wantProblems("store_clock_skew")
			n.wantUsable(usable)
		}
	})
}

func TestFalse404sStopNoNode(t *testing.T) {
	onOneBucket(t, func(t *testing.T, b *memoryBucket, running *testNode) {
		b.with(func() { b.false404s = 3 })
		for range 100 {
			running.wantWorking()
			time.Sleep(100 * time.Millisecond)
		}
		running.stop()
		b.with(func() { b.false404s = 100 })
		started := startNode(t, running.Repository(), b)
		time.Sleep(10 * time.Minute)
		started.wantWorking()
	})
}

func TestAMissingMarkerIsReportedAndCanBePutBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newMemoryBucket()
		second := newMemoryBucket()
		repository := found(t, first, second)
		running := startNode(t, repository, first, second)
		layer := ids.Layer{Serial: 1}
		home := []*memoryBucket{first, second}[layer.Bucket(2)]
		home.with(func() { home.objects[repository.Key(layer)] = []byte("x") })
		first.with(func() { delete(first.objects, markerKey) })
		second.with(func() { delete(second.objects, markerKey) })

		started := startNode(t, repository, first, second)
		time.Sleep(time.Minute)
		running.wantProblems("bucket_marker_missing", "bucket_marker_missing")
		wantError(t, "on the node that was running", running.advance(), nil)
		started.wantProblems("bucket_marker_missing", "bucket_marker_missing")
		started.wantNoLayerTouched()
		wantError(t, "a record and a claim, which pins need after a cold start", errors.Join(started.advance(), started.claimSerials()), nil)
		if _, err := Claim(t.Context(), []s3.Bucket{first, second}, founders, 0); err == nil || errors.Is(err, ErrForeign) {
			t.Errorf("a node with an empty directory got %v, and should wait", err)
		}

		for what, buckets := range map[string][]s3.Bucket{"another order": {second, first}, "an empty bucket": {first, newMemoryBucket()}} {
			_, err := RestoreMarkers(t.Context(), buckets, founders)
			wantError(t, "restoring with "+what, err, ErrForeign)
		}
		if restored, err := RestoreMarkers(t.Context(), []s3.Bucket{first, second}, founders); restored != 2 || err != nil {
			t.Fatalf("restored %d markers: %v", restored, err)
		}
		time.Sleep(faultGrace)
		running.wantWorking()
		started.wantWorking()
	})
}

func TestTheWrongBucket(t *testing.T) {
	onOneBucket(t, func(t *testing.T, b *memoryBucket, running *testNode) {
		another := newMemoryBucket()
		found(t, another)
		for what, wrong := range map[string]s3.Bucket{"an empty bucket": newMemoryBucket(), "another repository's": another} {
			n := startNode(t, running.Repository(), wrong)
			n.wantShut()
			wantError(t, "starting on "+what, <-n.ended, ErrForeign)
		}
		b.with(func() { b.objects = another.objects })
		time.Sleep(faultGrace)
		running.wantProblems("bucket_foreign")
		running.wantShut()
	})
}

func TestAKnownBucketThatSeemsEmptyDoesNotStopANode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newMemoryBucket()
		repository := found(t, b)
		truth := b.objects
		b.objects = newMemoryBucket().objects
		n := startNodeWith(t, MonitorOptions{CheckedBefore: true}, repository, b)
		time.Sleep(time.Minute)
		n.wantProblems("bucket_marker_missing")
		n.wantShut()
		b.with(func() { b.objects = truth })
		time.Sleep(time.Minute)
		n.wantWorking()
	})
}

// The numbers are those of the request bill in docs/how-to/stores.md.
func TestWhatAnIdleNodeAsksOfABucket(t *testing.T) {
	onOneBucket(t, func(t *testing.T, b *memoryBucket, _ *testNode) {
		b.with(func() {
			b.reads = 0
			b.writes = 0
		})
		time.Sleep(time.Hour)
		b.with(func() {
			if b.reads > 62*60 || b.writes > 7*60 {
				t.Errorf("in an hour it made %d reads, and %d writes and listings", b.reads, b.writes)
			}
		})
	})
}
