package mux

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/door"
	"github.com/tidemark/tidemark/internal/transport/limit"
)

// Publish hangs, as it does when the store is frozen.
func (n *node) Publish(ctx context.Context, _ *api.PublishRequest) (*api.PublishResponse, error) {
	_, err := n.Pin(ctx, &api.PinRequest{Holder: "stick"})
	return nil, err
}

// newGuardedNode has a door, and keeps an account of its client's memory.
func newGuardedNode(t *testing.T) *node {
	n := &node{Services: NewClient("", nil)}
	handler := NewHandler(n, n.wrap)
	handler.Door = door.New(func(any) door.Claims { return door.Claims{} })
	n.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		limit.Identify(req.Context(), limit.Caller{Rank: limit.Client}, func() error { return nil })
		handler.ServeHTTP(w, req)
	}))
	n.Listener = limit.NewListener(n.Listener)
	n.Config.ConnContext = limit.ConnContext
	n.Start()
	t.Cleanup(n.Close)
	return n
}

func TestCallsThatHangAreBoundedAndKeepNobodyOut(t *testing.T) {
	n := newGuardedNode(t)
	c := n.client(t)
	eventually(t, "a connection", func() bool {
		c.startDial()
		return c.current.Load() != nil
	})
	ctx, abandonAll := context.WithCancel(t.Context())
	defer abandonAll()
	const wave, most = 64, 20_000
	refusals := make(chan error, most)
	for sent := wave; len(refusals) == 0; sent += wave {
		if sent > most {
			t.Fatalf("the node has taken %d calls", n.stuck.Load())
		}
		for range wave {
			go func() {
				_, err := c.Publish(ctx, &api.PublishRequest{})
				refusals <- err
			}()
		}
		eventually(t, "each call has started or is refused", func() bool { return int(n.stuck.Load())+len(refusals) == sent })
	}
	if err := <-refusals; api.ReasonOf(err) != api.Overloaded || n.stuck.Load() < 1000 {
		t.Fatalf("with %d calls in progress: %v", n.stuck.Load(), err)
	}
	if _, err := c.Pin(ctx, &api.PinRequest{}); err != nil {
		t.Fatal(err)
	}
	abandonAll()
	eventually(t, "all calls are answered", func() bool { return c.current.Load().idle() && n.stuck.Load() == 0 })
}
