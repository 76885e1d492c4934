package volume_test

import (
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/tenancy/retention"
	"github.com/tidemark/tidemark/volume"
)

// Whatever happens to its host, a sandbox's latest checkpoint counts as newer than all before it, so
// a rule that keeps the last one leaves one.
func TestASandboxsLatestCheckpointDisplacesAllBeforeIt(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 2))
	l, v := newLineage(t, h)
	all := []*api.Snapshot{l.newest}
	step := func(after string) {
		t.Helper()
		v = h.Volume("sandbox")
		l.step(h, v, volume.PublishOptions{Last: v.Status().Depth > 30})
		all = append(all, l.newest)
		if due, _ := retention.Prunable(&api.RetentionRule{KeepLast: 1}, 0, all); len(due) != len(all)-1 {
			t.Fatalf("after %s, only %d of these are due: %v", after, len(due), all)
		}
	}

	must(t, v.ForgetWriter())
	h.restart()
	step("an upgrade")

	h.restart()
	step("a restart")

	for depth := -1; v.Status().Depth > depth; {
		depth = v.Status().Depth
		step("a checkpoint or a merge")
	}

	h.register()
	h.ChangeHost(h.life.sdk.Host(h.holder))
	step("a change of holder")

	must(t, v.Close(h.ctx()))
	open(t, h, "sandbox", l.newest)
	step("another opening")
}
