package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// A crashingShard has had one unclean stop, and has another before it answers the first resume.
type crashingShard struct {
	api.UnimplementedAdminServiceHandler
	api.UnimplementedRepositoryServiceHandler
	version atomic.Uint64
}

func (*crashingShard) GetTopology(context.Context, *api.GetTopologyRequest) (*api.GetTopologyResponse, error) {
	return &api.GetTopologyResponse{Repository: "fake"}, nil
}

func (s *crashingShard) GetCollector(context.Context, *api.GetCollectorRequest) (*api.GetCollectorResponse, error) {
	return &api.GetCollectorResponse{PauseVersion: s.version.Load(), PauseAgeMs: time.Minute.Milliseconds()}, nil
}

func (s *crashingShard) ResumeCollector(_ context.Context, req *api.ResumeCollectorRequest) (*api.ResumeCollectorResponse, error) {
	if s.version.CompareAndSwap(1, 2) {
		return nil, api.Errorf(api.Unavailable, "the shard has crashed")
	}
	if req.PauseVersion != s.version.Load() {
		return nil, api.StoppedAnew.Errorf(api.InvalidArgument, "deletion has been stopped anew")
	}
	return &api.ResumeCollectorResponse{}, nil
}

func TestAWaitingResumeVouchesForNoLaterCrash(t *testing.T) {
	shard := &crashingShard{}
	shard.version.Store(1)
	routes := http.NewServeMux()
	routes.Handle(api.NewAdminServiceHandler(shard))
	routes.Handle(api.NewRepositoryServiceHandler(shard))
	node := httptest.NewServer(routes)
	t.Cleanup(node.Close)
	sdk, err := client.New(client.Config{Nodes: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = sdk.Close(t.Context()) })

	req := &api.ResumeCollectorRequest{UncleanStop: true}
	if _, err := sdk.Raw().ResumeCollector(t.Context(), req); !api.StoppedAnew.In(err) {
		t.Errorf("a resume that was retried across a crash got %v", err)
	}
	if _, err := sdk.Raw().ResumeCollectorAsOf(t.Context(), req, time.Now().Add(-time.Hour)); !api.StoppedAnew.In(err) {
		t.Errorf("a resume that first reached the shard after a crash got %v", err)
	}
	if _, err := sdk.Raw().ResumeCollector(t.Context(), req); err != nil {
		t.Errorf("a resume that was ordered after the crash got %v", err)
	}
}
