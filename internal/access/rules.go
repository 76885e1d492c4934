package access

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/certs"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	repositoryCalls = "/" + api.RepositoryServiceName + "/"
	adminCalls      = "/" + api.AdminServiceName + "/"
	accessCalls     = "/" + api.AccessServiceName + "/"
	peerCalls       = "/" + api.PeerServiceName + "/"
)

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

// hostRules let a host act as itself. It runs the VMs of all users, so it may
// read and publish in every namespace, but it can neither list nor delete.
var hostRules = map[string]rule{
	api.RepositoryServicePinProcedure:          ruleFor((*Guard).asOwnHolder),
	api.RepositoryServiceAddLayersProcedure:    ruleFor((*Guard).asOwnHolder),
	api.RepositoryServicePublishProcedure:      ruleFor((*Guard).asOwnHolder),
	api.RepositoryServiceListHoldsProcedure:    ruleFor((*Guard).asOwnHolder),
	api.RepositoryServiceHeartbeatProcedure:    ruleFor((*Guard).asOwnHolder),
	api.RepositoryServiceFenceHostProcedure:    ruleFor((*Guard).asOwnHolder),
	api.RepositoryServiceGetHoldProcedure:      ruleFor((*Guard).getsOwnHold),
	api.RepositoryServiceReleaseProcedure:      ruleFor((*Guard).ofOwnHold),
	api.RepositoryServiceRegisterHostProcedure: ruleFor((*Guard).asOwnHost),
	api.RepositoryServiceListHoldersProcedure:  ruleFor((*Guard).asOwnHost),
	api.RepositoryServiceSealProcedure:         always,
	api.RepositoryServiceGetLayerProcedure:     always,
	api.RepositoryServiceGetSnapshotProcedure:  always,
	api.RepositoryServiceGetNameProcedure:      always,
	api.RepositoryServiceGetTopologyProcedure:  always,
}

// userRules keep a user to their namespaces.
var userRules = map[string]rule{
	api.RepositoryServiceListSnapshotsProcedure:  ruleFor((*Guard).inOwnNamespace),
	api.RepositoryServiceGetSnapshotProcedure:    ruleFor((*Guard).ofOwnSnapshot),
	api.RepositoryServiceDeleteSnapshotProcedure: ruleFor((*Guard).ofOwnSnapshot),
	api.RepositoryServiceGetNameProcedure:        ruleFor((*Guard).getsOwnName),
	api.RepositoryServiceListNamesProcedure:      ruleFor((*Guard).listsOwnNames),
	api.RepositoryServiceSetNameProcedure:        ruleFor((*Guard).setsOwnName),
	api.RepositoryServiceGetTopologyProcedure:    always,
}

// ruleOf returns nil if the role may never make the call.
func ruleOf(role certs.Role, procedure string) rule {
	switch role {
	case certs.Node:
		return always
	case certs.Admin:
		if strings.HasPrefix(procedure, repositoryCalls) || strings.HasPrefix(procedure, adminCalls) || strings.HasPrefix(procedure, accessCalls) {
			return always
		}
	case certs.Host:
		return hostRules[procedure]
	case certs.User:
		return userRules[procedure]
	}
	return nil
}

// allow returns nil if who may make a call of this kind. It needs no request,
// so a caller that is refused cannot make the node read or decode one.
func (g *Guard) allow(who *certs.Identity, procedure string) error {
	if err := g.authenticate(who); err != nil {
		return err
	}
	if ruleOf(who.Role, procedure) == nil {
		return denied(who, "may not call %.100s", procedure)
	}
	return nil
}

// check returns nil if who may make this very call. It asks allow again,
// because the credential may have been revoked while the request arrived.
func (g *Guard) check(ctx context.Context, who *certs.Identity, procedure string, request any) error {
	if err := g.allow(who, procedure); err != nil {
		return err
	}
	return ruleOf(who.Role, procedure)(g, ctx, who, request)
}

