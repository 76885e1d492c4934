package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/collector"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/shipper"
)

// A shardHistory is one history of a shard: a sequence of commits, and the nodes that believe they
// lead it. A copy of the disks starts a second one.
type shardHistory struct {
	id     ids.Shard
	name   string
	site   *site
	off    bool
	ledger ledger
	skew   time.Duration // how far the leader's wall clock is from the true time
	nodes  []*node       // the last is the one that should lead

	gated     bool   // it must begin a group before it commits again
	loads     bool   // a recovery loads it from the bucket for that
	claimed   bool   // its group began with a claim
	keptSince uint64 // the group for whose commits the engine vouches at the next start, or 0

	noBucket, wasCutOff bool           // it cannot reach its records, or could not at some time
	lastPoll            ownership.Poll // from before it was cut off
	idle                bool           // its background tasks wait
	frozenUntil         time.Duration

	// The ownership checker uses the rest.
	deposed        moment // when another history wrote the head after it
	shippedIn      uint64 // the last group in which it has written the head
	mustKeepRecord bool   // no other history may replace its ownership record
	mustNotWin     bool   // it may never write the head
	mayDoubt       bool   // it has stopped uncleanly while its answers did not wait for the store
	finalEpoch     uint64 // the last epoch that has sent a final record
}

func (c *shardHistory) state() schema.State { return c.ledger.view(c.id).State() }

func (c *shardHistory) isForeign() bool { return c.state().Mode == schema.ModeSuperseded }

// A node is one epoch of a shard. It has the parts that package node puts together in the product,
// and it takes the place of arbiter.Loop itself.
type node struct {
	*shard.Shard
	shard.Jobs
	shard.Names
	shard.Deletions
	shard.Fences
	shard.Sandboxes
	collector *collector.Collector
	owner     *ownership.Owner

	w            *world
	name         string
	shardHistory *shardHistory
	replica      replica
	order        *arbiter.Order

	// witnessed is when it last accepted a token whose time was not in the future, or else when it
	// started.
	witnessed time.Duration
	// beforeRecord is when it began the last write of its ownership record that succeeded.
	beforeRecord time.Duration

	serving, stopped bool
	missedPoll       bool
	cutDue           bool
	inFlight         []*arbiter.Group

	turn    turn
	pausing []*sleeper
}

// A sleeper is a background task that is waiting out its interval, or an answer that is waiting for
// its record. Its notifier can wake it early.
type sleeper struct {
	notifier <-chan struct{}
	wake     func(bool)
}

func (w *world) addShard() {
	c := w.newShardHistory(ids.Shard(len(w.shards)))
	w.shards = append(w.shards, c)
	w.elect(c, 0)
}

func (w *world) newShardHistory(id ids.Shard) *shardHistory {
	c := &shardHistory{id: id, name: fmt.Sprint("shard", id), ledger: newLedger(), gated: true}
	c.ledger.committed = func(before version, keys []string) {
		if w.ownershipChecker != nil {
			w.ownershipChecker.committed(c, before, slices.Clone(keys))
		}
		w.logOf(id).committed(c)
	}
	w.histories = append(w.histories, c)
	return c
}

// period is how often an idle shard writes its ownership record. It is short, to save steps. It is
// longer in schedules where a shard must be sure to write several times while a copy waits.
func (w *world) period() time.Duration {
	if w.punctual {
		return 3 * time.Second
	}
	return time.Second
}

func (c *shardHistory) leader() *node { return c.nodes[len(c.nodes)-1] }

// elect makes a new node the shard's leader after some time. The old leader is not told.
func (w *world) elect(c *shardHistory, after time.Duration) {
	n := &node{w: w, name: fmt.Sprintf("%s.%d", c.name, len(c.nodes)), shardHistory: c, replica: replica{w: w, ledger: &c.ledger}}
	c.nodes = append(c.nodes, n)
	w.spawn(n.name, after, func() {
		w.current.host = c
		if err := n.start(); errors.Is(err, errStuck) {
			w.reach(stuckAtGate)
			w.logf("%v", err)
			w.turnOff(c)
		} else if err != nil {
			n.stop(err)
		}
	})
}

