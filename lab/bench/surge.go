package bench

import (
	"context"
	"math"

	"github.com/tidemark/tidemark/lab/bench/score"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

// Surge offers so many references a second for ten seconds, and then the usual rate for ten more.
// It reports how many were served meanwhile, and after how long all grants were quick again.
func Surge(rate int) Scenario {
	const seconds, quickMillis = 10, 50
	return func(_ context.Context, t *target) (event, error) {
		return func(ctx context.Context) (any, error) {
			began := t.fleet.now() + 1
			ended := began + seconds
			t.fleet.await(began, nil)
			t.fleet.order(worker.Pace{Rate: float64(rate), KeepPace: true})
			t.fleet.await(ended, nil)
			t.fleet.order(worker.Pace{Rate: t.Rate, KeepPace: true})
			t.fleet.awaitReports(ended + seconds)
			slowUntil := ended
			for second := began - 1; second < ended+seconds; second++ {
				v := t.fleet.judge(t.Rate, score.Span{From: second, To: second + 1})
				t.say("%4d s  %s", second-began, brief(v))
				if max(v.PinP99, v.AddP99) >= quickMillis {
					slowUntil = max(slowUntil, second+1)
				}
			}
			served := t.fleet.judge(float64(rate), score.Span{From: began, To: ended}).References
			return map[string]float64{
				"surge_offered": float64(rate), "surge_served": math.Round(served), "surge_quick_after_s": float64(slowUntil - ended),
			}, ctx.Err()
		}, nil
	}
}
