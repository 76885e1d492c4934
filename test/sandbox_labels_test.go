package test

import (
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func TestSandboxesAreFoundByTheirLabelsAndTheirParent(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	create := func(name, source string, labels map[string]string) (*api.Sandbox, error) {
		return w.sdk.CreateSandbox(w.ctx, name, client.SandboxOptions{Source: source, Labels: labels})
	}
	find := func(q client.SandboxQuery) (names []string) {
		q.Namespace = "rl"
		for box, err := range w.sdk.FindSandboxes(w.ctx, q) {
			w.check(err)
			names = append(names, box.Name)
		}
		slices.Sort(names)
		return names
	}
	disk := filepath.Join(w.TempDir(), "disk")
	w.check(os.WriteFile(disk, []byte("hello"), 0o600))
	root, err := create("rl/root", w.cli(0, "push", "disk="+disk), map[string]string{"search": "7"})
	w.check(err)
	w.expect(root.Parent == "", "a parent for a sandbox from a snapshot")

	// These are more than a page, and their labels are as large as they may be.
	labels := map[string]string{"search": "7", "pad": strings.Repeat("x", 502)}
	var names []string
	for i := range 1100 {
		names = append(names, fmt.Sprintf("rl/fork-%04d", i))
	}
	for some := range slices.Chunk(names, api.MaxSandboxes) {
		results, err := w.sdk.CreateSandboxes(w.ctx, some, client.SandboxOptions{Source: root.Id, Labels: labels})
		w.check(err)
		for _, result := range results {
			w.check(result.Err())
		}
	}
	w.cli(0, "sandbox", "fork", names[0], "rl/leaf", "--label", "search=8", "--label", "best=yes")

	w.expect(slices.Equal(find(client.SandboxQuery{Parent: "rl/root"}), names), "other forks of the root")
	w.expect(len(find(client.SandboxQuery{Labels: map[string]string{"search": "7"}})) == len(names)+1, "other sandboxes of the search")
	w.expect(len(find(client.SandboxQuery{Labels: map[string]string{"search": "7", "best": "yes"}})) == 0, "a sandbox that has only some of the labels")
	w.expect(w.jq(`map(.name) | join(" ")`, "sandbox", "list", "rl", "--label", "best=yes", "--parent", names[0]) == "rl/leaf", "another leaf")

	_, err = create(names[0], root.Id, labels)
	w.check(err)
	_, err = create(names[0], root.Id, nil)
	w.wantError(err, api.AlreadyExists)
	_, err = create("rl/large", root.Id, map[string]string{"a": strings.Repeat("x", 512)})
	w.wantError(err, api.InvalidArgument)

	// Both outlast a checkpoint, the parent's deletion, the trash and a restart.
	w.cli(0, "push", "--sandbox", names[1], "--sequence", "0", "notes="+disk)
	w.cli(0, "sandbox", "delete", root.Id, "--now")
	w.cli(0, "sandbox", "delete", names[1])
	w.restart(w.cluster.Nodes()[0])
	w.expect(slices.Equal(find(client.SandboxQuery{Parent: root.Id, Deleted: true}), names[1:2]), "other forks in the trash")
	for box, err := range w.sdk.DeletedSandboxes(w.ctx, "rl") {
		w.check(err)
		w.expect(box.Sequence == 1 && maps.Equal(box.Labels, labels), "other labels")
	}
}

func TestASandboxsOwnSizeLeavesOutItsSource(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	const size = 1 << 20
	push := func(args ...string) string {
		data, path := make([]byte, size), filepath.Join(w.TempDir(), "data")
		rand.Read(data)
		w.check(os.WriteFile(path, data, 0o600))
		return w.cli(0, append([]string{"push", "file" + rand.Text() + "=" + path}, args...)...)
	}
	wantMiB := func(name string, want int64) {
		t.Helper()
		box, err := w.sdk.Sandbox(w.ctx, name)
		w.check(err)
		listed := w.jq(fmt.Sprintf(`.[] | select(.name == %q) | .ownBytes // 0`, name), "sandbox", "list", "rl")
		if box.OwnBytes/size != want || listed != fmt.Sprint(box.OwnBytes) {
			t.Errorf("%s has %d bytes of its own, and %s in a listing; want %d MiB", name, box.OwnBytes, listed, want)
		}
	}
	w.cli(0, "sandbox", "create", "rl/root", push())
	wantMiB("rl/root", 0)
	push("--sandbox", "rl/root", "--sequence", "0")
	push("--sandbox", "rl/root", "--sequence", "1")
	wantMiB("rl/root", 2)
	for _, fork := range []string{"rl/a", "rl/b", "rl/c"} { // Some are on another shard.
		w.cli(0, "sandbox", "fork", "rl/root", fork)
		wantMiB(fork, 0)
		push("--sandbox", fork, "--sequence", "0")
		wantMiB(fork, 1)
	}
	w.wantText(w.cli(0, "sandbox", "get", "rl/root"), "own size")
}
