package wal

import (
	"testing"

	"github.com/tidemark/tidemark/internal/base/shortage/shortagetest"
)

func TestAFileThatIsRecycledWithNoDescriptorLeftIsNotTakenForLost(t *testing.T) {
	n := start(t, t.TempDir(), 1<<20)
	defer n.Close()
	w := n.mustOpen(0)
	must(t, w.write("saved", true))
	full, err := n.nextFile()
	must(t, err)
	must(t, w.copyOut(false)) // The stream now has its segment open, and so needs no descriptor.
	shortagetest.OfDescriptors(t, func() { n.recycle(full) })

	next := start(t, n.powerCut(w), 1<<20)
	defer next.Close()
	if found := next.mustOpen(0); found.doubted || string(found.data) != "saved" {
		t.Errorf("the stream has %q; that it is doubted is %v", found.data, found.doubted)
	}
}
