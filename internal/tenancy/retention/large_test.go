package retention

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/prunes"
)

func TestARuleCleansAFamilyThatIsLargerThanItsMemory(t *testing.T) {
	const machines, savedAgain = 200, 10
	c := newTestCluster(t, 1)
	for step, count := range []int{machines, savedAgain} {
		for vm := range count {
			must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{Writer: fmt.Sprint("vm-", vm), Step: int64(step + 1), Fork: true}))
			c.now++
		}
	}
	c.setRule(&api.RetentionRule{KeepLast: 1})
	for range 5 {
		c.retain(Sizes{Page: 50, Batch: 16, Memory: 80_000})
	}
	if left := len(c.live()) - machines; left > 0 {
		t.Errorf("%d of %d displaced checkpoints are left after five passes", left, savedAgain)
	}
	c.retain(DefaultSizes)
	if left := len(c.live()); left != machines {
		t.Errorf("with enough memory, %d snapshots of %d machines are left", left, machines)
	}
}

func TestAPlanOfSnapshotsWithLargeLabelsFitsAUsersMemory(t *testing.T) {
	const allowed, growthInJSON = 128 << 20, 6
	c := newTestCluster(t, 1)
	labels := map[string]string{}
	for i := range 32 {
		labels[fmt.Sprint(i)] = strings.Repeat("\x01", 1024)
	}
	for range 800 {
		must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{Labels: labels}))
	}
	c.pass(time.Minute)
	plan := must(Plan(t.Context(), c, DefaultSizes, &api.PlanRetentionRequest{Rule: &api.RetentionRule{OlderThanMs: 1}}, c.scope()))
	if plan.ByRule == 0 {
		t.Fatal("nothing is due")
	}
	if size := growthInJSON * proto.Size(plan); size > allowed {
		t.Errorf("as JSON, the plan alone takes about %d MiB", size>>20)
	}
}

func TestARepeatedPruneOfALargeFamilyCallsNoDeletedSnapshotSpared(t *testing.T) {
	c := newTestCluster(t, 1)
	neverDue := must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{Writer: "idle", Step: 1, Fork: true}))
	for step := range int64(2) {
		for vm := range 200 {
			must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{Writer: fmt.Sprint("vm-", vm), Step: step + 1, Fork: true}))
			c.now++
		}
	}
	sizes, scope := Sizes{Page: 50, Batch: 16, Memory: 80_000, Pruned: 1000, AtOnce: 1}, c.scope()
	rule := &api.RetentionRule{KeepLast: 1}
	plan := must(Prune(t.Context(), c, sizes, &api.PruneRequest{Rule: rule, DryRun: true}, scope))
	if !plan.Incomplete || len(plan.Snapshots) == 0 {
		t.Fatalf("the dry run has %d snapshots; incomplete: %v", len(plan.Snapshots), plan.Incomplete)
	}
	chosen := []*api.Snapshot{neverDue}
	for _, one := range plan.Snapshots {
		chosen = append(chosen, one.Snapshot)
	}
	loseAReply := func(ctx context.Context, req *api.PruneRequest) (*api.PruneResponse, error) {
		must(Prune(ctx, c, sizes, req, scope))
		return Prune(ctx, c, sizes, req, scope)
	}
	must(0, prunes.CarryOut(t.Context(), loseAReply, &api.PruneRequest{Rule: rule}, chosen, func(one *api.Pruned) error {
		if _, stays := c.live()[one.Snapshot.Id]; stays != (one.Outcome == api.PruneSpared) {
			t.Errorf("%s is called %s; it stays: %v", one.Snapshot.Id, one.Outcome, stays)
		}
		return nil
	}))
}

func TestARepeatedPruneThatRunsOutOfTimeCallsNoDeletedSnapshotSpared(t *testing.T) {
	c := newTestCluster(t, 1)
	var chosen []*api.Snapshot
	for step := range int64(20) {
		chosen = append(chosen, must(c.publish(c.nodes[0], "", 0, &api.PublishRequest{Writer: "vm", Step: step + 1, Fork: true})))
		c.now++
	}
	loseAReply := func(ctx context.Context, req *api.PruneRequest) (*api.PruneResponse, error) {
		sizes, scope := DefaultSizes, c.scope()
		sizes.AtOnce = 1
		must(Prune(ctx, c, sizes, req, scope))
		scope.Until = time.Time{}
		return Prune(ctx, c, sizes, req, scope)
	}
	must(0, prunes.CarryOut(t.Context(), loseAReply, &api.PruneRequest{Rule: &api.RetentionRule{KeepLast: 5}}, chosen, func(one *api.Pruned) error {
		if _, stays := c.live()[one.Snapshot.Id]; stays != (one.Outcome == api.PruneSpared) {
			t.Errorf("%s is called %s; it stays: %v", one.Snapshot.Id, one.Outcome, stays)
		}
		return nil
	}))
	if left := len(c.live()); left != 5 {
		t.Errorf("%d snapshots are left", left)
	}
}
