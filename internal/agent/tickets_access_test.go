package agent_test

import (
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// awaitNoUsage checks that lost and repeated grants have left nothing charged to a namespace.
func (w *world) awaitNoUsage(namespace string) {
	w.Helper()
	w.awaitLayers(0)
	w.eventually("the namespace uses nothing", func() bool {
		found, err := w.sdk.Raw().GetNamespace(w.ctx, &api.GetNamespaceRequest{Namespace: namespace})
		w.check(err)
		return found.Namespace.Usage.GetStoredBytes() == 0 && found.Namespace.Usage.GetSnapshots() == 0
	})
}

// A grant makes only one hold, so the volumes can be saved only if their lost holds come back with their terms and keys.
func TestLostHoldsComeBackWithTheirGrants(t *testing.T) {
	w := startWorld(t, 3, withGrants, answeringThroughOutages)
	s := newSchedulerIn(w)
	h := s.host
	w.run("quota", "set", "--namespace", "ml", "--bytes", "64MiB", "--snapshots", "8")
	create := func(name string) {
		_, err := h.CreateVolume(w.ctx, &api.CreateVolumeRequest{Name: name, Files: map[string]int64{"disk": mib}, Grant: s.grant("", name)})
		w.check(err)
	}
	create("first")
	saved := []string{s.checkpoint("first", "first", files{"disk": make([]byte, mib)})} // The host has its ticket now.
	content := files{"disk": noise(8 * mib)}
	template := w.push(content)
	w.loseDisks(true, func() {
		_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "opened", Grant: s.grant(template, "opened")})
		w.check(err)
		create("created")
		create("restarted")
	})

	// These checkpoints are waiting when the shard comes back, and so cite their holds before the roll call.
	var opened, created string
	var saving sync.WaitGroup
	saving.Go(func() { opened = s.checkpoint("opened", "opened", content) })
	saving.Go(func() { created = s.checkpoint("created", "created", files{"disk": make([]byte, mib)}) })
	w.startAndRecover()
	w.deleteNow(template)
	saving.Wait()
	w.awaitStatus("All is well")
	h.KillServer()
	saved = append(saved, opened, created, s.checkpoint("restarted", "restarted", files{"disk": make([]byte, mib)}))
	w.wantFile(h.Path("opened", "disk"), content["disk"])

	for i, name := range []string{"first", "opened", "created", "restarted"} {
		h.close(name)
		w.deleteNow(saved[i])
	}
	w.awaitNoUsage("ml")
}

func TestATenantGetsItsLostHoldsBack(t *testing.T) {
	w := startWorld(t, 3, withGrants, answeringThroughOutages)
	w.run("quota", "set", "--namespace", "ml", "--bytes", "1MiB", "--open-uploads", "2")
	key := strings.Fields(w.run("api-key", "create", "ada", "--write", "ml"))
	sdk, err := client.New(client.Config{
		Nodes: w.cluster.File().URLs(), APIKey: key[len(key)-1], Authority: filepath.Join(w.cluster.Authority(), certs.PublicFile),
	})
	w.check(err)
	journal, err := sdk.OpenJournal(w.ctx, filepath.Join(t.TempDir(), "journal"))
	w.check(err)
	defer journal.Close()
	ada, err := sdk.Register(w.ctx, "laptop", "boot")
	w.check(err)
	ada = ada.Journalled(journal, "vm")
	w.check(ada.TakeTicket(w.ctx))
	layers := [][]byte{noise(page), noise(page)}
	root, err := ada.AddLayersIn(w.ctx, "ml", "", client.Bytes("disk", layers[0]))
	w.check(err)
	parent, err := root.Publish(w.ctx, "ml", nil)
	w.check(err)

	var hold *client.Hold
	var draft *client.Draft
	w.loseDisks(true, func() {
		w.check(root.Release(w.ctx))
		hold, err = ada.Pin(w.ctx, parent.Id)
		w.check(err)
		draft, err = ada.Citing(hold.ID()).AddLayersIn(w.ctx, "ml", parent.Head, client.Bytes("disk", layers[1]))
		w.check(err)
	})
	w.startAndRecover()
	w.deleteNow(parent.Id)
	child, err := draft.Publish(w.ctx, "ml", nil)
	w.check(err)
	w.awaitStatus("All is well")
	id := hold.ID()
	w.check(hold.Confirm(w.ctx))
	if hold.ID() != id {
		t.Error("the hold was replaced, and not restored")
	}
	reading, err := draft.Open(w.ctx)
	w.check(err)
	for i, want := range layers {
		got, err := reading.Read(w.ctx, i)
		w.check(err)
		w.wantBytes("a layer", got, want)
	}

	w.check(hold.Release(w.ctx))
	w.check(reading.Release(w.ctx))
	w.check(sdk.Close(w.ctx))
	w.deleteNow(child.Id)
	w.awaitNoUsage("ml")
}
