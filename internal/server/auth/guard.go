// Package auth decides who may do what. The first node that a call reaches decides, and nodes trust
// each other. docs/how-to/security.md has the rules in words.
package auth

import (
	"cmp"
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
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/grants"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/security/proof"
	"github.com/tidemark/tidemark/internal/transport/fair"
	"github.com/tidemark/tidemark/internal/transport/limit"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// Catalog is what the rules need to ask.
type Catalog interface {
	ListHosts(context.Context, *api.ListHostsRequest) (*api.ListHostsResponse, error)
	ListNames(context.Context, *api.ListNamesRequest) (*api.ListNamesResponse, error)
	ListHolders(context.Context, *api.ListHoldersRequest) (*api.ListHoldersResponse, error)
	GetQuota(context.Context, *api.GetQuotaRequest) (*api.GetQuotaResponse, error)
	grants.Catalog
}

// A Guard authenticates and authorises every request that a node serves.
type Guard struct {
	storeClock grants.Clocks // unlike those of Grants, it never repeats what a peer has said

	// Proofs checks the proofs of holds. Set it before the first call.
	Proofs *proof.Signer
	// Grants checks grants and cited holds. The node's shards use it too.
	Grants *grants.Checker

	catalog Catalog
	bucket  Bucket
	ring    *keyring.Ring
	hosts   *hosts
	revoked *revocations
	denials *denials
	log     *slog.Logger

	hostQueue, userQueue, listingQueue, handshakeQueue *fair.Queue
}

// Options are what a Guard needs.
type Options struct {
	Catalog Catalog
	Bucket  Bucket
	Ring    *keyring.Ring
	// Peers returns a client of each other node. A node that has none may leave it nil.
	Peers func() ([]Peer, error)
	// ClockOffset returns how far the node's clock is ahead of the store's, or 0 until the store has replied.
	ClockOffset func() time.Duration
	// Dir is for the node's copy of the revocations, and its record of denials.
	Dir string
	// Grants says that hosts need them.
	Grants bool
	Log    *slog.Logger
}

// New returns a guard. Call Start and Run next.
func New(o Options) *Guard {
	g := &Guard{
		catalog: o.Catalog, bucket: o.Bucket, ring: o.Ring, log: o.Log,
		hosts:          newHosts(o.Catalog),
		revoked:        openRevocations(o.Bucket, o.Peers, o.Dir),
		hostQueue:      fair.NewQueue(hostLimits),
		userQueue:      fair.NewQueue(userLimits),
		listingQueue:   fair.NewQueue(listingLimits),
		handshakeQueue: fair.NewQueue(handshakeLimits()),
		denials:        newDenials(o.Dir, o.Log),
	}
	g.Grants = &grants.Checker{Required: o.Grants, Keys: apikey.NewVerifier(g.rootKey), Revoked: g.revoked.contains}
	g.Grants.SomeRootRevoked = g.revoked.someRoot.Load
	g.storeClock.Offset = o.ClockOffset
	g.Grants.Clocks.Offset = func() time.Duration {
		var offset time.Duration
		if o.ClockOffset != nil {
			offset = o.ClockOffset()
		}
		return cmp.Or(offset, g.revoked.peersClock.offset())
	}
	return g
}

// Start reads the list of revoked credentials once, so that the node's first calls are not refused
// for lack of it. If that fails, Run tries again and reports the failure.
func (g *Guard) Start(ctx context.Context) { _, _ = g.revoked.refresh(ctx) }

// Vet returns an error if another node should not be called, because its credential is revoked or
// has expired.
func (g *Guard) Vet(node *certs.Identity) error { return g.authenticate(node) }

// IsRevoked reports whether this node knows that a credential is revoked.
func (g *Guard) IsRevoked(id string) bool { return g.revoked.contains(id) }

// Run keeps the guard's knowledge fresh until ctx ends.
func (g *Guard) Run(ctx context.Context) {
	task.Run(ctx, g.log, []task.Task{
		{Name: "list revoked credentials", Step: g.revoked.refresh},
		{Name: "ask the other nodes for revoked credentials", Step: g.revoked.askPeers},
		{Name: "learn of new holders", Step: g.hosts.follow},
		{Name: "record denied calls", Step: g.denials.flush},
	})
	_, _ = g.denials.flush(ctx) // the node is stopping, and can do nothing about a failure
}

var (
	everyone = []certs.Role{certs.Host, certs.User, certs.Admin, certs.Node, certs.Mirror}
	admins   = []certs.Role{certs.Admin, certs.Node}
	nodes    = []certs.Role{certs.Node}
)

// rolesFor says who may reach a path. Nil means that it needs no credential.
func rolesFor(req *http.Request) []certs.Role {
	path := req.URL.Path
	get := req.Method == http.MethodGet
	under := func(prefix string) bool { return strings.HasPrefix(path, prefix) }
	switch {
	case req.URL.RawPath != "": // the HTTP router may read an oddly escaped path differently
		return nodes
	case get && (path == "/healthz" || path == "/readyz"), isConsoleFile(req):
		return nil
	case get && (path == "/metrics" || path == mux.Path), isPublicCall(path):
		return everyone
	case path == "/cluster/status", path == "/cluster/recovery", under("/cluster/recovery/"):
		return admins
	case under("/cluster/"), under(peerCalls):
		return nodes
	}
	return admins
}

// isConsoleFile reports whether a request is for one of the console's files, which have no data.
func isConsoleFile(req *http.Request) bool {
	path := req.URL.Path
	return req.Method == http.MethodGet && (path == "/" || strings.HasPrefix(path, "/console/") && !strings.Contains(path, ".."))
}

type (
	visitKey struct{}
	connKey  struct{}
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
	// A browser presents its client certificate whichever page makes the request, so refuse
	// requests from other origins.
	next = http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		who, invalid := g.identify(req)
		if who == nil || who.Role != certs.Node {
			req.Header.Del(api.FromHeader)
			// A node's upgraded connection carries Raft messages, which are not checked one by one. So
			// close it if the credential is revoked.
		} else if req.Header.Get("Upgrade") != "" {
			defer g.revoked.closeWith(who.ID, req.Context().Value(connKey{}).(net.Conn))()
		}
		if g.authenticate(who) == nil {
			limit.Identify(req.Context(), limit.Caller{Rank: ranks[who.Role], Name: who.ID}, func() error { return g.authenticate(who) })
			// Disconnect a caller with no valid credential, except when it asks for the console's
			// files. A browser asks for many of those on one connection.
		} else if !isConsoleFile(req) {
			w.Header().Set("Connection", "close")
		}
		v, listing, err := g.admitRequest(req, who)
		defer listing.EndWithIntervalAs(usualListingPlaces)
		if err == nil {
			err = g.allowRequest(who, req)
		}
		if err != nil {
			err = cmp.Or(invalid, err)
			v.end(err)
			_ = connect.NewErrorWriter().Write(w, req, err) // the client has gone
			return
		}
		// Only Intercept ends the visit. So a page, or a request that cannot be decoded, takes a whole turn.
		next.ServeHTTP(w, req.WithContext(context.WithValue(req.Context(), visitKey{}, v)))
	})
}

