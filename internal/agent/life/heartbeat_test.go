package life_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/life"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/health"
)

// A catalog knows only the holder that it has issued since its last restore.
type catalog struct {
	api.UnimplementedRepositoryServiceHandler
	restores atomic.Int64
	// restoresSoon has it restored just after the next registration.
	restoresSoon atomic.Bool
	beats        atomic.Int64
	// registrationTime is how long each registration takes.
	registrationTime time.Duration
}

func (c *catalog) holder() string { return fmt.Sprint("h0-", c.restores.Load()) }

func (*catalog) GetTopology(context.Context, *api.GetTopologyRequest) (*api.GetTopologyResponse, error) {
	return &api.GetTopologyResponse{Repository: "fake"}, nil
}

func (c *catalog) RegisterHost(ctx context.Context, _ *api.RegisterHostRequest) (*api.RegisterHostResponse, error) {
	if !clock.Sleep(ctx, c.registrationTime) {
		return nil, api.Errorf(api.Unavailable, "the store is slow")
	}
	holder := c.holder()
	if c.restoresSoon.Swap(false) {
		c.restores.Add(1)
	}
	return &api.RegisterHostResponse{Holder: holder}, nil
}

func (c *catalog) Heartbeat(_ context.Context, req *api.HeartbeatRequest) (*api.HeartbeatResponse, error) {
	if req.Holder != c.holder() {
		return nil, api.Errorf(api.NotFound, "this repository does not know that holder")
	}
	c.beats.Add(1)
	return &api.HeartbeatResponse{IntervalMs: time.Hour.Milliseconds()}, nil
}

// begin begins a life that is recorded in a directory.
func (c *catalog) begin(t *testing.T, dir string) *life.Life {
	_, service := api.NewRepositoryServiceHandler(c)
	node := httptest.NewServer(service)
	t.Cleanup(node.Close)
	sdk, err := client.New(client.Config{Nodes: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = sdk.Close(t.Context()) })
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	l, err := life.Begin(ctx, life.Options{
		Path: filepath.Join(dir, "life.json"), Client: sdk, Host: "web",
		Health: &health.Registry{}, Problems: func() []string { return nil }, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// A second restore comes between registering again and the new holder's first heartbeat. That is
// no fence, and no reason for a final refusal of the call that is waiting.
func TestASecondRestoreWhileRegisteringEndsNoLife(t *testing.T) {
	c := &catalog{}
	l := c.begin(t, t.TempDir())

	c.restores.Add(1)
	c.restoresSoon.Store(true)
	if _, err := l.Confirm(t.Context()); err != nil && !api.ReasonOf(err).Retryable() {
		t.Errorf("the call gets a final refusal: %v", err)
	}
	host, err := l.Confirm(t.Context())
	if err != nil {
		t.Fatalf("the life has ended: %v", err)
	}
	if host.ID() != c.holder() {
		t.Errorf("the holder is %s, and not %s", host.ID(), c.holder())
	}
}

// Heartbeats carry the agent's problems, however long a host may be silent.
func TestHeartbeatsAreFrequentWhateverTheCatalogAllows(t *testing.T) {
	t.Parallel()
	c := &catalog{}
	l := c.begin(t, t.TempDir())
	before := c.beats.Load()
	go l.KeepAlive(t.Context())
	for deadline := time.Now().Add(2 * time.Minute); c.beats.Load() < before+2; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no second heartbeat has come")
		}
	}
}

// A registration waits for the store, and here takes longer than the first try has.
func TestAHostRegistersAndRegistersAgainOnASlowStore(t *testing.T) {
	t.Parallel()
	c := &catalog{registrationTime: 5100 * time.Millisecond}
	l := c.begin(t, t.TempDir())

	c.restores.Add(1)
	go l.KeepAlive(t.Context())
	select {
	case <-l.Renewed():
	case <-time.After(2 * time.Minute):
		t.Fatal("the host has not registered with the restored catalog")
	}
}
