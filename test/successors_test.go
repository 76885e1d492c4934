package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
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
)

// A rule, prune or a squash deletes a snapshot only in favour of one that is certainly there.

// While prune waits for its answer, the newest snapshot is deleted, or is given a short expiry.
func TestPruneSparesASnapshotWhoseSuccessorGoes(t *testing.T) {
	t.Parallel()
	cluster := startTenants(t, local.Options{Nodes: 1, Shards: 2})
	for name, meanwhile := range map[string]func(*world, saved){
		"NewestIsDeleted":    func(w *world, newest saved) { w.cli(0, "rm", "--now", "--yes", newest.Id) },
		"NewestGetsAnExpiry": func(w *world, newest saved) { w.cli(0, "snapshot", "expire", newest.Id, "--ttl", "1h") },
	} {
		t.Run(name, func(t *testing.T) {
			w := enter(t, cluster)
			older := w.checkpointWith(0, nil)
			time.Sleep(50 * time.Millisecond)
			newest := w.checkpointWith(0, nil)
			w.cli(0, "name", "set", "older:"+name, older.Id)
			prune := w.command(localtest.Binary(w), "prune", "--namespace", w.namespace(), "--keep-last", "1", "--named")
			answer, err := prune.StdinPipe()
			w.check(err)
			question, err := prune.StderrPipe()
			w.check(errors.Join(err, prune.Start()))
			_, err = question.Read(make([]byte, 1))
			w.check(err)
			meanwhile(w, newest)
			fmt.Fprintln(answer, "y")
			_, _ = io.Copy(io.Discard, question)
			err = prune.Wait()
			if _, _, gone := w.sdk.Snapshot(w.ctx, older.Id); errors.Is(gone, api.SnapshotDeleted) {
				t.Fatalf("prune --keep-last 1 (error: %v) deleted %s, the only snapshot that would have lasted; what is left is %v", err, older.Id, w.listed())
			}
			w.check(err)
			w.restore(older)
			w.wantText(w.cli(0, "snapshot", "get", "older:"+name), older.Id)
		})
	}
}

// The node itself checks what a deletion is in favour of, because the request may be late.
func TestADeletionInFavourOfOthersNeedsThemAll(t *testing.T) {
	t.Parallel()
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 2}))
	older := w.checkpointWith(0, nil)
	kept := w.checkpointWith(0, nil)
	expiring := w.checkpointWith(time.Hour, nil)
	deleted := w.checkpointWith(0, nil)
	w.delete(deleted)
	foreign, err := w.trySave("", 1, client.PublishOptions{Namespace: "another"})
	w.check(err)
	spared := func(inFavourOf ...string) bool {
		reply, err := w.sdk.Raw().DeleteSnapshot(w.ctx, &api.DeleteSnapshotRequest{Snapshot: older.Id, InFavourOf: inFavourOf})
		w.check(err)
		return reply.Spared
	}
	for _, unfit := range []saved{expiring, deleted, foreign, older} {
		w.expect(spared(kept.Id, unfit.Id), "a deletion in favour of "+unfit.Id)
	}
	w.restore(older)
	w.expect(!spared(kept.Id), "a snapshot to be spared although its successor is there")
	w.wantListed(kept.Id, expiring.Id)
}