var ranks = map[certs.Role]limit.Rank{certs.Host: limit.Client, certs.User: limit.Client, certs.Mirror: limit.Client, certs.Admin: limit.Admin, certs.Node: limit.Peer}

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
	if isPublicCall(req.URL.Path) {
		return g.allow(who, req.URL.Path)
	}
	return nil
}

func visitIn(ctx context.Context) visit {
	v, _ := ctx.Value(visitKey{}).(visit)
	return v
}

func identity(ctx context.Context) *certs.Identity { return visitIn(ctx).who }

// SeesAllTenants reports whether a request's caller may be told the name and the usage of
// every namespace. On a node with no guard, anybody may.
func SeesAllTenants(ctx context.Context) bool {
	who := identity(ctx)
	return who == nil || slices.Contains(admins, who.Role) || who.Metrics || coversPrefix(readable(who), "")
}

// run makes a call if who may.
func (g *Guard) run(ctx context.Context, who *certs.Identity, procedure string, request any, call func() (any, error)) error {
	if err := g.check(ctx, who, procedure, request); err != nil {
		return err
	}
	reply, err := call()
	return g.checkReply(ctx, who, request, reply, err)
}

// Intercept checks a plain call that has come through Protect.
func (g *Guard) Intercept(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		v := visitIn(ctx)
		v.leaveToDoor()
		var reply connect.AnyResponse
		err := g.run(ctx, v.who, req.Spec().Procedure, req.Any(), func() (_ any, err error) {
			reply, err = next(ctx, req)
			if err != nil {
				v.endFailedListing()
				return nil, err
			}
			return reply.Any(), nil
		})
		v.end(err)
		if err != nil {
			return nil, err
		}
		v.endIfLookUp(reply.Any())
		return reply, nil
	}
}

// MuxConns checks each call on the mux connections that come through Protect. While a call waits
// for its turn, the node reads no more from its mux connection.
func (g *Guard) MuxConns(h *mux.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		upgrade := visitIn(req.Context())
		conn := req.Context().Value(connKey{}).(net.Conn)
		h.Checking(&trunk{upgrade: upgrade, share: shareOf(upgrade.who), conn: conn}).ServeHTTP(w, req)
	})
}

// A trunk is the mux.Checker of one connection.
type trunk struct {
	upgrade visit
	share   string
	conn    net.Conn
}

func (t *trunk) Allow(ctx context.Context, procedure string, size int) (done func(error), err error) {
	v := t.upgrade
	v.call = procedure
	v, err = v.guard.admit(ctx, v, v.guard.chargedTo(v.who, t.share), muxCallCost, size)
	if err == nil && procedure != "" {
		err = v.guard.allow(v.who, procedure)
	}
	v.leaveToDoor()
	// If a node's certificate is at fault, close the connection instead of only refusing the call. The caller would just
	// retry on this connection, and a new one may use a newer certificate.
	if err != nil && (v.who.Role == certs.Node || v.guard.wasShownToRevoked(v.who)) {
		t.conn.Close()
	}
	return v.end, err
}

