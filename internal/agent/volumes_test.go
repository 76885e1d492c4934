package agent_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/testreport"
)

func (h host) volume(args ...string) string {
	h.w.Helper()
	return h.w.run(slices.Concat([]string{"volume"}, args, []string{"--agent", h.Socket()})...)
}

func (h host) wantRefusal(code int, words string, args ...string) {
	h.w.Helper()
	output, err := h.w.tidemark(slices.Concat([]string{"volume"}, args, []string{"--agent", h.Socket()})...)
	exit, _ := errors.AsType[*exec.ExitError](err)
	if exit == nil || exit.ExitCode() != code || !strings.Contains(output, words) {
		h.w.Fatalf("volume %v: got %v, want exit code %d and %q:\n%s", args, err, code, words, output)
	}
}

func TestCommands(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	dir := h.volume("create", "base", "disk=1MiB", "memory=64KiB", "--memory", "")
	content := files{"disk": make([]byte, mib), "memory": noise(100), "notes": []byte("new")}
	w.writeAt(dir+"/disk", content["disk"], noise(5000), 777)
	w.check(os.WriteFile(dir+"/memory", content["memory"], 0o600))
	w.check(os.WriteFile(dir+"/notes", content["notes"], 0o600))
	id := h.volume("checkpoint", "base", "--namespace", "team", "--label", "role=base", "--last")
	w.wantSnapshot(id, content)
	snapshot, _, err := w.sdk.Snapshot(w.ctx, id)
	w.check(err)
	if snapshot.Namespace != "team" || snapshot.Labels["role"] != "base" {
		t.Fatalf("the snapshot is %v", snapshot)
	}

	w.run("name", "set", "team/base:1", id)
	dir = h.volume("open", "vm", "team/base:1")
	w.wantFile(dir+"/memory", content["memory"])
	w.wantFile(dir+"/memory.diff", content["memory"])
	w.check(os.WriteFile(h.Path("base", "memory.diff"), nil, 0o600))
	h.wantRefusal(2, `--memory ""`, "open", "clash", h.volume("checkpoint", "base"))
	h.wantRefusal(2, `no file "ram"`, "open", "other", id, "--memory", "ram")
	h.wantRefusal(2, "name", "open", "../other", id)
	h.wantRefusal(3, "not_found", "open", "other", "nothing:1")
	h.wantRefusal(3, "no volume", "checkpoint", "other")
	h.wantRefusal(4, "another request", "open", "base", id)
	if listing := h.volume("list"); strings.Count(listing, "\n") != 2 || !strings.Contains(listing, id) {
		t.Fatalf("the listing is:\n%s", listing)
	}
	w.run("agent", "status", "--agent", h.State)

	disk, err := os.Open(dir + "/disk")
	w.check(err)
	defer disk.Close()
	h.volume("close", "vm")
	h.volume("close", "base")
	_, err = os.Stat(dir)
	w.wantError("a closed volume's directory", err, os.ErrNotExist)
	h.volume("open", "vm", id)
	_, err = disk.ReadAt(make([]byte, 1), 0)
	w.wantError("a closed volume's file", err, syscall.ESTALE)
	h.volume("close", "vm")
	w.eventually("all holds are released", func() bool { return w.holds(h.Status().Holder) == 0 })
}

