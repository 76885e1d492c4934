package server

import (
	"cmp"
	"context"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/transport/door"
)

// throughDoor has each plain call wait for its turn. It comes after the guard, which says who is calling.
func throughDoor(d *door.Door) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			call := door.Call{
				Procedure: req.Spec().Procedure, Request: req.Any(),
				IsRetry: req.Header().Get(api.RetryHeader) != "", FromNode: req.Header().Get(fromHeader) != "",
			}
			if call.IsRetry {
				ctx = door.Retrying(ctx)
			}
			if err := d.Wait(ctx, call); err != nil {
				return nil, err
			}
			return next(ctx, req)
		}
	}
}

// claimsOf is the node's door.Claims. A false claim gains nothing but a turn, and is then denied.
func (r *Router) claimsOf(request any) door.Claims {
	switch req := request.(type) {
	case *api.PlaceSandboxRequest:
		return r.claimsOf(req.GetRequest())
	case *api.OpenNewSandboxRequest:
		return r.claimsOf(req.GetRequest())
	case *api.CreateSandboxRequest:
		return r.claimsOfFork(req.GetName(), req)
	case *api.CreateSandboxesRequest:
		if len(req.GetNames()) > 0 {
			return r.claimsOfFork(req.Names[0], req)
		}
	case *api.PinRequest:
		if box := req.GetNewSandbox(); box != nil {
			return r.claimsOfFork(box.Name, req)
		}
	}
	shard, err := shardOf(request)
	if req, ok := request.(interface{ GetSandbox() string }); ok && err != nil {
		shard, _ = shardNamed("sandbox", req.GetSandbox()) // The calls that name no shard wait with those of shard 0.
	}
	return door.Claims{Shard: shard, Tenant: door.TenantOf(request), Caller: callerOf(request)}
}

func (r *Router) claimsOfFork(text string, request any) door.Claims {
	name, _ := ids.ParseSandboxName(text) // The shard refuses an invalid one.
	return door.Claims{Shard: uint32(name.Anchor(int(r.anchors.Load()))), Tenant: name.Namespace, Caller: callerOf(request)}
}

// callerOf returns a request's credential, or its holder in a cluster that has no credentials.
func callerOf(request any) string {
	var credential, holder string
	if req, ok := request.(interface{ GetCaller() *api.Caller }); ok {
		credential = req.GetCaller().GetCredential()
	}
	if req, ok := request.(interface{ GetHolder() string }); ok {
		holder = req.GetHolder()
	}
	return cmp.Or(credential, holder)
}

func doorMetrics(d *door.Door) []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tidemark_calls_waiting",
			Help: "Calls that have yet to start, because the node is short of CPU.",
		}, func() float64 { return float64(d.Waiting()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "tidemark_calls_turned_away_total",
			Help: "Calls that were refused after they had waited for two seconds to start.",
		}, func() float64 { return float64(d.TurnedAway()) }),
	}
}
