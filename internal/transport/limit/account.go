package limit

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
)

const (
	// One client may use clientBytes, and all of them together allClientsBytes.
	clientBytes     = 128 << 20
	allClientsBytes = 512 << 20
	// A client that stays below modestBytes is served even when others have used up the rest.
	modestBytes = 128 << 10
	// trustedBytes is the limit for each admin and each peer.
	trustedBytes = 1 << 30
)

// An Account counts the memory that one caller's calls in progress take, on all
// its connections. It is safe for concurrent use. A nil Account has no limit.
type Account struct {
	owner  Caller
	used   atomic.Int64
	shared *accounts
}

// accounts is what all accounts of a node share.
type accounts struct {
	clients atomic.Int64 // the sum over all clients
	refused atomic.Pointer[Incident]
}

// open returns a new account for a caller. It returns nil for a stranger, whose requests are never
// read.
func (s *accounts) open(owner Caller) *Account {
	if owner.Rank == stranger {
		return nil
	}
	return &Account{owner: owner, shared: s}
}

// AccountOf returns the account of a request's caller, once it has been identified.
func AccountOf(ctx context.Context) *Account {
	c := connOf(ctx)
	if c == nil {
		return nil
	}
	return c.account.Load()
}

// add changes the account's balance, and returns the new one. For a client's account it also
// returns the total of all clients.
func (a *Account) add(bytes int) (own, all int64) {
	if a.owner.Rank == Client {
		all = a.shared.clients.Add(int64(bytes))
	}
	return a.used.Add(int64(bytes)), all
}

func (a *Account) allows(own, all int64) bool {
	if a.owner.Rank != Client {
		return own <= trustedBytes
	}
	return own <= clientBytes && (all <= allClientsBytes || own <= modestBytes)
}

// Reserve counts memory before it is allocated, or refuses the call that needs it.
func (a *Account) Reserve(bytes int) error { return a.reserve(bytes, 1) }

// ReserveFor is Reserve for a call of this procedure. A call that may wait for the store is refused
// at half of the limits, so that such calls leave room for pins and releases.
func (a *Account) ReserveFor(procedure string, bytes int) error {
	if NeedsStore(procedure) {
		return a.reserve(bytes, 2)
	}
	return a.Reserve(bytes)
}

// reserve applies the limits divided by divisor.
func (a *Account) reserve(bytes int, divisor int64) error {
	if a == nil {
		return nil
	}
	own, all := a.add(bytes)
	if a.allows(own*divisor, all*divisor) {
		return nil
	}
	a.add(-bytes)
	a.shared.refused.Store(&Incident{When: time.Now(), Caller: a.owner})
	return api.Errorf(api.Overloaded, "this caller's calls in progress take too much of the node's memory; back off and retry with the same token")
}

// Charge counts memory that is already in use, such as a reply that waits to be
// sent. It reports whether the caller is still within twice its limits.
func (a *Account) Charge(bytes int) bool {
	if a == nil {
		return true
	}
	own, all := a.add(bytes)
	return a.allows(own/2, all/2)
}

// Release gives back what was reserved or charged.
func (a *Account) Release(bytes int) {
	if a != nil {
		a.add(-bytes)
	}
}
