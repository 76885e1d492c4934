package bench

import (
	"math"
	"time"

	"github.com/tidemark/tidemark/lab/bench/score"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

const (
	// A short step takes 1/shortPart of the search's time, and a long step takes 1/longPart.
	shortPart, longPart = 35, 7
	// roughShare is how much of that time the short steps may take.
	roughShare = 0.6
	// overtime is how much longer a search may take if it has not closed in yet.
	overtime = 1.4
	// resolution is the ratio between the capacity and the next rate that failed.
	resolution = 1.05
	// lowestRate is where a search gives up.
	lowestRate = 10
)

// A bracket has the highest rate that was held and the lowest that failed. The capacity is between
// them.
type bracket struct {
	held, failed float64 // 0 until there is one
	stride       float64 // the factor between successive rates while one of the two is unknown
}

func (b *bracket) note(rate float64, held bool) {
	if held {
		b.held = rate
	} else {
		b.failed = rate
	}
}

func (b *bracket) within(ratio float64) bool {
	return b.held > 0 && b.failed > 0 && b.failed <= b.held*ratio+1 // rates are whole numbers
}

// next returns the rate to try. While one side is unknown, the factor grows with each step, up to
// 2.
func (b *bracket) next() float64 {
	rate := math.Sqrt(b.held * b.failed)
	if b.failed == 0 {
		rate = b.held * b.stride
	} else if b.held == 0 {
		rate = b.failed / b.stride
	}
	b.stride = min(2, b.stride*b.stride)
	return math.Round(rate)
}

// findCapacity finds the capacity roughly with short steps, and then exactly with long ones. The
// function spent returns the share of its time that has been used.
func findCapacity(rate float64, try func(rate float64, long bool) bool, spent func() float64) {
	rough := bracket{stride: 2}
	doubted := false
	for ; !rough.within(resolution*resolution) && spent() < roughShare && rate >= lowestRate; rate = rough.next() {
		held := try(rate, false)
		if !held && !doubted {
			// One stall can spoil a short step, and this one would halve the range.
			held = try(rate, false)
			doubted = true
		}
		rough.note(rate, held)
	}
	if rough.held > 0 {
		rate = rough.held
	}
	fine := bracket{stride: resolution}
	const lastStart = overtime - 1.2/longPart // a long step has a lead
	for ; !fine.within(resolution) && spent() < lastStart && rate >= lowestRate; rate = fine.next() {
		fine.note(rate, try(rate, true))
	}
}

// search is one continuous run whose rate changes. The holds and doomed
// snapshots of each step carry over into the next.
func (r *run) search() (steps []step) {
	findCapacity(r.Rate, func(rate float64, long bool) bool {
		s := r.try(rate, long)
		steps = append(steps, s)
		v := r.fleet.judge(s.rate, s.span)
		r.say("%.0f/s for %.0f s: %s; %s", rate, v.Seconds, sentence(v), brief(v))
		if !v.Held {
			r.pause(s)
		}
		return v.Held
	}, func() float64 {
		r.fleet.mu.Lock()
		defer r.fleet.mu.Unlock()
		if r.fleet.ctx.Err() != nil || r.fleet.timeline.Count(score.Violations, score.Always) > 0 {
			return math.Inf(1) // no rate can be held any more
		}
		return float64(time.Since(r.fleet.epoch)) / float64(r.Duration)
	})
	if len(steps) == 0 {
		steps = append(steps, r.try(r.Rate, false))
	}
	return steps
}

// try runs one step, and cuts it short once it cannot be held.
func (r *run) try(rate float64, long bool) step {
	lead := 0
	length := max(1, int(r.Duration.Seconds())/shortPart)
	if long {
		// The lead gives releases and deletions time to reach the new rate.
		lead = int(r.Workload.LiveFor.Min.Seconds())
		length = max(3, int(r.Duration.Seconds())/longPart)
	}
	r.fleet.order(worker.Pace{Rate: rate, KeepPace: long})
	from := r.fleet.now() + 1 + lead
	s := step{rate: rate, span: score.Span{From: from, To: from + length}, long: long}
	r.fleet.await(from, nil)
	s.before = r.gauges()
	if r.fleet.await(s.span.To, func() bool { return r.fleet.timeline.Hopeless(rate, s.span) }) {
		s.span.To = min(s.span.To, r.fleet.now()+1)
		r.fleet.order(worker.Pace{})
	}
	s.after = r.gauges()
	r.fleet.awaitReports(s.span.To)
	return s
}

// pause stops the arrivals until what a step left undone has been done, so that
// it does not spoil the next.
func (r *run) pause(after step) {
	r.fleet.order(worker.Pace{})
	r.fleet.awaitReports(r.fleet.now() + 1)
	r.fleet.await(r.fleet.now()+int(r.Duration.Seconds())/longPart/2, func() bool {
		l := r.fleet.timeline
		return l.Backlog(r.fleet.now(), after.span) <= l.Backlog(after.span.From, after.span)+1
	})
}
