package store

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// upload puts a new layer in a bucket, as a host does.
func (n *comparingNode) upload(bucket *memoryBucket) schema.Layer {
	layer := layerOfSize(1)
	layer.ID.Serial = n.cluster.serials.Add(1)
	bucket.with(func() { bucket.objects[n.Key(layer.ID)] = []byte{0} })
	return layer
}

// sealsIn uploads a new layer to a bucket, and reports whether the node would seal it.
func (n *comparingNode) sealsIn(bucket *memoryBucket) bool {
	n.t.Helper()
	layer := n.upload(bucket)
	verdicts, _ := n.Verify(n.t.Context(), []schema.Layer{layer})
	intact, judged := verdicts[layer.ID]
	if judged && !intact && n.finds(layer) {
		n.t.Error("a layer that the node finds is refused for good")
	}
	return intact
}

func (n *comparingNode) finds(layer schema.Layer) bool {
	_, err := n.bucket(layer.ID).Head(n.t.Context(), n.Key(layer.ID))
	return err == nil
}

// confirmsRecord writes an ownership record, and reports whether it would count as written.
func (n *comparingNode) confirmsRecord(number uint64) bool {
	read, err := n.ReadRecords(n.t.Context(), 0)
	wantError(n.t, "read the record", err, nil)
	_, err = n.WriteRecords(n.t.Context(), 0, read, []byte(recovery.Record{Epoch: "e", Number: number}.String()))
	wantError(n.t, "write the record", err, nil)
	return n.ConfirmRecord(n.t.Context(), 0, number) == nil
}

// startRedirectable starts every node, each with an address of its own for the original bucket.
func (c *comparingCluster) startRedirectable() (nodes []*comparingNode, addresses []redirected) {
	for _, name := range c.names {
		address := newRedirected(c.original)
		addresses = append(addresses, address)
		nodes = append(nodes, c.start(name, address))
	}
	time.Sleep(pollEvery / 7) // The test must not act at the very moment at which the nodes compare their buckets.
	return nodes, addresses
}

// hidesLayers denies every layer, but lists them.
type hidesLayers struct{ *memoryBucket }

func (b hidesLayers) Head(ctx context.Context, key string) (s3.Head, error) {
	if strings.HasPrefix(key, s3.LayersPrefix) {
		return s3.Head{}, s3.ErrMissing
	}
	return b.memoryBucket.Head(ctx, key)
}

// slowReads takes a while to describe an object, and longer to list it.
type slowReads struct{ *memoryBucket }

func (b slowReads) Head(ctx context.Context, key string) (s3.Head, error) {
	if strings.HasPrefix(key, s3.LayersPrefix) && !clock.Sleep(ctx, 100*time.Millisecond) {
		return s3.Head{}, ctx.Err()
	}
	return b.memoryBucket.Head(ctx, key)
}

func (b slowReads) List(ctx context.Context, prefix, after string) ([]s3.Object, bool, error) {
	if strings.HasPrefix(prefix, s3.LayersPrefix) && !clock.Sleep(ctx, 200*time.Millisecond) {
		return nil, false, ctx.Err()
	}
	return b.memoryBucket.List(ctx, prefix, after)
}

