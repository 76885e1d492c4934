package keyring

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const (
	refreshEvery   = 2 * time.Second
	refreshTimeout = 5 * time.Second
)

// Bucket is the part of store.Layers that keeps the keyring.
type Bucket interface {
	Repository() ids.Repository
	// ReadKeyring returns the object and its version, or fails with s3.ErrMissing.
	ReadKeyring(ctx context.Context) (data []byte, version string, err error)
	// WriteKeyring replaces that version. With no version, it creates the object
	// or fails with s3.ErrExists.
	WriteKeyring(ctx context.Context, data []byte, version string) error
	// CheckNew fails unless the repository has never been used, and can be written to.
	CheckNew(ctx context.Context) error
}

// Options say where a node's keys are.
type Options struct {
	Bucket Bucket
	// MasterFile is the file of master keys. If it is empty, the root keys are stored without
	// protection.
	MasterFile string
	// FoundsOnlyWithMaster refuses to make a repository's first root key if there is no master key.
	FoundsOnlyWithMaster bool
	// CacheFile is where the node keeps its copy of the keyring.
	CacheFile string
	Log       *slog.Logger
}

// A Cache keeps a node's Ring, its copy on disk and the bucket's copy in agreement.
type Cache struct {
	Options
	ring Ring
	// master is the key that the bucket's copy was last known to be wrapped by.
	master Key
	// saved describes what CacheFile has, so that it is written only when that changes.
	saved []string
	// savedText is the file's bytes, by which its loss or damage is noticed.
	savedText []byte
	// behind says that the bucket has root keys which this node cannot open.
	behind atomic.Bool
	// unreadable says that the last read of the bucket's keyring failed.
	unreadable atomic.Bool
}

// ErrMasterFile means that the file of master keys cannot be used.
var ErrMasterFile = errors.New("the master key cannot be read")

// These and ErrConflict are the reasons why a node wraps no key.
var (
	errNotCompared = errors.New("its root keys have not been compared with the bucket's since it started")
	errNotStored   = errors.New("the bucket's keyring lacks its newest root key")
)

// Open loads the root keys from the node's disk or, failing that, from the bucket.
// It makes the first root key only for a repository that has never been used.
// The caller should repeat it after any error that is not Fatal.
func Open(ctx context.Context, o Options) (*Cache, error) {
	masters, err := loadMasters(o.MasterFile)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMasterFile, err)
	}
	c := &Cache{Options: o}
	c.ring.hurry = make(chan struct{})
	text, _ := os.ReadFile(o.CacheFile) // if the copy is missing or damaged, the bucket's is used
	cached, _ := decode(o.Bucket.Repository(), text)
	var copyErr error
	if len(cached.Roots) > 0 {
		// The node's own disk is trusted even if it is from before the cluster had a master key.
		roots, master, err := cached.open(append(slices.Clone(masters), noMaster))
		if err == nil {
			c.ring.set(roots)
			c.master = master
			c.saved = describe(cached)
			c.savedText = text
			if len(roots) > 1 { // a repository has only one first root key, but a later one may have been added twice
				c.ring.doubt.Store(&errNotCompared)
			}
			return c, nil
		}
		if errors.Is(err, errDamaged) {
			cached = document{}
		} else {
			copyErr = err
		}
	}
	err = c.fetch(ctx, masters, cached.Roots)
	if err != nil && copyErr != nil && !Fatal(err) {
		// The error from the node's own copy is quoted but not wrapped, so that it does not count
		// as Fatal. The bucket may yet have a copy that opens.
		return nil, fmt.Errorf("%w; nor does the node's own copy of the root keys open: %v", err, copyErr)
	}
	if err != nil {
		return nil, err
	}
	if err := c.save(masters); err != nil { // the bucket has the keys, and Run tries again
		o.Log.Warn("the node has no copy of the root keys on its disk yet", "error", err)
	}
	return c, nil
}

