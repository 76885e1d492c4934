package volume_test

import (
	"os"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/agenttest"
)

// TestMain keeps the tests' disks in a mount namespace of their own. Otherwise a namespace that another
// process makes would keep such a disk mounted, and the kernel would not notice damage that is done to it.
func TestMain(m *testing.M) {
	if os.Geteuid() == 0 {
		agenttest.Main(m)
	}
	os.Exit(m.Run())
}
