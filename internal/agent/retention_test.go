package agent_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// A cuttingNetwork stands before the node. It can cut one holder off, from its next Publish on.
type cuttingNetwork struct {
	node string

	mu      sync.Mutex
	holder  string
	cut     bool
	delayed func() // delivers the Publish that was on its way when the cut began
}

func (n *cuttingNetwork) front(t *testing.T) func(name, listen string) (string, error) {
	return func(name, listen string) (string, error) {
		if !strings.HasPrefix(name, "node") {
			return "http://" + listen, nil
		}
		n.node = "http://" + listen
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listen})
		proxy.ErrorLog = log.New(io.Discard, "", 0)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			switch {
			case r.URL.Path == mux.Path: // callers then make plain calls, which can be told apart
				http.NotFound(w, r)
			case n.loses(r, body):
				http.Error(w, "cut off", http.StatusServiceUnavailable)
			default:
				proxy.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(server.Close)
		return server.URL, nil
	}
}

func (n *cuttingNetwork) loses(r *http.Request, body []byte) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.holder == "" {
		return false
	}
	if !n.cut && strings.HasSuffix(r.URL.Path, "/Publish") && bytes.Contains(body, []byte(n.holder)) {
		n.cut = true
		path, kind := r.URL.Path, r.Header.Get("Content-Type")
		n.delayed = func() {
			if reply, err := http.Post(n.node+path, kind, bytes.NewReader(body)); err == nil {
				reply.Body.Close()
			}
		}
	}
	// A release names no holder. Those of the other host are retried, and hold nothing up.
	return n.cut && (bytes.Contains(body, []byte(n.holder)) || strings.HasSuffix(r.URL.Path, "/Release"))
}

func (n *cuttingNetwork) set(holder string) (delayed func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.holder = holder
	n.cut = false
	return n.delayed
}

// Host A's checkpoint times out, host B opens the snapshot before it and confirms two checkpoints,
// and then A's publish arrives. A rule that keeps the last checkpoint must keep B's.
func TestALatePublishDisplacesNoConfirmedCheckpoint(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"HostComesBack", "VolumeWasClosedFirst", "HostGoesOnCheckpointing"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			publishLateAfterAMove(t, name)
		})
	}
}

func publishLateAfterAMove(t *testing.T, variant string) {
	agenttest.NeedFUSE(t)
	localtest.AwaitRoom(t)
	ctx, cancel := context.WithTimeout(context.Background(), 2*timeout)
	t.Cleanup(cancel)
	w := &world{T: t, ctx: ctx}
	network := &cuttingNetwork{}
	w.cluster = localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Front: network.front(t), Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.RetentionRest = 100 * time.Millisecond
	}})
	var err error
	w.sdk, err = client.New(client.Config{Nodes: w.cluster.File().URLs()})
	w.check(err)
	t.Cleanup(func() { _ = w.sdk.Close(ctx) })
	a, b := w.startHost(), w.startHost()
	checkpoint := func(ctx context.Context, h host, model []byte) (string, error) {
		w.writeAt(h.Path("vm", "disk"), model, noise(page), 0)
		resp, err := h.CheckpointVolume(ctx, &api.CheckpointVolumeRequest{Name: "vm", Labels: map[string]string{"sandbox": "17"}})
		return resp.GetSnapshot().GetId(), err
	}
	w.run("retention", "set", "default", "--keep-last", "1", "--per-label", "sandbox", "--yes")

	onA, onB := make([]byte, mib), make([]byte, mib)
	a.create("vm", map[string]int64{"disk": mib})
	first, err := checkpoint(ctx, a, onA)
	w.check(err)
	network.set(a.Status().Holder)
	if _, err := checkpoint(w.within(3*time.Second), a, onA); err == nil {
		t.Fatal("the checkpoint of a host that is cut off succeeded")
	}
	if variant == "VolumeWasClosedFirst" {
		a.close("vm")
	}

	b.open("vm", first)
	_, err = checkpoint(ctx, b, onB)
	w.check(err)
	latest, err := checkpoint(ctx, b, onB)
	w.check(err)
	w.eventually("the rule has deleted the first checkpoint", func() bool {
		_, _, err := w.sdk.Snapshot(ctx, first)
		return errors.Is(err, api.SnapshotDeleted)
	})

	if variant == "VolumeWasClosedFirst" {
		if deliver := network.set(a.Status().Holder); deliver != nil {
			deliver()
		}
	}
	network.set("")
	if variant == "HostGoesOnCheckpointing" {
		for range 2 {
			_, _ = checkpoint(w.within(20*time.Second), a, onA) // a refusal would be fine
		}
	}
	for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if _, _, err := w.sdk.Snapshot(ctx, latest); errors.Is(err, api.SnapshotDeleted) {
			t.Fatalf("the rule deleted %s, the last checkpoint that the sandbox's new host confirmed, and kept only the old host's:\n%s", latest, w.run("ls"))
		}
	}
	w.wantSnapshot(latest, files{"disk": onB})

	// The next opening displaces the new host's checkpoint. The old host's stays until a rule gives up its branch.
	if variant != "VolumeWasClosedFirst" {
		a.close("vm")
	}
	b.close("vm")
	a.open("vm", latest)
	last, err := checkpoint(ctx, a, onB)
	w.check(err)
	w.eventually("the rule has deleted what was opened", func() bool {
		_, _, err := w.sdk.Snapshot(ctx, latest)
		return errors.Is(err, api.SnapshotDeleted)
	})
	plan, err := w.sdk.PlanRetention(ctx, "", nil)
	w.check(err)
	if plan.Examined > 2 || plan.Abandoned != plan.Examined-1 {
		t.Fatalf("the plan is %v, and should show no more than the old host's branch", plan)
	}
	w.run("retention", "set", "default", "--keep-last", "1", "--per-label", "sandbox", "--abandoned-after", "1s", "--yes")
	w.waitForOnly(last)
}

