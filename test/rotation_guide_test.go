package test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheRotationGuideNamesTheLineOfTheOldKey(t *testing.T) {
	t.Parallel()
	w := &world{T: t, ctx: t.Context()}
	guide, err := os.ReadFile("../docs/how-to/encryption.md")
	w.check(err)
	step := regexp.MustCompile("every line that begins with `(.*?)` but the last").FindSubmatch(guide)
	if step == nil {
		t.Fatal("the guide does not remove every old key")
	}
	file := filepath.Join(t.TempDir(), "master.key")
	var lines, keys []string
	for range 3 { // The operator's copy keeps the keys of earlier rotations.
		w.run(w.bareCommand("keys", "add", file), 0)
		text, err := os.ReadFile(file)
		w.check(err)
		lines = slices.Collect(strings.Lines(string(text)))
		keys = append(keys, lines[len(lines)-1])
	}
	named := slices.DeleteFunc(lines, func(line string) bool { return !strings.HasPrefix(line, string(step[1])) })
	w.expect(slices.Equal(named, keys), "the guide to remove other lines than the old keys")
}
