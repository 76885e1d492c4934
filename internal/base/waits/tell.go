package waits

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

const (
	lookEvery = time.Second
	// A wait is told again after repeatAfter, or as soon as it has a first cause.
	repeatAfter = 30 * time.Second
)

// Tell passes the waits that list returns on to tell, now and then, until stop is called.
func Tell(list func(context.Context) []Lasting, tell func(Lasting)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var telling sync.WaitGroup
	telling.Go(func() {
		type subject struct {
			what     string
			hasCause bool
		}
		told := map[subject]time.Time{}
		for pause := Patience; clock.Sleep(ctx, pause); pause = lookEvery {
			for _, l := range list(ctx) {
				if s := (subject{l.For, l.Cause != ""}); time.Since(told[s]) >= repeatAfter {
					told[s] = time.Now()
					tell(l)
				}
			}
		}
	})
	return func() {
		cancel()
		telling.Wait()
	}
}

// TellOwn is Tell for the waits of this process.
func TellOwn(tell func(Lasting)) (stop func()) {
	return Tell(func(context.Context) []Lasting { return List() }, tell)
}
