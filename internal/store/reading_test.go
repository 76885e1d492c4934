package store

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A rotting bucket keeps an object's ETag when its bytes change.
type rotting struct{ *meagre }

func (r rotting) Head(ctx context.Context, key string) (s3.Head, error) {
	head, err := r.meagre.Head(ctx, key)
	head.ETag = key
	return head, err
}

func (r rotting) OpenFrom(ctx context.Context, key string, offset int64) (io.ReadCloser, string, error) {
	body, _, err := r.meagre.OpenFrom(ctx, key, offset)
	return body, key, err
}

func rottingLayers() (*Layers, *meagre) {
	layers, bucket := meagreLayers()
	layers.guards[0].Bucket = rotting{bucket}
	return layers, bucket
}

// What a caller has read before it gave up says nothing about the layers when another asks, much later.
func TestAnAbandonedReadingHidesNoLaterDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layers, bucket := rottingLayers()
		chain := []schema.Layer{bucket.add(1, 50), bucket.add(2, 150)}
		if _, err := layers.ReadAll(t.Context(), chain); !errors.Is(err, ErrUnfinished) {
			t.Fatalf("the first call got %v", err)
		}
		for _, data := range bucket.objects {
			data[0]++
		}
		time.Sleep(time.Hour)
		for id, intact := range verifyToTheEnd(t, layers, chain...) {
			if intact {
				t.Errorf("the damage in layer %v is not found", id)
			}
		}
	})
}

// While one layer of a call cannot be read, each verdict on another is from a new reading.
func TestAnUnreadableLayerHidesNoDamageInAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layers, bucket := rottingLayers()
		chain := []schema.Layer{bucket.add(1, 50), bucket.add(2, 150)}
		bucket.perRead = 50
		layers.guards[0].Bucket = hanging{rotting{bucket}, layers.repository.PartKey(chain[0].ID, 0), 0}
		if verdicts, err := layers.ReadAll(t.Context(), chain); !verdicts[chain[0].ID] || err == nil {
			t.Fatalf("the first call got %v, %v", verdicts, err)
		}
		bucket.objects[layers.repository.PartKey(chain[0].ID, 0)][0]++
		if verdicts, _ := layers.ReadAll(t.Context(), chain); verdicts[chain[0].ID] {
			t.Fatal("the damage is not found")
		}
	})
}

// A hanging bucket sends one object. For each of the others it waits, and then fails.
type hanging struct {
	rotting
	sends string
	wait  time.Duration
}

func (h hanging) OpenFrom(ctx context.Context, key string, offset int64) (io.ReadCloser, string, error) {
	if key != h.sends {
		time.Sleep(h.wait)
		return nil, "", io.ErrUnexpectedEOF
	}
	return h.rotting.OpenFrom(ctx, key, offset)
}

// A tenant can have a node read any of its chains. However much that is, another's seal need not wait for it.
func TestOneCallLeavesStreamsForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layers, bucket := rottingLayers()
		sealed := bucket.add(1, 50)
		var chain []schema.Layer
		for serial := range uint64(64) {
			chain = append(chain, bucket.add(serial+2, 8<<10))
		}
		layers.guards[0].Bucket = hanging{rotting{bucket}, layers.repository.PartKey(sealed.ID, 0), time.Minute}
		var reader sync.WaitGroup
		defer reader.Wait()
		reader.Go(func() { _, _ = layers.ReadAll(t.Context(), chain) })
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if verdicts, err := layers.Verify(ctx, []schema.Layer{sealed}); !verdicts[sealed.ID] {
			t.Errorf("the seal got %v", err)
		}
	})
}

func TestABatchOfCallsLeavesStreamsForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 32
		layers, bucket := rottingLayers()
		sealed := bucket.add(1, 50)
		var stuck []schema.Layer
		for serial := range uint64(8 * (calls - 1)) {
			stuck = append(stuck, bucket.add(serial+2, 8<<10))
		}
		layers.guards[0].Bucket = hanging{rotting{bucket}, layers.repository.PartKey(sealed.ID, 0), time.Minute}
		batch := AmongCalls(t.Context(), calls)
		var readers sync.WaitGroup
		defer readers.Wait()
		for chain := range slices.Chunk(stuck, 8) {
			readers.Go(func() { _, _ = layers.ReadAll(batch, chain) })
		}
		synctest.Wait()
		for who, ctx := range map[string]context.Context{"another caller": t.Context(), "the batch's last call": batch} {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			if verdicts, err := layers.ReadAll(ctx, []schema.Layer{sealed}); !verdicts[sealed.ID] {
				t.Errorf("%s got %v", who, err)
			}
		}
	})
}

