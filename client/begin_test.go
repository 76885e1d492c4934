package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// With a fast clock, only the node's time counts. That is read after the wait, which must be taken off it.
func TestAFastClockDoesNotHideTheWaitBeforeABeginning(t *testing.T) {
	t.Parallel()
	const lead = time.Hour
	for what, wait := range map[string]struct{ before, during time.Duration }{
		"before the call": {before: 8 * time.Second},
		"during the call": {during: 300 * time.Millisecond},
	} {
		topology := func(context.Context, *api.GetTopologyRequest) (*api.GetTopologyResponse, error) {
			time.Sleep(wait.during)
			return &api.GetTopologyResponse{NowUnixMs: time.Now().Add(-lead).UnixMilli()}, nil
		}
		const procedure = api.RepositoryServiceGetTopologyProcedure
		calls := http.NewServeMux()
		calls.Handle(procedure, connect.NewUnaryHandlerSimple(procedure, topology))
		node := httptest.NewServer(calls)
		defer node.Close()
		c, err := client.New(client.Config{Nodes: []string{node.URL}})
		check(t, err)
		defer c.Close(t.Context())

		started := time.Now().Add(-wait.before)
		began, err := c.BeginAt(patient(t), started)
		check(t, err)
		if late := began.Sub(started.Add(-lead)); late > time.Millisecond {
			t.Errorf("with a wait %s, the beginning is %v late", what, late)
		}
	}
}
