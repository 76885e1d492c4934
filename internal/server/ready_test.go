package server

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// leaders is an engine that only knows who leads each shard.
type leaders struct {
	engine.Engine
	urls []string
}

func (l leaders) Shards() int                { return len(l.urls) }
func (l leaders) Leader(id ids.Shard) string { return l.urls[id] }

// The shards here have no arbiter, and the router no client, so a commit or a call would panic.
func TestReadinessNeedsOneShardAndNoCommit(t *testing.T) {
	for _, test := range []struct {
		name    string
		leaders []string
		started []ids.Shard
		want    int
	}{
		{"shard 0 is down", []string{"", "self"}, []ids.Shard{1}, http.StatusOK},
		{"it only relays", []string{"", "other"}, nil, http.StatusOK},
		{"one of its shards has started", []string{"self", "self"}, []ids.Shard{1}, http.StatusOK},
		{"none of its shards has started", []string{"other", "self"}, nil, http.StatusServiceUnavailable},
		{"it is cut off", []string{"", ""}, nil, http.StatusServiceUnavailable},
	} {
		r := &Router{config: config.Node{URL: "self"}, engine: leaders{urls: test.leaders}}
		for _, id := range test.started {
			r.Lead(&Local{Shard: &shard.Shard{ID: id}})
		}
		reply := httptest.NewRecorder()
		r.readiness(func() error { return nil })(reply, httptest.NewRequest("GET", "/readyz", nil))
		if reply.Code != test.want {
			t.Errorf("%s: got %d %s", test.name, reply.Code, reply.Body)
		}
	}
}
