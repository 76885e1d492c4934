package server

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/internal/store/pace"
)

// storeMetrics shows how each bucket copes with this node's requests.
func storeMetrics(budgets []*pace.Budget) (metrics []prometheus.Collector) {
	for i, budget := range budgets {
		gauge := func(name, help string, read func() float64) {
			labels := prometheus.Labels{"store": strconv.Itoa(i + 1)}
			metrics = append(metrics, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, read))
		}
		gauge("tidemark_store_latency_seconds", "The median time of this node's latest small requests.", func() float64 { return budget.Latency().Seconds() })
		gauge("tidemark_store_budget_keys_per_second", "What deletion and background reads may send. It is infinite while the store copes.", budget.Rate)
	}
	return metrics
}
