package task

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyIdleTasksRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rest Rest
		var idle, busy, failing atomic.Int64
		notifier := NewNotifier()
		go rest.Run(t.Context(), slog.New(slog.DiscardHandler), []Task{
			{Notifier: notifier, Step: func(ctx context.Context) (time.Duration, error) { idle.Add(1); return Idle(ctx, time.Second), nil }},
			{Step: func(context.Context) (time.Duration, error) { busy.Add(1); return time.Second, nil }},
			{Step: func(ctx context.Context) (time.Duration, error) {
				failing.Add(1)
				return Idle(ctx, time.Second), errors.ErrUnsupported
			}},
		})
		time.Sleep(time.Millisecond)
		for _, step := range []struct {
			name  string
			event func()
			want  int64
		}{
			{"a rest", func() { rest.Begin(rest.Stirs()) }, 1},
			{"nothing", func() {}, 0},
			{"the next rest", func() { rest.Begin(rest.Stirs()) }, 1},
			{"a notification", notifier.Notify, 1},
			{"a stir", rest.Stir, 11},
			{"a rest that a stir has overtaken", func() { rest.Begin(rest.Stirs() - 1) }, 10},
		} {
			idle.Store(0)
			step.event()
			time.Sleep(10*time.Second + time.Millisecond)
			if idle.Load() != step.want || min(busy.Swap(0), failing.Swap(0)) < 10 {
				t.Errorf("after %s the idle task took %d steps, want %d; or another task rested", step.name, idle.Load(), step.want)
			}
		}
	})
}
