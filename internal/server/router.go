// Package server is a node's HTTP API. It answers every call by routing it to the shard that
// decides it, which is on this node if the node leads that shard, and otherwise on the node that
// does.
package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/collector"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/hosts"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/loans"
	"github.com/tidemark/tidemark/internal/ownership"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/internal/security/proof"
	"github.com/tidemark/tidemark/internal/server/auth"
	"github.com/tidemark/tidemark/internal/server/readers"
	"github.com/tidemark/tidemark/internal/server/status"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/tenancy/quota"
	"github.com/tidemark/tidemark/internal/tenancy/retention"
	"github.com/tidemark/tidemark/internal/transport/door"
)

const (
	// fromHeader names the node that sent a call. Such a call is never relayed again, so stale
	// hints cannot send it in a loop.
	fromHeader = api.FromHeader

	// leaderWait is how long a call waits for its shard to have a leader. It covers a failover, so
	// that a client as simple as curl does not see it.
	leaderWait = 3 * time.Second
	// readyWait is enough for a new leader to claim its IDs in the bucket.
	readyWait = 250 * time.Millisecond
)

// Local is a shard that this node leads. A request for which NewCall has a shard.Call
// never reaches its other methods, however it has arrived.
type Local struct {
	*shard.Shard
	shard.Jobs
	shard.Names
	shard.Deletions
	shard.Fences
	shard.Sandboxes
	shard.Links
	Loop       *arbiter.Loop
	Collector  *collector.Collector
	Scrubber   *collector.Scrubber
	Owner      *ownership.Owner
	Accountant *quota.Accountant
	Retention  *retention.Worker
	Detector   *hosts.Detector // only on shard 0
	Commands   *hosts.Commands // only on shard 0
	Stalls     task.Stalls     // of the shard's tasks

	readers    readers.Board
	shipping   batch.Waits[*ownership.Attempt]
	knownRoute atomic.Pointer[groupRoute]
}

// A Router knows where each shard is.
type Router struct {
	// Store and Proofs renew the URLs of holds whose shard is down. Set them before Mount.
	Store  shard.Store
	Proofs *proof.Signer
	// Buckets answers the probes of other nodes. Set it before Mount too.
	Buckets *store.Layers
	// LacksStore is for this node's status. It may be nil. Set it before Mount too.
	LacksStore func() bool
	// Clock is the node's, for retention. Set it before Mount too.
	Clock clock.Clock
	// Hosts is the node's list of hosts, which other nodes copy while shard 0 is down. Set it before Mount too.
	Hosts auth.HostList
	// Keys encrypt the cursors of events. Set them before Mount too.
	Keys *keyring.Ring
	// ShardsInUse is as in arbiter.Settings. Set it before Mount too.
	ShardsInUse *atomic.Int32
	// Door is where the node's calls wait for CPU.
	Door *door.Door

	config     config.Node
	repository ids.Repository
	engine     engine.Engine
	client     *peerClient
	observer   *status.Observer // set by Mount
	guard      *auth.Guard      // set by Mount; nil on a node with no credential

	local          [ids.MaxShards]atomic.Pointer[Local]
	inProgress     [ids.MaxShards][classes]atomic.Int64
	awaitingLeader [classes]atomic.Int64
	// For each shard, leaderless has the calls that wait for it to have a leader.
	leaderless    [ids.MaxShards]waitList
	relaying      relays
	called        atomic.Bool   // a call has come in since Called last looked
	listed        atomic.Int32  // shard 0 has listed at least this many
	spreadHolders atomic.Uint32 // other nodes know the holders up to this number
	peers         sync.Map      // URL → *peer

	loads   atomic.Pointer[heardLoads]
	anchors atomic.Uint32 // how many shards resolve the names of sandboxes; 0 until that is known

	sources     sharedReads[sourceQuestion, api.SandboxSource]
	leasedNames *loans.Borrower[*api.LeaseNameResponse]

	syncs    syncRounds
	plans    atomic.Int32 // dry runs of retention that are under way
	planning sync.Map     // their namespaces
	prunes   retention.Runs
}

// NewRouter returns a router with no local shard. The credential may be nil.
func NewRouter(c config.Node, repository ids.Repository, e engine.Engine, own *certs.Credential) *Router {
	r := &Router{config: c, repository: repository, engine: e, client: newPeerClient(c.URL, own), relaying: relays{leaderOf: func(id ids.Shard) string { return e.Leader(id) }}}
	r.Door = door.New(r.claimsOf)
	r.leasedNames = loans.OfNames(r.Peers())
	return r
}

// Lead sends a shard's calls to local until the returned function is called.
func (r *Router) Lead(local *Local) (resign func()) {
	r.local[local.ID].Store(local)
	r.leaderless[local.ID].wakeAll()
	return func() { r.local[local.ID].CompareAndSwap(local, nil) }
}

// Called reports whether a call for any shard has come in since it was last asked.
func (r *Router) Called() bool { return r.called.Swap(false) }

func (r *Router) noteCalled() {
	if !r.called.Load() {
		r.called.Store(true)
	}
}

// Peers returns the client with which this node's shards call the others.
func (r *Router) Peers() api.PeerServiceClient { return calls{Router: r} }

// Catalog returns the client with which this node's guard looks things up.
func (r *Router) Catalog() auth.Catalog { return calls{Router: r} }

// calls implements the services, for calls from outside if inbound is set,
// and otherwise for this node's own.
type calls struct {
	*Router
	inbound bool
}

// A method is one call, as made on a local shard and on a peer.
type method[Req, Reply any] struct {
	local  func(*Local, context.Context, *Req) (*Reply, error)
	remote func(*peer, context.Context, *Req) (*Reply, error)
}

