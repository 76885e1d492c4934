package agent_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestCheckpointsShowNoByteInTheBucket(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"disk": make([]byte, mib)}
	h.create("vm", map[string]int64{"disk": mib})
	var written [][]byte
	var snapshot string
	for i := range 3 {
		written = append(written, noise(page))
		w.writeAt(h.Path("vm", "disk"), content["disk"], written[i], i*page)
		snapshot = h.checkpoint("vm")
		h.KillServer() // the next one has only the key in its record
	}
	w.wantFile(h.Path("vm", "disk"), content["disk"])
	w.wantSnapshot(snapshot, content)

	store := w.cluster.File().Stores()[0]
	for _, l := range w.chainOf(snapshot) {
		object, err := os.ReadFile(filepath.Join(store.Dir, store.Bucket, l.Key))
		w.check(err)
		for _, data := range written {
			if bytes.Contains(object, data[:32]) {
				t.Errorf("layer %s shows what the guest wrote", l.Id)
			}
		}
	}
}
