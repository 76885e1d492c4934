package hosts

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
)

// Commands looks after the holders of the command line, which send no heartbeats. It reports those whose command
// has fallen silent and left holds. It retires those whose last command has ended.
type Commands struct {
	retire   Retirer
	arbiter  arbiter.Arbiter
	peers    api.PeerServiceClient
	clock    clock.Clock
	interval time.Duration
	began    time.Duration

	mu      sync.Mutex
	touched map[uint32]time.Duration // when each holder was last heard, or its holds were last looked for
	silent  map[uint32]string        // describes the holders to report
}

// A Retirer is shard.Fences.RetireHolder.
type Retirer func(ctx context.Context, holder ids.Holder, seemsEmpty bool) error

// NewCommands returns the Commands of one epoch of shard 0.
func NewCommands(a arbiter.Arbiter, peers api.PeerServiceClient, retire Retirer, c clock.Clock, hosts config.Hosts) *Commands {
	return &Commands{
		arbiter: a, peers: peers, retire: retire, clock: c, interval: hosts.SuspectAfter / missedBeats, began: c.Monotonic(),
		touched: map[uint32]time.Duration{}, silent: map[uint32]string{},
	}
}

// Hear records what a command says of itself, and returns when it should say so again.
func (c *Commands) Hear(ctx context.Context, holder uint32, state api.CommandState) (time.Duration, error) {
	c.note(holder, "")
	return c.interval, c.arbiter.Do(ctx, arbiter.Grant, func(tx *catalog.Tx) { registry.NoteCommand(tx, holder, state) })
}

// note puts off the next look at a holder. It is reported meanwhile if it has a description.
func (c *Commands) note(holder uint32, description string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.touched[holder] = c.clock.Monotonic()
	delete(c.silent, holder)
	if description != "" {
		c.silent[holder] = description
	}
}

// due returns those of the holders with rows that it is time to look at.
func (c *Commands) due(holders []uint32) []uint32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.clock.Monotonic() - missedBeats*c.interval
	if before < c.began {
		return nil
	}
	maps.DeleteFunc(c.silent, func(holder uint32, _ string) bool { return !slices.Contains(holders, holder) })
	maps.DeleteFunc(c.touched, func(_ uint32, at time.Duration) bool { return at < before })
	return slices.DeleteFunc(holders, func(holder uint32) bool { return c.touched[holder] != 0 })
}

// Task returns the work of looking for those holders' holds.
func (c *Commands) Task() task.Task {
	return task.Task{Name: "look after commands' holders", Step: func(ctx context.Context) (time.Duration, error) {
		view := c.arbiter.Committed()
		for _, holder := range c.due(view.HoldersIn(schema.TableCommand, 0, math.MaxInt)) {
			if err := c.look(ctx, holder); err != nil {
				return 0, err
			}
		}
		return c.interval, view.Err()
	}}
}

func (c *Commands) look(ctx context.Context, number uint32) error {
	view := c.arbiter.Committed()
	state := view.State()
	var row schema.Command
	if !view.Get(schema.CommandKey(number), &row) {
		return view.Err()
	}
	holder := view.SignedHolder([]byte(state.Secret), number)
	if row.Last && !holder.Fenced {
		return c.lookAtEnded(ctx, holder.ID, state)
	}
	if state.MayLackHolds() {
		return view.Err()
	}
	holds, err := c.anyHolds(ctx, holder.ID, state.Shards)
	switch {
	case err != nil:
		return err
	case holder.Fenced:
	case len(holds.GetHolds()) > 0:
		c.note(number, fmt.Sprintf("%q (holder %v)", holder.Host, holder.ID))
		return nil
	case holds != nil:
		c.note(number, "")
		return nil
	}
	c.note(number, "")
	return c.arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) {
		registry.NoteCommand(tx, number, api.CommandState_COMMAND_STATE_ENDED)
	})
}

// lookAtEnded calls the Retirer whatever the listing says, because an earlier leader may have left the holder closed.
func (c *Commands) lookAtEnded(ctx context.Context, holder ids.Holder, state schema.State) error {
	holds, unlisted := c.anyHolds(ctx, holder, state.Shards)
	seemsEmpty := unlisted == nil && holds == nil && !state.MayLackHolds()
	err := c.retire(ctx, holder, seemsEmpty)
	c.note(holder.Number, "")
	return cmp.Or(unlisted, err)
}

// anyHolds returns the first shard's listing that has a hold or is in doubt, or else nil.
func (c *Commands) anyHolds(ctx context.Context, holder ids.Holder, shards int) (*api.ListHoldsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for i := range shards {
		page, err := c.peers.ListShardHolds(ctx, &api.ListShardHoldsRequest{
			Shard: uint32((int(holder.Home) + i) % shards), Request: &api.ListHoldsRequest{Holder: holder.String(), PageSize: 1},
		})
		if err != nil || len(page.Holds)+len(page.ShardsInDoubt) > 0 {
			return page, err
		}
	}
	return nil, nil
}

// Problems reports the holders whose commands have fallen silent.
func (c *Commands) Problems() []*api.Problem {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.silent) == 0 {
		return nil
	}
	return []*api.Problem{{
		Kind:   "command_silent",
		What:   "a command has fallen silent, and may have left holds, on " + nameSome(slices.Collect(maps.Values(c.silent))),
		Advice: "Run `tidemark leftovers` there. If its state directory is gone, see `tidemark holds --holder ID`, and release those that no VM uses.",
	}}
}
