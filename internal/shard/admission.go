package shard

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/threads"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/server/auth/grants"
	"github.com/tidemark/tidemark/internal/server/fair"
	"github.com/tidemark/tidemark/internal/store"
)

// Admission shares a shard among its callers and among tenants. In the zero value nothing waits.
// journal/fair-admission.md has the reasons for the numbers.
type Admission struct {
	callers, tenants *fair.Queue
	// present counts all of a tenant's calls, also those that wait in callers. No call waits in it.
	present *fair.Queue
	// storing is the same for the calls that may wait for the store, since the server has a lower limit for those.
	storing *fair.Queue
	// verifying bounds the requests that one caller's seals and publishes send to the store.
	verifying *fair.Queue
	// listing gives each tenant one page of snapshots at a time, through however many nodes it asks.
	listing *fair.Queue
	holds   *holdLimit
	// replacing bounds the deletions that wait for the store to confirm a copy, so that they never crowd out pins.
	replacing *fair.Queue
	// checking bounds the requests to the store for a namespace's snapshots that are to take others' places.
	checking *fair.Queue
	// readersWait is how long a read of a snapshot waits for an attempt to delete it (see replacements).
	readersWait time.Duration
}

// TenantAllowance is for the governor that a node's shards share. It is about a quarter of what the
// node can serve. With less, a thief who keeps a node busy could have an honest tenant slowed.
func TenantAllowance() fair.Allowance {
	return fair.Allowance{PlacesPerSecond: 1000 * float64(threads.Most())}
}

const usualReadersWait = time.Second

// OpenAdmission is for a cluster without credentials, which cannot tell its callers apart, and so has no queues.
func OpenAdmission() Admission { return Admission{readersWait: usualReadersWait} }

// NewAdmission returns the queues for one shard. The governor is the node's.
func NewAdmission(governor *fair.Governor) Admission {
	// Without this limit, a tenant's many hosts could have enough calls waiting to reach the server's
	// limit for the shard, and the calls of all other tenants would be refused.
	const maxPresent = 2048
	// Three such tenants would reach it too. This stays below it, and lets one tenant have all of maxPresent.
	const allPresent = 5000
	// This stays below the server's limit for seals, publishes and new layers. One tenant may have half of it.
	const allStoring = 2600
	// A reference keeps a place for about 40 ms on a busy node, so 1,024 allow a tenant 25,000 a second on each shard.
	places := min(max(128*threads.Most(), 256), 1024)
	return Admission{
		present: fair.NewQueue(fair.Limits{Places: maxPresent, MaxCalls: maxPresent, SharedCalls: allPresent, LongestTurn: time.Minute}, nil),
		storing: fair.NewQueue(fair.Limits{Places: maxPresent, MaxCalls: maxPresent, SharedCalls: allStoring, LongestTurn: time.Minute}, nil),
		// This limit ensures that one host has only a few calls ahead of its tenant's other hosts.
		callers:   fair.NewQueue(fair.Limits{Places: 16, MaxCalls: 512, LongestTurn: time.Second}, nil),
		tenants:   fair.NewQueue(fair.Limits{Places: places, MaxCalls: places + 768, LongestTurn: 100 * time.Millisecond}, governor),
		verifying: fair.NewQueue(fair.Limits{Places: 64, MaxCalls: 512, LongestTurn: verifyTimeout}, nil),
		listing:   fair.NewQueue(fair.Limits{Places: 1, MaxCalls: 512, LongestTurn: time.Minute}, nil),
		holds:     newHoldLimit(maxHoldBytes),
		replacing: fair.NewQueue(fair.Limits{Places: 32, MaxCalls: 128, LongestTurn: verifyTimeout}, nil),
		checking:  fair.NewQueue(fair.Limits{Places: 64, MaxCalls: 64, LongestTurn: verifyTimeout}, nil),

		readersWait: usualReadersWait,
	}
}

// turns are the turns that one request has in the queues.
type turns struct{ storing, present, caller, tenant *fair.Turn }

func (t turns) end() {
	t.tenant.End()
	t.caller.End()
	t.present.End()
	t.storing.End()
}

