package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/store/hedge"
	"github.com/tidemark/tidemark/internal/store/pace"
)

// Strain returns an error while some bucket is slow or throttled. A request that fails meanwhile says nothing about its object.
func (l *Layers) Strain() error {
	for _, g := range l.guards {
		if err := cmp.Or(g.budget.Throttling(), g.budget.Slowness()); err != nil {
			return err
		}
	}
	return nil
}

// TimeLimit returns the limit for so many requests in a row to the slowest bucket, and no less than least.
func (l *Layers) TimeLimit(least time.Duration, requests int) time.Duration {
	for _, g := range l.guards {
		least = g.budget.Limit(least, requests)
	}
	return least
}

// DeletionWaits reports whether a deletion is waiting for a bucket's budget.
func (l *Layers) DeletionWaits() bool {
	return slices.ContainsFunc(l.guards, func(g *guard) bool { return g.budget.DeletionWaits() })
}

// Budgets returns the budget of each bucket.
func (l *Layers) Budgets() (budgets []*pace.Budget) {
	for _, g := range l.guards {
		budgets = append(budgets, g.budget)
	}
	return budgets
}

// IsDistant reports whether a request to some bucket takes longer than a few commits.
func (l *Layers) IsDistant() bool { return l.Latency() >= 10*time.Millisecond }

// Latency returns the median time of a request to the slowest bucket.
func (l *Layers) Latency() (slowest time.Duration) {
	for _, g := range l.guards {
		slowest = max(slowest, g.budget.Latency())
	}
	return slowest
}

// followLatency keeps the guard's hedgers from repeating requests that only take as long as all others.
func (g *guard) followLatency() {
	g.heads.Latency = g.budget.Latency
	g.records.Follow(g.budget.Latency)
	g.increments.Follow(g.budget.Latency)
	for i := range g.deletes {
		g.deletes[i].Latency = g.budget.Latency
	}
}

// timeFor limits one of the monitor's questions, which takes so many requests in a row.
func (g *guard) timeFor(ctx context.Context, requests int) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, g.budget.Limit(pollTimeout, requests))
}

// hedgeUnlessPaced is hedge.Do, except for a request that may be late only because it waits for the budget.
func hedgeUnlessPaced[T any](ctx context.Context, g *guard, h *hedge.Hedger, request func(context.Context) T) T {
	if g.budget.Delays(ctx) {
		return request(ctx)
	}
	return hedge.Do(ctx, h, request)
}

// reportStrain names a bucket that answers, but is throttled or slow.
func (m *monitor) reportStrain(answers bool) {
	var throttled, slow error
	if answers {
		throttled, slow = m.budget.Throttling(), m.budget.Slowness()
	}
	m.throttled.set(throttled)
	m.slow.set(slow)
	m.problem("store_throttled", m.throttled.after(faultGrace),
		"Saves go first, so deletion, retention and scrubs are slowed. Nothing is damaged. If this lasts, raise the store's limits (docs/how-to/stores.md).")
	m.problem("store_slow", m.slow.after(faultGrace),
		"Saves and opens of sandboxes take several times as long as a request. Nothing is damaged. Check the store, and this node's way to it.")
}
