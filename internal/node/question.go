package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
	"github.com/tidemark/tidemark/internal/store"
)

// pollEvery is how often a node reads the question.
const pollEvery = time.Second

// recheckTimeout bounds how long answers wait for the bucket after the process has stood still.
const recheckTimeout = 3 * time.Second

// A respondent is an epoch of a shard that this node leads.
type respondent interface {
	// Ask has the shard commit and ship an entry soon.
	Ask()
	// AskForHead is Ask for a node that has no reason to think that the head has changed.
	AskForHead()
	// Recheck tries that at once. If another history has the head, the shard answers nothing afterwards.
	Recheck(ctx context.Context)
	// Superseded reports whether the shard has found its head taken by a later leader or group.
	Superseded() bool
}

// A questionPoll has this node's leaders respond to those who are about to claim a head (G3). A node
// that has stood still may have missed a question, so it holds their answers back until they have
// looked at their heads (G19). Its polls also extend their leases (G22).
type questionPoll struct {
	read  func(ctx context.Context, bucket int) (string, error)
	every time.Duration
	clock clock.Clock
	// timeLimit is store.Layers.TimeLimit. It may be nil.
	timeLimit func(least time.Duration, requests int) time.Duration

	awakeAt atomic.Int64                     // by the monotonic clock; since then the node has missed no poll
	polls   []atomic.Pointer[ownership.Poll] // for each bucket, the last that found a question

	mu      sync.Mutex
	leading map[ids.Shard]respondent
	awake   chan struct{} // closed when awakeAt next changes
}

func newQuestionPoll(read func(context.Context, int) (string, error), buckets int, every time.Duration, c clock.Clock) *questionPoll {
	q := &questionPoll{read: read, every: every, clock: c, leading: map[ids.Shard]respondent{}, awake: make(chan struct{})}
	q.polls = make([]atomic.Pointer[ownership.Poll], buckets)
	q.awakeAt.Store(int64(c.Monotonic()))
	return q
}

// lead has an epoch respond until resign is called.
func (q *questionPoll) lead(id ids.Shard, r respondent) (resign func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.leading[id] = r
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		delete(q.leading, id)
	}
}

// leader returns nil unless this node leads the shard.
func (q *questionPoll) leader(id ids.Shard) respondent {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.leading[id]
}

func (q *questionPoll) leaders() []respondent {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Collect(maps.Values(q.leading))
}

// run works until ctx ends. A poll that hangs or fails has not been missed.
// Each bucket is polled by itself, so that the outage of one ends no lease on a head in another.
func (q *questionPoll) run(ctx context.Context) {
	var polls sync.WaitGroup
	defer polls.Wait()
	for bucket := range q.polls {
		polls.Go(func() { q.poll(ctx, bucket) })
	}
	for clock.SleepUntilNext(ctx, q.every/8) {
		q.stayAwake(ctx)
	}
}

func (q *questionPoll) poll(ctx context.Context, bucket int) {
	ticker := time.NewTicker(q.every)
	defer ticker.Stop()
	var since time.Duration // when the node first saw the last question
	for last := ""; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if len(q.leaders()) == 0 { // a new leader ships at once anyway
			continue
		}
		began := q.clock.Monotonic()
		question, err := q.readInTime(ctx, bucket)
		if err != nil {
			// A question may have been asked, and the heads may be in other buckets. If those are down too, the shards learn of that now.
			q.respond()
			continue
		}
		if question != last {
			last, since = question, q.clock.Monotonic()
			q.respond()
		}
		if question != "" {
			q.polls[bucket].Store(&ownership.Poll{Since: since, Until: began})
		}
	}
}

// lastPoll returns what is known of the question in the bucket that has a shard's head.
func (q *questionPoll) lastPoll(id ids.Shard) ownership.Poll {
	if poll := q.polls[store.LogBucket(id, len(q.polls))].Load(); poll != nil {
		return *poll
	}
	return ownership.Poll{}
}

// readInTime reads the question. If that takes a whole period, the leaders respond without waiting for it.
func (q *questionPoll) readInTime(ctx context.Context, bucket int) (string, error) {
	limit := recheckTimeout
	if q.timeLimit != nil {
		limit = q.timeLimit(limit, 1)
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	late := time.AfterFunc(q.every, func() {
		for _, r := range q.leaders() {
			r.AskForHead()
		}
	})
	defer late.Stop()
	return q.read(ctx, bucket)
}

func (q *questionPoll) respond() {
	for _, r := range q.leaders() {
		r.Ask()
	}
}

func (q *questionPoll) missedPoll(now time.Duration) bool {
	return now-time.Duration(q.awakeAt.Load()) > q.every
}

func (q *questionPoll) stayAwake(ctx context.Context) {
	now := q.clock.Monotonic()
	for stoodStill := q.missedPoll(now); stoodStill; {
		began := now
		q.recheck(ctx)
		now = q.clock.Monotonic()
		stoodStill = now-began > recheckTimeout+q.every
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.awakeAt.Store(int64(now))
	close(q.awake)
	q.awake = make(chan struct{})
}

func (q *questionPoll) recheck(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
	defer cancel()
	var rechecks sync.WaitGroup
	for _, r := range q.leaders() {
		rechecks.Go(func() { r.Recheck(ctx) })
	}
	rechecks.Wait()
}

// await comes before each answer. It returns at once unless the node has missed a poll.
func (q *questionPoll) await(ctx context.Context) error {
	if !q.missedPoll(q.clock.Monotonic()) {
		return nil
	}
	q.mu.Lock()
	awake := q.awake
	q.mu.Unlock()
	select {
	case <-awake:
		return q.await(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}
