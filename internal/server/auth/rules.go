package auth

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/certs"
)

const (
	repositoryCalls = "/" + api.RepositoryServiceName + "/"
	tenantCalls     = "/" + api.TenantServiceName + "/"
	sandboxCalls    = "/" + api.SandboxServiceName + "/"
	adminCalls      = "/" + api.AdminServiceName + "/"
	accessCalls     = "/" + api.AccessServiceName + "/"
	peerCalls       = "/" + api.PeerServiceName + "/"
)

// isPublicCall reports whether a path is in a service that is not only for nodes.
func isPublicCall(path string) bool {
	return strings.HasPrefix(path, repositoryCalls) || strings.HasPrefix(path, tenantCalls) ||
		strings.HasPrefix(path, adminCalls) || strings.HasPrefix(path, accessCalls) || strings.HasPrefix(path, sandboxCalls)
}

func denied(who *certs.Identity, format string, args ...any) error {
	return api.Errorf(api.PermissionDenied, "the %s %q %s", who.Role, who.Name, fmt.Sprintf(format, args...))
}

// A rule looks at the request of a call that its role may make.
type rule func(g *Guard, ctx context.Context, who *certs.Identity, request any) error

// ruleFor makes a rule of a function that knows the type of its request.
func ruleFor[Request any](check func(*Guard, context.Context, *certs.Identity, Request) error) rule {
	return func(g *Guard, ctx context.Context, who *certs.Identity, request any) error {
		return check(g, ctx, who, request.(Request))
	}
}

func always(*Guard, context.Context, *certs.Identity, any) error { return nil }

// holderRules are for hosts, and for users who have an API key. They let the caller act as itself.
// The shard, through package grants, decides what the caller may pin, add to and publish. That is
// because a retry must get its first answer, whatever has happened to its grant since.
var holderRules = map[string]rule{
	api.RepositoryServicePinProcedure:            ruleFor((*Guard).pinsAsOwnHolder),
	api.RepositoryServiceAddLayersProcedure:      ruleFor((*Guard).asOwnHolder),
	api.RepositoryServicePublishProcedure:        ruleFor((*Guard).asOwnHolder),
	api.RepositoryServiceCancelPinsProcedure:     ruleFor((*Guard).asOwnHolder),
	api.RepositoryServiceListHoldsProcedure:      ruleFor((*Guard).asOwnHolder),
	api.RepositoryServiceHeartbeatProcedure:      ruleFor((*Guard).asOwnHolder),
	api.RepositoryServiceTakeTicketProcedure:     ruleFor((*Guard).asOwnHolder),
	api.RepositoryServiceAnswerRollCallProcedure: ruleFor((*Guard).asOwnHolder),
	api.RepositoryServiceReturnTicketProcedure:   ruleFor((*Guard).asOwnHolder),
	api.RepositoryServiceFenceHostProcedure:      ruleFor((*Guard).fencesHolder),
	api.RepositoryServiceGetHoldProcedure:        ruleFor((*Guard).getsOwnHold),
	api.RepositoryServiceReleaseProcedure:        ruleFor((*Guard).ofOwnHold),
	api.RepositoryServiceRegisterHostProcedure:   ruleFor((*Guard).registersItself),
	api.RepositoryServiceListHoldersProcedure:    ruleFor((*Guard).listsOwnHolders),
	api.RepositoryServiceSealProcedure:           ruleFor((*Guard).sealsHeldLayer),
	api.RepositoryServiceGetLayerProcedure:       ruleFor((*Guard).getsHeldLayer),
	api.SandboxServiceConfirmSandboxProcedure:    ruleFor((*Guard).asOwnHolder),
	api.SandboxServiceCloseSandboxProcedure:      ruleFor((*Guard).asOwnHolder),
}

// hostRules are the other calls that a host may make. It can neither list nor delete snapshots.
var hostRules = map[string]rule{
	api.RepositoryServiceGetSnapshotProcedure:  ruleFor((*Guard).getsHeldSnapshot),
	api.RepositoryServiceGetNameProcedure:      ruleFor((*Guard).getsHeldName),
	api.RepositoryServiceFindPeersProcedure:    ruleFor((*Guard).findsPeersOfOwnHold),
	api.SandboxServiceCreateSandboxProcedure:   (*Guard).needsNoGrant,
	api.SandboxServiceGetSandboxProcedure:      (*Guard).needsNoGrant,
	api.RepositoryServiceGetTopologyProcedure:  always,
	api.RepositoryServiceConfirmGroupProcedure: always,
	api.AccessServiceGetCallerProcedure:        always,
	api.AccessServiceCheckPassProcedure:        always,
}

