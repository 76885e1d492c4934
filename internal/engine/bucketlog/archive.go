// Package bucketlog has the formats of a shard's log in the bucket, and loads rows from them.
// docs/internals/log.md describes them.
//
// The head is the one object that changes. It names the bases, which are copies of the rows, and
// the newest segment, which names the segments before it. It has the entries since that segment itself.
// Those objects are named with their hashes, so a head vouches for all that it leads to.
// A busy shard's latest entries are in increments, which continue the head until it is next written.
package bucketlog

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/ids"
)

// HeadName is the name of the head among a log's objects.
const HeadName = "head"

// ErrNoHead means that the shard has never shipped its log. The bucket has nothing in the head's
// place, or only the ownership record of an earlier version.
var ErrNoHead = errors.New("the bucket has no log of the shard")

// These are the causes of a DamageError.
var (
	ErrMissing   = errors.New("it is missing")
	ErrCorrupt   = errors.New("it is damaged or cut short")
	ErrMisplaced = errors.New("it belongs to another repository, shard or key")
	ErrFormat    = errors.New("its format is from a later version")
	ErrKey       = errors.New("the repository's root keys do not open it")
	// ErrLaterKey comes with ErrKey if the object is under another key than FirstKey.
	ErrLaterKey = errors.New("look for a copy of keyring.json that has its root key")
)

// A DamageError says that an object of the log cannot be used. Any other error says nothing about the log.
type DamageError struct {
	Key   string
	Cause error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("the log's object %s is refused: %v", e.Key, e.Cause)
}

func (e *DamageError) Unwrap() error { return e.Cause }

// A Bucket has the objects of one shard's log. It is safe for concurrent use.
type Bucket interface {
	// ReadHead returns the head and its version, or fails with ErrMissing.
	ReadHead(ctx context.Context) (data []byte, version string, err error)
	// ReplaceHead writes the head if it still has that version. After any error, read it again.
	ReplaceHead(ctx context.Context, data []byte, version string) error
	// Read returns any other object, or fails with ErrMissing.
	Read(ctx context.Context, name string) ([]byte, error)
	// Key returns the key by which an operator finds an object.
	Key(name string) string
}

// FirstKey is the version that every copy of a repository's keyring has.
const FirstKey = 1

// Keys are those with which a log is encrypted. Their versions count from 1.
type Keys interface {
	// Current returns the version for new objects.
	Current() uint32
	// Key returns the key of a version. Its error wraps ErrKey unless a later try may succeed.
	Key(version uint32) ([32]byte, error)
}

// An Archive is one shard's log.
type Archive struct {
	Repository ids.Repository
	Shard      ids.Shard
	Bucket     Bucket
	Increments Increments // if it is nil, the log has none
	Keys       Keys       // if it is nil, nothing is encrypted
}

// A Ref names an object that never changes.
type Ref struct {
	Name   string `json:"name"`
	SHA256 []byte `json:"sha256"`
}

// An Object is ready to be uploaded.
type Object struct {
	Ref
	Data []byte
}

func (a Archive) damage(name string, cause error) error {
	return &DamageError{Key: a.Bucket.Key(name), Cause: cause}
}

func (a Archive) corrupt(name, format string, args ...any) error {
	return a.damage(name, fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...)))
}

func (a Archive) object(name string, contents []byte) (Object, error) {
	data, err := a.seal(name, "", contents)
	return Object{refTo(name, data), data}, err
}

// read returns the contents of an object.
func (a Archive) read(ctx context.Context, ref Ref) ([]byte, error) {
	// Opening it comes first, because that tells the cause more exactly than the hash does.
	found, contents, err := a.readByName(ctx, ref.Name)
	if err == nil && string(found.SHA256) != string(ref.SHA256) {
		return nil, a.corrupt(ref.Name, "the log names it with another hash")
	}
	return contents, err
}

func (a Archive) readStored(ctx context.Context, name string) ([]byte, error) {
	data, err := a.Bucket.Read(ctx, name)
	if errors.Is(err, ErrMissing) {
		err = a.damage(name, ErrMissing)
	}
	return data, err
}

func (a Archive) readByName(ctx context.Context, name string) (_ Ref, contents []byte, _ error) {
	data, err := a.readStored(ctx, name)
	if err != nil {
		return Ref{}, nil, err
	}
	_, contents, err = a.open(name, data)
	return refTo(name, data), contents, err
}

func refTo(name string, data []byte) Ref {
	sum := sha256.Sum256(data)
	return Ref{name, sum[:]}
}
