package test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// Host A's upload stalls, while host B resumes the sandbox and confirms two checkpoints. A's older data
// is published last, with a fresh token, and must not displace B's.
func TestAStalledUploadDisplacesNoLaterCheckpoint(t *testing.T) {
	t.Parallel()
	var stall atomic.Pointer[storetap.Stall]
	tap := &storetap.Tap{Request: func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		stall.Load().Await(t.Context(), r)
		store.ServeHTTP(w, r)
	}}
	t.Cleanup(tap.Close)
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 2, Front: tap.Front}))
	b, err := w.sdk.Register(w.ctx, "second-host", "1")
	w.check(err)
	push := func(host *client.Host, parent, path string) (*api.Snapshot, error) {
		time.Sleep(20 * time.Millisecond)
		return files.Push(w.ctx, host, files.PushOptions{
			Parent: parent, Files: []files.File{{Name: "disk", Path: path}}, Namespace: w.namespace(), Labels: map[string]string{"sandbox": "17"},
		})
	}
	isDeleted := func(s *api.Snapshot) bool {
		_, _, err := w.sdk.Snapshot(w.ctx, s.Id)
		return errors.Is(err, api.SnapshotDeleted)
	}
	w.check(w.sdk.SetRetention(w.ctx, w.namespace(), &api.RetentionRule{KeepLast: 1, PerLabel: "sandbox"}))
	first, err := push(w.host, "", w.file([]byte("the first state")))
	w.check(err)

	stall.Store(storetap.NewStall())
	stale := w.file([]byte("what A had"))
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, _ = push(w.host, first.Id, stale) // a refusal would be fine
	}()
	<-stall.Load().Reached
	latest := first
	for _, text := range []string{"B's first state", "B's last state"} {
		latest, err = push(b, latest.Id, w.file([]byte(text)))
		w.check(err)
	}
	eventually(w, "the rule has deleted the first checkpoint", func() bool { return isDeleted(first) })
	close(stall.Load().Ended)
	<-done

	for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if isDeleted(latest) {
			t.Fatalf("the rule deleted %s, the last checkpoint that the sandbox's new host confirmed, and kept only %v, whose data was read before it", latest.Id, w.listed())
		}
	}
	w.wantFiles(latest.Id, map[string][]byte{"disk": []byte("B's last state")})
}

// Host A cannot reach the cluster when its push starts, and waits. Host B's push starts later, and is confirmed first.
func TestAPushThatWaitsAtItsStartDisplacesNoLaterPush(t *testing.T) {
	t.Parallel()
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 1}))
	node, err := url.Parse(w.cluster.Nodes()[0].URL)
	w.check(err)
	var waiting atomic.Bool
	healed, heal := context.WithCancel(t.Context())
	defer heal()
	network := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		waiting.Store(true)
		<-healed.Done()
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(reply, r)
	}))
	t.Cleanup(network.Close)
	stale := w.command(localtest.Binary(w), "push", "--node", network.URL, "--namespace", w.namespace(), "disk="+w.file([]byte("older")))
	stale.Stderr = t.Output()
	w.check(stale.Start())
	eventually(w, "the push waits", waiting.Load)

	newer := w.pushText("", "newer")
	time.Sleep(20 * time.Millisecond)
	heal()
	w.check(stale.Wait())
	w.prune("--keep-last", "1")
	w.wantFiles(newer.Id, map[string][]byte{"disk": []byte("newer")})
}

// One node's clock is slow, and a request that is just as late seems to confirm it. Neither that nor a
// clock that is slow by less than a second may make prune delete the newest push.
func TestOneSlowNodeMakesPruneDeleteNothingNew(t *testing.T) {
	t.Parallel()
	// start returns a cluster of one shard, and a function that sets the clock of that shard's leader alone.
	start := func(t *testing.T) (*world, func(time.Duration)) {
		dir := t.TempDir()
		w := enter(t, startTenants(t, local.Options{Nodes: 3, Shards: 1, Configure: func(_ int, c *config.Node) {
			c.Testing.ClockFile = filepath.Join(dir, filepath.Base(c.URL))
		}}))
		return w, func(offset time.Duration) {
			w.check(os.WriteFile(filepath.Join(dir, filepath.Base(w.leaderOf(0))), []byte(offset.String()), 0o600))
			time.Sleep(250 * time.Millisecond) // the node reads it ten times a second
		}
	}
	// lateRequest sends a pin whose token was made some time ago, by a right clock.
	lateRequest := func(w *world, snapshot string, by time.Duration) {
		old := ids.TokenAt(time.Now().Add(-by).UnixMilli(), 0, uint64(time.Now().UnixNano()))
		ask(w, w.sdk.Raw().Pin, &api.PinRequest{Token: old.String(), Holder: w.host.ID(), Target: &api.PinRequest_Snapshot{Snapshot: snapshot}})
	}
	wantNewestKept := func(w *world, older, newest *api.Snapshot) {
		w.prune("--keep-last", "1")
		if _, _, err := w.sdk.Snapshot(w.ctx, newest.Id); errors.Is(err, api.SnapshotDeleted) {
			w.Fatalf("prune --keep-last 1 deleted the newest push, %s, which was dated %d ms before the push that preceded it",
				newest.Id, older.CreatedUnixMs-newest.CreatedUnixMs)
		}
	}

	t.Run("NoLateRequest", func(t *testing.T) {
		t.Parallel()
		w, setClock := start(t)
		older := w.pushText("", "older")
		setClock(-6 * time.Second)
		wantNewestKept(w, older, w.pushText("", "newest"))
	})
	t.Run("OneLateRequest", func(t *testing.T) {
		t.Parallel()
		w, setClock := start(t)
		older := w.pushText("", "older")
		setClock(-6 * time.Second)
		lateRequest(w, older.Id, 6*time.Second)
		wantNewestKept(w, older, w.pushText("", "newest"))
	})
	t.Run("UnderASecond", func(t *testing.T) {
		t.Parallel()
		w, setClock := start(t)
		older := w.pushText("", "older")
		setClock(-900 * time.Millisecond)
		wantNewestKept(w, older, w.pushText("", "newest"))
	})
	t.Run("OlderThan", func(t *testing.T) {
		t.Parallel()
		w, setClock := start(t)
		first := w.pushText("", "first")
		setClock(-90 * time.Second)
		lateRequest(w, first.Id, 90*time.Second)
		fresh := w.pushText("", "fresh")
		setClock(0)
		w.prune("--older-than", "1m")
		if _, _, err := w.sdk.Snapshot(w.ctx, fresh.Id); errors.Is(err, api.SnapshotDeleted) {
			t.Fatalf("prune --older-than 1m deleted %s, which was pushed a moment ago", fresh.Id)
		}
	})
}

