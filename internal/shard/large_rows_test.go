package shard

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// weighing fails a test whose decisions write too much.
type weighing struct {
	arbiter.Arbiter
	t *testing.T
}

func (w weighing) Do(ctx context.Context, priority arbiter.Priority, decide func(*catalog.Tx)) error {
	return w.Arbiter.Do(ctx, priority, func(tx *catalog.Tx) {
		decide(tx)
		if tx.Written() > schema.DecisionBytes+64<<10 {
			w.t.Errorf("a decision has written %d bytes", tx.Written())
		}
	})
}

func TestNoDecisionWritesManyLargeSnapshots(t *testing.T) {
	const count = 40
	ctx := t.Context()
	s := newEarlyShard(t)
	s.Arbiter = weighing{s.Arbiter, t}
	labels := map[string]string{}
	for i := range api.MaxLabels {
		labels[fmt.Sprint("label", i)] = strings.Repeat("v", maxText)
	}
	specs := []*api.LayerSpec{{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}}
	hold := must(s.AddLayers(ctx, &api.AddLayersRequest{Token: numberedToken(9).String(), Holder: s.holder, Layers: specs})).Hold
	var snapshots []string
	for i := range uint64(count) {
		publish := &api.PublishRequest{Token: numberedToken(10 + i).String(), Holder: s.holder, Head: hold.Layer, Labels: labels, TtlMs: 60_000}
		snapshots = append(snapshots, must(s.Publish(ctx, publish)).Snapshot.Id)
	}

	must(s.Release(ctx, &api.ReleaseRequest{Hold: hold.Id}))
	for _, id := range snapshots {
		if found := must(s.Jobs().LookUpAge(ctx, &api.LookUpAgeRequest{Id: id, FindPush: true})); found.ReleasedUnixMs == 0 {
			t.Fatalf("the release has not dated %s", id)
		}
	}

	last := must(s.Arbiter.Committed().Snapshot(must(ids.ParseSnapshot(snapshots[count-1]))))
	s.commit(func(tx *catalog.Tx) { tx.State.Horizon = last.Expires + 1 })
	due := &api.DeleteDueRequest{Snapshots: snapshots, NowUnixMs: math.MaxInt64, ToTrash: true}
	if deleted := must(s.Jobs().DeleteDue(ctx, due)).Deleted; deleted != count {
		t.Errorf("%d of %d snapshots were deleted", deleted, count)
	}
	if s.Arbiter.Committed().ReleasedAt(last) != last.Released {
		t.Error("the time of a release has outlived its snapshot")
	}
}
