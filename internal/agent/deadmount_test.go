package agent_test

import (
	"testing"

	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestAVMsMemorySurvivesAKillOfBothProcesses(t *testing.T) {
	bug := knownbug.Open(t, "kill-of-both-processes")
	w := newWorld(t, 1)
	content := files{"memory": noise(mib)}
	h := w.startHost()
	h.open("vm", w.push(content))
	vm := w.mapMemory(h.Path("vm", "memory"))
	h.KillAll()
	h.start()

	w.check(vm.evict())
	got, err := vm.read(0, mib)
	if err != nil {
		bug.Fatalf("the VM cannot read its memory: %v", err)
	}
	w.wantBytes("the memory", got, content["memory"])
}
