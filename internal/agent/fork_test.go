package agent_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
)

func (h host) described(name string) *api.Volume {
	h.w.Helper()
	listed, err := h.ListVolumes(h.w.ctx, &api.ListVolumesRequest{})
	h.w.check(err)
	i := slices.IndexFunc(listed.Volumes, func(v *api.Volume) bool { return v.Name == name })
	if i < 0 {
		h.w.Fatalf("volume %s is not among %v", name, listed)
	}
	return listed.Volumes[i]
}

func TestASandboxForksAndRollsBackWhileTheBucketIsAway(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	h := w.startHost()
	start := files{"disk": noise(mib)}
	name := w.newSandbox(start)
	h.volume("open", "vm", "--sandbox", name)
	w.wantFile(h.Path("vm", "disk"), start["disk"])
	content := start.clone()
	h.scribble("vm", content)
	saved, savedContent := h.checkpoint("vm"), content.clone()
	h.scribble("vm", content)
	h.checkpoint("vm")
	h.volume("schedule", "vm", "--every", "1h")

	w.cutBucket(true)
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(64*page), 8*page)
	forking := []string{"fork", "vm", "a", "b", "--sandbox-prefix", "ml/", "--token", "step"}
	h.volume(forking...)
	forked := content.clone()
	h.scribble("vm", content)
	h.volume(forking...)
	h.wantRefusal(4, "open from another request", "fork", "vm", "c", "a")
	w.wantFile(h.Path("b", "disk"), forked["disk"])
	child := forked.clone()
	h.scribble("a", child)
	h.volume("fork", "a", "grandchild", "--token", "own")

	var rollbacks []string
	for _, target := range []struct {
		flags []string
		want  files
	}{
		{[]string{"--snapshot", saved}, savedContent},
		{[]string{"--start"}, start},
		{[]string{"--capture", "step", "--token", "last"}, forked},
	} {
		h.scribble("vm", content)
		rollbacks = append(rollbacks, h.volume(append([]string{"rollback", "vm"}, target.flags...)...))
		w.wantFile(h.Path("vm", "disk"), target.want["disk"])
		h.KillServer()
	}
	content = forked.clone()
	h.scribble("vm", content)
	h.volume("rollback", "vm", "--capture", "step", "--token", "last") // A repeat must not go back again.
	w.wantFile(h.Path("vm", "disk"), content["disk"])
	if v := h.described("vm"); v.WaitingCaptures != 4 || v.CheckpointEveryMs == 0 || v.Sandbox.GetName() != name {
		t.Errorf("after its rollbacks, the volume is %v", v)
	}
	h.close("b")

	w.cutBucket(false)
	w.wantSnapshot(h.volume("wait", "vm", "step"), forked)
	for i, want := range []files{savedContent, start, forked} {
		w.wantSnapshot(h.volume("wait", "vm", rollbacks[i]), want)
	}
	if box := w.sandbox(name); box.Sequence != 6 || box.Head != h.volume("wait", "vm", "last") {
		t.Errorf("the sandbox is %v", box)
	}
	w.wantSnapshot(h.checkpoint("vm"), content)
	if own := h.volume("wait", "a", "own"); own != w.sandbox("ml/a").Head {
		t.Errorf("the child's first checkpoint %s is not its sandbox's head", own)
	}
	w.wantSnapshot(h.checkpoint("grandchild"), child)
	if grown := h.described("grandchild").StoredBytes - h.described("vm").StoredBytes; grown > 32*page {
		t.Errorf("the forks have stored %d bytes for one page", grown)
	}
	_, err := w.sdk.Sandbox(w.ctx, "ml/b")
	w.wantError("the sandbox of a child that never saved", err, api.NotFound)

	// Its parent's snapshot is no longer the child's only way back.
	w.check(w.sdk.DeleteSnapshot(w.ctx, h.volume("wait", "vm", "step")))
	w.wantSnapshot(h.volume("wait", "a", h.volume("rollback", "a", "--start")), forked)
	h.wantRefusal(2, "no checkpoint of volume a", "rollback", "a", "--snapshot", saved)
	for _, volume := range []string{"vm", "a", "grandchild"} {
		h.volume("close", volume)
	}
	w.wantSnapshot(h.volume("wait", "vm", rollbacks[0]), savedContent)
	holder := h.Status().Holder
	w.eventually("all is released", func() bool { return w.holds(holder) == 0 && w.sandbox(name).Writer == "" })
}

