package life

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

// loads has what one arrival of each load does. It records the outcome too.
var loads = map[string]func(r *run, ctx context.Context, due time.Time){
	"life": func(r *run, ctx context.Context, due time.Time) { _ = r.live(ctx, pick(r.templates), due) },
	"start": func(r *run, ctx context.Context, due time.Time) {
		_ = r.liveFrom(ctx, pick(r.templates), due, r.openNew)
	},
	"fork":       (*run).forkAndDelete,
	"checkpoint": (*run).checkpointAnOpenBox,
	"name":       (*run).setName,
	"hot":        func(r *run, ctx context.Context, due time.Time) { r.pin(ctx, "hot", r.templates[0], due) },
	"pin":        (*run).pinAsBystander,
}

// mostInFlight is how many arrivals of one load may be unfinished. Further ones are shed.
const mostInFlight = 30_000

// offer starts a load's arrivals at random times, whether or not earlier ones have ended.
func (r *run) offer(ctx context.Context, load string) {
	slots := make(chan struct{}, mostInFlight)
	for step := range r.Steps {
		rate := r.rate(load, step)
		if rate == 0 {
			continue
		}
		gap := func() float64 { return rand.ExpFloat64() / rate }
		for after := gap(); after < r.Step.Seconds(); after += gap() {
			due := r.record.start(step).Add(time.Duration(after * float64(time.Second)))
			if sleepUntil(ctx, due) != nil {
				return
			}
			select {
			case slots <- struct{}{}:
			default:
				r.record.note(load, due, errShed)
				continue
			}
			r.unfinished.Add(1)
			r.arrivals.Go(func() {
				loads[load](r, ctx, due)
				r.unfinished.Add(-1)
				<-slots
			})
		}
	}
}

// keptLives is how many lives there are for each that ends without a deletion, so that the audit can read it.
const keptLives = 50

// live forks a sandbox, and opens, checkpoints, closes and deletes it.
func (r *run) live(ctx context.Context, from source, due time.Time) error {
	return r.liveFrom(ctx, from, due, func(ctx context.Context, from source) (*box, error) {
		b, err := r.fork(ctx, from)
		if err != nil {
			return b, err
		}
		return b, r.open(ctx, b)
	})
}

// liveFrom is live, given the way to fork and open.
func (r *run) liveFrom(ctx context.Context, from source, due time.Time, start func(context.Context, source) (*box, error)) (err error) {
	defer func() {
		if err != nil {
			err = errUnfinished // The call that failed has been recorded.
		}
		r.record.note("life", due, err)
	}()
	b, err := start(ctx, from)
	defer r.abandon(b)
	if err != nil {
		return err
	}
	r.record.note("life.running", due, nil)
	if err := errors.Join(r.checkpoint(ctx, b), r.close(ctx, b)); err != nil {
		return err
	}
	if rand.N(keptLives) == 0 {
		r.kept.offer(b)
		return nil
	}
	return r.delete(ctx, b)
}

func (r *run) forkAndDelete(ctx context.Context, _ time.Time) {
	b, err := r.fork(ctx, pick(r.templates))
	if err == nil {
		_ = r.delete(ctx, b) // It has been recorded.
	}
}

func (r *run) checkpointAnOpenBox(ctx context.Context, due time.Time) {
	select {
	case b := <-r.idleBoxes:
		if r.checkpoint(ctx, b) != nil {
			r.abandon(b)
			return
		}
		r.idleBoxes <- b
	default:
		r.record.note("checkpoint", due, errShed)
	}
}

// nameCount is how many names the load "name" chooses from.
const nameCount = 50_000

// A name belongs to one call at a time, which therefore knows what it pointed to.
type name struct {
	isBusy   atomic.Bool // It stays set after a failure, since that call may still take effect.
	snapshot string
}

func (r *run) setName(ctx context.Context, due time.Time) {
	const tries = 100
	for range tries {
		i := rand.N(nameCount)
		if r.names[i].isBusy.CompareAndSwap(false, true) {
			r.move(ctx, nameText(i), &r.names[i])
			return
		}
	}
	r.record.note("name", due, errShed)
}

func nameText(i int) string { return fmt.Sprintf("%s/n%d:latest", tenant, i) }

func (r *run) move(ctx context.Context, text string, n *name) {
	to := pick(r.templates).id
	err := r.timed(ctx, "name", func(ctx context.Context) error {
		previous, err := pick(r.schedulers).SetName(ctx, text, to)
		if err == nil && previous != n.snapshot {
			return wrongAnswer("%s pointed to %q, and should have pointed to %q", text, previous, n.snapshot)
		}
		return err
	})
	if err == nil {
		n.snapshot = to
		n.isBusy.Store(false)
	}
}

func (r *run) pinAsBystander(ctx context.Context, due time.Time) {
	snapshot := pick(r.bystanders)
	what := "pin"
	if r.Loads["hot"] != nil {
		own, _ := ids.ShardOf(snapshot.id) // Both are IDs from the cluster.
		hot, _ := ids.ShardOf(r.templates[0].id)
		if own == hot {
			what = "pin.beside-hot"
		}
	}
	r.pin(ctx, what, snapshot, due)
}

// pin holds a snapshot for one or two seconds.
func (r *run) pin(ctx context.Context, what string, snapshot source, due time.Time) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	h, err := r.granted(pick(r.hosts), client.Grant{Snapshot: snapshot.id})
	var hold *client.Hold
	if err == nil {
		hold, err = h.Pin(ctx, snapshot.id)
	}
	if err != nil {
		r.record.note(what, due, err)
		return
	}
	r.record.note(what, due, checkChain(snapshot.id, hold.Chain(), snapshot.chain))
	r.release(func(ctx context.Context) error {
		time.Sleep(time.Second + rand.N(time.Second))
		return hold.Release(ctx)
	})
}
