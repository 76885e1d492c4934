package agent_test

import (
	"fmt"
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

// sweepThatKeeps is a sweep that must advise saving the volumes that its arguments name, and no others.
const sweepThatKeeps = `
import os, sys
from scheduler import Cluster, Scheduler
try:
    Scheduler(Cluster(), dict([os.environ["TIDEMARK_AGENTS"].split("=")])).sweep("web-17")
except SystemExit as failure:
    kept = [line.split(":")[0] for line in failure.code.splitlines() if "--save-as" in line]
    assert sorted(kept) == sorted(sys.argv[1:]), failure.code
else:
    sys.exit("the sweep has succeeded")
`

func TestASweepKeepsWhatASalvageHasForgotten(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	w, h := s.w, s.host
	python := examplePython(h, s.credential)
	template := w.push(files{"disk": noise(page)})
	work := map[string][]byte{}
	open := func(name string) {
		w.run("sandbox", "create", "ml/"+name, template)
		h.volume("open", name, "--grant", s.signed(client.Grant{Sandbox: w.sandbox("ml/" + name).Id}, time.Hour))
		work[name] = noise(page)
		w.check(os.WriteFile(h.Path(name, "disk"), work[name], 0o600))
	}
	depose := func(name string, command ...string) {
		w.run(append(command, "--take-over", fmt.Sprint(w.sandbox("ml/"+name).Generation))...)
	}
	open("deleted")
	h.checkpoint("deleted")
	depose("deleted", "sandbox", "delete", "ml/deleted", "--now")
	for _, name := range []string{"deleted-unsaved", "deleted-running"} {
		open(name)
		depose(name, "sandbox", "delete", "ml/"+name, "--now")
	}
	disk, err := os.OpenFile(h.Path("deleted-running", "disk"), os.O_RDWR, 0)
	w.check(err)
	defer disk.Close()
	open("ahead")
	backup := w.backUp()
	h.checkpoint("ahead")
	depose("ahead", "sandbox", "rollback", "ml/ahead", "1")
	open("saved")
	h.checkpoint("saved")
	open("unsaved")

	w.startFrom(backup)
	w.eventually("the agent has noticed the lost grant", func() bool { return strings.HasPrefix(h.listed("unsaved").Error, "not_granted") })
	kept := []string{"ahead", "saved", "unsaved"}
	python(append([]string{"-c", sweepThatKeeps}, kept...)...)
	for _, name := range append(kept, "deleted-running") {
		w.wantFile(h.Path(name, "disk"), work[name])
	}
	if h.listed("deleted") != nil || h.listed("deleted-unsaved") != nil {
		t.Error("the volume of a deleted sandbox stays")
	}
}

// runBeforeTheFence is a run that reads the sandbox as it was before its host's last boot was fenced, however soon that is.
const runBeforeTheFence = `
import dataclasses, os, pathlib, sys
from scheduler import Cluster, Scheduler
scheduler = Scheduler(Cluster(), dict([os.environ["TIDEMARK_AGENTS"].split("=")]))
get = scheduler.sandboxes.get
scheduler.sandboxes.get = lambda name: dataclasses.replace(get(name), writer=sys.argv[1], writer_host="web-17")
assert pathlib.Path(scheduler.run("ml/box", "web-17").split()[1]).name == get("ml/box").id
assert not scheduler.agents["web-17"].list_volumes()[0].info.error
`

func TestARunAfterARebootReturnsNoDeadVolume(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	w, h := s.w, s.host
	work := noise(page)
	w.run("sandbox", "create", "ml/box", w.push(files{"disk": noise(page)}))
	h.KillAll()
	h.boot(recoveredCard)
	name := w.sandbox("ml/box").Id
	h.volume("open", name, "--grant", s.signed(client.Grant{Sandbox: name}, time.Hour))
	disk, err := os.OpenFile(h.insidePath(name, "disk"), os.O_RDWR, 0)
	w.check(err)
	defer disk.Close()
	_, err = disk.Write(work)
	w.check(err)
	h.checkpoint(name)
	earlier := h.Status().Holder
	h.KillAll()
	h.boot(recoveredCard)
	if listed := h.listed(name); listed.GetError() == "" || listed.Recovered {
		t.Fatalf("the reboot has left %v", listed)
	}
	examplePython(h, s.credential)("-c", runBeforeTheFence, earlier)
	w.wantFile(h.insidePath(name, "disk"), work)
}

const repeatedForks = `
import os
from scheduler import Cluster, Scheduler, errors
scheduler = Scheduler(Cluster(), dict([os.environ["TIDEMARK_AGENTS"].split("=")]))
generation, path = scheduler.run("ml/box", "web-17").split()
for work in ["first", "second"]:
    with open(path + "/disk", "w") as disk:
        disk.write(work)
    scheduler.checkpoint("ml/box", generation)
    scheduler.fork("ml/box", "ml/fork")
for taken in ["ml/unrelated", "ml/box"]:
    try:
        scheduler.fork("ml/box", taken)
    except errors.AlreadyExistsError:
        continue
    raise AssertionError(taken + " passes for a fork")
`

func TestARepeatedForkTakesNoOtherSandboxForItsOwn(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	for _, name := range []string{"ml/box", "ml/unrelated"} {
		s.w.run("sandbox", "create", name, s.w.push(files{"disk": noise(page)}))
	}
	examplePython(s.host, s.credential)("-c", repeatedForks)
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
