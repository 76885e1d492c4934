package test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestAClientSendsNoKeyToARevokedNode(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	file := filepath.Join(t.TempDir(), "node.pem")
	revoked, err := certs.Issue(w.cluster.Authority(), certs.Order{Role: certs.Node, Name: "127.0.0.1"}, file)
	w.check(err)
	w.cli(0, "certs", "revoke", revoked.ID, "--yes")
	key := w.cli(0, "api-key", "create", "ada", "--write", "default")

	var told atomic.Bool
	var heard atomic.Pointer[string]
	mock := httptest.NewUnstartedServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.Header.Get("Authorization"), key) {
			told.Store(true)
		}
		heard.Store(new(r.Header.Get("Authorization")))
		reply.WriteHeader(http.StatusServiceUnavailable)
	}))
	certificate, err := tls.LoadX509KeyPair(file, file)
	w.check(err)
	mock.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	mock.StartTLS()
	defer mock.Close()

	for range 15 { // A client may begin with either node.
		sdk, err := client.New(client.Config{Nodes: []string{mock.URL, w.cluster.Nodes()[0].URL}, APIKey: key, Authority: w.authorityFile()})
		w.check(err)
		w.check(errors.Join(failure(sdk.Raw().GetTopology(w.ctx, &api.GetTopologyRequest{})), sdk.Close(w.ctx)))
	}
	if told.Load() {
		t.Errorf("a server with a revoked certificate was sent a key that was made later")
	}

	// Nor does a client that reaches only that server tell it anything which a node accepts.
	withKey, err := client.Config{APIKey: key, Authority: w.authorityFile()}.HTTP()
	w.check(err)
	_, _ = api.NewRepositoryServiceClient(withKey, mock.URL).GetTopology(w.ctx, &api.GetTopologyRequest{})
	stranger, err := client.Config{Authority: w.authorityFile()}.HTTP()
	w.check(err)
	ctx, call := connect.NewClientContext(w.ctx)
	call.RequestHeader().Set("Authorization", *heard.Load())
	_, err = api.NewRepositoryServiceClient(stranger, w.cluster.Nodes()[0].URL).GetTopology(ctx, &api.GetTopologyRequest{})
	w.wantText(fmt.Sprint(err), "revoked certificate "+revoked.ID)
}

func TestAClientBelievesNoRevokedNode(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "client-believes-a-revoked-node")
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	file := filepath.Join(t.TempDir(), "node.pem")
	revoked, err := certs.Issue(w.cluster.Authority(), certs.Order{Role: certs.Node, Name: "127.0.0.1"}, file)
	w.check(err)
	w.cli(0, "certs", "revoke", revoked.ID, "--yes")
	certificate, err := tls.LoadX509KeyPair(file, file)
	w.check(err)
	mock := httptest.NewUnstartedServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		reply.Header().Set("Content-Type", r.Header.Get("Content-Type")) // with an empty message
	}))
	mock.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	mock.StartTLS()
	defer mock.Close()

	nodes, err := client.Config{Credential: w.cluster.Admin()}.HTTP()
	w.check(err)
	ask(w, api.NewRepositoryServiceClient(nodes, w.cluster.Nodes()[0].URL).GetTopology, &api.GetTopologyRequest{}) // It could have been told here.
	if _, err := api.NewRepositoryServiceClient(nodes, mock.URL).ListHolders(w.ctx, &api.ListHoldersRequest{}); err == nil {
		bug.Errorf("a client took an answer from a server with a revoked certificate")
	}
}

// releasedHold returns a host, and what it was told of a hold that an operator has released since.
func (w *world) releasedHold() (machine, *api.GetHoldResponse) {
	owner, host := w.newTenant(), w.newMachine()
	hold, _ := w.schedule(owner, host, w.publishAs(owner))
	held := ask(w, host.sdk.Raw().GetHold, &api.GetHoldRequest{Hold: hold.ID()})
	ask(w, w.sdk.Raw().Release, &api.ReleaseRequest{Hold: hold.ID(), Durable: true})
	w.check(hold.Release(w.ctx))
	return host, held
}

