package test

import (
	"crypto/rand"
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

var copiedMiB = flag.Int("copied-mib", 9, "the size of the disk in TestCopy")

func TestCopy(t *testing.T) {
	t.Parallel()
	source := localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true})
	destination := localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Secure: true})
	t.Run("MissingLayers", func(t *testing.T) { aCopySendsOnlyMissingLayers(enter(t, source), enter(t, destination)) })
	t.Run("Command", func(t *testing.T) { aTenantCopiesWithItsOwnKey(enter(t, source), enter(t, destination)) })
	t.Run("WrongBytes", func(t *testing.T) { aCopyTrustsOnlyChecksums(enter(t, source), enter(t, destination)) })
	t.Run("DamagedCopy", func(t *testing.T) { aRepeatedCopyReplacesADamagedOne(enter(t, source), enter(t, destination)) })
}

// copyTo wants so many layers to be sent, and the copy to have the original's bytes. Those include the VMM's record.
func (w *world) copyTo(to *world, snapshot string, o files.CopyOptions, sent int) *api.Snapshot {
	w.Helper()
	began := time.Now()
	copied, err := files.Copy(w.ctx, w.host, to.host, snapshot, o)
	w.check(err)
	w.Logf("sending %d bytes took %v", copied.Bytes, time.Since(began))
	w.expect(copied.Layers == sent, copied)
	want := ask(w, w.sdk.Raw().GetSnapshot, &api.GetSnapshotRequest{Snapshot: snapshot}).Chain
	got := ask(to, to.sdk.Raw().GetSnapshot, &api.GetSnapshotRequest{Snapshot: copied.Snapshot.Id, OnlyIfIntact: true}).Chain
	w.expect(slices.EqualFunc(got, want, func(a, b *api.Layer) bool { return a.Spec.Sha256 == b.Spec.Sha256 && a.Spec.Kind == b.Spec.Kind }), got)
	w.expect(len(w.holds(w.host))+len(to.holds(to.host)) == 0, "a hold to be left")
	return copied.Snapshot
}

func aCopySendsOnlyMissingLayers(w, to *world) {
	disk := make([]byte, *copiedMiB<<20)
	rand.Read(disk)
	root := w.cli(0, "push", "--namespace", "acme", "disk="+w.file(disk))
	child := func(text string) string {
		return w.cli(0, "push", "--namespace", "acme", "--parent", root, "--label", "job="+text, "note="+w.file([]byte(text)))
	}
	first, second := child("first"), child("second")
	w.copyTo(to, first, files.CopyOptions{}, 2)
	copied := w.copyTo(to, second, files.CopyOptions{}, 1)
	w.expect(copied.Namespace == "acme" && copied.Labels["job"] == "second", copied)
	w.expect(w.copyTo(to, second, files.CopyOptions{}, 0).Id == copied.Id, "a repeat to make another snapshot")
	w.expect(w.copyTo(to, second, files.CopyOptions{TTL: time.Hour}, 0).ExpiresUnixMs != 0, "a copy without its expiry")
	w.copyTo(to, root, files.CopyOptions{}, 0)
	to.copyTo(w, copied.Id, files.CopyOptions{Base: first}, 1)

	plan, err := to.sdk.PlanRetention(to.ctx, "acme", &api.RetentionRule{KeepLast: 1, AcrossLabels: true})
	w.check(err)
	w.expect(plan.ByRule == 0, plan)
	dir := w.TempDir()
	to.cli(0, "restore", copied.Id, dir)
	to.wantDir(dir, map[string][]byte{"disk": disk, "note": []byte("second")})
}

func aTenantCopiesWithItsOwnKey(w, to *world) {
	ada := to.newTenant()
	pushed := w.cli(0, "push", "--namespace", ada.namespace, "disk="+w.file([]byte("work")))
	box := w.sandboxFrom(ada.namespace, saved{Snapshot: &api.Snapshot{Id: pushed}})
	run := func(code int, args ...string) string {
		w.Helper()
		cmd := w.command(localtest.Binary(w), append([]string{"copy", "--to-cluster", to.cluster.Path(), "--to-authority", to.authorityFile()}, args...)...)
		cmd.Env = append(cmd.Env, "TIDEMARK_TO_API_KEY="+ada.secret)
		return w.run(cmd, code)
	}
	child := w.cli(0, "push", "--namespace", ada.namespace, "--parent", pushed, "note="+w.file([]byte("1")))
	sibling := w.cli(0, "push", "--namespace", ada.namespace, "--parent", pushed, "note="+w.file([]byte("2")))
	run(0, child)
	run(0, sibling)
	copied := run(0, box.Name)
	w.expect(run(0, pushed) == copied, "a repeat to make another snapshot")
	dir := w.TempDir()
	to.cli(0, "restore", copied, dir)
	to.wantDir(dir, map[string][]byte{"disk": []byte("work")})
	run(6, pushed, "--namespace", "others")
	w.wantText(w.cli(6, "copy", pushed, "--to-cluster", to.cluster.Path(), "--to-authority", to.authorityFile()), "the destination")
}

func aCopyTrustsOnlyChecksums(w, to *world) {
	s := w.publish("", 2)
	copied := w.copyTo(to, s.Id, files.CopyOptions{}, 2)
	impostor := to.add("", randomLayers(2)...)
	to.check(failure(impostor.Publish(to.ctx, "lies", copied.Labels)))
	to.check(impostor.Release(to.ctx))
	w.copyTo(to, s.Id, files.CopyOptions{Namespace: "lies"}, 2)

	rotten := w.publishInParts()
	w.rot(rotten.layers[0])
	w.wantError(failure(files.Copy(w.ctx, w.host, to.host, rotten.Id, files.CopyOptions{})), client.ErrCorrupt)
}

func aRepeatedCopyReplacesADamagedOne(w, to *world) {
	s := w.publish("", 3)
	damaged := w.copyTo(to, s.Id, files.CopyOptions{}, 3)
	layer := ask(to, to.sdk.Raw().GetSnapshot, &api.GetSnapshotRequest{Snapshot: damaged.Id}).Chain[1]
	w.check(os.WriteFile(objectPath(to.store, layer.Key), make([]byte, layer.Spec.Size), 0o600))
	repaired := w.copyTo(to, s.Id, files.CopyOptions{}, 2)
	w.expect(w.copyTo(to, s.Id, files.CopyOptions{}, 0).Id == repaired.Id, "a repeat to pass over the repaired copy")
}
