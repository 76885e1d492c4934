package test

import (
	"bytes"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/proof"
	"github.com/tidemark/tidemark/lab/storetap"
)

// The limit on holds counts those that earlier leaders have granted, under any holder of the host.
func TestANewLeaderAllowsAThiefNoMoreHolds(t *testing.T) {
	const most = (16 << 20) / (5 << 10)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	node := w.cluster.Nodes()[0]
	thief, stolen := w.newTenant(), w.newMachine()
	hold, _ := w.schedule(thief, stolen, w.publishAs(thief), largeTerms)
	rpc := api.NewRepositoryServiceClient(stolen.http, node.URL) // unlike the SDK, it does not retry
	var made atomic.Int64
	fill := func(name string) { // under a new holder, so that a count of the asking holder alone is not enough
		holder, err := stolen.sdk.Register(w.ctx, stolen.Name+"/"+name, "1")
		w.check(err)
		var flood sync.WaitGroup
		for range 8 {
			flood.Go(func() {
				for made.Load() < 3*most && w.ctx.Err() == nil {
					_, err := rpc.Pin(w.ctx, &api.PinRequest{Token: token(), Holder: holder.ID(), Target: &api.PinRequest_Layer{Layer: hold.Head()}, CitedHolds: []string{hold.ID()}})
					if err == nil {
						made.Add(1)
					} else if strings.Contains(err.Error(), "too many holds") {
						return
					}
				}
			})
		}
		flood.Wait()
	}
	fill("first")
	first := made.Load()
	node.Stop()
	w.restart(node)
	fill("second")
	if made.Load() > most+most/10 {
		t.Fatalf("the host was refused at %d holds, and has %d under a new leader", first, made.Load())
	}
}

// This store obeys a header that is not signed, and unlike Ceph it ignores a copy's range and condition.
func TestDoctorFindsAStoreOnWhichAnUploadCanCopy(t *testing.T) {
	var dir atomic.Pointer[string] // the store's; it copies nothing until this is set
	var copies sync.Map
	serve := func(out http.ResponseWriter, r *http.Request, store http.Handler) {
		source, _ := url.PathUnescape(r.Header.Get("X-Amz-Copy-Source"))
		copied, found := copies.Load(r.URL.Path)
		switch {
		case r.Method == http.MethodPut && source != "" && dir.Load() != nil:
			data, err := os.ReadFile(filepath.Join(*dir.Load(), source))
			if err != nil {
				http.Error(out, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
				return
			}
			copies.Store(r.URL.Path, data)
		case found && (r.Method == http.MethodGet || r.Method == http.MethodHead):
			out.Header().Set("ETag", `"copy"`)
			http.ServeContent(out, r, "", time.Now(), bytes.NewReader(copied.([]byte)))
		default:
			store.ServeHTTP(out, r)
		}
	}
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true, Configure: func(_ int, c *config.Node) {
		c.Stores[0].URL = startTap(t, &storetap.Tap{Request: serve, Download: serve}, c.Stores[0].URL)
	}}))
	secret := noise(1000)
	victim := w.add("", client.Bytes("disk", secret))
	w.check(victim.Seal(w.ctx))
	own := w.add("", client.Bytes("disk", noise(1000))).Layers()[0]
	dir.Store(&w.store.Dir)

	own.Transfer.Headers["X-Amz-Copy-Source"] = w.store.Bucket + "/" + victim.Layers()[0].Key
	status, _ := w.transfer(http.MethodPut, own.Transfer, noise(1000))
	w.expect(status == http.StatusOK, "a store that refuses to copy")
	output, err := w.command(localtest.Binary(w), "doctor", "--config", w.cluster.Nodes()[0].Config).CombinedOutput()
	if err == nil {
		t.Fatalf("an upload's URL has copied another layer, and doctor passes that store in %d lines", strings.Count(string(output), "\n"))
	}
	w.wantText(string(output), "X-Amz-Copy-Source")

	// A node that checks credentials finds it out too, and allows no upload there.
	node := w.cluster.Nodes()[0]
	node.Stop()
	w.check(node.Start())
	w.waitForStatus(1, "X-Amz-Copy-Source")
	_, err = w.sdk.Raw().AddLayers(w.within(time.Second), &api.AddLayersRequest{
		Token: token(), Holder: w.host.ID(), Layers: []*api.LayerSpec{{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}},
	})
	w.wantError(err, api.Unavailable)
}

// The one node that runs has started while shard 0 is down, and so does not know whose hold it is.
func TestAProofIsOfNoUseToAnotherHost(t *testing.T) {
	w := enter(t, startClusterWithGrants(t, 1))
	victim, honest, stolen := w.newTenant(), w.newMachine(), w.newMachine()
	hold, _ := w.schedule(victim, honest, w.publishAs(victim))
	req := &api.GetHoldRequest{Hold: hold.ID()}
	req.Proof = ask(w, honest.sdk.Raw().GetHold, req).Renewal.Proof
	w.wantError(failure(stolen.sdk.Raw().GetHold(w.ctx, req)), api.PermissionDenied)

	nodes := w.cluster.Nodes()
	for _, node := range nodes {
		node.Kill()
	}
	w.check(nodes[0].Start())
	ask(w, honest.sdk.Raw().GetHold, req) // the holder itself must be able to read on
	reply, err := stolen.sdk.Raw().GetHold(w.within(10*time.Second), req)
	if err == nil && len(reply.Chain) > 0 {
		t.Fatalf("a host with no grant has got URLs for another tenant's layer %s", reply.Chain[0].Id)
	}
}

// A leader hears of a holder only a moment after it has registered, and the proofs that it signs meanwhile name the host too.
func TestTheFirstProofOfANewHolderNamesItsHost(t *testing.T) {
	w := enter(t, startClusterWithGrants(t, 1))
	victim := w.newTenant()
	snapshot := w.publishAs(victim)
	honest := w.newMachine()
	hold, _ := w.schedule(victim, honest, snapshot)
	size := func(renewal *api.Renewal) int {
		_, withoutReceipt := proof.Split(renewal.Proof)
		return len(withoutReceipt)
	}
	usual := size(ask(w, honest.sdk.Raw().GetHold, &api.GetHoldRequest{Hold: hold.ID()}).Renewal)
	for i := range 12 {
		life, err := honest.sdk.Register(w.ctx, honest.Name, token())
		w.check(err)
		// Another node than the leader has to look the holder up, and the leader does not.
		rpc := api.NewRepositoryServiceClient(honest.http, w.cluster.Nodes()[i%3].URL)
		pinned := ask(w, rpc.Pin, &api.PinRequest{
			Token: token(), Holder: life.ID(), Target: &api.PinRequest_Layer{Layer: snapshot.Head}, CitedHolds: []string{hold.ID()}, Presign: true,
		})
		renewed := ask(w, rpc.GetHold, &api.GetHoldRequest{Hold: pinned.Hold.Id, Proof: pinned.Renewal.Proof})
		if size(pinned.Renewal) != usual || size(renewed.Renewal) != usual {
			t.Fatalf("the proofs have %d and %d bytes, and one that names the host has %d", size(pinned.Renewal), size(renewed.Renewal), usual)
		}
	}
}
