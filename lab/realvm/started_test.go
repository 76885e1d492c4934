//go:build large

package realvm

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/agenttest"
)

// listFirecrackers returns a file for --machines. The machine "wider" has a drive of the host's, which "counter" lacks,
// and "outside" has a socket elsewhere.
func (r rig) listFirecrackers(outsideSocket string) string {
	dir := r.tempDir()
	r.output(exec.Command("gcc", "-no-pie", "-nostdlib", "-static", "-Wl,-N,-Ttext=0x100000,-e,start,--build-id=none", "-o", dir+"/kernel", "smallguest/counter.S"))
	command := fmt.Sprintf("%q", *firecrackerPath)
	if *seccompFilter != "" {
		command += fmt.Sprintf(`, "--seccomp-filter", %q`, *seccompFilter)
	}
	machine := func(name, moreDrives string) string {
		return fmt.Sprintf(`[%s]
vmm = "firecracker"
command = [%s]
config.boot-source = {kernel_image_path = %q}
config.vsock = {guest_cid = 3, uds_path = "vsock"}
config.drives = [{drive_id = "root", path_on_host = "disk", is_root_device = true, is_read_only = false, cache_type = "Writeback"}%s]
`, name, command, dir+"/kernel", moreDrives)
	}
	other := fmt.Sprintf(`, {drive_id = "other", path_on_host = %q, is_root_device = false, is_read_only = true}`, r.zeros(mib))
	outside := strings.Replace(machine("outside", ""), `"vsock"}`, strconv.Quote(outsideSocket)+"}", 1) + "unconfined = true\n"
	r.check(os.WriteFile(dir+"/machines.toml", []byte(machine("counter", "")+machine("wider", other)+outside), 0o600))
	return dir + "/machines.toml"
}

func TestFirecrackerIsStartedByTheAgent(t *testing.T) {
	r := newFirecrackerRig(t)
	socket := r.tempDir() + "/outside"
	h := host{r, agenttest.Start(t, r.cluster, "--machines", r.listFirecrackers(socket))}
	volume := func(args ...string) string {
		t.Helper()
		return r.tidemark(append([]string{"volume", "--agent", h.State}, args...)...)
	}
	wantCount := func(name, want string) {
		t.Helper()
		if got := volume("ask", name, "#"); got != want {
			t.Fatalf("%s counts %q, and should count %s", name, got, want)
		}
	}
	t.Cleanup(func() {
		for _, name := range []string{"vm", "fork", "child", "moved", "wider", "misfit", "outside", "confined"} {
			_ = exec.Command(r.program, "volume", "close", name, "--discard", "--agent", h.State).Run() // VMs outlive their agent
		}
	})
	files := map[string]int64{"memory": 64 * mib, "disk": mib}
	h.create("vm", files)
	volume("start", "vm", "counter")
	wantCount("vm", "1")
	h.open("fork", volume("checkpoint", "vm"))
	volume("start", "fork", "counter")
	wantCount("fork", "2")
	h.KillServer()
	volume("start", "fork", "counter")
	wantCount("fork", "3")
	wantCount("vm", "2")
	step := volume("capture", "fork")
	wantCount("fork", "4")
	volume("fork", "fork", "child")
	volume("rollback", "fork", "--capture", step)
	volume("start", "child", "counter")
	volume("start", "fork", "counter")
	wantCount("child", "5")
	h.open("moved", volume("suspend", "fork"))
	volume("start", "moved", "counter")
	wantCount("moved", "4")
	volume("stop", "vm")
	volume("checkpoint", "vm", "--no-vm")
	volume("close", "vm")

	h.create("wider", files)
	volume("start", "wider", "wider")
	wantCount("wider", "1")
	h.open("misfit", volume("suspend", "wider"))
	if _, err := h.StartVm(h.context(), &api.StartVmRequest{Name: "misfit", Machine: "counter"}); !errors.Is(err, api.DoesNotFit) {
		t.Fatalf("a saved VM with a drive that its machine lacks got %v", err)
	}
	volume("start", "misfit", "wider")
	wantCount("misfit", "2")

	h.create("outside", files)
	volume("start", "outside", "outside")
	h.open("confined", volume("suspend", "outside"))
	r.check(os.Remove(socket))
	_, err := h.StartVm(h.context(), &api.StartVmRequest{Name: "confined", Machine: "counter"})
	if _, absent := os.Lstat(socket); err == nil || absent == nil {
		t.Errorf("a saved VM with a socket outside its directory got %v, and the socket's path gives %v", err, absent)
	}
	if fallbacks := h.fallbacks(); fallbacks != nil {
		t.Errorf("a VM was not tracked: %v", fallbacks)
	}
}
