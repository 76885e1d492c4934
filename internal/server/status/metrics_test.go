package status

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// unreached is an engine that has never heard from its database.
type unreached struct{ engine.Engine }

func (unreached) Shards() int { return 0 }

func TestANodeThatKnowsNoShardReportsThatItLeadsNone(t *testing.T) {
	o := &Observer{Engine: unreached{}, Health: new(health.Registry), Latency: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "calls"}, nil)}
	registry := prometheus.NewRegistry()
	registry.MustRegister(o.Metrics(func(ids.Shard) bool { return false }))
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		if family.GetName() == "tidemark_shard_leading" && family.Metric[0].Gauge.GetValue() == 0 {
			return
		}
	}
	t.Error("there is no series on which TidemarkShardHasNoLeader could fire")
}
