package route

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// A lateTimer is a context whose deadline has come, and which ends only when it is cancelled.
type lateTimer struct{ context.Context }

func (lateTimer) Deadline() (time.Time, bool) { return time.Unix(1, 0), true }

func TestATryThatMeetsTheDeadlineHidesNoEarlierCause(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	r, err := New([]string{server.URL}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	tries := 0
	send := func(*mux.Client, context.Context, *api.PruneRequest) (*api.PruneResponse, error) {
		tries++
		if tries == 1 {
			return nil, api.UnreadableLayers.Errorf(api.Unavailable, "a layer cannot be read")
		}
		cancel()
		return nil, api.Errorf(api.Unavailable, "context deadline exceeded")
	}
	_, err = call(lateTimer{ctx}, r, target{}, send, &api.PruneRequest{})
	if !api.UnreadableLayers.In(err) {
		t.Errorf("the call gave up after %d tries with: %v", tries, err)
	}
}
