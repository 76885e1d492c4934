//go:build large

package realvm

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/slowstore"
	"github.com/tidemark/tidemark/lab/testbed"
)

const (
	page = 4 << 10
	mib  = 1 << 20
	gib  = 1 << 30
	// timeout bounds each wait. It is long, because tests assert no speeds.
	timeout = 3 * time.Minute
)

func TestMain(m *testing.M) { agenttest.Main(m) }

// A rig is a cluster behind a slow store.
type rig struct {
	t       *testing.T
	cluster *local.Cluster
	store   *slowstore.Proxy
	// unattached makes Firecrackers boot and load without asking the agent, which then saves them by their own snapshots.
	unattached bool
	// program is the tidemark of the hosts.
	program string
}

func newRig(t *testing.T) rig { return newRigOf(t, local.Options{}) }

func newRigOf(t *testing.T, o local.Options) rig {
	agenttest.NeedFUSE(t)
	store := slowstore.New()
	t.Cleanup(store.Close)
	o.Front = store.Front
	return rig{t: t, store: store, cluster: localtest.Start(t, o), program: localtest.Binary(t)}
}

// run runs a subtest on the same cluster.
func (r rig) run(name string, test func(rig)) {
	r.t.Run(name, func(t *testing.T) {
		r.t = t
		test(r)
	})
}

func (r rig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// context returns a context for one call.
func (r rig) context() context.Context {
	ctx, cancel := context.WithTimeout(r.t.Context(), timeout)
	r.t.Cleanup(cancel)
	return ctx
}

func (r rig) await(what string, done func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(timeout); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatal("gave up waiting for", what)
		}
	}
}

// tempDir is like t.TempDir, whose paths can be too long for a socket.
func (r rig) tempDir() string {
	dir, err := os.MkdirTemp("", "vm")
	r.check(err)
	r.t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func (r rig) output(cmd *exec.Cmd) string {
	r.t.Helper()
	output, err := testbed.Output(cmd)
	r.check(err)
	return output
}

func (r rig) environment() []string {
	return append(os.Environ(), "TIDEMARK_CLUSTER="+r.cluster.Path(), "TIDEMARK_STATE="+r.tempDir())
}

func (r rig) tidemark(args ...string) string {
	r.t.Helper()
	cmd := exec.CommandContext(r.context(), r.program, args...)
	cmd.Env = r.environment()
	return r.output(cmd)
}

// restore returns a new directory with a snapshot's files.
func (r rig) restore(snapshot string) string {
	r.t.Helper()
	dir := r.tempDir()
	r.tidemark("restore", snapshot, dir)
	return dir
}

func (r rig) read(path string) []byte {
	r.t.Helper()
	data, err := os.ReadFile(path)
	r.check(err)
	return data
}

// zeros returns the path of a new file that has only a hole.
func (r rig) zeros(size int64) string {
	path := r.tempDir() + "/zeros"
	r.check(os.WriteFile(path, nil, 0o600))
	r.check(os.Truncate(path, size))
	return path
}

func needProgram(t *testing.T, name string) {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		testreport.CannotRun(t, err)
	}
}

// A host is an agent, which begins with an empty cache.
type host struct {
	rig
	*agenttest.Agent
}

func (r rig) newHost() host {
	h := host{r, agenttest.New(r.t, r.cluster)}
	h.Command[0] = r.program
	if *agentCores != "" {
		h.Command = append([]string{"taskset", "--cpu-list", *agentCores}, h.Command...)
	}
	h.Launch()
	h.AwaitReady()
	r.t.Cleanup(func() {
		if lines := h.fallbacks(); lines != nil && !r.unattached {
			r.t.Log(lines)
		}
	})
	return h
}

func (h host) create(volume string, files map[string]int64) {
	h.t.Helper()
	_, err := h.CreateVolume(h.context(), &api.CreateVolumeRequest{Name: volume, Files: files})
	h.check(err)
}

func (h host) open(volume, snapshot string) {
	h.t.Helper()
	_, err := h.OpenVolume(h.context(), &api.OpenVolumeRequest{Name: volume, Snapshot: snapshot})
	h.check(err)
}

func (h host) openSandbox(volume, sandbox string) {
	h.t.Helper()
	_, err := h.OpenVolume(h.context(), &api.OpenVolumeRequest{Name: volume, Sandbox: sandbox})
	h.check(err)
}

// needSurvivableKills skips a test on a kernel that fails the requests of a server that is killed.
func (h host) needSurvivableKills() {
	h.t.Helper()
	lacks := h.Status().Lacks
	if slices.ContainsFunc(lacks, func(lack string) bool { return strings.Contains(lack, "6.9") }) {
		testreport.CannotRun(h.t, "this kernel lacks ", lacks)
	}
}
