package shard_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// A crowd is many shards with no bucket. It counts the calls between them.
type crowd struct {
	api.PeerServiceClient
	t      testing.TB
	shards []*shard.Shard
	calls  atomic.Int64
	// intercept, if set, sees each delivery of fences first, and may change or fail it.
	intercept func(context.Context, *api.RefuseHolderRequest) error
}

// inTurn is an arbiter that commits each decision in its caller's goroutine.
type inTurn struct {
	mu sync.Mutex
	*arbiter.Order
}

func (a *inTurn) Do(_ context.Context, _ arbiter.Priority, decide func(*catalog.Tx)) (result error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.Decide(decide, func(err error) { result = err })
	if result == nil {
		group := a.Cut()
		a.Complete(group, group.Wait())
	}
	return result
}

func newCrowd(t testing.TB, shards int) *crowd {
	c := &crowd{t: t}
	for id := range ids.Shard(shards) {
		settings := arbiter.Settings{Shard: id, Clock: &clock.System{}, TokenWindow: time.Hour}
		order := &inTurn{Order: must(arbiter.Begin(t.Context(), memory.New(), settings))}
		must(0, order.Do(t.Context(), arbiter.Grant, func(tx *catalog.Tx) {
			catalogtest.Own(tx)
			registry.Found(tx, "secret", shards)
		}))
		c.shards = append(c.shards, &shard.Shard{ID: id, Arbiter: order, Peers: c, SideBySide: task.SideBySide})
	}
	return c
}

func (c *crowd) RefuseHolder(ctx context.Context, req *api.RefuseHolderRequest) (*api.RefuseHolderResponse, error) {
	c.calls.Add(1)
	if c.intercept != nil {
		if err := c.intercept(ctx, req); err != nil {
			return nil, err
		}
	}
	return c.shards[req.Shard].Fences().RefuseHolder(ctx, req)
}

func (c *crowd) register(hosts int) (holders []string) {
	for i := range hosts {
		req := &api.RegisterHostRequest{Host: fmt.Sprint("host", i), BootId: "boot"}
		holders = append(holders, must(c.shards[0].Jobs().RegisterHost(c.t.Context(), req)).Holder)
	}
	return holders
}

func (c *crowd) fence(ctx context.Context, holders ...string) error {
	_, err := c.shards[0].Fences().FenceHosts(ctx, &api.FenceHostsRequest{Holders: holders}, func([]ids.Holder) error { return nil })
	return shard.Explain(err)
}

func (c *crowd) wantFenced(count int, shards ...*shard.Shard) {
	c.t.Helper()
	for _, s := range shards {
		if got := len(s.Arbiter.Committed().Fenced(0, math.MaxInt)); got != count {
			c.t.Fatalf("shard %d refuses %d holders, want %d", s.ID, got, count)
		}
	}
}

func (c *crowd) wantCalls(count int64) {
	c.t.Helper()
	if got := c.calls.Swap(0); got != count {
		c.t.Errorf("there were %d calls between shards, want %d", got, count)
	}
}

func TestTwoThousandFencesTakeOneCallToEachOf180Shards(t *testing.T) {
	c := newCrowd(t, 180)
	holders := c.register(2001)
	must(0, c.fence(t.Context(), holders[1:]...))
	c.wantFenced(2000, c.shards...)
	c.wantCalls(179)
	must(0, c.fence(t.Context(), holders[1:]...))
	c.wantCalls(0)
}

func TestSeparateFencesShareARoundAndOutliveItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t, 4)
		holders := c.register(100)
		impatient, giveUp := context.WithCancel(t.Context())
		c.intercept = func(ctx context.Context, _ *api.RefuseHolderRequest) error {
			<-impatient.Done()
			return ctx.Err()
		}
		var callers sync.WaitGroup
		callers.Go(func() { _ = c.fence(impatient, holders[0]) })
		synctest.Wait()
		for _, holder := range holders {
			callers.Go(func() { must(0, c.fence(t.Context(), holder)) })
		}
		synctest.Wait()
		giveUp()
		callers.Wait()
		c.wantFenced(100, c.shards...)
		c.wantCalls(2 * 3)
	})
}

