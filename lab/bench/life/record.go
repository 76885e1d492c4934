package life

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/latency"
)

var (
	errWrongAnswer = errors.New("a wrong answer")
	errShed        = errors.New("shed")
	errUnfinished  = errors.New("unfinished")
)

func wrongAnswer(format string, args ...any) error {
	return fmt.Errorf("%w: %.1000s", errWrongAnswer, fmt.Sprintf(format, args...))
}

// judge returns a word for a failure, and whether it breaks a promise. No load asks for anything that may be refused,
// so only a failure that says to try again is no violation.
func judge(err error) (reason string, isViolation bool) {
	for _, wrong := range []error{errWrongAnswer, client.ErrMissing, client.ErrCorrupt, client.ErrReleased} {
		if errors.Is(err, wrong) {
			return "wrong", true
		}
	}
	stated, isStated := api.ReasonIn(err)
	if !isStated {
		stated = api.ReasonOf(err)
	}
	switch {
	case !stated.Retryable():
		return string(stated), true
	case errors.Is(err, errShed), errors.Is(err, errUnfinished):
		return err.Error(), false
	case errors.Is(err, context.DeadlineExceeded):
		return "timeout", false
	}
	return string(stated), false
}

// A tally has the calls of one sort that ended in some time.
type tally struct {
	served latency.Histogram
	failed map[string]int64
}

// A record has the outcomes of all calls, by the step in which they ended.
type record struct {
	step time.Duration

	mu         sync.Mutex
	began      time.Time // Until it is set, only violations are kept.
	steps      map[int]map[string]*tally
	examples   map[string]string // of each sort of failure
	violations int64
	described  []string // the first few of those
}

func (r *record) begin() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.began = time.Now()
	r.steps = map[int]map[string]*tally{}
	r.examples = map[string]string{}
}

// start returns the time at which a step begins.
func (r *record) start(step int) time.Time { return r.began.Add(time.Duration(step) * r.step) }

// note records a call that has just ended.
func (r *record) note(what string, since time.Time, err error) {
	now := time.Now()
	var reason string
	if err != nil {
		var isViolation bool
		reason, isViolation = judge(err)
		if isViolation {
			r.violate(fmt.Errorf("%s: %w", what, err))
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.began.IsZero() {
		return
	}
	step := int(now.Sub(r.began) / r.step)
	if r.steps[step] == nil {
		r.steps[step] = map[string]*tally{}
	}
	t := r.steps[step][what]
	if t == nil {
		t = &tally{failed: map[string]int64{}}
		r.steps[step][what] = t
	}
	if err == nil {
		t.served.Record(now.Sub(since))
		return
	}
	t.failed[reason]++
	if sort := what + " " + reason; r.examples[sort] == "" && err.Error() != reason {
		r.examples[sort] = fmt.Sprintf("%.300s", err)
	}
}

func (r *record) violate(err error) {
	const mostDescribed = 10
	r.mu.Lock()
	defer r.mu.Unlock()
	r.violations++
	if len(r.described) < mostDescribed {
		r.described = append(r.described, err.Error())
	}
}

// calls sums up the steps from first to last. Its rates are over a given time.
func (r *record) calls(first, last int, over time.Duration) map[string]Calls {
	r.mu.Lock()
	defer r.mu.Unlock()
	sums := map[string]*tally{}
	for step, tallies := range r.steps {
		if step < first || step > last {
			continue
		}
		for what, t := range tallies {
			if sums[what] == nil {
				sums[what] = &tally{failed: map[string]int64{}}
			}
			sums[what].served.Merge(t.served)
			for reason, n := range t.failed {
				sums[what].failed[reason] += n
			}
		}
	}
	all := map[string]Calls{}
	for what, t := range sums {
		all[what] = Calls{
			Served: t.served.Count(), PerSecond: float64(t.served.Count()) / over.Seconds(), Failed: t.failed,
			P50: t.served.Millis(0.5), P90: t.served.Millis(0.9), P99: t.served.Millis(0.99), Max: t.served.Millis(1),
		}
	}
	return all
}

// conclude fills in what went wrong.
func (r *record) conclude(result *Result) {
	r.mu.Lock()
	defer r.mu.Unlock()
	result.Examples = maps.Clone(r.examples)
	result.Violations = r.violations
	result.FirstViolations = r.described
}
