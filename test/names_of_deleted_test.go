package test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// Only BeginChange tells such a swap from a late one whose clock is fast.
func TestANameThatCameBackCanBeSwappedAtOnce(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	one, two, name := w.publish("", 1).Id, w.publish("", 1).Id, w.namespace()+"/app:1"
	raw := w.sdk.Raw()
	w.check(failure(raw.SetName(w.ctx, &api.SetNameRequest{Token: token(), Name: name, Snapshot: one, Expected: new("")})))
	w.check(failure(raw.DeleteSnapshot(w.ctx, &api.DeleteSnapshotRequest{Snapshot: one, Names: []string{name}, TrashForMs: time.Hour.Milliseconds()})))
	w.check(failure(w.sdk.Undelete(w.ctx, one)))
	_, err := raw.SetName(w.ctx, &api.SetNameRequest{Token: token(), Name: name, Snapshot: two, Expected: &one})
	w.wantError(err, api.TokenExpired)
	if err := w.sdk.MoveName(w.ctx, name, one, two); err != nil {
		t.Errorf("a fresh compare-and-swap got %v", err)
	}
}

func TestDeletingANamespaceTakesASnapshotWithPagesOfNames(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	snapshot := w.publish("", 1).Id
	var group errgroup.Group
	group.SetLimit(32)
	for i := range 1001 {
		group.Go(func() error {
			return w.sdk.MoveName(w.ctx, fmt.Sprint(w.namespace(), "/app:", i), "", snapshot)
		})
	}
	w.check(group.Wait())
	output, err := w.command(localtest.Binary(t), "namespace", "delete", w.namespace(), "--yes").CombinedOutput()
	if len(listed(w, w.sdk.Snapshots(w.ctx, w.namespace()))) > 0 {
		t.Errorf("the snapshot stays: %v: %.300s", err, output)
	}
}

func TestAFreshUsageCountsNoNameOfARetriedDeletion(t *testing.T) {
	t.Parallel()
	var delay atomic.Int64
	tap := &storetap.Tap{Request: func(out http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method == http.MethodPut {
			time.Sleep(time.Duration(delay.Load()))
		}
		store.ServeHTTP(out, r)
	}}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Front: tap.Front}))
	for turn := range 12 {
		snapshot, name := w.publish("", 1).Id, fmt.Sprint(w.namespace(), "/app:", turn)
		w.check(failure(w.sdk.SetName(w.ctx, name, snapshot)))
		request := &api.DeleteSnapshotRequest{Snapshot: snapshot, Names: []string{name}}
		delay.Store(int64(50 * time.Millisecond))
		_, _ = w.sdk.Raw().DeleteSnapshot(w.within(time.Duration(60+30*turn)*time.Millisecond), request) // each is cut short at another step
		w.check(failure(w.sdk.Raw().DeleteSnapshot(w.ctx, request)))
		reading, err := w.sdk.Raw().GetNamespace(w.ctx, &api.GetNamespaceRequest{Namespace: w.namespace(), Fresh: true})
		w.check(err)
		if names := reading.Namespace.GetUsage().GetNames(); names != 0 {
			t.Fatalf("no name is left, and a fresh reading counts %d", names)
		}
		delay.Store(0)
	}
}
