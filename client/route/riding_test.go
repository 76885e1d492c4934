package route

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// A staleOnce is a node that answers its first release in the name of an earlier group.
type staleOnce struct {
	mux.Services
	releases atomic.Int32
}

func (*staleOnce) GetTopology(context.Context, *api.GetTopologyRequest) (*api.GetTopologyResponse, error) {
	return &api.GetTopologyResponse{}, nil
}

func (*staleOnce) GetLayer(context.Context, *api.GetLayerRequest) (*api.GetLayerResponse, error) {
	return &api.GetLayerResponse{}, nil
}

func (*staleOnce) Release(context.Context, *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	return &api.ReleaseResponse{}, nil
}

func (s *staleOnce) wrap(ctx context.Context, procedure string, _ http.Header, call func(context.Context) error) (string, error) {
	if procedure == api.RepositoryServiceReleaseProcedure {
		if count := s.releases.Add(1); count == 1 {
			return " 0:1", call(ctx)
		}
	}
	return " 0:2", call(ctx)
}

func TestAnUnhurriedReleaseIsRepeatedAfterADeposedGroupsAnswer(t *testing.T) {
	node := &staleOnce{Services: mux.NewClient("", nil)}
	routes := http.NewServeMux()
	routes.Handle(mux.Path, mux.NewHandler(node, node.wrap))
	routes.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	server := httptest.NewServer(routes)
	defer server.Close()
	r, err := New([]string{server.URL}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	carry := func() {
		if _, err := r.GetLayer(t.Context(), &api.GetLayerRequest{Layer: "l0-1"}); err != nil {
			t.Fatal(err)
		}
	}
	for range 100 {
		carry()
	}
	released := make(chan error, 1)
	go func() {
		_, err := r.Release(Unhurried(t.Context(), nil), &api.ReleaseRequest{Hold: "h0-1"})
		released <- err
	}()
	for len(released) == 0 {
		carry()
	}
	if err := <-released; err != nil || node.releases.Load() < 2 {
		t.Errorf("the node got %d releases: %v", node.releases.Load(), err)
	}
}
