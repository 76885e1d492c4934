package test

import (
	"context"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
)

func (w *world) awaitMissing(snapshot string) {
	eventually(w, "the node knows of the damage", func() bool {
		found, _, err := w.sdk.Snapshot(w.ctx, snapshot)
		w.check(err)
		return found.Missing
	})
}

// flipBitBeforeEnd damages a layer's object.
func (w *world) flipBitBeforeEnd(l *api.Layer, bytes int) {
	path := objectPath(w.store, l.Key)
	object, err := os.ReadFile(path)
	w.check(err)
	object[len(object)-bytes] ^= 1
	w.check(os.WriteFile(path, object, 0o600))
}

func TestNoSandboxGetsAHeadOnKnownDamage(t *testing.T) {
	t.Parallel()
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 2}))
	template := w.publish("", 1)
	box := w.newSandbox(template, 1)
	unused, err := w.sdk.CreateSandbox(w.ctx, sandboxNameOn("other", shardOf(box.Id)), client.SandboxOptions{Source: template.Id})
	w.check(err)
	first := w.openSandbox(w.host, box.Name, 0).save(template.Head)
	putBack := w.takeAway(template.layers[0])
	w.cli(5, "fsck")
	w.awaitMissing(first.Id)

	rollBack := &api.RollBackSandboxRequest{
		Token: ids.NewToken().String(), Sandbox: box.Id, ToSequence: 1, ExpectedSequence: 1, ExpectedGeneration: w.sandbox(box.Name).Generation,
	}
	_, err = w.sdk.Raw().RollBackSandbox(w.within(time.Second), rollBack)
	w.wantError(err, api.Unavailable)
	for _, source := range []string{template.Id, first.Id, box.Id, unused.Id} {
		_, err = w.sdk.CreateSandbox(w.within(time.Second), w.namespace()+"/fork", client.SandboxOptions{Source: source})
		w.wantError(err, api.Unavailable)
	}

	putBack()
	w.cli(0, "fsck")
	_, err = w.sdk.Raw().RollBackSandbox(w.ctx, rollBack)
	w.check(err)
	_, err = w.sdk.CreateSandbox(w.ctx, w.namespace()+"/later", client.SandboxOptions{Source: unused.Id})
	w.check(err)
}

func TestADismissedAlarmHidesAndBlocksNothing(t *testing.T) {
	w := alteredStore(t, config.Collector{}, func(*http.Response) {})
	parent := w.cli(0, "push", "disk="+w.file(noise(1<<20)))
	child := w.cli(0, "push", "--parent", parent, "disk="+w.file(noise(1<<20)))
	w.flipBitBeforeEnd(w.chain(parent)[0], 1<<19)
	w.cli(5, "fsck", "--whole")
	w.cli(0, "gc", "resume", "--alarm")
	w.wantText(w.cli(0, "ls"), child)
	w.cli(0, "restore", child, w.TempDir())
	w.cli(5, "restore", parent, w.TempDir())
	w.awaitMissing(child)
}

func TestAPushDoesNotTrustItsCacheForAnAncestorsIndex(t *testing.T) {
	for name, harm := range map[string]func(*world, *api.Layer){
		"gone":    func(w *world, l *api.Layer) { w.takeAway(l) },
		"damaged": func(w *world, l *api.Layer) { w.flipBitBeforeEnd(l, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			w := alteredStore(t, config.Collector{}, func(*http.Response) {})
			disk := "disk=" + w.file(noise(1<<20))
			root := w.cli(0, "push", disk)
			parent := w.cli(0, "push", "--parent", root, disk)
			harm(w, w.chain(root)[0])
			w.cli(5, "push", "--parent", parent, disk)
		})
	}
}

func TestACopyReportsTheDamageOfItsSource(t *testing.T) {
	w := alteredStore(t, config.Collector{}, func(*http.Response) {})
	original := w.cli(0, "push", "disk="+w.file(noise(1<<20)))
	w.flipBitBeforeEnd(w.chain(original)[0], 1<<19)
	_, err := files.Copy(w.ctx, w.host, w.host, original, files.CopyOptions{Namespace: "copies"})
	w.wantError(err, client.ErrCorrupt)
	w.awaitMissing(original)
}

