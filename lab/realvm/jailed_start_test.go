//go:build large

package realvm

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/agent/vmm"
)

// This follows "The jailer" in docs/how-to/machines.md.
func TestFirecrackerIsStartedUnderTheJailer(t *testing.T) {
	r := newFirecrackerRig(t)
	programs, kernels := r.tempDir(), r.tempDir()
	r.install(programs)
	r.check(os.Chmod(kernels, 0o755))
	r.output(exec.Command("gcc", "-nostdlib", "-static", "-no-pie", "-Wl,-N,-Ttext=0x100000,-e,start,--build-id=none", "-o", kernels+"/vmlinux", "smallguest/counter.S"))
	script, err := filepath.Abs("../../deploy/jail.sh")
	r.check(err)
	r.check(os.WriteFile(programs+"/machines.toml", fmt.Appendf(nil, `[jailed]
vmm = "firecracker"
command = [%q, "100000", %q]
unconfined = true
config.machine-config = {vcpu_count = 1}
config.boot-source = {kernel_image_path = "%[2]s/vmlinux"}
config.drives = [{drive_id = "root", path_on_host = "disk", is_root_device = true, is_read_only = false, cache_type = "Writeback"}]
`, script, kernels), 0o600))
	h := host{r, agenttest.New(t, r.cluster, "--machines", programs+"/machines.toml")}
	h.Env = []string{"PATH=" + programs + ":" + os.Getenv("PATH")}
	h.Launch()
	h.AwaitReady()
	volume := func(args ...string) string {
		return strings.TrimSpace(r.tidemark(append(append([]string{"volume"}, args...), "--agent", h.State)...))
	}
	users := map[string]bool{}
	startAndCount := func(name, want string) {
		t.Cleanup(func() { _, _ = h.StopVm(context.Background(), &api.StopVmRequest{Name: name}) }) // it may be closed
		volume("start", name, "jailed")
		if got := volume("ask", name, "#"); got != want {
			t.Fatalf("%s has counted to %s, and not to %s", name, got, want)
		}
		listing, err := h.ListVolumes(r.context(), &api.ListVolumesRequest{Name: name})
		r.check(err)
		pid, err := vmm.Listener(r.context(), fmt.Sprint(h.State, "/machines/", listing.Volumes[0].Id, "/api"))
		r.check(err)
		user := strings.TrimSpace(r.output(exec.Command("stat", "-c", "%u", fmt.Sprint("/proc/", pid))))
		if user == "0" || users[user] {
			t.Errorf("%s runs as user %s, and the others as %v", name, user, users)
		}
		users[user] = true
	}

	h.create("vm", map[string]int64{"memory": 128 * mib, "disk": mib})
	startAndCount("vm", "1")
	step := volume("capture", "vm")
	volume("ask", "vm", "#")
	volume("fork", "vm", "a", "b")
	startAndCount("a", "3")
	startAndCount("b", "3")
	h.needSurvivableKills()
	h.KillServer()
	volume("rollback", "vm", "--capture", step)
	startAndCount("vm", "2")
	h.open("moved", volume("suspend", "a"))
	startAndCount("moved", "4")
	h.wantNoFallback()
	volume("close", "b", "--discard")
	if left, _ := filepath.Glob(h.State + "/machines/*"); len(left) != 2 {
		t.Errorf("two VMs have the directories %v", left)
	}
}
