package agent_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
)

// isBusyWith reports whether an open or a close of a name is under way. The agent itself then says that a harmless close has waited in vain.
func (h host) isBusyWith(name string) bool {
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", h.Socket()) }}
	defer transport.CloseIdleConnections()
	body := strings.NewReader(`{"name": "` + name + `", "id": 1}`)
	req, err := http.NewRequestWithContext(h.w.ctx, http.MethodPost, "http://agent/tidemark.v1.AgentService/CloseVolume", body)
	h.w.check(err)
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("Connect-Timeout-Ms", "20")
	resp, err := transport.RoundTrip(req)
	h.w.check(err)
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	h.w.check(err)
	return strings.Contains(string(answer), "unavailable: context deadline exceeded")
}

func (h host) listed(name string) *api.Volume {
	listed, err := h.ListVolumes(h.w.ctx, &api.ListVolumesRequest{})
	h.w.check(err)
	for _, v := range listed.Volumes {
		if v.Name == name {
			return v
		}
	}
	return nil
}

// A heldSuspension has saved the volume "vm", and cannot close it while disk is open.
type heldSuspension struct {
	*pending
	snapshot string
	disk     *os.File
	hangUp   func()
}

func (h host) holdSuspension(req *api.CheckpointVolumeRequest) heldSuspension {
	w := h.w
	req.Name = "vm"
	ctx, hangUp := context.WithCancel(w.ctx)
	w.Cleanup(hangUp)
	hasBegun, resume := w.stallNextUpload()
	call := w.begin("the suspension", func() ([]byte, error) {
		resp, err := h.SuspendVolume(ctx, &api.SuspendVolumeRequest{Checkpoint: req})
		return []byte(resp.GetSnapshot()), err
	})
	w.eventually("the upload has begun", hasBegun)
	disk, err := os.OpenFile(h.insidePath("vm", "disk"), os.O_RDWR, 0)
	w.check(err)
	w.Cleanup(func() { disk.Close() })
	resume()
	w.eventually("the suspension has chosen its snapshot", func() bool {
		records, _ := filepath.Glob(filepath.Join(h.State, "volumes", "volumes", "*", "record"))
		record, _ := os.ReadFile(records[0])
		return strings.Contains(string(record), `"suspends":true`)
	})
	return heldSuspension{pending: call, snapshot: h.listed("vm").Snapshot, disk: disk, hangUp: hangUp}
}

// failSuspension returns the snapshot of a suspension that has saved the volume "vm", and has not closed it.
func (h host) failSuspension(req *api.CheckpointVolumeRequest) string {
	s := h.holdSuspension(req)
	s.hangUp()
	if s.await() == nil {
		h.w.Fatal("a volume was closed under its open disk")
	}
	server := h.Status().ServerPid
	h.Signal(unix.SIGHUP) // the call has certainly ended with its server
	h.AwaitSuccessor(server)
	h.w.check(s.disk.Close())
	return s.snapshot
}

func (h host) createWithWork(name string) files {
	content := files{"disk": noise(2 * page)}
	h.create(name, nil)
	h.w.check(os.WriteFile(h.insidePath(name, "disk"), content["disk"], 0o600))
	return content
}

func TestARepeatedSuspensionSavesAgainWhatHasBeenDeleted(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := h.createWithWork("vm")
	w.check(w.sdk.DeleteSnapshot(w.ctx, h.failSuspension(&api.CheckpointVolumeRequest{})))
	again := h.volume("suspend", "vm")
	w.wantSnapshot(again, content)
	w.check(w.sdk.DeleteSnapshot(w.ctx, again))
	h.wantRefusal(3, "snapshot_deleted", "suspend", "vm")
}

func TestARepeatedSuspensionSavesAKilledVMAgain(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("vm")
	s := h.holdSuspension(&api.CheckpointVolumeRequest{})
	w.awaitNoListener(q.events)
	first, again := t.TempDir(), t.TempDir()
	w.run("restore", s.snapshot, first)
	w.check(w.sdk.DeleteSnapshot(w.ctx, s.snapshot))
	w.check(s.disk.Close())
	if s.await() == nil {
		t.Fatal("a suspension has closed its volume after its snapshot was deleted")
	}

	w.run("restore", h.volume("suspend", "vm"), again)
	for _, name := range []string{"memory", "disk", "state"} {
		want, err := os.ReadFile(filepath.Join(first, name))
		w.check(err)
		w.wantFile(filepath.Join(again, name), want)
	}
}