// userRules keep a user to their namespaces.
var userRules = map[string]rule{
	api.RepositoryServiceListSnapshotsProcedure:  ruleFor((*Guard).readsNamespace),
	api.RepositoryServiceGetSnapshotProcedure:    ruleFor((*Guard).getsSnapshot),
	api.RepositoryServiceDeleteSnapshotProcedure: ruleFor((*Guard).removesNames), // for the snapshot, the shard asks package grants, which saves a commit
	api.RepositoryServiceGetNameProcedure:        ruleFor((*Guard).getsName),
	api.RepositoryServiceListNamesProcedure:      ruleFor((*Guard).listsNames),
	api.RepositoryServiceSetNameProcedure:        ruleFor((*Guard).setsName),
	api.RepositoryServiceGetTopologyProcedure:    always,
	api.RepositoryServiceConfirmGroupProcedure:   always,
	api.AccessServiceGetCallerProcedure:          always,
	api.TenantServiceListNamespacesProcedure:     ruleFor((*Guard).listsNamespaces),
	api.TenantServiceGetNamespaceProcedure:       ruleFor((*Guard).getsNamespace),
	api.TenantServiceListEventsProcedure:         ruleFor((*Guard).readsNamespace),
	api.TenantServiceSetRetentionProcedure:       ruleFor((*Guard).changesNamespace),
	api.TenantServicePruneProcedure:              ruleFor((*Guard).changesNamespace),
	api.TenantServicePlanDeletionProcedure:       ruleFor((*Guard).changesNamespace),
	api.TenantServiceDeleteNamespaceProcedure:    ruleFor((*Guard).changesNamespace),
	api.TenantServicePlanRetentionProcedure:      ruleFor((*Guard).changesNamespace),
	api.TenantServiceSetExpiryProcedure:          ruleFor((*Guard).setsExpiry),
	api.TenantServiceBeginChangeProcedure:        ruleFor((*Guard).beginsChange),
	api.RepositoryServiceFenceHostsProcedure:     ruleFor((*Guard).fencesManagedHolders),

	api.SandboxServiceCreateSandboxProcedure:   ruleFor((*Guard).createsSandbox),
	api.SandboxServiceCreateSandboxesProcedure: ruleFor((*Guard).createsSandboxes),
	api.SandboxServiceListSandboxesProcedure:   ruleFor((*Guard).listsSandboxes),
	// For these, the decision checks the namespace of the sandbox.
	api.SandboxServiceGetSandboxProcedure:       always,
	api.SandboxServiceListCheckpointsProcedure:  always,
	api.SandboxServiceRollBackSandboxProcedure:  always,
	api.SandboxServiceSetSandboxExpiryProcedure: always,
	api.SandboxServiceDeleteSandboxProcedure:    always,
	api.SandboxServiceDeleteSandboxesProcedure:  always,
	api.SandboxServiceUndeleteSandboxProcedure:  always,

	api.RepositoryServiceUndeleteSnapshotProcedure: ruleFor((*Guard).undeletes),
	api.TenantServiceSetTrashProcedure:             ruleFor((*Guard).changesNamespace), // the shard lets only an admin shorten it
}

// mirrorRules show nothing of a tenant's but the sizes and checksums of layers.
var mirrorRules = map[string]rule{
	api.AdminServiceNoteMirrorProcedure:        always,
	api.AdminServiceFindMirrorBaseProcedure:    always,
	api.AdminServiceReadMirrorPageProcedure:    always,
	api.RepositoryServiceGetTopologyProcedure:  always,
	api.RepositoryServiceConfirmGroupProcedure: always,
	api.AccessServiceGetCallerProcedure:        always,
}