func (g *Guard) asOwnHolder(ctx context.Context, who *certs.Identity, req interface{ GetHolder() string }) error {
	holder, err := ids.ParseHolder(req.GetHolder())
	if err != nil {
		return api.Errorf(api.InvalidArgument, "holder: %v", err)
	}
	return g.ownHolder(ctx, who, holder.Number)
}

func (g *Guard) ofOwnHold(ctx context.Context, who *certs.Identity, req interface{ GetHold() string }) error {
	hold, err := ids.ParseHold(req.GetHold())
	if err != nil {
		return api.Errorf(api.InvalidArgument, "hold: %v", err)
	}
	return g.ownHolder(ctx, who, hold.Holder)
}

func (*Guard) asOwnHost(_ context.Context, who *certs.Identity, req interface{ GetHost() string }) error {
	return ownHost(who, req.GetHost())
}

// ownHost lets the host "a" be "a/cli" too, and so on.
func ownHost(who *certs.Identity, host string) error {
	if machine, _, _ := strings.Cut(host, "/"); machine != who.Name {
		return denied(who, "may act only as %[1]s, or as %[1]s/SOMETHING", who.Name)
	}
	return nil
}

// ownHolder leaves the holder's signature for the shard to check.
func (g *Guard) ownHolder(ctx context.Context, who *certs.Identity, number uint32) error {
	host, err := g.hosts.of(ctx, number)
	if err != nil {
		return api.Errorf(api.Unavailable, "asking shard 0 whose holder this is: %v", err)
	}
	return ownHost(who, host)
}

func (*Guard) inOwnNamespace(_ context.Context, who *certs.Identity, req *api.ListSnapshotsRequest) error {
	return ownNamespace(who, cmp.Or(req.Namespace, "default"))
}

func (g *Guard) ofOwnSnapshot(ctx context.Context, who *certs.Identity, req interface{ GetSnapshot() string }) error {
	return g.ownSnapshot(ctx, who, req.GetSnapshot())
}

func (*Guard) getsOwnName(_ context.Context, who *certs.Identity, req *api.GetNameRequest) error {
	return ownName(who, req.Name)
}

func (g *Guard) listsOwnNames(ctx context.Context, who *certs.Identity, req *api.ListNamesRequest) error {
	if req.Snapshot != "" {
		return g.ownSnapshot(ctx, who, req.Snapshot)
	}
	return ownName(who, req.Prefix)
}

func (g *Guard) setsOwnName(ctx context.Context, who *certs.Identity, req *api.SetNameRequest) error {
	if err := ownName(who, req.Name); err != nil || req.Snapshot == "" {
		return err
	}
	return g.ownSnapshot(ctx, who, req.Snapshot) // a name would keep its owner from deleting it
}

func ownNamespace(who *certs.Identity, namespace string) error {
	if !slices.Contains(who.Namespaces, namespace) {
		return denied(who, "may use only the namespaces %q", who.Namespaces)
	}
	return nil
}

// ownName gives the names like "team/app:1" to the namespace "team".
func ownName(who *certs.Identity, name string) error {
	if !slices.ContainsFunc(who.Namespaces, func(namespace string) bool { return strings.HasPrefix(name, namespace+"/") }) {
		return denied(who, "may use only names that start with one of %q and a slash", who.Namespaces)
	}
	return nil
}

// ownSnapshot can look before the call, because a namespace never changes and
// a deleted snapshot never returns. An unknown ID is refused, because it could
// be given to somebody's snapshot between the look and the call.
func (g *Guard) ownSnapshot(ctx context.Context, who *certs.Identity, id string) error {
	found, err := g.catalog.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: id})
	switch {
	case api.ReasonOf(err) == api.SnapshotDeleted:
		return nil
	case err != nil:
		return err
	}
	return ownNamespace(who, found.Snapshot.Namespace)
}
