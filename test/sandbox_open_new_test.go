package test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
)

// openNewSandbox is a case of TestSandboxes. The original's template is deleted.
func openNewSandbox(w *world, template saved, original *api.Sandbox) {
	for shard := range sandboxShards {
		name, from := sandboxNameOn(w.namespace(), shard), client.SandboxOptions{Source: original.Name, TTL: time.Hour}
		hold, err := w.host.OpenNewSandbox(w.ctx, name, from)
		w.check(err)
		writer := &boxWriter{SandboxWriter: *hold.Writer(), w: w, host: w.host, namespace: w.namespace(), opened: hold.Head()}
		writer.wantOpened(template.Head)
		box := w.sandbox(name)
		if box.Id != writer.ID || box.Writer != w.host.ID() || box.Generation != writer.Generation || box.ExpiresUnixMs == 0 {
			w.Errorf("the open got %+v, and the sandbox is %v", writer.SandboxWriter, box)
		}
		w.wantError(failure(w.host.OpenNewSandbox(w.ctx, name, from)), api.SandboxTaken)
		writer.save(template.Head)
		writer.close()
		w.wantError(failure(w.host.OpenNewSandbox(w.ctx, name, from)), api.AlreadyExists)

		// The hold outlives the sandbox, and its request still finds it.
		w.deleteSandbox(name)
		if again := ask(w, w.sdk.Raw().Pin, hold.Request()); again.Hold.Id != hold.ID() || again.Opened.Id != box.Id {
			w.Errorf("the repeat of %s got %v", hold.ID(), again)
		}
		w.check(errors.Join(readAll(w.ctx, hold), hold.Release(w.ctx)))
	}
	name := sandboxNameOn(w.namespace(), 0)
	w.wantError(failure(w.host.OpenNewSandbox(w.ctx, name, client.SandboxOptions{Source: template.Id})), api.SnapshotDeleted)
	w.wantError(failure(w.host.OpenNewSandbox(w.ctx, name, client.SandboxOptions{})), api.InvalidArgument)
	w.wantError(failure(w.sdk.Sandbox(w.ctx, name)), api.NotFound)
}

func TestWhoMayOpenANewSandbox(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithSandboxes(t, config.EngineRaft, true))
	owner, stranger, m := w.newTenant(), w.newTenant(), w.newMachine()
	original := w.filledSandbox(owner)
	from := client.SandboxOptions{Source: original.Id}
	name := owner.namespace + "/new"
	sign := func(signer *tenant, name string) (text, itsToken string) {
		g := client.Grant{Host: m.Name, NewSandbox: name, Source: original.Id, Deadline: time.Now().Add(time.Hour), Token: token()}
		text, err := signer.Sign(g)
		w.check(err)
		return text, g.Token
	}

	w.wantError(failure(m.OpenNewSandbox(w.ctx, name, from)), api.NotGranted)
	w.wantError(failure(stranger.host.OpenNewSandbox(w.ctx, name, from)), api.NotGranted)
	w.wantError(failure(stranger.host.OpenNewSandbox(w.ctx, stranger.namespace+"/new", from)), api.NotFound)
	foreign, _ := sign(stranger, stranger.namespace+"/new")
	w.wantError(failure(m.WithGrant(foreign).OpenNewSandbox(w.ctx, "", client.SandboxOptions{})), api.NotFound)
	for _, asked := range []*api.NewSandbox{
		{Name: name + "2", Source: original.Id}, {Name: name, Source: original.Head}, {Name: name, Source: original.Id, TtlMs: 1},
	} {
		grant, token := sign(owner, name)
		req := &api.PinRequest{Token: token, Holder: m.Host.ID(), Grant: grant, Target: &api.PinRequest_NewSandbox{NewSandbox: asked}}
		w.wantError(failure(m.sdk.Raw().Pin(w.ctx, req)), api.NotGranted)
	}
	grant, _ := sign(owner, name)
	w.wantError(failure(m.WithGrant(grant).Begin(w.ctx)), api.NotGranted) // That would be a second hold, on another shard.
	w.wantError(failure(owner.sdk.Sandbox(w.ctx, name)), api.NotFound)

	grant, _ = sign(owner, name)
	hold, err := m.WithGrant(grant).OpenNewSandbox(w.ctx, "", client.SandboxOptions{})
	w.check(err)
	writer := &boxWriter{SandboxWriter: *hold.Writer(), w: w, host: m.Citing(hold.ID())}
	if saved := writer.save(hold.Head()); saved.Namespace != owner.namespace || w.sandbox(name).Head != saved.Id {
		t.Errorf("the checkpoint is %v", saved)
	}
	w.check(failure(owner.host.OpenNewSandbox(w.ctx, name+"2", from)))
}

func TestANewSandboxIsOpenedOnAShardThatWasAdded(t *testing.T) {
	t.Parallel()
	w := startOwnedWithSandboxes(t)
	template := w.publish("", 1)
	w.newSandbox(template, 0) // This fixes the anchors.
	w.killAll()
	w.setShards(2 * sandboxShards)
	w.startAll()
	w.awaitShards(2 * sandboxShards)
	eventually(w, "a new shard gets a sandbox", func() bool {
		name := fmt.Sprint(w.namespace(), "/", token())
		hold, err := w.host.OpenNewSandbox(w.ctx, name, client.SandboxOptions{Source: template.Id})
		w.check(err)
		again := ask(w, w.sdk.Raw().Pin, hold.Request())
		if box := w.sandbox(name); box.Id != hold.Writer().ID || again.Hold.Id != hold.ID() {
			t.Fatalf("%s was opened as %+v, is found as %v, and was opened again as %v", name, hold.Writer(), box, again)
		}
		return shardOf(hold.ID()) >= sandboxShards
	})
}
