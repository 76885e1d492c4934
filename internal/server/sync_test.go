package server

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/tenancy/quota"
)

// A recordBucket has one shard's record, and calls shipping before each write of it.
type recordBucket struct {
	shipping func()

	mu     sync.Mutex
	record store.Record
}

func (*recordBucket) Generation() int                     { return 0 }
func (*recordBucket) Buckets() int                        { return 1 }
func (*recordBucket) NoteStale(ids.Shard, []store.Record) {}
func (*recordBucket) NoteMissing(ids.Shard, bool)         {}

func (*recordBucket) Founded(context.Context, ids.Shard) (bool, error) { return false, nil }

func (*recordBucket) ClaimHolders(_ context.Context, lowest uint32) (uint32, error) {
	return lowest, nil
}

func (*recordBucket) ClaimSerials(_ context.Context, _ ids.Shard, lowest uint64) (uint64, error) {
	return lowest, nil
}

func (b *recordBucket) ReadRecords(context.Context, ids.Shard) ([]store.Record, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return []store.Record{b.record}, nil
}

func (b *recordBucket) WriteRecords(_ context.Context, _ ids.Shard, _ []store.Record, data []byte) ([]store.Record, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.shipping()
	b.record = store.Record{Data: data}
	return []store.Record{b.record}, nil
}

func (b *recordBucket) WriteHead(ctx context.Context, id ids.Shard, read []store.Record, data []byte) ([]store.Record, error) {
	return b.WriteRecords(ctx, id, read, data)
}

// servingShard returns a shard that is its own shard 0, and ships only when an answer waits.
func servingShard(t *testing.T, bucket *recordBucket) (_ *Local, start func()) {
	ctx := t.Context()
	log := slog.New(slog.DiscardHandler)
	order, err := arbiter.Begin(ctx, memory.New(), arbiter.Settings{Clock: &clock.System{}, TokenWindow: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	loop := arbiter.NewLoop(order)
	owner := ownership.New(ownership.Options{
		Arbiter: loop, Store: bucket, Clock: &clock.System{}, Log: log, Period: time.Hour, Epoch: "e",
		RandomBelow: rand.Uint64N, WaitsForStore: func() bool { return false },
		Await: func(ctx context.Context, closed <-chan struct{}) error {
			select {
			case <-closed:
			case <-ctx.Done():
			}
			return ctx.Err()
		},
	})
	s := &shard.Shard{Arbiter: loop, Owner: owner}
	l := &Local{Shard: s, Jobs: s.Jobs(), Owner: owner, Accountant: quota.New(loop, s.Jobs())}
	return l, func() {
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { _ = loop.Run(ctx) })
		running.Go(func() { task.Run(ctx, log, owner.Tasks()) })
		running.Go(func() { l.Accountant.Run(ctx, log) })
		if err := l.Accountant.Sync(ctx); err != nil {
			t.Fatal(err)
		}
	}
}

// A shard that is recovered goes by its copy until shard 0 answers, and shard 0 may be down.
func TestASettingIsAcknowledgedOnlyOnceEachShardsCopyIsShipped(t *testing.T) {
	account := tenants.Namespace("a")
	for name, setting := range map[string]struct {
		set     func(tenants.Tx)
		inForce func(tenants.Tx) bool
	}{
		"trash": {
			func(tx tenants.Tx) { tx.SetLeastTrash("a", 1000) },
			func(tx tenants.Tx) bool { return tx.LeastTrash("a") == 1000 },
		},
		"rule": {
			func(tx tenants.Tx) { tx.SetRule("a", []byte("a rule")) },
			func(tx tenants.Tx) bool { return tx.RuleVersion("a") != 0 },
		},
		"quota": {
			func(tx tenants.Tx) { tx.SetQuota(account, &api.Quota{Bytes: new(int64(1))}) },
			func(tx tenants.Tx) bool { return tx.Admit(tenants.Upload(2), account) != nil },
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := t.Context()
			bucket := &recordBucket{}
			l, start := servingShard(t, bucket)
			shipped := false
			bucket.shipping = func() {
				shipped, _ = arbiter.Decide(ctx, l.Arbiter, arbiter.Grant, func(tx *catalog.Tx) (bool, error) { return setting.inForce(tx.Tenants()), nil })
			}
			start()
			err := l.Arbiter.Do(ctx, arbiter.Grant, func(tx *catalog.Tx) {
				setting.set(tx.Tenants())
				tx.State.Shipping.Policy = tx.Stamp()
			})
			if err == nil {
				_, err = l.SyncUsage(ctx, &api.SyncUsageRequest{})
			}
			bucket.mu.Lock()
			defer bucket.mu.Unlock()
			if err != nil || !shipped {
				t.Errorf("the bucket lacks the shard's copy of the setting (%v)", err)
			}
		})
	}
}
