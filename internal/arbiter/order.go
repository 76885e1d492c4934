// Package arbiter puts a shard's decisions in one order, and commits them in
// groups. Order is the logic, with no goroutine in it, so that a simulation
// can step it. Loop runs an Order for concurrent callers.
package arbiter

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// Settings are what an arbiter needs besides its rows.
type Settings struct {
	Shard        ids.Shard
	Clock        clock.Clock
	TokenWindow  time.Duration
	FullMarkOnly bool
	CachedRows   int // of each table; at least one, which suits tests
}

// An Order is one epoch of a shard's arbiter. It is not safe for concurrent
// use. Once a commit has failed it is finished: the commit may yet land, so
// only a new epoch can say what the rows are (I1).
type Order struct {
	settings Settings
	shard    *cache
	warm     warmRows // kept here to spare each grant an allocation
	epoch    uint64
	began    time.Duration

	rows         overlay
	state, saved schema.State
	open         *Group
	failed       error
	backlog      backlog
}

// A Group is the decisions that one commit carries.
type Group struct {
	seq     uint64
	keys    []string
	answers []func(error)
	wait    func() error
}

// Begin takes a new epoch, which shuts out every earlier arbiter, and only
// then reads the shard's state.
func Begin(ctx context.Context, shard engine.Shard, settings Settings) (*Order, error) {
	epoch, err := shard.Begin(ctx)
	if err != nil {
		return nil, fmt.Errorf("taking an epoch: %w", err)
	}
	state, err := schema.Load(shard)
	if err != nil {
		return nil, err
	}
	cached := newCache(shard, settings.CachedRows)
	return &Order{
		settings: settings, shard: cached, epoch: epoch, began: settings.Clock.Monotonic(),
		rows: overlay{committed: cached}, state: state, open: &Group{},
	}, nil
}

// Decide runs a decision after all earlier ones. It calls answer with nil only
// when the decision's group is committed, even if it wrote nothing: that
// commit is the proof that what it read was current (I2).
func (o *Order) Decide(decide func(*catalog.Tx), answer func(error)) {
	if o.failed != nil {
		answer(o.failed)
		return
	}
	before, uptime := o.state, o.uptime()
	tx := catalog.NewTx(&o.rows, &o.state, schema.Env{
		Shard:        o.settings.Shard,
		Now:          o.settings.Clock.Wall().UnixMilli(),
		Uptime:       uptime.Milliseconds(),
		Backlog:      o.backlog.mean,
		Window:       o.settings.TokenWindow.Milliseconds(),
		FullMarkOnly: o.settings.FullMarkOnly,
	})
	decide(tx)
	if tx.Err() != nil {
		o.rows.rollBack()
		o.state = before
		answer(tx.Err())
		return
	}
	o.open.keys = o.rows.keep(o.open.keys)
	o.open.answers = append(o.open.answers, answer)
	o.backlog.add(1, uptime)
}

// DecideUnlessCold is Decide, but a decision that might have to wait for the disk is
// undone, and answered with a *ColdRow.
func (o *Order) DecideUnlessCold(fetched Fetched, decide func(*catalog.Tx), answer func(error)) {
	o.warm = warmRows{o.shard, fetched}
	o.rows.committed = &o.warm
	o.Decide(decide, answer)
	o.rows.committed = o.shard
}

func (o *Order) uptime() time.Duration { return o.settings.Clock.Monotonic() - o.began }

// Open returns how many decisions and writes are waiting for Cut.
func (o *Order) Open() (decisions, writes int) { return len(o.open.answers), len(o.open.keys) }

// Cut starts to commit the decisions so far. Later ones go in the next group.
func (o *Order) Cut() *Group {
	g := o.open
	var batch engine.Batch
	o.rows.cut(g.keys, &batch)
	if o.state != o.saved {
		o.state.Save(&batch)
		o.saved = o.state
	}
	g.wait = o.shard.Commit(engine.Guard{Epoch: o.epoch, Seq: g.seq}, &batch)
	o.open = &Group{seq: g.seq + 1}
	return g
}

// Wait waits for the group's commit. It may be called from any goroutine, once.
func (g *Group) Wait() error { return g.wait() }

// Complete answers a group's decisions, given what Wait returned. Groups must
// be settled in the order of their cuts.
func (o *Order) Complete(g *Group, err error) { o.Finish(g, err)() }

// Finish is Complete, but leaves the answering to a function that any goroutine may call.
func (o *Order) Finish(g *Group, err error) (answer func()) {
	if err != nil {
		o.Abandon(fmt.Errorf("%w after a commit failed: %v", ErrEnded, err))
	}
	if o.failed == nil {
		o.rows.forget(g.keys, g.seq)
		o.backlog.add(-len(g.answers), o.uptime())
	}
	outcome := o.failed
	return func() { g.answer(outcome) }
}

// Abandon ends the epoch, and fails the decisions that were never cut.
func (o *Order) Abandon(err error) {
	if o.failed == nil {
		o.failed = err
		o.open.answer(err)
	}
}

// Err returns why the epoch has ended, or nil.
func (o *Order) Err() error { return o.failed }

func (g *Group) answer(err error) {
	for _, answer := range g.answers {
		answer(err)
	}
	g.answers = nil
}

// Committed returns a view that needs no turn in the order, and proves
// nothing to be current. It may be called from any goroutine.
func (o *Order) Committed() catalog.Committed { return catalog.NewCommitted(o.settings.Shard, o.shard) }