// Nothing is confirmed that is only in a copy of the bucket (P1), and no peer's failure stops a node (P6).
func TestWitnesses(t *testing.T) {
	for name, test := range map[string]func(*testing.T, *comparingCluster){
		"AnAddressThatHasJustComeToLeadToACopyConfirmsNothing": func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			a := nodes[0]
			if !a.confirmsRecord(1) || !a.sealsIn(c.original) {
				t.Fatal("the node confirms nothing in the right bucket")
			}
			addresses[0].target.Store(c.twin)
			if a.sealsIn(c.twin) || a.confirmsRecord(2) {
				t.Error("the node confirms what is only in the copy")
			}
			for range 2 { // The second time, the object exists.
				wantError(t, "write a part of a base", a.Log(0).Create(t.Context(), "part", []byte("rows"), true), nil)
				wantError(t, "confirm that part", a.Log(0).Confirm(t.Context(), []string{"part"}), errUnwitnessed)
			}
			time.Sleep(2 * pollEvery)
			c.wantWriting("bc")
		},
		"APeerWithACopyStopsNobodyElse": func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			addresses[1].target.Store(c.twin)
			for number := range uint64(10) {
				if !nodes[0].sealsIn(c.original) || !nodes[0].confirmsRecord(number+1) {
					t.Fatal("the node confirms nothing in the right bucket")
				}
			}
		},
		"AHostWhoseAddressLeadsToACopyGetsNoSeal": func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			addresses[1].target.Store(c.twin)
			if nodes[0].sealsIn(c.twin) || nodes[1].sealsIn(c.twin) {
				t.Error("a layer is sealed that is only in the copy")
			}
		},
		"TwoOfFiveDoNotVouchForEachOther": func(t *testing.T, c *comparingCluster) {
			c.names = append(c.names, "d", "e")
			nodes, addresses := c.startRedirectable()
			addresses[0].target.Store(c.twin)
			addresses[1].target.Store(c.twin)
			for range 20 {
				if nodes[0].sealsIn(c.twin) || !nodes[2].sealsIn(c.original) {
					t.Fatal("layers are not sealed in the bucket that most nodes have, or not only there")
				}
			}
		},
		"NoZoneOfALargeClusterVouchesForItself": func(t *testing.T, c *comparingCluster) {
			c.names = strings.Split("abcdefghi", "")
			c.setZones("xxxxyyyyy")
			nodes, addresses := c.startRedirectable()
			if !nodes[0].confirmsRecord(1) {
				t.Fatal("the node confirms nothing in the right bucket")
			}
			for _, address := range addresses[:4] {
				address.target.Store(c.twin)
			}
			for number := range uint64(20) {
				if nodes[0].sealsIn(c.twin) || nodes[0].confirmsRecord(number+2) || !nodes[4].sealsIn(c.original) {
					t.Fatal("layers are not sealed in the bucket that most nodes have, or not only there")
				}
			}
		},
		"PeersThatAreDownHideNoneThatCanLook": func(t *testing.T, c *comparingCluster) {
			c.names = strings.Split("abcdefghi", "")
			nodes, addresses := c.startRedirectable()
			for _, name := range c.names[2:] {
				c.running.Delete(name)
			}
			addresses[0].target.Store(c.twin)
			for range 40 {
				if nodes[0].sealsIn(c.twin) {
					t.Fatal("a layer is sealed that is only in the copy")
				}
			}
		},
		"AWitnessThatLacksManyObjectsSaysSoInTime": func(t *testing.T, c *comparingCluster) {
			address := newRedirected(c.original)
			a := c.start("a", address)
			c.start("b", slowReads{c.original})
			address.target.Store(c.twin)
			var layers []schema.Layer
			for range maxSought {
				layers = append(layers, a.upload(c.twin))
			}
			if verdicts, _ := a.Verify(t.Context(), layers); len(verdicts) > 0 {
				t.Errorf("%d layers are sealed that are only in the copy", len(verdicts))
			}
		},
		"AWitnessStillNoticesThatItsOwnUploadsDoNotArrive": func(t *testing.T, c *comparingCluster) {
			a := c.start("a", c.original)
			b := c.start("b", c.original)
			wantError(t, "allow an upload", b.allowUpload(1), nil)
			if !a.sealsIn(c.original) {
				t.Fatal("the node seals nothing")
			}
			ballast := &b.guards[0].ballast
			ballast.mu.Lock()
			defer ballast.mu.Unlock()
			if ballast.awaited == 0 {
				t.Error("the witness has taken another node's layer for its own upload")
			}
		},
		"ABusyPeerDelaysASealAndIsNoSignOfACopy": func(t *testing.T, c *comparingCluster) {
			nodes, _ := c.startRedirectable()
			a := nodes[0]
			nodes[1].busy.Store(true)
			if !a.sealsIn(c.original) {
				t.Fatal("the node seals nothing, although another peer can look")
			}
			c.running.Delete("c")
			_, err := a.Verify(t.Context(), []schema.Layer{a.upload(c.original)})
			wantError(t, "verify", err, ErrBusy)
			if a.confirmsRecord(1) {
				t.Error("a record counts as written, although the busy peer might deny it")
			}
			nodes[1].busy.Store(false)
			if a.doubted.Load() || !a.confirmsRecord(2) {
				t.Error("the node doubts its bucket, or confirms no record")
			}
		},
		"OnePeerIsEnoughToObject": func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			nodes[2].frozen.Store(true)
			addresses[0].target.Store(c.twin)
			for range 3 {
				if nodes[0].sealsIn(c.twin) {
					t.Fatal("a layer is sealed that is only in the copy")
				}
			}
			time.Sleep(compareTimeout)
		},
		"AFrozenPeerIsWaitedForOnlyBriefly": func(t *testing.T, c *comparingCluster) {
			nodes, _ := c.startRedirectable()
			nodes[1].frozen.Store(true)
			began := time.Now()
			for range 20 {
				if !nodes[0].sealsIn(c.original) {
					t.Fatal("the node seals nothing")
				}
			}
			if waited := time.Since(began); waited > witnessLate {
				t.Errorf("the seals waited for %v of virtual time", waited)
			}
			time.Sleep(compareTimeout)
		},
		"AFrozenPeerIsNotWaitedForAgain": func(t *testing.T, c *comparingCluster) {
			nodes, _ := c.startRedirectable()
			a := nodes[0]
			nodes[1].frozen.Store(true)
			var waited time.Duration
			for number := range uint64(100) {
				began := time.Now()
				if !a.confirmsRecord(number + 1) {
					t.Fatal("the node confirms no record")
				}
				waited += time.Since(began)
				time.Sleep(time.Second)
			}
			if waited > witnessLate {
				t.Errorf("the records waited for %v of virtual time", waited)
			}
			nodes[1].frozen.Store(false)
			time.Sleep(troubleLasts + time.Second)
			a.sealsIn(c.original)
			time.Sleep(time.Second)
			a.witnesses.mu.Lock()
			defer a.witnesses.mu.Unlock()
			if len(a.witnesses.troubled) > 0 {
				t.Error("the peer that has come back is still asked last")
			}
		},
		"WithNoPeerLeftANodeGoesOn": func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			a := nodes[0]
			nodes[1].setStopped(true)
			c.running.Delete("c")
			if !a.sealsIn(c.original) {
				t.Fatal("the node seals nothing")
			}
			// The documents promise the frozen peer 3 s, and state the cost.
			for what, goesOn := range map[string]func() bool{
				"record": func() bool { return a.confirmsRecord(1) },
				"seal":   func() bool { return a.sealsIn(c.original) },
			} {
				began := time.Now()
				wentOn := goesOn()
				if waited := time.Since(began); !wentOn || waited < 3*time.Second || waited > 3250*time.Millisecond {
					t.Errorf("the %s was refused, or waited for %v of virtual time", what, waited)
				}
			}
			// A peer has a vote again as soon as it answers, which may be before its next heartbeat.
			nodes[1].frozen.Store(false)
			addresses[0].target.Store(c.twin)
			if a.sealsIn(c.twin) {
				t.Error("a layer is sealed that is only in the copy")
			}
			time.Sleep(compareTimeout)
		},
		"PeersThatWereSilentAreStillWaitedFor": func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			a := nodes[0]
			for _, peer := range nodes[1:] {
				peer.setStopped(true)
			}
			if !a.sealsIn(c.original) || !a.confirmsRecord(1) {
				t.Fatal("the frozen peers stop the node")
			}
			for _, peer := range nodes[1:] {
				peer.frozen.Store(false) // Its next heartbeat has yet to come, so it still counts as silent.
				peer.delay.Store(int64(2 * time.Second))
			}
			addresses[0].target.Store(c.twin)
			sealed := make(chan bool)
			go func() { sealed <- a.sealsIn(c.twin) }()
			if a.confirmsRecord(2) {
				t.Error("a record counts as written that is only in the copy")
			}
			if <-sealed {
				t.Error("a layer is sealed that is only in the copy")
			}
		},
		"PeersThatRunAndAreLateAreNotOutvoted": func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			a := nodes[0]
			for _, peer := range nodes[1:] {
				a.cutFrom.Store(peer.name, true)
			}
			if !a.sealsIn(c.original) {
				t.Fatal("peers that fail at once stop the node")
			}
			a.cutFrom.Clear()
			for _, peer := range nodes[1:] {
				peer.frozen.Store(true)
			}
			addresses[0].target.Store(c.twin)
			_, err := a.Verify(t.Context(), []schema.Layer{a.upload(c.twin)})
			wantError(t, "verify", err, ErrBusy)
			if a.confirmsRecord(1) {
				t.Error("a record counts as written that is only in the copy")
			}
			addresses[0].target.Store(c.original)
			for _, peer := range nodes[1:] {
				peer.frozen.Store(false)
			}
			time.Sleep(troubleLasts + compareTimeout) // It has seen the copy, and first compares its bucket again.
			if !a.sealsIn(c.original) {
				t.Error("the node seals nothing once its peers answer again")
			}
			time.Sleep(compareTimeout)
		},
		"APeerKeepsItsVoteIfItsOldConnectionIsClosed": func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			for _, peer := range nodes[1:] {
				peer.dropped.Store(true)
			}
			addresses[0].target.Store(c.twin)
			if nodes[0].sealsIn(c.twin) {
				t.Error("a layer is sealed that is only in the copy")
			}
		},
		"ADenialThatComesTooLateStillCounts": func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			var doubted atomic.Bool // No comparison follows, since a peer that is so slow would miss that too.
			w := newWitnesses(nodes[0].Layers, nodes[0], func() { doubted.Store(true) })
			confirm := func() error {
				return w.confirm(t.Context(), Sought{Keys: []string{nodes[0].Key(nodes[0].upload(c.twin).ID)}})
			}
			addresses[0].target.Store(c.twin)
			for _, peer := range nodes[1:] {
				peer.delay.Store(int64(5 * time.Second))
			}
			wantError(t, "confirm before the first denial", confirm(), ErrBusy)
			for range 10 {
				wantError(t, "confirm", confirm(), errUnwitnessed)
			}
			if !doubted.Load() {
				t.Error("the node does not compare its buckets again")
			}
			// A peer that has denied something, and then hangs for good, does not stop the node for good.
			nodes[1].setStopped(true)
			c.running.Delete("c")
			time.Sleep(lateAnswers + troubleLasts)
			wantError(t, "confirm", confirm(), nil)
		},
		"False404sAreNoObjection": func(t *testing.T, c *comparingCluster) {
			a := c.start("a", c.original)
			c.start("b", hidesLayers{c.original})
			if !a.sealsIn(c.original) {
				t.Error("the node seals nothing")
			}
		},
	} {
		t.Run(name, func(t *testing.T) { onComparingCluster(t, test) })
	}
}

func TestACopyThatEveryNodeComesToHaveGetsNoLayers(t *testing.T) {
	bug := knownbug.Open(t, "redirected-bucket")
	onComparingCluster(t, func(_ *testing.T, c *comparingCluster) {
		nodes, addresses := c.startRedirectable()
		for _, address := range addresses {
			address.target.Store(c.twin)
		}
		if nodes[0].sealsIn(c.twin) {
			bug.Errorf("a layer is sealed that is only in the copy")
		}
	})
}
