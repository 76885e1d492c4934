package status

import (
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/version"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/security/keyring"
)

// Describe says how this node is doing.
func (o *Observer) Describe() *api.NodeStatus {
	status := &api.NodeStatus{
		Url: o.URL, Version: version.String(), RowFormat: schema.FormatVersion, MasterKeys: keyring.MastersIn(o.MasterFile),
		Grants: grants(o.Latency), Replicas: replicas(o.view(), o.URL),
	}
	status.LacksStore = o.LacksStore != nil && o.LacksStore()
	for _, p := range o.Health.Problems() {
		status.Problems = append(status.Problems, &api.Problem{Kind: p.Kind, What: p.What, Advice: p.Advice})
	}
	return status
}

// view returns the engine's view of the cluster. It is empty for an engine that keeps no replicas
// on the nodes.
func (o *Observer) view() cluster.View {
	if replicated, ok := o.Engine.(interface{ View() cluster.View }); ok {
		return replicated.View()
	}
	return cluster.View{}
}

// replicas describes this node's own replicas. It measures their lag against the other nodes'
// reports. Those are a little old, so the lag may be too low, but is never too high.
func replicas(view cluster.View, self string) (own []*api.ReplicaStatus) {
	hosted := view.Nodes[self].Hosted
	for _, shard := range slices.Sorted(maps.Keys(hosted)) {
		r := hosted[shard]
		if leader, _ := view.Leader(shard); leader == "" && r.State == cluster.Running && !r.Ready {
			r.Why = "its shard has no leader; if that lasts, see `tidemark recover --help`"
			// A replica that cannot vote yet does not help if a voter is lost.
		} else if r.Ready && r.Learner {
			r.Ready = false
			r.Why = "it has caught up, and waits for its vote"
		}
		furthest := r.Commit
		for _, node := range view.Nodes {
			if node.Live {
				furthest = max(furthest, node.Hosted[shard].Commit)
			}
		}
		own = append(own, &api.ReplicaStatus{
			Shard: uint32(shard), State: string(r.State), Why: r.Why, Ready: r.Ready, Lag: int64(furthest - r.Commit),
		})
	}
	return own
}

// grants adds up the histograms of Pin and AddLayers, whatever their outcome.
func grants(latency *prometheus.HistogramVec) (sum []*api.LatencyBucket) {
	series := make(chan prometheus.Metric)
	go func() {
		latency.Collect(series)
		close(series)
	}()
	for s := range series {
		var m dto.Metric
		err := s.Write(&m)
		if err != nil || !slices.ContainsFunc(m.Label, namesGrant) {
			continue
		}
		buckets := append(m.Histogram.Bucket, &dto.Bucket{CumulativeCount: m.Histogram.SampleCount})
		for i, b := range buckets {
			if i == len(sum) {
				sum = append(sum, &api.LatencyBucket{UpToMs: 1000 * b.GetUpperBound()})
			}
			sum[i].Calls += int64(b.GetCumulativeCount())
		}
	}
	return sum
}

func namesGrant(l *dto.LabelPair) bool { return l.GetValue() == "Pin" || l.GetValue() == "AddLayers" }
