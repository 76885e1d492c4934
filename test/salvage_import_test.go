package test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// testdata/make-format-4.sh shows what the sample has.
func TestARepositoryOfFormat4IsImportedWhole(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	dir := t.TempDir()
	mustRun(t, exec.Command("tar", "--no-same-owner", "-xzf", "testdata/format-4.tar.gz", "-C", dir))
	file := filepath.Join(dir, "node.toml")
	old, err := config.Load(file)
	w.check(err)
	old.Testing = config.Testing{} // so that the product runs the command
	old.Stores = w.cluster.Buckets()
	old.Stores[0].Prefix = "old/"
	w.check(old.Save(file))
	bucket, err := s3.New(old.Stores[0])
	w.check(err)
	var putLarge func()
	objects := os.DirFS(filepath.Join(dir, "tidemark"))
	w.check(fs.WalkDir(objects, ".", func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := fs.ReadFile(objects, key)
		w.check(err)
		if len(data) > 1<<20 {
			putLarge = func() { w.check(bucket.Create(w.ctx, key, data)) }
			return nil
		}
		return bucket.Create(w.ctx, key, data)
	}))

	w.wantText(w.cli(1, "salvage", "import", "--config", w.cluster.Nodes()[0].Config), "needs no import")
	w.wantText(w.cli(1, "salvage", "import", "--config", file, "--backup", "latest"), "no such backup")
	w.wantText(w.cli(1, "salvage", "import", "--config", file), "is missing", "left out: 1")
	putLarge()
	copies := map[string]string{}
	for line := range strings.Lines(w.cli(0, "salvage", "import", "--config", file)) {
		pair := strings.Fields(line)
		copies[pair[0]] = pair[1]
	}
	all := len(listed(w, w.sdk.Snapshots(w.ctx, ""))) + len(listed(w, w.sdk.Snapshots(w.ctx, "ci")))
	w.expect(len(copies) == 29 && all == 29, all)

	sums, err := os.ReadFile(filepath.Join(dir, "sums"))
	w.check(err)
	for line := range strings.Lines(string(sums)) {
		sum, path := strings.Fields(line)[0], strings.Fields(line)[1]
		out := t.TempDir()
		_, err := files.Restore(w.ctx, w.pin(copies[filepath.Dir(path)]), out, files.RestoreOptions{})
		w.check(err)
		data, err := os.ReadFile(filepath.Join(out, filepath.Base(path)))
		w.expect(err == nil && fmt.Sprintf("%x", sha256.Sum256(data)) == sum, path)
	}
	base, _, err := w.sdk.Snapshot(w.ctx, "python:base")
	w.expect(err == nil && base.Namespace == "ci" && base.Labels["image"] == "python", base)
	w.expect(w.chain("python:short")[0].Id == base.Head, "a shared layer to be copied twice")
	w.expect(w.chain("raw:first")[0].Id == w.chain("raw:second")[0].Id, "a shared head to be copied twice")
	raw, err := w.pin("raw:second").Read(w.ctx, 0)
	w.expect(err == nil && bytes.Equal(raw, make([]byte, 100)), err)

	// A repeat undoes nothing, and no copy passes for newer than the work of the new repository.
	w.cli(0, "rm", "python:short", "--now", "--yes")
	w.check(failure(w.sdk.SetName(w.ctx, "raw:first", "")))
	w.cli(0, "salvage", "import", "--config", file)
	left := append(listed(w, w.sdk.Snapshots(w.ctx, "")), listed(w, w.sdk.Snapshots(w.ctx, "ci"))...)
	w.expect(len(left) == 28, len(left))
	w.wantError(failure(w.sdk.Resolve(w.ctx, "raw:first")), api.NotFound)
	sample, err := os.Stat(filepath.Join(dir, "sums")) // It was written after the last snapshot.
	w.check(err)
	for _, s := range left {
		w.expect(max(s.CreatedUnixMs, s.BeganUnixMs) < sample.ModTime().Add(time.Minute).UnixMilli(), s)
	}
}