func TestCallsAreSafeToRepeat(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"disk": noise(mib)}
	snapshot := w.push(content)
	h := w.startHost()
	open := func() *api.Volume {
		resp, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Snapshot: snapshot, Token: "once"})
		w.check(err)
		return resp.Volume
	}
	first := open()
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	request := &api.CheckpointVolumeRequest{Name: "vm", Token: "once"}
	checkpoint := func() ([]byte, error) {
		resp, err := h.CheckpointVolume(w.ctx, request)
		return []byte(resp.GetSnapshot().GetId()), err
	}
	calls := []*pending{w.begin("a checkpoint", checkpoint), w.begin("its repeat", checkpoint)}
	w.check(calls[0].await())
	calls[1].want(calls[0].data)

	h.KillServer()
	w.begin("a repeat after a kill", checkpoint).want(calls[0].data)
	if len(w.snapshots()) != 2 {
		t.Fatalf("one token made several snapshots: %v", w.snapshots())
	}
	if open().Id != first.Id {
		t.Fatal("a repeated open made another volume")
	}
	w.wantFile(h.Path("vm", "disk"), content["disk"])

	h.close("vm")
	h.close("vm")
	h.open("vm", snapshot)
	late, err := h.CloseVolume(w.ctx, &api.CloseVolumeRequest{Name: "vm", Id: first.Id})
	if err != nil || late.WasOpen {
		t.Fatalf("a late close reached the next volume of that name: %v", err)
	}
}

func TestJSONAndMetricsOnTheSocket(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	plain := http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", h.Socket())
	}}}
	defer plain.CloseIdleConnections()
	resp, err := plain.Post("http://agent/tidemark.v1.AgentService/CreateVolume", "application/json",
		strings.NewReader(`{"name": "vm", "files": {"disk": 4096}}`))
	w.check(err)
	var reply struct{ Volume struct{ Path string } }
	w.check(errors.Join(json.NewDecoder(resp.Body).Decode(&reply), resp.Body.Close()))
	w.wantFile(reply.Volume.Path+"/disk", make([]byte, page))

	resp, err = plain.Get("http://agent/metrics")
	w.check(err)
	defer resp.Body.Close()
	metrics, err := io.ReadAll(resp.Body)
	if err != nil || !strings.Contains(string(metrics), "\ntidemark_agent_volumes 1\n") {
		t.Fatalf("%v\n%s", err, metrics)
	}
}

// toolScript runs in a volume and in a local directory, which must end up the same.
const toolScript = `set -e
cp "$0" copy
dd if="$0" of=direct bs=64k oflag=direct status=none
dd if=direct of=disk bs=4k seek=3 iflag=direct conv=notrunc,fsync status=none
fallocate --punch-hole -o 5000 -l 70000 copy
fallocate -l 3MiB direct
truncate -s 1000 disk; truncate -s 300000 disk
echo one >> log; echo two >> log
mv log moved; chmod 600 moved; touch moved
cp --sparse=always direct sparse
cp copy gone; rm gone
python3 -c '
import mmap
with open("copy", "r+b") as f, mmap.mmap(f.fileno(), 0, access=mmap.ACCESS_COPY) as m:
    open("mapped", "wb").write(m[::-1])'
`

func TestOrdinaryTools(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("work", nil)
	input := filepath.Join(t.TempDir(), "input")
	w.check(os.WriteFile(input, noise(mib), 0o600))
	local := t.TempDir()
	for _, dir := range []string{local, h.Path("work", "")} {
		script := exec.Command("sh", "-c", toolScript, input)
		script.Dir = dir
		output, err := script.CombinedOutput()
		if err != nil {
			t.Fatalf("in %s: %v\n%s", dir, err, output)
		}
	}
	want := files{}
	entries, err := os.ReadDir(local)
	w.check(err)
	for _, entry := range entries {
		want[entry.Name()], err = os.ReadFile(filepath.Join(local, entry.Name()))
		w.check(err)
	}
	w.writeThroughSharedMapping(h.Path("work", "copy"), want["copy"])
	w.wantSnapshot(h.checkpoint("work"), want)
	w.wantError("making a hidden file", os.WriteFile(h.Path("work", ".tidemark.vmm"), nil, 0o600), syscall.EPERM)
}

func (w *world) writeThroughSharedMapping(path string, model []byte) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	w.check(err)
	defer file.Close()
	pages, err := unix.Mmap(int(file.Fd()), 0, len(model), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	w.check(err)
	copy(pages[12345:], "through a shared mapping")
	copy(model[12345:], "through a shared mapping")
	w.check(errors.Join(unix.Msync(pages, unix.MS_SYNC), unix.Munmap(pages)))
}

