package retention

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// saves gives a new sandbox some checkpoints, each on top of the one before.
func (c *testCluster) saves(namespace, name string, count int, ttl time.Duration) (all []*api.Snapshot) {
	create := &api.CreateSandboxRequest{Token: c.token(0), Name: namespace + "/" + name}
	box := must(c.PlaceSandbox(c.t.Context(), &api.PlaceSandboxRequest{Request: create, Anchors: 1})).Sandbox.Id
	parent := ""
	for sequence := range count {
		c.pass(time.Second)
		s := must(c.publish(c.nodes[0], parent, 0, &api.PublishRequest{
			Namespace: namespace, BeganUnixMs: c.now, BeganConfirmed: true, TtlMs: ttl.Milliseconds(),
			Checkpoint: &api.SandboxCheckpoint{Sandbox: box, ExpectedSequence: uint64(sequence)},
		}))
		all = append(all, s)
		parent = s.Head
	}
	return all
}

// left returns the indexes of those of some snapshots that are still there.
func (c *testCluster) left(snapshots []*api.Snapshot) (indexes []int) {
	for i, s := range snapshots {
		if _, err := c.nodeOf(s.Id).GetSnapshot(c.t.Context(), &api.GetSnapshotRequest{Snapshot: s.Id}); err == nil {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// A wayToGo deletes the checkpoints that are a day old.
type wayToGo struct {
	ttl time.Duration
	run func(*testCluster) error
}

var byAge = &api.RetentionRule{OlderThanMs: time.Minute.Milliseconds()}

var waysToGo = map[string]wayToGo{
	"Expiry": {time.Minute, func(c *testCluster) error {
		_, err := c.worker(c.nodes[0], DefaultSizes).Expire(c.t.Context(), expiry.Position{})
		return err
	}},
	"Rule": {0, func(c *testCluster) error {
		c.setRule(byAge)
		return c.worker(c.nodes[0], Sizes{Page: 1000, Batch: 1, Memory: 1 << 20}).ApplyRules(c.t.Context())
	}},
	"Prune": {0, func(c *testCluster) error {
		sizes := DefaultSizes
		sizes.AtOnce = 1
		_, err := Prune(c.t.Context(), c, sizes, &api.PruneRequest{Namespace: "default", Rule: byAge}, Scope{Shards: 1, Now: c.now, Until: time.Now().Add(time.Hour)})
		return err
	}},
}

func TestTheLastWholeCheckpointOutlivesUnnoticedDamage(t *testing.T) {
	for name, way := range waysToGo {
		for damaged := 1; damaged < 4; damaged++ {
			c := newTestCluster(t, 1)
			all := c.saves("default", "box", 4, way.ttl)
			bucket := &readStore{damaged: all[damaged].Head}
			c.nodes[0].Store = bucket
			c.pass(day)
			for range 2 {
				must(0, way.run(c))
			}
			if got := c.left(all); !slices.Equal(got, []int{damaged - 1, 3}) {
				t.Errorf("%s: with damage in checkpoint %d, %v are left", name, damaged, got)
			}
			bucket.damaged = ""
			must(0, way.run(c))
			if got := c.left(all); !slices.Equal(got, []int{3}) {
				t.Errorf("%s: after the repair of checkpoint %d, %v are left", name, damaged, got)
			}
		}
	}
}

func TestEachCheckpointIsReadOnceHoweverManyGo(t *testing.T) {
	for name, way := range waysToGo {
		c := newTestCluster(t, 1)
		all := c.saves("default", "box", 12, way.ttl)
		must(c.nodes[0].SetName(t.Context(), &api.SetNameRequest{Token: c.token(0), Name: "app:first", Snapshot: all[0].Id}))
		bucket := &readStore{}
		c.nodes[0].Store = bucket
		c.pass(day)
		for range 3 {
			must(0, way.run(c))
		}
		var want []string
		for _, s := range all[2:] { // Nothing is read for the sake of the one with a name.
			want = append(want, s.Head)
		}
		slices.Sort(want)
		slices.Sort(bucket.read)
		if got := c.left(all); !slices.Equal(got, []int{0, 11}) || !slices.Equal(bucket.read, want) {
			t.Errorf("%s: %v are left, and %v were read; want %v", name, got, bucket.read, want)
		}
	}
}

// A failingStore gives a call no verdict at all if fail returns an error for one of its layers.
type failingStore struct {
	fullStore
	fail func(ctx context.Context, layer string) error
}

func (s failingStore) ReadAll(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	for _, l := range layers {
		if err := s.fail(ctx, l.ID.String()); err != nil {
			return nil, err
		}
	}
	return s.Verify(ctx, layers)
}

func TestCheckpointsGoAlthoughEveryOtherReadFails(t *testing.T) {
	for name, way := range waysToGo {
		c := newTestCluster(t, 1)
		all := c.saves("default", "box", 12, way.ttl)
		fails := false
		c.nodes[0].Store = failingStore{fail: func(context.Context, string) error {
			if fails = !fails; fails {
				return errors.New("the connection was reset")
			}
			return nil
		}}
		c.pass(day)
		if err := way.run(c); err != nil || len(c.left(all)) != 1 {
			t.Errorf("%s: %v are left: %v", name, c.left(all), err)
		}
	}
}

func TestACheckpointGoesAlthoughTheNextTakesSeveralCallsToRead(t *testing.T) {
	for _, name := range []string{"Expiry", "Rule"} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, 1)
			all := c.saves("default", "box", 2, waysToGo[name].ttl)
			c.nodes[0].Store = &readStore{callsPerReading: 10}
			c.pass(day)
			if err := waysToGo[name].run(c); err != nil || len(c.left(all)) != 1 {
				t.Errorf("%s: %v are left: %v", name, c.left(all), err)
			}
		})
	}
}