func via[Req, Reply any](local func(*Local, context.Context, *Req) (*Reply, error), remote func(*peer, context.Context, *Req) (*Reply, error)) method[Req, Reply] {
	return method[Req, Reply]{local, remote}
}

// byID routes a call to the shard that one of its fields names.
func (m method[Req, Reply]) byID(ctx context.Context, c calls, field, id string, req *Req) (*Reply, error) {
	to, err := shardNamed(field, id)
	if err != nil {
		return nil, err
	}
	return m.on(ctx, c, to, req)
}

func shardNamed(field, id string) (uint32, error) {
	to, err := ids.Check(id)
	if err != nil {
		return 0, api.Errorf(api.InvalidArgument, "%s: %v", field, err)
	}
	return uint32(to), nil
}

// on routes a call to a shard. Every call can be repeated, so it tries again
// while the shard is between leaders.
func (m method[Req, Reply]) on(ctx context.Context, c calls, to uint32, req *Req) (*Reply, error) {
	if c.inbound {
		c.noteCalled()
	}
	if err := c.checkListed(ctx, to); err != nil {
		return nil, err
	}
	id := ids.Shard(to)
	class := classIn(ctx)
	inProgress := c.inProgress[id][class].Add(1)
	defer c.inProgress[id][class].Add(-1)
	if inProgress > nodeLimits[class]/shardShare {
		return nil, class.overloaded("the shard")
	}
	reply, answered, err := m.try(ctx, c, id, req)
	if !answered && c.waitFor(ctx, id) > 0 {
		c.awaitLeader(ctx, id, c.waitFor(ctx, id), func() bool {
			reply, answered, err = m.try(ctx, c, id, req)
			return answered || c.waitFor(ctx, id) == 0
		})
	}
	if !answered {
		return nil, api.Elsewhere("shard %d has no leader that this node can reach (%v); retry with the same token", id, err)
	}
	return reply, err
}

// waitFor returns how long a call waits here for a shard that has not answered. A relayed call waits only at
// the new leader, which is getting ready. If it went back, its relay would send it again every few milliseconds.
func (c calls) waitFor(ctx context.Context, id ids.Shard) time.Duration {
	switch {
	case !c.relayed(ctx):
		return leaderWait
	case c.engine.Leader(id) == c.config.URL:
		return readyWait
	}
	return 0
}

// awaitLeader repeats try until it returns true or the wait is over. The calls of all shards that
// have no leader share one bound, or a few such shards would leave no room for the others.
func (r *Router) awaitLeader(ctx context.Context, id ids.Shard, wait time.Duration, try func() bool) {
	class := classIn(ctx)
	waiting := r.awaitingLeader[class].Add(1)
	defer r.awaitingLeader[class].Add(-1)
	if waiting > nodeLimits[class]/shardShare {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	r.leaderless[id].until(ctx, try)
}

// try makes a call once. Unless the shard answered, the error says why it did not.
func (m method[Req, Reply]) try(ctx context.Context, c calls, id ids.Shard, req *Req) (_ *Reply, answered bool, _ error) {
	if local := c.local[id].Load(); local != nil {
		reply, err := m.local(local, ctx, req)
		local.noteGroup(ctx)
		if err == nil {
			return reply, true, nil
		}
		if shard.Transient(err) {
			return nil, false, err
		}
		return nil, true, shard.Explain(err)
	}
	leader := c.engine.Leader(id)
	if leader == "" || leader == c.config.URL || c.relayed(ctx) {
		return nil, false, arbiter.ErrEnded
	}
	reply, err := m.relay(ctx, c, id, leader, req)
	if !fromShard(err) {
		return nil, false, err
	}
	c.nameLeader(ctx, leader)
	return reply, true, err
}

// relay forwards a call to a shard's leader. It gives up as soon as another node is said to lead.
func (m method[Req, Reply]) relay(ctx context.Context, c calls, id ids.Shard, leader string, req *Req) (*Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	remove := c.relaying.add(destination{id, leader}, cancel)
	defer remove()
	return m.remote(c.peer(leader), relayedCall{ctx}, req)
}

// fromShard reports whether a peer's reply came from the shard itself, and is not a network error
// or a statement that the peer does not lead it.
func fromShard(err error) bool {
	_, stated := api.StatedReason(err)
	return err == nil || stated && !api.IsElsewhere(err)
}

func (c calls) relayed(ctx context.Context) bool { return c.inbound && originOf(ctx).fromPeer }

func (c calls) nameLeader(ctx context.Context, leader string) {
	if c.inbound {
		originOf(ctx).relayedTo = leader
	}
}

// checkListed returns an error if a shard does not exist. It asks shard 0 before it says so,
// because this node's own knowledge may be stale.
func (r *Router) checkListed(ctx context.Context, shard uint32) error {
	if shard == 0 || shard < uint32(r.listed.Load()) || shard < ids.MaxShards && r.engine.Leader(ids.Shard(shard)) != "" {
		return nil
	}
	if shard < uint32(r.engine.Shards()) { // it is between leaders, and shard 0 may be down too
		return nil
	}
	shards, err := r.countShards(ctx)
	if err == nil && shard >= shards {
		return api.Errorf(api.NotFound, "this repository has no shard %d; is the ID from another?", shard)
	}
	return err
}

// countShardsInUse returns this node's own idea of that number.
func (r *Router) countShardsInUse() int {
	if r.ShardsInUse == nil || r.ShardsInUse.Load() == 0 {
		return r.engine.Shards()
	}
	return min(int(r.ShardsInUse.Load()), r.engine.Shards())
}

func (r *Router) countShards(ctx context.Context) (uint32, error) {
	count, err := r.Peers().CountShards(ctx, &api.CountShardsRequest{})
	if err != nil {
		return 0, err
	}
	r.listed.Store(int32(count.Shards))
	return count.Shards, nil
}
