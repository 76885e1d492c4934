package bench

import (
	"github.com/tidemark/tidemark/lab/bench/score"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

// A Stretch is the measured time of one of Options.Then.
type Stretch struct {
	Rate float64
	Span score.Span
}

// climb runs the further rates from a second on. Their times follow from the options alone, so all parts agree on them.
func (r *run) climb(from int) (stretches []Stretch) {
	lead := int(r.Workload.HoldFor.Max.Seconds()) // It is not measured, and lets the releases reach the new rate.
	for _, rate := range r.Then {
		span := score.Span{From: from + lead, To: from + lead + int(r.Duration.Seconds())}
		r.fleet.order(worker.Pace{Rate: rate, KeepPace: true})
		r.fleet.await(span.To, nil)
		r.say("at %.0f/s  %s", rate, brief(r.fleet.judge(rate, span)))
		stretches = append(stretches, Stretch{rate, span})
		from = span.To
	}
	r.fleet.awaitReports(from)
	return stretches
}

func (r *Record) judgeFurtherRates() {
	r.Result.Then = nil
	for _, s := range r.Then {
		r.Result.Then = append(r.Result.Then, r.Timeline.Conclude(s.Rate, s.Span, r.Result.Collector))
	}
}
