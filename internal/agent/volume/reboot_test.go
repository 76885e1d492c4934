package volume_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// The last checkpoint is confirmed, but the disk has no room for the record that says so.
func aRebootShowsNoEarlierSnapshot(t *testing.T, h *host) {
	v := create(t, h, "sandbox", map[string]int64{"disk": block})
	publish(t, h, v)
	write(t, v, "disk", []byte{1}, 0)
	var records atomic.Int64
	refuse := func(step string) bool { return step == "write a record" && records.Add(1) > 1 }
	h.refuse.Store(&refuse)
	last := publish(t, h, v)
	h.kill()
	h.options.BootID = "second"
	h.start()

	status := h.Volume("sandbox").Status()
	if status.Snapshot != "" || !errors.Is(status.Err, volume.ErrRebooted) || !strings.Contains(status.Err.Error(), last.Head) {
		t.Errorf("the last checkpoint is %s, and the volume shows %q and says: %v", last.Id, status.Snapshot, status.Err)
	}
}
