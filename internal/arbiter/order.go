// Package arbiter puts a shard's decisions in one order, and commits them in groups (I1, I2). A
// decision is one run of a rule of package catalog. New decisions join the open group. To cut that
// group is to start its commit and open the next one.
//
// [Order] has the logic and starts no goroutine, so that the simulation can run it step by step.
// [Loop] runs an Order for concurrent callers.
package arbiter

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/tables"
	"github.com/tidemark/tidemark/internal/ids"
)

// Settings are what an arbiter needs besides its rows.
type Settings struct {
	Shard        ids.Shard
	Clock        clock.Clock
	StoreTime    func() time.Time       // as in schema.Env; it may be nil
	StoreLag     func() time.Duration   // likewise
	Crowding     func() engine.Crowding // likewise
	TokenWindow  time.Duration
	FullMarkOnly bool
	// ShardsInUse is for schema.Env. It may be nil.
	ShardsInUse *atomic.Int32
	// Leases is for schema.Env too.
	Leases schema.Leases
	// Rest is stirred by each decision that changes anything, except housekeeping. It may be nil.
	Rest *task.Rest
	// CatchUp is housekeeping that comes before the decisions of a shard that has slept. It may be nil.
	CatchUp func(*catalog.Tx)
}

// An Order is the arbiter of one shard, for one epoch. It is not safe for concurrent use. Once a
// commit has failed, the Order refuses all further decisions. That commit may still take effect, so
// only a new epoch can find out what the rows are (I1).
type Order struct {
	settings Settings
	shard    engine.Shard
	epoch    uint64
	began    time.Duration

	hot          engine.HotReader
	rows         *tables.Overlay
	state, saved schema.State // as it is now, and as it was at the last cut
	tx           catalog.Tx   // reused, which saves each decision an allocation
	open         *Group
	failed       error
	backlog      backlog
	hasServed    bool
	uncommitted  int // how many serials the groups that are not known to be committed have taken
}

// A Group has the decisions that are committed together.
type Group struct {
	seq     uint64
	serials int
	answers []func(error)
	wait    func() error
	cut     time.Time // only a Loop sets it
}

// Begin takes a new epoch, after which the engine refuses the commits of every earlier arbiter.
// Only then does it read the shard's state.
func Begin(ctx context.Context, shard engine.Shard, settings Settings) (*Order, error) {
	epoch, err := shard.Begin(ctx)
	if err != nil {
		return nil, fmt.Errorf("taking an epoch: %w", err)
	}
	state, err := schema.Load(shard)
	if err != nil {
		return nil, err
	}
	hot := hotRows(shard)
	o := &Order{
		settings: settings, shard: shard, epoch: epoch, began: settings.Clock.Monotonic(),
		hot: hot, rows: tables.NewOverlay(hot), state: state, open: &Group{},
	}
	return o, nil
}

// Decide runs a decision after all earlier ones. It calls answer with nil only when the decision's
// group has been committed. That is so even if the decision wrote nothing, because the commit
// proves that what it read was current (I2).
func (o *Order) Decide(decide func(*catalog.Tx), answer func(error)) {
	o.catchUp()
	o.decide(decide, answer)
}

