package store

import (
	"context"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/store/probe"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// busily makes the node's next seals go to a chair, as if it had just made very many.
func (n *comparingNode) busily() *comparingNode {
	n.witnesses.mu.Lock()
	defer n.witnesses.mu.Unlock()
	n.witnesses.directPaidAt = time.Now().Add(time.Hour)
	return n
}

// A distantBucket takes one round trip for each request that a seal makes, and counts those.
type distantBucket struct {
	*memoryBucket
	requests, beacons atomic.Int64
}

const roundTrip = 20 * time.Millisecond

func (b *distantBucket) travel(ctx context.Context, key string) {
	if strings.HasPrefix(key, s3.LayersPrefix) || strings.HasPrefix(key, probe.Prefix) {
		b.requests.Add(1)
		clock.Sleep(ctx, roundTrip)
	}
}

func (b *distantBucket) Head(ctx context.Context, key string) (s3.Head, error) {
	b.travel(ctx, key)
	return b.memoryBucket.Head(ctx, key)
}

func (b *distantBucket) Create(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, probe.Prefix) {
		b.beacons.Add(1)
	}
	b.travel(ctx, key)
	return b.memoryBucket.Create(ctx, key, data)
}

// The times are virtual, and count round trips.
func TestBusyNodesShareOneChairsBeacons(t *testing.T) {
	for _, size := range []int{7, 15, 24} {
		onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
			const seals = 1500
			c.names = strings.Split("abcdefghijklmnopqrstuvwx", "")[:size]
			bucket := &distantBucket{memoryBucket: c.original}
			var nodes []*comparingNode
			for _, name := range c.names {
				nodes = append(nodes, c.start(name, bucket))
			}
			bucket.requests.Store(0)
			var sealing sync.WaitGroup
			for i := range seals {
				sealing.Go(func() {
					began := time.Now()
					if !nodes[i%size].busily().sealsIn(c.original) || time.Since(began) > 7*roundTrip/2 {
						t.Errorf("on %d nodes, a seal was refused, or took %v", size, time.Since(began))
					}
				})
				time.Sleep(time.Second / 3000)
			}
			sealing.Wait()
			if requests := bucket.requests.Load(); requests > 41*seals/10 {
				t.Errorf("on %d nodes, %d seals took %d requests", size, seals, requests)
			}
		})
	}
}

// startOnBuckets starts thirty nodes, which have two chairs. Each has an address of its own for the last bucket.
func (c *comparingCluster) startOnBuckets(buckets []*distantBucket) (nodes []*comparingNode, addresses []redirected) {
	c.names = strings.Split("abcdefghijklmnopqrstuvwxyz1234", "")
	last := buckets[3].memoryBucket
	c.repository = found(c.t, buckets[0], buckets[1], buckets[2], last)
	c.twin.objects = maps.Clone(last.objects)
	for _, name := range c.names {
		address := newRedirected(last)
		nodes = append(nodes, c.join(name, startNode(c.t, c.repository, buckets[0], buckets[1], buckets[2], address), false))
		addresses = append(addresses, address)
	}
	time.Sleep(pollEvery / 7)
	return nodes, addresses
}

func TestChairsDivideTheBuckets(t *testing.T) {
	onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
		var buckets []*distantBucket
		for range 4 {
			buckets = append(buckets, &distantBucket{memoryBucket: newMemoryBucket()})
		}
		nodes, addresses := c.startOnBuckets(buckets)
		upload := func(bucket *memoryBucket, index int) schema.Layer {
			for {
				if layer := nodes[0].upload(bucket); layer.ID.Bucket(4) == index {
					return layer
				}
			}
		}
		buckets[2].beacons.Store(0)
		sound := []schema.Layer{upload(buckets[0].memoryBucket, 0), upload(buckets[1].memoryBucket, 1)}
		if verdicts, err := nodes[0].busily().Verify(t.Context(), sound); !verdicts[sound[0].ID] || !verdicts[sound[1].ID] {
			t.Fatalf("the verdicts are %v: %v", verdicts, err)
		}
		if first, second := nodes[25].chaired.Load(), nodes[24].chaired.Load(); first != 1 || second != 1 || buckets[2].beacons.Load() > 0 {
			t.Errorf("the chairs looked for %d and %d objects, and a bucket with none got %d beacons", first, second, buckets[2].beacons.Load())
		}

		nodes[24].delay.Store(int64(witnessLate))
		verdicts := make(chan catalog.Verdicts, 3)
		seal := func(layers ...schema.Layer) {
			nodes[0].busily().VerifySoon(nil, layers, func(_ *batch.Batch, v catalog.Verdicts) { verdicts <- v })
		}
		unstored := upload(c.twin, 0)
		seal(sound[1], sound[0])
		seal(sound[1], unstored)
		seal(sound[0])
		if first := <-verdicts; len(first) != 1 {
			t.Errorf("a seal has waited for a chair that has none of its layers; the first verdicts are %v", first)
		}
		if second, third := <-verdicts, <-verdicts; len(second)+len(third) != 2 {
			t.Errorf("the seals of two chairs have the verdicts %v and %v", second, third)
		}

		for i, n := range nodes {
			if i < 13 || n.name == "y" {
				addresses[i].target.Store(c.twin)
			} else {
				n.delayForLayers.Store(int64(2 * time.Second))
			}
		}
		nodes[24].delay.Store(int64(time.Second)) // The other chair agrees first.
		nodes[0].busily().wantUnsealedBeside(upload(c.twin, 3), upload(buckets[0].memoryBucket, 0))
		time.Sleep(compareTimeout)
	})
}

