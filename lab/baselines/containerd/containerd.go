// Package containerd times holds on containerd's metadata store while its
// collector runs. A layer is a blob with a label that refers to its parent, a
// published head has the root label, and a hold is a lease on a blob.
//
// It runs in this process, with no network and no replica.
package containerd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/containerd/containerd/v2/core/content"
	"github.com/containerd/containerd/v2/core/leases"
	"github.com/containerd/containerd/v2/core/metadata"
	"github.com/containerd/containerd/v2/core/metadata/boltutil"
	"github.com/containerd/containerd/v2/pkg/namespaces"
	"github.com/containerd/containerd/v2/plugins/content/local"
	"github.com/opencontainers/go-digest"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	bolt "go.etcd.io/bbolt"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/lab/latency"
)

const (
	depth       = 20 // the mean of the standard workload
	collections = 3
	holdEvery   = 5 * time.Millisecond
	// calm is how long holds are timed with no collection.
	calm = time.Second

	rootLabel   = "containerd.io/gc.root"
	parentLabel = "containerd.io/gc.ref.content.0"
)

// A Result is the outcome at one size. Times are in milliseconds.
type Result struct {
	Layers int `json:"layers"`
	// For each collection: how long it kept writers out, and how long it took.
	Locked []int64 `json:"locked_ms"`
	Took   []int64 `json:"collection_ms"`
	// Of the holds that were due during a collection, and of those due before the first.
	P50     float64 `json:"hold_p50_ms"`
	P99     float64 `json:"hold_p99_ms"`
	IdleP50 float64 `json:"idle_p50_ms"`
	IdleP99 float64 `json:"idle_p99_ms"`
}

func (r Result) String() string {
	return fmt.Sprintf("p99 of a hold %.0f ms during collection, %.1f ms idle", r.P99, r.IdleP99)
}

type catalog struct {
	*metadata.DB
	dir   string
	heads []digest.Digest
}

// Measure loads a catalog into an empty directory, and collects one chain at a
// time while holds arrive at a steady rate.
func Measure(ctx context.Context, dir string, layers int) (Result, error) {
	ctx = namespaces.WithNamespace(ctx, "bench")
	file, err := bolt.Open(filepath.Join(dir, "meta.db"), 0o600, &bolt.Options{NoFreelistSync: true}) // as the daemon does
	if err != nil {
		return Result{}, err
	}
	defer file.Close()
	blobs, err := local.NewStore(dir)
	if err != nil {
		return Result{}, err
	}
	c := &catalog{DB: metadata.NewDB(file, blobs, nil), dir: dir}
	if err := c.Init(ctx); err != nil {
		return Result{}, err
	}
	if err := c.load(ctx, max(layers/depth, collections+1)); err != nil {
		return Result{}, fmt.Errorf("loading: %w", err)
	}
	r := Result{Layers: len(c.heads) * depth}
	idle, err := c.holdDuring(ctx, func() error {
		clock.Sleep(ctx, calm)
		return ctx.Err()
	})
	var busy latency.Histogram
	for i := 0; i < collections && err == nil; i++ {
		var during latency.Histogram
		during, err = c.holdDuring(ctx, func() error { return cmp.Or(c.collect(ctx, i, &r), ctx.Err()) })
		busy.Merge(during)
	}
	r.P50 = busy.Millis(0.5)
	r.P99 = busy.Millis(0.99)
	r.IdleP50 = idle.Millis(0.5)
	r.IdleP99 = idle.Millis(0.99)
	return r, err
}

func blob(chain, level int) []byte { return fmt.Appendf(nil, "layer %d of chain %d", level, chain) }

// load puts the blobs in place first, so that the metadata store has only to take note of them.
func (c *catalog) load(ctx context.Context, chains int) error {
	dir := filepath.Join(c.dir, "blobs", "sha256")
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for i := range chains * depth {
		data := blob(i/depth, i%depth)
		if err := cmp.Or(ctx.Err(), os.WriteFile(filepath.Join(dir, digest.FromBytes(data).Encoded()), data, 0o400)); err != nil {
			return err
		}
	}
	const chainsAtOnce = 250
	for len(c.heads) < chains {
		err := c.Update(func(tx *bolt.Tx) (err error) {
			for end := min(chains, len(c.heads)+chainsAtOnce); len(c.heads) < end && err == nil; {
				err = cmp.Or(ctx.Err(), c.addChain(boltutil.WithTransaction(ctx, tx)))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *catalog) addChain(ctx context.Context) error {
	var top digest.Digest
	for level := range depth {
		data := blob(len(c.heads), level)
		labels := map[string]string{}
		if level > 0 {
			labels[parentLabel] = top.String()
		}
		if level == depth-1 {
			labels[rootLabel] = "published"
		}
		top = digest.FromBytes(data)
		w, err := c.ContentStore().Writer(ctx, content.WithRef("load"), content.WithDescriptor(ocispec.Descriptor{Digest: top, Size: int64(len(data))}))
		if err != nil {
			return err
		}
		if err := w.Commit(ctx, int64(len(data)), top, content.WithLabels(labels)); err != nil {
			return err
		}
	}
	c.heads = append(c.heads, top)
	return nil
}

// collect deletes one snapshot, and makes sure that its root's bytes go.
func (c *catalog) collect(ctx context.Context, chain int, r *Result) error {
	if _, err := c.ContentStore().Update(ctx, content.Info{Digest: c.heads[chain]}, "labels."+rootLabel); err != nil {
		return err
	}
	began := time.Now()
	stats, err := c.GarbageCollect(ctx)
	if err != nil {
		return err
	}
	r.Locked = append(r.Locked, stats.Elapsed().Milliseconds())
	r.Took = append(r.Took, time.Since(began).Milliseconds())
	if _, err := os.Stat(filepath.Join(c.dir, "blobs", "sha256", digest.FromBytes(blob(chain, 0)).Encoded())); !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("chain %d was not reclaimed", chain)
	}
	return nil
}

// holdDuring times the holds that fall due while something happens, each from when it was due.
func (c *catalog) holdDuring(ctx context.Context, happen func() error) (latency.Histogram, error) {
	var holds latency.Recorder
	var work errgroup.Group
	over := make(chan struct{})
	work.Go(func() error {
		defer close(over)
		return happen()
	})
	for due := time.Now(); ; due = due.Add(holdEvery) {
		select {
		case <-over:
			err := work.Wait()
			return holds.Times, err
		case <-time.After(time.Until(due)):
		}
		from := due
		work.Go(func() error {
			lease, err := c.hold(ctx, c.heads[collections+rand.IntN(len(c.heads)-collections)])
			if err != nil {
				return err
			}
			holds.Record(from, nil)
			return metadata.NewLeaseManager(c.DB).Delete(ctx, lease)
		})
	}
}

// hold is one transaction. It looks for the blob itself, because containerd
// lets a lease name one that is gone.
func (c *catalog) hold(ctx context.Context, head digest.Digest) (lease leases.Lease, _ error) {
	err := c.Update(func(tx *bolt.Tx) (err error) {
		ctx := boltutil.WithTransaction(ctx, tx)
		manager := metadata.NewLeaseManager(c.DB)
		if _, err := c.ContentStore().Info(ctx, head); err != nil {
			return err
		}
		lease, err = manager.Create(ctx, leases.WithID(fmt.Sprint(rand.Uint64())))
		if err != nil {
			return err
		}
		return manager.AddResource(ctx, lease, leases.Resource{ID: head.String(), Type: "content"})
	})
	return lease, err
}
