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
const (
	placesPerCaller = 32
	maxWaiting      = 8192

	// A call gives its places back after this long even if it is not done, so that calls to a
	// dead shard or a slow store do not stop the caller's others. A refused call keeps them for
	// all of this time. Refusing is quick, so nothing else would limit the rate of such calls.
	longestTurn = 100 * time.Millisecond

	// The costs of a call, in places.
	trunkCallCost = 1
	plainCallCost = 2
	listingCost   = placesPerCaller / 2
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
	if isListing(v.call) {
		cost = listingCost
	}
	var err error
	v.turn, err = g.callers.Enter(ctx, share, cost+size/bytesPerPlace)
	v.turn.EndAfter(longestTurn)
	return v, err
}

func isListing(call string) bool {
	return strings.Contains(call, "Service/List") || call == api.TenantServicePlanRetentionProcedure || call == "/metrics"
}

// end takes the outcome of the call. A visit that is never ended counts as refused.
func (v visit) end(err error) {
	switch api.ReasonOf(err) {
	case api.Unauthenticated, api.PermissionDenied, api.NotGranted, api.GrantLapsed:
		v.guard.denials.add(v, err)
	case api.InvalidArgument, api.Overloaded:
	default:
		v.turn.End()
	}
}
