package files

import (
	"os"
	"path/filepath"
	"testing"
)

// A restore that is killed undoes nothing, so no step may leave an old file beside a new one.
func TestAKilledRestoreLeavesNoMixture(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	var replacements []*replacement
	for _, name := range []string{"disk", "memory", "state"} {
		r := &replacement{staged: filepath.Join(dir, ".tidemark-"+name), path: filepath.Join(dir, name)}
		check(os.WriteFile(r.path, []byte("old"), 0o600))
		check(os.WriteFile(r.staged, []byte("new"), 0o600))
		replacements = append(replacements, r)
	}
	count := func(want string) (n int) {
		for _, r := range replacements {
			if data, _ := os.ReadFile(r.path); string(data) == want {
				n++
			}
		}
		return n
	}
	for i, step := range replacementSteps(dir, replacements) {
		check(step())
		if count("old") > 0 && count("new") > 0 {
			t.Errorf("a kill after step %d would leave %d old files beside %d new ones", i, count("old"), count("new"))
		}
	}
	if count("new") != len(replacements) {
		t.Errorf("only %d files were replaced", count("new"))
	}
	check(undoAll(dir, replacements))
	if count("old") != len(replacements) {
		t.Errorf("only %d files were put back", count("old"))
	}
}
