package store

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// sealsIn uploads a new layer to a bucket, as a host does, and reports whether the node would seal it.
func (n *comparingNode) sealsIn(bucket *memoryBucket) bool {
	n.t.Helper()
	layer := layerOfSize(1)
	layer.ID.Serial = n.cluster.serials.Add(1)
	bucket.with(func() { bucket.objects[n.Key(layer.ID)] = []byte{0} })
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
	return nodes, addresses
}

// hidesLayers denies every layer, but lists them.
type hidesLayers struct{ *memoryBucket }

func (b hidesLayers) Head(ctx context.Context, key string) (Head, error) {
	if strings.HasPrefix(key, layersPrefix) {
		return Head{}, ErrMissing
	}
	return b.memoryBucket.Head(ctx, key)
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
				wantError(t, "write a backup", a.CreateOwn(t.Context(), BackupPrefix+"part", []byte("rows")), errUnwitnessed)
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
		"WithNoPeerLeftANodeGoesOn": func(t *testing.T, c *comparingCluster) {
			nodes, addresses := c.startRedirectable()
			a := nodes[0]
			nodes[1].frozen.Store(true)
			c.running.Delete("c")
			if !a.sealsIn(c.original) {
				t.Fatal("the node seals nothing")
			}
			began := time.Now()
			if !a.confirmsRecord(1) || !a.sealsIn(c.original) || time.Since(began) > witnessLate {
				t.Errorf("the node refuses, or goes on waiting: %v of virtual time", time.Since(began))
			}
			// A peer has a vote again as soon as it answers.
			nodes[1].frozen.Store(false)
			addresses[0].target.Store(c.twin)
			if a.sealsIn(c.twin) {
				t.Error("a layer is sealed that is only in the copy")
			}
			time.Sleep(compareTimeout)
		},
		"False404sAreNoObjection": func(t *testing.T, c *comparingCluster) {
			a := c.start("a", c.original)
			c.start("b", hidesLayers{c.original})
			if !a.sealsIn(c.original) {
				t.Error("the node seals nothing")
			}
		},
		"ACopyThatMostNodesComeToHaveGetsNoLayers": func(t *testing.T, c *comparingCluster) {
			bug := knownbug.Open(t, "redirected-bucket")
			nodes, addresses := c.startRedirectable()
			for _, address := range addresses {
				address.target.Store(c.twin)
			}
			if nodes[0].sealsIn(c.twin) {
				bug.Errorf("a layer is sealed that is only in the copy")
			}
		},
	} {
		t.Run(name, func(t *testing.T) { onComparingCluster(t, test) })
	}
}