func TestASuspensionGetsTheSnapshotThatItAsksFor(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := h.createWithWork("vm")
	h.failSuspension(&api.CheckpointVolumeRequest{TtlMs: time.Hour.Milliseconds()})
	snapshot, _, err := w.sdk.Snapshot(w.ctx, h.volume("suspend", "vm", "--label", "try=2"))
	w.check(err)
	if snapshot.ExpiresUnixMs != 0 || snapshot.Labels["try"] != "2" {
		t.Fatalf("a suspension with a label and no lifetime has got %v", snapshot)
	}
	w.wantSnapshot(snapshot.Id, content)
	_, err = h.SuspendVolume(w.ctx, &api.SuspendVolumeRequest{Checkpoint: &api.CheckpointVolumeRequest{Name: "vm", Namespace: "other"}})
	w.wantError("another request, after the close", err, api.TokenMismatch)
}

func TestASuspensionNamesOnlyTheLastCheckpoint(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := h.createWithWork("vm")
	s := h.holdSuspension(&api.CheckpointVolumeRequest{})
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	h.checkpoint("vm")
	w.check(s.disk.Close())
	if s.await() == nil {
		t.Fatalf("a suspension has answered %s after a later checkpoint", s.data)
	}
	w.wantSnapshot(h.volume("suspend", "vm"), content)
}

func TestARebootKeepsOnlyTheAnswersThatAreStillRight(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	reboot := func() {
		h.KillAll()
		h.boot("02:00:00:00:00:01")
	}
	h.boot("02:00:00:00:00:01")
	h.createWithWork("closed")
	saved := h.volume("checkpoint", "closed", "--token", "once")
	h.volume("close", "closed")
	content := h.createWithWork("vm")
	h.failSuspension(&api.CheckpointVolumeRequest{})
	w.writeAt(h.insidePath("vm", "disk"), content["disk"], noise(page), 0)
	h.checkpoint("vm")
	reboot()
	if answer, err := w.tidemark(h.command("suspend", "vm")...); err == nil {
		t.Errorf("a suspension has answered %s after a later checkpoint", answer)
	}
	if again := h.volume("checkpoint", "closed", "--token", "once"); again != saved {
		t.Errorf("the token of %s has answered %s", saved, again)
	}

	h.close("vm")
	h.createWithWork("vm")
	s := h.holdSuspension(&api.CheckpointVolumeRequest{})
	s.hangUp()
	_ = s.await() // it must not be repeated by itself
	reboot()
	for range 2 {
		if again := h.volume("suspend", "vm"); again != s.snapshot {
			t.Errorf("the suspension in %s has answered %s", s.snapshot, again)
		}
	}
}

func TestARebootListsAVolumeThatMayHaveLostMappedStores(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	h.boot("02:00:00:00:00:01")
	template := w.push(files{"disk": noise(page)})
	h.open("mapped", template)
	h.open("idle", template)
	h.volume("schedule", "idle", "--every", "1h")
	disk, err := os.OpenFile(h.insidePath("mapped", "disk"), os.O_RDWR, 0)
	w.check(err)
	defer disk.Close()
	h.KillAll()
	h.boot("02:00:00:00:00:01")
	if !strings.Contains(h.listed("mapped").GetError(), "mapping") || h.listed("idle") != nil {
		t.Errorf("the volumes are %v and %v", h.listed("mapped"), h.listed("idle"))
	}
	if left, _ := os.ReadDir(filepath.Join(h.State, "schedules")); len(left) > 0 {
		t.Errorf("a dropped volume has left its schedule: %v", left)
	}
	h.volume("close", "mapped")
}

func TestASuspensionEndsIfItsVMMDiesDuringTheUpload(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("vm")
	suspension, resume := h.beginSuspension(w.ctx)
	w.check(q.cmd.Process.Kill()) // nobody reaps it yet
	w.awaitNoListener(q.events)
	resume()
	w.check(suspension.await())
	h.open("vm", string(suspension.data))
	h.startQEMU("vm").awaitRunning()
}

