package test

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/store/s3"
)

func TestAPushThatCannotPrintLeavesNoUnknownHold(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	w.check(err)
	defer full.Close()
	withOwnHolder := func(args ...string) *exec.Cmd {
		cmd := w.command(localtest.Binary(t), args...)
		cmd.Env = append(cmd.Env, "TIDEMARK_HOLDER=")
		return cmd
	}
	disk := "disk=" + w.file([]byte("data"))
	push := withOwnHolder("push", "--hold", disk)
	push.Stdout = full
	w.expect(push.Run() != nil, "success without any output")
	w.run(withOwnHolder("push", disk), 0)
	leftovers := w.run(withOwnHolder("leftovers"), 0)
	for _, holder := range listed(w, w.sdk.Holders(w.ctx, "")) {
		for _, hold := range w.holds(w.sdk.Host(holder.Id)) {
			if !strings.Contains(leftovers, hold) {
				t.Errorf("nobody was told of the hold %s", hold)
			}
		}
	}
}

func TestARepeatedCopyWithManyLabelsSendsNothing(t *testing.T) {
	t.Parallel()
	w, to := enter(t, startCluster(t, 1, 1, time.Hour)), enter(t, startCluster(t, 1, 1, time.Hour))
	push := []string{"push", "disk=" + w.file([]byte("data"))}
	for i := range 31 {
		push = append(push, fmt.Sprintf("--label=l%d=x", i))
	}
	original := w.cli(0, push...)
	w.check(failure(files.Copy(w.ctx, w.host, to.host, original, files.CopyOptions{})))
	again, err := files.Copy(w.ctx, w.host, to.host, original, files.CopyOptions{})
	w.check(err)
	if again.Layers != 0 {
		t.Errorf("the repeat stored %d layers again", again.Layers)
	}
}

func TestAnImportOfFormat4GoesOnAfterASquash(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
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
	// The small layers are those of the template's forks. The large one stays missing.
	objects, forks := os.DirFS(filepath.Join(dir, "tidemark")), map[string][]byte{}
	w.check(fs.WalkDir(objects, ".", func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := fs.ReadFile(objects, key)
		if err != nil || len(data) > 1<<20 {
			return err
		}
		if strings.HasPrefix(key, "layers/") && len(data) < 32<<10 {
			forks[key] = data
			return nil
		}
		return bucket.Create(w.ctx, key, data)
	}))
	w.wantText(w.cli(1, "salvage", "import", "--config", file), "is missing")
	w.cli(0, "squash", "python:base")
	for key, data := range forks {
		w.check(bucket.Create(w.ctx, key, data))
	}
	output, err := w.command(localtest.Binary(t), "salvage", "import", "--config", file).CombinedOutput()
	if !strings.Contains(string(output), "left out: 1;") {
		t.Errorf("the repeat stops at a fork: %v: %s", err, output)
	}
}

func TestASandboxesCreationIsRepeatedAfterItsSourceHasGone(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	from := client.SandboxOptions{Source: w.cli(0, "push", "--namespace", "acme", "disk="+w.file([]byte("template")))}
	w.check(failure(w.sdk.CreateSandbox(w.ctx, "acme/box", from)))
	w.cli(0, "rm", from.Source, "--yes")
	if _, err := w.sdk.CreateSandbox(w.ctx, "acme/box", from); err != nil {
		t.Errorf("the sandbox is what the repeat would make, and that got %v", err)
	}
}

func TestAForkIsRepeatedAfterItsOriginalHasGone(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	template := w.cli(0, "push", "--namespace", "acme", "disk="+w.file([]byte("template")))
	create := func(name, source string) (*api.Sandbox, error) {
		return w.sdk.CreateSandbox(w.ctx, name, client.SandboxOptions{Source: source})
	}
	original, err := create("acme/original", template)
	w.check(err)
	sibling, err := create("acme/sibling", template)
	w.check(err)
	sources := map[string]string{"acme/by-id": original.Id, "acme/by-name": original.Name}
	made := map[string]string{}
	for name, source := range sources {
		fork, err := create(name, source)
		w.check(err)
		made[name] = fork.Id
	}
	w.cli(0, "sandbox", "delete", original.Name)
	w.cli(0, "sandbox", "delete", sibling.Name)
	for name, source := range sources {
		if again, err := create(name, source); again.GetId() != made[name] {
			t.Errorf("%s is what the repeat would make, and that got %v, %v", name, again, err)
		}
		w.wantError(failure(create(name, sibling.Id)), api.NotFound)
		w.wantError(failure(create(name, sibling.Name)), api.NotFound)
		w.wantError(failure(create("acme/new", source)), api.NotFound)
	}
}
