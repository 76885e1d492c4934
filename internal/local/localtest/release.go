package localtest

import (
	_ "embed"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/base/testreport"
)

// A cluster must be able to upgrade node by node from each of these commits. The promise check reads the same files.
var (
	//go:embed first-release
	firstRelease string
	//go:embed last-release
	lastRelease string
)

// FirstRelease is BinaryAt for the first release, which kept no log in the bucket.
func FirstRelease(t testing.TB) string {
	t.Helper()
	return BinaryAt(t, strings.TrimSpace(firstRelease))
}

// LastRelease is BinaryAt for the last release.
func LastRelease(t testing.TB) string {
	t.Helper()
	return BinaryAt(t, strings.TrimSpace(lastRelease))
}

// BinaryAt returns the path of the tidemark program of an earlier commit. The test cannot run in a checkout that lacks that commit.
func BinaryAt(t testing.TB, commit string) string {
	t.Helper()
	root, err := moduleRoot()
	if err != nil {
		t.Fatal(err)
	}
	dir := filepath.Join(root, "bin", "releases", commit)
	lock, err := lockDir(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	binary := filepath.Join(dir, "tidemark")
	if _, err := os.Stat(binary); err == nil {
		return binary
	}
	if err := exec.Command("git", "-C", root, "cat-file", "-e", commit+"^{commit}").Run(); err != nil {
		testreport.CannotRun(t, "git does not find commit "+commit+" here; use a clone with the whole history")
	}
	source := t.TempDir()
	archive := filepath.Join(source, "source.tar")
	for _, cmd := range []*exec.Cmd{
		exec.Command("git", "-C", root, "archive", "-o", archive, commit),
		exec.Command("tar", "-xf", archive, "-C", source),
		exec.Command("go", "build", "-C", source, "-buildvcs=false", "-trimpath", "-o", binary+".partial", "./cmd/tidemark"),
	} {
		output, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", cmd, err, output)
		}
	}
	if err := os.Rename(binary+".partial", binary); err != nil {
		t.Fatal(err)
	}
	return binary
}
