package agent_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
)

func TestASweepLeavesTheSandboxesThatItsKeyCannotRead(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	w, h := s.w, s.host
	key := strings.Fields(w.run("api-key", "create", "other", "--write", "other", "--read", "default", "--sign-grants"))
	signer, err := client.NewSigner(key[len(key)-1])
	w.check(err)
	w.run("sandbox", "create", "other/box", w.push(files{"disk": noise(page)}))
	grant, err := signer.Sign(client.Grant{Host: "web-17", Sandbox: w.sandbox("other/box").Id, Namespace: "other", Deadline: time.Now().Add(time.Hour)})
	w.check(err)
	h.volume("open", "vm", "--grant", grant)
	work := noise(page)
	w.check(os.WriteFile(h.Path("vm", "disk"), work, 0o600))
	exampleSweep(h, s.credential)()
	w.wantFile(h.Path("vm", "disk"), work)
}

// overtakenRun is a run of the example scheduler that another overtakes, between its reading of the sandbox and its open.
const overtakenRun = `
import os, pathlib
from scheduler import Cluster, Scheduler
scheduler = Scheduler(Cluster(), dict([os.environ["TIDEMARK_AGENTS"].split("=")]))
reading = scheduler.sandboxes.get("ml/box")
disk = pathlib.Path(scheduler.run("ml/box", "web-17").split()[1], "disk")
disk.write_text("work")
scheduler._open(reading, "web-17", take_over=reading.generation)
assert disk.read_text() == "work"
`

func TestAnOvertakenRunDiscardsNoWriter(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	s.w.run("sandbox", "create", "ml/box", s.w.push(files{"disk": noise(page)}))
	examplePython(s.host, s.credential)("-c", overtakenRun)
}
