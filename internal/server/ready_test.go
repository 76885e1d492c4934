package server

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/engine/postgres"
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
			r.Lead(&Local{Shard: &shard.Shard{ID: id, Arbiter: newReadOnly(t)}})
		}
		reply := httptest.NewRecorder()
		r.readiness(func() error { return nil })(reply, httptest.NewRequest("GET", "/readyz", nil))
		if reply.Code != test.want {
			t.Errorf("%s: got %d %s", test.name, reply.Code, reply.Body)
		}
	}
}

// pingingLeaders is like PostgreSQL's engine, whose leases name a leader even to a node that is cut off from it.
type pingingLeaders struct{ leaders }

func (pingingLeaders) CannotReach(url string) bool { return url == "cut off" }

var _ interface{ CannotReach(url string) bool } = (*postgres.Engine)(nil)

func TestANodeThatReachesNoLeaderIsNotReady(t *testing.T) {
	for second, want := range map[string]int{"cut off": http.StatusServiceUnavailable, "": http.StatusServiceUnavailable, "other": http.StatusOK} {
		r := &Router{config: config.Node{URL: "self"}, engine: pingingLeaders{leaders{urls: []string{"cut off", second}}}}
		reply := httptest.NewRecorder()
		r.readiness(func() error { return nil })(reply, httptest.NewRequest("GET", "/readyz", nil))
		if reply.Code != want {
			t.Errorf("with %q as the second shard's leader: got %d %s", second, reply.Code, reply.Body)
		}
	}
}

// A readOnly is the arbiter of a shard that is serving. It panics if it is asked to commit.
type readOnly struct {
	arbiter.Arbiter
	order *arbiter.Order
}

func newReadOnly(t *testing.T) readOnly {
	order, err := arbiter.Begin(t.Context(), memory.New(), arbiter.Settings{Clock: &clock.System{}})
	if err != nil {
		t.Fatal(err)
	}
	order.Decide(catalogtest.Own, func(error) {})
	group := order.Cut()
	order.Complete(group, group.Wait())
	return readOnly{order: order}
}

func (r readOnly) Committed() catalog.Committed { return r.order.Committed() }
