package test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestAnRmThatWasCutOffUndoesNoUndeletion(t *testing.T) {
	t.Parallel()
	var whileCutOff atomic.Pointer[func()]
	var isCutOff atomic.Bool
	w := startIntercepted(t, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if !isCutOff.Load() || !strings.HasSuffix(r.URL.Path, "/GetSnapshot") {
			node.ServeHTTP(w, r)
			return
		}
		if meanwhile := whileCutOff.Swap(nil); meanwhile != nil {
			(*meanwhile)()
			isCutOff.Store(false)
		}
		w.WriteHeader(http.StatusBadGateway)
	})
	id := w.pushText("", "1").Id
	w.cli(0, "rm", "--yes", id)
	whileCutOff.Store(new(func() {
		time.Sleep(3 * time.Second)
		if _, err := w.sdk.Raw().UndeleteSnapshot(w.ctx, &api.UndeleteSnapshotRequest{Snapshot: id}); err != nil {
			t.Error(err)
		}
	}))
	isCutOff.Store(true)
	w.wantText(w.cli(4, "rm", "--now", "--yes", id), "undeleted")
	ask(w, w.sdk.Raw().GetSnapshot, &api.GetSnapshotRequest{Snapshot: id})
	w.cli(0, "rm", "--now", "--yes", id)
}

func TestAPurgeWithASlowFirstTryUndoesNoUndeletion(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "held-up-purge")
	var whileHeldUp atomic.Pointer[func()]
	w := startIntercepted(t, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/DeleteSnapshot") {
			if meanwhile := whileHeldUp.Swap(nil); meanwhile != nil {
				(*meanwhile)()
			}
		}
		node.ServeHTTP(w, r)
	})
	id := w.pushText("", "1").Id
	w.cli(0, "rm", "--yes", id)
	whileHeldUp.Store(new(func() {
		if _, err := w.sdk.Undelete(w.ctx, id); err != nil {
			t.Error(err)
		}
	}))
	_, err := w.sdk.Delete(w.ctx, id, client.Deletion{Mode: api.TrashMode_TRASH_MODE_PURGE})
	if whileHeldUp.Load() != nil {
		t.Fatal("the purge was not held up")
	}
	if _, _, gone := w.sdk.Snapshot(w.ctx, id); gone != nil {
		w.wantError(gone, api.SnapshotDeleted)
		bug.Fatalf("a purge from before the undeletion has destroyed the snapshot")
	}
	w.wantError(err, api.SnapshotUndeleted)
}
