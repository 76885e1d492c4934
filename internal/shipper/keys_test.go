package shipper

import (
	"testing"

	"github.com/tidemark/tidemark/internal/security/keyring"
	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestTheLogIsWrittenUnderTheNewestRootKey(t *testing.T) {
	bug := knownbug.Open(t, "log-stays-under-the-first-root")
	ring := keyring.NewRing(keyring.Key{1}, keyring.Key{2})
	if version := KeysOf(ring).Current(); version != 2 {
		bug.Errorf("after a second root key was added, the log is written under key %d", version)
	}
}
