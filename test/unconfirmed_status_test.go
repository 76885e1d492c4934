package test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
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

// A leader that steps down must give an error that callers retry, and not blame the bucket.
func TestAChangeOfLeaderIsNotShownAsAnUnconfirmedCollector(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 1, time.Hour))
	w.publish("", 1)
	leader, store := w.leadingNode(0), w.cluster.Stores()[0]
	store.Freeze()
	defer store.Thaw()
	eventually(w, "a pause is committed, and not shipped", func() bool {
		_, err := w.sdk.Raw().PauseCollector(w.within(200*time.Millisecond), &api.PauseCollectorRequest{Reason: "an audit"})
		return err != nil && ask(w, w.sdk.Raw().GetCollector, &api.GetCollectorRequest{}).Paused != ""
	})
	var asking sync.WaitGroup
	var status *api.GetCollectorResponse
	ctx := w.within(4 * time.Second)
	asking.Go(func() { status, _ = w.sdk.Raw().GetCollector(ctx, &api.GetCollectorRequest{Confirm: true}) })
	time.Sleep(100 * time.Millisecond)
	for _, node := range w.cluster.Nodes() {
		if node != leader {
			node.Freeze()
			defer node.Thaw()
		}
	}
	asking.Wait()
	if strings.Contains(status.GetUnconfirmed(), arbiter.ErrEnded.Error()) {
		t.Errorf("the bucket is blamed: %s", status.Unconfirmed)
	}
}
