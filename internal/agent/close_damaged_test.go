package agent_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/api"
)

func TestACloseFindsAVolumeThatHasLostItsName(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	h.boot("02:00:00:00:00:01")
	h.open("vm", w.push(files{"disk": noise(page)}))
	list := func() []*api.Volume {
		listed, err := h.ListVolumes(w.ctx, &api.ListVolumesRequest{})
		w.check(err)
		return listed.Volumes
	}
	id := list()[0].Id
	records, err := filepath.Glob(filepath.Join(h.State, "*", "volumes", "*", "record"))
	w.check(err)
	if len(records) != 1 {
		t.Fatalf("the records are %v", records)
	}
	h.KillAll()
	w.check(os.Truncate(records[0], 0))
	w.check(os.RemoveAll(filepath.Join(filepath.Dir(records[0]), "spare")))
	h.boot("02:00:00:00:00:01")
	if volumes := list(); len(volumes) != 1 || volumes[0].Name == "vm" {
		t.Fatalf("the volumes are %v", volumes)
	}
	for _, asked := range []uint64{0, id + 1, id} {
		closed, err := h.CloseVolume(w.ctx, &api.CloseVolumeRequest{Name: "vm", Id: asked, Discard: true})
		w.check(err)
		if closed.WasOpen != (asked == id) || closed.WasOpen != (len(list()) == 0) {
			t.Errorf("closing %d, when the volume is %d, gave %v and left %v", asked, id, closed, list())
		}
	}
}
