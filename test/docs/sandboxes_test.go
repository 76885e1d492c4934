package docs

import (
	"testing"

	"github.com/tidemark/tidemark/internal/agent/agenttest"
)

func TestTryingSandboxes(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the program and starts a cluster")
	}
	agenttest.NeedFUSE(t)
	follow(t, read(t, "docs/how-to/sandboxes.md"))
}
