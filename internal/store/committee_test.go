package store

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// setZones takes one letter for each node.
func (c *comparingCluster) setZones(letters string) {
	c.zones = map[string]string{}
	for i, name := range c.names {
		c.zones[name] = letters[i : i+1]
	}
}

// countedHeads counts the HEADs of layers, each of which takes a while.
type countedHeads struct {
	*memoryBucket
	takes time.Duration
	heads atomic.Int64
	// stalls has, for some keys, how many more of their HEADs get no reply.
	stalls sync.Map
}

func (b *countedHeads) Head(ctx context.Context, key string) (s3.Head, error) {
	if !strings.HasPrefix(key, s3.LayersPrefix) {
		return b.memoryBucket.Head(ctx, key)
	}
	b.heads.Add(1)
	if left, stalls := b.stalls.Load(key); stalls && left.(*atomic.Int64).Add(-1) >= 0 {
		<-ctx.Done()
	}
	if !clock.Sleep(ctx, b.takes) {
		return s3.Head{}, ctx.Err()
	}
	return b.memoryBucket.Head(ctx, key)
}

func (b *countedHeads) stall(key string, times int64) {
	left := new(atomic.Int64)
	left.Store(times)
	b.stalls.Store(key, left)
}

// startCounted starts every node, and lets each learn how long a HEAD takes.
func (c *comparingCluster) startCounted(takes time.Duration) (nodes []*comparingNode, bucket *countedHeads) {
	bucket = &countedHeads{memoryBucket: c.original, takes: takes}
	for _, name := range c.names {
		nodes = append(nodes, c.start(name, bucket))
	}
	for _, n := range nodes {
		n.sealsIn(c.original)
	}
	time.Sleep(time.Second)
	bucket.heads.Store(0)
	c.questions.Store(0)
	return nodes, bucket
}

// A seal that comes alone also needs a majority, which is 12 witnesses here, or all 23 if those are late.
func TestASealCostsOneCommitteeAndOneMajority(t *testing.T) {
	const seals = 10
	for _, shape := range []struct {
		nodes            int
		store            time.Duration
		heads, questions int64
	}{
		{3, 20 * time.Millisecond, 2, 1},
		{24, 20 * time.Millisecond, 3 + 12, 2 + 12},
		{24, 600 * time.Millisecond, 6 + 23, 5 + 23}, // All are late, so the whole committee is asked, and one more may get another try.
	} {
		onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
			c.names = strings.Split("abcdefghijklmnopqrstuvwx", "")[:shape.nodes]
			c.setZones(strings.Repeat("xyz", 8))
			nodes, bucket := c.startCounted(shape.store)
			for range seals {
				if !nodes[len(nodes)-1].sealsIn(c.original) {
					t.Fatal("the node seals nothing")
				}
			}
			time.Sleep(time.Second)
			if heads, questions := bucket.heads.Load(), c.questions.Load(); heads > seals*shape.heads || questions > seals*shape.questions {
				t.Errorf("%+v: %d seals took %d HEADs and %d questions", shape, seals, heads, questions)
			}
		})
	}
}

func TestSealsShareTheirMajority(t *testing.T) {
	onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
		const seals = 200
		c.names = strings.Split("abcdefghijklmnopqrstuvwx", "")
		nodes, bucket := c.startCounted(20 * time.Millisecond)
		var sealing sync.WaitGroup
		for range seals {
			layer := nodes[0].upload(c.original)
			sealing.Go(func() {
				if verdicts, err := nodes[0].Verify(t.Context(), []schema.Layer{layer}); !verdicts[layer.ID] {
					t.Errorf("a layer is not sealed: %v", err)
				}
			})
		}
		sealing.Wait()
		if heads := bucket.heads.Load(); heads > 3*seals+3*12 {
			t.Errorf("%d seals at once took %d HEADs", seals, heads)
		}
	})
}

// byCommittee has only a committee look for a new object, as for those of a log.
func (n *comparingNode) byCommittee(w *witnesses, bucket *memoryBucket) error {
	return w.confirm(n.t.Context(), Sought{Keys: []string{n.Key(n.upload(bucket).ID)}, Record: inLog})
}