// ErrMasterNeeded refuses to found a repository whose root key would be in the bucket in the clear. A master key
// that is added later cannot take that back.
var ErrMasterNeeded = errors.New("a new cluster needs a master key, or whoever reads the bucket could read every snapshot; " +
	"make one with tidemark keys add, and set master_key on every node; for a trial with no credentials, set without_master_key = true instead")

// Fatal reports whether an error from Open needs an operator.
func Fatal(err error) bool {
	if errors.Is(err, ErrMasterNeeded) {
		return true
	}
	return errors.Is(err, ErrMasterFile) || errors.Is(err, ErrWrongMaster) || errors.Is(err, ErrConflict)
}

// fetch takes the root keys from the bucket. They must include those that the node
// has on its disk and cannot open, since that copy is about to be overwritten.
func (c *Cache) fetch(ctx context.Context, masters []Key, cached []string) error {
	stored, _, err := read(ctx, c.Bucket)
	if errors.Is(err, s3.ErrMissing) && len(cached) == 0 {
		if err := c.createFirst(ctx, masters[len(masters)-1]); err != nil {
			return err
		}
		stored, _, err = read(ctx, c.Bucket)
	}
	if err != nil {
		return err
	}
	roots, master, err := stored.open(masters)
	if err != nil {
		return err
	}
	if len(cached) > len(stored.Roots) || !agree(cached, stored.Roots) {
		return fmt.Errorf("%w, in %s; give this node the master key that it had before", ErrConflict, c.CacheFile)
	}
	c.ring.set(roots)
	c.master = master
	return nil
}

// createFirst tries to store a first root key. The write is create-only and the caller reads the
// object back, so founders that race, or that got a false 404, all end up with the same key.
func (c *Cache) createFirst(ctx context.Context, master Key) error {
	if err := c.Bucket.CheckNew(ctx); err != nil {
		return fmt.Errorf("the bucket has no keyring, and no new one may be made: %w", err)
	}
	if c.MasterFile == "" && c.FoundsOnlyWithMaster {
		return ErrMasterNeeded
	}
	err := c.Bucket.WriteKeyring(ctx, encode(c.Bucket.Repository(), []Key{newKey()}, master), "")
	if errors.Is(err, s3.ErrExists) {
		return nil
	}
	return err
}

func read(ctx context.Context, bucket Bucket) (d document, version string, err error) {
	text, version, err := bucket.ReadKeyring(ctx)
	if err != nil {
		return document{}, "", err
	}
	d, err = decode(bucket.Repository(), text)
	return d, version, err
}

// Ring returns the root keys, which Run keeps up to date.
func (c *Cache) Ring() *Ring { return &c.ring }

// Behind reports whether other nodes may be using a root key that this one cannot get.
func (c *Cache) Behind() bool { return c.behind.Load() || c.unreadable.Load() && c.ring.awaitsKey() }

// Run reads the master keys and the bucket's keyring again and again until ctx ends, and reports
// what is wrong with them. It never removes a key from the ring.
func (c *Cache) Run(ctx context.Context, problems *health.Registry) {
	const kind = "keyring_mismatch"
	for going := true; going; going = c.rest(ctx) {
		step, cancel := context.WithTimeout(ctx, refreshTimeout)
		err := c.refresh(step)
		cancel()
		switch {
		case err == nil:
			problems.Clear(kind)
		case Fatal(err) || errors.Is(err, errDamaged):
			advice := "This node runs on its own copy of the root keys."
			if c.ring.CheckShared() != nil {
				advice = "This node takes no new encrypted layer, and hands its shards over if it can."
			}
			problems.Set(kind, health.Problem{
				Kind: kind, What: err.Error(),
				Advice: advice + " Keep its directory and every master key, and see docs/how-to/encryption.md.",
			})
		default: // the bucket's and the disk's failures are reported by their own monitors
			c.Log.Debug("the keyring could not be refreshed", "error", err)
		}
	}
}

func (c *Cache) rest(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-c.ring.hurry:
	case <-time.After(refreshEvery):
	}
	return true
}

// refresh repairs the node's copy and then compares it with the bucket's. The repair does not depend
// on the bucket, because the copy matters most when the bucket's is of no use.
func (c *Cache) refresh(ctx context.Context) error {
	repairErr := c.repair()
	return cmp.Or(c.compare(ctx), repairErr)
}