func (o *Order) decide(decide func(*catalog.Tx), answer func(error)) {
	if o.failed != nil {
		answer(o.failed)
		return
	}
	before := o.state
	uptime := o.uptime()
	tx := &o.tx
	tx.Reset(o.rows, &o.state, schema.Env{
		Shard:        o.settings.Shard,
		Now:          o.settings.Clock.Wall().UnixMilli(),
		Uptime:       uptime.Milliseconds(),
		StoreTime:    o.storeTime(),
		StoreLag:     o.storeLag(),
		Backlog:      o.backlog.mean,
		Window:       o.settings.TokenWindow.Milliseconds(),
		FullMarkOnly: o.settings.FullMarkOnly,
		Crowding:     o.crowding(),
		ShardsInUse:  o.shardsInUse(),
		Leases:       o.settings.Leases,
	})
	decide(tx)
	if o.uncommitted+tx.Issued() > schema.MostUncommitted { // The next epoch skips only that many (G21).
		tx.Abort(ErrOverloaded)
	}
	failure := tx.Err()
	if miss := o.hot.Missed(); miss != nil { // Any other failure may be due to the rows that it has missed.
		failure = miss
	}
	if failure != nil {
		o.rows.RollBack()
		o.state = before
		answer(failure)
		return
	}
	tx.NoteWrites(&before)
	if tx.HasChanged() {
		o.settings.Rest.Stir()
	}
	o.uncommitted += tx.Issued()
	o.open.serials += tx.Issued()
	o.rows.Keep()
	if !o.hasServed && o.settings.Leases != nil && o.state.Serving() == nil {
		o.hasServed = true
		o.settings.Leases.Begin()
	}
	o.open.answers = append(o.open.answers, answer)
	o.backlog.add(1, uptime)
}

func (o *Order) storeTime() int64 {
	if o.settings.StoreTime == nil {
		return 0
	}
	return o.settings.StoreTime().UnixMilli()
}

func (o *Order) crowding() (crowding engine.Crowding) {
	if o.settings.Crowding != nil {
		crowding = o.settings.Crowding()
	}
	return crowding
}

func (o *Order) shardsInUse() int {
	if o.settings.ShardsInUse == nil {
		return 0
	}
	return int(o.settings.ShardsInUse.Load())
}

func (o *Order) storeLag() int64 {
	if o.settings.StoreLag == nil {
		return 0
	}
	return o.settings.StoreLag().Milliseconds()
}

func (o *Order) uptime() time.Duration { return o.settings.Clock.Monotonic() - o.began }

// Open returns how many decisions and writes are waiting for Cut.
func (o *Order) Open() (decisions, writes int) { return len(o.open.answers), o.rows.Writes() }

// These spare most batches from growing.
const usualStateBytes, usualWriteBytes = 512, 96

// Cut starts to commit the open group. Later decisions go into the next one.
func (o *Order) Cut() *Group {
	g := o.open
	batch := engine.BatchOf(make([]byte, 0, usualStateBytes+usualWriteBytes*o.rows.Writes()))
	o.rows.Cut(batch)
	if o.state != o.saved {
		o.state.Save(batch)
		o.saved = o.state
	}
	g.wait = o.shard.Commit(engine.Guard{Epoch: o.epoch, Seq: g.seq}, batch)
	o.open = &Group{seq: g.seq + 1}
	return g
}

// Wait waits for the group's commit. It may be called from any goroutine, once.
func (g *Group) Wait() error { return g.wait() }

// Complete answers a group's decisions, given what Wait returned. Groups must be completed in the
// order in which they were cut.
func (o *Order) Complete(g *Group, err error) {
	if err != nil {
		o.Abandon(fmt.Errorf("%w after a commit failed: %v", ErrEnded, err))
	}
	if o.failed == nil {
		o.rows.Forget()
		o.uncommitted -= g.serials
		o.backlog.add(-len(g.answers), o.uptime())
	}
	g.answer(o.failed)
}

// Abandon ends the epoch, and fails the decisions that were never cut.
func (o *Order) Abandon(err error) {
	if o.failed == nil {
		o.failed = err
		o.open.answer(err)
	}
}

// Epoch returns the epoch in the guards of its commits. It may be called from any goroutine.
func (o *Order) Epoch() uint64 { return o.epoch }

// Err returns why the epoch has ended, or nil.
func (o *Order) Err() error { return o.failed }

func (g *Group) answer(err error) {
	for _, answer := range g.answers {
		answer(err)
	}
	g.answers = nil
}

// Committed returns a view of the committed rows. Reading it takes no turn in the order, so what it
// shows may be out of date. It may be called from any goroutine.
func (o *Order) Committed() catalog.Committed { return catalog.NewCommitted(o.settings.Shard, o.shard) }
