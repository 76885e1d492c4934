package door

import (
	"context"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/apikey"
)

// A stage says how far a call is in a sandbox's life. Later stages go first, so a node finishes what it has begun.
type stage int

const (
	finishing stage = iota
	continuing
	beginning
	// overdue calls begin something, and have waited or failed before. So a backlog gets the room that is left, and delays no new caller.
	overdue
	stages // how many there are

	// exempt calls are few and cheap, or are parts of calls that have started, or must get through an overload.
	exempt stage = -1
)

func stageOf(procedure string) stage {
	switch procedure {
	case api.RepositoryServiceHeartbeatProcedure, api.RepositoryServiceAnswerRollCallProcedure, api.RepositoryServiceGetTopologyProcedure,
		api.RepositoryServiceFenceHostProcedure, api.RepositoryServiceFenceHostsProcedure, api.RepositoryServiceConfirmGroupProcedure:
		return exempt
	case api.RepositoryServicePublishProcedure, api.RepositoryServiceSealProcedure, api.RepositoryServiceReleaseProcedure,
		api.RepositoryServiceGetHoldProcedure, api.RepositoryServiceCancelPinsProcedure, api.RepositoryServiceReturnTicketProcedure,
		api.SandboxServiceCloseSandboxProcedure, api.SandboxServiceConfirmSandboxProcedure:
		return finishing
	case api.RepositoryServiceAddLayersProcedure, api.PeerServiceAddForwardedProcedure, api.RepositoryServiceSetNameProcedure,
		api.RepositoryServiceDeleteSnapshotProcedure, api.SandboxServiceDeleteSandboxProcedure, api.SandboxServiceDeleteSandboxesProcedure:
		return continuing
	case api.PeerServicePlaceSandboxProcedure, api.PeerServiceOpenNewSandboxProcedure, api.PeerServiceFindSandboxProcedure:
		return beginning // A node relays a caller's own call as one of these.
	}
	switch service, _, _ := strings.Cut(strings.TrimPrefix(procedure, "/"), "/"); service {
	case api.RepositoryServiceName, api.SandboxServiceName, api.TenantServiceName:
		return beginning
	}
	return exempt
}

// Paces reports whether the calls of a procedure may have to wait at the door.
func Paces(procedure string) bool { return stageOf(procedure) != exempt }

// Opens reports whether a pin goes on with a sandbox that exists.
func Opens(req *api.PinRequest) bool { return req.GetSandbox() != "" }

// A Call is what the door knows of a call.
type Call struct {
	Procedure         string
	Request           any
	IsRetry, FromNode bool
}

// weight returns how much of a round a call takes. A fork is cheap to start, and leads to many dearer calls.
// If it counted as one, each lull would let in far more lives than the node could then finish.
func (c Call) weight() int {
	const fork = 16
	switch req := c.Request.(type) {
	case *api.CreateSandboxRequest, *api.PlaceSandboxRequest, *api.OpenNewSandboxRequest:
		return fork
	case *api.CreateSandboxesRequest:
		return fork * max(1, len(req.GetNames()))
	case *api.DeleteSandboxesRequest:
		return max(1, len(req.GetRequests()))
	case *api.PinRequest:
		if req.GetNewSandbox() != nil {
			return fork
		}
	}
	return 1
}

// Claims say in which line a call waits. Calls that leave one of them empty share a line at that level.
type Claims struct {
	Shard          uint32
	Tenant, Caller string
}

// TenantOf returns the namespace that a request writes to, or else the key that has signed its grant.
func TenantOf(request any) string {
	if req, ok := request.(interface{ GetGrant() string }); ok && req.GetGrant() != "" {
		return apikey.ClaimedTenant(req.GetGrant())
	}
	if req, ok := request.(interface{ GetNamespace() string }); ok {
		return req.GetNamespace()
	}
	if req, ok := request.(interface{ GetName() string }); ok {
		namespace, _, _ := strings.Cut(req.GetName(), "/")
		return namespace
	}
	return ""
}

func (c Claims) path() path { return path{strconv.Itoa(int(c.Shard)), c.Tenant, c.Caller} }

func (c Call) stage() stage {
	s := stageOf(c.Procedure)
	if pin, _ := c.Request.(*api.PinRequest); Opens(pin) {
		return continuing
	}
	if s == beginning && c.IsRetry {
		return overdue
	}
	return s
}

type retryKey struct{}

// Retrying marks the calls of a context as retries, which give way to new calls on every node that they reach.
func Retrying(ctx context.Context) context.Context { return context.WithValue(ctx, retryKey{}, true) }

// IsRetrying reports whether a context has that mark.
func IsRetrying(ctx context.Context) bool { return ctx.Value(retryKey{}) != nil }
