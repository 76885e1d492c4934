package agent_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// startRebootableScheduler gives the scheduler a host that can be rebooted.
func startRebootableScheduler(t *testing.T) scheduler {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	s.host.KillAll()
	s.host.boot(recoveredCard)
	return s
}

// openBox opens the sandbox ml/box as a volume.
func (s scheduler) openBox(name string) {
	s.host.volume("open", name, "--grant", s.signed(client.Grant{Sandbox: s.w.sandbox("ml/box").Id}, time.Hour))
}

func TestASweepClosesAVolumeThatARebootEmptiedDuringACheckpoint(t *testing.T) {
	s := startRebootableScheduler(t)
	w, h := s.w, s.host
	sweep := exampleSweep(h, s.credential)
	w.run("sandbox", "create", "ml/box", w.push(files{"disk": noise(page)}))
	s.openBox("vm")
	w.check(os.WriteFile(h.insidePath("vm", "disk"), noise(page), 0o600))
	h.checkpoint("vm")
	w.check(os.WriteFile(h.insidePath("vm", "disk"), noise(page), 0o600))
	h.abandonPublish(&api.CheckpointVolumeRequest{Name: "vm"})
	h.KillAll()
	w.refusingHeads.Store(false)
	h.boot(recoveredCard)
	if listed := h.listed("vm"); listed == nil || listed.Snapshot != "" || listed.Recovered {
		t.Fatalf("the reboot has left %v", listed)
	}
	sweep()
	if listed := h.listed("vm"); listed != nil {
		t.Errorf("the sweep has left %v", listed)
	}
}

// refusedRun moves a sandbox to a host whose volume is ahead of it, as after a salvage.
const refusedRun = `
import dataclasses, os, sys
from scheduler import Cluster, Scheduler, errors
scheduler = Scheduler(Cluster(), dict([os.environ["TIDEMARK_AGENTS"].split("=")]))
get = scheduler.sandboxes.get
scheduler.sandboxes.get = lambda name: dataclasses.replace(get(name), sequence=0, writer="another", writer_host="web-18")
scheduler._stop = lambda box, save: sys.exit("the sandbox was stopped for a host that refuses it")
try:
    scheduler.run("ml/box", "web-17")
except errors.UnsavedWritesError:
    sys.exit()
sys.exit("the volume was discarded")
`

func TestADeposedVolumeWhoseCheckpointWasPrunedHoldsUpNoSandbox(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes, func(c *config.Node) { c.Collector.TokenWindow = 15 * time.Second }))
	w, h := s.w, s.host
	python := examplePython(h, s.credential)
	w.run("sandbox", "create", "ml/box", w.push(files{"disk": noise(page)}))
	name := w.sandbox("ml/box").Id
	s.openBox(name)
	w.check(os.WriteFile(h.Path(name, "disk"), noise(page), 0o600))
	h.checkpoint(name)
	old := w.sandbox("ml/box")
	h.volume("open", "next", "--grant", s.signed(client.Grant{Sandbox: name, TakeOver: old.Generation}, time.Hour))
	for _, volume := range []string{name, "next"} {
		w.check(os.WriteFile(h.Path(volume, "disk"), noise(page), 0o600))
	}
	h.checkpoint("next")
	h.volume("close", "next")
	_, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: name})
	if !errors.Is(err, api.SandboxTaken) && !errors.Is(err, api.SandboxMoved) {
		t.Fatalf("the deposed volume's checkpoint got %v", err)
	}
	w.deleteNow(old.Head)
	python("-c", refusedRun)
	w.eventually("the checkpoint is forgotten", func() bool {
		_, _, err := w.sdk.Snapshot(w.ctx, old.Head)
		return errors.Is(err, api.NotFound)
	})
	python("../../examples/scheduler/scheduler.py", "run", "ml/box", "web-17")
	if listed := h.listed(name); listed.GetSandbox().GetSequence() != 2 {
		t.Errorf("the host has %v", listed)
	}
}

// failingSweep is a sweep that may fail. With the argument "early", the agent has not yet noticed a salvage.
const failingSweep = `
import contextlib, dataclasses, os, sys
from scheduler import Cluster, Scheduler
scheduler = Scheduler(Cluster(), dict([os.environ["TIDEMARK_AGENTS"].split("=")]))
if "early" in sys.argv:
    volumes = scheduler.agents["web-17"].list_volumes()
    for volume in volumes:
        volume.info = dataclasses.replace(volume.info, error="")
    scheduler.agents["web-17"].list_volumes = lambda: volumes
with contextlib.suppress(SystemExit):
    scheduler.sweep("web-17")
`

