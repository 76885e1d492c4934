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

// The machine stops between the token's receipt and the record.
func TestRecoveredFilesAreNoOlderThanAnAcknowledgedCheckpoint(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	h := newHost(t, r)
	v := create(t, h, "sandbox", map[string]int64{"disk": 2 * block})
	content := noise(2 * block)
	write(t, v, "disk", content[:block], 0)
	must(t, v.Sync())
	write(t, v, "disk", content[block:], block)
	options := volume.PublishOptions{Token: "once"}
	dieInCheckpoint(t, h, v, options, "write a record", 2)
	h.kill()
	h.options.BootID = "second"
	h.register()
	h.start()

	v = h.Volume("sandbox")
	acknowledged, err := v.Published(h.ctx(), options)
	if acknowledged == nil {
		t.Fatal("the repeat has no snapshot:", err)
	}
	expectSnapshot(t, r, publish(t, h, v), files{"disk": content})
}
