package cli

import (
	"slices"
	"testing"
)

func TestVariablesMayComeFromFilesThatWindowsHasSaved(t *testing.T) {
	t.Setenv("TIDEMARK_CLUSTER", "")
	t.Setenv("TIDEMARK_NODE", "\ufeffhttp://a\r\nhttp://b\t\r")
	if nodes, err := nodesFromEnvironment(); err != nil || !slices.Equal(nodes, []string{"http://a", "http://b"}) {
		t.Errorf("got %q, %v", nodes, err)
	}
}
