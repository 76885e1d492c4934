package access

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/certs"
	"github.com/tidemark/tidemark/internal/fair"
)

// Each host and each tenant's user has so many places on a node, and a call takes some
// before its request is read. journal/fair-admission.md has the reasons for the numbers.
var (
	hostLimits = fair.Limits{Places: 32, MaxCalls: 8192, ShortestTurn: 10 * time.Millisecond, LongestTurn: 100 * time.Millisecond}
	// One scheduler makes calls for many hosts.
	userLimits = fair.Limits{Places: 64, MaxCalls: 8192, ShortestTurn: 10 * time.Millisecond, LongestTurn: 100 * time.Millisecond}
)

// overloadedTurn is how long a host's call keeps its places after it was told to back off. Refusing
// the calls of many hosts whose tenant has too many waiting would otherwise fill a small node.
const overloadedTurn = time.Second

// The costs of a call, in places.
const (
	trunkCallCost = 1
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
		return "" // a stranger is hung up on after one request
	case who.Role == certs.Host:
		return "the host " + who.Name
	case who.Role != certs.User:
		return ""
	case len(who.Namespaces) == 0 || slices.ContainsFunc(who.Namespaces, isPattern):
		return who.ID
	}
	// More keys give a tenant no more places.
	return "the users of " + strings.Join(who.Namespaces, ",")
}

// A visit is one call's way through the guard.
type visit struct {
	guard   *Guard
	who     *certs.Identity
	address string
	call    string
	turn    *fair.Turn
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
	case strings.Contains(call, "Service/List"), call == api.TenantServicePlanRetentionProcedure, call == "/metrics":
		return listingCost
	}
	return 0
}

// end takes the outcome of the call. A refused call keeps its places for the longest turn, because
// nothing that it does is wanted. So does a visit that is never ended.
func (v visit) end(err error) {
	switch api.ReasonOf(err) {
	case api.Unauthenticated, api.PermissionDenied, api.NotGranted, api.GrantLapsed:
		v.guard.denials.add(v, err)
	case api.Overloaded:
		if v.who != nil && v.who.Role == certs.Host {
			v.turn.EndAfter(overloadedTurn)
		}
	case api.InvalidArgument, api.QuotaExceeded:
	default:
		v.turn.End()
	}
}
