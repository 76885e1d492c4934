package test

import (
	"context"
	"errors"
	"net/http"
	"os"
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
	"github.com/tidemark/tidemark/lab/storetap"
)

// afterMove is a network on which something happens once, just after a name has been moved.
type afterMove struct {
	once   sync.Once
	happen func()
}

func (n *afterMove) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Header.Get("Upgrade") != "" {
		return nil, errors.New("a multiplexed connection would hide the calls")
	}
	// The call's context must not end meanwhile, or the SDK would go on without waiting.
	reply, err := http.DefaultTransport.RoundTrip(req.WithContext(context.WithoutCancel(req.Context())))
	if strings.HasSuffix(req.URL.Path, "/SetName") {
		n.once.Do(n.happen)
	}
	return reply, err
}

// A name protects a snapshot from retention, so a squash leaves its names to whichever snapshot stays, and says which.
func TestASquashLeavesTheNamesWithTheSnapshotThatStays(t *testing.T) {
	t.Parallel()
	const name = "app:latest"
	start := func(t *testing.T) (w *world, original, squashed *api.Snapshot) {
		t.Parallel()
		w = enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 1}))
		original = w.pushText(w.pushText("", "1").Id, "2")
		w.check(w.sdk.MoveName(w.ctx, name, "", original.Id))
		squashed, err := w.copyOf(original, nil)
		w.check(err)
		return w, original, squashed
	}
	replace := func(w *world, original, squashed *api.Snapshot, meanwhile func()) error {
		sdk, err := client.New(client.Config{Nodes: w.cluster.File().URLs(), NodeHTTP: &http.Client{Transport: &afterMove{happen: meanwhile}}})
		w.check(err)
		defer sdk.Close(w.ctx)
		return sdk.Replace(w.ctx, original.Id, squashed.Id)
	}
	wantNamed := func(w *world, s *api.Snapshot) {
		w.Helper()
		id, err := w.sdk.Resolve(w.ctx, name)
		w.check(err)
		w.expect(id == s.Id, "the name to point to the other snapshot")
	}
	t.Run("TheCopyIsLost", func(t *testing.T) {
		w, original, squashed := start(t)
		_, chain, err := w.sdk.Snapshot(w.ctx, squashed.Id)
		w.check(err)
		w.check(os.Remove(objectPath(w.store, chain[0].Key)))
		err = replace(w, original, squashed, func() { t.Error("a name was moved to a copy that is lost") })
		w.wantError(err, api.InvalidArgument)
		wantNamed(w, original)
	})
	t.Run("TheCopyIsRefusedAfterTheMove", func(t *testing.T) {
		w, original, squashed := start(t)
		err := replace(w, original, squashed, func() { w.setExpiry(squashed.Id, time.Hour) })
		w.wantError(err, api.InvalidArgument)
		wantNamed(w, original)
	})
	t.Run("TheOriginalGoesAfterTheMove", func(t *testing.T) {
		w, original, squashed := start(t)
		w.check(replace(w, original, squashed, func() { w.check(w.sdk.DeleteSnapshot(w.ctx, original.Id)) }))
		wantNamed(w, squashed)
	})
}

// A squash corrects nothing, so a caller that does not begin its changes may go on using the name. After a correction, it is refused.
func TestASquashKeepsNoOlderSDKFromItsName(t *testing.T) {
	t.Parallel()
	const name = "app:latest"
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 1}))
	setUnbegun := func(from, snapshot string) error {
		return failure(w.sdk.Raw().SetName(w.ctx, &api.SetNameRequest{Token: token(), Name: name, Snapshot: snapshot, Expected: &from}))
	}
	w.check(setUnbegun("", w.pushText("", "1").Id))
	squashed := w.cli(0, "squash", name)
	w.check(setUnbegun(squashed, ""))
	w.cli(0, "name", "set", name, squashed)
	w.wantError(setUnbegun(squashed, ""), api.TokenExpired)
}

// A named release is usually due but for its name. So is its copy, which has no name until the node has read it.
func TestRetentionSparesACopyUntilItsSquashHasEnded(t *testing.T) {
	t.Parallel()
	const name = "release:1"
	ways := map[string]func(w *world, id string){
		"Expiry": func(w *world, id string) { w.setExpiry(id, time.Millisecond) },
		"Rule": func(w *world, _ string) {
			w.check(w.sdk.SetRetentionNow(w.ctx, w.namespace(), &api.RetentionRule{OlderThanMs: 1}))
		},
	}
	for way, makeDue := range ways {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			// Reading the copy takes until retention has deleted two more snapshots, and so has certainly seen it.
			var slow atomic.Bool
			reading, pass := make(chan struct{}), make(chan struct{})
			begin := sync.OnceFunc(func() { close(reading) })
			tap := &storetap.Tap{Request: func(w http.ResponseWriter, r *http.Request, store http.Handler) {
				if slow.Load() && r.Method == http.MethodGet && !storetap.Presigned(r) && strings.Contains(r.URL.Path, "/layers/") {
					begin()
					select {
					case <-pass:
					case <-t.Context().Done():
					}
				}
				store.ServeHTTP(w, r)
			}}
			t.Cleanup(tap.Close)
			w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front}))
			awaitDeletion := func(id string) {
				eventually(w, "retention has deleted "+id, func() bool { return !slices.Contains(w.listed(), id) })
			}
			original := w.pushText(w.pushText("", "1").Id, "2")
			w.check(w.sdk.MoveName(w.ctx, name, "", original.Id))
			makeDue(w, original.Id)

			slow.Store(true)
			var output strings.Builder
			squash := w.command(localtest.Binary(w), "squash", name)
			squash.Stdout = &output
			squash.Stderr = &output
			w.check(squash.Start())
			select {
			case <-reading:
			case <-w.within(timeout).Done():
				t.Fatal("the node has not read the copy")
			}
			for range 2 {
				other := w.pushText("", "other")
				makeDue(w, other.Id)
				awaitDeletion(other.Id)
			}
			close(pass)
			if err := squash.Wait(); err != nil {
				t.Fatalf("the squash has failed: %v: %s", err, &output)
			}
			w.wantFiles(name, map[string][]byte{"disk": []byte("2")})

			// A copy that is left without a name goes as usual.
			kept, err := w.sdk.Resolve(w.ctx, name)
			w.check(err)
			w.pin(kept)
			w.check(w.sdk.MoveName(w.ctx, name, kept, ""))
			awaitDeletion(kept)
		})
	}
}
