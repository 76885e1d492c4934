package auth

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/grants"
)

const defaultNamespace = "default"

func writable(who *certs.Identity) apikey.Scope { return who.Namespaces }

func readable(who *certs.Identity) apikey.Scope { return slices.Concat(who.Namespaces, who.ReadOnly) }

func inScope(who *certs.Identity, scope apikey.Scope, namespace string) error {
	if !scope.Has(cmp.Or(namespace, defaultNamespace)) {
		return denied(who, "may do that only in the namespaces %q", scope)
	}
	return nil
}

// nameInScope gives the names like "team/app:1" to the namespace "team". A name with no
// slash is only for admins, and for those who have every namespace.
func nameInScope(who *certs.Identity, scope apikey.Scope, name string) error {
	namespace, _, hasSlash := strings.Cut(name, "/")
	if hasSlash && scope.Has(namespace) || slices.Contains(scope, "*") {
		return nil
	}
	return denied(who, "may do that only with names that start with one of %q and a slash", scope)
}

// snapshotInScope returns an error unless a snapshot's namespace is in a scope. It is safe to check
// this before the call, because a namespace never changes.
func (g *Guard) snapshotInScope(ctx context.Context, who *certs.Identity, scope apikey.Scope, id string) error {
	if slices.Contains(scope, "*") {
		return nil
	}
	found, err := grants.FindForUser(ctx, g.catalog, readable(who), id)
	if err != nil {
		return err
	}
	return inScope(who, scope, found.Namespace)
}

func (*Guard) readsNamespace(_ context.Context, who *certs.Identity, req interface{ GetNamespace() string }) error {
	return inScope(who, readable(who), req.GetNamespace())
}

func (*Guard) changesNamespace(_ context.Context, who *certs.Identity, req interface{ GetNamespace() string }) error {
	return inScope(who, writable(who), req.GetNamespace())
}

// getsSnapshot keeps the check before a deletion for those who may delete. It has a node read a whole chain, within
// the share of the snapshot's namespace, so a mere reader could otherwise stop that namespace's retention.
func (g *Guard) getsSnapshot(ctx context.Context, who *certs.Identity, req *api.GetSnapshotRequest) error {
	if req.OnlyIfIntact {
		return g.snapshotInScope(ctx, who, writable(who), req.Snapshot)
	}
	return g.snapshotInScope(ctx, who, readable(who), req.Snapshot)
}

func (*Guard) removesNames(_ context.Context, who *certs.Identity, req *api.DeleteSnapshotRequest) error {
	for _, name := range req.Names {
		if err := nameInScope(who, writable(who), name); err != nil {
			return err
		}
	}
	return nil
}

// undeletes leaves out the names that the user may not set, for a refusal would leave the snapshot in the trash.
func (g *Guard) undeletes(ctx context.Context, who *certs.Identity, req *api.UndeleteSnapshotRequest) error {
	req.Names = slices.DeleteFunc(req.Names, func(name string) bool { return nameInScope(who, writable(who), name) != nil })
	return g.snapshotInScope(ctx, who, writable(who), req.Snapshot)
}

// beginsChange needs no scope, because the call affects only the request that has its token.
func (*Guard) beginsChange(_ context.Context, who *certs.Identity, _ *api.BeginChangeRequest) error {
	if len(writable(who)) == 0 {
		return denied(who, "may write to no namespace")
	}
	return nil
}

func (g *Guard) setsExpiry(ctx context.Context, who *certs.Identity, req *api.SetExpiryRequest) error {
	return g.changesSnapshot(ctx, who, req.Snapshot, &req.Token, &req.RetriedToken)
}

// changesSnapshot lets a request for an unknown snapshot through, but only as a retry, because its first try may
// have succeeded (I8). It moves the token to another field, which tells the shard so.
func (g *Guard) changesSnapshot(ctx context.Context, who *certs.Identity, id string, token, retriedToken *string) error {
	err := g.snapshotInScope(ctx, who, writable(who), id)
	if api.ReasonOf(err) != api.NotFound {
		return err
	}
	*retriedToken = cmp.Or(*token, *retriedToken)
	*token = ""
	return nil
}

func (*Guard) getsName(_ context.Context, who *certs.Identity, req *api.GetNameRequest) error {
	return nameInScope(who, readable(who), req.Name)
}

func (g *Guard) listsNames(ctx context.Context, who *certs.Identity, req *api.ListNamesRequest) error {
	if req.Snapshot != "" {
		return g.snapshotInScope(ctx, who, readable(who), req.Snapshot)
	}
	if coversPrefix(readable(who), req.Prefix) {
		return nil
	}
	return nameInScope(who, readable(who), req.Prefix)
}

