package test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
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
	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/lab/storetap"
)

// A node learns of revocations from its peers while it cannot reach the store, even if it has an old disk.
func TestANodeWithoutTheStoreRefusesRevokedKeys(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithGrants(t, 1))
	third := w.cluster.Nodes()[2]
	var cut atomic.Bool
	bucket := w.cluster.Buckets()[0]
	bucket.URL = startTap(t, &storetap.Tap{Request: func(reply http.ResponseWriter, r *http.Request, store http.Handler) {
		if cut.Load() {
			reply.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(reply, r)
	}}, bucket.URL)
	w.restartWithStore(third, bucket)
	w.check(third.Ready(w.within(timeout)))

	revoke := func(thief *tenant) {
		t.Log(w.cli(0, "api-key", "revoke", thief.id, "--yes"))
		time.Sleep(8 * time.Second) // four times as long as a node waits between listings
	}
	// steal has a revoked key delete a snapshot through the third node. A refusal or a wait is right.
	steal := func(when string, thief *tenant, s saved) {
		for end := time.Now().Add(12 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
			status, text := deleteThrough(w, third.URL, thief.secret, s.Id)
			if status == http.StatusUnauthorized {
				t.Logf("%s: %s", when, text)
				return
			}
			if status == http.StatusOK {
				t.Errorf("%s, a revoked key deleted %s through it; GetSnapshot now says: %v", when, s.Id,
					failure(w.sdk.Raw().GetSnapshot(w.ctx, &api.GetSnapshotRequest{Snapshot: s.Id})))
				return
			}
		}
	}

	early, late := w.newTenant(), w.newTenant()
	ofEarly, ofLate := w.publishAs(early), w.publishAs(late)
	old := t.TempDir() + "/old"
	third.Stop()
	w.check(exec.Command("cp", "-a", third.Dir, old).Run())
	w.restart(third)
	revoke(early)
	if status, text := deleteThrough(w, third.URL, early.secret, ofEarly.Id); status != http.StatusUnauthorized {
		t.Fatalf("the control failed: with its store, the node answered a revoked key with %d %s", status, text)
	}

	cut.Store(true)
	revoke(late)
	steal("while a node was cut off from the store", late, ofLate)

	third.Kill()
	w.check(os.RemoveAll(third.Dir))
	w.check(exec.Command("cp", "-a", old, third.Dir).Run())
	w.start(third)
	steal("after a node had come back with an old disk", early, ofEarly)
	cut.Store(false)
}

// deleteThrough sends one DeleteSnapshot to one node. The status is 0 if there was no answer.
func deleteThrough(w *world, node, key, snapshot string) (status int, text string) {
	authority, err := os.ReadFile(w.authorityFile())
	w.check(err)
	trusted := x509.NewCertPool()
	trusted.AppendCertsFromPEM(authority)
	over := &http.Client{Timeout: 8 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: trusted}}}
	req, err := http.NewRequestWithContext(w.ctx, http.MethodPost, node+api.RepositoryServiceDeleteSnapshotProcedure, strings.NewReader(`{"snapshot": "`+snapshot+`"}`))
	w.check(err)
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("Authorization", "Bearer "+key)
	reply, err := over.Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body) // the status decides
	return reply.StatusCode, string(body)
}

