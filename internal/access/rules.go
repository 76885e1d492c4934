package access

import (
	"cmp"
	"context"
	"errors"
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

// errNoRule is the answer unless a rule gives another.
var errNoRule = errors.New("no rule allows the call")

func denied(who *certs.Identity, format string, args ...any) error {
	return api.Errorf(api.PermissionDenied, "the %s %q %s", who.Role, who.Name, fmt.Sprintf(format, args...))
}

// check returns nil if who may make this call.
func (g *Guard) check(ctx context.Context, who *certs.Identity, procedure string, request any) error {
	if err := g.authenticate(who); err != nil || who.Role == certs.Node {
		return err
	}
	err := errNoRule
	switch public := strings.HasPrefix(procedure, repositoryCalls); {
	case who.Role == certs.Admin && (public || strings.HasPrefix(procedure, adminCalls) || strings.HasPrefix(procedure, accessCalls)):
		err = nil
	case who.Role == certs.Host && public:
		err = g.checkHost(ctx, who, request)
	case who.Role == certs.User && public:
		err = g.checkUser(ctx, who, request)
	}
	if err == errNoRule {
		return denied(who, "may not call %s", procedure)
	}
	return err
}

// checkHost lets a host act as itself. It runs the VMs of all users, so it may
// read and publish in every namespace, but it can neither list nor delete.
func (g *Guard) checkHost(ctx context.Context, who *certs.Identity, request any) error {
	switch req := request.(type) {
	case *api.PinRequest, *api.AddLayersRequest, *api.PublishRequest, *api.ListHoldsRequest, *api.HeartbeatRequest, *api.FenceHostRequest:
		holder, err := ids.ParseHolder(req.(interface{ GetHolder() string }).GetHolder())
		if err != nil {
			return api.Errorf(api.InvalidArgument, "holder: %v", err)
		}
		return g.ownHolder(ctx, who, holder.Number)
	case *api.GetHoldRequest:
		return g.getsOwnHold(ctx, who, req)
	case *api.ReleaseRequest:
		hold, err := ids.ParseHold(req.Hold)
		if err != nil {
			return api.Errorf(api.InvalidArgument, "hold: %v", err)
		}
		return g.ownHolder(ctx, who, hold.Holder)
	case *api.RegisterHostRequest:
		return ownHost(who, req.Host)
	case *api.ListHoldersRequest:
		return ownHost(who, req.Host)
	case *api.SealRequest, *api.GetLayerRequest, *api.GetSnapshotRequest, *api.GetNameRequest, *api.GetTopologyRequest:
		return nil
	}
	return errNoRule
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

// checkUser keeps a user to their namespaces.
func (g *Guard) checkUser(ctx context.Context, who *certs.Identity, request any) error {
	switch req := request.(type) {
	case *api.ListSnapshotsRequest:
		return ownNamespace(who, cmp.Or(req.Namespace, "default"))
	case *api.GetSnapshotRequest:
		return g.ownSnapshot(ctx, who, req.Snapshot)
	case *api.DeleteSnapshotRequest:
		return g.ownSnapshot(ctx, who, req.Snapshot)
	case *api.GetNameRequest:
		return ownName(who, req.Name)
	case *api.ListNamesRequest:
		if req.Snapshot != "" {
			return g.ownSnapshot(ctx, who, req.Snapshot)
		}
		return ownName(who, req.Prefix)
	case *api.SetNameRequest:
		if err := ownName(who, req.Name); err != nil || req.Snapshot == "" {
			return err
		}
		return g.ownSnapshot(ctx, who, req.Snapshot) // a name would keep its owner from deleting it
	case *api.GetTopologyRequest:
		return nil
	}
	return errNoRule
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