// keepToOwnNames removes from a listing the names that a user may not see. It is needed because an
// admin can give a shared snapshot a name in any namespace, and because the prefix of a pattern
// also matches names with no slash. A page token is a name too, so a page must end on one that the
// user may see.
func (g *Guard) keepToOwnNames(ctx context.Context, who *certs.Identity, req *api.ListNamesRequest, listing *api.ListNamesResponse) error {
	const largestPage = 1000
	scope := readable(who)
	hides := false
	isOthers := func(n *api.Name) bool {
		others := nameInScope(who, scope, n.Name) != nil
		hides = hides || others
		return others
	}
	listing.Names = slices.DeleteFunc(listing.Names, isOthers)
	for len(listing.Names) == 0 && listing.NextPageToken != "" {
		next, err := g.catalog.ListNames(ctx, &api.ListNamesRequest{
			Prefix: req.Prefix, Snapshot: req.Snapshot, PageSize: largestPage, PageToken: listing.NextPageToken,
		})
		if err != nil {
			return err
		}
		listing.NextPageToken = next.NextPageToken
		if i := slices.IndexFunc(next.Names, func(n *api.Name) bool { return !isOthers(n) }); i >= 0 {
			listing.Names = next.Names[i : i+1] // a single name fits any page size
			listing.NextPageToken = next.Names[i].Name
		}
	}
	if listing.NextPageToken != "" {
		listing.NextPageToken = listing.Names[len(listing.Names)-1].Name
	}
	if hides && req.Snapshot != "" {
		// Whoever may delete the snapshot would learn this from the refusal, but only after giving up their own names.
		err := g.snapshotInScope(ctx, who, writable(who), req.Snapshot)
		listing.HasHidden = err == nil
		if err != nil && api.ReasonOf(err).Retryable() {
			return err
		}
	}
	return nil
}

// keepToOwnFormerNames is keepToOwnNames for the snapshots in the trash that a reply shows.
func keepToOwnFormerNames(who *certs.Identity, reply any) {
	var shown []*api.Snapshot
	switch reply := reply.(type) {
	case *api.GetSnapshotResponse:
		shown = append(shown, reply.GetSnapshot())
	case *api.ListSnapshotsResponse:
		shown = reply.GetSnapshots()
	}
	for _, s := range shown {
		if len(s.GetFormerNames()) > 0 {
			s.FormerNames = slices.DeleteFunc(s.FormerNames, func(name string) bool { return nameInScope(who, readable(who), name) != nil })
		}
	}
}

// setsName also requires the right to write to the snapshot's namespace, because a name prevents
// the snapshot's owner from deleting it.
func (g *Guard) setsName(ctx context.Context, who *certs.Identity, req *api.SetNameRequest) error {
	if err := nameInScope(who, writable(who), req.Name); err != nil || req.Snapshot == "" {
		return err
	}
	return g.changesSnapshot(ctx, who, req.Snapshot, &req.Token, &req.RetriedToken)
}

func (*Guard) getsNamespace(_ context.Context, who *certs.Identity, req *api.GetNamespaceRequest) error {
	if req.Fresh {
		return denied(who, "may not ask for fresh usage")
	}
	return inScope(who, readable(who), req.Namespace)
}

// listsNamespaces narrows a request that asks for more than the user's own namespaces.
func (*Guard) listsNamespaces(_ context.Context, who *certs.Identity, req *api.ListNamespacesRequest) error {
	for _, namespace := range req.Namespaces {
		if err := inScope(who, readable(who), namespace); err != nil {
			return err
		}
	}
	if len(req.Namespaces) > 0 || coversPrefix(readable(who), req.Prefix) {
		return nil
	}
	own := writable(who)
	if len(own) == 0 {
		own = readable(who)
	}
	switch {
	case len(own) > 0 && !slices.ContainsFunc(own, isPattern):
		req.Namespaces = slices.Clone(own)
	case len(own) == 1 && req.Prefix == "":
		req.Prefix = strings.TrimSuffix(own[0], "*")
	default:
		return denied(who, "has the namespaces %q; list them by name, or by one prefix at a time", own)
	}
	return nil
}

func isPattern(entry string) bool { return strings.HasSuffix(entry, "*") }

// coversPrefix reports whether a scope has every namespace that begins with a prefix.
func coversPrefix(scope apikey.Scope, prefix string) bool {
	return slices.ContainsFunc(scope, func(entry string) bool { return isPattern(entry) && apikey.Scope{entry}.Has(prefix) })
}
