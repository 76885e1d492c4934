package route

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/transport/door"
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
	beginnings      // an overloaded node lets these wait, and serves the others first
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

// isVital reports whether the lane's calls are few, and too important to wait for the budget of retries.
func (l lane) isVital() bool { return l == heartbeats || l == fences }

func (l lane) isAbandoned() bool { return l == abandoned || l == abandonedReleases }

// laneOf returns the lane of a request whose target names none.
func laneOf(request any) lane {
	switch req := request.(type) {
	case *api.CreateSandboxRequest:
		return beginnings
	case *api.PinRequest:
		if !door.Opens(req) {
			return beginnings
		}
	}
	return mostCalls
}

// A laneState is what the calls of one lane of one shard share.
type laneState struct {
	slots
	retrying chan struct{} // a lock, held by the call that is retried next
}

func (r *Router) lane(to target) *laneState {
	state, found := r.lanes.Load(to)
	if !found {
		width := laneWidth
		if to.lane.isAbandoned() {
			width = 1
		}
		state, _ = r.lanes.LoadOrStore(to, &laneState{slots{free: width, freshFirst: to.lane == beginnings}, make(chan struct{}, 1)})
	}
	return state.(*laneState)
}
