package test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// pester tries a revoked credential on one node, as fast as it can, until stop
// is called. No try may succeed, however soon after the node's start it comes.
func pester(w *world, node *local.Process, revoked *bearer) (stop func()) {
	service := api.NewRepositoryServiceClient(revoked.http, node.URL)
	done := make(chan struct{})
	refused := make(chan struct{})
	refuse := sync.OnceFunc(func() { close(refused) })
	var wg sync.WaitGroup
	wg.Go(func() {
		for {
			switch _, err := service.GetTopology(w.ctx, &api.GetTopologyRequest{}); api.ReasonOf(err) {
			case api.Unauthenticated:
				refuse()
			case "":
				w.Errorf("%s took the revoked credential %s", node.Name, revoked.ID)
				refuse()
				return
			}
			select {
			case <-done:
				return
			case <-time.After(time.Millisecond):
			}
		}
	})
	halt := sync.OnceFunc(func() { close(done); wg.Wait() })
	w.Cleanup(halt)
	return func() {
		select {
		case <-refused:
		case <-time.After(timeout):
			w.Errorf("%s never said that the credential is revoked", node.Name)
		}
		halt()
	}
}

// A host works on over TLS while each node is killed in turn. Each comes back
// refusing a credential that was revoked in its absence, the last with no disk.
func TestCredentialsThroughFaults(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithGrants(t, 2))
	bases := w.publishOnEveryShard()
	worker := w.newMachine()
	w.host = worker.Host
	ada := w.newTenant("--read", bases[0].Namespace, "--write", w.namespace())
	l := load{grant: func(snapshot string) (string, error) {
		return ada.Sign(client.Grant{Host: worker.Name, Snapshot: snapshot, Namespace: w.namespace(), Deadline: time.Now().Add(time.Hour)})
	}}
	stopLoad := l.start(w, bases)
	var revoked *bearer
	for i, node := range w.cluster.Nodes() {
		name := rand.Text()
		revoked = w.issue(certs.Order{Role: certs.Host, Name: name})
		_, err := revoked.sdk.Register(w.ctx, name, "1")
		w.check(err)
		node.Kill()
		w.revoke(revoked)
		l.waitForProgress(w, "without "+node.Name)
		if i == 2 {
			w.check(os.RemoveAll(node.Dir))
		}
		stop := pester(w, node, revoked)
		w.restart(node)
		stop()
		l.waitForProgress(w, fmt.Sprint("with ", node.Name, " back"))
	}
	frozen := w.cluster.Nodes()[0]
	frozen.Freeze()
	l.waitForProgress(w, "with "+frozen.Name+" frozen")
	frozen.Thaw()
	w.check(frozen.Ready(w.within(timeout)))
	stopLoad()

	// With the store down, a node remembers what it knew, and serves.
	node := w.cluster.Nodes()[2]
	store := w.cluster.Stores()[0]
	store.Kill()
	node.Kill()
	stop := pester(w, node, revoked)
	w.restart(node)
	stop()
	w.restart(store)
	for _, s := range l.kept {
		grant, err := l.grant(s.Id)
		w.check(err)
		w.host = worker.WithGrant(grant)
		w.restore(s)
	}
	if _, err := os.Stat(filepath.Join(node.Dir, "catalog", "members")); err != nil {
		t.Errorf("a node with a credential does not save the member lists: %v", err)
	}
	if holds := w.holds(w.host); len(holds) > 0 {
		t.Errorf("the host is left with the holds %v", holds)
	}
}

// The leader of a shard is revoked under load, and runs on as a thief's would.
func TestRevokingANode(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithGrants(t, 3)
	w := enter(t, cluster)
	node := cluster.Nodes()[2]
	renew := func() *bearer {
		own := w.issue(certs.Order{Role: certs.Node, Name: "127.0.0.1"})
		node.Stop()
		w.reconfigure(node, func(c *config.Node) { c.Credential = own.path })
		w.restart(node)
		return own
	}
	stolen := renew()
	eventually(w, "the node leads a shard", func() bool { return slices.Contains(w.topology().Leaders, node.URL) })
	var l load
	stop := l.start(w, w.publishOnEveryShard())
	l.waitForProgress(w, "at first")

	w.revoke(stolen)
	honest := api.NewAdminServiceClient(w.issue(certs.Order{Role: certs.Admin, Name: "root"}).http, cluster.Nodes()[0].URL)
	eventually(w, "the others lead every shard, and do not call it", func() bool {
		status, err := honest.GetStatus(w.ctx, &api.GetStatusRequest{})
		return err == nil &&
			slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Url == node.URL && strings.Contains(n.Error, "is revoked") }) &&
			!slices.ContainsFunc(status.Shards, func(s *api.ShardStatus) bool { return s.Leader == node.URL || s.Error != "" })
	})
	l.waitForProgress(w, "with a node revoked")
	for _, path := range []string{"/cluster/report", "/cluster/raft/0", "/metrics"} {
		_, text := w.ask(stolen.http, "GET", cluster.Nodes()[0].URL+path, "")
		w.wantText(text, "is revoked")
	}

	renew()
	cluster.Nodes()[0].Kill()
	l.waitForProgress(w, "with the node back under a new credential")
	stop()
	for _, s := range l.kept {
		w.restore(s)
	}
}
