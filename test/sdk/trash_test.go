package sdk

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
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

// Each SDK deletes a snapshot that was undeleted before the call, but its own retry undoes no undeletion.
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
			do := func(op string, number int64, wantTrash ...string) {
				t.Helper()
				_, err := sdk.try(command{Op: op, Snapshot: snapshot, Namespace: "default", Number: number})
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

			do("trash_snapshot", hour, snapshot)
			do("undelete_snapshot", 0)
			do("set_trash", hour)
			do("delete_snapshot", 0, snapshot)
			do("set_trash", 0, snapshot)
			do("purge_snapshot", 0)
			_, err = sdk.try(command{Op: "undelete_snapshot", Snapshot: snapshot})
			wantError(t, err, "snapshot_deleted")
		})
	}
}

// A restart leaves the shard with no way to tell that the undeletion came just before the call, and not during it.
func TestADeletionJustAfterAnUndeletionOutlastsItsLeader(t *testing.T) {
	for _, language := range []string{"go", "python", "typescript"} {
		t.Run(language, func(t *testing.T) {
			var inPlaceOfDeletion atomic.Pointer[func()]
			front := frontOfDeletions(t, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
				if fault := inPlaceOfDeletion.Swap(nil); fault != nil {
					(*fault)()
					w.WriteHeader(http.StatusBadGateway)
					return
				}
				node.ServeHTTP(w, r)
			})
			cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Front: front})
			c, err := client.New(client.Config{Nodes: cluster.File().URLs()})
			check(t, err)
			defer c.Close(t.Context())
			sdk := install(t, language).start(t, settings{nodes: cluster.File().URLs()})
			snapshot := publishBeyondFirstShard(t, c)
			do := func(op string) {
				t.Helper()
				_, err := sdk.try(command{Op: op, Snapshot: snapshot, Number: time.Hour.Milliseconds()})
				check(t, err)
			}
			do("trash_snapshot")
			do("undelete_snapshot")
			inPlaceOfDeletion.Store(new(func() {
				node := cluster.Nodes()[0]
				node.Stop()
				if err := node.Start(); err != nil {
					t.Error(err)
				}
			}))
			do("trash_snapshot")
			found, err := c.Raw().GetSnapshot(t.Context(), &api.GetSnapshotRequest{Snapshot: snapshot, OrTrashed: true})
			check(t, err)
			if restarted := inPlaceOfDeletion.Load() == nil; !restarted || !found.Snapshot.Deleted {
				t.Errorf("the node has restarted: %v; the snapshot is %v", restarted, found.Snapshot)
			}
		})
	}
}

// losingDeletions returns a front for the nodes. While a function is set, it runs that after the next deletion, whose reply it then loses.
func losingDeletions(t *testing.T, next *atomic.Pointer[func()]) func(name, listen string) (string, error) {
	return frontOfDeletions(t, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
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

// frontOfDeletions returns a front for the nodes that leaves each deletion to serve.
func frontOfDeletions(t *testing.T, serve func(http.ResponseWriter, *http.Request, http.Handler)) func(name, listen string) (string, error) {
	return func(name, listen string) (string, error) {
		if !strings.HasPrefix(name, "node") {
			return "http://" + listen, nil
		}
		node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listen})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/trunk": // Each call is then a request of its own.
				http.NotFound(w, r)
			case strings.HasSuffix(r.URL.Path, "/DeleteSnapshot"):
				serve(w, r, node)
			default:
				node.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(server.Close)
		return server.URL, nil
	}
}
