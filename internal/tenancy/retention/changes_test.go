package retention

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/shard"
)

func (c *testCluster) CountAnchors(ctx context.Context, req *api.CountAnchorsRequest) (*api.CountShardsResponse, error) {
	return c.nodes[0].CountAnchors(ctx, req)
}

func (c *testCluster) PlaceSandbox(ctx context.Context, req *api.PlaceSandboxRequest) (*api.SandboxResponse, error) {
	return c.nodes[req.Shard].PlaceSandbox(ctx, req)
}

// A testSandbox has a writer that never closes it.
type testSandbox struct {
	c    *testCluster
	next *api.SandboxCheckpoint
	head string
}

func (c *testCluster) newSandbox(shard int) *testSandbox {
	create := &api.CreateSandboxRequest{Token: c.token(0), Name: fmt.Sprint("default/box", c.tokens)}
	placed := &api.PlaceSandboxRequest{Shard: uint32(shard), Request: create, Anchors: must(c.CountAnchors(c.t.Context(), nil)).Shards}
	box := must(c.PlaceSandbox(c.t.Context(), placed)).Sandbox
	return &testSandbox{c: c, next: &api.SandboxCheckpoint{Sandbox: box.Id, StayOpen: true}}
}

func (b *testSandbox) save(labels map[string]string) *api.Snapshot {
	b.c.pass(time.Millisecond)
	n := b.c.nodeOf(b.next.Sandbox)
	req := &api.PublishRequest{Checkpoint: b.next, Labels: labels, Uploaded: true}
	must(0, b.c.upload(n, b.head, 0, req))
	reply := must(n.Publish(b.c.t.Context(), req))
	generation := max(b.next.Generation, reply.Opened.GetGeneration())
	b.next = &api.SandboxCheckpoint{Sandbox: b.next.Sandbox, Generation: generation, ExpectedSequence: reply.Snapshot.Sequence}
	b.head = reply.Snapshot.Head
	return reply.Snapshot
}

// A countingCluster counts the snapshots that are listed. If it is old, it ignores choices, as the last release does.
type countingCluster struct {
	*testCluster
	old    bool
	listed int
}

func (c *countingCluster) ListShardSnapshots(ctx context.Context, req *api.ListShardSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	if c.old {
		req.Among = nil
	}
	page, err := c.testCluster.ListShardSnapshots(ctx, req)
	c.listed += len(page.GetSnapshots())
	return page, err
}

// watcher returns a function that has each worker make a pass. Only the first, and one that a change calls for, is a full one.
func (c *countingCluster) watcher(sizes Sizes) func() error {
	var workers []*Worker
	for _, n := range c.nodes {
		w := c.worker(n, sizes)
		w.Cluster, w.restPerSnapshot = c, longestRest
		workers = append(workers, w)
	}
	return func() (err error) {
		for _, w := range workers {
			err = errors.Join(err, w.ApplyRules(c.t.Context()))
		}
		return err
	}
}

// A history does the same to any cluster, given the same seed.
type history struct {
	countingCluster
	random    *rand.Rand
	sandboxes []*testSandbox
	published []*api.Snapshot
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{countingCluster: countingCluster{testCluster: newTestCluster(t, 3), old: seed%7 == 0}, random: rand.New(rand.NewPCG(seed, 2))}
	for i := range 4 {
		h.sandboxes = append(h.sandboxes, h.newSandbox(i%3))
	}
	rule := &api.RetentionRule{KeepLast: h.random.Int32N(4), OlderThanMs: h.random.Int64N(3) * 120_000}
	switch {
	case rule.KeepLast == 0:
		rule.OlderThanMs += 60_000
	case seed%3 > 0:
		rule.PerLabel = "box"
		rule.AbandonedAfterMs = h.random.Int64N(3) * 100_000
	}
	if seed%5 == 0 {
		rule.Labels = map[string]string{"kind": "0"}
	}
	h.setRule(rule)
	return h
}

func (h *history) act() {
	labels := map[string]string{"box": fmt.Sprint(h.random.IntN(4)), "kind": fmt.Sprint(h.random.IntN(4) / 3)}
	roll := h.random.IntN(10)
	switch {
	case roll < 4:
		h.published = append(h.published, h.sandboxes[roll].save(labels))
	case roll < 8:
		publish := h.publish
		if roll == 7 { // Nothing displaces it, so it becomes an abandoned branch.
			publish = h.publishAndHold
		}
		h.pass(10 * time.Second)
		h.published = append(h.published, must(publish(h.nodes[h.random.IntN(3)], "", 0, &api.PublishRequest{Labels: labels})))
	default:
		h.pass(time.Duration(h.random.IntN(120)) * time.Second)
	}
}

// left returns the numbers of the publishes whose snapshots are there. Their IDs depend on the order of deletions.
func (h *history) left() (numbers []int) {
	live := h.live()
	for i, s := range h.published {
		if _, found := live[s.Id]; found {
			numbers = append(numbers, i)
		}
	}
	return numbers
}

