package test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// A layer's key is only ever sent the layer's own bytes (I4). So a PUT that comes late or twice harms no snapshot,
// even if the store has stopped enforcing its condition, as Ceph does once versioning is turned on.
func TestALatePutHarmsNoSnapshotIfTheStoreIgnoresItsCondition(t *testing.T) {
	t.Parallel()
	var repeatFirst atomic.Pointer[func() int]
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		if req.Method == http.MethodPut && storetap.Presigned(req) {
			body, _ := io.ReadAll(req.Body)
			req.Body = io.NopCloser(bytes.NewReader(body))
			late := req.Clone(context.Background())
			late.Body = io.NopCloser(bytes.NewReader(body))
			repeat := func() int {
				answer := httptest.NewRecorder()
				store.ServeHTTP(answer, late)
				return answer.Code
			}
			repeatFirst.CompareAndSwap(nil, &repeat)
		}
		store.ServeHTTP(reply, req)
	}}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front}))
	w.cli(0, "quota", "set", "--namespace", "default", "--bytes", "1GiB")
	s, err := w.checkpoint(w.host, "", client.PublishOptions{})
	w.check(err)

	// The local store always enforces conditions. With the object out of the way, the PUT has the effect of an overwrite.
	w.check(os.Remove(objectPath(w.store, s.layers[0].Key)))
	repeat := *repeatFirst.Load()
	status := repeat()
	w.expect(status == http.StatusOK, status)
	w.restore(s)
}
