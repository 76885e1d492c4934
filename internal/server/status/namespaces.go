package status

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/api"
)

// topNamespaces is how many namespaces get a series of their own in each metric. There can be
// tens of thousands, so the others are added up under an empty name.
const topNamespaces = 20

var usageMetrics = []struct {
	name, help string
	value      func(*api.Usage) int64
}{
	{"namespace_stored_bytes", "The size of the sealed layers that a namespace has added.", (*api.Usage).GetStoredBytes},
	{"namespace_snapshots", "A namespace's snapshots.", (*api.Usage).GetSnapshots},
	{"namespace_names", "A namespace's names.", (*api.Usage).GetNames},
	{"namespace_open_uploads", "A namespace's layers that are not sealed, lately abandoned ones too.", (*api.Usage).GetOpenUploads},
}

// namespaces sends the metrics of namespaces. It sends nothing unless it can list them all, because
// a partial sum would look like a drop in usage.
func (m metrics) namespaces(ctx context.Context, to chan<- prometheus.Metric) {
	var all []*api.Namespace
	req := &api.ListNamespacesRequest{PageSize: 1000}
	for {
		page, err := m.observer.Cluster.ListNamespaces(ctx, req)
		if err != nil {
			return
		}
		all = append(all, page.Namespaces...)
		if page.NextPageToken == "" {
			break
		}
		req.PageToken = page.NextPageToken
	}
	sendUsage(to, all)
}

func sendUsage(to chan<- prometheus.Metric, all []*api.Namespace) {
	var full float64
	for _, n := range all {
		full += oneIf(atLimit(n))
	}
	sink{to: to}.gauge("namespaces", "Namespaces that use something, or have a quota or a retention rule.", float64(len(all)))
	sink{to: to}.gauge("namespaces_at_quota", "Namespaces that have reached one of their limits.", full)
	for _, metric := range usageMetrics {
		send := func(namespace string, value int64) {
			help := metric.help + " All but the largest are added up, with no namespace."
			sink{to, prometheus.Labels{"namespace": namespace}}.gauge(metric.name, help, float64(value))
		}
		slices.SortStableFunc(all, func(a, b *api.Namespace) int { return cmp.Compare(metric.value(b.Usage), metric.value(a.Usage)) })
		var others int64
		for i, n := range all {
			if i < topNamespaces {
				send(n.Name, metric.value(n.Usage))
			} else {
				others += metric.value(n.Usage)
			}
		}
		send("", others)
	}
}

func atLimit(n *api.Namespace) bool {
	q := n.Quota
	used := n.Usage
	reached := func(limit *int64, used int64) bool { return limit != nil && used >= *limit }
	return q != nil && (reached(q.Bytes, used.StoredBytes+used.OpenUploadBytes) || reached(q.Snapshots, used.Snapshots) ||
		reached(q.Names, used.Names) || reached(q.OpenUploads, used.OpenUploads))
}