// admit waits for the turn of a request that has been authorised, or denied. A new layer costs one place.
func (a Admission) admit(ctx context.Context, caller *api.Caller, permit grants.Permit, denied error, cost int) (t turns, err error) {
	tenant := chargedTenant(caller, permit, denied)
	t.present, err = a.present.Enter(ctx, tenant, 1)
	if err == nil {
		t.caller, err = a.callers.Enter(ctx, limitedName(caller), cost)
	}
	if err == nil {
		t.tenant, err = a.tenants.Enter(ctx, tenant, cost)
	}
	if err != nil {
		t.end()
	}
	return t, err
}

// admitToStore is admit for a request that may wait for the store.
func (a Admission) admitToStore(ctx context.Context, caller *api.Caller, permit grants.Permit, denied error, cost int) (turns, error) {
	storing, err := a.storing.Enter(ctx, chargedTenant(caller, permit, denied), 1)
	if err != nil {
		return turns{}, err
	}
	t, err := a.admit(ctx, caller, permit, denied, cost)
	if err != nil {
		storing.End()
		return turns{}, err
	}
	t.storing = storing
	return t, nil
}

// admitSeal never waits. A seal names no namespace, so it counts against its host, or against all that its key may write.
func (a Admission) admitSeal(ctx context.Context, caller *api.Caller) (*fair.Turn, error) {
	share := limitedName(caller)
	if certs.Role(caller.GetRole()) == certs.User {
		share = cmp.Or(strings.Join(caller.Write, ","), share)
	}
	return a.storing.Enter(ctx, share, 1)
}

// chargedTenant is tenantOf, except that a denied request counts against no tenant.
func chargedTenant(caller *api.Caller, permit grants.Permit, denied error) string {
	if denied != nil {
		return ""
	}
	return tenantOf(caller, permit)
}

func pinCost(req *api.PinRequest) int {
	if req.Presign && !req.PackUrls {
		return 4
	}
	return 1
}

// limitedName returns the name of a host's or a user's share. Others have none.
func limitedName(caller *api.Caller) string {
	switch certs.Role(caller.GetRole()) {
	case certs.Host:
		return caller.Name
	case certs.User:
		return caller.Credential
	}
	return ""
}

// tenantOf says whose share a request counts against. That is never a namespace that it
// merely reads, or one tenant could use up another's. It is empty if no tenant is known.
func tenantOf(caller *api.Caller, permit grants.Permit) string {
	switch {
	case permit.Terms != nil:
		return cmp.Or(permit.Terms.Namespace, permit.Terms.Key)
	case certs.Role(caller.GetRole()) == certs.User:
		return cmp.Or(permit.Namespace, caller.Credential)
	}
	return ""
}

// verifyInTurn asks the store about some layers, within the caller's share. If any of them is
// missing or wrong, the call keeps its places for a while afterwards. Asking to seal layers that
// were never uploaded costs a caller nothing, so it could otherwise flood the store with requests.
func (s *Shard) verifyInTurn(ctx context.Context, caller *api.Caller, layers []schema.Layer) (catalog.Verdicts, error) {
	const wrongPerSecond = 32
	objects := countObjects(layers)
	turn, err := s.Admission.turnToVerify(ctx, caller, objects)
	if err != nil {
		return nil, err
	}
	verdicts, err := s.Store.Verify(ctx, layers)
	wrong := errors.Is(err, store.ErrHidden) // anybody can claim an upload
	for _, intact := range verdicts {
		wrong = wrong || !intact
	}
	if wrong {
		turn.EndAfter(time.Second * time.Duration(max(objects/wrongPerSecond, 1)))
		return verdicts, err
	}
	turn.End()
	return verdicts, err
}

func countObjects(layers []schema.Layer) (objects int) {
	for _, l := range layers {
		objects += l.Spec.Objects()
	}
	return objects
}

func (a Admission) turnToVerify(ctx context.Context, caller *api.Caller, objects int) (*fair.Turn, error) {
	const mostPlaces = 32 // so that one large layer does not stop its host's other checkpoints
	if objects == 0 {
		return nil, nil
	}
	return a.verifying.Enter(ctx, limitedName(caller), min(objects, mostPlaces))
}

// listInTurn reads a page of a listing. That can keep a core busy for many milliseconds, so the share's next page must wait.
func (a Admission) listInTurn(ctx context.Context, share string, read func()) error {
	turn, err := a.listing.Enter(ctx, share, 1)
	if err != nil {
		return err
	}
	defer turn.EndWithInterval()
	read()
	return nil
}
