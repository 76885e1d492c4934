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
	v, content := partlySynced(t, h)
	options := volume.PublishOptions{Token: "once"}
	dieInCheckpoint(t, h, v, options, "write a record", 2)
	h.kill()
	h.options.BootID = "second"
	h.register()
	h.start()

	v = h.Volume("sandbox")
	acknowledged, err := v.Receipts.Published(h.ctx(), options)
	if acknowledged == nil {
		t.Fatal("the repeat has no snapshot:", err)
	}
	expectSnapshot(t, r, publish(t, h, v), files{"disk": content})
}

// A reboot would recover the files of the last flush, and their rescue would displace the checkpoint.
func TestNoCheckpointIsAcknowledgedAheadOfAFlushThatFails(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	for name, token := range map[string]string{"with a token": "once", "with none": ""} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t, r)
			v, content := partlySynced(t, h)
			var records atomic.Int64
			refuse := func(step string) bool { return step == "sync data" || step == "write a record" && records.Add(1) > 1 }
			h.refuse.Store(&refuse)
			options := volume.PublishOptions{Token: token}
			checkpoint, err := v.Freeze()
			must(t, err)
			acknowledged, _ := checkpoint.Publish(h.ctx(), options)
			h.kill()
			h.refuse.Store(nil)
			h.options.BootID = "second"
			h.register()
			h.start()

			v = h.Volume("sandbox")
			repeated, err := v.Receipts.Published(h.ctx(), options)
			must(t, err)
			if acknowledged == nil && repeated == nil {
				clear(content[block:]) // nobody has heard that this write is saved
			}
			expectSnapshot(t, r, publish(t, h, v), files{"disk": content})
		})
	}
}

// partlySynced returns the volume "sandbox" and the content of its disk, of which only the first block is synced.
func partlySynced(t *testing.T, h *host) (*volume.Volume, []byte) {
	v := create(t, h, "sandbox", map[string]int64{"disk": 2 * block})
	content := noise(2 * block)
	write(t, v, "disk", content[:block], 0)
	must(t, v.Sync())
	write(t, v, "disk", content[block:], block)
	return v, content
}

// The checkpoint may be what frees a full disk. The disk has no room for the receipt either, so at first only the record has it.
func TestATokenKeepsItsSnapshotThoughTheFlushFails(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	for name, then := range map[string]func(*testing.T, *host){
		"a restart":          func(_ *testing.T, h *host) { h.restart() },
		"another checkpoint": func(t *testing.T, h *host) { publish(t, h, h.Volume("sandbox")) },
		"a close":            func(t *testing.T, h *host) { must(t, h.Volume("sandbox").Close(h.ctx())) },
		"a reboot": func(_ *testing.T, h *host) {
			h.kill()
			h.options.BootID = "second"
			h.register()
			h.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t, r)
			v, content := partlySynced(t, h)
			refuse := func(step string) bool { return step == "sync data" || step == "write a receipt" }
			h.refuse.Store(&refuse)
			options := volume.PublishOptions{Token: "once"}
			checkpoint, err := v.Freeze()
			must(t, err)
			first, err := checkpoint.Publish(h.ctx(), options)
			must(t, err)
			expectSnapshot(t, r, first, files{"disk": content})
			if v.HasChanges() {
				t.Error("the volume keeps the changes that it has saved")
			}
			h.refuse.Store(nil)
			then(t, h)

			repeated, err := h.PublishedBeforeClose(h.ctx(), "sandbox", v.ID(), options)
			if v = h.Volume("sandbox"); v != nil {
				repeated, err = v.Receipts.Published(h.ctx(), options)
			}
			if repeated.GetId() != first.Id {
				t.Errorf("the token of %s has answered %v, %v", first.Id, repeated, err)
			}
		})
	}
}
