package files

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/lab/knownbug"
)

// A restore that is killed undoes nothing, so after each of its steps the directory must have all the old files or all the new ones.
func TestAKilledRestoreLeavesNoMixture(t *testing.T) {
	bug := knownbug.Open(t, "killed-restore-mixes")
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	var steps []*replacement
	for _, name := range []string{"disk", "memory"} {
		r := &replacement{staged: filepath.Join(dir, ".tidemark-"+name), path: filepath.Join(dir, name)}
		check(os.WriteFile(r.path, []byte("old"), 0o600))
		check(os.WriteFile(r.staged, []byte("new"), 0o600))
		steps = append(steps, r)
	}
	for _, r := range steps {
		check(r.apply())
		disk, err := os.ReadFile(steps[0].path)
		check(err)
		memory, err := os.ReadFile(steps[1].path)
		check(err)
		if string(disk) != string(memory) {
			bug.Errorf("a kill now would leave the %s disk beside the %s memory", disk, memory)
		}
	}
}
