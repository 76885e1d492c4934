package test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/life"
	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func (a *attached) awaitTicket() {
	eventually(a.world, "attach has its ticket", func() bool {
		journals, _ := filepath.Glob(filepath.Join(filepath.Dir(a.cluster.Path()), "state/*/*/*.journal"))
		return slices.ContainsFunc(journals, func(path string) bool {
			text, _ := os.ReadFile(path)
			return bytes.Contains(text, []byte(`"signed"`))
		})
	})
}

func TestASalvageWaitsForAKilledAttachOnlyWhileItsVMMayRun(t *testing.T) {
	t.Parallel()
	for name, endVM := range map[string]func(w *world, hold string){
		"Released": func(w *world, hold string) { w.cli(0, "release", hold) },
		"Rebooted": func(w *world, _ string) {
			if err := exec.Command("unshare", "-rm", "true").Run(); err != nil {
				testreport.CannotRun(w.T, err)
			}
			if life.MachineFingerprint() == "" {
				testreport.CannotRun(w.T, "nothing shows that this machine is the same after a reboot")
			}
			const script = `mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"`
			push := w.command("unshare", "-rm", "sh", "-c", script, w.file([]byte(token()+"\n")), localtest.Binary(w), "push", "disk="+w.file([]byte("any")))
			push.Env = append(push.Env, "TIDEMARK_HOLDER=")
			w.run(push, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
			a := pushDisk(w).start("--socket", w.socketPath())
			a.awaitTicket()
			hold := w.holds(w.host)[0]
			a.crash()
			w.restoreFrom(w.cli(0, "backup", "take"))
			w.cli(0, "fsck")
			_, err := w.sdk.Raw().ResumeCollector(w.within(2*time.Second), &api.ResumeCollectorRequest{Restored: true})
			w.wantError(err, api.Unavailable)

			endVM(w, hold)
			w.cli(0, "gc", "resume", "--restored", "--yes")
		})
	}
}
