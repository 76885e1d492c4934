package score

import (
	"fmt"
	"math"
	"time"
)

// A rate counts as held only if the run stays within these limits.
const (
	MinServed    = 0.99
	GrantLimit   = 50 * time.Millisecond
	MaxMissShare = 0.001
	ReclaimLimit = 60 * time.Second
)

// Window is the length, in seconds, of the stretches that are judged on their own.
const Window = 10

// Always is the span of a whole run.
var Always = Span{math.MinInt, math.MaxInt}

// A Verdict sums up a span at one rate.
type Verdict struct {
	Rate       float64  `json:"rate"`
	Seconds    float64  `json:"seconds"`
	Held       bool     `json:"held"`
	NotHeld    []string `json:"not_held_because,omitempty"`
	References float64  `json:"references_per_s"`
	Served     float64  `json:"served_share"`

	PinP50      float64   `json:"pin_p50_ms"`
	PinP99      float64   `json:"pin_p99_ms"`
	PinP999     float64   `json:"pin_p999_ms"`
	PinP99Worst float64   `json:"pin_p99_worst_10s_ms"`
	PinP99s     []float64 `json:"pin_p99_by_10s_ms"`
	PinMaxes    []float64 `json:"pin_max_by_shard_ms"`
	AddP50      float64   `json:"add_p50_ms"`
	AddP99      float64   `json:"add_p99_ms"`
	AddP99Worst float64   `json:"add_p99_worst_10s_ms"`
	PublishP50  float64   `json:"publish_p50_ms"`
	PublishP99  float64   `json:"publish_p99_ms"`
	LateP99     float64   `json:"generator_late_p99_ms"`
	SandboxTimes

	ReclaimP50     float64 `json:"reclaim_p50_s"`
	ReclaimP99     float64 `json:"reclaim_p99_s"`
	ReclaimSamples int64   `json:"reclaim_samples"`
	NeverReclaimed int64   `json:"never_reclaimed"`
	BacklogGrowth  float64 `json:"backlog_growth_s"`

	Requests   int64 `json:"requests"`
	Misses     int64 `json:"misses"`
	Raced      int64 `json:"rightful_refusals"`
	Violations int64 `json:"violations"`

	Deletes          float64 `json:"deletes_per_s"`
	Checkpoints      float64 `json:"sandbox_checkpoints_per_s,omitempty"`
	MeanLife         float64 `json:"deleted_new_mean_age_s"`
	DeletedWhileHeld int64   `json:"deleted_while_held"`
	Replays          int64   `json:"replays"`
	ReadShare        float64 `json:"holds_verified_share"`
	DepthStart       float64 `json:"mean_depth_start"`
	DepthEnd         float64 `json:"mean_depth_end"`
}

// SandboxTimes are the figures of a run that has sandboxes.
type SandboxTimes struct {
	Forks         float64 `json:"sandbox_forks_per_s,omitempty"`
	Opens         float64 `json:"sandbox_opens_per_s,omitempty"`
	ForkP50       float64 `json:"fork_p50_ms,omitempty"`
	ForkP99       float64 `json:"fork_p99_ms,omitempty"`
	OpenHoldP50   float64 `json:"open_hold_p50_ms,omitempty"`
	OpenHoldP99   float64 `json:"open_hold_p99_ms,omitempty"`
	OpenP50       float64 `json:"open_p50_ms,omitempty"`
	OpenP99       float64 `json:"open_p99_ms,omitempty"`
	StartP50      float64 `json:"fork_and_open_p50_ms,omitempty"`
	StartP99      float64 `json:"fork_and_open_p99_ms,omitempty"`
	CheckpointP50 float64 `json:"checkpoint_p50_ms,omitempty"`
	CheckpointP99 float64 `json:"checkpoint_p99_ms,omitempty"`
	UploadP50     float64 `json:"checkpoint_upload_p50_ms,omitempty"`
	UploadP99     float64 `json:"checkpoint_upload_p99_ms,omitempty"`
	SealP50       float64 `json:"checkpoint_seal_p50_ms,omitempty"`
	SealP99       float64 `json:"checkpoint_seal_p99_ms,omitempty"`
}

