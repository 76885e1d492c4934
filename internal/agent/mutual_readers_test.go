package agent_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestVMsThatReadEachOthersVolumesAreSuspended(t *testing.T) {
	bug := knownbug.Open(t, "mutual-readers-are-not-suspended")
	w := newWorld(t, 1)
	h := w.startHost()
	lenders := map[string]string{"left": "right", "right": "left"}
	for name := range lenders {
		h.create(name, map[string]int64{"memory": qemuMemory, "disk": mib})
	}
	for name, lender := range lenders {
		h.startQEMUThatReads(name, lender)
	}
	output, err := w.tidemark(h.command("suspend", "left")...)
	if err != nil && strings.Contains(output, "has one of its files open") {
		bug.Fatalf("neither VM can go first: %s", output)
	}
	w.check(err)
	h.volume("suspend", "right")
}
