package status

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/api"
)

// log sends the metrics of a shard's log in the bucket.
func (s sink) log(log *api.LogStatus) {
	if log == nil {
		return
	}
	s.gauge("log_lag_seconds", "The time since the log was last shipped to the bucket, or 0 if that has every decision.", float64(log.LagMs)/1000)
	s.gauge("log_unshipped_entries", "Committed entries that the bucket lacks.", float64(log.UnshippedEntries))
	s.send(prometheus.CounterValue, "log_head_puts_total", "Writes of the log's head. Each is one PUT to every bucket.", float64(log.HeadPuts))
	s.send(prometheus.CounterValue, "log_increment_puts_total", "PUTs of the increments that continue a busy shard's head.", float64(log.IncrementPuts))
	s.send(prometheus.CounterValue, "log_segment_puts_total", "PUTs of the log's segments.", float64(log.SegmentPuts))
	s.send(prometheus.CounterValue, "log_base_puts_total", "PUTs of the objects of the log's bases.", float64(log.BasePuts))
	s.send(prometheus.CounterValue, "log_put_bytes_total", "The size of the heads, segments and bases that were sent.", float64(log.PutBytes))
	if log.ShippedIndex != 0 {
		s.gauge("log_base_every_seconds", "How often a base is due at the latest.", float64(log.BaseEveryMs)/1000)
		s.gauge("log_base_timestamp_seconds", "When the newest base was taken; 0 if there is none.", float64(log.BaseUnixMs)/1000)
	}
}
