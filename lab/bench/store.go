package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/lab/bench/memstore"
)

// hasMemoryStores reports whether the run starts memory stores.
func (o Options) hasMemoryStores() bool { return o.ClusterFile == "" && !o.DiskStore }

func (o Options) storeSettings() memstore.Settings {
	return memstore.Settings{Delay: o.StoreDelay, Like: o.StoreLike}
}

// StoreTrip returns the typical time that the stores add to a write.
func (o Options) StoreTrip() time.Duration { return o.storeSettings().WriteTime() }

// chooseStores decides which sort of store the cluster in Local.Dir will start.
func (t *target) chooseStores() error {
	dir := t.Local.Dir
	isInMemory := memstore.IsChosen(dir)
	wasMade := isInMemory || local.Exists(dir)
	if wasMade && isInMemory == t.DiskStore {
		return fmt.Errorf("the cluster in %s was made with --disk-store=%t; say so too, or choose another directory", dir, !isInMemory)
	}
	if t.DiskStore {
		return nil
	}
	return memstore.Choose(dir, t.storeSettings())
}

// enlargeBucket gives the stores an object for each synthetic row.
func (t *target) enlargeBucket(ctx context.Context, f *forest.Forest) error {
	buckets, err := s3.OpenAll(t.stores)
	if err != nil {
		return err
	}
	return memstore.AddFiller(ctx, buckets, memstore.Filler{Repository: t.repository, Batches: f.Batches, BatchSize: forest.BatchLayers})
}
