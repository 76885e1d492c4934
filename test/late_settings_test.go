package test

import (
	"bytes"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// A delayingNetwork stands before the node, and can delay the requests of one call.
type delayingNetwork struct {
	node string

	mu      sync.Mutex
	call    string
	deliver func()
}

func (n *delayingNetwork) front(t *testing.T) func(name, listen string) (string, error) {
	return func(name, listen string) (string, error) {
		if !strings.HasPrefix(name, "node") {
			return "http://" + listen, nil
		}
		n.node = "http://" + listen
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listen})
		proxy.ErrorLog = log.New(io.Discard, "", 0)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if n.delays(r) {
				<-r.Context().Done()
				return
			}
			proxy.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		return server.URL, nil
	}
}

func (n *delayingNetwork) delays(r *http.Request) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.call == "" || !strings.HasSuffix(r.URL.Path, n.call) {
		return false
	}
	body, _ := io.ReadAll(r.Body)
	path, kind := r.URL.Path, r.Header.Get("Content-Type")
	n.deliver = func() {
		if reply, err := http.Post(n.node+path, kind, bytes.NewReader(body)); err == nil {
			reply.Body.Close()
		}
	}
	return true
}

func (n *delayingNetwork) delay(call string) (deliver func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.call = call
	return n.deliver
}

// A mistaken rule or expiry times out, and the user corrects it. The first request then arrives, and must have no effect.
func TestALateSettingUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	network := &delayingNetwork{}
	cluster := startTenants(t, local.Options{Nodes: 1, Shards: 2, Front: network.front(t)})
	play := func(w *world, s saved, call string, mistake, correction []string) {
		network.delay(call)
		w.cli(7, append(mistake, "--timeout", "2s")...)
		deliver := network.delay("")
		w.expect(deliver != nil, "the request not to be sent")
		w.cli(0, correction...)
		deliver()
		for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			if _, _, err := w.sdk.Snapshot(w.ctx, s.Id); errors.Is(err, api.SnapshotDeleted) {
				w.Fatalf("%q had succeeded, but the earlier %q then took effect, and %s was deleted: %s",
					strings.Join(correction, " "), strings.Join(mistake, " "), s.Id, w.whyDeleted(s))
			}
		}
		w.restore(s)
	}
	t.Run("Rule", func(t *testing.T) {
		w := enter(t, cluster)
		s := w.checkpointWith(0, nil)
		play(w, s, "/SetRetention", []string{"retention", "set", w.namespace(), "--older-than", "1s", "--yes"}, []string{"retention", "remove", w.namespace()})
	})
	t.Run("Expiry", func(t *testing.T) {
		w := enter(t, cluster)
		s := w.checkpointWith(0, nil)
		play(w, s, "/SetExpiry", []string{"snapshot", "expire", s.Id, "--ttl", "1s"}, []string{"snapshot", "expire", s.Id, "--ttl", "30d"})
	})
}

// A request to move a name times out, and the next release is given that name. The first request
// then arrives, and must not take the name that protects that release from its expiry.
func TestALateNameUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	network := &delayingNetwork{}
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 2, Front: network.front(t)}))
	earlier := w.checkpointWith(time.Hour, nil)
	network.delay("/SetName")
	w.cli(7, "name", "set", "app:latest", earlier.Id, "--timeout", "2s")
	deliver := network.delay("")
	w.expect(deliver != nil, "the request not to be sent")

	later := w.checkpointWith(time.Hour, nil)
	w.cli(0, "name", "set", "app:latest", later.Id)
	w.cli(0, "snapshot", "expire", later.Id, "--ttl", "1s")
	watch := func(when string) {
		for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			if _, _, err := w.sdk.Snapshot(w.ctx, later.Id); errors.Is(err, api.SnapshotDeleted) {
				now, _ := w.sdk.Resolve(w.ctx, "app:latest")
				t.Fatalf("app:latest was last set to %s, but %s it points to %s, and the former is deleted", later.Id, when, now)
			}
		}
	}
	watch("before the late request,")
	deliver()
	watch("after an earlier request arrived late")
	w.restore(later)
}