func TestARuleGoesOnAfterACheckpointThatCannotBeRead(t *testing.T) {
	c := newTestCluster(t, 1)
	all := c.saves("default", "box", 12, 0)
	c.nodes[0].Store = failingStore{fail: func(_ context.Context, layer string) error {
		if layer == all[1].Head {
			return errors.New("internal error")
		}
		return nil
	}}
	c.pass(day)
	if err := waysToGo["Rule"].run(c); err == nil || !slices.Equal(c.left(all), []int{0, 11}) {
		t.Errorf("%v are left: %v", c.left(all), err)
	}
}

// A sharedNode lets several goroutines use a testNode.
type sharedNode struct {
	*testNode
	mu sync.Mutex
}

func (n *sharedNode) Do(ctx context.Context, priority arbiter.Priority, decide func(*catalog.Tx)) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.testNode.Do(ctx, priority, decide)
}

func TestHangingObjectsHoldUpNoOtherExpiries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 1)
		n := c.nodes[0]
		stuck := c.saves("a", "stuck", 50, time.Minute)
		neighbours := c.saves("a", "box", 3, time.Minute)
		strangers := c.saves("b", "box", 3, time.Minute)
		plain := must(c.publish(n, "", 0, &api.PublishRequest{Namespace: "a", TtlMs: time.Minute.Milliseconds()}))
		c.pass(day)
		n.Store = failingStore{fail: func(ctx context.Context, layer string) error {
			if slices.ContainsFunc(stuck, func(s *api.Snapshot) bool { return s.Head == layer }) {
				<-ctx.Done()
			}
			return ctx.Err()
		}}
		n.SideBySide = task.SideBySide
		n.Arbiter = &sharedNode{testNode: n}
		w := c.worker(n, DefaultSizes)
		w.Interval = time.Minute
		w.Log = slog.New(slog.DiscardHandler)
		ctx, cancel := context.WithCancel(t.Context())
		var worker sync.WaitGroup
		worker.Go(func() { w.keepExpiring(ctx) })

		time.Sleep(2 * expireEvery)
		if len(c.left(strangers)) != 1 || len(c.left([]*api.Snapshot{plain})) != 0 {
			t.Error("another tenant's checkpoints, or a plain snapshot, wait for the hanging objects")
		}
		time.Sleep(callTimeout)
		if len(c.left(neighbours)) != 1 || len(c.left(stuck)) != len(stuck) {
			t.Errorf("%v are left of the tenant's other sandbox, and %v of the one that hangs", c.left(neighbours), c.left(stuck))
		}
		cancel()
		worker.Wait()
	})
}