func (n *node) start() (err error) {
	w := n.w
	id := n.shardHistory.id
	ctx := context.Background()
	if c := n.shardHistory; c.gated {
		if err := n.passGate(); err != nil {
			return err
		}
		if c.keptSince != 0 {
			w.vouched[c.ledger.coldStart] = c.keptSince
		}
	}
	n.witnessed = w.now
	settings := arbiter.Settings{Shard: id, Clock: n, TokenWindow: w.mix.Window, FullMarkOnly: w.mix.FullMarkOnly}
	n.order, err = arbiter.Begin(ctx, &n.replica, settings)
	if err != nil {
		return err
	}
	n.Shard = &shard.Shard{ID: id, Arbiter: n, Store: w.bucket, Peers: peers{n: n}, ColdStart: n.replica.ColdStart()}
	n.Names, n.Deletions, n.Fences = n.Shard.Names(), n.Shard.Deletions(), n.Shard.Fences()
	n.Sandboxes = n.Shard.Sandboxes()
	n.KeptSince = n.replica.KeptSince()
	n.owner = ownership.New(ownership.Options{
		Shard: id, Arbiter: n, Store: recorder{w.bucket, n}, Clock: n, Log: slog.New(slog.DiscardHandler),
		Period: w.period(), Spacing: w.period() / 10, Epoch: n.name, EndEpoch: n.stop,
		Claimed: n.shardHistory.claimed, AwaitPoll: n.awaitPoll, LastPoll: func() ownership.Poll { return w.poll(n.shardHistory) },
		AskQuestion: func(context.Context) error {
			w.ask()
			return nil
		},
		ReadHead: recorder{w.bucket, n}.ReadHeadRecord,
		Shipper:  n.newShipper(), AnswerSpacing: 40 * time.Millisecond, Overlap: simOverlap, HeadVersion: n.headVersion,
		WaitsForStore: func() bool { return !w.replicated }, Await: n.awaitClosed,
		// Most claims leave out nothing, so that chance does not hide a claim that is not exclusive.
		RandomBelow: func(bound uint64) uint64 { return oneOf(w, 0, 0, 0, w.rand.Uint64N(bound)) },
	})
	n.Owner = n.owner
	n.StoreIsDistant = func() bool { return w.chance(0.9) }
	n.Announce = n.owner.EnsureRecord
	n.HostOf = func(_ context.Context, holder uint32) string { return fmt.Sprint("host", holder%3) }
	n.collector = &collector.Collector{
		Shard: id, Arbiter: n, Store: deleter{w.bucket, &n.replica, n.shardHistory, &n.beforeRecord}, Owner: n.owner, Clock: n, Peers: peers{n: n}, Sizes: w.mix.Sizes,
		Config: config.Collector{TokenWindow: w.mix.Window, MarkRest: time.Second, ReconcileRest: time.Second},
		Log:    slog.New(slog.DiscardHandler), Trouble: func() error { return nil },
	}
	n.Jobs = n.Shard.Jobs()
	if w.upgraded[id] {
		if err := n.MigrateBeforeServing(ctx); err != nil {
			return err
		}
	}
	if err := n.Start(ctx, w.mix.Shards); err != nil {
		return err
	}
	if w.chance(0.95) {
		if err := n.assumeOthersAreIdle(ctx); err != nil {
			return err
		}
	}
	w.logf("serves")
	n.serving = true
	tasks := slices.Concat(n.Tasks(w.mix.Sizes.Batch), n.collector.Tasks())
	if w.upgraded[id] {
		tasks = append(tasks, n.Migration(), n.FinishUpgrade(w.bucket, n.collector.Log))
	}
	if w.ownershipChecker != nil { // In other schedules these tasks would never find any work.
		tasks = append(tasks, n.DoubtTasks(w.mix.Sizes.Batch)...)
	}
	if w.ownershipChecker != nil && w.ownershipChecker.salvaged {
		tasks = append(tasks, n.Dropping(w.mix.Sizes.Batch, n.collector.Log))
	}
	tasks = append(tasks, n.sandboxTasks()...)
	for _, c := range n.owner.Tasks() { // grants wait for these
		w.spawn(n.name, 0, func() { n.repeat(c) })
	}
	for _, c := range tasks {
		w.spawn(n.name, w.upTo(w.pace), func() { n.repeat(c) })
	}
	return nil
}