// Callers that change one name at once see none of the refusals that keep late requests out.
func TestASettingThatLosesARaceIsSentAgain(t *testing.T) {
	t.Parallel()
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 1}))
	s := w.publish("", 1)
	// A token that is a little ahead stands for a request that overtakes ours, or for a clock that is fast.
	for try := 0; ; try++ {
		ahead := ids.TokenAt(time.Now().Add(500*time.Millisecond).UnixMilli(), 0, uint64(try))
		ask(w, w.sdk.Raw().SetName, &api.SetNameRequest{Token: ahead.String(), Name: "app:latest"})
		began := time.Now()
		_, err := w.sdk.SetName(w.ctx, "app:latest", s.Id)
		if err == nil {
			return
		}
		// On a busy machine, a try can take so long that it counts as late.
		w.expect(errors.Is(err, api.TokenExpired) && time.Since(began) > time.Second, err)
	}
}

// A user's retry gets its first answer, or token_expired, also once its snapshot is deleted and
// forgotten. It never gets not_found, which would say that it was not executed.
func TestAUsersLateRetryIsNotFalselyRefused(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.TokenWindow = 5 * time.Second
		c.Collector.MarkRest = 200 * time.Millisecond
	}}))
	user := w.newTenant()
	s := w.publishAs(user)
	name := &api.SetNameRequest{Token: token(), Name: user.namespace + "/app:1", Snapshot: s.Id}
	expiry := &api.SetExpiryRequest{Token: w.begun(s.Id), Snapshot: s.Id, TtlMs: time.Hour.Milliseconds()}
	w.check(failure(user.sdk.Raw().SetName(w.ctx, name)))
	w.check(failure(user.sdk.Raw().SetExpiry(w.ctx, expiry)))

	w.check(failure(user.sdk.Raw().SetName(w.ctx, &api.SetNameRequest{Token: w.begun(""), Name: name.Name})))
	w.delete(s)
	eventually(w, "the snapshot is forgotten", func() bool {
		w.delete(w.publish("", 1)) // callers' tokens move the horizon
		return errors.Is(failure(w.sdk.Raw().GetSnapshot(w.ctx, &api.GetSnapshotRequest{Snapshot: s.Id})), api.NotFound)
	})

	right := func(err error) bool { return err == nil || errors.Is(err, api.TokenExpired) }
	if err := failure(w.sdk.Raw().SetName(w.ctx, name)); !right(err) {
		t.Fatalf("an admin's retry got %v", err)
	}
	if err := failure(user.sdk.Raw().SetName(w.ctx, name)); !right(err) {
		t.Errorf("the retry of a SetName that succeeded got %v", err)
	}
	if err := failure(user.sdk.Raw().SetExpiry(w.ctx, expiry)); !right(err) {
		t.Errorf("the retry of a SetExpiry that succeeded got %v", err)
	}

	// A new request is still refused, and the field that nodes set for a retry allows nothing.
	w.wantError(failure(user.sdk.SetName(w.ctx, name.Name, s.Id)), api.NotFound)
	w.wantError(failure(user.sdk.SetExpiry(w.ctx, s.Id, time.Hour)), api.NotFound)
	others := &api.SetExpiryRequest{RetriedToken: token(), Snapshot: w.publish("", 1).Id, TtlMs: 1}
	w.wantError(failure(user.sdk.Raw().SetExpiry(w.ctx, others)), api.NotFound)
}

// begun returns a token for a setting.
func (w *world) begun(expiryOf string) string {
	w.Helper()
	made := token()
	w.check(failure(w.sdk.Raw().BeginChange(w.ctx, &api.BeginChangeRequest{Token: made, ExpiryOf: expiryOf})))
	return made
}