func TestListingManyFiles(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	sizes := map[string]int64{}
	for i := range 1000 {
		sizes[fmt.Sprintf("%0100d", i)] = 0
	}
	h.create("many", sizes)
	entries, err := os.ReadDir(h.Path("many", ""))
	if err != nil || len(entries) != len(sizes) {
		t.Fatalf("got %d names: %v", len(entries), err)
	}
}

func TestAJailedUserReachesOnlyItsVolume(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": mib, "disk": mib})
	outer := filepath.Dir(h.Mount)
	jail := filepath.Join(outer, "jail")
	w.check(errors.Join(os.Chmod(outer, 0o755), os.Mkdir(jail, 0o755), unix.Mount(h.Path("vm", ""), jail, "", unix.MS_BIND, "")))
	defer func() { w.check(unix.Unmount(jail, unix.MNT_DETACH)) }()
	asUser := func(script string) error {
		cmd := exec.Command("sh", "-ec", script)
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 4321, Gid: 4321}}
		return cmd.Run()
	}
	if asUser("true") != nil {
		testreport.CannotRun(t, "this test needs to become another user")
	}
	w.check(asUser("cd " + jail + "; cat memory > disk; echo saved > state"))
	if asUser("cat "+h.Path("vm", "state")) == nil {
		t.Fatal("any user can read any volume")
	}
	w.wantFile(h.Path("vm", "state"), []byte("saved\n"))
}

func TestFioVerifiesADiskThroughKills(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.needResend()
	h.open("vm", w.push(files{"disk": noise(16 * mib)}))
	fio := func(volume string, args ...string) *pending {
		cmd := exec.CommandContext(w.ctx, needProgram(t, "fio"), append([]string{
			"--name=job", "--filename=" + h.Path(volume, "disk"), "--size=16m", "--rw=randwrite", "--bsrange=512-256k",
			"--direct=1", "--ioengine=libaio", "--iodepth=16", "--verify=crc32c", "--verify_fatal=1", "--verify_state_save=0",
		}, args...)...)
		return w.begin("fio", func() ([]byte, error) {
			output, err := cmd.CombinedOutput()
			if err != nil {
				return nil, fmt.Errorf("%w\n%s", err, output)
			}
			return nil, nil
		})
	}
	writing := fio("vm", "--rate=16m")
	for !writing.isDone() {
		h.checkpoint("vm")
		h.KillServer()
	}
	writing.want(nil)

	// Another host must find fio's blocks in the last checkpoint.
	snapshot := h.checkpoint("vm")
	h = w.startHost()
	h.open("fork", snapshot)
	fio("fork", "--verify_only").want(nil)
}

// Without a token, each call makes a snapshot, even if the caller sends one request again and again.
func TestAReusedRequestSavesTheNewWrites(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	disk := make([]byte, mib)
	h.create("vm", map[string]int64{"disk": mib})
	request := &api.CheckpointVolumeRequest{Name: "vm"}
	for turn := range 3 {
		w.writeAt(h.Path("vm", "disk"), disk, noise(page), turn*page)
		resp, err := h.CheckpointVolume(w.ctx, request)
		w.check(err)
		w.wantSnapshot(resp.Snapshot.Id, files{"disk": disk})
	}
}

// A lifetime that no node would accept is refused before any work, and fails no volume.
func TestALifetimeThatIsTooLongIsRefusedAtOnce(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"disk": mib})
	longest := api.MaxLifetime.Milliseconds()
	_, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm", TtlMs: longest + 1})
	w.wantError("a lifetime of more than 200 years", err, api.InvalidArgument)
	for _, problem := range h.Status().Problems {
		if problem.Kind == "agent_volume_failed" {
			t.Fatalf("the request was carried out as far as the publish: %s", problem.What)
		}
	}
	_, err = h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm", TtlMs: longest})
	w.check(err)
}