// ruleOf returns the rule for a caller and a call, or nil if the caller may never make that call.
func ruleOf(who *certs.Identity, procedure string) rule {
	holds := who.Role == certs.Host || who.Role == certs.User && who.IsKey
	if rule := holderRules[procedure]; rule != nil && holds {
		return rule
	}
	switch who.Role {
	case certs.Node:
		return always
	case certs.Admin:
		if isPublicCall(procedure) {
			return always
		}
	case certs.Host:
		return hostRules[procedure]
	case certs.User:
		return userRules[procedure]
	case certs.Mirror:
		return mirrorRules[procedure]
	}
	return nil
}

// allow returns nil if who may make a call of this kind. It needs no request,
// so a caller that is refused cannot make the node read or decode one.
func (g *Guard) allow(who *certs.Identity, procedure string) error {
	if err := g.authenticate(who); err != nil {
		return err
	}
	if ruleOf(who, procedure) == nil {
		return denied(who, "may not call %.100s", procedure)
	}
	return g.requireRecentList(who, procedure)
}

// check returns nil if who may make this very call. It asks allow again,
// because the credential may have been revoked while the request arrived.
func (g *Guard) check(ctx context.Context, who *certs.Identity, procedure string, request any) error {
	if err := g.allow(who, procedure); err != nil {
		return err
	}
	if who.Role != certs.Node { // a relaying node has already filled in the original caller
		setCaller(request, who)
	}
	return ruleOf(who, procedure)(g, ctx, who, request)
}

// setCaller tells the shard who is calling, in place of whatever the request claims.
// A test checks that it covers every request that has the field.
func setCaller(request any, who *certs.Identity) {
	switch req := request.(type) {
	case *api.PinRequest:
		req.Caller = callerOf(who)
	case *api.GetHoldRequest:
		req.Caller = callerOf(who)
	case *api.FindPeersRequest:
		req.Caller = callerOf(who)
	case *api.AddLayersRequest:
		req.Caller = callerOf(who)
	case *api.SealRequest:
		req.Caller = callerOf(who)
	case *api.PruneRequest:
		req.Caller = callerOf(who)
	case *api.DeleteNamespaceRequest:
		req.Caller = callerOf(who)
	case *api.PublishRequest:
		req.Caller = callerOf(who)
	case *api.DeleteSnapshotRequest:
		req.Caller = callerOf(who)
	case *api.SetTrashRequest:
		req.Caller = callerOf(who)
	case *api.FenceHostRequest:
		req.Caller = callerOf(who)
	case *api.FenceHostsRequest:
		req.Caller = callerOf(who)
	case *api.ReleaseRequest:
		req.ByOperator = who.Role == certs.Admin && len(req.Ticket) == 0 // Only the hold's own holder has a ticket.
	case *api.HeartbeatRequest:
		req.Credential = &api.HeartbeatCredential{Id: who.ID, Root: who.Root, ExpiresUnixMs: who.Expires.UnixMilli()}
	default:
		setSandboxCaller(request, who)
	}
}

func callerOf(who *certs.Identity) *api.Caller {
	return &api.Caller{
		Credential: who.ID, Name: who.Name, Role: string(who.Role),
		Read: who.ReadOnly, Write: who.Namespaces, SignsGrants: who.SignsGrants,
	}
}

// checkReply is for the calls that cannot be judged by their requests alone. It is
// given a call's outcome, and returns the error for the caller. Do not check here the reply of a call that a relay
// passes on undecoded (server.isRelayedAsItIs).
func (g *Guard) checkReply(ctx context.Context, who *certs.Identity, request, reply any, failure error) error {
	if req, ok := request.(*api.GetNameRequest); ok && who.Role == certs.Host && g.Grants.Required {
		return g.checkNameOfHost(ctx, who, req, reply, failure)
	}
	if who.Role == certs.User && failure == nil {
		keepToOwnFormerNames(who, reply)
	}
	if listing, ok := reply.(*api.ListHoldersResponse); ok && failure == nil {
		return g.checkHoldersOfScheduler(ctx, who, request.(*api.ListHoldersRequest), listing)
	}
	if listing, ok := reply.(*api.ListNamesResponse); ok && who.Role == certs.User && failure == nil {
		return g.keepToOwnNames(ctx, who, request.(*api.ListNamesRequest), listing)
	}
	return failure
}