// The store loses an object of the newest snapshot. Either nobody has noticed yet, or an operator has
// dismissed the alarm.
func TestALostSnapshotDisplacesNoGoodOne(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T) (w *world, good saved) {
		t.Parallel()
		w = enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 1}))
		good = w.checkpointWith(0, nil)
		time.Sleep(50 * time.Millisecond)
		lost := w.checkpointWith(0, nil)
		w.check(os.Remove(objectPath(w.store, lost.layers[0].Key)))
		return w, good
	}
	wantKept := func(w *world, good saved, by string) {
		for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			if _, _, err := w.sdk.Snapshot(w.ctx, good.Id); errors.Is(err, api.SnapshotDeleted) {
				w.Fatalf("%s deleted %s, the only snapshot that could be restored, and kept one whose object is gone", by, good.Id)
			}
		}
		w.restore(good)
	}
	t.Run("RuleAfterADismissedAlarm", func(t *testing.T) {
		w, good := start(t)
		w.cli(5, "fsck")
		w.expect(w.collector(0).Paused != "", "no alarm")
		w.check(w.sdk.SetRetention(w.ctx, w.namespace(), &api.RetentionRule{KeepLast: 1}))
		wantKept(w, good, "a rule, while the alarm rings,")
		w.cli(0, "gc", "resume", "--alarm")
		wantKept(w, good, "after gc resume, the rule")
	})
	t.Run("PruneBeforeAnybodyHasNoticed", func(t *testing.T) {
		w, good := start(t)
		w.wantText(w.cli(4, "prune", "--yes", "--keep-last", "1", "--namespace", w.namespace()), "fsck")
		wantKept(w, good, "prune --keep-last 1")
	})
	t.Run("RuleGoesOnWithOtherLabels", func(t *testing.T) {
		t.Parallel()
		w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) {
			// The collector does not notice the loss.
			c.Collector = config.Collector{TokenWindow: time.Hour, MarkRest: time.Hour, ReconcileRest: time.Hour, RetentionRest: 100 * time.Millisecond}
		}}))
		save := func(sandbox string) saved {
			time.Sleep(50 * time.Millisecond)
			return w.checkpointWith(0, map[string]string{"sandbox": sandbox})
		}
		good := save("a")
		lost := save("a")
		due := save("b")
		save("b")
		w.check(os.Remove(objectPath(w.store, lost.layers[0].Key)))
		w.check(w.sdk.SetRetention(w.ctx, w.namespace(), &api.RetentionRule{KeepLast: 1, PerLabel: "sandbox"}))
		eventually(w, "the rule acts on the other sandbox", func() bool { return !slices.Contains(w.listed(), due.Id) })
		wantKept(w, good, "a rule, before anybody has noticed,")
	})
}

// The newest snapshot's object answers a HEAD, but the store cannot send it, and no shard has noticed.
func TestPruneStopsAtASnapshotThatCannotBeRead(t *testing.T) {
	var failing atomic.Pointer[string]
	w := alteredStore(t, config.Collector{}, func(r *http.Response) {
		if key := failing.Load(); key != nil && r.Request.Method == http.MethodGet && strings.HasSuffix(r.Request.URL.Path, *key) {
			r.StatusCode = http.StatusInternalServerError
			setBody(r, []byte("<Error><Code>InternalError</Code></Error>"))
		}
	})
	good := w.publish("", 1)
	time.Sleep(50 * time.Millisecond)
	newest := w.publish("", 1)
	failing.Store(&newest.layers[0].Key)
	w.wantText(w.cli(7, "prune", "--namespace", w.namespace(), "--keep-last", "1", "--yes"), newest.Id, "cannot be read")
	w.restore(good)
	failing.Store(nil)
	w.prune("--keep-last", "1")
	w.wantListed(newest.Id)
}

// A deletion can name only 1,000 snapshots that must still be there, so prune promises to keep no more.
func TestPruneKeepsNoMoreThanItCanCheck(t *testing.T) {
	t.Parallel()
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 1}))
	w.prune("--keep-last", "1000")
	w.wantText(w.cli(2, "prune", "--yes", "--keep-last", "1001"), "at most 1000")
}

// The store has changed some bytes in the middle of the newest snapshot's object, and nobody has read that since.
func TestADamagedSnapshotDisplacesNoGoodOne(t *testing.T) {
	t.Parallel()
	cluster := startTenants(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) { c.Collector.ScrubMiB = 0 }})
	damage := func(w *world, key string) {
		object, err := os.OpenFile(objectPath(w.store, key), os.O_RDWR, 0)
		w.check(err)
		_, err = object.WriteAt([]byte("these are not the bytes that were stored"), 1<<19)
		w.check(errors.Join(err, object.Close()))
	}
	t.Run("Prune", func(t *testing.T) {
		w := enter(t, cluster)
		w.checkpointWith(0, nil)
		time.Sleep(50 * time.Millisecond)
		good := w.checkpointWith(0, nil)
		time.Sleep(50 * time.Millisecond)
		damaged := w.saveIn(w.namespace(), good.Head, 1<<20)
		w.prune("--keep-last", "2") // what this finds must not be relied on later
		damage(w, damaged.layers[0].Key)
		w.wantText(w.cli(4, "prune", "--yes", "--namespace", w.namespace(), "--keep-last", "1"), "fsck")
		w.restore(good)
	})
	t.Run("Squash", func(t *testing.T) {
		w := enter(t, cluster)
		good := w.checkpointWith(0, nil)
		damaged, err := w.trySave("", 1<<20, client.PublishOptions{Namespace: w.namespace(), CopyOf: good.Id})
		w.check(err)
		damage(w, damaged.layers[0].Key)
		_, err = w.sdk.Raw().DeleteSnapshot(w.ctx, &api.DeleteSnapshotRequest{Snapshot: good.Id, ReplacedBy: damaged.Id})
		w.wantError(err, api.InvalidArgument)
		w.restore(good)
	})
}

