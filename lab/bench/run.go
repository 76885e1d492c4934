package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tidemark/tidemark/lab/bench/score"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

// A run is a cluster under load.
type run struct{ *target }

// A step is a part of a run that has one rate.
type step struct {
	rate          float64
	span          score.Span
	long          bool // only a long step can establish a capacity
	before, after gauges
}

// Run runs a benchmark. A rate that was not held is a result, not an error.
func Run(ctx context.Context, o Options) (_ *Record, err error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	if o.Profiles != "" {
		if err := os.MkdirAll(o.Profiles, 0o755); err != nil {
			return nil, err
		}
	}
	began := time.Now()
	t, err := openTarget(ctx, o)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, t.close()) }()
	f, frontier, err := t.catalog(ctx)
	if err != nil {
		return nil, err
	}
	if o.LargeBucket {
		if err := t.enlargeBucket(ctx, f); err != nil {
			return nil, err
		}
	}
	if o.Workload.HotByName {
		if err := t.nameHottest(ctx, f); err != nil {
			return nil, err
		}
	}
	var event event
	if o.Scenario != nil {
		event, err = o.Scenario(ctx, t)
		if err != nil {
			return nil, err
		}
	}
	if !o.Workload.Collector {
		resume, pauseErr := t.pauseCollector(ctx)
		defer func() { err = errors.Join(err, resume()) }()
		if pauseErr != nil {
			return nil, pauseErr
		}
	}
	o.say("%d workers take %d holds for %d holders", o.Workers, o.Workload.Holds, o.Workload.Holders)
	r := &run{target: t}
	r.fleet, err = startFleet(ctx, o, worker.Setup{
		Nodes: t.nodes, Stores: t.stores, Forest: f, Workload: o.Workload, Frontier: frontier,
		Tidy: t.scratch == "", KeepHolders: o.KeepHolders,
		Credential: t.credential, Authority: t.Authority, Lean: o.isLean(), DistantStores: o.StoreTrip() > 0,
	})
	if err != nil {
		return nil, err
	}
	record := &Record{Part: o.Part, Parts: o.Parts, Result: Result{Setting: t.setting(f, time.Since(began))}}
	return record, r.measure(record, event)
}

func (r *run) measure(record *Record, event event) (err error) {
	r.fleet.epoch = time.Now()
	if !r.StartAt.IsZero() {
		if r.StartAt.Before(r.fleet.epoch) {
			return r.fleet.abort(fmt.Errorf("start-at: the workers were ready %.0f s too late; allow more time", time.Since(r.StartAt).Seconds()))
		}
		r.fleet.epoch = r.fleet.epoch.Add(time.Until(r.StartAt))
	}
	stopMeters, err := r.startMeters(r.fleet.ctx)
	if err != nil {
		return r.fleet.abort(err)
	}
	defer stopMeters()
	var steps []step
	if r.FindCapacity {
		steps = r.search()
	} else {
		steps = make([]step, 1)
		steps[0], record.Result.Scenario, err = r.steady(event)
		if err != nil {
			return r.fleet.abort(err)
		}
		record.Then = r.climb(steps[0].span.To)
	}
	record.Seconds = r.fleet.now()
	r.say("the load has stopped; waiting for the garbage that it made to go")
	r.fleet.order(worker.Pace{End: true})
	if err := r.saveFirst(*record, steps); err != nil {
		r.say("saving the first record: %v", err)
	}
	if err := r.fleet.end(); err != nil {
		return err
	}
	record.Epoch = r.fleet.epoch
	record.Timeline = r.fleet.timeline
	crashes := r.crashes()
	record.Timeline.At(record.Seconds).Counts[score.Violations] += int64(len(crashes))
	record.Result.Notes = append(crashes, r.fleet.notes...)
	r.conclude(record, steps)
	record.judgeFurtherRates()
	record.AddSamples(stopMeters())
	return nil
}

