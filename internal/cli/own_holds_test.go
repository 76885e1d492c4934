package cli

import (
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/life"
)

func TestACopiedJournalIsNotFromAnEarlierBoot(t *testing.T) {
	dir := t.TempDir()
	tag, err := directoryTag(dir)
	if err != nil {
		t.Fatal(err)
	}
	name := life.MachineFingerprint() + ".another-boot." + tag + "-RANDOM.journal"
	if !isFromEarlierBoot(filepath.Join(dir, name)) {
		t.Error("the journal of this machine's last boot is left alone")
	}
	if isFromEarlierBoot(filepath.Join(t.TempDir(), name)) {
		t.Error("a clone with the same identifiers would release its original's holds")
	}
}
