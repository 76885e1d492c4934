package bench

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

// Several machines can load the synthetic rows together, each for some of the shards. They talk through the
// repository: the first part publishes the forest as it is planned, and each other part one with the IDs that it got.

const (
	partsNamespace  = "bench-parts"
	batchesPerShard = 6
)

// awaitClaim keeps the later parts waiting until the first has claimed the cluster. Otherwise each could take another for a stranger.
func (t *target) awaitClaim(ctx context.Context) error {
	for t.Part > 1 {
		for _, err := range t.client.Holders(ctx, "") {
			return err
		}
		if !clock.Sleep(ctx, time.Second) {
			return errors.New("the cluster is unused; run part 1 of tidemark-lab bench load")
		}
	}
	return nil
}

// loadAllFiller is the first part's work. It returns once f has the IDs of all batches.
func (t *target) loadAllFiller(ctx context.Context, f *forest.Forest) error {
	if t.Parts > 1 {
		if err := t.writePart(ctx, f); err != nil {
			return err
		}
	}
	if err := t.loadFiller(ctx, f); err != nil {
		return err
	}
	for part := 2; part <= t.Parts; part++ {
		theirs, err := t.awaitPart(ctx, part)
		if err != nil {
			return err
		}
		if theirs.Seed != f.Seed {
			return errors.New("an earlier load was cut short; use a fresh cluster")
		}
		for i, first := range theirs.Batches {
			if first.Serial != 0 {
				f.Batches[i] = first
			}
		}
	}
	return nil
}

// helpToLoad is the work of each later part.
func (t *target) helpToLoad(ctx context.Context) error {
	f, err := t.awaitPart(ctx, 1)
	if err != nil {
		return err
	}
	if err := t.loadFiller(ctx, f); err != nil {
		return err
	}
	return t.writePart(ctx, f)
}

func (t *target) writePart(ctx context.Context, f *forest.Forest) error {
	return t.writeForest(ctx, f, partsNamespace, map[string]string{"part": strconv.Itoa(t.Part)})
}

func (t *target) awaitPart(ctx context.Context, part int) (*forest.Forest, error) {
	for {
		for snapshot, err := range t.client.Snapshots(ctx, partsNamespace) {
			if err != nil {
				return nil, err
			}
			if snapshot.Labels["part"] == strconv.Itoa(part) {
				return t.readForest(ctx, snapshot.Id)
			}
		}
		if !clock.Sleep(ctx, time.Second) {
			return nil, fmt.Errorf("waiting for part %d: %w", part, ctx.Err())
		}
	}
}

// loadFiller loads the batches of this part's shards. Each shard goes at its own pace.
func (t *target) loadFiller(ctx context.Context, f *forest.Forest) error {
	const sayEvery = 1000 // batches
	ofShard := map[int][]int{}
	total := 0
	for i := range f.Batches {
		if shard := forest.ShardOfBatch(i, t.shards); shard%t.Parts == t.Part-1 {
			ofShard[shard] = append(ofShard[shard], i)
			total++
		}
	}
	var done atomic.Int64
	shards, ctx := errgroup.WithContext(ctx)
	for _, batches := range ofShard {
		shards.Go(func() error {
			return worker.Each(ctx, len(batches), batchesPerShard, func(ctx context.Context, i int) error {
				err := t.loadBatch(ctx, f, batches[i])
				if n := done.Add(1); n%sayEvery == 0 {
					t.say("%d%% of the filler is in", 100*int(n)/total)
				}
				return err
			})
		})
	}
	return shards.Wait()
}

func (t *target) loadBatch(ctx context.Context, f *forest.Forest, i int) error {
	request := f.Batch(i, t.shards)
	request.Token = ids.NewToken().String()
	answer, err := t.client.Raw().LoadFiller(ctx, request)
	if err != nil {
		return fmt.Errorf("loading filler, which needs testing.filler on the nodes: %w", err)
	}
	f.Batches[i] = ids.Layer{Shard: ids.Shard(request.Shard), Serial: answer.FirstSerial}
	return nil
}
