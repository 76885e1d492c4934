package volume_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// A volume that shows no unsaved bytes invites a close, so the bytes that it has dropped count too.
func TestUnsavedBytesIncludeHolesTruncationsAndRemovals(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	for name, drop := range map[string]func(*volume.Volume) error{
		"punched":   func(v *volume.Volume) error { return v.File("disk").PunchHole(h.ctx(), block, block) },
		"truncated": func(v *volume.Volume) error { return v.File("disk").Truncate(block) },
		"removed":   func(v *volume.Volume) error { return v.RemoveFile("other") },
	} {
		v := create(t, h, name, map[string]int64{"disk": 2 * block, "other": block})
		want := func(when string, bytes int64) {
			if got := v.Status().DirtyBytes; got != bytes {
				t.Errorf("the volume %s has %d unsaved bytes %s, and not %d", name, got, when, bytes)
			}
		}
		want("at first", 0)
		write(t, v, "disk", noise(2*block), 0)
		write(t, v, "other", noise(block), 0)
		publish(t, h, v)
		must(t, drop(v))
		want("after its change", block)
		publish(t, h, v)
		want("after a checkpoint", 0)
	}
}
