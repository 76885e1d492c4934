package retention

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
)

// A Cluster is the calls that retention makes to shards.
type Cluster interface {
	ReadRetention(context.Context, *api.ReadRetentionRequest) (*api.ReadRetentionResponse, error)
	ListShardSnapshots(context.Context, *api.ListShardSnapshotsRequest) (*api.ListSnapshotsResponse, error)
	CheckKept(context.Context, *api.CheckKeptRequest) (*api.CheckKeptResponse, error)
	DeleteDue(context.Context, *api.DeleteDueRequest) (*api.DeleteDueResponse, error)
	ClearSnapshots(context.Context, *api.ClearSnapshotsRequest) (*api.ClearSnapshotsResponse, error)
}

// Sizes bound retention's steps. Tests make them small.
type Sizes struct {
	Page   int // snapshots in a page of a listing
	Batch  int // snapshots in a decision
	Memory int // bytes for the newest snapshots of a namespace
}

// DefaultSizes keep a decision to about a millisecond.
var DefaultSizes = Sizes{Page: 1000, Batch: 128, Memory: 128 << 20}

const callTimeout = 30 * time.Second

func call[Req, Reply any](ctx context.Context, method func(context.Context, *Req) (*Reply, error), req *Req) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method(ctx, req)
}

// A listing feeds a namespace's snapshots through a rule's Selector.
type listing struct {
	cluster   Cluster
	sizes     Sizes
	namespace string
	labels    map[string]string // only snapshots that have these are listed
	shards    []uint32
	rule      *api.RetentionRule // nil selects nothing
	now       int64
}

// A visitor takes the results of a listing.
type visitor interface {
	// begin comes first, and comes again if the listing has to start over.
	begin()
	// visit is told of each listed snapshot once, and of each that is due. Either may be nil.
	visit(ctx context.Context, selector *Selector, listed *api.Snapshot, due []*api.Snapshot) error
	// flush comes before a selector is thrown away.
	flush(ctx context.Context, selector *Selector) error
	// shardFailed returns nil to go on without the rest of a shard.
	shardFailed(err error) error
}

var errTooMany = errors.New("the snapshots that the rule keeps do not fit in memory")

// run lists the namespace. If the newest snapshots of all values of the rule's label do not
// fit in memory, it divides the values into parts, and lists the namespace once for each.
func (l *listing) run(ctx context.Context, v visitor) error {
	const mostParts = 4096
	for parts := uint64(1); ; parts *= 4 {
		v.begin()
		var err error
		for part := uint64(0); part < parts && err == nil; part++ {
			err = l.runPart(ctx, v, func(s *api.Snapshot) bool {
				return parts == 1 || l.hash(s.Labels[l.rule.PerLabel])%parts == part
			})
		}
		if !errors.Is(err, errTooMany) || l.rule.PerLabel == "" || parts == mostParts {
			return err
		}
	}
}

// hash differs from one pass to the next, so that nobody can choose values that no division separates.
func (l *listing) hash(value string) uint64 {
	sum := sha256.Sum256(fmt.Append(nil, l.now, " ", value))
	return binary.BigEndian.Uint64(sum[:])
}

func (l *listing) runPart(ctx context.Context, v visitor, inPart func(*api.Snapshot) bool) error {
	selector := NewSelector(l.rule, l.now, l.sizes.Memory)
	visitDue := func(due []*api.Snapshot) error {
		for batch := range slices.Chunk(due, l.sizes.Batch) {
			if err := v.visit(ctx, selector, nil, batch); err != nil {
				return err
			}
		}
		return nil
	}
	take := func(s *api.Snapshot) error {
		if !inPart(s) {
			return nil
		}
		if err := v.visit(ctx, selector, s, nil); err != nil {
			return err
		}
		// A snapshot with its own expiry is deleted by that expiry, not by the rule. It also does
		// not count as one of the newest, because it is about to be deleted.
		if l.rule == nil || s.ExpiresUnixMs != 0 {
			return nil
		}
		due := selector.Add(s)
		if selector.Full() {
			return errTooMany
		}
		return visitDue(due)
	}
	for _, shard := range l.shards {
		if err := l.listShard(ctx, v, selector, shard, take); err != nil {
			return err
		}
	}
	if err := visitDue(selector.Finish()); err != nil {
		return err
	}
	return v.flush(ctx, selector)
}

func (l *listing) listShard(ctx context.Context, v visitor, selector *Selector, shard uint32, take func(*api.Snapshot) error) error {
	for token := ""; ; {
		page, err := call(ctx, l.cluster.ListShardSnapshots, &api.ListShardSnapshotsRequest{Shard: shard, Request: &api.ListSnapshotsRequest{
			Namespace: l.namespace, Labels: l.labels, WithMissing: true, KnowsWriters: true, PageSize: int32(l.sizes.Page), PageToken: token,
		}})
		if err != nil {
			selector.MissedShard = true
			return v.shardFailed(fmt.Errorf("listing shard %d: %v", shard, err))
		}
		for _, s := range page.Snapshots {
			if err := take(s); err != nil {
				return err
			}
		}
		token = page.NextPageToken
		if token == "" {
			return nil
		}
	}
}
