package agent_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/testbed"
)

var makeSamples = flag.Bool("make-samples", false, "make the samples of state directories that testdata lacks")

// A stateSample is the state directory of a release's agent that was killed with unsaved writes, and its stopped cluster.
type stateSample struct {
	release, commit string
	port            int // of its store; the node's is part of the data
}

var stateSamples = []stateSample{{"0.3", "e669cc450837c1b0a8e750dcf4057154e55e6e80", 8890}}

func (s stateSample) archive() string { return filepath.Join("testdata", "state-"+s.release+".tar.gz") }

// unsavedWork is what the volumes have, by their names.
type unsavedWork struct {
	Made       time.Time
	Sandbox    string // it is open as the volume "box"
	Checkpoint string // of that sandbox, under the token "first"
	Synced     map[string]files
	Written    map[string]files
}

// TestStoredVolumesOpen starts today's agent on each sample, as if its machine had run on, and as after a reboot.
func TestStoredVolumesOpen(t *testing.T) {
	t.Parallel()
	for _, s := range stateSamples {
		t.Run(s.release+"/InTheSameBoot", func(t *testing.T) {
			h, work := s.open(t, true)
			h.wantWritten(work)
		})
		t.Run(s.release+"/AfterAReboot", func(t *testing.T) {
			h, work := s.open(t, false)
			h.wantSynced(work)
		})
	}
}

// TestUnsavedWritesOutlastTheUpgrade takes the steps that the changelog gives: first the nodes, and then the agent.
func TestUnsavedWritesOutlastTheUpgrade(t *testing.T) {
	previous := localtest.LastRelease(t)
	for name, replace := range map[string]func(host){
		"Reload": func(h host) {
			server := h.Status().ServerPid
			h.Signal(syscall.SIGHUP)
			h.AwaitSuccessor(server)
		},
		"Kill": func(h host) {
			h.KillAll()
			h.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := enterCluster(t, olderNodes(previous, local.Options{Nodes: 3}))
			h := w.newHost()
			program := filepath.Join(t.TempDir(), "tidemark")
			w.check(os.Symlink(previous, program))
			h.Command[0] = program
			h.start()
			work := h.leaveUnsavedWork(previous)

			for _, node := range w.cluster.Nodes() {
				node.Stop()
				node.Command[0] = localtest.Binary(t)
			}
			for _, node := range w.cluster.Nodes() {
				w.check(node.Start())
			}
			w.wantSnapshot(h.checkpoint("box"), work.Written["box"])
			w.writeAt(h.Path("box", "disk"), work.Written["box"]["disk"], noise(page), 6*page+1)

			w.check(errors.Join(os.Remove(program), os.Symlink(localtest.Binary(t), program)))
			replace(h)
			h.wantWritten(work)
			w.eventually("all holds are released", func() bool { return w.holds(h.Status().Holder) == 0 })
		})
	}
}

// TestMakeSamples never replaces an archive, since users' data is not made again either.
func TestMakeSamples(t *testing.T) {
	for _, s := range stateSamples {
		if _, err := os.Stat(s.archive()); err == nil {
			continue
		}
		if !*makeSamples {
			t.Fatalf("%s is missing; run this test with -make-samples", s.archive())
		}
		t.Run(s.release, s.make)
	}
}

func olderNodes(program string, o local.Options) local.Options {
	o.Shards = sandboxShards
	o.NodeBinary = func(config.Node) string { return program }
	o.SaveNode = testbed.SaveWithoutDefaults
	return o
}

// enterCluster returns a world with no tap before its store, and no settings that only tidemark-lab takes.
func enterCluster(t *testing.T, o local.Options) *world {
	agenttest.NeedFUSE(t)
	o.Configure = func(_ int, c *config.Node) { c.CacheMiB = 32 }
	w := &world{T: t, cluster: localtest.Start(t, o)}
	var cancel context.CancelFunc
	w.ctx, cancel = context.WithTimeout(context.Background(), 4*timeout)
	t.Cleanup(cancel)
	var err error
	w.sdk, err = client.New(client.Config{Nodes: w.cluster.File().URLs()})
	w.check(err)
	t.Cleanup(func() { w.check(w.sdk.Close(w.ctx)) })
	return w
}

// reservePorts waits until no other run of the tests on this machine uses the sample's ports.
func (s stateSample) reservePorts(t *testing.T) {
	(&world{T: t}).eventually("the sample's ports are free", func() bool {
		lock, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", s.port+4))
		if err == nil {
			t.Cleanup(func() { lock.Close() })
		}
		return err == nil
	})
}

// newSampleHost returns a host with the state directory and the boot ID that are in a sample's directory.
func (w *world) newSampleHost(dir, program string) host {
	h := w.newHost("--host", "sample")
	h.Command[0] = program
	h.isolate("mount --bind " + filepath.Join(dir, "boot_id") + " /proc/sys/kernel/random/boot_id")
	return h
}

func (w *world) execute(program string, args ...string) {
	w.Helper()
	if output, err := w.runProgram(program, args); err != nil {
		w.Fatalf("%s %v: %v\n%s", program, args, err, output)
	}
}

