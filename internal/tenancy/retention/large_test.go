package retention

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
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
