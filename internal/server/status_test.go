package server

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/task"
)

func TestAJobThatKeepsFailingIsAProblemUntilItIsMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mended atomic.Bool
		failing := func(name string, every int) task.Task {
			steps := 0
			return task.Task{Name: name, Step: func(context.Context) (time.Duration, error) {
				if steps++; steps%every == 0 && !mended.Load() {
					return 0, errors.New("a bad item")
				}
				return time.Second, nil
			}}
		}
		l := &Local{}
		tasks := []task.Task{failing("always", 1), failing("once in each pass", 10), failing("seldom", 120)}
		go task.Run(t.Context(), slog.New(slog.DiscardHandler), l.Stalls.Watch(tasks))
		wantAfter := func(wait time.Duration, jobs int) {
			t.Helper()
			time.Sleep(wait)
			var text string
			for _, p := range l.stallProblems() {
				text += p.What
			}
			if strings.Count(text, "a bad item") != jobs || strings.Contains(text, "seldom") {
				t.Errorf("want %d stalled jobs, and status says %q", jobs, text)
			}
		}
		wantAfter(9*time.Minute, 0)
		wantAfter(6*time.Minute, 2)
		mended.Store(true)
		wantAfter(2*time.Minute, 0)
	})
}
