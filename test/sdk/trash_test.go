package sdk

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// Each SDK deletes a snapshot whose undeletion its caller knows of, but its own retry undoes no undeletion.
func TestSDKsUseTheTrash(t *testing.T) {
	for _, language := range []string{"go", "python", "typescript"} {
		t.Run(language, func(t *testing.T) {
			var beforeLostReply atomic.Pointer[func()]
			cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Front: losingDeletions(t, &beforeLostReply)})
			c, err := client.New(client.Config{Nodes: cluster.File().URLs()})
			check(t, err)
			defer c.Close(t.Context())
			sdk := install(t, language).start(t, settings{nodes: cluster.File().URLs()})
			snapshot := publishBeyondFirstShard(t, c)
			var undeletions uint64
			do := func(op string, number int64, wantTrash ...string) {
				t.Helper()
				_, err := sdk.try(command{Op: op, Snapshot: snapshot, Namespace: "default", Number: number, Undeletions: undeletions})
				check(t, err)
				trash, err := sdk.try(command{Op: "list_trash", Namespace: "default"})
				check(t, err)
				if !slices.Equal(trash.Items, wantTrash) {
					t.Fatalf("after %s the trash has %v, and not %v", op, trash.Items, wantTrash)
				}
			}
			hour := time.Hour.Milliseconds()
			beforeLostReply.Store(new(func() {
				if _, err := c.Raw().UndeleteSnapshot(t.Context(), &api.UndeleteSnapshotRequest{Snapshot: snapshot}); err != nil {
					t.Error(err)
				}
			}))
			_, err = sdk.try(command{Op: "trash_snapshot", Snapshot: snapshot, Number: hour})
			wantError(t, err, "snapshot_undeleted")

			undeletions++
			do("trash_snapshot", hour, snapshot)
			do("undelete_snapshot", 0)
			_, err = sdk.try(command{Op: "delete_snapshot", Snapshot: snapshot})
			wantError(t, err, "snapshot_undeleted")

			undeletions++
			do("set_trash", hour)
			do("trash_snapshot", 1, snapshot)
			do("set_trash", 0, snapshot)
			do("purge_snapshot", 0)
			_, err = sdk.try(command{Op: "undelete_snapshot", Snapshot: snapshot})
			wantError(t, err, "snapshot_deleted")
		})
	}
}

func TestAPurgeThatWasCutOffUndoesNoUndeletion(t *testing.T) {
	undeleteDuringPurges(t, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusBadGateway) })
}

func TestAPurgeThatWasHeldUpUndoesNoUndeletion(t *testing.T) {
	undeleteDuringPurges(t, func(w http.ResponseWriter, r *http.Request, node http.Handler) { node.ServeHTTP(w, r) })
}

// undeleteDuringPurges undeletes a snapshot while the first request of each SDK's purge is on its way, and then has that request served.
func undeleteDuringPurges(t *testing.T, serve func(http.ResponseWriter, *http.Request, http.Handler)) {
	for _, language := range []string{"go", "python", "typescript"} {
		t.Run(language, func(t *testing.T) {
			var onItsWay atomic.Pointer[func()]
			try, c, snapshot := startWithFront(t, language, frontOf(t, []string{"GetSnapshot", "DeleteSnapshot"}, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
				if meanwhile := onItsWay.Swap(nil); meanwhile != nil {
					(*meanwhile)()
					serve(w, r, node)
					return
				}
				node.ServeHTTP(w, r)
			}))
			for undeletions := range uint64(2) {
				_, err := c.Delete(t.Context(), snapshot, client.Deletion{TrashFor: time.Hour, Undeletions: &undeletions})
				check(t, err)
				onItsWay.Store(new(func() {
					if _, err := c.Undelete(t.Context(), snapshot); err != nil {
						t.Error(err)
					}
				}))
				_, err = try(command{Op: "purge_snapshot", Snapshot: snapshot, Undeletions: undeletions})
				wantError(t, err, "snapshot_undeleted")
				_, _, err = c.Snapshot(t.Context(), snapshot)
				check(t, err)
			}
		})
	}
}

// startWithFront returns an SDK, another client and a snapshot, on a cluster whose nodes have a front.
func startWithFront(t *testing.T, language string, front func(name, listen string) (string, error)) (try func(command) (result, error), _ *client.Client, snapshot string) {
	cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Front: front})
	c, err := client.New(client.Config{Nodes: cluster.File().URLs()})
	check(t, err)
	t.Cleanup(func() { c.Close(t.Context()) })
	return install(t, language).start(t, settings{nodes: cluster.File().URLs()}).try, c, publishBeyondFirstShard(t, c)
}

// losingDeletions returns a front for the nodes. While a function is set, it runs that after the next deletion, whose reply it then loses.
func losingDeletions(t *testing.T, next *atomic.Pointer[func()]) func(name, listen string) (string, error) {
	return frontOf(t, []string{"DeleteSnapshot"}, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		meanwhile := next.Load()
		if meanwhile == nil {
			node.ServeHTTP(w, r)
			return
		}
		reply := httptest.NewRecorder()
		node.ServeHTTP(reply, r)
		if reply.Code == http.StatusOK {
			(*meanwhile)()
			next.Store(nil)
		}
		w.WriteHeader(http.StatusBadGateway)
	})
}

// frontOf returns a front for the nodes that leaves some calls to serve.
func frontOf(t *testing.T, calls []string, serve func(http.ResponseWriter, *http.Request, http.Handler)) func(name, listen string) (string, error) {
	return func(name, listen string) (string, error) {
		if !strings.HasPrefix(name, "node") {
			return "http://" + listen, nil
		}
		node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listen})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/trunk": // Each call is then a request of its own.
				http.NotFound(w, r)
			case slices.Contains(calls, path.Base(r.URL.Path)):
				serve(w, r, node)
			default:
				node.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(server.Close)
		return server.URL, nil
	}
}