// waitForOnly waits until the default namespace has one snapshot.
func (w *world) waitForOnly(id string) {
	w.Helper()
	w.eventually("the rule has left only "+id, func() bool {
		var left []string
		for s, err := range w.sdk.Snapshots(w.ctx, "") {
			w.check(err)
			left = append(left, s.Id)
		}
		return slices.Equal(left, []string{id})
	})
}

// The grant fixes sandbox=17, and a fork is checkpointed with only step=2. It inherits sandbox=17,
// and must not take its original's place under a rule that counts by that label.
func TestAForkWithAnUnrelatedLabelKeepsItsOriginal(t *testing.T) {
	t.Parallel()
	agenttest.NeedFUSE(t)
	localtest.AwaitRoom(t)
	ctx, cancel := context.WithTimeout(context.Background(), 2*timeout)
	t.Cleanup(cancel)
	w := &world{T: t, ctx: ctx}
	w.cluster = localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Access.Grants = true
		c.Collector.RetentionRest = 100 * time.Millisecond
	}})
	var err error
	w.sdk, err = client.New(client.Config{Nodes: w.cluster.File().URLs(), Credential: w.cluster.Admin()})
	w.check(err)
	t.Cleanup(func() { _ = w.sdk.Close(ctx) })
	output := strings.Fields(w.run("api-key", "create", "scheduler", "--write", "ml", "--sign-grants"))
	signer, err := client.NewSigner(output[len(output)-1])
	w.check(err)
	credential := filepath.Join(t.TempDir(), "host.pem")
	w.run("certs", "issue", "host", "web-17", "--dir", w.cluster.Authority(), "--out", credential)
	h := w.startHost("--host", "web-17", "--credential", credential)
	grant, err := signer.Sign(client.Grant{
		Host: "web-17", Namespace: "ml", Labels: map[string]string{"sandbox": "17"}, HostLabels: []string{"step"}, Deadline: time.Now().Add(time.Hour),
	})
	w.check(err)
	w.run("retention", "set", "ml", "--keep-last", "1", "--per-label", "sandbox", "--yes")

	_, err = h.CreateVolume(ctx, &api.CreateVolumeRequest{Name: "vm", Files: map[string]int64{"disk": mib}, Grant: grant})
	w.check(err)
	content := files{"disk": make([]byte, mib)}
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	original := h.volume("checkpoint", "vm", "--label", "step=1")

	h.volume("open", "fork", "--fork-of", "vm")
	w.writeAt(h.Path("fork", "disk"), make([]byte, mib), noise(page), 0)
	// A refusal is a right answer too.
	_, _ = h.CheckpointVolume(ctx, &api.CheckpointVolumeRequest{Name: "fork", Labels: map[string]string{"step": "2"}})
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if _, _, err := w.sdk.Snapshot(ctx, original); errors.Is(err, api.SnapshotDeleted) {
			t.Fatalf("the rule deleted %s, the original's only checkpoint, in favour of its fork's:\n%s", original, w.run("ls", "--namespace", "ml"))
		}
	}
	w.wantSnapshot(original, content)
}