// More beacons would make every chair later still, so a cluster that once fell behind would never catch up.
func TestTroubledChairsDoNotMultiplyTheBeacons(t *testing.T) {
	for name, trouble := range map[string]func(*comparingNode){
		"late":   func(n *comparingNode) { n.delay.Store(int64(time.Second)) },
		"frozen": func(n *comparingNode) { n.frozen.Store(true) },
		"busy":   func(n *comparingNode) { n.busy.Store(true) },
	} {
		onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
			c.names = strings.Split("abcdefghijklmno", "")
			bucket := &distantBucket{memoryBucket: c.original}
			var nodes []*comparingNode
			for _, name := range c.names {
				nodes = append(nodes, c.start(name, bucket))
			}
			for _, n := range nodes[11:] {
				trouble(n)
			}
			bucket.beacons.Store(0)
			var sealing sync.WaitGroup
			for i := range 1000 { // for one second
				sealing.Go(func() {
					if !nodes[i%11].busily().sealsIn(c.original) {
						t.Errorf("with %s chairs, a seal was refused", name)
					}
				})
				time.Sleep(time.Millisecond)
			}
			sealing.Wait()
			if beacons := bucket.beacons.Load(); beacons > 150 {
				t.Errorf("with %s chairs, a second's seals took %d beacons", name, beacons)
			}
			time.Sleep(compareTimeout)
		})
	}
}

// A lateLooker's address changes after it has written a beacon, and before its HEADs of layers arrive.
type lateLooker struct {
	redirected
	movesTo atomic.Pointer[memoryBucket]
}

func (b *lateLooker) Head(ctx context.Context, key string) (s3.Head, error) {
	if next := b.movesTo.Load(); next != nil && strings.HasPrefix(key, s3.LayersPrefix) {
		time.Sleep(roundTrip / 2)
		b.target.Store(next)
	}
	return b.redirected.Head(ctx, key)
}

func (b *lateLooker) Create(ctx context.Context, key string, data []byte) error {
	err := b.redirected.Create(ctx, key, data)
	if b.movesTo.Load() != nil {
		time.Sleep(roundTrip)
	}
	return err
}

// A redirectedReplica also has every object of its source, from the moment at which that is written.
type redirectedReplica struct {
	redirected
	source *memoryBucket
}

func (b *redirectedReplica) Head(ctx context.Context, key string) (s3.Head, error) {
	if head, err := b.source.Head(ctx, key); err == nil {
		return head, nil
	}
	return b.redirected.Head(ctx, key)
}

