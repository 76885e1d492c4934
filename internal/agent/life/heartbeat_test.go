package life_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/life"
	"github.com/tidemark/tidemark/internal/base/health"
)

// A catalog knows only the holder that it has issued since its last restore.
type catalog struct {
	api.UnimplementedRepositoryServiceHandler
	restores atomic.Int64
	// restoresSoon has it restored just after the next registration.
	restoresSoon atomic.Bool
	lastBeat     atomic.Pointer[api.HeartbeatRequest]
	beats        atomic.Int64
}

func (c *catalog) holder() string { return fmt.Sprint("h0-", c.restores.Load()) }

func (*catalog) GetTopology(context.Context, *api.GetTopologyRequest) (*api.GetTopologyResponse, error) {
	return &api.GetTopologyResponse{Repository: "fake"}, nil
}

func (c *catalog) RegisterHost(context.Context, *api.RegisterHostRequest) (*api.RegisterHostResponse, error) {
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
	c.lastBeat.Store(req)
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
	l, err := life.Begin(t.Context(), life.Options{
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

// The catalog lets only a later heartbeat of the same sender withdraw a report.
func TestARestartedAgentIsTheSameSenderAndAnotherIsNot(t *testing.T) {
	c := &catalog{}
	beatOf := func(dir string) *api.HeartbeatRequest {
		if _, err := c.begin(t, dir).Confirm(t.Context()); err != nil {
			t.Fatal(err)
		}
		return c.lastBeat.Load()
	}
	dir := t.TempDir()
	first, restarted, other := beatOf(dir), beatOf(dir), beatOf(t.TempDir())
	if first.Sender == 0 || restarted.Sender != first.Sender || restarted.Sequence <= first.Sequence || other.Sender == first.Sender {
		t.Errorf("an agent sent {%v} and then {%v}, and another sent {%v}", first, restarted, other)
	}
}

// A roll call waits for every sender that a holder has had, so an agent must not become a new one.
func TestAnAgentIsTheSameSenderAfterItsRecordIsRewritten(t *testing.T) {
	for name, rewrite := range map[string]func(record map[string]any) any{
		"ByAnEarlierVersion": func(record map[string]any) any { return map[string]any{"current": record["current"]} },
		"ByDamage":           func(map[string]any) any { return "nonsense" },
	} {
		t.Run(name, func(t *testing.T) {
			c := &catalog{}
			dir := t.TempDir()
			c.begin(t, dir)
			before := c.lastBeat.Load().Sender

			path := filepath.Join(dir, "life.json")
			var record map[string]any
			text, err := os.ReadFile(path)
			if err = errors.Join(err, json.Unmarshal(text, &record)); err != nil {
				t.Fatal(err)
			}
			text, err = json.Marshal(rewrite(record))
			if err = errors.Join(err, os.WriteFile(path, text, 0o600)); err != nil {
				t.Fatal(err)
			}

			if _, err := c.begin(t, dir).Confirm(t.Context()); err != nil {
				t.Fatal(err)
			}
			if after := c.lastBeat.Load().Sender; after != before {
				t.Errorf("the agent was sender %d, and is now %d", before, after)
			}
		})
	}
}

// Heartbeats carry the reports for which an operator waits five minutes, however long a host may be silent.
func TestHeartbeatsAreFrequentWhateverTheCatalogAllows(t *testing.T) {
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