// A slowBody gives 32 KiB a second.
type slowBody struct{ io.ReadCloser }

func (b slowBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), 32<<10)])
	time.Sleep(time.Duration(n) * time.Second / (32 << 10))
	return n, err
}

// Reading the newest snapshot takes longer than a call may last, and than prune waits for one that cannot be read.
func TestPruneWaitsForASnapshotThatIsSlowToRead(t *testing.T) {
	var slow atomic.Pointer[string]
	w := alteredStore(t, config.Collector{}, func(r *http.Response) {
		if key := slow.Load(); key != nil && r.Request.Method == http.MethodGet && strings.HasSuffix(r.Request.URL.Path, *key) {
			r.Body = slowBody{r.Body}
		}
	})
	w.publish("", 1)
	time.Sleep(50 * time.Millisecond)
	newest := w.saveIn(w.namespace(), "", 22*32<<10)
	slow.Store(&newest.layers[0].Key)
	w.prune("--keep-last", "1")
	w.wantListed(newest.Id)
}

// frontNodes puts a proxy before each node. It calls the hooks before it passes on a request, and a successful reply.
func frontNodes(t *testing.T, onRequest, onReply func(path string)) func(name, listen string) (string, error) {
	var both, http2 http.Protocols
	both.SetHTTP1(true)
	both.SetUnencryptedHTTP2(true)
	http2.SetUnencryptedHTTP2(true)
	return func(name, listen string) (string, error) {
		if !strings.HasPrefix(name, "node") {
			return "http://" + listen, nil
		}
		proxies := map[int]*httputil.ReverseProxy{}
		for major, transport := range map[int]*http.Transport{1: {}, 2: {Protocols: &http2}} {
			proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listen})
			proxy.Transport = transport
			proxy.FlushInterval = -1
			proxy.ErrorLog = log.New(io.Discard, "", 0)
			proxy.ModifyResponse = func(reply *http.Response) error {
				if reply.StatusCode == http.StatusOK {
					onReply(reply.Request.URL.Path)
				}
				return nil
			}
			proxies[major] = proxy
		}
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			onRequest(r.URL.Path)
			proxies[r.ProtoMajor].ServeHTTP(w, r)
		}))
		server.Config.Protocols = &both
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.Start()
		t.Cleanup(func() { _ = server.Config.Close() })
		return server.URL, nil
	}
}

// A slowMessage holds up the messages of one call between nodes.
type slowMessage struct {
	procedure string
	pass      atomic.Pointer[chan struct{}]
	held      atomic.Bool
}

// during starts some work, and calls meanwhile while that work's message is held up. It reports whether
// there was such a message before the work was done. There is none between shards that have one leader.
func (m *slowMessage) during(w *world, start func(), done func() bool, meanwhile func()) (held bool) {
	pass := make(chan struct{})
	defer close(pass)
	m.held.Store(false)
	m.pass.Store(&pass)
	defer m.pass.Store(nil)
	start()
	eventually(w, "the message is sent, or the work is done", func() bool { return m.held.Load() || done() })
	if !m.held.Load() {
		return false
	}
	meanwhile()
	return true
}

func (m *slowMessage) hold(path string) {
	if path != m.procedure {
		return
	}
	if pass := m.pass.Load(); pass != nil {
		m.held.Store(true)
		<-*pass
	}
}