func TestWorkWhoseCheckpointIsGoneCountsAsUnsaved(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := h.createWithWork("vm")
	w.check(w.sdk.DeleteSnapshot(w.ctx, h.checkpoint("vm")))
	h.KillServer()
	w.wantError("a close after the deletion", h.closeIfSaved("vm"), api.UnsavedWrites)
	node := w.cluster.Nodes()[0]
	node.Freeze()
	_, err := h.CloseVolume(w.within(moment), &api.CloseVolumeRequest{Name: "vm"})
	node.Thaw()
	w.wantError("a close with no word from the catalog", err, api.Unavailable)

	// Neither an unchanged volume nor a checkpoint for a fork has any work of its own.
	lasting := h.checkpoint("vm")
	h.open("unchanged", lasting)
	for _, name := range []string{"vm", "unchanged"} {
		w.check(w.sdk.DeleteSnapshot(w.ctx, h.volume("checkpoint", name, "--ttl", "1h")))
	}
	w.check(h.closeIfSaved("vm"))
	w.wantSnapshot(lasting, content)
	w.check(w.sdk.DeleteSnapshot(w.ctx, lasting))
	w.check(h.closeIfSaved("unchanged"))
}

func TestACloseAsksAboutItsCheckpointWhereHostsNeedGrants(t *testing.T) {
	s := newScheduler(t)
	w, h := s.w, s.host
	content := files{"disk": noise(2 * page)}
	_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Grant: s.grant(w.push(content), "1")})
	w.check(err)
	w.check(w.sdk.DeleteSnapshot(w.ctx, s.checkpoint("vm", "1", content)))
	w.wantError("a close after the deletion", h.closeIfSaved("vm"), api.UnsavedWrites)
	suspended := h.volume("suspend", "vm")
	if again := h.volume("suspend", "vm"); again != suspended {
		t.Errorf("the suspension in %s has answered %s", suspended, again)
	}
	w.wantSnapshot(suspended, content)
}

func TestAScheduleReliesOnlyOnACheckpointThatLasts(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := h.createWithWork("vm")
	last := h.volume("checkpoint", "vm", "--ttl", "1h")
	h.volume("schedule", "vm", "--every", "1s")
	for range 2 {
		w.eventually("the schedule has saved the work", func() bool { return h.listed("vm").Snapshot != last && len(w.snapshots()) == 2 })
		for _, snapshot := range w.snapshots() {
			if snapshot.ExpiresUnixMs == 0 {
				last = snapshot.Id
			}
		}
		w.wantSnapshot(last, content)
		w.check(w.sdk.DeleteSnapshot(w.ctx, last))
	}
}

func TestAFencedHostStillAnswersForItsCheckpoints(t *testing.T) {
	s := newScheduler(t)
	w, h := s.w, s.host
	_, err := h.CreateVolume(w.ctx, &api.CreateVolumeRequest{Name: "vm", Files: map[string]int64{"disk": page}, Grant: s.grant("", "1")})
	w.check(err)
	first := h.volume("checkpoint", "vm", "--token", "once")
	_, err = w.sdk.Raw().FenceHost(w.ctx, &api.FenceHostRequest{Holder: h.Status().Holder, Reason: "a test", EvenIfAlive: true})
	w.check(err)
	h.awaitProblem("agent_fenced")
	if again := h.volume("checkpoint", "vm", "--token", "once"); again != first {
		t.Errorf("the token of %s has answered %s", first, again)
	}
	_, err = h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
	w.wantError("a new checkpoint", err, api.HolderFenced)
}

func TestAnOpensTokenMakesOneVolume(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	open := &api.OpenVolumeRequest{Name: "vm", Snapshot: w.push(files{"disk": noise(page)}), Token: "once"}
	_, err := h.OpenVolume(w.ctx, open)
	w.check(err)
	for range 2 {
		h.volume("close", "vm")
		h.KillServer()
		_, err = h.OpenVolume(w.ctx, open)
		w.wantError("the repeat of a closed volume's open", err, api.TokenExpired)
		h.open("vm", open.Snapshot)
	}
}

func TestAFailedOpenErasesNoAnswer(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.createWithWork("vm")
	gone := h.checkpoint("vm")
	answers := func() string {
		return h.volume("checkpoint", "vm", "--token", "once") + " " + h.volume("suspend", "vm")
	}
	first := answers()
	w.check(w.sdk.DeleteSnapshot(w.ctx, gone))
	h.wantRefusal(3, "deleted", "open", "vm", gone)
	if again := answers(); again != first {
		t.Errorf("the answers were %s, and are now %s", first, again)
	}
}
