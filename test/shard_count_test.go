package test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// nodeThatKnows returns the URL of a stand-in for a node that has heard of only the first few shards.
func (w *world) nodeThatKnows(shards int) string {
	target, err := url.Parse(w.cluster.Nodes()[0].URL)
	w.check(err)
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(target))
	routes.Handle(mux.Path, http.NotFoundHandler()) // callers then make plain calls
	const getTopology, getStatus = api.RepositoryServiceGetTopologyProcedure, api.AdminServiceGetStatusProcedure
	routes.Handle(getTopology, connect.NewUnaryHandlerSimple(getTopology, func(ctx context.Context, _ *api.GetTopologyRequest) (*api.GetTopologyResponse, error) {
		topology, err := w.sdk.Raw().GetTopology(ctx, &api.GetTopologyRequest{})
		if err == nil {
			topology.Nodes, topology.Leaders = nil, make([]string, shards)
		}
		return topology, err
	}))
	routes.Handle(getStatus, connect.NewUnaryHandlerSimple(getStatus, func(ctx context.Context, req *api.GetStatusRequest) (*api.GetStatusResponse, error) {
		status, err := w.sdk.Raw().GetStatus(ctx, req)
		if err == nil {
			status.Shards = status.Shards[:shards]
		}
		return status, err
	}))
	node := httptest.NewServer(routes)
	w.Cleanup(func() { node.CloseClientConnections(); node.Close() })
	return node.URL
}

func TestCommandsCoverTheShardsThatTheirNodeHasNotHeardOf(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 3, time.Hour))
	w.waitForStatus(0, "All is well.")
	stale := "--node=" + w.nodeThatKnows(1)
	for _, command := range []string{"fsck", "gc status", "gc pause", "gc dry-run", "gc resume"} {
		if got := w.jq(`map(.shard | values) | join(" ")`, append(strings.Fields(command), stale)...); got != "0 1 2" {
			t.Errorf("%s covers the shards %s", command, got)
		}
	}

	before := time.Now().UnixMilli()
	w.cli(0, "backup", "take", stale)
	eventually(w, "the last shard has a new base", func() bool { return w.collector(2).Ownership.GetLog().GetBaseUnixMs() >= before })

	saved := w.publishOnEveryShard()
	for _, s := range saved {
		w.cli(0, "rm", s.Id, "--now", "--yes")
	}
	audit := w.cli(0, "audit", stale)
	for _, s := range saved {
		w.wantText(audit, s.Id)
	}
}

func TestStatusIsNotWellIfItsNodeHasNotHeardOfEveryShard(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	w.waitForStatus(0, "All is well.")
	w.wantText(w.cli(1, "status", "--node", w.nodeThatKnows(0)), "does not know the shards")
	eventually(w, "status has nothing else to report", func() bool {
		return strings.Contains(w.cli(1, "status", "--node", w.nodeThatKnows(1)), "knows 1 of the 2 shards")
	})
}
