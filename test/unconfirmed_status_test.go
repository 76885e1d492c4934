package test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

func TestTheCollectorIsNotShownAsPausedUnlessTheBucketConfirmsIt(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	w.publish("", 1)
	store := w.cluster.Stores()[0]
	store.Stop()
	eventually(w, "a pause is committed, and not shipped", func() bool {
		_, err := w.sdk.Raw().PauseCollector(w.within(time.Second), &api.PauseCollectorRequest{Reason: "an audit"})
		w.expect(err != nil, "a pause that was confirmed without the bucket")
		return ask(w, w.sdk.Raw().GetCollector, &api.GetCollectorRequest{}).Paused != ""
	})
	w.wantText(w.cli(1, "gc", "status"), "has not confirmed")
	_, err := w.sdk.Raw().DryRunMark(w.within(time.Second), &api.DryRunMarkRequest{})
	w.expect(err != nil, "a dry run of rows that the bucket lacks")

	w.check(store.Start())
	w.cli(0, "gc", "pause")
	w.expect(strings.Contains(w.cli(0, "gc", "status"), "paused"), "a collector that runs")
}
