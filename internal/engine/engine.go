// Package engine is the interface between the catalog and whatever stores and replicates it. An
// engine knows about keys, values and guards, but none of the catalog's rules. Package enginetest
// has the suite that every engine must pass.
package engine

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

// ErrStale means that a commit's guard did not match, and it had no effect.
// After any other error from a commit, its outcome is unknown.
var ErrStale = errors.New("another commit or a newer arbiter came first")

// A Reader reads ordered keys. Keys start with a printable ASCII character;
// an engine may keep its own records under any other.
type Reader interface {
	// Get returns the key's value, which the caller may keep.
	Get(key []byte) (value []byte, found bool, err error)

	// Scan visits the keys in [from, to) in order, from one consistent view,
	// until visit returns false. Both slices are valid only during the visit.
	Scan(from, to []byte, visit func(key, value []byte) bool) error
}

// A Guard is the condition of a commit: the shard's epoch is Epoch, and
// exactly Seq commits have been made in that epoch (invariant I1).
type Guard struct {
	Epoch, Seq uint64
}

// A Shard is one shard's rows. It is safe for concurrent use, also after its
// node has stopped leading, when calls may fail.
//
// Its reads see only committed batches, whole. They include everything before
// a Begin or a commit that has succeeded on this Shard, and may be stale
// beyond that: only a later commit proves that a read was current.
type Shard interface {
	Reader
	Log

	// Begin commits a new epoch, higher than any before, with Seq 0.
	Begin(ctx context.Context) (epoch uint64, err error)

	// Commit starts to write the batch, atomically, if the guard matches. It
	// does not wait, and commits take effect in the order of their calls, so
	// several may be in flight. An empty batch is committed like any other.
	// The caller calls wait exactly once. It returns nil when the batch is
	// durable, and returns within a few seconds whatever happens.
	Commit(guard Guard, batch *Batch) (wait func() error)

	// ColdStart identifies the latest cold start before the last successful Begin on this Shard.
	// Call it after that Begin; it is then never 0.
	//
	// A cold start is a start while no majority of the replicas is running. A second history can
	// only begin with one, whether it comes from a copy of the disks, old disks, a salvage, a new
	// cluster or a recovery. Each cold start gets a random value, so it differs from any value
	// that the rows can have recorded. A failover, a handover or a rolling restart that keeps a
	// majority running leaves the value as it is.
	ColdStart() uint64

	// KeptSince returns an earlier value of ColdStart if the engine is certain that the shard has
	// lost no commit from then until the last successful Begin, and otherwise 0. Only processes that
	// ran all that time can know it, as when a full disk has stopped their replicas for a while.
	KeptSince() uint64

	// Voters returns how many copies of the rows the engine keeps, as far as it can tell that they
	// are separate. It does not block, and may be stale.
	Voters() int
}

// A Claimer is a shard whose cold starts may begin with a claim of its head in the bucket.
type Claimer interface {
	// Claimed reports whether the last one is known to have. A running original has then had its time to object.
	Claimed() bool
}

// A Lead function arbitrates a shard until ctx ends.
type Lead func(ctx context.Context, id ids.Shard, shard Shard)

// An Engine is one node's part of a replicated catalog.
type Engine interface {
	// Run works until ctx ends or the engine fails for good. Whenever this
	// node should try to arbitrate a shard, it calls lead in a goroutine, and
	// ends that call's context when it should stop. Calls for one shard do
	// not overlap on one node, but may on different nodes.
	Run(ctx context.Context, lead Lead) error

	// Leave is called at a clean stop, while Run still works and the node still answers. It marks
	// this node as stopping, and hands over the shards that can go on without it, if the engine is
	// able to. It returns within two seconds with the shards that lose their majority when the
	// stopping nodes are gone. If all nodes stop at once, the nodes that return a shard still form
	// a majority of it, until one of them ends its Run. A node that does not answer in time counts
	// as gone.
	Leave(ctx context.Context) []ids.Shard

	// Leader returns the URL of the node that probably leads a shard, or "".
	// It does not block.
	Leader(id ids.Shard) string

	// Nodes returns the URLs of the nodes that this one knows, and Shards how
	// many shards it knows of. Both may be stale.
	Nodes() []string
	Shards() int

	// Silent returns those nodes that have stopped, or that this one cannot reach. It may be stale too.
	Silent() []string

	// SetNodeState drains or removes a node, or puts it back, and returns the shards
	// that it still has replicas of. A refusal wraps cluster.ErrRefused.
	SetNodeState(ctx context.Context, url string, nodeState cluster.NodeState) ([]ids.Shard, error)

	// SetFitness says how fit this node is to lead. The engine moves its shards to fitter nodes if
	// there are any, and does not move shards to it for balance while it is impaired.
	SetFitness(cluster.Fitness)

	// Trouble returns a reason why nothing should be deleted on a shard that this node leads, such
	// as replicas that differ. It returns nil if there is none.
	Trouble(id ids.Shard) error
}

// NewColdStart returns a value for Shard.ColdStart that no other start has had.
// It also fits a signed integer.
func NewColdStart() uint64 { return rand.Uint64N(math.MaxInt64) + 1 }

// A Sleeper is a shard whose replicas cost less while they are told that it is idle. A commit wakes them at once.
type Sleeper interface {
	// SleepWhile is given a function that must not block.
	SleepWhile(idle func() bool)
}
