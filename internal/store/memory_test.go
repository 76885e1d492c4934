package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/store/s3"
)

var errDown = errors.New("connection refused")

// A memoryBucket can have each fault that the monitor looks for. It needs no
// network, so its tests run in virtual time.
type memoryBucket struct {
	s3.Bucket // the calls that no test here makes

	mu      sync.Mutex
	objects map[string][]byte
	writes  int
	reads   int

	down, readOnly, versioned              bool
	ignoresCreateOnly, ignoresIfMatch      bool
	refusesIfMatch, hidesVersioningSetting bool
	false404s                              int
	offset                                 time.Duration
	quota                                  int // as Ceph has it; 0 is none
	// greedy is uploads in flight, which take all room as soon as there is any.
	greedy bool
}

func newMemoryBucket() *memoryBucket { return &memoryBucket{objects: map[string][]byte{}} }

// with lets a test change the bucket, or look at it.
func (b *memoryBucket) with(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

func (b *memoryBucket) used() (total int) {
	for _, data := range b.objects {
		total += len(data)
	}
	return total
}

// fill takes all the room that is left.
func (b *memoryBucket) fill() {
	const key = "layers/filler"
	b.objects[key] = make([]byte, len(b.objects[key])+max(0, b.quota-b.used()))
}

func versionOf(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func (b *memoryBucket) put(key string, data []byte, condition func() error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.writes++
	if b.down || b.readOnly {
		return errDown
	}
	if b.quota > 0 && b.used()+len(data) > b.quota {
		return s3.ErrFull
	}
	if err := condition(); err != nil {
		return err
	}
	b.objects[key] = data
	if b.versioned {
		return s3.ErrVersioned
	}
	return nil
}

func (b *memoryBucket) Create(_ context.Context, key string, data []byte) error {
	return b.put(key, data, func() error {
		if b.objects[key] != nil && !b.ignoresCreateOnly {
			return s3.ErrExists
		}
		return nil
	})
}

func (b *memoryBucket) Replace(_ context.Context, key string, data []byte, version string) (string, error) {
	return versionOf(data), b.put(key, data, func() error {
		if b.refusesIfMatch || versionOf(b.objects[key]) != version && !b.ignoresIfMatch {
			return s3.ErrStale
		}
		return nil
	})
}

func (b *memoryBucket) Read(_ context.Context, key string) ([]byte, string, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reads++
	switch {
	case b.down:
		return nil, "", errDown
	case b.false404s > 0 && key == markerKey:
		b.false404s--
		return nil, "", s3.ErrMissing
	case b.objects[key] == nil:
		return nil, "", s3.ErrMissing
	}
	return b.objects[key], versionOf(b.objects[key]), nil
}

func (b *memoryBucket) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	data, _, err := b.Read(ctx, key)
	return io.NopCloser(bytes.NewReader(data)), err
}

func (b *memoryBucket) Head(ctx context.Context, key string) (s3.Head, error) {
	data, _, err := b.Read(ctx, key)
	return s3.Head{Size: int64(len(data)), SHA256: sha256.Sum256(data), HasChecksum: true}, err
}

func (b *memoryBucket) Delete(_ context.Context, keys []string) []error {
	b.mu.Lock()
	defer b.mu.Unlock()
	errs := make([]error, len(keys))
	for i, key := range keys {
		if b.down {
			errs[i] = errDown
			continue
		}
		delete(b.objects, key)
		if b.versioned {
			errs[i] = s3.ErrVersioned
		}
	}
	if b.greedy {
		b.fill()
	}
	return errs
}

func (b *memoryBucket) List(_ context.Context, prefix, after string) (objects []s3.Object, more bool, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.writes++ // it has the same price
	if b.down {
		return nil, false, errDown
	}
	for _, key := range slices.Sorted(maps.Keys(b.objects)) {
		if strings.HasPrefix(key, prefix) && key > after {
			objects = append(objects, s3.Object{Key: key, Size: int64(len(b.objects[key])), Written: time.Now().UnixMilli()})
		}
	}
	return objects, false, nil
}

func (b *memoryBucket) CheckVersioning(context.Context) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reads++
	if b.versioned && !b.hidesVersioningSetting {
		return s3.ErrVersioned
	}
	return nil
}

func (b *memoryBucket) ClockOffset() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.offset
}

func (b *memoryBucket) PresignPut(string, int64, [32]byte, time.Duration) (s3.Transfer, error) {
	return s3.Transfer{}, nil
}

func (b *memoryBucket) Session() s3.Session { return s3.Session{Left: s3.TransferLife} }

func (b *memoryBucket) PresignGet(string, time.Duration) (s3.Transfer, error) {
	return s3.Transfer{}, nil
}

func wantError(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}