// Two clusters have the same history. After each round they have the same snapshots.
func TestPassesOverChangesDeleteWhatFullPassesDo(t *testing.T) {
	var deleted, listedByFull, listedByChanges int
	for seed := range *seeds / 2 {
		full, changes := newHistory(t, seed), newHistory(t, seed)
		random := rand.New(rand.NewPCG(seed, 3))
		apply := changes.watcher(Sizes{Page: 1 + random.IntN(5), Batch: 1 + random.IntN(3), Pages: random.IntN(4), Memory: 1 << 20})
		for round := range 30 {
			for range 2 {
				full.act()
				changes.act()
			}
			must(0, Apply(t.Context(), full, DefaultSizes, "default", full.now))
			want := full.left()
			if round%3 == 2 {
				changes.around = func(_ *testNode, _ string, call func() error) error {
					if random.IntN(6) == 0 {
						return errDown
					}
					return call()
				}
				_ = apply() // faults make it fail
				changes.around = nil
			}
			must(0, apply())
			if got := changes.left(); !slices.Equal(got, want) {
				t.Errorf("seed %d, round %d: the publishes %v are left, and full passes leave %v", seed, round, got, want)
				break
			}
		}
		deleted += len(full.published) - len(full.left())
		listedByFull += full.listed
		listedByChanges += changes.listed
	}
	t.Logf("%d were deleted; full passes listed %d, and the others %d", deleted, listedByFull, listedByChanges)
	if deleted == 0 {
		t.Error("nothing was deleted")
	}
}

// crowd gives each of 50 sandboxes, and each of 50 values of a label, two snapshots.
func (c *testCluster) crowd() (sandboxes []*testSandbox) {
	for i := range 50 {
		sandboxes = append(sandboxes, c.newSandbox(i%len(c.nodes)))
		for range 2 {
			sandboxes[i].save(map[string]string{"box": "all"})
			c.pushWith(map[string]string{"box": fmt.Sprint(i)})
		}
	}
	return sandboxes
}

func TestAPassListsOnlyWhatHasChanged(t *testing.T) {
	c := &countingCluster{testCluster: newTestCluster(t, 3)}
	sandboxes := c.crowd()
	c.setRule(&api.RetentionRule{KeepLast: 2, PerLabel: "box"})
	var workers []*Worker
	for _, n := range c.nodes {
		workers = append(workers, c.worker(n, DefaultSizes))
		workers[n.ID].Cluster = c
	}
	wantListed := func(when string, want int) {
		t.Helper()
		c.listed = 0
		for _, w := range workers {
			must(0, w.ApplyRules(t.Context()))
		}
		if c.listed != want || len(c.live()) != 200 {
			t.Fatalf("%s, a pass has listed %d snapshots and left %d; want %d and 200", when, c.listed, len(c.live()), want)
		}
	}
	wantListed("at first", 100) // no checkpoints, since no sandbox has too many
	wantListed("with no change", 0)
	sandboxes[7].save(map[string]string{"box": "all"})
	wantListed("after a checkpoint", 3)
	must(c.publish(c.nodes[1], "", 0, &api.PublishRequest{BeganUnixMs: c.now, BeganConfirmed: true, Labels: map[string]string{"box": "7"}}))
	wantListed("after a push", 1+3)
	wantListed("with no further change", 0)
	c.pass(200 * usualRest * time.Millisecond)
	wantListed("when a full pass is due", 100)
}

func TestARuleByAgeListsOnlyTheOldest(t *testing.T) {
	c := &countingCluster{testCluster: newTestCluster(t, 1)}
	for range 100 {
		c.push()
	}
	c.setRule(&api.RetentionRule{OlderThanMs: 200_000})
	apply := c.watcher(Sizes{Page: 1000, Batch: 4, Memory: 1 << 20})
	must(0, apply())
	c.pass(120 * time.Second)
	c.listed = 0
	must(0, apply())
	if deleted := 100 - len(c.live()); deleted < 10 || c.listed > deleted+4 {
		t.Errorf("%d were listed, to delete %d", c.listed, deleted)
	}
}

// A layer is read in each round that keeps its snapshot in place of another.
func TestARuleReadsALayerNoMoreOftenThanItKeepsSnapshots(t *testing.T) {
	const kept = 10
	c := newTestCluster(t, 1)
	bucket := &readStore{}
	c.nodes[0].Store = bucket
	box := c.newSandbox(0)
	c.setRule(&api.RetentionRule{KeepLast: kept})
	for range 4 * kept {
		box.save(nil)
		c.retain(DefaultSizes)
		c.retain(DefaultSizes) // Nothing is due, so this reads nothing.
	}
	times := map[string]int{}
	for _, layer := range bucket.read {
		times[layer]++
	}
	if most := slices.Max(slices.Collect(maps.Values(times))); most != kept || len(c.live()) != kept {
		t.Errorf("a layer was read %d times, and %d snapshots are left", most, len(c.live()))
	}
}

