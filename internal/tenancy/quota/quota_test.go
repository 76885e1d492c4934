package quota

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/engine/memory"
)

// onlyShard is its own shard 0.
type onlyShard struct {
	*arbiter.Loop
	asked atomic.Int64 // reports that have asked for room
	down  atomic.Bool
}

func (s *onlyShard) ReportUsage(ctx context.Context, report *api.UsageReport) (*api.UsageReply, error) {
	if s.down.Load() {
		return nil, errors.New("shard 0 is down")
	}
	if len(report.Accounts) > 0 && len(report.Accounts[0].Wants) > 0 {
		s.asked.Add(1)
	}
	return arbiter.Decide(ctx, s, arbiter.Grant, func(tx *catalog.Tx) (*api.UsageReply, error) {
		return tx.Tenants().Record(report, tenants.ReportPage)
	})
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var account = tenants.Namespace("a")

func start(t *testing.T) (*onlyShard, *Accountant) {
	order, err := arbiter.Begin(t.Context(), memory.New(), arbiter.Settings{Clock: &clock.System{}, TokenWindow: time.Hour})
	check(t, err)
	s := &onlyShard{Loop: arbiter.NewLoop(order)}
	a := New(s, s)
	var running sync.WaitGroup
	running.Go(func() { _ = s.Run(t.Context()) })
	running.Go(func() { a.Run(t.Context(), slog.New(slog.DiscardHandler)) })
	t.Cleanup(running.Wait)
	check(t, s.Do(t.Context(), arbiter.Grant, catalogtest.Own))
	return s, a
}

func setLimit(t *testing.T, s *onlyShard, a *Accountant, bytes int64) {
	check(t, s.Do(t.Context(), arbiter.Grant, func(tx *catalog.Tx) { tx.Tenants().SetQuota(account, &api.Quota{Bytes: &bytes}) }))
	check(t, a.Sync(t.Context()))
}

func reserve(ctx context.Context, a *Accountant, bytes int64) (denied *tenants.Exceeded, err error) {
	wants := []tenants.Want{{Account: account, Amounts: tenants.Amounts{tenants.Bytes: bytes}}}
	err = a.Reserve(ctx, wants, func(d *tenants.Exceeded) { denied = d })
	return denied, err
}

func TestRefusedRequestsSeldomReachShardZero(t *testing.T) {
	s, a := start(t)
	setLimit(t, s, a, 10)
	began := time.Now()
	for range 1000 {
		if denied, err := reserve(t.Context(), a, 11); denied == nil {
			t.Fatalf("it got room, or the error %v", err)
		}
	}
	if asked, sweeps := s.asked.Load(), int64(time.Since(began)/reportEvery); asked > sweeps+2 {
		t.Fatalf("shard 0 was asked %d times in %d sweeps", asked, sweeps)
	}

	// Neither a smaller request nor a new limit is hidden by those refusals.
	if denied, err := reserve(t.Context(), a, 10); denied != nil || err != nil {
		t.Fatal(denied, err)
	}
	setLimit(t, s, a, 11)
	if denied, err := reserve(t.Context(), a, 11); denied != nil || err != nil {
		t.Fatal(denied, err)
	}
}

func TestWithoutShardZeroNothingIsRefusedAndStatusSaysSo(t *testing.T) {
	s, a := start(t)
	setLimit(t, s, a, 10)
	s.down.Store(true)
	if denied, err := reserve(t.Context(), a, 11); denied != nil || err == nil {
		t.Fatal(denied, err)
	}
	a.mu.Lock()
	a.failingSince = a.failingSince.Add(-problemAfter)
	a.mu.Unlock()
	if problems := a.Problems(); len(problems) != 1 {
		t.Fatal(problems)
	}
	s.down.Store(false)
	check(t, a.Sync(t.Context()))
	if problems := a.Problems(); len(problems) != 0 {
		t.Fatal(problems)
	}
}
