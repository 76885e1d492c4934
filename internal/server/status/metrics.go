package status

import (
	"context"
	"maps"
	"strconv"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// Metrics returns the node's metrics. They are read when they are scraped, and cost nothing in
// between. A shard's metrics are on the node that leads it.
func (o *Observer) Metrics(leads func(ids.Shard) bool) prometheus.Collector {
	return metrics{o, leads}
}

type metrics struct {
	observer *Observer
	leads    func(ids.Shard) bool
}

// Describe declares nothing, because the metrics come and go with the leaders.
func (metrics) Describe(chan<- *prometheus.Desc) {}

func (m metrics) Collect(to chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*timeout)
	defer cancel()
	node := m.observer.Describe()
	sink{to, prometheus.Labels{"version": node.Version}}.gauge("build_info", "Always 1.", 1)
	sink{to: to}.problems("node_problem", node.Problems)
	if replicated, ok := m.observer.Engine.(interface{ RowsMemory() (used, limit uint64) }); ok {
		used, limit := replicated.RowsMemory()
		sink{to: to}.gauge("rows_memory_bytes", "The memory that the rows of this node's replicas take.", float64(used))
		sink{to: to}.gauge("rows_memory_limit_bytes", "The most that they may take. New layers are refused at 85% of it.", float64(limit))
	}
	for _, r := range node.Replicas {
		s := shardSink(to, int(r.Shard))
		s.gauge("replica_ready", "1 if this node's replica runs, keeps up and has a vote.", oneIf(r.Ready))
		s.gauge("replica_lag_commits", "Commits that another replica has reported, and this node's lacks.", float64(r.Lag))
	}
	var wg sync.WaitGroup
	// A node that has never reached its database knows of no shard, and an alert needs a series.
	for id := range max(m.observer.Engine.Shards(), 1) {
		wg.Go(func() { m.shard(ctx, shardSink(to, id), ids.Shard(id)) })
	}
	if m.leads(0) {
		wg.Go(func() { m.namespaces(ctx, to) })
		if silent, err := m.observer.Suspects(ctx); err == nil {
			sink{to: to}.gauge("suspect_holders", "Holders that have stopped sending heartbeats.", float64(silent.Count))
			sink{to: to}.gauge("suspect_pinned_bytes", "What fencing the suspects would free, at least.", float64(silent.PinnedBytes))
		}
	}
	wg.Wait()
}

func (m metrics) shard(ctx context.Context, s sink, id ids.Shard) {
	var c *api.GetCollectorResponse
	if m.leads(id) {
		c, _ = m.observer.Cluster.GetCollector(ctx, &api.GetCollectorRequest{Shard: uint32(id)}) // a failure shows as not leading
	}
	s.gauge("shard_leading", "1 if this node leads the shard, and the shard commits.", oneIf(c != nil))
	if c == nil {
		return
	}
	s.problems("shard_problem", c.Problems)
	s.gauge("layers", "Layers that are not deleted.", float64(c.Layers))
	s.gauge("live_bytes", "The size of the sealed layers that are not deleted.", float64(c.Bytes))
	s.gauge("snapshots", "Snapshots that are not deleted.", float64(c.Snapshots))
	s.gauge("holds", "Active holds, those of links too.", float64(c.Holds))
	s.gauge("collector_paused", "1 while an operator or an alarm has stopped deletion.", oneIf(c.Paused != ""))
	s.gauge("doubting", "1 while the shard keeps the layers from before an unclean stop.", oneIf(c.Mode == api.ShardMode_SHARD_MODE_DOUBTING))
	s.gauge("unclean_stop", "1 while deletion waits for an operator after an unclean stop.", oneIf(c.UncleanStop))
	s.gauge("proposed_layers", "Layers that wait for the recheck, up to 100,000.", float64(c.Proposed))
	s.gauge("delete_backlog_layers", "Condemned layers and links that wait to be deleted, up to 100,000 of each.", float64(c.Condemned))
	s.gauge("oldest_garbage_seconds", "The longest that anything has waited in those queues.", float64(c.OldestGarbageMs)/1000)
	s.gauge("mark_seen_layers", "Rows that the full mark under way has seen.", float64(c.MarkedLayers))
	s.gauge("mark_last_seconds", "How long the last full mark took.", float64(c.LastMarkMs)/1000)
	s.send(prometheus.CounterValue, "marks_total", "Full marks that have finished.", float64(c.FullMarks))
	s.send(prometheus.CounterValue, "reclaimed_layers_total", "Layers that the store has deleted.", float64(c.DeletedLayers))
	s.send(prometheus.CounterValue, "reclaimed_bytes_total", "The size of the layers that the store has deleted.", float64(c.DeletedBytes))
	s.send(prometheus.CounterValue, "expired_snapshots_total", "Snapshots that retention has deleted.", float64(c.ExpiredSnapshots))
	s.log(c.Ownership.GetLog())
	for _, mirror := range c.Mirrors {
		s := sink{s.to, prometheus.Labels{"mirror": mirror.Name}}
		s.gauge("mirror_whole_timestamp_seconds", "The time as of which the mirror has the whole repository; 0 until its first copy has ended.", float64(mirror.WholeUnixMs)/1000)
		s.gauge("mirror_lag_seconds", "The age of that time, or else how long ago the mirror began.", float64(mirror.LagMs)/1000)
	}
}

// A sink takes metrics that have the same labels.
type sink struct {
	to     chan<- prometheus.Metric
	labels prometheus.Labels
}

func shardSink(to chan<- prometheus.Metric, shard int) sink {
	return sink{to, prometheus.Labels{"shard": strconv.Itoa(shard)}}
}

func (s sink) gauge(name, help string, value float64) {
	s.send(prometheus.GaugeValue, name, help, value)
}

// problems sends one gauge for each kind of problem, with how many there are of it.
// The kind "none" is always 0, so that the metric exists in a healthy cluster too.
func (s sink) problems(name string, problems []*api.Problem) {
	counts := map[string]float64{"none": 0}
	for _, p := range problems {
		counts[p.Kind]++
	}
	for kind, count := range counts {
		labels := prometheus.Labels{"kind": kind}
		maps.Copy(labels, s.labels)
		sink{s.to, labels}.gauge(name, "Problems of this kind; tidemark status says what to do.", count)
	}
}

func (s sink) send(kind prometheus.ValueType, name, help string, value float64) {
	s.to <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidemark_"+name, help, nil, s.labels), kind, value)
}

func oneIf(yes bool) float64 {
	if yes {
		return 1
	}
	return 0
}
