package store

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/store/hedge"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A narrowRole is a bucket whose role may have lost one kind of write to some keys.
type narrowRole struct {
	*memoryBucket
	puts, deletes atomic.Pointer[string] // the prefix under which they are denied
}

func denialUnder(prefix *string, key string) error {
	if prefix != nil && strings.HasPrefix(key, *prefix) {
		return minio.ErrorResponse{Code: minio.AccessDenied}
	}
	return nil
}

func (b *narrowRole) Replace(ctx context.Context, key string, data []byte, version string) (string, error) {
	if err := denialUnder(b.puts.Load(), key); err != nil {
		return "", err
	}
	return b.memoryBucket.Replace(ctx, key, data, version)
}

func (b *narrowRole) Delete(ctx context.Context, keys []string) []error {
	if err := denialUnder(b.deletes.Load(), keys[0]); err != nil {
		return slices.Repeat([]error{err}, len(keys))
	}
	return b.memoryBucket.Delete(ctx, keys)
}

// A node whose role cannot store or delete layers must hand its shards over. One bad object must not make it.
func TestARoleThatHasLostOneKindOfWriteMakesItsNodeUnusable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &narrowRole{memoryBucket: newMemoryBucket()}
		n := startNode(t, found(t, b), b)
		key := n.Key(layerOfSize(1).ID)
		afterAWhile := func(usable bool) {
			t.Helper()
			time.Sleep(2 * probeEvery)
			n.wantUsable(usable)
		}

		b.deletes.Store(&key)
		n.buckets[0].Delete(t.Context(), []string{key})
		afterAWhile(true)
		b.deletes.Store(new(s3.LayersPrefix))
		n.buckets[0].Delete(t.Context(), []string{key})
		afterAWhile(false)
		b.deletes.Store(nil)
		afterAWhile(true)

		wantError(t, "an upload that is abandoned", n.allowUpload(1), nil)
		afterAWhile(true)
		b.puts.Store(new(s3.LayersPrefix))
		wantError(t, "an upload that the store denies", n.allowUpload(1), nil)
		afterAWhile(false)
		b.puts.Store(nil)
		afterAWhile(true)
	})
}

// A command has only one run, so it believes no number of 404s about an object that is listed.
func TestAPatientBucketBelievesNo404AboutWhatIsListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newMemoryBucket()
		b.objects["tidemark/owners/10"] = []byte("x")
		patient := Patient([]s3.Bucket{deniesAll{b}})[0]
		for key, missing := range map[string]bool{"tidemark/owners/1": true, "tidemark/owners/10": false} {
			_, _, readErr := patient.Read(t.Context(), key)
			_, openErr := patient.Open(t.Context(), key)
			_, headErr := patient.Head(t.Context(), key)
			for _, err := range []error{readErr, openErr, headErr} {
				if errors.Is(err, s3.ErrMissing) != missing {
					t.Errorf("%s: %v", key, err)
				}
			}
		}
	})
}

type deniesAll struct{ s3.Bucket }

func (deniesAll) Read(context.Context, string) ([]byte, string, error) { return nil, "", s3.ErrMissing }
func (deniesAll) Head(context.Context, string) (s3.Head, error)        { return s3.Head{}, s3.ErrMissing }
func (deniesAll) Open(context.Context, string) (io.ReadCloser, error)  { return nil, s3.ErrMissing }

// The callers of the store recover from a panic, which they can do only in their own goroutine.
func TestAPanicInARequestReachesItsCaller(t *testing.T) {
	for name, call := range map[string]func(){
		"side by side": func() { inParallel(8, func(int) { panic("a bug") }) },
		"hedged":       func() { hedge.Do(t.Context(), &hedge.Hedger{}, func(context.Context) int { panic("a bug") }) },
	} {
		err := func() (err error) {
			defer panics.Recover("the test", &err)
			call()
			return nil
		}()
		if err == nil {
			t.Errorf("the panic of a request %s was lost", name)
		}
	}
}
