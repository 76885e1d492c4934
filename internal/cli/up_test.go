package cli

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// An upRun is `tidemark up` in the foreground of an imagined terminal.
type upRun struct {
	*testing.T
	clusterfile.File
	cmd  *exec.Cmd
	path string
}

// background starts a command in a process group of its own, as a shell does.
func background(t *testing.T, command ...string) *exec.Cmd {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = cmd.Process.Kill() // it may have ended
		_ = cmd.Wait()
	})
	return cmd
}

func waitUntil(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("still waiting until", what)
		}
	}
}

// exists is false for a zombie too, as not every init collects orphans.
func exists(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return false
	}
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	return !bytes.Contains(stat, []byte(") Z ")) || len(threads) > 1
}

func startUp(t *testing.T, dir string, flags ...string) *upRun {
	u := &upRun{T: t, path: filepath.Join(dir, clusterfile.Name)}
	u.cmd = background(t, append([]string{localtest.Binary(t), "up", "--dir", dir}, flags...)...)
	t.Cleanup(func() {
		logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
		for _, path := range logs {
			if log, err := os.ReadFile(path); err == nil && (t.Failed() || bytes.Contains(log, []byte("DATA RACE"))) {
				t.Errorf("the end of %s:\n%s", path, log[max(0, len(log)-8000):])
				os.Remove(path) // so that an earlier run's cleanup does not repeat it
			}
		}
	})
	waitUntil(t, "up is ready", func() bool {
		if !exists(u.cmd.Process.Pid) {
			t.Fatal("up has ended")
		}
		var err error
		u.File, err = clusterfile.Load(u.path)
		return err == nil && exists(u.Store.PID) // or else a killed run left the file
	})
	return u
}

func (u *upRun) check(err error) {
	u.Helper()
	if err != nil {
		u.Fatal(err)
	}
}

func (u *upRun) childrenExist() bool {
	return slices.ContainsFunc(u.Nodes, func(n clusterfile.Node) bool { return exists(n.PID) }) ||
		slices.ContainsFunc(u.Stores(), func(s clusterfile.Store) bool { return exists(s.PID) })
}

// stop signals the whole group, as a terminal does, and wants a clean end.
func (u *upRun) stop(signal syscall.Signal) {
	u.Helper()
	u.check(syscall.Kill(-u.cmd.Process.Pid, signal))
	u.check(u.cmd.Wait())
	if _, err := os.Stat(u.path); err == nil || u.childrenExist() {
		u.Fatalf("after %v, a process or %s is left", signal, clusterfile.Name)
	}
}

func (u *upRun) withHost(do func(context.Context, *client.Host)) {
	ctx, cancel := context.WithTimeout(u.Context(), 2*time.Minute)
	defer cancel()
	c, err := client.New(client.Config{Nodes: u.URLs()})
	u.check(err)
	host, err := c.Register(ctx, rand.Text(), "boot")
	u.check(err)
	do(ctx, host)
	u.check(c.Close(ctx))
}

// saved has the layers of each snapshot that was published.
type saved map[string][]string

func (u *upRun) save(into saved) {
	u.withHost(func(ctx context.Context, host *client.Host) {
		var layers []string
		var sources []client.Source
		for i := range 20 {
			layers = append(layers, rand.Text())
			sources = append(sources, client.Bytes("memory", []byte(layers[i])))
		}
		draft, err := host.AddLayers(ctx, "", sources...)
		u.check(err)
		u.check(draft.Upload(ctx))
		snapshot, err := draft.Publish(ctx, "test", nil)
		u.check(err)
		into[snapshot.Id] = layers
	})
}

func (u *upRun) restore(all saved) {
	u.withHost(func(ctx context.Context, host *client.Host) {
		for id, layers := range all {
			hold, err := host.Pin(ctx, id)
			u.check(err)
			for i, want := range layers {
				if got, err := hold.Read(ctx, i); err != nil || string(got) != want {
					u.Fatalf("layer %d of %s: got %q, %v, want %q", i, id, got, err, want)
				}
			}
		}
	})
}

