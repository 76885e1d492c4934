package raft

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

// ErrNoHead means that the bucket has no head of a shard that this cluster can use. The shard is
// being founded, restored or upgraded, or else its head is gone or damaged.
var ErrNoHead = errors.New("the bucket has no log of the shard")

// An Archive is what the engine needs of the bucket, where old disks cannot take anything back in time.
type Archive interface {
	// ReadHead returns a shard's head as it is now, or ErrNoHead.
	ReadHead(ctx context.Context, shard ids.Shard) (StoredHead, error)
	// Ask writes a new question, to which every leader responds by shipping an entry (G3).
	Ask(ctx context.Context) error
	// ReserveGroup returns a number for a shard's next group, from lowest on. It is above all that it has returned before.
	ReserveGroup(ctx context.Context, shard ids.Shard, lowest uint64) (uint64, error)
	// Ship has this node's leader of a shard ship its log soon. It does not block.
	Ship(shard ids.Shard)
	// Ships reports whether this node leads a shard, and has not found its head taken by another.
	Ships(shard ids.Shard) bool

	// The rest is for shards that have no head.

	// Founded reports whether a shard has ever served. Such a shard is not founded again, however
	// empty the disks are.
	Founded(ctx context.Context, shard ids.Shard) (bool, error)
	// LatestGroup returns the last result of ReserveGroup, or 0.
	LatestGroup(ctx context.Context, shard ids.Shard) (uint64, error)
	// RecordedCommit returns the commit that the shard's ownership record names, or nil if this
	// cluster has written no record that can be read.
	RecordedCommit(ctx context.Context, shard ids.Shard) (*Commit, error)
}

// A StoredHead is one version of a shard's head.
type StoredHead interface {
	Head() cluster.Head
	// Version differs between any two writes of the head or of its increments.
	Version() string
	// Replaced reports whether the head itself has been written since. That takes one request, however many increments follow it.
	Replaced(ctx context.Context) (bool, error)
	// Claimed returns the claim that began the head's group, or zero if none did.
	Claimed() cluster.Claim
	// Overtaken describes a commit that only a history which has confirmed a later head can have, or is nil.
	Overtaken() *Commit
	// Claim replaces this version of the head with the claim's. After an error it may still take effect.
	Claim(ctx context.Context, claim cluster.Claim) error
	// Load gives base the rows of a base, in the order of their keys, and then gives commit the writes
	// of each later commit. It returns the guard at the head's end.
	Load(ctx context.Context, base, commit func(*engine.Batch) error) (engine.Guard, error)
}

// A Commit is recognised by a row that it wrote, and that is never deleted.
type Commit struct {
	Key []byte
	// Shows reports whether a value of the row was written by that commit or by a later one.
	Shows func(value []byte) bool
	// Listed is the last change of members that an earlier format has noted in the bucket, or zero.
	// It may be later than the commit, so a disk needs both.
	Listed engine.Position
	// MayHideMove says that the shard may have moved and answered calls since, with no trace in the bucket.
	MayHideMove bool
}

func (e *Engine) readHead(ctx context.Context, shard ids.Shard) (StoredHead, error) {
	ctx, cancel := e.timeForHead(ctx)
	defer cancel()
	return e.opts.Archive.ReadHead(ctx, shard)
}

// timeForHead limits the reading or the claim of a head, which with its increments takes several requests in a row.
func (e *Engine) timeForHead(ctx context.Context) (context.Context, context.CancelFunc) {
	const requests = 4
	if e.opts.TimeLimit == nil {
		return context.WithTimeout(ctx, bucketTimeout)
	}
	return context.WithTimeout(ctx, e.opts.TimeLimit(bucketTimeout, requests))
}

// learnMembers takes note of a head's member list, so that replicas whose disks are from before a move
// hear of it. A list of strangers is left alone. Meeting those would join two clusters that were given
// the same bucket, or a copy of it.
func (e *Engine) learnMembers(shard ids.Shard, head cluster.Head) {
	for _, url := range e.peers.URLs() {
		if head.Members.At(url) != 0 {
			e.peers.Learn(shard, head.Members)
			return
		}
	}
}