func (t *trunk) Check(ctx context.Context, procedure string, request any) error {
	return t.upgrade.guard.check(ctx, t.upgrade.who, procedure, request)
}

func (t *trunk) CheckReply(ctx context.Context, request, reply any, err error) error {
	return t.upgrade.guard.checkReply(ctx, t.upgrade.who, request, reply, err)
}

// authenticate returns an error unless the caller has a valid credential. It runs for every call,
// because a connection can outlive its credential.
func (g *Guard) authenticate(who *certs.Identity) error {
	if who == nil {
		return api.Errorf(api.Unauthenticated, "this node wants a certificate or an API key; `tidemark certs issue` and `tidemark api-key create` make them")
	}
	refusal := api.Unauthenticated
	if who.Role == certs.Node {
		// A final refusal would be relayed to a client that has done nothing wrong, so make it
		// retryable.
		refusal = api.Unavailable
	}
	switch revoked, known := g.revoked.has(who.ID); {
	case !known:
		return api.Errorf(api.Unavailable, "this node has yet to read which credentials are revoked; try again")
	case revoked:
		return api.Errorf(refusal, "the credential %s is revoked; ask an admin for another", who.ID)
	case who.IsKey && g.revoked.contains(who.Root):
		return api.Errorf(refusal, "the credential %s is revoked, with all keys of %s; ask an admin for another", who.ID, who.Root)
	case g.wasShownToRevoked(who): // An honest client succeeds on another connection.
		return api.Errorf(api.Unavailable, "this request was sent to a server with the revoked certificate %s; try another node", who.ShownTo)
	}
	expired, err := g.Grants.Clocks.Passed(who.Expires)
	if expired {
		return api.Errorf(refusal, "the credential %s has expired; ask an admin for another", who.ID)
	}
	return err
}

func (g *Guard) wasShownToRevoked(who *certs.Identity) bool {
	return who.ShownTo != "" && g.revoked.contains(who.ShownTo)
}

// servedOnAnOldList has the calls that a node answers even if it may have missed a revocation. With
// them, running VMs go on reading, and an operator can find and mend the fault.
var servedOnAnOldList = []string{
	api.RepositoryServiceGetHoldProcedure, api.RepositoryServiceGetTopologyProcedure, api.AdminServiceGetStatusProcedure,
	api.AccessServiceGetCallerProcedure, api.AccessServiceListRevokedProcedure, api.AccessServiceRevokeProcedure,
}

// requireRecentList returns an error if the caller's credential may have been revoked without this
// node's knowledge. Nodes are exempt, because it is from them that it would learn.
func (g *Guard) requireRecentList(who *certs.Identity, procedure string) error {
	if who.Role == certs.Node || g.revoked.isRecent() || slices.Contains(servedOnAnOldList, procedure) {
		return nil
	}
	// Most nodes have restarted, and all that knew of a revocation may have old disks. A pause must work even then, and can destroy nothing.
	if procedure == api.AdminServicePauseCollectorProcedure && within(g.revoked.allAnswered.Load(), listLife) {
		return nil
	}
	return api.Errorf(api.Unavailable, "this node reaches neither the store nor enough of the other nodes, so it cannot tell which credentials are revoked; try another node")
}

// Revoke implements api.AccessServiceHandler.
func (g *Guard) Revoke(ctx context.Context, req *api.RevokeRequest) (*api.RevokeResponse, error) {
	if !certs.IsID(req.Credential) && !apikey.IsID(req.Credential) {
		return nil, api.Errorf(api.InvalidArgument, "credential: give its ID; the authority's %s and `tidemark api-key list` have them", certs.IssuedFile)
	}
	by := identity(ctx)
	if req.Stored && by.Role == certs.Node {
		if err := g.revoked.remember(req.Credential); err != nil {
			return nil, api.Errorf(api.Unavailable, "%v", err)
		}
		return &api.RevokeResponse{}, nil
	}
	if err := g.mayRevokeRoot(ctx, req.Credential); err != nil {
		return nil, err
	}
	if err := g.revoked.add(ctx, req.Credential, by.ID); err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	g.log.Info("revoked a credential", "credential", req.Credential, "by", by.ID, "name", by.Name)
	if err := g.revoked.tellPeers(ctx, req.Credential); err != nil {
		return nil, api.Errorf(api.Unavailable, "the revocation is stored, but %v, and the others accept the credential if they are running without the store; "+
			"repeat this once they are in reach", err)
	}
	if err := g.checkIssued(ctx, req.Credential); err != nil {
		return nil, err
	}
	return &api.RevokeResponse{}, nil
}

// ListRevoked implements api.AccessServiceHandler.
func (g *Guard) ListRevoked(context.Context, *api.ListRevokedRequest) (*api.ListRevokedResponse, error) {
	confirmed := g.revoked.wasConfirmed() // Read this first, because it is written last.
	return &api.ListRevokedResponse{Credentials: g.revoked.list(), Unconfirmed: !confirmed, NowUnixMs: g.storeClock.StoreNow().UnixMilli()}, nil
}