func TestAFenceIsNotAnsweredByARoundThatBeganBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t, 2)
		proceed := make(chan struct{})
		c.intercept = func(context.Context, *api.RefuseHolderRequest) error {
			<-proceed
			return nil
		}
		var callers sync.WaitGroup
		for _, holder := range c.register(2) {
			callers.Go(func() { must(0, c.fence(t.Context(), holder)) })
			synctest.Wait()
		}
		close(proceed)
		callers.Wait()
		c.wantFenced(2, c.shards...)
	})
}

func TestAShardThatIsDownDelaysOnlyItsOwnFences(t *testing.T) {
	c := newCrowd(t, 3)
	holders := c.register(4)
	must(0, c.fence(t.Context(), holders[0]))
	c.intercept = func(_ context.Context, req *api.RefuseHolderRequest) error {
		if req.Shard == 1 {
			return api.Errorf(api.Unavailable, "it is down")
		}
		if len(req.More) > 0 {
			t.Errorf("a shard that is up was sent fences again: %v", req)
		}
		return nil
	}
	for _, holder := range holders[1:] {
		if err := c.fence(t.Context(), holder); api.ReasonOf(err) != api.Unavailable {
			t.Fatalf("a fence that a shard lacks was answered with %v", err)
		}
	}
	c.wantFenced(4, c.shards[2])
	must(0, c.fence(t.Context(), holders[0]))

	c.intercept = nil
	must(0, c.fence(t.Context(), holders[1]))
	c.wantFenced(4, c.shards...)
}

func TestAShardThatHasJoinedGetsTheLaterFences(t *testing.T) {
	c := newCrowd(t, 3)
	must(0, c.shards[0].Arbiter.Do(t.Context(), arbiter.Grant, func(tx *catalog.Tx) { tx.State.Shards = 2 }))
	holders := c.register(2)
	must(0, c.fence(t.Context(), holders[0]))
	if copied := must(c.shards[0].Jobs().JoinShard(t.Context(), &api.JoinShardRequest{Shard: 2})).Fenced; len(copied) != 1 {
		t.Errorf("the new shard is to copy %v", copied)
	}
	must(0, c.fence(t.Context(), holders[1]))
	c.wantFenced(1, c.shards[2])
}

func TestABadListFencesNobody(t *testing.T) {
	c := newCrowd(t, 2)
	holders := c.register(600) // more than one decision takes
	forged := ids.SignHolder([]byte("another secret"), 0, 1).String()
	for last, want := range map[string]api.Reason{forged: api.NotFound, "nonsense": api.InvalidArgument} {
		if err := c.fence(t.Context(), append(holders, last)...); api.ReasonOf(err) != want {
			t.Errorf("a list that ends in %s got %v", last, err)
		}
	}
	for _, size := range []int{0, api.MaxFenced + 1} {
		if err := c.fence(t.Context(), slices.Repeat(holders[:1], size)...); api.ReasonOf(err) != api.InvalidArgument {
			t.Errorf("a list of %d got %v", size, err)
		}
	}
	c.wantFenced(0, c.shards...)
}

func TestAShardThatAnswersEarlySendsNoUnshippedFence(t *testing.T) {
	p := newPair(t)
	p.do(0, func(tx *catalog.Tx) { must(tx.Fence(must(ids.ParseHolder(p.holder)), "")) })
	s := p.shards[0]
	others := &listener{}
	s.Peers = others
	s.Owner.Await = func(context.Context, <-chan struct{}) error { return errNoRecord }
	for _, c := range s.Tasks(10) {
		if c.Name == "drive fences" {
			_, _ = c.Step(t.Context())
		}
	}
	if others.heard != 0 {
		t.Errorf("%d messages were sent with no record", others.heard)
	}
}
