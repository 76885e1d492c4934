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
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/base/task"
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
	Pruned int // snapshots in a page of Prune
	Pages  int // pages that a listing asks for at once
	Round  int // due snapshots that share one check of the rule and of the newer ones
	AtOnce int // deletions that Prune has in progress, which the shards commit in groups
}

// DefaultSizes keep a decision to about a millisecond.
var DefaultSizes = Sizes{Page: 1000, Batch: 128, Memory: 128 << 20, Pruned: api.MaxPruned, Pages: 16, Round: 8192, AtOnce: 64}

func (s Sizes) round() int { return max(s.Round, 4*s.Batch) }

const callTimeout = 30 * time.Second

func call[Req, Reply any](ctx context.Context, method func(context.Context, *Req) (*Reply, error), req *Req) (_ *Reply, err error) {
	defer panics.Recover("a call of retention", &err) // It may have a goroutine of its own.
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method(ctx, req)
}

// A listing feeds a namespace's snapshots through a rule's selector.
type listing struct {
	cluster   Cluster
	sizes     Sizes
	namespace string
	labels    map[string]string  // only snapshots that have these are listed
	rule      *api.RetentionRule // nil selects nothing
	now       int64
	once      bool // it is for Prune
	withSizes bool
	// leavesCheckpoints says that their own shards apply keep-last to the sandboxes' checkpoints.
	leavesCheckpoints bool

	sideBySide task.Runner
	afterPage  func(*page)   // may be nil
	took       time.Duration // the time that it has kept the shards busy

	tooLarge groupSet // as in the selectors of the present run
	// incomplete says that the memory did not suffice to find all that is due.
	incomplete bool
}

// A Scope is what a node knows when it runs a rule for a caller.
type Scope struct {
	Shards int       // how many the repository has
	Now    int64     // a time that has certainly been reached
	Until  time.Time // when to stop listing, and go on with what is known

	SideBySide task.Runner // may be nil
	Runs       *Runs       // may be nil
}

func (s Scope) shards() (all []uint32) {
	for shard := range uint32(s.Shards) {
		all = append(all, shard)
	}
	return all
}

// A visitor takes the results of a listing.
type visitor interface {
	// begin comes first, and comes again if the listing has to start over.
	begin()
	// again is begin after a listing that has missed some. What that found to be due is still due, and may be told again.
	again()
	// visit is told of each listed snapshot once, and of each that is due. Either may be nil.
	visit(ctx context.Context, listed *api.Snapshot, due []*candidate) error
	// keepsAbandoned is told of the snapshots that are kept on abandoned branches.
	keepsAbandoned(snapshots []*candidate)
	// flush finishes with those that are due so far.
	flush(ctx context.Context) error
	// shardFailed returns nil to go on without the rest of a shard.
	shardFailed(err error) error
}

var errTooMany = errors.New("the snapshots that the rule keeps do not fit in memory")

// run lists some sources. If some groups turn out to be too large for a selector, it goes over everything again, and takes those in windows.
func (l *listing) run(ctx context.Context, sources []source, v visitor) error {
	l.tooLarge = groupSet{}
	err := l.runInParts(ctx, sources, v, v.begin, func(*api.Snapshot) bool { return true })
	large := l.tooLarge
	if err != nil || large.isEmpty() {
		return err
	}
	l.tooLarge = groupSet{}
	if err := l.runInParts(ctx, sources, v, v.again, func(s *api.Snapshot) bool { return !large.has(l.rule, s) }); err != nil {
		return err
	}
	l.incomplete = l.incomplete || !l.tooLarge.isEmpty() // Another group has grown meanwhile.
	return l.runInWindows(ctx, sources, v, func(s *api.Snapshot) bool { return large.has(l.rule, s) })
}

// runInParts judges the wanted snapshots of some sources. If the newest of all families do not
// fit in memory, it divides the families into parts, and lists the sources once for each.
func (l *listing) runInParts(ctx context.Context, sources []source, v visitor, begin func(), wanted func(*api.Snapshot) bool) error {
	const mostParts = 4096
	for parts := uint64(1); ; parts *= 4 {
		begin()
		var err error
		for part := uint64(0); part < parts && err == nil; part++ {
			err = l.runPart(ctx, sources, v, wanted, part, parts)
		}
		if !errors.Is(err, errTooMany) || parts == mostParts {
			return err
		}
	}
}

// hash differs from one pass to the next, so that nobody can choose labels that no division separates.
func (l *listing) hash(f family) uint64 {
	sum := sha256.Sum256(fmt.Append(nil, l.now, " ", f))
	return binary.BigEndian.Uint64(sum[:])
}

func (l *listing) runPart(ctx context.Context, sources []source, v visitor, wanted func(*api.Snapshot) bool, part, parts uint64) error {
	selector := newSelector(l.rule, l.now, l.sizes.Memory)
	selector.tooLarge = l.tooLarge
	dividesAGroup := parts > 1 && goesByAllLabels(l.rule)
	border := newBorder(l.sizes.Memory / 4)
	take := func(s *api.Snapshot) error {
		if !wanted(s) {
			return nil
		}
		isInPart := parts == 1 || l.hash(familyOf(l.rule, s))%parts == part
		if dividesAGroup && border.mayCross(s, isInPart) {
			selector.leaveToWindows()
		}
		if !isInPart {
			return nil
		}
		if err := v.visit(ctx, s, nil); err != nil {
			return err
		}
		if l.rule == nil {
			return nil
		}
		due := l.feed(selector, s)
		if selector.full() {
			return errTooMany
		}
		return l.visitDue(ctx, v, due)
	}
	err := l.walk(ctx, sources, func(listed *page) error {
		if listed.err != nil {
			selector.partial = true
			return v.shardFailed(listed.err)
		}
		for _, s := range listed.snapshots {
			if err := take(s); err != nil {
				return err
			}
		}
		if l.afterPage != nil {
			l.afterPage(listed)
		}
		return nil
	})
	if err != nil {
		return err
	}
	displaced := selector.dropDisplaced()
	l.tooLarge = selector.tooLarge
	due, abandoned := selector.abandoned()
	return l.conclude(ctx, v, displaced, due, abandoned)
}

// feed hands a snapshot to a selector, and returns some that are now known to be due.
func (l *listing) feed(selector *selector, s *api.Snapshot) (due []*candidate) {
	// A snapshot with its own expiry is deleted by that expiry, not by the rule. It also does
	// not count as one of the newest, because it is about to be deleted.
	expires := s.ExpiresUnixMs != 0 && !l.once
	if expires {
		selector.passOver(s)
		return nil
	}
	return selector.add(s)
}

// conclude tells a visitor a selector's last results: the displaced snapshots, and the abandoned ones that are due or kept.
func (l *listing) conclude(ctx context.Context, v visitor, displaced, due, kept []*candidate) error {
	if err := l.visitDue(ctx, v, displaced); err != nil {
		return err
	}
	if err := v.flush(ctx); err != nil { // their successors may be among the next
		return err
	}
	v.keepsAbandoned(kept)
	if err := l.visitDue(ctx, v, due); err != nil {
		return err
	}
	return v.flush(ctx)
}

func (l *listing) visitDue(ctx context.Context, v visitor, due []*candidate) error {
	for batch := range slices.Chunk(due, l.sizes.Batch) {
		if err := v.visit(ctx, nil, batch); err != nil {
			return err
		}
	}
	return nil
}