func TestDamageAfterAReadingNeverCostsTheLastGoodSnapshot(t *testing.T) {
	c := newTestCluster(t, 1)
	bucket := &readStore{}
	c.nodes[0].Store = bucket
	box := c.newSandbox(0)
	c.setRule(&api.RetentionRule{KeepLast: 3})
	box.save(nil)
	box.save(nil)
	good, later := box.save(nil), box.save(nil)
	c.retain(DefaultSizes)
	if !slices.Contains(bucket.read, later.Head) {
		t.Fatal("the layer has not been read")
	}
	bucket.damaged = later.Head
	for range 6 {
		box.save(nil)
		_ = c.worker(c.nodes[0], DefaultSizes).ApplyRules(t.Context()) // it reports the damage
	}
	if _, kept := c.live()[good.Id]; !kept {
		t.Error("the last snapshot before the damage was deleted")
	}
}

// With or without the run, Prune gives the same pages. With it, it lists the namespace once.
func TestPruneListsTheNamespaceOnceForAllPages(t *testing.T) {
	for _, dryRun := range []bool{true, false} {
		var outcomes [2][]string
		var listed [2]int
		for i, runs := range []*Runs{nil, {}} {
			c := &countingCluster{testCluster: newTestCluster(t, 3)}
			c.crowd()
			scope := c.scope()
			scope.Runs = runs
			req := &api.PruneRequest{Rule: &api.RetentionRule{KeepLast: 1, PerLabel: "box"}, DryRun: dryRun}
			for more := true; more; more = req.PageToken != "" {
				page := must(Prune(t.Context(), c, pruneSizes, req, scope))
				for _, pruned := range page.Snapshots {
					outcomes[i] = append(outcomes[i], pruned.Outcome+" "+pruned.Snapshot.Id)
				}
				req.PageToken = page.NextPageToken
			}
			listed[i] = c.listed
		}
		if !slices.Equal(outcomes[0], outcomes[1]) || len(outcomes[0]) != 100 {
			t.Errorf("the outcomes are %v without the run, and %v with it", outcomes[0], outcomes[1])
		}
		if listed[1] > 200+3*100 { // Each that is due is looked up, and then listed with its group.
			t.Errorf("%d snapshots were listed with the run, and %d without it", listed[1], listed[0])
		}
	}
}

// The run only says where to look. A whole page of it is no longer due, and the pages after that still are.
func TestPruneJudgesARememberedSnapshotAgain(t *testing.T) {
	c := newTestCluster(t, 1)
	var older, newer []*api.Snapshot
	for i := range 9 {
		labels := map[string]string{"box": fmt.Sprint(i)}
		older = append(older, c.pushWith(labels))
		newer = append(newer, c.pushWith(labels))
	}
	scope := c.scope()
	scope.Runs = &Runs{}
	req := &api.PruneRequest{Rule: &api.RetentionRule{KeepLast: 1, PerLabel: "box"}}
	req.PageToken = must(Prune(t.Context(), c, pruneSizes, req, scope)).NextPageToken
	for _, s := range newer[3:6] {
		c.remove(s)
	}
	for req.PageToken != "" {
		req.PageToken = must(Prune(t.Context(), c, pruneSizes, req, scope)).NextPageToken
	}
	c.wantLeft(slices.Concat(newer[:3], older[3:6], newer[6:])...)
}

// An interruptedStore lets a test act while the next publish is being checked.
type interruptedStore struct {
	shard.Store
	meanwhile func()
}

func (s *interruptedStore) Verify(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	if act := s.meanwhile; act != nil {
		s.meanwhile = nil
		act()
	}
	return s.Store.Verify(ctx, layers)
}

func TestAPassFindsACheckpointThatAppearsAfterOneWithALaterID(t *testing.T) {
	c := &countingCluster{testCluster: newTestCluster(t, 1)}
	slow, quick := c.newSandbox(0), c.newSandbox(0)
	slow.save(nil)
	c.setRule(&api.RetentionRule{KeepLast: 1})
	apply := c.watcher(DefaultSizes)
	must(0, apply())

	var overtaking *api.Snapshot
	n := c.nodes[0]
	n.StoreIsDistant = func() bool { return true }
	n.Store = &interruptedStore{n.Store, func() {
		overtaking = quick.save(nil)
		must(0, apply())
	}}
	if last := slow.save(nil); last.Id > overtaking.Id {
		t.Fatalf("%s had no intent", last.Id)
	}
	c.pass(time.Minute)
	must(0, apply())
	if left := len(c.live()); left != 2 {
		t.Errorf("two sandboxes have %d checkpoints", left)
	}
}
