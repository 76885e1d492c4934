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

// A cluster must be able to upgrade from each of these commits. The promise check reads the same files.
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
	return buildAt(t, commit, "./cmd/tidemark")
}

// LabAt is BinaryAt for tidemark-lab, which accepts the [testing] settings.
func LabAt(t testing.TB, commit string) string {
	t.Helper()
	return buildAt(t, commit, "./lab/tidemark-lab")
}

func buildAt(t testing.TB, commit, pkg string) string {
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
	binary := filepath.Join(dir, filepath.Base(pkg))
	if _, err := os.Stat(binary); err == nil {
		return binary
	}
	mustRun(t, exec.Command("go", "build", "-C", SourceAt(t, commit), "-buildvcs=false", "-trimpath", "-o", binary+".partial", pkg))
	if err := os.Rename(binary+".partial", binary); err != nil {
		t.Fatal(err)
	}
	return binary
}

// LastReleaseSource returns a directory with the last release's source, which the test may change.
func LastReleaseSource(t testing.TB) string {
	t.Helper()
	return SourceAt(t, strings.TrimSpace(lastRelease))
}

// SourceAt is LastReleaseSource for any commit.
func SourceAt(t testing.TB, commit string) string {
	t.Helper()
	root, err := moduleRoot()
	if err != nil {
		t.Fatal(err)
	}
	if err := exec.Command("git", "-C", root, "cat-file", "-e", commit+"^{commit}").Run(); err != nil {
		testreport.CannotRun(t, "git does not find commit "+commit+" here; use a clone with the whole history")
	}
	source := t.TempDir()
	archive := filepath.Join(source, "source.tar")
	mustRun(t, exec.Command("git", "-C", root, "archive", "-o", archive, commit))
	mustRun(t, exec.Command("tar", "-xf", archive, "-C", source))
	return source
}

func mustRun(t testing.TB, cmd *exec.Cmd) {
	t.Helper()
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, output)
	}
}
