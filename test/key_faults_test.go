package test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

func TestAddingARootKeyOutlastsAFaultOfTheStore(t *testing.T) {
	t.Parallel()
	var refuse, loseReply atomic.Bool
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, r *http.Request, store http.Handler) {
		writesKeyring := r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/keyring.json")
		switch {
		case writesKeyring && refuse.Swap(false):
			reply.WriteHeader(http.StatusServiceUnavailable)
		case writesKeyring && loseReply.Swap(false):
			store.ServeHTTP(httptest.NewRecorder(), r)
			reply.WriteHeader(http.StatusServiceUnavailable)
		default:
			store.ServeHTTP(reply, r)
		}
	}}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front}))
	addRoot := []string{"keys", "add-root", "--config", w.cluster.Nodes()[0].Config}
	refuse.Store(true)
	w.wantText(w.cli(0, addRoot...), "root keys:   2")
	loseReply.Store(true)
	w.wantText(w.cli(0, addRoot...), "root keys:   3")
	w.expect(!refuse.Load() && !loseReply.Load(), "a fault that was never inflicted")
}