func TestASweepKeepsTheSyncedWritesOfAForgottenSandboxAfterAReboot(t *testing.T) {
	s := startRebootableScheduler(t)
	w, h := s.w, s.host
	python := examplePython(h, s.credential)
	template := w.push(files{"disk": noise(page)})
	backup := w.backUp()
	w.run("sandbox", "create", "ml/box", template)
	s.openBox("vm")
	disk, err := os.OpenFile(h.insidePath("vm", "disk"), os.O_WRONLY|os.O_SYNC, 0)
	w.check(err)
	_, err = disk.Write(noise(page))
	w.check(errors.Join(err, disk.Close()))
	h.KillAll()
	w.startFrom(backup)
	h.boot(recoveredCard)
	python("-c", sweepThatKeeps, "vm")
	if !h.listed("vm").GetRecovered() {
		t.Error("the only copy of the synced writes is gone")
	}
}

func TestASweepKeepsAForgottenSandboxBeforeItsAgentHasNoticed(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	w, h := s.w, s.host
	python := examplePython(h, s.credential)
	template := w.push(files{"disk": noise(page)})
	backup := w.backUp()
	w.run("sandbox", "create", "ml/box", template)
	s.openBox("vm")
	w.check(os.WriteFile(h.Path("vm", "disk"), noise(page), 0o600))
	w.startFrom(backup)
	python("-c", failingSweep, "early")
	if h.listed("vm") == nil {
		t.Fatalf("the only copy of the writes is gone")
	}
}

func TestASweepClosesTheRecoveredVolumeOfAPurgedSandbox(t *testing.T) {
	bug := knownbug.Open(t, "sweep-keeps-what-was-deleted")
	s := startRebootableScheduler(t)
	w, h := s.w, s.host
	content := files{"disk": noise(4 * page)}
	w.run("sandbox", "create", "ml/box", w.push(content))
	s.openBox("vm")
	h.writeAndCrash(content)
	w.run("sandbox", "delete", "ml/box", "--now")
	examplePython(h, s.credential)("-c", failingSweep)
	if h.listed("vm") != nil {
		bug.Fatalf("the volume stays")
	}
}

// drainWithNoTarget is a drain whose moves are left out, since there is only one host.
const drainWithNoTarget = `
import os
from scheduler import Cluster, Scheduler
scheduler = Scheduler(Cluster(), dict.fromkeys(["web-17", "web-18"], os.environ["TIDEMARK_AGENTS"].split("=")[1]))
scheduler._move_all = lambda host, targets, move: None
scheduler.drain("web-17", "web-18")
`

func TestADrainLeavesNoSyncedWritesBehind(t *testing.T) {
	s := startRebootableScheduler(t)
	w, h := s.w, s.host
	content := files{"disk": noise(4 * page)}
	w.run("sandbox", "create", "ml/box", w.push(content))
	s.openBox("vm")
	rescued := fmt.Sprint("ml/box.recovered-", w.sandbox("ml/box").Generation)
	h.writeAndCrash(content)
	examplePython(h, s.credential)("-c", drainWithNoTarget)
	w.wantSnapshot(w.sandbox(rescued).Head, content)
}

// failingDrain is drainWithNoTarget, and must name the volume "vm" as it fails.
const failingDrain = `
import sys
try:
    exec(sys.argv[1])
except SystemExit as failure:
    sys.exit(0 if "vm: " in str(failure) else f"the drain said {failure}")
sys.exit("the drain has succeeded")
`

func TestADrainDiscardsNoWritesOfADeposedVolume(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	w, h := s.w, s.host
	w.run("sandbox", "create", "ml/box", w.push(files{"disk": noise(page)}))
	s.openBox("vm")
	w.check(os.WriteFile(h.Path("vm", "disk"), noise(page), 0o600))
	box := w.sandbox("ml/box")
	h.volume("open", "next", "--grant", s.signed(client.Grant{Sandbox: box.Id, TakeOver: box.Generation}, time.Hour))
	examplePython(h, s.credential)("-c", failingDrain, drainWithNoTarget)
	if h.listed("vm") == nil {
		t.Error("the only copy of the writes is gone")
	}
}

func TestADrainKeepsTheSyncedWritesOfASandboxInTheTrash(t *testing.T) {
	s := startRebootableScheduler(t)
	w, h := s.w, s.host
	content := files{"disk": noise(4 * page)}
	w.run("sandbox", "create", "ml/box", w.push(content))
	s.openBox("vm")
	h.writeAndCrash(content)
	w.run("sandbox", "delete", "ml/box")
	examplePython(h, s.credential)("-c", failingDrain, drainWithNoTarget)
	if !h.listed("vm").GetRecovered() {
		t.Error("the only copy of the synced writes is gone")
	}
}
