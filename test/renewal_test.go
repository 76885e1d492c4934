package test

import (
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// renew moves a new credential over a file, and returns its ID.
func (w *world) renew(path string, o certs.Order) string {
	w.Helper()
	who, err := certs.Issue(w.cluster.Authority(), o, path+".new")
	w.check(err)
	w.check(os.Rename(path+".new", path))
	return who.ID
}

// shownBy returns the ID of the certificate that a node shows to a new connection.
func (w *world) shownBy(node *local.Process, as *bearer) string {
	w.Helper()
	conn, err := tls.Dial("tcp", strings.TrimPrefix(node.URL, "https://"), as.ClientTLS())
	w.check(err)
	defer conn.Close()
	return certs.IdentityOf(conn.ConnectionState().PeerCertificates[0]).ID
}

// runSandboxes has a machine restore and checkpoint a tenant's snapshot again and again, and
// fails the test at any error. progress waits until each has done that some more times.
func (w *world) runSandboxes(t *tenant, m machine, s saved) (progress func(), stop func()) {
	var rounds [4]atomic.Int64
	var stopped atomic.Bool
	var running sync.WaitGroup
	round := func() error {
		grant, err := t.Sign(client.Grant{Host: m.Name, Snapshot: s.Id, Namespace: t.namespace, Deadline: time.Now().Add(time.Hour)})
		if err != nil {
			return err
		}
		hold, err := m.WithGrant(grant).Pin(w.ctx, s.Id)
		if err != nil {
			return err
		}
		next, err := w.checkpoint(m.Citing(hold.ID()), hold.Head(), client.PublishOptions{})
		if err == nil && next.Namespace != t.namespace {
			err = errors.New("a checkpoint went to " + next.Namespace)
		}
		if err == nil {
			err = t.sdk.DeleteSnapshot(w.ctx, next.Id)
		}
		return errors.Join(err, readAll(w.ctx, hold), hold.Release(w.ctx))
	}
	for i := range rounds {
		running.Go(func() {
			for !stopped.Load() {
				if err := round(); err != nil {
					w.Errorf("a sandbox failed: %v", err)
					return
				}
				rounds[i].Add(1)
			}
		})
	}
	progress = func() {
		for i := range rounds {
			before := rounds[i].Load()
			eventually(w, "a sandbox goes on", func() bool { return w.Failed() || rounds[i].Load() > before+5 })
		}
	}
	stop = func() {
		stopped.Store(true)
		running.Wait()
	}
	w.Cleanup(stop)
	return progress, stop
}

// Every connection is opened with the old certificates, which then expire or are revoked under load.
func TestCertificatesRenewWithoutARestart(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithGrants(t, 2))
	ada := w.newTenant()
	m := w.newMachine()
	nodeFile := local.Credential(filepath.Dir(w.cluster.Path()), certs.Node)
	node := certs.Order{Role: certs.Node, Name: "127.0.0.1"}
	host := certs.Order{Role: certs.Host, Name: m.Name}
	oldNode := w.shownBy(w.cluster.Nodes()[0], m.bearer)
	progress, stop := w.runSandboxes(ada, m, w.publishAs(ada))
	began := time.Now()
	progress()

	// The next call of progress must end before these certificates do, or the test never renews them.
	brief := max(8*time.Second, 4*time.Since(began))
	node.Valid = brief
	host.Valid = brief
	expiry := time.Now().Add(brief)
	w.renew(nodeFile, node)
	w.renew(m.path, host)
	w.revokeID(m.bearer.ID)
	w.revokeID(oldNode)
	progress()

	node.Valid = 0
	host.Valid = 0
	newNode := w.renew(nodeFile, node)
	newHost := w.renew(m.path, host)
	time.Sleep(time.Until(expiry.Add(time.Second)))
	progress()
	if last, err := w.checkpoint(m.WithGrant(w.grant(ada, m, "")), "", client.PublishOptions{}); last.GetPublishedBy().GetCredential() != newHost {
		t.Errorf("the host published %v (%v), and should have the credential %s", last.Snapshot, err, newHost)
	}

	// An operator copies half a file, and then somebody else's.
	for _, mistake := range []func(){
		func() { w.check(os.WriteFile(nodeFile, []byte("-----BEGIN"), 0o600)) },
		func() { w.renew(nodeFile, host) },
	} {
		mistake()
		for _, p := range w.cluster.Nodes() {
			if shown := w.shownBy(p, m.bearer); shown != newNode {
				t.Errorf("%s shows %s, want %s", p.Name, shown, newNode)
			}
		}
	}
	eventually(w, "status reports the file", func() bool {
		status, _ := w.command(localtest.Binary(w), "status").CombinedOutput() // it fails if there is a problem
		return strings.Contains(string(status), "another role")
	})
	stop()
}

// No failover may turn a request that is granted into a refusal, which would be final.
func TestGrantsThroughFailovers(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithGrants(t, 2))
	ada := w.newTenant()
	revoked := w.newTenant()
	m := w.newMachine()
	lapsed, citing := w.schedule(revoked, m, w.publishAs(revoked))
	w.revokeID(revoked.id)
	s := w.publishAs(ada)
	progress, stop := w.runSandboxes(ada, m, s)
	for _, node := range w.cluster.Nodes() {
		progress()
		node.Kill()
		progress()
		w.wantErrors(api.NotGranted, map[string]error{"another tenant's layer": failure(citing.PinLayer(w.ctx, s.Head))})
		w.restart(node)
		w.wantErrors(api.GrantLapsed, map[string]error{"a revoked key's hold": failure(citing.AddLayers(w.ctx, lapsed.Head(), randomLayers(1)...))})
	}
	stop()
	if holds := w.holds(m.Host); !slices.Equal(holds, []string{lapsed.ID()}) {
		t.Errorf("the host is left with the holds %v", holds)
	}
}
