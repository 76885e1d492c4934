// Package logtest has a bucket, keys and rows in memory, for the tests of code that uses a shard's log.
package logtest

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

// ErrStale is the error of a ReplaceHead whose condition has failed.
var ErrStale = errors.New("the head has another version")

// A Bucket is a bucketlog.Bucket. The zero value is empty.
type Bucket struct {
	mu      sync.Mutex
	objects map[string][]byte
}

// Set stores an object whatever was there, or deletes it if data is nil.
func (b *Bucket) Set(name string, data []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.set(name, data)
}

func (b *Bucket) set(name string, data []byte) {
	if b.objects == nil {
		b.objects = map[string][]byte{}
	}
	b.objects[name] = data
	if data == nil {
		delete(b.objects, name)
	}
}

// Names returns the names of all objects, in order.
func (b *Bucket) Names() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Sorted(maps.Keys(b.objects))
}

// Read implements bucketlog.Bucket.
func (b *Bucket) Read(_ context.Context, name string) ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	data, found := b.objects[name]
	if !found {
		return nil, bucketlog.ErrMissing
	}
	return slices.Clone(data), nil
}

func versionOf(data []byte) string {
	if data == nil {
		return ""
	}
	return fmt.Sprintf("%x", sha256.Sum256(data))
}

// ReadHead implements bucketlog.Bucket.
func (b *Bucket) ReadHead(ctx context.Context) ([]byte, string, error) {
	data, err := b.Read(ctx, bucketlog.HeadName)
	return data, versionOf(data), err
}

// ReplaceHead implements bucketlog.Bucket. With no version it creates the head.
func (b *Bucket) ReplaceHead(_ context.Context, data []byte, version string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if version != versionOf(b.objects[bucketlog.HeadName]) {
		return ErrStale
	}
	b.set(bucketlog.HeadName, data)
	return nil
}

// Key implements bucketlog.Bucket.
func (b *Bucket) Key(name string) string { return "log/" + name }

// Keys are bucketlog.Keys that derive from some text.
type Keys string

// Current implements bucketlog.Keys.
func (Keys) Current() uint32 { return 1 }

// Key implements bucketlog.Keys.
func (k Keys) Key(version uint32) ([32]byte, error) {
	return sha256.Sum256(fmt.Append(nil, k, version)), nil
}

// Rows are a shard's rows.
type Rows map[string]string

// Apply is a bucketlog.Apply.
func (r Rows) Apply(batch *engine.Batch) error {
	return batch.Each(func(op engine.Op, key, value []byte) error {
		r[string(key)] = string(value)
		if op == engine.Delete {
			delete(r, string(key))
		}
		return nil
	})
}
