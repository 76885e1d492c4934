package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestTheRotationGuideNamesTheLineOfTheOldKey(t *testing.T) {
	t.Parallel()
	w := &world{T: t, ctx: t.Context()}
	guide, err := os.ReadFile("../docs/how-to/encryption.md")
	w.check(err)
	_, rest, _ := strings.Cut(string(guide), "the first line that begins with `")
	prefix, _, _ := strings.Cut(rest, "`")
	file := filepath.Join(t.TempDir(), "master.key")
	addKey := func() (lines []string) {
		w.run(w.bareCommand("keys", "add", file), 0)
		text, err := os.ReadFile(file)
		w.check(err)
		return slices.Collect(strings.Lines(string(text)))
	}
	before, after := addKey(), addKey()
	removed := slices.IndexFunc(after, func(line string) bool { return strings.HasPrefix(line, prefix) })
	w.expect(removed >= 0 && after[removed] == before[len(before)-1], "the guide to remove another line than the old key")
}
