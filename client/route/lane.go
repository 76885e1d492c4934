package route

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// laneWidth limits the calls in flight to one target. Each call may use a connection, so without a
// limit a short stall would use up the host's ports. The limit is per shard and lane rather than
// per node, so that a slow shard cannot hold up other shards on the same node.
const laneWidth = 512

// A lane is a class of calls. Each lane of each shard has its own limit on calls in flight, so that
// one class does not queue behind another.
type lane int

const (
	mostCalls  lane = iota
	storeCalls      // they wait for the store
	fences          // they wait for every shard, and must get through an overload
	heartbeats      // and roll calls; a host whose heartbeats wait may be fenced
	renewals        // they are answered even while the other calls wait for their shard
	nameReads       // so are these, from the copies on other shards
	releases        // the other calls may be refused until one of these has arrived
	cancels         // they wait for the bucket, and end the backlog of the next lane

	// Nobody waits for the calls in these two; see Abandoned.
	abandoned
	abandonedReleases

	lanes // how many there are
)

type abandonedKey struct{}

// Abandoned marks the calls of a context as repeats of requests whose callers have given up. They
// are sent one at a time for each shard. An overload makes such requests faster than it answers
// them, so if all were retried at once, the overload would outlast its cause.
func Abandoned(ctx context.Context) context.Context {
	return context.WithValue(Repeating(ctx), abandonedKey{}, true)
}

type repeatingKey struct{}

// Repeating marks the calls of a context as repeats that only ask what has become of a request. If
// its token was made by a clock that was ahead, they fail for good and do not wait for that time.
func Repeating(ctx context.Context) context.Context {
	return context.WithValue(ctx, repeatingKey{}, true)
}

// repeatsFromWrongClock reports whether a call is such a repeat, with such a token.
func repeatsFromWrongClock(ctx context.Context, request any, answer error) bool {
	withToken, ok := request.(interface{ GetToken() string })
	return ok && ctx.Value(repeatingKey{}) != nil && ids.FarAhead(withToken.GetToken()) && api.FutureToken.In(answer)
}

// whenAbandoned returns the lane that takes over this one's calls when their callers have given up.
func (l lane) whenAbandoned() lane {
	if l == releases {
		return abandonedReleases
	}
	return abandoned
}

func (l lane) isAbandoned() bool { return l == abandoned || l == abandonedReleases }

func (l lane) width() int64 {
	if l.isAbandoned() {
		return 1
	}
	return laneWidth
}

func (r *Router) lane(to target) *semaphore.Weighted {
	lane, found := r.lanes.Load(to)
	if !found {
		lane, _ = r.lanes.LoadOrStore(to, semaphore.NewWeighted(to.lane.width()))
	}
	return lane.(*semaphore.Weighted)
}

// A laneSlot tracks whether one call currently counts against its lane's limit.
type laneSlot struct {
	lane  *semaphore.Weighted
	taken bool
}

func (p *laneSlot) take(ctx context.Context) (err error) {
	if !p.taken {
		err = p.lane.Acquire(ctx, 1)
		p.taken = err == nil
	}
	return err
}

func (p *laneSlot) leave() {
	if p.taken {
		p.lane.Release(1)
		p.taken = false
	}
}