func (t *Tally) sandboxTimes(seconds float64) SandboxTimes {
	times := &t.Times
	return SandboxTimes{
		Forks: round(float64(t.Counts[Forks]) / seconds), Opens: round(float64(t.Counts[Opens]) / seconds),
		ForkP50: times[Fork].Millis(0.5), ForkP99: times[Fork].Millis(0.99),
		OpenHoldP50: times[OpenHold].Millis(0.5), OpenHoldP99: times[OpenHold].Millis(0.99),
		OpenP50: times[Open].Millis(0.5), OpenP99: times[Open].Millis(0.99),
		StartP50: times[Start].Millis(0.5), StartP99: times[Start].Millis(0.99),
		CheckpointP50: times[Checkpoint].Millis(0.5), CheckpointP99: times[Checkpoint].Millis(0.99),
		UploadP50: times[Upload].Millis(0.5), UploadP99: times[Upload].Millis(0.99),
		SealP50: times[Seal].Millis(0.5), SealP99: times[Seal].Millis(0.99),
	}
}

// Judge says whether a rate was held during a span. A promise that was broken
// at any time in the run counts. Without collector, reclamation is not judged.
func (l Timeline) Judge(rate float64, s Span, collector bool) Verdict {
	v := l.measure(rate, s)
	unless := func(ok bool, format string, args ...any) {
		if !ok {
			v.NotHeld = append(v.NotHeld, fmt.Sprintf(format, args...))
		}
	}
	limit := float64(GrantLimit.Milliseconds())
	unless(v.Served >= MinServed, "%.1f%% served", 100*v.Served)
	unless(v.PinP99 < limit, "pin p99 %.0f ms", v.PinP99)
	unless(v.AddP99 < limit, "add p99 %.0f ms", v.AddP99)
	unless(ratio(v.Misses, v.Requests) < MaxMissShare, "%d misses in %d requests", v.Misses, v.Requests)
	unless(v.Violations == 0, "%d violations", v.Violations)
	if collector {
		unless(v.ReclaimP99 < ReclaimLimit.Seconds(), "reclaim p99 %.0f s", v.ReclaimP99)
		// A second allows for sampling and for batches. The rest catches a
		// collector that is 3% too slow.
		unless(v.BacklogGrowth <= 1+0.02*v.Seconds, "the backlog grew by %.1f s of work", v.BacklogGrowth)
	}
	v.Held = len(v.NotHeld) == 0
	return v
}

// Conclude is Judge for a run that has ended. All the garbage that was watched has
// been timed by then, so if there is none, reclamation was not shown to work.
func (l Timeline) Conclude(rate float64, s Span, collector bool) Verdict {
	v := l.Judge(rate, s, collector)
	if collector && v.ReclaimSamples == 0 {
		v.Held = false
		v.NotHeld = append(v.NotHeld, "no reclamation was seen")
	}
	return v
}

func (l Timeline) measure(rate float64, s Span) Verdict {
	t := l.Sum(s)
	n := t.Counts
	times := t.Times
	v := Verdict{
		Rate: rate, Seconds: s.Seconds(),
		References: round(float64(n[References]) / s.Seconds()), Served: ratio(n[References], n[Offered]),

		PinP50: times[Pin].Millis(0.5), PinP99: times[Pin].Millis(0.99), PinP999: times[Pin].Millis(0.999),
		PinMaxes: t.slowestMillis(),
		AddP50:   times[Add].Millis(0.5), AddP99: times[Add].Millis(0.99),
		PublishP50: times[Publish].Millis(0.5), PublishP99: times[Publish].Millis(0.99),
		LateP99: times[Lateness].Millis(0.99), SandboxTimes: t.sandboxTimes(s.Seconds()),

		ReclaimP50: round(times[Reclaim].Quantile(0.5).Seconds()), ReclaimP99: round(times[Reclaim].Quantile(0.99).Seconds()),
		ReclaimSamples: times[Reclaim].Count(), NeverReclaimed: n[NeverGone], BacklogGrowth: round(l.backlogGrowth(s)),

		Requests: n[Requests], Misses: n[Misses], Raced: n[Raced], Violations: l.Count(Violations, Always),

		Deletes: round(float64(n[Deletes]) / s.Seconds()), MeanLife: round(ratio(n[DoomedLifeMillis], n[Doomed]) / 1e3),
		DeletedWhileHeld: n[DeletedWhileHeld], Replays: n[Replays], ReadShare: ratio(n[ChainsRead], n[Holds]),
		Checkpoints: round(float64(n[Checkpoints]) / s.Seconds()),
	}
	for from := s.From; from < s.To; from += Window {
		// The last window reaches back, so that it is as long as the others.
		to := min(from+Window, s.To)
		w := l.Sum(Span{max(s.From, to-Window), to})
		v.PinP99s = append(v.PinP99s, w.Times[Pin].Millis(0.99))
		v.PinP99Worst = max(v.PinP99Worst, w.Times[Pin].Millis(0.99))
		v.AddP99Worst = max(v.AddP99Worst, w.Times[Add].Millis(0.99))
		v.DepthEnd = ratio(w.Counts[SpreadDepth], w.Counts[SpreadPins])
		if from == s.From {
			v.DepthStart = v.DepthEnd
		}
	}
	return v
}