// Between adding a root key and revoking the leaked one, a forged key must not get one under the new root key.
func TestAThiefKeepsNoKeyOnceTheLeakedRootIsRevoked(t *testing.T) {
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	node := w.cluster.Nodes()[0]
	access := func(c client.Config) api.AccessServiceClient {
		c.Authority = w.authorityFile()
		over, err := c.HTTP()
		w.check(err)
		return api.NewAccessServiceClient(over, node.URL)
	}
	operator := access(client.Config{Credential: w.cluster.Admin()})
	// This stands for a key that the thief has forged with the first root key.
	forged := access(client.Config{APIKey: w.cli(0, "api-key", "create", "grace", "--admin")})

	stealing, stop := context.WithCancel(w.ctx)
	defer stop()
	var stolen string
	var thief sync.WaitGroup
	thief.Go(func() {
		for stealing.Err() == nil {
			made, err := forged.CreateApiKey(w.ctx, &api.CreateApiKeyRequest{Key: &api.ApiKey{Name: "grace", Admin: true}})
			if key, _ := apikey.ParseKey(made.GetSecret()); err == nil && key.Version > 1 {
				stolen = made.Secret
				return
			}
		}
	})

	w.cli(0, "keys", "add-root", "--config", node.Config)
	eventually(w, "the first root key is revoked", func() bool {
		time.Sleep(200 * time.Millisecond) // no person is quicker
		_, err := operator.Revoke(w.ctx, &api.RevokeRequest{Credential: "root-1"})
		return err == nil
	})
	stop()
	thief.Wait()
	_, err := forged.GetCaller(w.ctx, &api.GetCallerRequest{})
	w.expect(api.ReasonOf(err) == api.Unauthenticated, err)
	if stolen == "" {
		return
	}
	caller, err := access(client.Config{APIKey: stolen}).GetCaller(w.ctx, &api.GetCallerRequest{})
	if err == nil {
		t.Fatalf("root-1 is revoked, and the thief still has a working key, with the role %q", caller.Caller.Role)
	}
	w.expect(api.ReasonOf(err) == api.Unauthenticated, errors.Unwrap(err))
}

// The thief of a root key chooses the deadlines of its grants, so only a revocation can end them.
func TestRevokingARootKeyStopsTheWritingOfItsGrants(t *testing.T) {
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	node := w.cluster.Nodes()[0]
	forged, stolen := w.newTenant(), w.newMachine() // the key stands for one that was forged with the first root key
	hold, host := w.schedule(forged, stolen, w.publishAs(forged))

	before := rootsIn(node.Dir)
	w.cli(0, "keys", "add-root", "--config", node.Config)
	eventually(w, "the node has the second root key", func() bool { return !bytes.Equal(rootsIn(node.Dir), before) })
	w.revokeID("root-1")
	w.wantError(failure(forged.host.AddLayers(w.ctx, "", randomLayers(1)...)), api.Unauthenticated)

	s, err := w.checkpoint(host, hold.Head(), client.PublishOptions{})
	if err == nil {
		t.Fatalf("the key %s is revoked with its root key, and a host has just published %s under its grant", s.PublishedBy.GrantedBy, s.Id)
	}
	w.wantError(err, api.GrantLapsed)
}

// The node still has its database sessions, and the others have multiplexed connections to it.
func TestARevokedNodeLosesItsShardsWithPostgreSQL(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Nodes: 3, Shards: 3, Secure: true, Engine: config.EnginePostgres, Configure: func(_ int, c *config.Node) { c.CacheMiB = 32 }})
	w := enter(t, cluster)
	honest, stolen := cluster.Nodes()[0], cluster.Nodes()[2]
	credential := w.issue(certs.Order{Role: certs.Node, Name: "127.0.0.1"})
	stolen.Stop()
	w.reconfigure(stolen, func(c *config.Node) { c.Credential = credential.path })
	w.restart(stolen)
	snapshots := w.publishOnEveryShard()

	// Every call goes to an honest node, which relays it.
	over := w.issue(certs.Order{Role: certs.Admin, Name: "root"}).http
	rpc := api.NewRepositoryServiceClient(over, honest.URL)
	leaders := func() []string { return ask(w, rpc.GetTopology, &api.GetTopologyRequest{}).Leaders }
	pin := func(shard int) error {
		_, err := rpc.Pin(w.within(5*time.Second), &api.PinRequest{Token: token(), Holder: w.host.ID(), Target: &api.PinRequest_Snapshot{Snapshot: snapshots[shard].Id}})
		return err
	}
	var shard int
	eventually(w, "the node leads a shard, and answers a relayed pin", func() bool {
		shard = slices.Index(leaders(), stolen.URL)
		return shard >= 0 && pin(shard) == nil
	})

	w.revoke(credential)
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if leader := leaders()[shard]; leader != "" && leader != stolen.URL {
			return
		}
	}
	if pin(shard) == nil && leaders()[shard] == stolen.URL {
		t.Errorf("30 s after its revocation, an honest node relays a pin to the stolen node, and believes its answer")
	}
	_, err := rpc.SetName(w.within(5*time.Second), &api.SetNameRequest{Token: token(), Name: "a/b:1", Snapshot: snapshots[shard].Id})
	t.Errorf("30 s after its revocation, the stolen node still leads shard %d, where a call that is not multiplexed gets: %.300v", shard, err)
}
