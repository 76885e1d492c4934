package client_test

import (
	"context"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/api"
)

// cancelling is a fake that knows CancelPins. The plain one stands for an older node.
type cancelling struct{ *fake }

func (f cancelling) CancelPins(_ context.Context, req *api.CancelPinsRequest) (*api.CancelPinsResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	reply := &api.CancelPinsResponse{Holds: map[string]string{}}
	for _, token := range req.Tokens {
		reply.Holds[token] = ""
		if hold := "p0-" + token; f.holds[hold] != nil {
			reply.Holds[token] = hold
		}
	}
	return reply, nil
}

func TestABacklogOfAbandonedPinsEndsByBatchesOrElseByRepeats(t *testing.T) {
	t.Parallel()
	const pins, granted = 100, 10
	for _, knowsBatches := range []bool{true, false} {
		f, c, host := start(t)
		_, newer := api.NewRepositoryServiceHandler(cancelling{f})
		var tries atomic.Int32
		holds := func() int {
			f.mu.Lock()
			defer f.mu.Unlock()
			return len(f.holds)
		}
		var granting sync.Mutex
		f.inject(func(r request) bool {
			switch {
			case r.name == "CancelPins" && knowsBatches:
				newer.ServeHTTP(r.w, r.r)
				return true
			case r.name != "Pin", !knowsBatches && f.count("CancelPins") > 0:
				return false
			}
			granting.Lock()
			if holds() < granted {
				r.serve.ServeHTTP(httptest.NewRecorder(), r.r)
			}
			granting.Unlock()
			tries.Add(1)
			return r.hang()
		})
		ctx, giveUp := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		for range pins {
			callers.Go(func() { _, _ = host.Pin(ctx, snapshot) })
		}
		eventually(t, "the pins are sent", func() bool { return tries.Load() >= pins && holds() == granted })
		giveUp()
		callers.Wait()
		check(t, c.Close(patient(t)))
		wantHolds(t, f, holds(), 0)
	}
}