func TestADeposedVolumesRollbackMovesNoHead(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	first, second := w.startHost(), w.startHost()
	content := files{"disk": noise(mib)}
	name := w.newSandbox(content)
	first.volume("open", "vm", "--sandbox", name)
	first.scribble("vm", content)
	head := first.checkpoint("vm")
	_, err := second.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Sandbox: name, TakeOver: w.sandbox(name).Generation})
	w.check(err)
	w.wantRefusal(api.SandboxTaken, first.command("wait", "vm", first.volume("rollback", "vm", "--start"))...)
	w.wantRefusal(api.SandboxTaken, first.command("rollback", "vm", "--snapshot", head)...)
	w.wantRefusal(api.UnsavedWrites, first.command("close", "vm")...)
	if box := w.sandbox(name); box.Head != head {
		t.Errorf("the sandbox is %v", box)
	}
}

func TestAChildSavesTheCaptureThatItsParentHasLost(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"disk": noise(mib), "memory": noise(mib)}
	h.open("vm", w.push(content))
	w.refusingUploads.Store(true)
	h.scribble("vm", content)
	w.writeAt(h.Path("vm", "memory.diff"), content["memory"], noise(3*page), 5*page)
	h.volume("fork", "vm", "child", "--as-is")
	h.volume("close", "vm", "--discard")
	h.KillServer()
	w.refusingUploads.Store(false)
	memory := w.mapMemory(h.Path("child", "memory"))
	memory.want("the child's memory", content["memory"])
	w.wantSnapshot(h.volume("checkpoint", "child", "--as-is"), content)
	w.check(memory.evict())
	memory.want("the child's memory after its checkpoint", content["memory"])
}

func TestForksAndRollbacksUnderGrants(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	w, h := s.w, s.host
	sign := func(g client.Grant) string {
		g.Host, g.Namespace, g.Deadline = "web-17", "ml", time.Now().Add(time.Hour)
		text, err := s.signer.Sign(g)
		w.check(err)
		return text
	}
	content := files{"disk": noise(mib)}
	name := w.newSandbox(content)
	h.volume("open", "vm", "--grant", sign(client.Grant{Sandbox: w.sandbox(name).Id}))
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(mib), 0)
	early, earlyContent := h.volume("wait", "vm", h.volume("capture", "vm", "--token", "early")), content.clone()
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(mib), 0) // Its layer takes the last one's place.
	h.volume("fork", "vm", "child", "--sandbox-prefix", "ml/", "--token", "step")
	h.volume("wait", "vm", "step")

	child := content.clone()
	h.scribble("child", child)
	w.wantRefusal(api.NotGranted, h.command("checkpoint", "child")...)
	w.run("sandbox", "create", "ml/child")
	h.volume("extend", "child", sign(client.Grant{Sandbox: w.sandbox("ml/child").Id}))
	h.checkpoint("child")
	w.wantSnapshot(w.sandbox("ml/child").Head, child)

	w.wantRefusal(api.NotGranted, h.command("rollback", "vm", "--capture", "step")...)
	h.volume("extend", "vm", sign(client.Grant{MayRollBack: true}))
	h.volume("wait", "vm", h.volume("rollback", "vm", "--capture", "step"))
	w.wantRefusal(api.NotGranted, h.command("rollback", "vm", "--snapshot", early)...)
	reading := func() string {
		text, err := s.signer.Sign(client.Grant{Host: "web-17", Snapshot: early})
		w.check(err)
		return text
	}

	w.wantRefusal(api.NotGranted, h.command("fork", "vm", "late", "--capture", "early")...)
	elsewhere, err := s.signer.Sign(client.Grant{Host: "web-18", Namespace: "ml", Deadline: time.Now().Add(time.Hour)})
	w.check(err)
	w.wantRefusal(api.NotGranted, h.command("fork", "vm", "other", "late", "--child-grant", "late="+elsewhere)...)
	w.run("sandbox", "create", "ml/late")
	for range 2 { // A repeat may have its grants signed again.
		own := sign(client.Grant{Sandbox: w.sandbox("ml/late").Id})
		h.volume("fork", "vm", "late", "other", "--token", "late", "--sandbox-prefix", "ml/", "--capture", "early", "--grant", reading(), "--child-grant", "late="+own)
	}
	h.checkpoint("late")
	w.wantSnapshot(w.sandbox("ml/late").Head, earlyContent)
	h.close("late")
	h.close("other")

	h.volume("wait", "vm", h.volume("rollback", "vm", "--snapshot", early, "--grant", reading()))
	w.wantSnapshot(w.sandbox(name).Head, earlyContent)
	rolledBack := earlyContent.clone()
	h.scribble("vm", earlyContent)
	last := h.checkpoint("vm")
	w.wantSnapshot(last, earlyContent)

	// This rollback's own capture fails for its label. The nodes let no later checkpoint carry it out once the right is gone.
	w.wantRefusal(api.NotGranted, h.command("wait", "vm", h.volume("rollback", "vm", "--snapshot", early, "--label", "not=allowed", "--grant", reading()))...)
	h.volume("extend", "vm", sign(client.Grant{}))
	h.KillServer()
	w.wantRefusal(api.NotGranted, h.command("checkpoint", "vm")...)
	if head := w.sandbox(name).Head; head != last {
		t.Fatalf("the sandbox's head has moved from %s to %s", last, head)
	}
	h.volume("extend", "vm", sign(client.Grant{MayRollBack: true}))
	w.wantSnapshot(h.checkpoint("vm"), rolledBack)
	h.volume("extend", "vm", sign(client.Grant{}))
	h.scribble("vm", rolledBack)
	w.wantSnapshot(h.checkpoint("vm"), rolledBack)
}

