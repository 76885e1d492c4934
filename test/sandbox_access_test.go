package test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// filledSandbox creates a tenant's sandbox, and gives it one checkpoint.
func (w *world) filledSandbox(t *tenant) *api.Sandbox {
	w.Helper()
	box, err := t.sdk.CreateSandbox(w.ctx, sandboxNameOn(t.namespace, 0), client.SandboxOptions{})
	w.check(err)
	push := &boxWriter{SandboxWriter: client.SandboxWriter{ID: box.Id}, w: w, host: t.host, namespace: t.namespace}
	push.save("")
	return w.sandbox(box.Name)
}

func (w *world) grantSandbox(t *tenant, m machine, box *api.Sandbox, takeOver uint64) *client.Host {
	w.Helper()
	text, err := t.Sign(client.Grant{Host: m.Name, Sandbox: box.Id, TakeOver: takeOver, Namespace: t.namespace, Deadline: time.Now().Add(time.Hour)})
	w.check(err)
	return m.WithGrant(text)
}

func TestSandboxesOfTenants(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithSandboxes(t, config.EngineRaft, true)
	for name, run := range map[string]func(*world, *tenant, *api.Sandbox){"other users": otherUsersOfSandbox, "hosts": hostsOfSandbox} {
		t.Run(name, func(t *testing.T) {
			w := enter(t, cluster)
			owner := w.newTenant()
			run(w, owner, w.filledSandbox(owner))
		})
	}
}

func otherUsersOfSandbox(w *world, owner *tenant, box *api.Sandbox) {
	stranger := w.newTenant()
	reader := w.newTenant("--read", owner.namespace)
	for user, want := range map[*tenant]api.Reason{stranger: api.NotFound, reader: api.NotGranted} {
		_, opened := user.host.OpenSandbox(w.ctx, box.Id, 0)
		_, rolledBack := user.sdk.RollBackSandbox(w.ctx, box, 1)
		_, expired := user.sdk.SetSandboxExpiry(w.ctx, box, time.Second)
		_, deleted := user.sdk.DeleteSandbox(w.ctx, box, client.SandboxDeletion{})
		_, undeleted := user.sdk.UndeleteSandbox(w.ctx, box)
		for _, err := range []error{opened, rolledBack, expired, deleted, undeleted} {
			w.wantError(err, want)
		}
		_, err := user.sdk.CreateSandbox(w.ctx, owner.namespace+"/new", client.SandboxOptions{})
		w.wantError(err, api.PermissionDenied)
		_, err = w.grantSandbox(user, w.newMachine(), box, 0).OpenSandbox(w.ctx, "", 0)
		w.wantError(err, api.NotFound)
		push := &boxWriter{SandboxWriter: client.SandboxWriter{ID: box.Id, Sequence: 1}, w: w, host: user.host, namespace: user.namespace}
		push.wantRefusal(api.NotFound)
	}
	for _, source := range []string{box.Id, box.Name, box.Head} {
		_, err := stranger.sdk.CreateSandbox(w.ctx, stranger.namespace+"/fork", client.SandboxOptions{Source: source})
		w.wantError(err, api.NotFound)
		_, err = reader.sdk.CreateSandbox(w.ctx, reader.namespace+"/fork", client.SandboxOptions{Source: source})
		w.check(err)
	}
	_, err := stranger.sdk.Sandbox(w.ctx, box.Id)
	w.wantError(err, api.NotFound)
	_, err = stranger.sdk.Raw().ListCheckpoints(w.ctx, &api.ListCheckpointsRequest{Sandbox: box.Id})
	w.wantError(err, api.NotFound)
	if now := w.sandbox(box.Name); now.String() != box.String() {
		w.Errorf("the sandbox was %v, and is %v", box, now)
	}
}

func hostsOfSandbox(w *world, owner *tenant, original *api.Sandbox) {
	// A fork on the other shard takes both steps of an open.
	box, err := owner.sdk.CreateSandbox(w.ctx, sandboxNameOn(owner.namespace, 1), client.SandboxOptions{Source: original.Name})
	w.check(err)
	first, second := w.newMachine(), w.newMachine()
	for _, name := range []string{box.Id, box.Name} {
		_, err := first.OpenSandbox(w.ctx, name, 0)
		w.wantError(err, api.NotGranted)
	}
	_, err = first.sdk.CreateSandbox(w.ctx, owner.namespace+"/new", client.SandboxOptions{Source: box.Id})
	w.wantError(err, api.NotGranted)
	_, err = w.grantSandbox(owner, first, box, 0).OpenSandbox(w.ctx, original.Name, 0)
	w.wantError(err, api.NotFound)

	open := func(m machine, takeOver uint64) *boxWriter {
		hold, err := w.grantSandbox(owner, m, box, takeOver).OpenSandbox(w.ctx, box.Name, 0)
		w.check(err)
		return &boxWriter{SandboxWriter: *hold.Writer(), w: w, host: m.Citing(hold.ID()), opened: hold.Head()}
	}
	deposed := open(first, 0)
	saved := deposed.save(deposed.opened)
	_, err = w.grantSandbox(owner, second, box, 0).OpenSandbox(w.ctx, "", 0)
	w.wantError(err, api.SandboxTaken)
	plain := client.Grant{Host: second.Name, Sandbox: box.Id, Namespace: owner.namespace, Deadline: time.Now().Add(time.Hour), Token: token()}
	text, err := owner.Sign(plain)
	w.check(err)
	_, err = second.sdk.Raw().Pin(w.ctx, &api.PinRequest{
		Token: plain.Token, Holder: second.Host.ID(), Grant: text, Target: &api.PinRequest_Sandbox{Sandbox: box.Id}, TakeOver: deposed.Generation,
	})
	w.wantError(err, api.NotGranted)
	w.wantError(second.sdk.Host(deposed.Holder).CloseSandbox(w.ctx, deposed.SandboxWriter), api.PermissionDenied)

	writer := open(second, deposed.Generation)
	writer.wantOpened(saved.Head)
	deposed.Generation = writer.Generation
	deposed.wantRefusal(api.SandboxTaken)
	writer.close()
	deposed.Generation = 0 // Its grant lets it open the sandbox only once.
	deposed.wantRefusal(api.SandboxMoved)
	deposed.ID = original.Id
	deposed.wantRefusal(api.NotGranted)
}

func TestOnlyASandboxThatTheCatalogHasHadIsGone(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	ada, bob := w.newTenant(), w.newTenant()
	box, err := ada.sdk.CreateSandbox(w.ctx, ada.namespace+"/box", client.SandboxOptions{})
	w.check(err)
	look := &api.GetSandboxRequest{Sandbox: box.Id, OrGone: true}
	w.expect(!ask(w, ada.sdk.Raw().GetSandbox, look).Sandbox.Deleted, "a live sandbox to be gone")
	foreign := ask(w, bob.sdk.Raw().GetSandbox, look).Sandbox
	w.check(failure(ada.sdk.DeleteSandbox(w.ctx, box, client.SandboxDeletion{})))
	gone := ask(w, ada.sdk.Raw().GetSandbox, look).Sandbox
	w.expect(gone.Deleted && proto.Equal(gone, foreign), "a stranger to tell a live sandbox from one that is gone")

	never, err := ids.ParseSandbox(box.Id)
	w.check(err)
	never.Serial += 1000
	w.wantError(failure(ada.sdk.Raw().GetSandbox(w.ctx, &api.GetSandboxRequest{Sandbox: never.String(), OrGone: true})), api.NotFound)
}