func TestCommittees(t *testing.T) {
	for name, test := range map[string]func(*testing.T, *comparingCluster){
		"NoTwoNodesVouchForEachOther": func(t *testing.T, c *comparingCluster) {
			c.names = strings.Split("abcdefghi", "")
			nodes, addresses := c.startRedirectable()
			addresses[0].target.Store(c.twin)
			addresses[1].target.Store(c.twin)
			for range 100 {
				wantError(t, "confirm", nodes[0].confirmAfresh(c.twin), errUnwitnessed)
				wantError(t, "confirm", nodes[0].byCommittee(newWitnesses(nodes[0].Layers, nodes[0], func() {}), c.twin), errUnwitnessed)
			}
		},
		"AZoneDoesNotVouchForItselfByBeingQuicker": func(t *testing.T, c *comparingCluster) {
			c.names = strings.Split("abcdefghi", "")
			c.setZones("xxxxyyyyy")
			nodes, addresses := c.startRedirectable()
			for i, n := range nodes {
				if c.zones[n.name] == "x" {
					addresses[i].target.Store(c.twin)
				} else {
					n.delay.Store(int64(2 * time.Second))
				}
			}
			wantError(t, "confirm", nodes[0].confirmAfresh(c.twin), errUnwitnessed)
			wantError(t, "confirm", nodes[0].byCommittee(newWitnesses(nodes[0].Layers, nodes[0], func() {}), c.twin), errUnwitnessed)
		},
		"NoMinorityVouchesForItselfByBeingQuicker": func(t *testing.T, c *comparingCluster) {
			c.names = strings.Split("abcdefg", "")
			nodes, addresses := c.startRedirectable()
			for i, n := range nodes {
				if i < 3 {
					addresses[i].target.Store(c.twin)
				} else {
					n.delay.Store(int64(2 * time.Second))
				}
			}
			wantError(t, "confirm", nodes[0].confirmAfresh(c.twin), errUnwitnessed)
		},
		"AfterOneDenialNoMinorityVouchesForItself": func(t *testing.T, c *comparingCluster) {
			c.names = strings.Split("abcdefghi", "")
			nodes, addresses := c.startRedirectable()
			for _, address := range addresses[:4] {
				address.target.Store(c.twin)
				for range 100 {
					if nodes[0].sealsIn(c.twin) || nodes[0].byCommittee(nodes[0].witnesses, c.twin) == nil || !nodes[4].sealsIn(c.original) {
						t.Fatal("layers are not sealed in the bucket that most nodes have, or not only there")
					}
				}
			}
		},
		"IdleNodesWithACopyAreFoundWithinAPeriod": func(t *testing.T, c *comparingCluster) {
			c.names = strings.Split("abcdefghi", "")
			nodes, addresses := c.startRedirectable()
			for _, address := range addresses[:4] {
				address.target.Store(c.twin)
			}
			time.Sleep(recheckEvery + pollEvery)
			if !slices.ContainsFunc(nodes, func(n *comparingNode) bool { return n.otherBuckets() != nil }) {
				t.Error("no node has noticed")
			}
			time.Sleep(3 * (recheckEvery + 4*pollEvery))
			c.wantWriting("efghi")
		},
		"ASlowPeerIsWaitedForOnlyUntilAQuickOneIsKnown": func(t *testing.T, c *comparingCluster) {
			nodes, bucket := c.startCounted(time.Millisecond)
			nodes[1].delay.Store(int64(200 * time.Millisecond))
			began := time.Now()
			for range 100 {
				nodes[0].sealsIn(c.original)
				synctest.Wait() // The next seal would wait for a batch that has not quite ended.
			}
			if waited := time.Since(began) - 100*bucket.takes; waited > 60*time.Millisecond {
				t.Errorf("the seals waited for %v of virtual time", waited)
			}
		},
		"ANodeThatKnowsItsBucketForACopyFindsNothingThere": func(t *testing.T, c *comparingCluster) {
			c.start("b", c.original)
			c.start("c", c.original)
			a := c.start("a", c.twin)
			c.running.Delete("b")
			c.running.Delete("c")
			if a.sealsIn(c.twin) {
				t.Error("a layer is sealed that is only in the copy")
			}
		},
		"AStalledHeadIsSentAgain": func(t *testing.T, c *comparingCluster) {
			nodes, bucket := c.startCounted(time.Millisecond)
			layer := nodes[0].upload(c.original)
			bucket.stall(nodes[0].Key(layer.ID), 2)
			began := time.Now()
			if verdicts, err := nodes[0].Verify(t.Context(), []schema.Layer{layer}); !verdicts[layer.ID] || time.Since(began) > 60*time.Millisecond {
				t.Errorf("the verdicts are %v after %v: %v", verdicts, time.Since(began), err)
			}
		},
		"SealsShareQuestionsButNotFailures": func(t *testing.T, c *comparingCluster) {
			nodes, bucket := c.startCounted(20 * time.Millisecond)
			a := nodes[0]
			var calls sync.WaitGroup
			calls.Go(func() { a.sealsIn(c.original) })
			time.Sleep(time.Millisecond) // The others now come while a batch is running.
			for range 100 {
				calls.Go(func() {
					began := time.Now()
					if !a.sealsIn(c.original) || time.Since(began) > time.Second {
						t.Errorf("a sound layer was refused, or waited for %v", time.Since(began))
					}
				})
			}
			hanging := a.upload(c.original)
			bucket.stall(a.Key(hanging.ID), 1000)
			tooShort := a.upload(c.original)
			tooShort.Spec.Size++
			for _, layer := range []schema.Layer{a.upload(c.twin), tooShort, hanging} {
				calls.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
					defer cancel()
					if verdicts, _ := a.Verify(ctx, []schema.Layer{layer}); verdicts[layer.ID] {
						t.Error("a layer is sealed because others were found")
					}
				})
			}
			calls.Wait()
			if asked := c.questions.Load(); asked > 4 || len(a.witnesses.recentDeniers(c.names)) > 0 {
				t.Errorf("the witnesses got %d questions, or one is blamed for a layer that was never uploaded", asked)
			}
		},
	} {
		t.Run(name, func(t *testing.T) { onComparingCluster(t, test) })
	}
}

// confirmAfresh puts a new layer to witnesses that remember no earlier denial.
func (n *comparingNode) confirmAfresh(bucket *memoryBucket) error {
	return newWitnesses(n.Layers, n, func() {}).confirmFound(n.t.Context(), []string{n.Key(n.upload(bucket).ID)}, "")
}

// A store that is slow for everybody must not get more requests for that.
func TestNoWitnessIsLateWhileTheNodeIsStillLooking(t *testing.T) {
	onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
		c.names = strings.Split("abcdefg", "")
		nodes, bucket := c.startCounted(20 * time.Millisecond)
		bucket.takes = 600 * time.Millisecond
		for range 10 {
			if !nodes[0].sealsIn(c.original) {
				t.Fatal("the node seals nothing")
			}
		}
		if questions := c.questions.Load(); questions > 10*3 {
			t.Errorf("10 seals took %d questions", questions)
		}
	})
}
