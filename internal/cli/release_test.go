package cli

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/base/version"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// TestWhatAReleaseNeeds checks the parts that the packages and the unit rely on.
func TestWhatAReleaseNeeds(t *testing.T) {
	if _, err := config.Load("../../deploy/node.toml"); err != nil {
		t.Error(err)
	}
	for args, want := range map[string]string{
		"--version":                     "tidemark version " + version.Release,
		"completion bash":               "__start_tidemark",
		"__complete wh":                 "why\t",
		"serve --json --config nowhere": "config nowhere:",
	} {
		if out, err := exec.Command(localtest.Binary(t), strings.Fields(args)...).CombinedOutput(); !strings.Contains(string(out), want) {
			t.Errorf("tidemark %s: %v, and %q is missing from:\n%s", args, err, want, out)
		}
	}
}
