package test

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/testreport"
)

func TestAttachServesWhatANamePointsToAfterAReboot(t *testing.T) {
	t.Parallel()
	if err := exec.Command("unshare", "-rm", "true").Run(); err != nil {
		testreport.CannotRun(t, err)
	}
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	const name = "sandbox:latest"
	socket := w.socketPath()
	nameAndServe := func(a *attached) *attached {
		w.cli(0, "name", "set", name, a.snapshot)
		a.snapshot = name
		w.run(a.start("--socket", socket).compare(), identical)
		w.check(a.cmd.Process.Kill())
		a.ends(-1)
		return a
	}
	nameAndServe(pushDisk(w))

	newer := pushDisk(w)
	const script = `mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"`
	newer.launcher = []string{"unshare", "-rm", "sh", "-c", script, w.file([]byte(token() + "\n"))}
	w.wantText(nameAndServe(newer).stderr.String(), "has moved since")

	// The holds that are left do not stand in for a name that is gone.
	w.cli(0, "name", "remove", name)
	w.cli(3, "attach", name)
}

func TestAttachServesNoOtherMachineUnlessItIsInsecure(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	a := pushDisk(w)
	for _, address := range []string{"0.0.0.0:0", ":0", "[::]:0"} {
		w.wantText(w.cli(2, "attach", a.snapshot, "--listen", address), "--insecure")
	}
	a.start("--listen", "0.0.0.0:0", "--insecure")
	w.expect(strings.HasPrefix(a.uri, "nbd://"), "it to listen")
	a.interrupt()
}