// saveFirst saves what is known when the load stops. That lacks the fate of the last garbage, and the last reads.
func (r *run) saveFirst(record Record, steps []step) error {
	if r.Out == "" || r.FindCapacity {
		return nil
	}
	r.fleet.mu.Lock()
	defer r.fleet.mu.Unlock()
	record.Epoch = r.fleet.epoch
	record.Timeline = r.fleet.timeline
	record.Result.Notes = append([]string{"this was saved before the run's last checks"}, r.fleet.notes...)
	r.conclude(&record, steps)
	record.judgeFurtherRates()
	return record.Save(r.Out)
}

// steady runs at one rate. With an event, it goes on until that is over.
func (r *run) steady(event event) (s step, outcome any, err error) {
	from := int(r.Warmup.Seconds())
	s = step{rate: r.Rate, span: score.Span{From: from, To: from + int(r.Duration.Seconds())}, long: true}
	r.say("warming up for %d s at %.0f/s", from, r.Rate)
	r.fleet.order(worker.Pace{Rate: r.Rate})
	r.fleet.await(from-1, nil)
	r.fleet.order(worker.Pace{Rate: r.Rate, KeepPace: true, Profiles: r.Profiles})
	r.fleet.await(from, nil)
	profiled := make(chan error, 1)
	go func() { profiled <- r.profileNodes(r.fleet.ctx, int(r.Duration.Seconds())) }()
	s.before = r.gauges()
	if event != nil {
		outcome, err = event(r.fleet.ctx)
		if err != nil {
			return s, nil, err
		}
		s.span.To = max(s.span.To, r.fleet.now()+1)
	}
	const sayEvery = 10
	for to := from + sayEvery; to < s.span.To && r.fleet.ctx.Err() == nil; to += sayEvery {
		r.fleet.awaitReports(to)
		r.say("%4d s  %s", to-from, brief(r.fleet.judge(r.Rate, score.Span{From: to - sayEvery, To: to})))
	}
	r.fleet.await(s.span.To, nil)
	s.after = r.gauges()
	r.fleet.awaitReports(s.span.To)
	return s, outcome, <-profiled
}

// conclude judges the steps again, now that the fate of their garbage is known.
func (r *run) conclude(record *Record, steps []step) {
	result := &record.Result
	headline := steps[len(steps)-1]
	if r.FindCapacity {
		result.Search = &Search{}
		for _, s := range steps {
			v := r.verdict(s)
			result.Steps = append(result.Steps, Step{
				Rate: v.Rate, Seconds: v.Seconds, Long: s.long, Held: v.Held, NotHeld: v.NotHeld,
				References: v.References, PinP99: v.PinP99, AddP99: v.AddP99,
			})
			if s.long && v.Held && s.rate > result.Capacity {
				result.Capacity = s.rate
				headline = s
			}
		}
		for _, s := range result.Steps {
			if s.Long && s.Rate > result.Capacity && (result.NotHeldAt == 0 || s.Rate < result.NotHeldAt) {
				result.NotHeldAt = s.Rate
			}
		}
	}
	record.Span = headline.span
	result.Verdict = r.verdict(headline)
	result.Catalog = headline.before.catalogUntil(headline.after)
	result.Cost = r.cost(headline, result.References)
}

// verdict returns the final verdict on a step. A short step need not show any reclamation, because
// it may end before any garbage is made.
func (r *run) verdict(s step) score.Verdict {
	if !s.long {
		return r.fleet.judge(s.rate, s.span)
	}
	return r.fleet.timeline.Conclude(s.rate, s.span, r.Workload.Collector)
}

func brief(v score.Verdict) string {
	return fmt.Sprintf("%.0f references/s, p99 ms: pin %.1f, add %.1f, publish %.1f, generator %.1f; reclaim p99 %.1f s; %d misses",
		v.References, v.PinP99, v.AddP99, v.PublishP99, v.LateP99, v.ReclaimP99, v.Misses)
}

func sentence(v score.Verdict) string {
	if v.Held {
		return "held"
	}
	return "not held (" + strings.Join(v.NotHeld, ", ") + ")"
}
