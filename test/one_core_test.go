//go:build hardship

package test

import (
	"os/exec"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestNamesMoveUnderFireOnOneCore(t *testing.T) {
	w := enter(t, startCluster(t, 3, 3, time.Hour))
	w.confineToOneCore()
	namesUnderFire(w)
}

// confineToOneCore makes all nodes share one core, also after they restart.
func (w *world) confineToOneCore() {
	var allowed unix.CPUSet
	w.check(unix.SchedGetaffinity(0, &allowed))
	core := 0
	for !allowed.IsSet(core) {
		core++
	}
	for _, node := range w.cluster.Nodes() {
		w.check(exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", strconv.Itoa(core), strconv.Itoa(node.PID())).Run())
		node.Command = append([]string{"taskset", "--cpu-list", strconv.Itoa(core)}, node.Command...)
	}
}
