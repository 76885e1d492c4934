package shard

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/allclear"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/events"
	"github.com/tidemark/tidemark/internal/loans"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/security/ticket"
)

// Each of these types does one job for a Shard, and has only what that job needs, so its
// fields show which other jobs it uses. Like the Shard's, their exported methods are the API's calls.

// Jobs has them all.
type Jobs struct {
	SnapshotKeys
	Losses
	Successors
	Expiries
	Tenants
	Listings
	Doubt
	Recovery
	Tickets
	Migrations
	Inspection
	History
	Holders
	Loads
	Ages
	Joining
}

// Jobs copies the shard's fields, so call it once they are all set.
func (s *Shard) Jobs() Jobs {
	return Jobs{
		SnapshotKeys: snapshotKeysOf(s),
		Losses:       lossesOf(s),
		Successors:   successorsOf(s),
		Expiries:     expiriesOf(s),
		Tenants:      tenantsOf(s),
		Listings:     listingsOf(s),
		Doubt:        doubtOf(s),
		Recovery:     recoveryOf(s),
		Tickets:      ticketsOf(s),
		Migrations:   migrationsOf(s),
		Inspection:   inspectionOf(s),
		History:      historyOf(s),
		Holders:      holdersOf(s),
		Loads:        loadsOf(s),
		Ages:         agesOf(s),
		Joining:      joiningOf(s),
	}
}

// SnapshotKeys wraps and unwraps the keys of encrypted layers, and finds the snapshots whose keys do not open (I16).
type SnapshotKeys struct {
	core
	keyScan *keyScan
	keys    *keyring.Ring
}

func snapshotKeysOf(s *Shard) SnapshotKeys {
	return SnapshotKeys{core: coreOf(s), keyScan: &s.keyScan, keys: s.Keys}
}

// Losses knows which layers are lost or suspect, on this shard and on others.
type Losses struct {
	core
	allClears        *allclear.Issuer
	batches          *Batches
	hasForeignLosses *atomic.Bool
	store            Store
	suspects         Suspects
}

func lossesOf(s *Shard) Losses {
	return Losses{
		core: coreOf(s), allClears: s.AllClears, batches: s.Batches,
		hasForeignLosses: &s.hasForeignLosses, store: s.Store, suspects: s.Suspects,
	}
}

// Successors makes sure of the snapshots in favour of which others are deleted.
type Successors struct {
	core
	admission    Admission
	healthy      func() bool
	lender       *loans.Lender
	losses       Losses
	replacements *replacements
	sleep        func(context.Context, time.Duration) bool
	snapshotKeys SnapshotKeys
	store        Store
	storeStrain  func() error
}

func successorsOf(s *Shard) Successors {
	return Successors{
		core: coreOf(s), admission: s.Admission, healthy: s.Healthy, lender: s.Lender, losses: lossesOf(s),
		replacements: &s.replacements, sleep: s.Sleep, snapshotKeys: snapshotKeysOf(s), store: s.Store, storeStrain: s.StoreStrain,
	}
}

// Expiries deletes what has expired, and what a rule has chosen. Package retention does the choosing.
type Expiries struct {
	core
	admission    Admission
	replacements *replacements
	successors   Successors
}

func expiriesOf(s *Shard) Expiries {
	return Expiries{core: coreOf(s), admission: s.Admission, replacements: &s.replacements, successors: successorsOf(s)}
}

// Tenants keeps namespaces' usage, quotas and rules.
type Tenants struct {
	core
	admission Admission
}

func tenantsOf(s *Shard) Tenants {
	return Tenants{core: coreOf(s), admission: s.Admission}
}

// Listings lists a namespace's snapshots.
type Listings struct {
	core
	admission    Admission
	deletions    Deletions
	losses       Losses
	replacements *replacements
	snapshotKeys SnapshotKeys
}

func listingsOf(s *Shard) Listings {
	return Listings{
		core: coreOf(s), admission: s.Admission, deletions: s.Deletions(),
		losses: lossesOf(s), replacements: &s.replacements, snapshotKeys: snapshotKeysOf(s),
	}
}

// Doubt ends a doubt, by a roll call of the holders that have tickets (I12).
type Doubt struct {
	core
	rollCall *atomic.Pointer[api.ReportDoubtResponse]
}

func doubtOf(s *Shard) Doubt {
	return Doubt{core: coreOf(s), rollCall: &s.rollCall}
}

// Recovery pauses and resumes deletion, and gives up what an operator has accepted as lost (I13).
type Recovery struct {
	core
	agreement *agreement
	doubt     Doubt
	fences    Fences
	names     Names
}

func recoveryOf(s *Shard) Recovery {
	return Recovery{core: coreOf(s), agreement: &s.agreement, doubt: doubtOf(s), fences: s.Fences(), names: s.Names()}
}

// Tickets issues tickets and receipts, and settles the holds that come back with them (I12).
type Tickets struct {
	core
	knownSigner *atomic.Pointer[ticket.Signer]
	stubs       TicketStubs
}

func ticketsOf(s *Shard) Tickets {
	return Tickets{core: coreOf(s), knownSigner: &s.knownSigner, stubs: s.Stubs}
}

// Migrations brings the rows of earlier formats up to date.
type Migrations struct {
	core
}

func migrationsOf(s *Shard) Migrations {
	return Migrations{core: coreOf(s)}
}

// Inspection tells an operator what keeps a layer, and what has been deleted.
type Inspection struct {
	core
	admission    Admission
	replacements *replacements
	store        Store
}

func inspectionOf(s *Shard) Inspection {
	return Inspection{core: coreOf(s), admission: s.Admission, replacements: &s.replacements, store: s.Store}
}

// History reads the shard's events from its log.
type History struct {
	core
	events   *events.Feed
	recovery Recovery
}

func historyOf(s *Shard) History {
	return History{core: coreOf(s), events: s.Events, recovery: recoveryOf(s)}
}

// Holders registers and lists holders and hosts.
type Holders struct {
	core
	keptNumbers     *sync.Map
	knownHosts      HostList
	untaggedHolders *sync.Map
}

func holdersOf(s *Shard) Holders {
	return Holders{core: coreOf(s), keptNumbers: &s.keptNumbers, knownHosts: s.KnownHosts, untaggedHolders: &s.untaggedHolders}
}

// Loads compares the shard's load with others'.
type Loads struct {
	core
	healthy func() bool
	rest    *task.Rest
}

func loadsOf(s *Shard) Loads {
	return Loads{core: coreOf(s), healthy: s.Healthy, rest: s.Rest}
}

// Ages dates new snapshots, from what their writers have held and followed.
type Ages struct {
	core
	sleep func(context.Context, time.Duration) bool
}

func agesOf(s *Shard) Ages {
	return Ages{core: coreOf(s), sleep: s.Sleep}
}

// Joining makes a shard ready to serve, at the start of an epoch.
type Joining struct {
	core
	announceInBucket func(context.Context) error
	coldStart        uint64
	engineGroup      uint64
	keptSince        uint64
	losses           Losses
	sleep            func(context.Context, time.Duration) bool
	store            Store
	storeTime        func() time.Time
}

func joiningOf(s *Shard) Joining {
	return Joining{
		core: coreOf(s), announceInBucket: s.Announce, coldStart: s.ColdStart, engineGroup: s.EngineGroup, keptSince: s.KeptSince,
		losses: lossesOf(s), sleep: s.Sleep, store: s.Store, storeTime: s.StoreTime,
	}
}
