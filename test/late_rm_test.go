package test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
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