// The last node is the chair.
func TestChairs(t *testing.T) {
	// In each case a layer that both buckets have is sealed beside the new one, so the majority's sample hides the copy.
	wantNothingSealedInCopy := func(c *comparingCluster, n *comparingNode) {
		older := n.upload(c.original)
		c.twin.with(func() { c.twin.objects[n.Key(older.ID)] = []byte{0} })
		n.busily().wantUnsealedBeside(n.upload(c.twin), older)
	}
	// outrun leads the first and the last two addresses to the copy, and makes the other nodes slow witnesses.
	outrun := func(c *comparingCluster, nodes []*comparingNode, addresses []redirected) {
		for i, n := range nodes {
			if i < 2 || i >= len(nodes)-2 {
				addresses[i].target.Store(c.twin)
			} else {
				n.delay.Store(int64(2 * time.Second))
			}
		}
	}
	for name, test := range map[string]func(*testing.T, *comparingCluster){
		"AMinorityWithTheChairDoesNotVouchForItself": func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			outrun(c, nodes, addresses)
			wantNothingSealedInCopy(c, nodes[0])
			wantNothingSealedInCopy(c, nodes[8])
		},
		"AChairThatReachesOnlyTheMinorityVouchesForNothing": func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			outrun(c, nodes, addresses)
			for _, name := range c.names[2:7] {
				nodes[8].cutFrom.Store(name, true)
			}
			wantNothingSealedInCopy(c, nodes[0])
		},
		"AChairInTheOriginalVouchesForNoCopy": func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			outrun(c, nodes, addresses)
			addresses[8].target.Store(c.original)
			wantNothingSealedInCopy(c, nodes[0])
		},
		"AChairWhoseAddressChangesAfterItsBeaconVouchesForNothing": func(t *testing.T, c *comparingCluster) {
			nodes, _ := c.startRedirectable()
			address := &lateLooker{redirected: newRedirected(c.original)}
			chair := c.start("i", address)
			older := chair.upload(c.original)
			c.twin.with(func() { c.twin.objects[chair.Key(older.ID)] = []byte{0} })
			address.movesTo.Store(c.twin)
			defer address.movesTo.Store(nil) // No request may be asleep when the test ends.
			keys := []string{chair.Key(chair.upload(c.twin).ID), chair.Key(older.ID)}
			if vouched, _ := nodes[0].Chair(t.Context(), "i", keys); vouched.Found {
				t.Error("the chair vouches for a layer that is only in the copy")
			}
		},
		"AMinorityOnAReplicaThatIsFedAtOnceSealsNothingThere": func(t *testing.T, c *comparingCluster) {
			var nodes []*comparingNode
			var replicas []*redirectedReplica
			for _, name := range c.names {
				replicas = append(replicas, &redirectedReplica{redirected: newRedirected(c.original), source: c.original})
				nodes = append(nodes, c.start(name, replicas[len(nodes)]))
			}
			time.Sleep(pollEvery / 7)
			for i, n := range nodes {
				if i < 4 {
					replicas[i].target.Store(c.twin)
				} else {
					n.delayForLayers.Store(int64(2 * time.Second))
				}
			}
			if nodes[0].busily().sealsIn(c.twin) {
				t.Error("a layer is sealed that is only in the copy")
			}
			time.Sleep(compareTimeout)
		},
		"AMinorityDoesNotOutvoteOneDenialWhileTheRestAreLate": func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			outrun(c, nodes, addresses)
			for _, n := range nodes[3:7] {
				n.frozen.Store(true)
			}
			if nodes[0].sealsIn(c.twin) || nodes[1].busily().sealsIn(c.twin) {
				t.Error("a layer is sealed that is only in the copy")
			}
			time.Sleep(compareTimeout)
		},
		"AChairThatFailsCostsOnlyTime": func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			addresses[8].target.Store(c.twin)
			nodes[7].frozen.Store(true)
			nodes[6].busy.Store(true)
			c.running.Delete("f")
			for range 20 {
				if !nodes[0].busily().sealsIn(c.original) {
					t.Fatal("the node seals nothing")
				}
			}
			time.Sleep(compareTimeout)
		},
		"AChairThatLeadsOrIsLateMakesWay": func(t *testing.T, c *comparingCluster) {
			nodes, _ := c.startRedirectable()
			nodes[8].leads.Store(true)
			nodes[7].delay.Store(int64(time.Second))
			for range 10 {
				if !nodes[0].busily().sealsIn(c.original) {
					t.Fatal("the node seals nothing")
				}
			}
			if leader, late, next := nodes[8].chaired.Load(), nodes[7].chaired.Load(), nodes[6].chaired.Load(); leader != 0 || late != 1 || next != 9 {
				t.Errorf("the leader chaired %d seals, the late node %d and the next %d", leader, late, next)
			}
			time.Sleep(compareTimeout)
		},
		"ALayerThatWasNeverUploadedCastsNoDoubt": func(t *testing.T, c *comparingCluster) {
			nodes, _ := c.startRedirectable()
			absent := nodes[0].upload(c.twin)
			sound := nodes[0].upload(c.original)
			verdicts, _ := nodes[0].busily().Verify(t.Context(), []schema.Layer{sound, absent})
			if !verdicts[sound.ID] || verdicts[absent.ID] {
				t.Errorf("the verdicts are %v", verdicts)
			}
			for _, n := range nodes {
				if len(n.witnesses.recentDeniers(c.names)) > 0 {
					t.Errorf("node %s blames a peer", n.name)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onComparingCluster(t, func(t *testing.T, c *comparingCluster) {
				c.names = strings.Split("abcdefghi", "")
				test(t, c)
			})
		})
	}
}
