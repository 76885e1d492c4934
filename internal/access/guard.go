// Package access decides who may do what. The first node that a call reaches
// decides, and nodes believe each other. docs/security.md has the rules in words.
package access

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/certs"
	"github.com/tidemark/tidemark/internal/chore"
	"github.com/tidemark/tidemark/internal/limit"
	"github.com/tidemark/tidemark/internal/proof"
	"github.com/tidemark/tidemark/internal/trunk"
)

// FromHeader names the node that sent a request.
const FromHeader = "Tidemark-From"

// Catalog is what the rules need to ask.
type Catalog interface {
	ListHosts(context.Context, *api.ListHostsRequest) (*api.ListHostsResponse, error)
	GetSnapshot(context.Context, *api.GetSnapshotRequest) (*api.GetSnapshotResponse, error)
}

// A Guard stands before all that a node serves.
type Guard struct {
	api.UnimplementedAccessServiceHandler

	// Proofs checks the proofs of holds. Set it before the first call.
	Proofs *proof.Signer

	catalog Catalog
	hosts   *hosts
	revoked *revocations
	log     *slog.Logger
}

// New returns a guard that keeps its copy of the revocations in dir.
func New(catalog Catalog, bucket Bucket, dir string, log *slog.Logger) *Guard {
	return &Guard{catalog: catalog, hosts: newHosts(catalog), revoked: openRevocations(bucket, dir), log: log}
}

// Start asks the bucket once, so that a node's first calls are not refused for
// want of the list. Run reports a failure.
func (g *Guard) Start(ctx context.Context) { _, _ = g.revoked.refresh(ctx) }

// KnownHosts answers ListHosts from this node's copy.
func (g *Guard) KnownHosts(afterHolder uint32) *api.ListHostsResponse {
	return g.hosts.page(afterHolder)
}

// Vet says why another node is not to be called.
func (g *Guard) Vet(node *certs.Identity) error { return g.authenticate(node) }

// Run keeps the guard's knowledge fresh until ctx ends.
func (g *Guard) Run(ctx context.Context) {
	chore.Run(ctx, g.log, []chore.Chore{
		{Name: "list revoked credentials", Step: g.revoked.refresh},
		{Name: "learn of new holders", Step: g.hosts.follow},
	})
}

var (
	everyone = []certs.Role{certs.Host, certs.User, certs.Admin, certs.Node}
	admins   = []certs.Role{certs.Admin, certs.Node}
	nodes    = []certs.Role{certs.Node}
)

// rolesFor says who may reach a path. Nil means that it needs no credential.
func rolesFor(req *http.Request) []certs.Role {
	path, get := req.URL.Path, req.Method == http.MethodGet
	under := func(prefix string) bool { return strings.HasPrefix(path, prefix) }
	switch {
	case req.URL.RawPath != "": // the mux may read an odd spelling in another way
		return nodes
	case get && (path == "/healthz" || path == "/readyz"):
		return nil
	case get && (path == "/metrics" || path == trunk.Path), under(repositoryCalls):
		return everyone
	case path == "/cluster/status", under("/cluster/force/"):
		return admins
	case under("/cluster/"), under(peerCalls):
		return nodes
	}
	return admins
}

type (
	identityKey struct{}
	connKey     struct{}
)

// ConnContext is for the http.Server whose handler Protect wraps.
func ConnContext(ctx context.Context, c net.Conn) context.Context {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	return context.WithValue(ctx, connKey{}, c)
}