func TestNoSnapshotIsConfirmedJustAfterAReaderHasMetDamage(t *testing.T) {
	w := alteredStore(t, config.Collector{}, func(*http.Response) {})
	parent := w.cli(0, "push", "--no-encryption", "disk="+w.file(noise(1<<20)))
	damaged := w.chain(parent)[0]
	draft := w.add(damaged.Id, randomLayers(1)...)
	w.flipBitBeforeEnd(damaged, 1<<19)
	w.cli(5, "restore", parent, w.TempDir())
	child, err := draft.Publish(w.within(3*time.Second), "", nil)
	if err == nil {
		t.Fatalf("%s is confirmed, and cannot be read", child.Id)
	}
	w.wantError(err, api.Unavailable)
}

// wantWait repeats a request until a node refuses it for a missing layer. A timeout alone proves nothing.
func (w *world) wantWait(what string, request func(context.Context) error) {
	w.Helper()
	eventually(w, what+" is told to wait", func() bool {
		err := request(w.within(time.Second))
		w.expect(err != nil, what+" to be confirmed before the verdict")
		return api.MissingLayer.In(err)
	})
}

func TestASaveOnAnotherShardWaitsForTheVerdictOnAReport(t *testing.T) {
	t.Parallel()
	w, faults := startWithFailingReads(t, 2, time.Hour)
	template := w.publish("", 1)
	writer := w.openSandbox(w.host, w.newSandbox(template, 1).Name, 0)
	draft := w.add(writer.save(template.Head).Head, randomLayers(1)...)
	publish := func(ctx context.Context) error {
		_, err := draft.Publish(ctx, "", nil)
		return err
	}
	faults.key.Store(&template.layers[0].Key) // So there is no verdict, however slow the test is.
	w.flipBitBeforeEnd(template.layers[0], 1)
	w.report(template.layers[0])
	w.wantWait("the save", publish)

	faults.key.Store(nil)
	w.awaitMissing(template.Id)
}

func TestANewSandboxWaitsForTheVerdictOnAReport(t *testing.T) {
	t.Parallel()
	w, faults := startWithFailingReads(t, 1, time.Hour)
	template := w.publish("", 1)
	sources := map[string]string{"created": template.Id, "forked": w.newSandbox(template, 0).Id}
	faults.key.Store(&template.layers[0].Key)
	w.report(template.layers[0])
	create := func(ctx context.Context, name string) error {
		_, err := w.sdk.CreateSandbox(ctx, w.namespace()+"/"+name, client.SandboxOptions{Source: sources[name]})
		return err
	}
	for name := range sources {
		w.wantWait("the "+name+" sandbox", func(ctx context.Context) error { return create(ctx, name) })
	}

	faults.key.Store(nil)
	for name := range sources {
		w.check(create(w.ctx, name))
	}
}

func (w *world) report(l *api.Layer) {
	_, err := w.sdk.Raw().GetLayer(w.ctx, &api.GetLayerRequest{Layer: l.Id, Suspect: true})
	w.check(err)
}

func TestSavesGoOnAfterAFalseReport(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	template := w.publish("", 1)
	for shard := range 2 {
		writer := w.openSandbox(w.host, w.newSandbox(template, shard).Name, 0)
		w.report(template.layers[0])
		writer.save(template.Head)
		writer.close()
	}
}

func TestAReportOfDamageOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	parent := w.publish("", 1)
	draft := w.add(parent.Head, randomLayers(1)...)
	w.flipBitBeforeEnd(parent.layers[0], 1)
	w.report(parent.layers[0])
	node := w.cluster.Nodes()[0]
	node.Kill()
	w.check(node.Start())
	if child, err := draft.Publish(w.within(20*time.Second), "", nil); err == nil {
		t.Fatalf("%s is confirmed, and cannot be read", child.Id)
	}
}
