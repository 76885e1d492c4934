package waits

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestWhatIsTold(t *testing.T) {
	refused := errors.New("refused")
	for name, c := range map[string]struct {
		eachSecond func(w *Wait, second int)
		want       []string
	}{
		"slow progress": {func(w *Wait, _ int) { w.Advance() }, nil},
		"silence":       {func(*Wait, int) {}, []string{"waiting for it (5s so far)", "waiting for it (35s so far)"}},
		"tries that send and fail": {func(w *Wait, _ int) {
			w.Advance()
			w.Failed(refused)
		}, []string{"waiting for it (5s so far): refused", "waiting for it (35s so far): refused"}},
		"silence, one failure, and progress": {func(w *Wait, second int) {
			if second == 10 {
				w.Failed(refused)
			} else if second > 10 {
				w.Advance()
			}
		}, []string{"waiting for it (5s so far)", "waiting for it (11s so far): refused"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var told []string
			stop := TellOwn(func(l Lasting) { told = append(told, l.String()) })
			unfailing := For("a long call")
			w := Begin("it")
			for second := range 40 {
				synctest.Wait()
				c.eachSecond(w, second)
				time.Sleep(time.Second)
			}
			w.End()
			unfailing.End()
			time.Sleep(time.Minute)
			stop()
			if !slices.Equal(told, c.want) {
				t.Errorf("%s: got %q, want %q", name, told, c.want)
			}
		})
	}
}
