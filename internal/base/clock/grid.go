package clock

import (
	"context"
	"time"
)

// Waking an idle process costs far more than most periodic work. So such work runs at multiples of its period, counted
// from one origin, and periods are multiples of Grid where they can be. See journal/idle-shards.md.

// Grid is how often an idle node wakes.
const Grid = 125 * time.Millisecond

var gridOrigin = time.Now()

// Periods returns how many whole periods lie between the origin and a time.
func Periods(at time.Time, period time.Duration) int64 { return int64(at.Sub(gridOrigin) / period) }

// UntilNext returns the time until the next period begins.
func UntilNext(period time.Duration) time.Duration { return period - time.Since(gridOrigin)%period }

// SleepUntilNext waits until the next period begins, and reports whether ctx is still alive.
func SleepUntilNext(ctx context.Context, period time.Duration) bool {
	return Sleep(ctx, UntilNext(period))
}
