// Package shard answers the calls that one shard decides. It checks requests,
// and takes the steps that must happen outside the arbiter's order: asking the
// store, and asking other shards. Like the collector it starts no goroutine.
package shard

import (
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/allclear"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/events"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/loans"
	"github.com/tidemark/tidemark/internal/ownership"
	"github.com/tidemark/tidemark/internal/security/grants"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/security/proof"
	"github.com/tidemark/tidemark/internal/security/ticket"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// Store is the part of store.Layers that is needed to answer calls. It cannot delete.
type Store interface {
	Repository() ids.Repository
	PresignPut(layer schema.Layer, sums [][32]byte) ([]s3.Transfer, error)
	PresignGet(layer schema.Layer) ([]s3.Transfer, error)
	PackGets(chain []schema.Entry) (*api.PackedURLs, error)
	RenewAfter() time.Duration
	CanSpread() bool
	Verify(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error)
	ReadTails(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error)
	ReadAll(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error)
}

// A HostList is a node's copy of which host each holder belongs to.
type HostList interface {
	Known(holder uint32) (host string, known bool)
	// Of is Known, but first brings a list that lacks the holder up to date, from shard 0 or from other nodes.
	Of(ctx context.Context, holder uint32) (host string, _ error)
	Holders() iter.Seq[uint32]
}

// A Shard works for one epoch. Its methods have the names and meanings of the API's calls, and
// expect to get only calls that were routed to this shard. Explain converts their errors to the
// API's.
type Shard struct {
	ID      ids.Shard
	Arbiter arbiter.Arbiter
	Owner   *ownership.Owner // without it, no answer waits for the ownership record
	Store   Store
	Proofs  *proof.Signer // without it, URLs come with no proof
	Keys    *keyring.Ring // without it, no layer can be encrypted
	Peers   api.PeerServiceClient
	// Grants is nil on a node with no credential, and then all is allowed.
	Grants    *grants.Checker
	Admission Admission
	// These come from the engine. ColdStart identifies the shard's last cold start. KeptSince is an
	// earlier one since which it has certainly lost no commit, or 0.
	ColdStart, KeptSince uint64
	// EngineGroup is the group of the engine's term.
	EngineGroup uint64
	// Announce makes sure that the bucket shows that this shard exists. A salvage finds it by that.
	Announce func(context.Context) error
	// StoreTime returns a time that the store's clock has reached. It may be nil.
	StoreTime func() time.Time
	// Healthy reports whether other shards may forward to this one. Nil means that they may.
	Healthy func() bool
	// StoreStrain is store.Layers.Strain. It may be nil.
	StoreStrain func() error
	// StoreIsDistant reports whether checkpoints should have intents. It may be nil.
	StoreIsDistant func() bool
	// Submit is arbiter.Loop.Submit. Without it, a checkpoint in a batch has no intent.
	Submit func(*batch.Batch, arbiter.Request)
	// HostOf returns the host of a holder, from the node's own copy of the list. If it is nil, no
	// host is charged for uploads.
	HostOf func(ctx context.Context, holder uint32) string
	// KnownHosts reads that copy without asking shard 0. It may be nil.
	KnownHosts HostList
	// Reserver may be nil. A request that needs room from shard 0 then stays undecided.
	Reserver Reserver
	// SideBySide runs the calls to several shards. It may be nil.
	SideBySide task.Runner
	// Batches may be nil. Each publish then asks its own questions.
	Batches *Batches
	// AllClears may be nil. Other shards then ask about losses for each publish.
	AllClears *allclear.Issuer
	// Lender and Borrower may be nil. A snapshot's shard is then asked for each pin or fork that another shard grants.
	Lender   *loans.Lender
	Borrower *loans.SnapshotBorrower
	// Suspects may be nil. No save then waits for a reported layer.
	Suspects Suspects
	// Sleep is clock.Sleep. If it is nil, no publish waits for its snapshot's date.
	Sleep func(context.Context, time.Duration) bool
	// Rest is that of the shard's tasks. It is nil if the shard never sleeps.
	Rest *task.Rest
	// Stubs may be nil. Only the log then has the tickets.
	Stubs TicketStubs
	// Withdrawals is nil on a node with no credential.
	Withdrawals Withdrawals
	// Events reads the log that Owner ships. Without it, the shard has no feed of events.
	Events *events.Feed

	knownSigner atomic.Pointer[ticket.Signer]
	// rollCall is what shard 0 has last said about this shard's doubt.
	rollCall atomic.Pointer[api.ReportDoubtResponse]
	// fences is used only on shard 0.
	fences fenceDelivery

	recent       recentChains
	chains       chainOrders
	heat         heat
	popularity   popularity
	keyScan      keyScan
	agreement    agreement
	replacements replacements
	// hasForeignLosses is false only if TableForeignLoss is empty, as it nearly always is.
	hasForeignLosses atomic.Bool
	keptNumbers      sync.Map // the holders of which keepNumber has reminded shard 0
	untaggedHolders  sync.Map // those whose numbers shard 0 has confirmed
	lastRenamed      uint64   // the snapshot that DriveRenamings has last tried
}

var reasons = map[schema.Refusal]api.Reason{
	schema.TokenMismatch:    api.TokenMismatch,
	schema.TokenExpired:     api.TokenExpired,
	schema.Overtaken:        api.TokenExpired,
	schema.NotBegun:         api.TokenExpired,
	schema.LayerCondemned:   api.LayerCondemned,
	schema.LayerNotSealed:   api.LayerNotSealed,
	schema.WrongKey:         api.WrongKey,
	schema.ClearOnEncrypted: api.WrongKey,
	schema.ChainTooDeep:     api.ChainTooDeep,
	schema.HolderFenced:     api.HolderFenced,
	schema.UnknownHolder:    api.NotFound,
	schema.UnknownLayer:     api.NotFound,
	schema.UnknownSnapshot:  api.NotFound,
	schema.SnapshotDeleted:  api.SnapshotDeleted,
	schema.UnknownName:      api.NotFound,
	schema.NameMoved:        api.NameMoved,
	schema.SnapshotNamed:    api.SnapshotNamed,
	schema.SandboxTaken:     api.SandboxTaken,
	schema.SandboxMoved:     api.SandboxMoved,
	schema.SandboxEmpty:     api.SandboxEmpty,
	schema.HolderAlive:      api.HolderAlive,
	schema.SandboxHead:      api.SandboxHead,
	schema.SandboxExists:    api.AlreadyExists,
	schema.UnknownSandbox:   api.NotFound,
	schema.NotGranted:       api.NotGranted,
	schema.GrantLapsed:      api.GrantLapsed,
	schema.CatalogFull:      api.QuotaExceeded,
	schema.QuotaExceeded:    api.QuotaExceeded,
}

// Transient reports whether a call failed only because its shard is changing its leader or
// starting. That is usually over in a moment, so the call is worth repeating.
func Transient(err error) bool {
	return errors.Is(err, arbiter.ErrEnded) || errors.Is(err, schema.ErrStopping) ||
		errors.Is(err, schema.ErrColdStart) || errors.Is(err, schema.ErrNoBlock) || errors.Is(err, schema.ErrNewEpoch)
}

// Explain converts an error to an API error with a reason. Any error that is not known to be final
// becomes Unavailable, which leaves the outcome open.
func Explain(err error) error {
	if _, stated := api.StatedReason(err); stated || err == nil {
		return err
	}
	reason := api.Unavailable
	if refusal, ok := errors.AsType[schema.Refusal](err); ok {
		reason = reasons[refusal]
	} else if errors.Is(err, schema.ErrUndeleted) {
		reason = api.SnapshotUndeleted
	} else if errors.Is(err, arbiter.ErrOverloaded) {
		reason = api.Overloaded
	}
	return causeOf(err).Errorf(reason, "%v", err)
}