// assumeOthersAreIdle tells a new leader that every shard is idle, until it hears otherwise. That
// is allowed, because loads only guide forwarding and may be wrong. Most schedules end before
// shards first exchange their loads, so without this they would have no links.
func (n *node) assumeOthersAreIdle(ctx context.Context) error {
	const neverStale = -1 << 40
	return n.Do(ctx, arbiter.Background, func(tx *catalog.Tx) {
		for id := range ids.Shard(maxShards) {
			policy.HearLoad(&tx.Tx, schema.ShardLoad{Shard: id, Age: neverStale})
		}
	})
}

// stop ends a node. If it was the leader, another node takes over.
func (n *node) stop(why error) {
	if n.stopped {
		return
	}
	n.w.logf("%s stops: %v", n.name, why)
	n.stopped = true
	if n.order != nil {
		n.order.Abandon(arbiter.ErrEnded)
	}
	if n == n.shardHistory.leader() && !n.shardHistory.off {
		n.w.elect(n.shardHistory, n.w.stall()+n.shardHistory.backoff(n.w))
	}
}

// backoff slows the elections of a shard that keeps failing to start, so that it does not use up
// the schedule's steps.
func (c *shardHistory) backoff(w *world) time.Duration {
	const tries = 8
	if len(c.nodes) < tries || slices.ContainsFunc(c.nodes[len(c.nodes)-tries:], func(n *node) bool { return n.serving }) {
		return 0
	}
	return w.pace / 2
}

func (n *node) Wall() time.Time { return startTime.Add(n.w.now + n.shardHistory.skew) }

func (n *node) Monotonic() time.Duration { return n.w.now }

func (n *node) Committed() catalog.Committed { return n.order.Committed() }

// Do runs a decision. As the interface allows, it may return an error before the decision has even
// run.
func (n *node) Do(_ context.Context, _ arbiter.Priority, decide func(*catalog.Tx)) error {
	w := n.w
	if w.chance(w.faults.Impatient / 4) {
		return arbiter.ErrOverloaded
	}
	return await(&w.scheduler, func(done func(error)) {
		w.after(w.delay(), func() { n.decide(decide, done) })
		if w.chance(w.faults.Impatient / 2) {
			w.after(w.hop(), func() { done(context.DeadlineExceeded) })
		}
	})
}

// missesOnlyWhatTheWinnerDeleted reports whether this history has lost the record, and another history
// has sent a DELETE for each layer that it has marked as missing. Those objects are really gone, and
// this history cannot know why until it reads the record.
func (n *node) missesOnlyWhatTheWinnerDeleted() bool {
	w := n.w
	c := n.shardHistory
	if w.ownershipChecker == nil || !w.ownershipChecker.lacksRecord(c) {
		return false
	}
	for _, id := range recovery.MissingLayers(c.ledger.view(c.id), ids.Layer{}, maxSteps) {
		l := w.oracle.byID[id]
		if l == nil || !slices.ContainsFunc(l.deletedBy, func(other *shardHistory) bool { return other != c }) {
			return false
		}
	}
	return true
}

// decide runs a decision, tells the oracle about any alarm that it leaves, and schedules the commit
// of its group.
func (n *node) decide(decide func(*catalog.Tx), done func(error)) {
	var paused string
	var onlyLosses bool // missing layers are the only cause of the pause
	n.w.oracle.deciding(n)
	n.order.Decide(func(tx *catalog.Tx) {
		decide(tx)
		paused = tx.State.Pauses.Alarm
		if tx.State.Losses.Alarms > 0 {
			paused = tx.State.WhyPaused()
		}
		onlyLosses = tx.State.Pauses.Alarm == ""
	}, func(err error) {
		if err == nil && paused != "" && !(onlyLosses && n.missesOnlyWhatTheWinnerDeleted()) {
			n.w.oracle.alarm(n.shardHistory.id, paused)
		}
		done(err)
	})
	if !n.cutDue {
		n.cutDue = true
		n.w.after(n.w.hop(), func() {
			n.cutDue = false
			n.cut()
		})
	}
}