// A root is published again after its child, and the node's clock then falls behind. A grandchild
// must still be dated after the snapshots of all its ancestors.
func TestASnapshotIsYoungerThanThoseOfAllItsAncestors(t *testing.T) {
	t.Parallel()
	clock := filepath.Join(t.TempDir(), "clock")
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) { c.Testing.ClockFile = clock }}))
	setClock := func(offset time.Duration) {
		w.check(os.WriteFile(clock, []byte(offset.String()), 0o600))
		time.Sleep(250 * time.Millisecond) // the node reads it ten times a second
	}
	for range 5 { // a slow machine can take longer than the clock is wrong
		setClock(0)
		root := w.publish("", 1)
		child := w.publish(root.Head, 1)
		grandchild := w.add(child.Head, randomLayers(1)...)
		w.check(grandchild.Seal(w.ctx))
		again := w.publishAt(0, root.Head)
		setClock(-900 * time.Millisecond)
		last := w.publishAt(0, grandchild.Head())
		if last.CreatedUnixMs <= again.CreatedUnixMs {
			t.Fatalf("%s is dated %d ms before %s, an earlier snapshot of its root", last.Id, again.CreatedUnixMs-last.CreatedUnixMs, again.Id)
		}
	}
}

// A template is published again by a host whose clock is fast by less than a second. Its descendant on
// another shard, which is published next, must be dated after it all the same.
func TestASnapshotIsYoungerThanThoseOfItsAncestorsOnOtherShards(t *testing.T) {
	t.Parallel()
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 2}))
	root := w.publish("", 1)
	template := w.publish(root.Head, 1)
	forks := w.forkAbroad(template)
	for _, ancestor := range []string{root.Head, template.Head} {
		descendant := w.add(forks[len(forks)-1].Head, randomLayers(1)...)
		w.check(descendant.Seal(w.ctx))
		again := w.publishAt(900*time.Millisecond, ancestor)
		if last := w.publishAt(0, descendant.Head()); last.CreatedUnixMs <= again.CreatedUnixMs {
			t.Fatalf("%s is dated %d ms before %s, an earlier snapshot of its ancestor", last.Id, again.CreatedUnixMs-last.CreatedUnixMs, again.Id)
		}
	}
}

// One wrong clock changes no snapshot's age, also if it is the clock of a node that has only just
// begun to lead, in a shard that has spent some time without a leader.
func TestASlowNewLeaderBackdatesNoSnapshot(t *testing.T) {
	t.Parallel()
	const slowBy = 4 * time.Second
	clock := filepath.Join(t.TempDir(), "clock")
	cluster := startTenants(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) { c.Testing.ClockFile = clock }})
	w := enter(t, cluster)
	head := w.publish("", 1).Head

	node := cluster.Nodes()[0]
	node.Stop()
	w.check(os.WriteFile(clock, []byte((-slowBy).String()), 0o600))
	time.Sleep(slowBy)
	w.restart(node)
	w.publish("", 1) // the shard serves again

	sent := time.Now().UnixMilli()
	snapshot := w.publishAt(0, head)
	if latest := max(snapshot.CreatedUnixMs, snapshot.LatestCreatedUnixMs); latest < sent {
		t.Fatalf("retention takes %s for %d ms older than it is", snapshot.Id, sent-latest)
	}
	if early := sent - snapshot.CreatedUnixMs; early > time.Second.Milliseconds() {
		t.Fatalf("%s is dated %d ms before its publish was sent", snapshot.Id, early)
	}
}

// A host and a node that share a machine have one clock. If that is fast, the node is no second witness
// for the time at which a writer begins, so it asks the store. Here the store is earlier than both.
func TestAHostAndANodeWithOneFastClockDoNotBeginLate(t *testing.T) {
	const fastBy = 20 * time.Second
	w := alteredStore(t, config.Collector{}, func(r *http.Response) {
		r.Header.Set("Date", time.Now().Add(-fastBy).UTC().Format(http.TimeFormat))
	})
	began, err := w.sdk.Begin(w.ctx)
	w.check(err)
	if early := time.Since(began); early < fastBy-2*time.Second-time.Millisecond {
		t.Fatalf("a writer begins only %v before the time of the fast clock", early)
	}
}
