package worker

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/bench/forest"
	"github.com/tidemark/tidemark/lab/bench/score"
)

const (
	// watchedPerSecond is about how many objects all workers together begin to
	// watch each second, whatever the rate.
	watchedPerSecond = 50
	// An object is looked at after firstLook, and then whenever it has waited a
	// quarter longer, up to longestLook apart. So a time is too long by that much at most.
	firstLook   = 250 * time.Millisecond
	longestLook = 2 * time.Second
)

// An object is one whose deletion is watched at the store.
type object struct {
	key    string
	layer  forest.Layer
	weight int64 // how many it stands for
}

// sample returns an object to watch, or nil for most of them. The share says how many publishes become such garbage.
func (w *worker) sample(key string, layer forest.Layer, share float64) *object {
	publishes := w.pace.Load().Rate * (1 - w.Workload.PinShare)
	weight := max(1, math.Round(publishes*share/watchedPerSecond))
	if !w.Workload.Collector || !chance(1/weight) {
		return nil
	}
	return &object{key, layer, int64(weight)}
}

func (w *worker) look(o *object) error {
	ctx, cancel := context.WithTimeout(w.ctx, Timeout)
	defer cancel()
	return w.buckets[o.layer.ID.Bucket(len(w.buckets))].Verify(ctx, o.key, o.layer.Size, o.layer.Sum)
}

// expectPresent checks that an object exists while it is still published. Without this, looking for
// the wrong key would be mistaken for instant reclamation.
func (w *worker) expectPresent(o *object) {
	if err := w.look(o); errors.Is(err, s3.ErrMissing) || errors.Is(err, s3.ErrMismatch) {
		w.violation("published object "+o.key, err)
	}
}

// watch follows objects that have lost their last reference until they are gone.
func (w *worker) watch(garbage []*object, dropped time.Time) {
	for _, o := range garbage {
		w.mu.Lock()
		if !w.ending {
			w.log.add(dropped, score.Dropped, o.weight)
			w.watching.Go(func() { w.follow(o, dropped) })
		}
		w.mu.Unlock()
	}
}

func (w *worker) follow(o *object, dropped time.Time) {
	for {
		select {
		case <-w.ctx.Done():
			return
		case <-time.After(min(max(firstLook, time.Since(dropped)/4), longestLook)):
		}
		gone := errors.Is(w.look(o), s3.ErrMissing)
		waited := time.Since(dropped)
		w.mu.Lock()
		giveUp := w.ending && waited > w.Workload.GiveUpAfter
		w.mu.Unlock()
		switch {
		case gone:
			w.log.add(time.Now(), score.Gone, o.weight)
		case giveUp:
			w.log.count(dropped, score.NeverGone)
			waited = max(waited, score.ReclaimLimit)
		default:
			continue
		}
		w.log.time(dropped, score.Reclaim, waited)
		return
	}
}