// seenMemory pauses the VM, and returns the part of its memory that it changes.
func (q *qemu) seenMemory() []byte {
	path := q.w.TempDir() + "/seen"
	q.w.check(q.Run("stop", nil, nil))
	q.w.check(q.Run("pmemsave", qmp.Arguments{"val": 0, "size": busyBytes, "filename": path}, nil))
	seen, err := os.ReadFile(path)
	q.w.check(err)
	return seen
}

func (h host) wantMappedStart(volume string, want []byte) {
	h.w.Helper()
	got, err := h.w.mapMemory(h.Path(volume, "memory")).read(0, len(want))
	h.w.check(err)
	h.w.wantBytes("the memory of "+volume, got, want)
}

func TestAQEMUIsForkedAndRolledBackAtACapture(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.needResend()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("vm")
	h.checkpoint("vm") // so that the chain has older bytes of the same pages
	w.refusingUploads.Store(true)
	seen := q.seenMemory()
	h.volume("fork", "vm", "a", "b", "--token", "step")
	w.check(q.Run("cont", nil, nil))
	a := h.startQEMU("a")
	h.wantMappedStart("b", seen)
	if !sameFile(w, h.Path("a", "memory"), h.Path("b", "memory")) {
		t.Error("the children do not share their memory")
	}
	h.KillServer()

	h.volume("rollback", "vm", "--capture", "step")
	if err := q.cmd.Wait(); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Errorf("the QEMU that was rolled back has ended with %v", err)
	}
	again := h.startQEMU("vm")
	h.wantMappedStart("vm", seen)
	w.refusingUploads.Store(false)
	a.wantCheckpoint(h, "a")
	again.wantCheckpoint(h, "vm")
	h.startQEMU("b").wantCheckpoint(h, "b") // It has moved to the capture's layer by now.
}

func sameFile(w *world, a, b string) bool {
	first, err := os.Stat(a)
	w.check(err)
	second, err := os.Stat(b)
	w.check(err)
	return os.SameFile(first, second)
}

func TestAFirecrackerIsForkedAndRolledBackAtACapture(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	f := h.runStandIn(false)
	w.refusingUploads.Store(true)
	f.order(order{Write: [2]int{3, 20}})
	h.volume("fork", "vm", "child", "--firecracker", f.where.Socket, "--token", "step")
	f.order(order{Write: [2]int{10, 20}})
	h.volume("rollback", "vm", "--capture", "step")
	w.refusingUploads.Store(false)
	for _, name := range []string{"child", "vm"} {
		resumed := h.launchStandIn()
		resp, err := resumed.attach(name, "")
		w.check(err)
		if !resp.Loaded || resp.Untracked != "" {
			t.Fatalf("attaching to %s has answered %v", name, resp)
		}
		resumed.order(order{Write: [2]int{15, 2}})
		w.wantMemoryOfItsState(h.volume("checkpoint", name, "--firecracker", resumed.where.Socket))
	}
}

func TestAVolumeInUseIsNotRolledBack(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"disk": noise(mib)}
	h.open("vm", w.push(content))
	h.scribble("vm", content)
	file, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR, 0)
	w.check(err)
	w.wantRefusal(api.VolumeInUse, h.command("rollback", "vm", "--start")...)
	w.check(file.Close())
	h.wantRefusal(3, "no snapshot of that capture", "rollback", "vm", "--capture", "unknown")
	h.wantRefusal(2, "give one of", "rollback", "vm")
	h.wantRefusal(2, "another child", "fork", "vm", "a", "a")
	w.wantSnapshot(h.checkpoint("vm"), content)
}
