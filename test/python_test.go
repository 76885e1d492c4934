package test

import (
	"os/exec"
	"strings"
	"testing"
	"time"
)

// The first node that the example is given is dead, so it has to retry.
func TestPythonExample(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 2, time.Hour))
	w.cluster.Nodes()[0].Kill()
	args := append([]string{"-I", "-S", "../examples/python/checkpoint.py"}, w.cluster.File().URLs()...)
	out, err := exec.CommandContext(w.ctx, "python3", args...).CombinedOutput()
	want := "restored disk: a template\nrestored memory: a sandbox\na new pin is refused: snapshot_deleted:"
	if err != nil || !strings.Contains(string(out), want) {
		t.Fatalf("got error %v and this, which should have %q:\n%s", err, want, out)
	}
	w.waitUntilEmpty()
}
