package auth

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/threads"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/transport/door"
	"github.com/tidemark/tidemark/internal/transport/fair"
	"github.com/tidemark/tidemark/internal/transport/limit"
)

// Each host and each user has a fixed number of places on a node (see package fair), and a call
// must take some before its request is read. journal/fair-admission.md has the reasons for the
// numbers.
var (
	hostLimits = fair.Limits{Places: 32, MaxCalls: 8192, ShortestTurn: 10 * time.Millisecond, LongestTurn: longestTurn}
	// Users get more places, because one scheduler makes calls for many hosts.
	userLimits = fair.Limits{Places: 64, MaxCalls: 8192, ShortestTurn: 10 * time.Millisecond, LongestTurn: longestTurn}
	// A listing can keep a core busy for longer than LongestTurn above. So it also needs a place in
	// this queue, which it keeps until it is done.
	listingLimits = fair.Limits{Places: 4 * usualListingPlaces, MaxCalls: 256, LongestTurn: time.Minute}
)

const longestTurn = 100 * time.Millisecond

// handshakeLimits allow each address 256 TLS handshakes a second for each core, which takes about a
// tenth of the node's CPU. The limits grow with the number of cores, because a whole fleet may be
// behind one address.
func handshakeLimits() fair.Limits {
	const turn = 125 * time.Millisecond
	return fair.Limits{Places: 32 * threads.Most(), MaxCalls: 8192, ShortestTurn: turn, LongestTurn: turn}
}

// AdmitHandshake limits the rate of TLS handshakes. Use it as tls.Config.GetConfigForClient, which
// runs before the expensive part of a handshake. It also limits the rate at which an HTTP/2
// connection is read.
func (g *Guard) AdmitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if slices.Contains(hello.SupportedProtos, "h2") {
		limit.Pace(hello.Conn)
	}
	return nil, g.admitHandshake(hello.Context(), hello.Conn)
}

func (g *Guard) admitHandshake(ctx context.Context, conn net.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeWait)
	defer cancel()
	_, err := g.handshakeQueue.Enter(ctx, shareOfAddress(conn.RemoteAddr().String()), 1)
	return err
}

// penaltyTurn is how long a host's call keeps its places after it was told to back off. Without it,
// when a tenant has too many calls waiting, its many hosts could keep a small node busy just
// refusing them.
const penaltyTurn = time.Second

// handshakeWait is as long as the server allows for a whole handshake.
const handshakeWait = 10 * time.Second

// The costs of a call, in places.
const (
	muxCallCost   = 1
	plainCallCost = 2
	// These are added for a call whose reply is a chain or a listing, and for a large request.
	chainCost     = 4
	listingCost   = 16
	bytesPerPlace = 4 << 10
)

// shareOf returns whose places a caller uses. Admins and nodes need none.
func shareOf(who *certs.Identity) string {
	switch {
	case who == nil:
		return "" // a caller with no credential has the share of its address
	case who.Role == certs.Host:
		return "the host " + who.Name
	case who.Role != certs.User:
		return ""
	case len(who.Namespaces) == 0 || slices.ContainsFunc(who.Namespaces, isPattern):
		return who.ID
	}
	// Users with the same namespaces share their places, so that a tenant cannot get more by making
	// more keys.
	return "the users of " + strings.Join(who.Namespaces, ",")
}

// chargedTo returns a caller's usual share, unless its credential has ended. Its refused calls then
// take places of their own, and none from the credential that has replaced it.
func (g *Guard) chargedTo(who *certs.Identity, usual string) string {
	if who != nil && usual != "" && api.ReasonOf(g.authenticate(who)) == api.Unauthenticated {
		return who.ID
	}
	return usual
}

func shareOfAddress(hostAndPort string) string {
	host, _, _ := net.SplitHostPort(hostAndPort) // without it, all strangers have one share
	return "the address " + host
}

// ShareOf returns whose places the caller of a plain request uses, or "" if it needs none.
func ShareOf(ctx context.Context) string { return shareOf(identity(ctx)) }

// A visit is the guard's state for one call.
type visit struct {
	guard   *Guard
	who     *certs.Identity
	address string
	call    string
	turn    *fair.Turn
	listing *fair.Turn // its place among the caller's listings, if it needs one
}

// admit waits for the caller's turn. The size is that of the request, if it is known.
func (g *Guard) admit(ctx context.Context, v visit, share string, cost, size int) (visit, error) {
	queue := g.userQueue
	if v.who != nil && v.who.Role == certs.Host {
		queue = g.hostQueue
	}
	var err error
	v.turn, err = queue.Enter(ctx, share, cost+replyCost(v.call)+size/bytesPerPlace)
	return v, err
}

func replyCost(call string) int {
	switch {
	case call == api.RepositoryServiceGetHoldProcedure, call == api.RepositoryServiceGetSnapshotProcedure:
		return chainCost
	case call == api.RepositoryServiceListSnapshotsProcedure: // Most are look-ups, and a long one pays by its pause.
		return chainCost
	case listingPlaces(call) > 0:
		return listingCost
	case call == api.RepositoryServiceCancelPinsProcedure: // So a host records no more tokens a second than its pins could.
		return api.MaxCancelled / 2
	}
	return 0
}

// usualListingPlaces is what a listing takes, unless it is one of snapshots. Those take one place, so that
// many look-ups can wait for the shards at once, and a long one keeps that place four times as long instead.
const usualListingPlaces = 4

