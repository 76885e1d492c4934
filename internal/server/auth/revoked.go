package auth

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/dirs"
)

const (
	refreshEvery   = 2 * time.Second
	refreshTimeout = 5 * time.Second
)

// Bucket is where revocations and the records of API keys are kept. They are not in the catalog, so that
// restoring an old catalog cannot undo one.
type Bucket interface {
	Revoke(ctx context.Context, credential, by string) error
	Revoked(ctx context.Context) ([]string, error)

	RecordAPIKey(ctx context.Context, id string, record []byte) error
	APIKeys(ctx context.Context) ([]string, error)
	ReadAPIKey(ctx context.Context, id string) ([]byte, error)
}

// revocations is a node's copy of the bucket's list. It only grows. It is kept
// on disk too, so that a node can restart while the store is down.
type revocations struct {
	bucket Bucket
	path   string
	set    atomic.Pointer[map[string]bool]
	known  atomic.Bool // the bucket has been asked, and either it or the file has answered

	mu     sync.Mutex
	onDisk bool // the file has all of set
	usable bool // set includes a complete listing, from the bucket or the file

	streams sync.Map // io.Closer → the ID of its credential
}

func openRevocations(bucket Bucket, dir string) *revocations {
	r := &revocations{bucket: bucket, path: filepath.Join(dir, "revoked")}
	set := map[string]bool{}
	text, _ := os.ReadFile(r.path) // without the file, clients wait until the bucket answers
	if lines := strings.Fields(string(text)); len(lines) > 0 && string(text) == fileOf(lines[1:]) {
		r.onDisk = true
		r.usable = true
		for _, id := range lines[1:] {
			set[id] = true
		}
	}
	r.set.Store(&set)
	return r
}

func fileOf(credentials []string) string {
	text := strings.Join(credentials, "\n")
	return fmt.Sprintf("%08x\n%s", crc32.ChecksumIEEE([]byte(text)), text)
}

func (r *revocations) has(id string) (revoked, known bool) {
	known = r.known.Load() // read this first, because it is written last
	return (*r.set.Load())[id], known
}

// contains reports whether a credential is revoked. Unlike has, it assumes that the list is known,
// which is true for any call that has passed authenticate.
func (r *revocations) contains(id string) bool { return (*r.set.Load())[id] }

// closeWith closes a stream if its credential is revoked later.
func (r *revocations) closeWith(id string, stream io.Closer) (stop func()) {
	r.streams.Store(stream, id)
	return func() { r.streams.Delete(stream) }
}

func (r *revocations) list() []string { return slices.Sorted(maps.Keys(*r.set.Load())) }

func (r *revocations) add(ctx context.Context, id, by string) error {
	if err := r.bucket.Revoke(ctx, id, by); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.merge([]string{id})
}

func (r *revocations) refresh(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	listed, err := r.bucket.Revoked(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.usable = true
		err = r.merge(listed)
	}
	r.known.Store(r.usable)
	return refreshEvery, err
}

func (r *revocations) merge(credentials []string) error {
	set := maps.Clone(*r.set.Load())
	for _, id := range credentials {
		r.onDisk = r.onDisk && set[id]
		set[id] = true
	}
	r.set.Store(&set)
	for stream, id := range r.streams.Range {
		if set[id.(string)] {
			stream.(io.Closer).Close()
		}
	}
	if r.onDisk || !r.usable {
		return nil
	}
	err := dirs.WriteFile(r.path, []byte(fileOf(r.list())))
	r.onDisk = err == nil
	return err
}
