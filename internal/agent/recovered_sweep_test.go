package agent_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
)

func TestASweepAfterARebootSavesOnlyTheSandboxesThatExist(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	w, h := s.w, s.host
	key := strings.Fields(w.run("api-key", "create", "example", "--write", "ml", "--read", "default", "--sign-grants"))
	for name, isDeleted := range map[string]bool{"ml/kept": false, "ml/deleted": true} {
		content := files{"disk": noise(4 * page), "state": noise(page)} // with no memory, that is plain data
		w.run("sandbox", "create", name, w.push(content))
		h.KillAll()
		h.boot(recoveredCard)
		h.volume("open", "vm", "--grant", s.signed(client.Grant{Sandbox: w.sandbox(name).Id}, time.Hour))
		rescued := fmt.Sprint(name, ".recovered-", w.sandbox(name).Generation)
		h.writeAndCrash(content)
		if listed := h.listed("vm"); !listed.GetSandbox().GetDeposed() {
			t.Fatalf("the volume is not listed as its sandbox's deposed writer: %v", listed)
		}
		if isDeleted {
			w.run("sandbox", "delete", name)
		}
		sweep := exec.CommandContext(w.ctx, "python3", "-B", "../../examples/scheduler/scheduler.py", "sweep", "web-17")
		sweep.Env = []string{
			"PYTHONPATH=../../sdk/python/src", "TIDEMARK_AGENTS=web-17=" + h.Socket(), "TIDEMARK_API_KEY=" + key[len(key)-1],
			"TIDEMARK_NODE=" + strings.Join(w.cluster.File().URLs(), ","), "TIDEMARK_AUTHORITY=" + s.credential,
		}
		if output, err := sweep.CombinedOutput(); err != nil {
			t.Fatalf("the sweep got %v: %s", err, output)
		}
		w.eventually("all holds are released", func() bool { return w.holds(h.Status().Holder) == 0 })
		if !isDeleted {
			w.wantSnapshot(w.sandbox(rescued).Head, content)
		} else if _, err := w.sdk.Sandbox(w.ctx, rescued); err == nil {
			t.Error("a deleted sandbox's work was saved")
		}
	}
}