// cut closes the open group of decisions and starts its commit, unless too many are in flight.
func (n *node) cut() {
	if decisions, _ := n.order.Open(); decisions == 0 || len(n.inFlight) == n.w.mix.InFlight {
		return
	}
	n.inFlight = append(n.inFlight, n.order.Cut())
	if len(n.inFlight) > 1 {
		n.w.reach(groupsInFlight)
		return
	}
	n.w.spawn(n.name, 0, n.complete)
}

// complete waits for the groups in flight, and answers their callers. A deposed node keeps running
// after a failed commit, as one would that froze before it could notice.
func (n *node) complete() {
	n.w.current.host = n.shardHistory
	for len(n.inFlight) > 0 {
		n.order.Complete(n.inFlight[0], n.inFlight[0].Wait())
		n.inFlight = n.inFlight[1:]
	}
	if err := n.order.Err(); err != nil && n == n.shardHistory.leader() {
		n.stop(err)
	}
	n.cut()
}

// repeat does for one background task what task.Run does in the product. It lengthens the longer
// intervals. Otherwise nearly every step of a schedule would be a poll that finds nothing.
func (n *node) repeat(c task.Task) {
	w := n.w
	w.current.turn = &n.turn
	w.current.host = n.shardHistory
	for w.sleep(0); !n.stopped; {
		for n.shardHistory.idle {
			w.sleep(maxSlow)
		}
		interval, err := c.Step(context.Background())
		if errors.Is(err, shipper.ErrSuperseded) {
			n.watchHead()
		}
		if !n.keepsItsInterval(c, err) && (interval >= 50*time.Millisecond || err != nil) {
			interval += w.pace/2 + w.upTo(w.pace)
			if err == nil && n.mostlyIdle(c) {
				interval *= 4
			}
		}
		await(&w.scheduler, func(wake func(bool)) {
			w.after(interval+w.upTo(time.Millisecond), func() { wake(false) })
			if c.Notifier != nil && err == nil && interval > 0 {
				s := &sleeper{c.Notifier, wake}
				n.pausing = append(n.pausing, s)
				w.after(interval, func() { s.notifier = nil })
			}
			n.wakeSleepers()
		})
	}
}

// awaitClosed suspends an answer until a channel is closed, or its caller gives up.
func (n *node) awaitClosed(_ context.Context, closed <-chan struct{}) error {
	w := n.w
	return await(&w.scheduler, func(done func(error)) {
		s := &sleeper{closed, func(bool) { done(nil) }}
		w.after(2*maxSlow, func() {
			s.notifier = nil
			done(context.DeadlineExceeded)
		})
		n.pausing = slices.DeleteFunc(append(n.pausing, s), (*sleeper).over)
	})
}

// mostlyIdle reports whether a task can wait even longer, because it seldom has work or is woken
// when it has some.
func (n *node) mostlyIdle(c task.Task) bool {
	switch c.Name {
	case "claim IDs", "announce":
		return true
	case "write the ownership record", "look again for missing layers":
		return n.w.ownershipChecker == nil
	}
	return false
}

// keepsItsInterval reports whether a task's next interval must keep its real length.
func (n *node) keepsItsInterval(c task.Task, err error) bool {
	if c.Name == "write the ownership record" {
		answersWait := n.shardHistory.state().Mode.Starting() && err == nil
		return n.w.punctual || answersWait
	}
	return err == nil && n.w.freshLoads && c.Name == "compare loads"
}

func (n *node) wakeSleepers() { n.pausing = slices.DeleteFunc(n.pausing, (*sleeper).over) }

// over wakes the sleeper if its notifier has fired, and reports whether it has stopped sleeping.
func (s *sleeper) over() bool {
	select {
	case <-s.notifier:
		s.wake(true)
		return true
	default:
		return s.notifier == nil
	}
}