// A caller that keeps listing a namespace does not keep its rule from deleting, even without credentials.
func TestReadersDoNotStarveARuleWithoutTLS(t *testing.T) {
	t.Parallel()
	var slowed atomic.Bool
	slowConfirmation := func(path string) {
		if path == api.PeerServiceConfirmSuccessorsProcedure {
			slowed.Store(true)
			time.Sleep(500 * time.Millisecond)
		}
	}
	cluster := startTenants(t, local.Options{Nodes: 3, Shards: 6, Front: frontNodes(t, func(string) {}, slowConfirmation)})
	w := enter(t, cluster)
	for round := 0; !slowed.Load(); round++ { // No message crosses the network between shards that have one leader.
		namespace := fmt.Sprint("round-", round)
		w.check(w.sdk.SetRetention(w.ctx, namespace, &api.RetentionRule{KeepLast: 1}))
		for range 2 {
			_, err := w.trySave("", 1, client.PublishOptions{Namespace: namespace})
			w.check(err)
			time.Sleep(20 * time.Millisecond)
		}
		eventually(w, "the rule has deleted the older snapshot", func() bool {
			page, err := w.sdk.Raw().ListSnapshots(w.ctx, &api.ListSnapshotsRequest{Namespace: namespace})
			return err == nil && len(page.Snapshots) == 1
		})
	}
}

// One message between nodes is slow. Meanwhile a user deletes the snapshot that is to take another's
// place, and then sees that the other is still there. It must stay, whichever message that is.
func TestASlowMessageDeletesNoSnapshotThatWasSeenToBeTheLast(t *testing.T) {
	t.Parallel()
	deleteDue := &slowMessage{procedure: api.PeerServiceDeleteDueProcedure}
	checkCopy := &slowMessage{procedure: api.PeerServiceCheckCopyProcedure}
	confirm := &slowMessage{procedure: api.PeerServiceConfirmSuccessorsProcedure}
	cluster := startTenants(t, local.Options{Nodes: 3, Shards: 6, Front: frontNodes(t, deleteDue.hold, func(path string) {
		checkCopy.hold(path)
		confirm.hold(path)
	})})
	for _, c := range []struct {
		name, by, seenBy string
		slow             *slowMessage
	}{
		{"RulesRequest", "rule", "get", deleteDue},
		{"RulesLastCheck", "rule", "list", confirm},
		{"SquashsFirstCheck", "squash", "get", checkCopy},
		{"SquashsLastCheck", "squash", "get", confirm},
		{"PrunesLastCheck", "prune", "pin", confirm},
		{"PrunesLastCheckAndAnExpiry", "prune", "expiry", confirm},
		{"PrunesLastCheckAndWhy", "prune", "why", confirm},
		{"PrunesLastCheckAndAName", "prune --named", "get", confirm},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := enter(t, cluster)
			for i := range 60 {
				if raceWithDeletion(w, fmt.Sprint(c.name, "-", i), c.by, c.seenBy, c.slow) {
					return
				}
			}
			t.Fatal("no such message crossed the network")
		})
	}
}

