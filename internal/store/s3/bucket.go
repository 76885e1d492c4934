// Package s3 talks to S3-compatible buckets.
package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

// These errors are definite answers about an object. Any other error says nothing about it.
var (
	ErrMissing  = errors.New("no such object")
	ErrExists   = errors.New("the object already exists")
	ErrMismatch = errors.New("the object does not have the declared size and checksum")
)

// These errors describe a problem with the bucket. None of them says what became of an object.
var (
	ErrFull   = errors.New("the bucket is full")
	ErrRegion = errors.New("wrong region")
	// ErrUnfit means that the bucket lacks a behaviour on which Tidemark's safety depends.
	ErrUnfit = errors.New("the bucket is unfit")
	// ErrVersioned is also what a write or deletion returns if its reply shows
	// versioning. Such a deletion frees nothing, and Ceph ignores such a write's condition.
	ErrVersioned = fmt.Errorf("%w: it has versioning, and so keeps what is deleted", ErrUnfit)
)

// All of a repository's keys begin with one of these, after the store's own prefix.
const (
	LayersPrefix = "layers/"
	OwnPrefix    = "tidemark/"
)

// TransferLife is how long a presigned URL works, unless the session that signed it ends sooner.
const TransferLife = time.Hour

// ClockLimit is how wrong a clock may be. Stores refuse a signature whose time is off by 15 minutes.
const ClockLimit = 14 * time.Minute

// An Object is an entry of a listing.
type Object struct {
	Key     string
	Size    int64
	Written int64 // Unix milliseconds, by the store's clock
}

// A Head is what a store says about an object without reading its bytes.
type Head struct {
	Size int64
	ETag string
	// Written is in Unix milliseconds, by the store's clock. It is 0 if the store does not say.
	Written int64
	// SHA256 is the object's checksum if HasChecksum is set. Not every store checks and keeps one.
	SHA256      [32]byte
	HasChecksum bool
}

// A Transfer is a request that needs no credentials.
type Transfer struct {
	URL     string
	Headers map[string]string
}

// A Bucket is the part of S3 that Tidemark uses. It is safe for concurrent
// use. A call makes one attempt, and the caller decides whether to repeat it.
type Bucket interface {
	// Create stores a small object, unless it exists (ErrExists).
	Create(ctx context.Context, key string, data []byte) error

	// Open reads an object (or fails with ErrMissing).
	Open(ctx context.Context, key string) (io.ReadCloser, error)

	// OpenFrom reads an object from an offset below its size, and returns its ETag.
	OpenFrom(ctx context.Context, key string, offset int64) (body io.ReadCloser, etag string, err error)

	// Head describes an object (or fails with ErrMissing).
	Head(ctx context.Context, key string) (Head, error)

	// Read returns a small object and its version (or fails with ErrMissing).
	// The data of an empty object is not nil.
	Read(ctx context.Context, key string) (data []byte, version string, err error)

	// Replace overwrites a small object if it still has the version that Read returned. After any
	// error the write may or may not have taken effect, so read again. A version may be a hash of
	// the bytes, so never write the same bytes twice. It returns the new version, or "" if the store
	// does not say.
	Replace(ctx context.Context, key string, data []byte, version string) (newVersion string, err error)

	// Verify returns nil if the object is durably there with this size and
	// checksum, and ErrMissing or ErrMismatch if it is certainly not.
	Verify(ctx context.Context, key string, size int64, sha256 [32]byte) error

	// Delete removes up to 1,000 objects. It returns an error for each key,
	// nil only where the store said that this very key is gone.
	Delete(ctx context.Context, keys []string) []error

	// CheckVersioning returns ErrVersioned if the bucket keeps what is deleted.
	CheckVersioning(ctx context.Context) error

	// ClockOffset returns how far the system's clock is ahead of the store's, going by
	// the last reply, to within about a second. It does not use the network.
	ClockOffset() time.Duration
	// ClockLag returns how much later the store's clock may be than ClockOffset says.
	ClockLag() time.Duration

	// Session says how long the bucket's credentials last. It uses the network only
	// if they have never been fetched.
	Session() Session

	// List returns the next keys under a prefix after a key, in order.
	List(ctx context.Context, prefix, after string) (objects []Object, more bool, err error)

	// PresignPut allows one create-only upload of exactly these bytes. Neither it nor PresignGet
	// uses the network.
	PresignPut(key string, size int64, sha256 [32]byte, valid time.Duration) (Transfer, error)
	PresignGet(key string, valid time.Duration) (Transfer, error)
}
