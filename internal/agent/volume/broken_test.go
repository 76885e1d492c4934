package volume_test

import (
	"errors"
	"os"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// breakRecord restarts the host with a volume's record unreadable, and returns the function that undoes that.
func (h *host) breakRecord(v *volume.Volume) (repair func()) {
	record := h.pathIn(v, "record")
	away := h.dir + "/away"
	must(h.t, errors.Join(os.Rename(record, away), os.Mkdir(record, 0o700)))
	h.restart()
	return func() {
		must(h.t, errors.Join(os.Remove(record), os.Rename(away, record)))
		h.restartCold()
	}
}

func TestABrokenVolumeGetsItsHoldBackAfterASalvage(t *testing.T) {
	t.Parallel()
	h := newRestorableHost(t)
	r := h.repository
	want := files{"disk": noise(2 * block)}
	source := create(t, h, "source", map[string]int64{"disk": 0})
	write(t, source, "disk", want["disk"], 0)
	template := publish(t, h, source)
	must(t, source.Close(h.ctx()))
	h.awaitClean()
	backup := r.takeBackup(t)
	v, err := h.Open(h.ctx(), "vm", template.Id, volume.OpenOptions{})
	must(t, err)
	want = want.written("disk", noise(10), 0)
	write(t, v, "disk", want["disk"][:10], 0)
	repair := h.breakRecord(v)
	publish(t, h, create(t, h, "other", nil)) // this gives the holds time to be recovered
	must(t, h.Volume("other").Close(h.ctx()))

	r.restore(t, backup)
	must(t, r.command(t, "gc", "accept-loss", "--yes"))
	must(t, r.command(t, "gc", "resume", "--restored", "--yes", "--timeout", timeout.String()))
	present, err := h.options.ConfirmHost(h.ctx())
	must(t, err)
	h.holder = present.ID()
	if h.held()[template.Head] == 0 {
		t.Fatal("deletion has resumed, and no hold keeps the broken volume's base")
	}
	repair()
	expect(t, h.Volume("vm"), want)
}

func TestAVolumeWithNoReadableRecordAnswersNoRollCall(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	h.options = volume.WithWitnessUnder(h.options, noTmpfs)
	h.restart()
	h.breakRecord(create(t, h, "vm", map[string]int64{"disk": block}))
	if err := h.CheckForRollCall(); !errors.Is(err, volume.ErrDamaged) {
		t.Errorf("nothing says which layers the volume needs, and the check ended with %v", err)
	}
	must(t, h.Volumes()[0].Close(h.ctx()))
	must(t, h.CheckForRollCall())
}