// raceWithDeletion is one round of that test, in a new namespace. It reports whether the message was held up.
func raceWithDeletion(w *world, namespace, by, seenBy string, slow *slowMessage) bool {
	older, err := w.trySave("", 1, client.PublishOptions{Namespace: namespace})
	w.check(err)
	options := client.PublishOptions{Namespace: namespace}
	if by == "squash" {
		options.CopyOf = older.Id
	}
	time.Sleep(20 * time.Millisecond)
	successor, err := w.trySave("", 1, options)
	w.check(err)

	name := strings.ToLower(namespace) + ":older"
	var work sync.WaitGroup
	prune := w.command(localtest.Binary(w), "prune", "--namespace", namespace, "--keep-last", "1", "--yes", "--now")
	start := func() {
		switch by {
		case "rule":
			w.check(w.sdk.SetRetentionNow(w.ctx, namespace, &api.RetentionRule{KeepLast: 1}))
		case "squash":
			work.Go(func() { _ = w.sdk.ReplaceSquashed(w.ctx, older.Id, successor.Id) }) // it fails if the copy goes
		case "prune":
			work.Go(func() { _ = prune.Run() })
		case "prune --named":
			w.cli(0, "name", "set", name, older.Id)
			prune.Args = append(prune.Args, "--named")
			work.Go(func() { _ = prune.Run() })
		}
	}
	isDeleted := func() bool { // it must not read the snapshot, which would end the deletion before its time
		head, err := w.sdk.Raw().GetLayer(w.ctx, &api.GetLayerRequest{Layer: older.Head})
		return errors.Is(err, api.NotFound) || err == nil && head.Layer.State != api.LayerState_LAYER_STATE_SEALED
	}
	held := slow.during(w, start, isDeleted, func() {
		w.check(w.sdk.DeleteSnapshot(w.ctx, successor.Id))
		switch seenBy {
		case "get":
			_, _, err := w.sdk.Snapshot(w.ctx, older.Id)
			w.check(err)
		case "list":
			page, err := w.sdk.Raw().ListSnapshots(w.ctx, &api.ListSnapshotsRequest{Namespace: namespace})
			w.check(err)
			w.expect(len(page.Snapshots) == 1, page)
		case "why":
			why, err := w.sdk.Raw().ExplainLayer(w.ctx, &api.ExplainLayerRequest{Layer: older.Head})
			w.check(err)
			w.expect(len(why.Relatives[0].Snapshots) == 1, why)
		case "pin":
			w.check(w.pin(older.Id).Release(w.ctx))
		case "expiry":
			_, err := w.sdk.Raw().SetExpiry(w.ctx, &api.SetExpiryRequest{Token: w.begun(older.Id), Snapshot: older.Id, TtlMs: time.Hour.Milliseconds()})
			w.check(err)
		}
	})
	work.Wait()
	if held {
		letRetentionRun()
		w.restore(older)
	}
	if held && by == "prune --named" {
		w.wantText(w.cli(0, "snapshot", "get", name), older.Id)
	}
	return held
}

// A deletion that comes too late for a squash says where the data went.
func TestDeleteSnapshotSaysThatTheDataLivesOn(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1}))
	original := w.pushText("", "a secret")
	squashed := w.cli(0, "squash", original.Id)
	err := w.sdk.DeleteSnapshot(w.ctx, original.Id)
	replaced, says := errors.AsType[*client.ReplacedError](err)
	w.expect(says && replaced.By == squashed, fmt.Sprint("the error ", err))
}

// An admin gives a tenant's snapshot a name that the tenant may not list, and the tenant squashes it.
func TestASquashEndsIfANameIsHiddenFromItsCaller(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	key := w.cli(0, "api-key", "create", "ada", "--write", "team")
	asTenant := func(ctx context.Context, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, localtest.Binary(w), args...)
		cmd.Env = append(w.command("true").Env, "TIDEMARK_HOLDER=", "TIDEMARK_CREDENTIAL=", "TIDEMARK_API_KEY="+key, "TIDEMARK_AUTHORITY="+w.authorityFile())
		return cmd
	}
	push := func() string {
		return w.run(asTenant(w.ctx, "push", "--namespace", "team", "disk="+w.file([]byte("data"))), 0)
	}

	snapshot := push()
	w.cli(0, "name", "set", "python:latest", snapshot)
	w.wantText(w.run(asTenant(w.within(timeout), "squash", snapshot), 4), "cannot move", "its copy was deleted")
	page, err := w.sdk.Raw().ListSnapshots(w.ctx, &api.ListSnapshotsRequest{Namespace: "team"})
	w.check(err)
	w.expect(len(page.Snapshots) == 1, page)
	w.wantFiles("python:latest", map[string][]byte{"disk": []byte("data")})
}

// The store damages a squash's copy. The command line was right, so the exit code must not blame it.
func TestASquashWhoseCopyIsDamagedIsRefused(t *testing.T) {
	var original atomic.Pointer[string]
	w := alteredStore(t, config.Collector{}, func(r *http.Response) {
		key := original.Load()
		path := r.Request.URL.Path
		readsLayer := r.Request.Method == http.MethodGet && r.StatusCode < 300 && strings.Contains(path, "/layers/")
		if key == nil || !readsLayer || strings.HasSuffix(path, *key) {
			return
		}
		body, _ := io.ReadAll(r.Body)
		setBody(r, make([]byte, len(body)))
	})
	snapshot := w.pushText("", "data")
	original.Store(&w.chain(snapshot.Id)[0].Key)
	w.wantText(w.cli(4, "squash", snapshot.Id), "cannot be restored")
	w.wantFiles(snapshot.Id, map[string][]byte{"disk": []byte("data")})
}