// repair writes the node's copy again if it has been lost or changed.
func (c *Cache) repair() error {
	onDisk, _ := os.ReadFile(c.CacheFile) // a file that cannot be read is replaced
	if c.savedText == nil || bytes.Equal(onDisk, c.savedText) {
		return nil
	}
	return dirs.WriteFile(c.CacheFile, c.savedText)
}

// compare learns new root keys from the bucket, and writes back any that the bucket has lost.
func (c *Cache) compare(ctx context.Context) error {
	mine := c.ring.all()
	number := c.ring.readsBegun.Add(1)
	stored, version, err := read(ctx, c.Bucket)
	c.unreadable.Store(err != nil)
	if errors.Is(err, s3.ErrMissing) {
		c.forgetLostMaster()
		return c.putBack(ctx, "")
	}
	if err != nil {
		return err
	}
	if !agree(stored.Roots, fingerprints(mine)) {
		c.ring.doubt.Store(&ErrConflict)
		c.ring.lastRead.Store(number)
		return ErrConflict
	}
	if len(stored.Roots) <= len(mine) {
		c.ring.lastRead.Store(number)
	}
	if len(stored.Roots) < len(mine) {
		c.ring.doubt.Store(&errNotStored)
	} else {
		c.ring.doubt.Store(nil)
	}
	masters, err := loadMasters(c.MasterFile)
	if err != nil {
		c.behind.Store(len(stored.Roots) > len(mine))
		return fmt.Errorf("%w: %w", ErrMasterFile, err)
	}
	roots, master, err := stored.open(masters)
	c.behind.Store(err != nil && len(stored.Roots) > len(mine))
	if err != nil {
		return err
	}
	if len(roots) < len(mine) {
		// Our master key is no longer in the file. It may be lost, so do not encrypt with it.
		if !slices.Contains(masters, c.master) {
			c.master = master
		}
		return c.putBack(ctx, version)
	}
	c.ring.set(roots)
	c.master = master
	return c.save(masters)
}

// putBack writes this node's root keys over a keyring that is missing or was rolled back.
func (c *Cache) putBack(ctx context.Context, version string) error {
	err := c.Bucket.WriteKeyring(ctx, encode(c.Bucket.Repository(), c.ring.all(), c.master), version)
	if err == nil {
		c.ring.doubt.Store(nil)
		c.Log.Warn("the bucket had lost root keys, and this node has put them back; look for a lifecycle rule that expires objects")
	}
	return err
}

// save writes the node's copy to its disk. It wraps the root keys under every master key in the
// file, so that the node can restart without the bucket at any step of a rotation. The key that the
// bucket's copy uses comes first.
func (c *Cache) save(masters []Key) error {
	others := slices.DeleteFunc(slices.Clone(masters), func(master Key) bool { return master == c.master })
	text := encode(c.Bucket.Repository(), c.ring.all(), append([]Key{c.master}, others...)...)
	d, err := decode(c.Bucket.Repository(), text)
	if err != nil {
		return err
	}
	if slices.Equal(describe(d), c.saved) {
		return nil
	}
	if err := dirs.WriteFile(c.CacheFile, text); err != nil {
		return err
	}
	c.saved = describe(d)
	c.savedText = text
	return nil
}

// describe lists a document's root keys and master keys by their fingerprints.
func describe(d document) []string {
	names := slices.Clone(d.Roots)
	for _, w := range d.Wrapped {
		names = append(names, w.Master)
	}
	return names
}

// forgetLostMaster is for a key that left the file before the keyring had been rotated away from it.
// The node moves to the newest key in the file that also wraps its own copy, if there is one.
func (c *Cache) forgetLostMaster() {
	masters, err := loadMasters(c.MasterFile)
	if err != nil || slices.Contains(masters, c.master) {
		return
	}
	for _, master := range masters {
		if slices.Contains(c.saved, masterName(master)) {
			c.master = master
		}
	}
}
