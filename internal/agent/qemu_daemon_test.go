package agent_test

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

func (w *world) readPID(path string) int {
	w.Helper()
	text, err := os.ReadFile(path)
	w.check(err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	w.check(err)
	return pid
}

// Under Yama, only an ancestor may read which file a QEMU in the background opens. Few test machines have Yama.
func TestAQEMUThatGoesIntoTheBackgroundStaysADescendantWhileItStarts(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	cmd, dir := h.qemuCommand("vm")
	program := &cmd.Args[slices.Index(cmd.Args, "--")+1]
	// The wrapper leaves an orphan, as QEMU does, and notes who has adopted that.
	script := fmt.Sprintf(`#!/bin/sh
orphan=$(sleep 60 >/dev/null 2>&1 & echo $!)
cut -d' ' -f4 /proc/$orphan/stat >%s/adopter
kill $orphan
exec %s "$@"
`, dir, *program)
	*program = dir + "/wrapper"
	w.check(os.WriteFile(*program, []byte(script), 0o700))
	cmd.Args = append(cmd.Args, "-device", "virtio-balloon-device", "-daemonize", "-pidfile", dir+"/pid")
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("starting QEMU: %v: %s", err, output)
	}
	pid := w.readPID(dir + "/pid")
	w.Cleanup(func() { w.check(syscall.Kill(pid, syscall.SIGKILL)) })
	if adopter := w.readPID(dir + "/adopter"); adopter != cmd.Process.Pid {
		t.Errorf("QEMU's orphans go to process %d, and not to the command, which is %d", adopter, cmd.Process.Pid)
	}
	h.wantQEMURefused("vm", "QEMU is running on volume vm")
	h.checkpoint("vm")
}
