package mux

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/api"
)

// laterMethods answers the calls that the first trunks did not carry.
type laterMethods struct{ Services }

func (laterMethods) Witness(context.Context, *api.WitnessRequest) (*api.WitnessResponse, error) {
	return &api.WitnessResponse{Found: true}, nil
}

func (laterMethods) ConfirmLosses(_ context.Context, req *api.ConfirmLossesRequest) (*api.ConfirmLossesResponse, error) {
	return &api.ConfirmLossesResponse{Layers: req.Layers}, nil
}

func (laterMethods) AnswerRollCall(context.Context, *api.AnswerRollCallRequest) (*api.AnswerRollCallResponse, error) {
	return &api.AnswerRollCallResponse{}, nil
}

func (laterMethods) GetHold(context.Context, *api.GetHoldRequest) (*api.GetHoldResponse, error) {
	return &api.GetHoldResponse{}, nil
}

// A node ends a trunk on which it gets a method that it does not know, with all the calls on it.
func TestOnlyTheMethodsThatANodeStatesUseItsTrunk(t *testing.T) {
	services := laterMethods{NewClient("", nil)}
	var onTrunk atomic.Int32
	stating := NewHandler(services, func(ctx context.Context, _ string, _ http.Header, call func(context.Context) error) (string, error) {
		onTrunk.Add(1)
		return "", call(ctx)
	})
	fewer := impostor(func(l *framedConn) { untilACall(l) })
	for name, node := range map[string]struct {
		accept http.Handler
		want   int32
	}{"ItStatesThem": {stating, 4}, "ItStatesFewer": {fewer, 0}} {
		t.Run(name, func(t *testing.T) {
			onTrunk.Store(0)
			routes := http.NewServeMux()
			routes.Handle(api.NewRepositoryServiceHandler(services))
			routes.Handle(api.NewPeerServiceHandler(services))
			routes.Handle(Path, node.accept)
			server := httptest.NewServer(routes)
			defer server.Close()
			c := NewClient(server.URL, server.Client())
			defer c.Close()
			eventually(t, "a trunk", func() bool {
				c.startDial()
				return c.current.Load() != nil
			})

			if reply, err := c.Witness(t.Context(), &api.WitnessRequest{}); !reply.GetFound() {
				t.Errorf("Witness: %v, %v", reply, err)
			}
			if reply, err := c.ConfirmLosses(t.Context(), &api.ConfirmLossesRequest{Layers: []string{"l"}}); len(reply.GetLayers()) != 1 {
				t.Errorf("ConfirmLosses: %v, %v", reply, err)
			}
			if _, err := c.AnswerRollCall(t.Context(), &api.AnswerRollCallRequest{}); err != nil {
				t.Errorf("AnswerRollCall: %v", err)
			}
			if _, err := c.GetHold(t.Context(), &api.GetHoldRequest{}); err != nil {
				t.Errorf("GetHold: %v", err)
			}
			if got := onTrunk.Load(); got != node.want {
				t.Errorf("%d calls used the trunk, and not %d", got, node.want)
			}
		})
	}
}
