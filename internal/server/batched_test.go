package server

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// A gatedBucket has one ownership record. Once it is gated, each request waits for the test to give its outcome.
type gatedBucket struct {
	ownership.Store
	gated    atomic.Bool
	requests chan chan error

	mu     sync.Mutex
	record store.Record
}

func (*gatedBucket) Generation() int                     { return 0 }
func (*gatedBucket) Buckets() int                        { return 1 }
func (*gatedBucket) NoteStale(ids.Shard, []store.Record) {}
func (*gatedBucket) NoteMissing(ids.Shard, bool)         {}

func (*gatedBucket) Founded(context.Context, ids.Shard) (bool, error) { return false, nil }

func (*gatedBucket) ClaimSerials(_ context.Context, _ ids.Shard, lowest uint64) (uint64, error) {
	return lowest, nil
}

func (*gatedBucket) ClaimHolders(_ context.Context, lowest uint32) (uint32, error) {
	return lowest, nil
}

func (b *gatedBucket) ReadRecords(ctx context.Context, shard ids.Shard) ([]store.Record, error) {
	return b.WriteRecords(ctx, shard, nil, nil)
}

func (b *gatedBucket) WriteRecords(ctx context.Context, _ ids.Shard, _ []store.Record, data []byte) ([]store.Record, error) {
	if err := b.pass(ctx); err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if data != nil {
		b.record = store.Record{Data: data}
	}
	return []store.Record{b.record}, nil
}

func (b *gatedBucket) pass(ctx context.Context) error {
	if !b.gated.Load() {
		return nil
	}
	outcome := make(chan error, 1)
	select {
	case b.requests <- outcome:
		return <-outcome
	case <-ctx.Done():
		return ctx.Err()
	}
}

// unbatched answers the releases that have left the batched path.
type unbatched struct{ mux.Services }

func (unbatched) Release(context.Context, *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	return nil, api.Errorf(api.NotFound, "the call was repeated")
}

// A batchedNode has one shard, all of whose answers wait for the bucket.
type batchedNode struct {
	*Router
	admitter *admitter
	bucket   *gatedBucket
	client   *mux.Client
	endEpoch func()
}

func startBatchedNode(t *testing.T) *batchedNode {
	epoch, endEpoch := context.WithCancel(t.Context())
	n := &batchedNode{Router: &Router{}, admitter: newAdmitter(), bucket: &gatedBucket{requests: make(chan chan error)}, endEpoch: endEpoch}
	order, err := arbiter.Begin(epoch, memory.New(), arbiter.Settings{Clock: &clock.System{}, TokenWindow: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	loop := arbiter.NewLoop(order)
	go loop.Run(epoch)
	if err := loop.Do(epoch, arbiter.Grant, func(tx *catalog.Tx) { registry.Join(tx, "secret", 1, time.Now().UnixMilli()) }); err != nil {
		t.Fatal(err)
	}
	owner := ownership.New(ownership.Options{
		Arbiter: loop, Store: n.bucket, Clock: &clock.System{}, Log: slog.New(slog.DiscardHandler), Period: 100 * time.Millisecond, Epoch: "e",
		WaitsForStore: func() bool { return true }, RandomBelow: rand.Uint64N,
		Await: func(_ context.Context, closed <-chan struct{}) error {
			select {
			case <-closed:
				return nil
			case <-epoch.Done():
				return arbiter.ErrEnded
			}
		},
	})
	go task.Run(epoch, owner.Log, owner.Tasks())
	local := &Local{Shard: &shard.Shard{Arbiter: loop, Owner: owner}, Loop: loop, Owner: owner}
	local.Jobs = local.Shard.Jobs()
	for local.AwaitRecord(epoch) != nil {
		time.Sleep(time.Millisecond)
	}
	n.Lead(local)

	handler := mux.NewHandler(unbatched{mux.NewClient("", nil)}, n.admitter.admit)
	handler.Start = n.starter(n.admitter)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	n.client = mux.NewClient(server.URL, server.Client())
	t.Cleanup(n.client.Close)
	for err := <-n.release(t); err != nil; err = <-n.release(t) { // The first may come before the trunk.
		if api.ReasonOf(err) == api.NotFound {
			t.Fatal(err)
		}
	}
	n.bucket.gated.Store(true)
	return n
}

func (n *batchedNode) release(t *testing.T) <-chan error {
	answer := make(chan error, 1)
	go func() {
		_, err := n.client.Release(t.Context(), &api.ReleaseRequest{Hold: ids.Hold{Holder: 1, Serial: 1}.String()})
		answer <- err
	}()
	return answer
}

func TestABatchedAnswerWaitsForTheBucket(t *testing.T) {
	for name, c := range map[string]struct {
		outcome   error
		endsEpoch bool
		want      api.Reason
	}{
		"the bucket answers": {},
		"the bucket fails":   {outcome: errors.New("injected"), want: api.Unavailable},
		"the epoch ends":     {outcome: errors.New("injected"), endsEpoch: true, want: api.NotFound},
	} {
		t.Run(name, func(t *testing.T) {
			n := startBatchedNode(t)
			answer := n.release(t)
			var err error
			for requests, answered := 0, false; !answered; requests++ {
				select {
				case request := <-n.bucket.requests:
					if c.endsEpoch {
						n.endEpoch()
						err, answered = <-answer, true
					}
					request <- c.outcome
				case err = <-answer:
					answered = true
					if requests == 0 {
						t.Fatalf("the answer left before the bucket was asked: %v", err)
					}
				}
			}
			if api.ReasonOf(err) != c.want {
				t.Errorf("the answer is %v, and should be %q", err, c.want)
			}
			if n.inProgress[0][catalogOnly].Load() != 0 || n.admitter.inProgress[catalogOnly].Load() != 0 {
				t.Error("the call still counts as in progress")
			}
		})
	}
}

func TestAReleaseForAnotherIsNotBatched(t *testing.T) {
	n := startBatchedNode(t)
	n.bucket.gated.Store(false)
	_, err := n.client.Release(t.Context(), &api.ReleaseRequest{Hold: ids.Hold{Holder: 1, Serial: 1}.String(), ForAnother: true})
	if api.ReasonOf(err) != api.NotFound {
		t.Errorf("nobody has asked whether the holder lives: %v", err)
	}
}
