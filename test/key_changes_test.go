package test

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
)

func TestAKeyThatIsMadeAfterANewRootOutlivesTheOldRoot(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	node := w.cluster.Nodes()[0]
	s := w.publish("", 1)
	w.cli(0, "keys", "add-root", "--config", node.Config)
	key := w.cli(0, "api-key", "create", "ada", "--write", w.namespace())
	eventually(w, "the old root is revoked", func() bool {
		return w.command(localtest.Binary(w), "api-key", "revoke", "root-1", "--yes").Run() == nil
	})
	if status, text := deleteThrough(w, node.URL, key, s.Id); status != http.StatusOK {
		t.Errorf("the new key gets %d: %s", status, text)
	}
}

func TestTheRevocationOfAKeyThatNobodyHasIsRefused(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	id := w.newTenant().id
	mistyped := id[:len(id)-1] + "0"
	if mistyped == id {
		mistyped = id[:len(id)-1] + "1"
	}
	if w.exitsWell("api-key", "revoke", mistyped, "--yes") {
		t.Errorf("the revocation of %s was confirmed, and the only key is %s", mistyped, id)
	}
}

func TestNoRootKeyIsAddedThatMostNodesCannotOpen(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 1, time.Hour))
	node := w.cluster.Nodes()[0]
	ownFile := w.cluster.MasterKey() + ".own"
	w.check(exec.Command("cp", "-a", w.cluster.MasterKey(), ownFile).Run())
	w.cli(0, "keys", "add", ownFile)
	node.Stop()
	w.reconfigure(node, func(c *config.Node) { c.MasterKey = ownFile })
	w.restart(node)
	if w.exitsWell("keys", "rotate", "--config", node.Config) && w.exitsWell("keys", "add-root", "--config", node.Config) {
		t.Errorf("new layers get a root key that only one node of three can open")
	}
}

// Nodes that the operator cannot reach look the same as these.
func TestNoKeyChangesWhileAllNodesAreSilent(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	node := w.cluster.Nodes()[0]
	node.Stop()
	fingerprint := w.cli(0, "keys", "add", w.cluster.MasterKey())
	before := w.cli(0, "keys", "status", "--config", node.Config)
	for _, change := range []string{"rotate", "add-root"} {
		if w.exitsWell("keys", change, "--config", node.Config) {
			t.Errorf("keys %s went on, although no node had answered", change)
		}
	}
	w.wantText(w.cli(0, "keys", "status", "--config", node.Config), before)
	w.wantText(w.cli(0, "keys", "rotate", "--config", node.Config, "--nodes-stopped"), "wrapped by:  "+fingerprint)
}

func TestTheRevocationOfACertificateThatNobodyHasIsRefused(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	if w.exitsWell("certs", "revoke", "host-9f2c41d07be35a6c88d1", "--yes") {
		t.Errorf("the revocation was confirmed")
	}

	host := w.issue(certs.Order{Role: certs.Host, Name: "web-17"})
	noList := filepath.Join(t.TempDir(), certs.IssuedFile)
	w.wantText(w.cli(2, "certs", "revoke", host.ID, "--yes", "--issued", noList), "is revoked, but")
	w.wantError(failure(host.sdk.Raw().GetTopology(w.ctx, &api.GetTopologyRequest{})), api.Unauthenticated)
	w.cli(0, "certs", "revoke", host.ID, "--yes", "--issued", noList, "--unlisted")
	w.cli(0, "certs", "revoke", host.ID, "--yes")
}

func TestTheLastNodeThatCanOpenTheNewestRootKeyMayNotStop(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 1, time.Hour))
	nodes := w.cluster.Nodes()
	ownFile := w.cluster.MasterKey() + ".own"
	w.check(exec.Command("cp", "-a", w.cluster.MasterKey(), ownFile).Run())
	w.cli(0, "keys", "add", ownFile)
	nodes[0].Stop()
	w.reconfigure(nodes[0], func(c *config.Node) { c.MasterKey = ownFile })
	for _, node := range nodes[1:] {
		node.Stop()
	}
	for _, change := range []string{"rotate", "add-root"} {
		w.cli(0, "keys", change, "--config", nodes[0].Config, "--nodes-stopped")
	}
	for _, node := range nodes {
		w.start(node)
	}
	eventually(w, "all replicas are ready, and two nodes lack the key", func() bool {
		status, _ := w.sdk.Raw().GetStatus(w.ctx, &api.GetStatusRequest{})
		var ready, lacking int
		for _, node := range status.GetNodes() {
			if slices.ContainsFunc(node.Replicas, (*api.ReplicaStatus).GetReady) {
				ready++
			}
			if slices.ContainsFunc(node.Problems, func(p *api.Problem) bool { return p.Kind == "keyring_mismatch" }) {
				lacking++
			}
		}
		return ready == 3 && lacking == 2
	})
	w.publish("", 1)
	w.cli(0, "node", "may-stop", nodes[1].URL, "--wait", "1m")
	if w.exitsWell("node", "may-stop", nodes[0].URL) {
		t.Errorf("the only node that has the key may stop")
	}
}
