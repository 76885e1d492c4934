package localtest

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// BuildArchive builds the program from an archive of its source, and returns the path of the binary.
func BuildArchive(t testing.TB, archive string) string {
	t.Helper()
	dir := t.TempDir()
	binary := filepath.Join(dir, "tidemark-previous")
	for _, cmd := range []*exec.Cmd{
		exec.Command("tar", "-xzf", archive, "-C", dir),
		exec.Command("go", "build", "-C", dir, "-buildvcs=false", "-o", binary, "./cmd/tidemark"),
	} {
		output, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", cmd, err, output)
		}
	}
	return binary
}
