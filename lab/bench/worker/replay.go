package worker

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/lab/bench/score"
)

// A replay sends a request again. It returns how the answer differs from the
// first one, or the error of the call.
type replay func(context.Context) (wrong, err error)

// sometimes has one request in a hundred sent again, late.
func (w *worker) sometimes(what string, again replay) { w.sometimesSince(time.Now(), what, again) }

// sometimesSince is sometimes for a request that may have been retried for long, so that its token is much older than its answer.
func (w *worker) sometimesSince(made time.Time, what string, again replay) {
	if !chance(replayShare) {
		return
	}
	w.after(w.Workload.ReplayAfter, func() {
		now := time.Now()
		ctx, cancel := context.WithTimeout(w.ctx, Timeout)
		defer cancel()
		w.log.count(now, score.Requests, score.Replays)
		wrong, err := again(ctx)
		reason := api.ReasonOf(err)
		switch {
		case reason.Retryable():
			w.miss(now, "replay of "+what, err)
		case reason == api.TokenExpired && w.Workload.TokenWindow < max(w.Workload.ReplayAfter+Timeout, time.Since(made))+Timeout:
		case err != nil:
			w.violation(fmt.Sprintf("replay of %s after %.0f s", what, time.Since(made).Seconds()), err)
		case wrong != nil:
			w.violation("replay of "+what, wrong)
		}
	})
}

func (w *worker) replayPin(p *pin) replay {
	return func(ctx context.Context) (wrong, err error) {
		before := p.release.load()
		answer, err := w.actingFor(p.host).Raw().Pin(ctx, p.hold.Request())
		wrong = checkHoldReplay(answer.GetHold(), p.hold.ID(), p.hold.Head(), before, p.release.load())
		switch {
		case wrong != nil:
		case !answer.Hold.Released:
			wrong = CheckChain(answer.Chain, p.hold.Head(), w.snapshots.chain(p.snapshot))
		case len(answer.Chain) > 0:
			wrong = fmt.Errorf("the released hold %s comes with a chain", p.hold.ID())
		}
		return wrong, err
	}
}

func (w *worker) replayAdd(host *host, d Draft, layers []forest.Layer, release *sharedProgress) replay {
	request := d.Request()
	id := d.ID()
	head := d.Head()
	return func(ctx context.Context) (wrong, err error) {
		before := release.load()
		answer, err := w.actingFor(host).Raw().AddLayers(ctx, request)
		wrong = checkHoldReplay(answer.GetHold(), id, head, before, release.load())
		if wrong == nil {
			wrong = checkLayers(answer.Layers, head, request.Parent, layers, anyState)
		}
		return wrong, err
	}
}

func (w *worker) replayPublish(host *host, request *api.PublishRequest, s *snapshot) replay {
	return func(ctx context.Context) (wrong, err error) {
		before := w.snapshots.deletion(s)
		answer, err := w.actingFor(host).Raw().Publish(ctx, request)
		got := answer.GetSnapshot()
		if got.GetId() != s.id || got.GetHead() != request.Head {
			return fmt.Errorf("it has the snapshot %s of %s instead of %s of %s", got.GetId(), got.GetHead(), s.id, request.Head), err
		}
		return checkFlag("deleted", got.Deleted, before, w.snapshots.deletion(s)), err
	}
}