func TestAnUnrelatedLossGivesAReleasedHoldNoMoreAccess(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithGrants(t, 1))
	host, held := w.releasedHold()
	lost := w.publish("", 1).layers[0]
	w.check(os.Remove(objectPath(w.store, lost.Key)))
	w.expect(!w.exitsWell("fsck"), "fsck to miss a lost layer")
	w.cli(0, "gc", "accept-loss", "--yes")
	_, err := host.sdk.Raw().Pin(w.ctx, &api.PinRequest{
		Token: token(), Holder: host.Host.ID(), Target: &api.PinRequest_Layer{Layer: held.Hold.Layer},
		LostHold: held.Hold.Id, LostProof: held.Renewal.Proof, EncryptionKey: held.EncryptionKey,
	})
	if !errors.Is(err, api.NotGranted) {
		t.Errorf("a pin with no grant got: %v", err)
	}
	renewed := ask(w, host.sdk.Raw().GetHold, &api.GetHoldRequest{Hold: held.Hold.Id, Proof: held.Renewal.Proof, ProvenLayer: lost.Id})
	if !renewed.Hold.Released || len(renewed.Chain) > 0 {
		t.Errorf("the released hold got %d fresh URLs", len(renewed.Chain))
	}
}

func TestAReleasedHoldGetsNoURLsWhileItsShardIsDown(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithGrants(t, 1))
	host, held := w.releasedHold()
	if w.renewsWithoutShard(host, held) {
		t.Errorf("while its shard was down, the released hold got fresh URLs")
	}
}

func TestAFencedHoldGetsNoURLsWhileItsShardIsDown(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "fenced-hold-still-reads")
	w := enter(t, startClusterWithGrants(t, 1))
	owner, host := w.newTenant(), w.newMachine()
	hold, _ := w.schedule(owner, host, w.publishAs(owner))
	held := ask(w, host.sdk.Raw().GetHold, &api.GetHoldRequest{Hold: hold.ID()})
	w.check(w.sdk.Fence(w.ctx, host.Host.ID(), "it is no longer trusted"))
	w.check(hold.Release(w.ctx))
	if w.renewsWithoutShard(host, held) {
		bug.Errorf("while its shard was down, a fenced holder's hold got fresh URLs")
	}
}

// renewsWithoutShard kills all nodes but one, and reports whether that one gives URLs for a hold's proof.
func (w *world) renewsWithoutShard(host machine, held *api.GetHoldResponse) bool {
	for _, node := range w.cluster.Nodes()[1:] {
		node.Kill()
	}
	survivor := api.NewRepositoryServiceClient(host.http, w.cluster.Nodes()[0].URL)
	return comesTrueWithin(10*time.Second, func() bool {
		renewed, _ := survivor.GetHold(w.within(10*time.Second), &api.GetHoldRequest{Hold: held.Hold.Id, Proof: held.Renewal.Proof})
		return len(renewed.GetChain()) > 0
	})
}

func TestASalvageGivesAReleasedHoldNoMoreAccess(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithGrants(t, 1))
	host, held := w.releasedHold()
	life := ask(w, w.sdk.Raw().ListHolders, &api.ListHoldersRequest{Host: host.Name}).Holders[0]
	w.salvageAfter()
	again, err := host.sdk.Register(w.ctx, life.Host, life.BootId)
	w.check(err)
	_, err = host.sdk.Raw().Pin(w.ctx, &api.PinRequest{
		Token: token(), Holder: again.ID(), Target: &api.PinRequest_Layer{Layer: held.Hold.Layer},
		LostHold: held.Hold.Id, LostProof: held.Renewal.Proof, EncryptionKey: held.EncryptionKey,
	})
	w.wantError(err, api.NotGranted)
}
