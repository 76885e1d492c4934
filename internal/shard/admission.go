package shard

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/grants"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/transport/fair"
)

// Admission bounds what each caller and each tenant has under way on a shard, so that they leave room for the others
// even if the shard or the store stalls. The node's door decides whose call starts next. In the zero value nothing is bounded.
// journal/fair-admission.md has the reasons for the numbers.
type Admission struct {
	// present counts a tenant's calls, and hosts those of one host. No call waits in them.
	present, hosts *fair.Queue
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

const usualReadersWait = time.Second

// OpenAdmission is for a cluster without credentials, which cannot tell its callers apart, and so has no queues.
func OpenAdmission() Admission { return Admission{readersWait: usualReadersWait} }

// NewAdmission returns the queues for one shard.
func NewAdmission() Admission {
	// Without this limit, a tenant's many hosts could have enough calls waiting to reach the server's
	// limit for the shard, and the calls of all other tenants would be refused.
	const maxPresent = 2048
	// Three such tenants would reach it too. This stays below it, and lets one tenant have all of maxPresent.
	const allPresent = 5000
	// This stays below the server's limit for seals, publishes and new layers. One tenant may have half of it.
	const allStoring = 2600
	// One host must not use up the share of a tenant whose sandbox it runs.
	const maxOfHost = 512
	return Admission{
		present:   fair.NewQueue(fair.Limits{Places: maxPresent, MaxCalls: maxPresent, SharedCalls: allPresent, LongestTurn: time.Minute}),
		storing:   fair.NewQueue(fair.Limits{Places: maxPresent, MaxCalls: maxPresent, SharedCalls: allStoring, LongestTurn: time.Minute}),
		hosts:     fair.NewQueue(fair.Limits{Places: maxOfHost, MaxCalls: maxOfHost, LongestTurn: time.Minute}),
		verifying: fair.NewQueue(fair.Limits{Places: 64, MaxCalls: 512, LongestTurn: verifyTimeout}),
		listing:   fair.NewQueue(fair.Limits{Places: 1, MaxCalls: 512, LongestTurn: time.Minute}),
		holds:     newHoldLimit(maxHoldBytes),
		replacing: fair.NewQueue(fair.Limits{Places: 32, MaxCalls: 128, LongestTurn: verifyTimeout}),
		checking:  fair.NewQueue(fair.Limits{Places: 64, MaxCalls: 64, LongestTurn: verifyTimeout}),

		readersWait: usualReadersWait,
	}
}

// turns are the turns that one request has in the queues.
type turns struct{ storing, present, host *fair.Turn }

func (t turns) end() {
	t.host.End()
	t.present.End()
	t.storing.End()
}

// admit counts a request that has been authorised, or denied. It never waits.
func (a Admission) admit(ctx context.Context, caller *api.Caller, permit grants.Permit, denied error) (t turns, err error) {
	t.present, err = a.present.Enter(ctx, chargedTenant(caller, permit, denied), 1)
	if err == nil && certs.Role(caller.GetRole()) == certs.Host {
		t.host, err = a.hosts.Enter(ctx, caller.Name, 1)
	}
	if err != nil {
		t.end()
	}
	return t, err
}

// admitToStore is admit for a request that may wait for the store.
func (a Admission) admitToStore(ctx context.Context, caller *api.Caller, permit grants.Permit, denied error) (turns, error) {
	storing, err := a.storing.Enter(ctx, chargedTenant(caller, permit, denied), 1)
	if err != nil {
		return turns{}, err
	}
	t, err := a.admit(ctx, caller, permit, denied)
	if err != nil {
		storing.End()
		return turns{}, err
	}
	t.storing = storing
	return t, nil
}

// admitAdd is admitToStore for an AddLayers. That is refused before a publish would be, so the checkpoints that have begun can finish.
func (a Admission) admitAdd(ctx context.Context, req *api.AddLayersRequest, permit grants.Permit, denied error) (turns, error) {
	if req.Hold == "" && a.storing.IsNearlyFull(chargedTenant(req.Caller, permit, denied)) {
		return turns{}, api.Errorf(api.Overloaded, "too many of the tenant's calls wait for the store; back off and retry with the same token")
	}
	return a.admitToStore(ctx, req.Caller, permit, denied)
}

// admitSeal never waits. A seal names no namespace, so it counts against its host, or against all that its key may write.
func (a Admission) admitSeal(ctx context.Context, caller *api.Caller) (*fair.Turn, error) {
	share := limitedName(caller)
	if certs.Role(caller.GetRole()) == certs.User {
		share = cmp.Or(strings.Join(caller.Write, ","), share)
	}
	return a.storing.Enter(ctx, share, 1)
}

// chargedTenant is tenantOf, except that a denied request counts against no tenant. A host that needs no grant is a tenant of its own.
func chargedTenant(caller *api.Caller, permit grants.Permit, denied error) string {
	if denied != nil {
		return ""
	}
	return cmp.Or(tenantOf(caller, permit), limitedName(caller))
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
