//go:build large

package realvm

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/guest"
)

const hostImages = "../../.tools/emulated-host"

// The agent, Firecracker and a Linux guest all run in an emulated host, so this machine needs no KVM.
func TestLinuxUnderFirecracker(t *testing.T) {
	needFirecracker(t)
	needProgram(t, guest.QEMU)
	if _, err := os.Stat(hostImages + "/host.cpio"); err != nil {
		testreport.CannotRun(t, "make firecracker builds its images: ", err)
	}
	small := local.Options{Nodes: 1, Shards: 1} // the emulation needs the cores
	t.Run("guide", func(t *testing.T) {
		t.Parallel()
		r := newRigOf(t, small)
		r.inEmulatedHost("new_host\n" + r.guideScript())
	})
	scenarios, _ := filepath.Glob("linux/scenarios/*.sh") // the pattern is valid
	for _, path := range scenarios {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".sh"), func(t *testing.T) {
			t.Parallel()
			r := newRigOf(t, small)
			r.inEmulatedHost(string(r.read(path)))
		})
	}
}

// inEmulatedHost runs a script, which may use the functions of linux/lib.sh.
func (r rig) inEmulatedHost(script string) {
	var ports []string
	for _, process := range r.cluster.Processes() {
		address, err := url.Parse(process.URL)
		r.check(err)
		ports = append(ports, address.Port())
	}
	settings := fmt.Sprintf("export TIDEMARK_NODE=%s PORTS='%s'\n", r.cluster.Nodes()[0].URL, strings.Join(ports, " "))
	dir := r.tempDir()
	r.install(dir + "/root/usr/bin")
	r.check(os.WriteFile(dir+"/root/settings", []byte(settings), 0o600))
	r.check(os.WriteFile(dir+"/root/scenario.sh", []byte(script), 0o600))

	ctx, cancel := context.WithTimeout(r.t.Context(), 25*time.Minute)
	defer cancel()
	var output strings.Builder
	cmd := exec.CommandContext(ctx, "linux/run.sh", hostImages, dir)
	cmd.Stdout = io.MultiWriter(&output, r.t.Output())
	cmd.Stderr = cmd.Stdout
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	r.check(cmd.Run())
	if !strings.Contains(output.String(), "The scenario has passed.") {
		r.t.Fatal("the scenario did not reach its end")
	}
}