func TestSeveralBatchesThatHangLeaveStreamsForSeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches, calls = 3, 32
		layers, bucket := rottingLayers()
		sealed := bucket.add(1, 50)
		var stuck []schema.Layer
		for serial := range uint64(8 * batches * calls) {
			stuck = append(stuck, bucket.add(serial+2, 8<<10))
		}
		layers.guards[0].Bucket = hanging{rotting{bucket}, layers.repository.PartKey(sealed.ID, 0), time.Minute}
		var readers sync.WaitGroup
		defer readers.Wait()
		for chain := range slices.Chunk(stuck, 8) {
			readers.Go(func() { _, _ = layers.ReadAll(AmongCalls(t.Context(), calls), chain) })
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if verdicts, err := layers.ReadAll(ctx, []schema.Layer{sealed}); !verdicts[sealed.ID] {
			t.Errorf("another caller got %v", err)
		}
	})
}

// A rule leaves a huge layer to its next pass, which may come after other namespaces' long turns.
func TestALongReadingOutlastsALongPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layers, bucket := rottingLayers()
		chain := []schema.Layer{bucket.add(1, 1000)}
		for try := range 10 {
			_, _ = layers.ReadAll(t.Context(), chain)
			time.Sleep(time.Minute)
			if try == 8 {
				time.Sleep(30 * time.Minute)
			}
		}
		if bucket.sent != 1000 || len(layers.readings.byLayer) != 0 {
			t.Errorf("%d of 1000 bytes were read, and %d readings are left", bucket.sent, len(layers.readings.byLayer))
		}
	})
}

// The store fails to send the rest of a layer for a day, while a rule asks every minute. What was read before says nothing by then.
func TestAStuckReadingHidesNoLaterDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layers, bucket := rottingLayers()
		chain := []schema.Layer{bucket.add(1, 150)}
		if _, err := layers.ReadAll(t.Context(), chain); !errors.Is(err, ErrUnfinished) {
			t.Fatalf("the first call got %v", err)
		}
		layers.guards[0].Bucket = hanging{rotting: rotting{bucket}}
		for range 24 * 60 {
			time.Sleep(time.Minute)
			_, _ = layers.ReadAll(t.Context(), chain)
		}
		bucket.objects[layers.repository.PartKey(chain[0].ID, 0)][0]++
		layers.guards[0].Bucket = rotting{bucket}
		if verifyToTheEnd(t, layers, chain...)[chain[0].ID] {
			t.Error("the damage is not found")
		}
	})
}

// A headCounting bucket counts the HEADs that it gets.
type headCounting struct {
	*meagre
	heads atomic.Int32
}

func (b *headCounting) Head(ctx context.Context, key string) (s3.Head, error) {
	b.heads.Add(1)
	return b.meagre.Head(ctx, key)
}

func TestOnlyALayerThatIsNotPlainlyIntactCostsAHead(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"intact":    func(data []byte) []byte { return data },
		"too long":  func(data []byte) []byte { return append(data, 0) },
		"too short": func(data []byte) []byte { return data[:len(data)-1] },
		"changed":   func(data []byte) []byte { return append([]byte{data[0] + 1}, data[1:]...) },
	} {
		layers, objects := meagreLayers()
		bucket := &headCounting{meagre: objects}
		layers.guards[0].Bucket = bucket
		layer := objects.add(1, 50)
		objects.objects[layers.Key(layer.ID)] = change(objects.objects[layers.Key(layer.ID)])
		verdicts, err := layers.ReadAll(t.Context(), []schema.Layer{layer})
		if errors.Is(err, ErrUnfinished) { // This bucket ends a short object as if its connection were cut.
			verdicts, err = layers.ReadAll(t.Context(), []schema.Layer{layer})
		}
		if want := name == "intact"; err != nil || verdicts[layer.ID] != want || (bucket.heads.Load() == 0) != want {
			t.Errorf("%s: the verdicts are %v after %d HEADs: %v", name, verdicts, bucket.heads.Load(), err)
		}
	}
}
