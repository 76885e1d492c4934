package shipper

import (
	"slices"
	"testing"
	"time"
)

// stayIdle lets time pass with no calls. Each task runs only when its interval has ended or it is notified, as in a node.
func (l *leader) stayIdle(d time.Duration, afterHead func()) {
	wanted := false
	tasks := l.Tasks(func() { wanted = true })
	due := make([]time.Time, len(tasks))
	for end := l.w.now.Add(d); l.w.now.Before(end); l.w.now = slices.MinFunc(due, time.Time.Compare) {
		for i, task := range tasks {
			if !due[i].After(l.w.now) {
				interval, err := task.Step(l.w.Context())
				l.w.check(err)
				due[i] = l.w.now.Add(interval)
			}
		}
		if wanted {
			wanted = false
			l.commit(1) // the head's record
			l.w.check(l.ship())
			afterHead()
		}
		for i, task := range tasks {
			select {
			case <-task.Notifier:
				due[i] = l.w.now
			default:
			}
		}
	}
}

func TestAnIdleShardForgetsItsOldEntries(t *testing.T) {
	for _, baseEvery := range []time.Duration{4 * time.Second, day} {
		w := newWorld(t)
		w.sizes = DefaultSizes
		l := w.elect()
		l.BaseEvery, l.Keep = baseEvery, 7*baseEvery
		l.run(2, 4)
		last := w.head().End.Index
		var mayHaveThem []string // the objects, once those entries have left the head
		afterHead := func() {
			w.wantWhole()
			w.wantEveryBase()
			if mayHaveThem == nil && w.head().TailStart().Index >= last {
				mayHaveThem = []string{w.head().Segment.Name, w.head().Bases[0].Name}
			}
		}
		first := w.head().Bases[0]
		l.stayIdle(l.Keep, afterHead)
		if w.head().Bases[0].Name != first.Name {
			t.Errorf("with a base every %v, the log does not reach back for Keep", baseEvery)
		}
		l.stayIdle(5*baseEvery, afterHead)
		if mayHaveThem == nil {
			t.Errorf("with a base every %v, the head still has the old entries", baseEvery)
		}
		for _, name := range mayHaveThem {
			if slices.Contains(w.Names(), name) {
				t.Errorf("with a base every %v, %s still has the old entries", baseEvery, name)
			}
		}
	}
}
