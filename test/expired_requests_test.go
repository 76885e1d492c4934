package test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

func TestPushAndSquashGetOverTheExpiryOfTheirOwnTokens(t *testing.T) {
	t.Parallel()
	// The next call of this procedure is slow and gets token_expired, as if it had waited through a long outage.
	var expiring atomic.Value
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: func(name, listen string) (string, error) {
		if !strings.HasPrefix(name, "node") {
			return "http://" + listen, nil
		}
		node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listen})
		front := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == mux.Path: // callers then make plain calls, which can be told apart
				http.NotFound(out, r)
			case expiring.CompareAndSwap(r.URL.Path, ""):
				time.Sleep(1100 * time.Millisecond) // The SDK takes a quicker refusal for a lost race.
				_ = connect.NewErrorWriter().Write(out, r, api.Errorf(api.TokenExpired, "injected"))
			default:
				node.ServeHTTP(out, r)
			}
		}))
		t.Cleanup(front.Close)
		return front.URL, nil
	}}))
	disk := filepath.Join(t.TempDir(), "disk")
	w.check(os.WriteFile(disk, []byte("data"), 0o600))
	original := strings.TrimSpace(w.cli(0, "push", "disk="+disk))
	w.cli(0, "name", "set", "app:main", original)

	for _, args := range [][]string{{"push", "disk=" + disk}, {"squash", original}} {
		expiring.Store(api.RepositoryServicePublishProcedure)
		w.wantText(w.cli(1, args...), "run it again")
	}

	expiring.Store(api.RepositoryServiceSetNameProcedure)
	squashed := strings.TrimSpace(w.cli(0, "squash", original))
	w.expect(expiring.Load() == "", "a squash that moves no name")
	named, err := w.sdk.Resolve(w.ctx, "app:main")
	w.check(err)
	w.expect(named == squashed, "a name that is not on the copy")
	w.wantError(failure(w.host.Pin(w.ctx, original)), api.SnapshotDeleted)
}