// Backlog returns how much garbage was waiting at the start of a second, in
// seconds of work at the pace at which garbage was made during a span.
func (l Timeline) Backlog(second int, pace Span) float64 {
	before := Span{math.MinInt, second}
	return ratio(l.Count(Dropped, before)-l.Count(Gone, before), l.Count(Dropped, pace)) * pace.Seconds()
}

// backlogGrowth compares the mean backlog in the last third of a span with that
// in the first. It looks only at times under load, since an idle collector
// soon catches up.
func (l Timeline) backlogGrowth(s Span) (growth float64) {
	third := (s.To - s.From) / 3
	for i := range third {
		growth += (l.Backlog(s.To-i, s) - l.Backlog(s.From+1+i, s)) / float64(third)
	}
	return growth
}

// Hopeless reports whether so many of a span's arrivals have already been slow
// or lost that it cannot be held, however the rest of it goes.
func (l Timeline) Hopeless(rate float64, s Span) bool {
	t := l.Sum(s)
	slow := t.Times[Pin].AtLeast(GrantLimit) + t.Times[Add].AtLeast(GrantLimit)
	const noise = 1.2 // arrivals are random, and there may be more than planned
	return float64(slow) > noise*0.01*rate*s.Seconds()
}

// A Point is one second of a run, for plots.
type Point struct {
	Second     int     `json:"second"`
	Offered    int64   `json:"offered"`
	References int64   `json:"references"`
	Misses     int64   `json:"misses"`
	Violations int64   `json:"violations"`
	PinP50     float64 `json:"pin_p50_ms"`
	PinP99     float64 `json:"pin_p99_ms"`
	PinMax     float64 `json:"pin_max_ms"`
	AddP99     float64 `json:"add_p99_ms"`
	PublishP99 float64 `json:"publish_p99_ms"`
	ReclaimP99 float64 `json:"reclaim_p99_s"`
	LateP99    float64 `json:"generator_late_p99_ms"`

	// PinP99Ahead is the p99 of the Window that begins with this second.
	PinP99Ahead float64   `json:"pin_p99_next_10s_ms"`
	PinMaxes    []float64 `json:"pin_max_by_shard_ms"`
}

// Point returns one second.
func (l Timeline) Point(second int) Point {
	t := l.Sum(Span{second, second + 1})
	return Point{
		Second: second, Offered: t.Counts[Offered], References: t.Counts[References],
		Misses: t.Counts[Misses], Violations: t.Counts[Violations],
		PinP50: t.Times[Pin].Millis(0.5), PinP99: t.Times[Pin].Millis(0.99), PinMax: t.Times[Pin].Millis(1),
		AddP99: t.Times[Add].Millis(0.99), PublishP99: t.Times[Publish].Millis(0.99),
		ReclaimP99: round(t.Times[Reclaim].Quantile(0.99).Seconds()), LateP99: t.Times[Lateness].Millis(0.99),
		PinP99Ahead: l.Sum(Span{second, second + Window}).Times[Pin].Millis(0.99), PinMaxes: t.slowestMillis(),
	}
}

func ratio(a, b int64) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(float64(a)/float64(b)*1e6) / 1e6
}

func round(x float64) float64 { return math.Round(x*100) / 100 }