// listingPlaces returns how many of listingLimits' places a call takes. Mux connections carry no such call.
func listingPlaces(call string) int {
	switch {
	case call == api.TenantServicePlanRetentionProcedure, call == api.TenantServiceSetRetentionProcedure, call == api.TenantServicePruneProcedure:
		return listingLimits.Places // these keep every shard busy
	case call == api.TenantServicePlanDeletionProcedure, call == api.TenantServiceDeleteNamespaceProcedure:
		return listingLimits.Places
	case call == api.RepositoryServiceListSnapshotsProcedure:
		return 1
	case strings.Contains(call, "Service/List"), call == "/metrics":
		return usualListingPlaces
	}
	return 0
}

// ofAllShards has the listings that wait, and keep their places, while any shard is down.
var ofAllShards = []string{
	api.RepositoryServiceListSnapshotsProcedure, api.RepositoryServiceListHoldsProcedure, api.SandboxServiceListSandboxesProcedure,
	api.TenantServiceListEventsProcedure, api.TenantServiceListNamespacesProcedure,
}

// listingShare gives those places of their own, so that they hold up no listing that could be answered.
func listingShare(share, call string) string {
	if share != "" && (slices.Contains(ofAllShards, call) || listingPlaces(call) == listingLimits.Places) {
		return share + ", on all shards"
	}
	return share
}

// admitRequest is admit for a plain request. The caller must end the listing's turn, which may be nil.
func (g *Guard) admitRequest(req *http.Request, who *certs.Identity) (_ visit, listing *fair.Turn, err error) {
	v := visit{guard: g, who: who, address: req.RemoteAddr, call: req.URL.Path}
	share := g.chargedTo(who, shareOf(who))
	if who == nil {
		share = shareOfAddress(req.RemoteAddr)
	}
	v, err = g.admit(req.Context(), v, share, plainCallCost, expectedSize(req))
	if places := listingPlaces(v.call); places > 0 && err == nil {
		v.listing, err = g.listingQueue.Enter(req.Context(), listingShare(share, v.call), places)
	}
	return v, v.listing, err
}

// endIfLookUp frees a listing's place at once, if it has found only a few snapshots. Such a call spends its time waiting
// for the shards, which charge for their own reads. A pause of four times that wait kept a scheduler to a tenth of an admin's rate.
func (v visit) endIfLookUp(reply any) {
	const few = 16
	if page, ok := reply.(*api.ListSnapshotsResponse); ok && len(page.Snapshots) <= few {
		v.listing.End()
	}
}

// endFailedListing frees the place of a listing of snapshots that has no page to send. It has only waited, as for the bucket.
// With a pause for that wait, the retries after an outage would time out behind each other for ever.
func (v visit) endFailedListing() {
	if v.call == api.RepositoryServiceListSnapshotsProcedure {
		v.listing.End()
	}
}

// expectedSize estimates the size of a request before it is read. It assumes that a compressed
// request is large.
func expectedSize(req *http.Request) int {
	const (
		leastZipped = 16 << 10
		largest     = 1 << 20
	)
	size := int(min(max(req.ContentLength, 0), largest))
	if req.Header.Get("Content-Encoding") != "" || req.Header.Get("Grpc-Encoding") == "gzip" {
		return max(size, leastZipped)
	}
	return size
}

// leaveToDoor gives back the places of a call that the door paces, so that none is kept while the call waits there or for the bucket.
// A host's calls still have a highest rate. A user's have none, since one scheduler may be making the whole cluster's forks.
func (v visit) leaveToDoor() {
	switch {
	case !door.Paces(v.call), listingPlaces(v.call) > 0:
	case v.who != nil && v.who.Role == certs.User:
		v.turn.EndAfter(0)
	default:
		v.turn.End()
	}
}

// end finishes a visit, given the outcome of the call. A refused call is fined, which slows down a caller
// who sends calls that achieve nothing. A visit that is never ended keeps its places for as long.
func (v visit) end(err error) {
	switch api.ReasonOf(err) {
	case api.Unauthenticated, api.PermissionDenied, api.NotGranted, api.GrantLapsed:
		if !v.relayed(err) {
			v.guard.denials.add(v, err)
		}
		v.turn.Fine(longestTurn)
	case api.InvalidArgument, api.QuotaExceeded, api.LayerNotSealed:
		v.turn.Fine(longestTurn)
	case api.Overloaded:
		switch {
		case v.turn.Age() >= longestTurn: // Its wait has paced its caller.
		case v.who != nil && v.who.Role == certs.Host:
			v.turn.Fine(penaltyTurn)
		default:
			v.turn.Fine(longestTurn)
		}
	default:
		v.turn.End()
	}
}

// relayed reports whether a denial concerns a call that another node relayed for its caller. That
// node records the denial, so this one does not.
func (v visit) relayed(denial error) bool {
	if v.who == nil || v.who.Role != certs.Node {
		return false
	}
	reason := api.ReasonOf(denial)
	if reason == api.PermissionDenied { // a shard returns this reason only for these calls of a user
		return v.call == api.RepositoryServiceDeleteSnapshotProcedure || v.call == api.TenantServiceSetTrashProcedure
	}
	return reason == api.NotGranted || reason == api.GrantLapsed
}
