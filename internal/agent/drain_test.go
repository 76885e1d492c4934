package agent_test

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
)

func TestADrainSavesWhatItCanAndNamesTheRest(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	h.startQEMU("vm")
	content := noise(mib)
	for _, name := range []string{"files", "busy"} {
		h.create(name, map[string]int64{"disk": mib})
		w.check(os.WriteFile(h.Path(name, "disk"), content, 0o600))
	}
	inUse, err := os.OpenFile(h.Path("busy", "disk"), os.O_RDWR, 0)
	w.check(err)
	defer inUse.Close()

	var said string
	w.eventually("all but the busy volume are saved", func() bool {
		output, err := w.tidemark("agent", "drain", "--agent", h.Socket(), "--timeout", "10s")
		if err == nil {
			t.Fatalf("a drain has succeeded with a volume in use:\n%s", output)
		}
		said += output + "\n"
		return len(h.volumeNames()) == 1
	})
	if !strings.Contains(said, "volume busy is still open") {
		t.Fatalf("the drain said:\n%s", said)
	}
	_, err = h.CreateVolume(w.ctx, &api.CreateVolumeRequest{Name: "late", Files: map[string]int64{"disk": mib}})
	w.wantError("a new volume", err, api.HostCordoned)

	w.check(inUse.Close())
	name, snapshot, _ := strings.Cut(w.run("agent", "drain", "--agent", h.Socket()), "  ")
	if name != "busy" || len(h.volumeNames()) != 0 || len(w.snapshots()) < 3 {
		t.Fatalf("the second drain saved %q, and left %v and the snapshots %v", name, h.volumeNames(), w.snapshots())
	}
	w.wantSnapshot(snapshot, files{"disk": content})
}

func (h host) volumeNames() (names []string) {
	listed, err := h.ListVolumes(h.w.ctx, &api.ListVolumesRequest{})
	h.w.check(err)
	for _, v := range listed.Volumes {
		names = append(names, v.Name)
	}
	return names
}

func TestOnlyAnEmptyHostLeaves(t *testing.T) {
	w := startWorld(t, 1, open, func(c *config.Node) { c.Hosts.SuspectAfter = 1200 * time.Millisecond })
	empty, full := w.startHost("--host", "empty"), w.startHost("--host", "full")
	w.startHost("--host", "stays") // Nobody is suspected while most hosts are silent.
	snapshot := w.push(files{"disk": noise(mib)})
	empty.open("vm", snapshot)
	empty.close("vm")
	full.open("vm", snapshot)
	holderOf := func(host string) *api.Holder {
		for holder, err := range w.sdk.Holders(w.ctx, host) {
			w.check(err)
			return holder
		}
		return nil
	}
	for _, h := range []host{empty, full} {
		h.Signal(syscall.SIGTERM)
		<-h.Exited()
	}
	w.eventually("the host with a volume is a suspect", func() bool { return holderOf("full").Suspect })
	if left := holderOf("empty"); left.Watched || left.Suspect || left.Fenced {
		t.Fatalf("the empty host is %v", left)
	}
	empty.start()
	w.eventually("it is watched again", func() bool { return holderOf("empty").Watched })
	empty.open("vm", snapshot)
}
