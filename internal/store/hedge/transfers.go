package hedge

import (
	"context"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/panics"
)

// Transfers hedges requests that move many bytes. The zero value is ready for use.
//
// A transfer is late when it has made no progress for unusually long, so a slow link causes no repeats. And only
// a few repeats run at once, so they cannot swamp a store that is slow for everybody.
type Transfers struct {
	bySize           [6]Hedger
	running, repeats atomic.Int64
}

// Follow sets Hedger.Latency for all sizes. Call it before the first transfer.
func (t *Transfers) Follow(latency func() time.Duration) {
	for i := range t.bySize {
		t.bySize[i].Latency = latency
	}
}

// For returns the Hedger for transfers of about a size. The classes end at 256 KiB, 1 MiB, 4 MiB and so on.
func (t *Transfers) For(size int64) *Hedger {
	class := (bits.Len64(uint64(max(size-1, 0))>>18) + 1) / 2
	return &t.bySize[min(class, len(t.bySize)-1)]
}

// takeRepeat reports whether another repeat may run, and counts it.
func (t *Transfers) takeRepeat() bool {
	if t.repeats.Add(1) > 2+t.running.Load()/8 {
		t.repeats.Add(-1)
		return false
	}
	return true
}

type repeatKey struct{}

// IsRepeat reports whether a context is that of a transfer's second or later try.
func IsRepeat(ctx context.Context) bool { return ctx.Value(repeatKey{}) == true }

// A Try is one request for a transfer.
type Try struct {
	mu       sync.Mutex
	progress time.Time     // when it last made some
	longest  time.Duration // the longest time without any
}

// Advance notes that some bytes have moved. A request that cannot tell need not call it.
func (try *Try) Advance() {
	try.mu.Lock()
	defer try.mu.Unlock()
	now := time.Now()
	try.longest = max(try.longest, now.Sub(try.progress))
	try.progress = now
}

func (try *Try) silences() (present, longest time.Duration) {
	try.mu.Lock()
	defer try.mu.Unlock()
	return time.Since(try.progress), try.longest
}

// Transfer returns the result of the first try that succeeds, or the error of the original one. It returns only
// once all tries have, and request must return soon after its context ends.
func Transfer[T any](ctx context.Context, t *Transfers, size int64, request func(context.Context, *Try) (T, error)) (T, error) {
	type outcome struct {
		result T
		err    error
	}
	t.running.Add(1)
	defer t.running.Add(-1)
	var relay panics.Relay
	defer relay.Resume()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	h := t.For(size)
	first := make(chan outcome, 1)
	run := func(ctx context.Context, try *Try) {
		if IsRepeat(ctx) {
			defer t.repeats.Add(-1)
		}
		var o outcome
		relay.Run(func() { o.result, o.err = request(ctx, try) })
		if o.err == nil {
			try.Advance()
			_, longest := try.silences()
			h.Note(longest)
		} else if IsRepeat(ctx) {
			return // it may have failed only because the original is under way
		}
		select {
		case first <- o:
		default:
		}
	}
	var tries []*Try
	for {
		isDue := len(tries) == 0
		if !isDue && untilLate(h, tries) <= 0 {
			isDue = t.takeRepeat()
		}
		if isDue {
			trying := context.WithValue(ctx, repeatKey{}, len(tries) > 0)
			try := &Try{progress: time.Now()}
			tries = append(tries, try)
			running.Go(func() { run(trying, try) })
		}
		// Look again soon, because other transfers' replies may shorten the delay, or make room for a repeat.
		pause := untilLate(h, tries)
		if pause <= 0 || pause > leastTimeout {
			pause = leastTimeout
		}
		select {
		case o := <-first:
			return o.result, o.err
		case <-time.After(pause):
		}
	}
}

// untilLate returns how long it is until all tries have been silent for too long. That doubles with each try.
func untilLate(h *Hedger, tries []*Try) time.Duration {
	silence, _ := tries[0].silences()
	for _, try := range tries[1:] {
		present, _ := try.silences()
		silence = min(silence, present)
	}
	return h.Delay()<<(len(tries)-1) - silence
}