func TestUpResumesHoweverItWasStopped(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	snapshots := saved{}
	u := startUp(t, dir, "--port", "0", "--shards", "2", "--stores", "2")
	urls := u.URLs()
	if len(urls) != 3 || len(u.Stores()) != 2 {
		t.Fatalf("%d nodes and %d stores, want 3 and 2", len(urls), len(u.Stores()))
	}
	u.save(snapshots)
	for _, s := range u.Stores() {
		if files, _ := filepath.Glob(filepath.Join(s.Dir, s.Bucket, "layers/*/*/*/*")); len(files) == 0 {
			t.Errorf("%s has none of 20 layers", s.Dir)
		}
		if strings.Contains(strings.Join(s.Command, " "), s.SecretKey) {
			t.Error("a command line has the secret key")
		}
	}

	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGKILL} {
		if signal == syscall.SIGKILL {
			u.check(u.cmd.Process.Kill())
			waitUntil(t, "the children of a killed up have ended", func() bool { return !u.childrenExist() })
		} else {
			u.stop(signal)
		}
		u = startUp(t, dir)
		if !slices.Equal(u.URLs(), urls) {
			t.Fatalf("after %v, the nodes are %v and were %v", signal, u.URLs(), urls)
		}
		u.save(snapshots)
		u.restore(snapshots)
	}
	u.stop(syscall.SIGTERM)
}

func TestUpLetsProcessesBeKilledAndStartedByHand(t *testing.T) {
	t.Parallel()
	snapshots := saved{}
	u := startUp(t, t.TempDir(), "--port", "0", "--shards", "2")
	kill := func(p clusterfile.Process) {
		u.check(syscall.Kill(p.PID, syscall.SIGKILL))
		waitUntil(t, "it has ended", func() bool { return !exists(p.PID) })
	}
	u.save(snapshots)

	kill(u.Nodes[0].Process)
	u.save(snapshots)
	background(t, u.Nodes[0].Command...)
	waitUntil(t, "the node is back", func() bool {
		return exec.Command("curl", "-sf", "-m", "5", u.Nodes[0].URL+"/readyz").Run() == nil
	})

	// Now there is a majority only with the node that was started by hand.
	kill(u.Nodes[1].Process)
	kill(u.Store.Process)
	background(t, u.Store.Command...)
	u.save(snapshots)
	u.restore(snapshots)
	u.stop(syscall.SIGINT)
}

func TestUpSaysWhatIsInTheWay(t *testing.T) {
	t.Parallel()
	refuses := func(want string, args ...string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		out, err := exec.CommandContext(ctx, localtest.Binary(t), args...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%v: got %v and %q, want a failure that says %q", args, err, out, want)
		}
	}
	dir := t.TempDir()
	u := startUp(t, dir, "--port", "0", "--nodes", "1", "--shards", "1")
	address := strings.TrimPrefix(u.Store.URL, "http://")
	_, port, _ := net.SplitHostPort(address)

	refuses("in use by a running cluster", "up", "--dir", dir)
	refuses("in use by another store", u.Store.Command[1:]...)
	refuses("choose another --port", "up", "--dir", t.TempDir(), "--port", port)
	refuses("nodes: use 1 or more", "up", "--dir", t.TempDir(), "--nodes", "0")
	if _, err := clusterfile.Load(u.path); err != nil {
		t.Errorf("a refused up disturbed the running one: %v", err)
	}
	u.save(saved{})
	u.stop(syscall.SIGINT)

	refuses("was made with --nodes 1, not 3", "up", "--dir", dir, "--nodes", "3")
	squatter, err := net.Listen("tcp", address)
	u.check(err)
	defer squatter.Close()
	refuses("needs that port", "up", "--dir", dir)
}