func (s stateSample) make(t *testing.T) {
	s.reservePorts(t)
	dir := t.TempDir()
	program := localtest.BinaryAt(t, s.commit)
	w := enterCluster(t, olderNodes(program, local.Options{Dir: dir, Nodes: 1, Port: s.port}))
	w.check(os.WriteFile(filepath.Join(dir, "boot_id"), fmt.Appendf(nil, "%x\n", noise(16)), 0o600))
	h := w.newSampleHost(dir, program)
	h.start()
	work := h.leaveUnsavedWork(program)
	h.KillAll()
	work.Made = time.Now()
	text, err := json.Marshal(work)
	w.check(errors.Join(err, os.WriteFile(filepath.Join(dir, "contents.json"), text, 0o600)))
	w.check(w.cluster.Close())
	w.execute("tar", "--sparse", "--exclude=state/cache", "-czf", s.archive(),
		"-C", dir, "contents.json", "boot_id", "plan.json", "master.key", "store1", "node1", "-C", filepath.Dir(h.State), "state")
}

func (s stateSample) open(t *testing.T, sameBoot bool) (h host, work unsavedWork) {
	s.reservePorts(t)
	dir := t.TempDir()
	w := &world{T: t}
	w.check(exec.Command("tar", "--no-same-owner", "-xzf", s.archive(), "-C", dir).Run())
	text, err := os.ReadFile(filepath.Join(dir, "contents.json"))
	w.check(errors.Join(err, json.Unmarshal(text, &work)))
	if time.Now().Before(work.Made) {
		testreport.CannotRun(t, "this machine's clock is before the making of the sample, at ", work.Made)
	}
	w = enterCluster(t, local.Options{Dir: dir})
	if !sameBoot {
		w.check(os.WriteFile(filepath.Join(dir, "boot_id"), fmt.Appendf(nil, "%x\n", noise(16)), 0o600))
	}
	h = w.newSampleHost(dir, localtest.Binary(t))
	w.execute("mv", filepath.Join(dir, "state"), h.State)
	h.start()
	return h, work
}

// leaveUnsavedWork leaves synced writes and later ones in a sandbox, in a volume whose snapshot is deleted, and in a new volume.
func (h host) leaveUnsavedWork(program string) unsavedWork {
	w := h.w
	work := unsavedWork{Sandbox: "ml/box", Synced: map[string]files{}, Written: map[string]files{}}
	template := files{"disk": noise(8 * page), "cut": noise(2 * page), "removed": noise(100)}
	snapshot := w.pushWith(program, template)
	w.execute(program, "sandbox", "create", work.Sandbox, snapshot)
	w.execute(program, h.command("open", "box", "--sandbox", work.Sandbox)...)
	h.open("plain", snapshot)
	w.execute(program, "rm", snapshot, "--now", "--yes")
	h.create("new", map[string]int64{"disk": 8 * page, "cut": 2 * page, "removed": 100})
	work.Written["box"] = template.clone()
	work.Written["plain"] = template.clone()
	work.Written["new"] = files{"disk": make([]byte, 8*page), "cut": make([]byte, 2*page)}

	w.writeAt(h.insidePath("box", "disk"), work.Written["box"]["disk"], noise(page), 0)
	first, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "box", Token: "first"})
	w.check(err)
	work.Checkpoint = first.Snapshot.Id

	for name, content := range work.Written {
		path := func(file string) string { return h.insidePath(name, file) }
		w.writeAt(path("disk"), content["disk"], noise(page+300), page-100)
		w.writeAt(path("disk"), content["disk"], make([]byte, page), 3*page)
		content["cut"] = content["cut"][:page+5]
		content["made"] = noise(200)
		delete(content, "removed")
		w.check(errors.Join(os.Truncate(path("cut"), page+5), os.WriteFile(path("made"), content["made"], 0o600), os.Remove(path("removed"))))
		for file := range content {
			synced, err := os.OpenFile(path(file), os.O_WRONLY, 0)
			w.check(err)
			w.check(errors.Join(synced.Sync(), synced.Close()))
		}
		work.Synced[name] = content.clone()
		w.writeAt(path("disk"), content["disk"], noise(page), 5*page)
	}
	return work
}

// wantWritten wants every write to be read and saved, and the sandbox to have kept its writer.
func (h host) wantWritten(work unsavedWork) {
	w := h.w
	if again := h.volume("checkpoint", "box", "--token", "first"); again != work.Checkpoint {
		w.Errorf("a token made %s, and after the upgrade %s", work.Checkpoint, again)
	}
	for name, content := range work.Written {
		for file, want := range content {
			w.wantFile(h.insidePath(name, file), want)
		}
		w.wantError("the close of "+name, h.closeIfSaved(name), api.UnsavedWrites)
		w.wantSnapshot(h.checkpoint(name), content)
		w.check(h.closeIfSaved(name))
	}
	w.wantSnapshot(work.Sandbox, work.Written["box"])
}

// wantSynced wants the synced writes to be saved. The later one may be there or not.
func (h host) wantSynced(work unsavedWork) {
	w := h.w
	for name, want := range work.Synced {
		w.wantError("the close of "+name, h.closeIfSaved(name), api.UnsavedWrites)
		args := []string{"checkpoint", name, "--as-is"}
		if name == "box" {
			args = append(args, "--save-as", "ml/rescued")
		}
		saved := h.volume(args...)
		dir := w.TempDir()
		w.run("restore", saved, dir)
		disk, err := os.ReadFile(filepath.Join(dir, "disk"))
		w.check(err)
		if slices.Equal(disk, work.Written[name]["disk"]) {
			want = work.Written[name]
		}
		w.wantSnapshot(saved, want)
		w.check(h.closeIfSaved(name))
	}
}