// Protect wraps everything that the node serves.
func (g *Guard) Protect(next http.Handler) http.Handler {
	// A browser shows its certificate whichever page makes the request.
	next = http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		var who *certs.Identity
		if req.TLS != nil && len(req.TLS.VerifiedChains) > 0 {
			who = certs.IdentityOf(req.TLS.VerifiedChains[0][0])
		}
		if who == nil || who.Role != certs.Node {
			req.Header.Del(FromHeader)
		} else if req.Header.Get("Upgrade") != "" { // Raft's messages are not checked one by one
			defer g.revoked.closeWith(who.ID, req.Context().Value(connKey{}).(net.Conn))()
		}
		if g.authenticate(who) == nil {
			limit.Identify(req.Context(), limit.Caller{Rank: ranks[who.Role], Name: who.ID}, func() error { return g.authenticate(who) })
		} else {
			w.Header().Set("Connection", "close")
		}
		if err := g.allowRequest(who, req); err != nil {
			_ = connect.NewErrorWriter().Write(w, req, err) // the client has gone
			return
		}
		next.ServeHTTP(w, req.WithContext(context.WithValue(req.Context(), identityKey{}, who)))
	})
}

var ranks = map[certs.Role]limit.Rank{certs.Host: limit.Client, certs.User: limit.Client, certs.Admin: limit.Admin, certs.Node: limit.Peer}

// allowRequest decides all that can be decided before the request's body is read.
func (g *Guard) allowRequest(who *certs.Identity, req *http.Request) error {
	roles := rolesFor(req)
	if roles == nil {
		return nil
	}
	if err := g.authenticate(who); err != nil {
		return err
	}
	if !slices.Contains(roles, who.Role) {
		return denied(who, "may not use %.100s", req.URL.Path)
	}
	if strings.HasPrefix(req.URL.Path, repositoryCalls) {
		return g.allow(who, req.URL.Path)
	}
	return nil
}

func identity(ctx context.Context) *certs.Identity {
	who, _ := ctx.Value(identityKey{}).(*certs.Identity)
	return who
}

// Intercept checks a plain call that has come through Protect.
func (g *Guard) Intercept(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if err := g.check(ctx, identity(ctx), req.Spec().Procedure, req.Any()); err != nil {
			return nil, err
		}
		return next(ctx, req)
	}
}

// Trunks checks each call on the trunks that come through Protect.
func (g *Guard) Trunks(h *trunk.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		who := identity(req.Context())
		allow := func(procedure string) error { return g.allow(who, procedure) }
		check := func(ctx context.Context, procedure string, request any) error {
			return g.check(ctx, who, procedure, request)
		}
		h.Checking(allow, check).ServeHTTP(w, req)
	})
}

// authenticate runs for every call, because a connection can outlive its credential.
func (g *Guard) authenticate(who *certs.Identity) error {
	if who == nil {
		return api.Errorf(api.Unauthenticated, "this node wants a credential; `tidemark certs issue` makes one")
	}
	refusal := api.Unauthenticated
	if who.Role == certs.Node {
		refusal = api.Unavailable // it would relay a final refusal to a client who has done nothing wrong
	}
	switch revoked, known := g.revoked.has(who.ID); {
	case !known:
		return api.Errorf(api.Unavailable, "this node has yet to read which credentials are revoked; try again")
	case revoked:
		return api.Errorf(refusal, "the credential %s is revoked; ask an admin for another", who.ID)
	case time.Now().After(who.Expires):
		return api.Errorf(refusal, "the credential %s has expired; ask an admin for another", who.ID)
	}
	return nil
}

// Revoke implements api.AccessServiceHandler.
func (g *Guard) Revoke(ctx context.Context, req *api.RevokeRequest) (*api.RevokeResponse, error) {
	if !certs.IsID(req.Credential) {
		return nil, api.Errorf(api.InvalidArgument, "credential: give its ID; the authority's %s lists them", certs.IssuedFile)
	}
	by := identity(ctx)
	if err := g.revoked.add(ctx, req.Credential, by.ID); err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	g.log.Info("revoked a credential", "credential", req.Credential, "by", by.ID, "name", by.Name)
	return &api.RevokeResponse{}, nil
}

// ListRevoked implements api.AccessServiceHandler.
func (g *Guard) ListRevoked(context.Context, *api.ListRevokedRequest) (*api.ListRevokedResponse, error) {
	return &api.ListRevokedResponse{Credentials: g.revoked.list()}, nil
}
