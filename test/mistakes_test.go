package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func emptyVariables(w *world) {
	s := w.pushText("", "data")
	disk := "disk=" + w.file(noise(block))
	in := func(args ...string) []string { return append(args, "--namespace", w.namespace()) }
	for _, args := range [][]string{
		in("push", "--parent", "", "--diff", disk),
		in("push", "--diff", disk),
		in("push", "--parent", "", disk),
		in("push", "--label", "vm=", disk),
		in("push", "disk="),
		{"push", "--namespace", "", disk},
		{"push", "--namespace", "memory=mem.img", disk},
		{"add", "--parent", "", disk},
		{"squash", "--onto", "", s.Id},
		{"restore", s.Id, ""},
		{"prune", "--yes", "--keep-last", "0", "--namespace", ""},
		{"prune", "--yes", "--keep-last", "0", "--namespace", "--dry-run"},
		in("prune", "--yes", "--label", "vm="),
		in("prune", "--yes", "--older-than", "0d"),
		in("prune", "--yes", "--keep-last", "0", "--cluster", ""),
		in("prune", "--yes", "--keep-last", "0", "--node", ""),
	} {
		w.cli(2, args...)
	}
	w.wantListed(s.Id)
}

// pushOnAHeldChain is a VM whose every snapshot is deleted at once, past the deepest chain.
func pushOnAHeldChain(w *world) {
	last := w.pushText("", "0")
	hold := w.pin(last.Id)
	for depth := 1; depth < 60; depth++ {
		w.check(w.sdk.DeleteSnapshot(w.ctx, last.Id))
		last = w.pushText(hold.Head(), fmt.Sprint(depth))
		next := w.pin(last.Id)
		w.check(hold.Release(w.ctx))
		hold = next
	}
	w.check(w.sdk.DeleteSnapshot(w.ctx, last.Id))
	w.expect(len(hold.Chain()) == 60, "a chain that is not full")
	state := "state=" + w.file([]byte("new"))
	w.wantText(w.cli(3, "push", "--parent", last.Id, state), "--parent")
	for _, parent := range []string{hold.ID(), hold.Head()} {
		w.wantFiles(w.cli(0, "push", "--parent", parent, state), map[string][]byte{"disk": []byte("59"), "state": []byte("new")})
		dir := w.TempDir()
		w.cli(0, "restore", parent, dir)
		w.wantDir(dir, map[string][]byte{"disk": []byte("59")})
	}
	snapshotAndHold := strings.Fields(w.cli(0, "push", "--hold", "--parent", hold.ID(), state))
	w.check(w.sdk.DeleteSnapshot(w.ctx, snapshotAndHold[0]))
	w.check(hold.Release(w.ctx))
	w.cli(4, "push", "--parent", hold.ID(), state)
	w.waitForMarks()
	next := w.cli(0, "push", "--parent", snapshotAndHold[1], "disk="+w.file([]byte("61")))
	w.wantFiles(next, map[string][]byte{"disk": []byte("61"), "state": []byte("new")})
}

// pushWithinTheIndexBudget checks that push merges a chain before readers would refuse it.
func pushWithinTheIndexBudget(w *world) {
	const budget = 20 << 10 // enough for four layers of one file
	var parent string
	for range 9 {
		data := noise(block)
		disk := []files.File{{Name: "disk", Path: w.file(data)}}
		s, err := files.Push(w.ctx, w.host, files.PushOptions{Parent: parent, Files: disk, IndexBudget: budget})
		w.check(err)
		parent = s.Id
		dir := w.TempDir()
		_, err = files.Restore(w.ctx, w.pin(parent), dir, files.RestoreOptions{IndexBudget: budget})
		w.check(err)
		w.wantDir(dir, map[string][]byte{"disk": data})
	}
}

func hostileText(w *world) {
	const hostile = "\x1b[2K\u009b2J\u202e\r\nforged"
	host := w.register("evil"+hostile, hostile)
	disk := []files.File{{Name: hostile, Path: w.file([]byte("x"))}}
	s, err := files.Push(w.ctx, host, files.PushOptions{
		Files: disk, Namespace: w.namespace(), Labels: map[string]string{hostile: hostile},
		NoEncryption: true, // only then may a layer of plain bytes go on top of it
	})
	w.check(err)
	draft, err := host.AddLayers(w.ctx, s.Head, client.Bytes(hostile, []byte("x")))
	w.check(err)

	wantTame := func(out string) {
		w.Helper()
		invisible := func(r rune) bool { return r != '\n' && !unicode.IsGraphic(r) }
		w.wantText(out, "forged")
		w.expect(!strings.ContainsFunc(out, invisible) && !strings.Contains(out, "\nforged"), fmt.Sprintf("the output %q", out))
	}
	for _, args := range [][]string{
		{"holders"},
		{"snapshot", "list", "--namespace", w.namespace()},
		{"snapshot", "get", s.Id},
		{"layer", draft.Head()},
		{"why", s.Head},
		{"restore", s.Id, w.TempDir()},
		{"prune", "--namespace", w.namespace(), "--keep-last", "0", "--dry-run"},
	} {
		wantTame(w.cli(0, args...))
		wantTame(w.cli(0, append(args, "--json")...))
	}
	wantTame(w.cli(1, "snapshot", "delete", s.Id))             // in a question
	wantTame(w.cli(1, "restore", s.Id, w.TempDir(), "absent")) // in an error
	w.expect(w.jq(`.[0].labels[]`, "snapshot", "list", "--namespace", w.namespace()) == hostile, "JSON with another value")
}

func TestToolsRefuseClustersOfOthers(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	s := w.cli(0, "push", "disk="+w.file([]byte("precious")))
	const refusal = "nobody else has used"
	w.wantText(w.run(w.command(localtest.LabBinary(w), "torture", "--cluster", w.cluster.Path(), "--duration", "1s", "--dir", w.TempDir()), 1), refusal)
	w.wantText(w.run(w.command(localtest.LabBinary(w), "bench", "--cluster", w.cluster.Path(), "--duration", "1s", "--layers", "1000"), 1), refusal)
	w.wantText(w.run(w.command(localtest.LabBinary(w), "bench", "load", "--cluster", w.cluster.Path(), "--layers", "1000"), 1), refusal)
	w.wantFiles(s, map[string][]byte{"disk": []byte("precious")})
	holders, err := w.sdk.Raw().ListHolders(w.ctx, &api.ListHoldersRequest{})
	w.check(err)
	w.expect(len(holders.Holders) == 1, fmt.Sprint("the holders ", holders))

	// Nor do they take over a directory that has another cluster's files.
	dir := w.TempDir()
	theirs := filepath.Join(dir, "cluster", "node1.toml")
	w.check(os.Mkdir(filepath.Dir(theirs), 0o700))
	w.check(os.WriteFile(theirs, []byte("theirs"), 0o600))
	w.wantText(w.run(w.command(localtest.LabBinary(w), "torture", "--duration", "1s", "--dir", dir), 1), refusal)
	w.wantText(w.cli(1, "up", "--port", "0", "--dir", filepath.Dir(theirs)), "another cluster")
	text, err := os.ReadFile(theirs)
	w.check(err)
	w.expect(bytes.Equal(text, []byte("theirs")), "a changed file")
}
