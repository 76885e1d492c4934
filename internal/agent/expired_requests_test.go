package agent_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// An expiry is the next call of one kind, which gets token_expired, as if it had waited through a long outage.
type expiry struct {
	procedure   string
	wasExecuted bool
}

func startWorldWithExpiries(t *testing.T, next *atomic.Pointer[expiry]) *world {
	return startWorldWith(t, open, local.Options{Nodes: 1, Shards: 1, Front: func(_, listen string) (string, error) {
		node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listen})
		front := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			switch e := next.Load(); {
			case r.URL.Path == mux.Path: // callers then make plain calls, which can be told apart
				http.NotFound(out, r)
			case e != nil && e.procedure == r.URL.Path && next.CompareAndSwap(e, nil):
				if e.wasExecuted {
					node.ServeHTTP(httptest.NewRecorder(), r)
				}
				_ = connect.NewErrorWriter().Write(out, r, api.Errorf(api.TokenExpired, "injected"))
			default:
				node.ServeHTTP(out, r)
			}
		}))
		t.Cleanup(front.Close)
		return front.URL, nil
	}})
}

func TestACheckpointOutlastsTheExpiryOfTheAgentsOwnTokens(t *testing.T) {
	var next atomic.Pointer[expiry]
	w := startWorldWithExpiries(t, &next)
	h := w.startHost()
	content := files{"disk": noise(mib)}
	h.open("vm", w.push(content))
	for _, e := range []expiry{
		{procedure: api.RepositoryServiceAddLayersProcedure},
		{procedure: api.RepositoryServicePublishProcedure},
		{procedure: api.RepositoryServicePublishProcedure, wasExecuted: true},
	} {
		w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), page)
		before := len(w.snapshots())
		next.Store(&e)
		reply, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
		if err != nil {
			t.Errorf("after %+v, the checkpoint fails: %v", e, err)
			continue
		}
		w.wantSnapshot(reply.Snapshot.Id, content)
		if made := len(w.snapshots()) - before; made != 1 || next.Load() != nil {
			t.Errorf("after %+v, there are %d new snapshots, and the expiry to come is %v", e, made, next.Load())
		}
	}
}
