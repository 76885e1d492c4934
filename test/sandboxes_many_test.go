package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
)

func TestAThousandSandboxesAreForkedAndDeletedAtOnce(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithSandboxes(t, config.EngineRaft, true))
	owner, stranger := w.newTenant(), w.newTenant()
	original := w.filledSandbox(owner)
	from := client.SandboxOptions{Source: original.Name}
	names := []string{original.Name} // This one is taken.
	for len(names) < api.MaxSandboxes {
		names = append(names, fmt.Sprint(owner.namespace, "/fork", len(names)))
	}
	w.wantError(failure(owner.sdk.CreateSandboxes(w.ctx, append(names, names[0]), from)), api.InvalidArgument)
	w.wantError(failure(stranger.sdk.CreateSandboxes(w.ctx, names, client.SandboxOptions{})), api.PermissionDenied)
	stolen, err := stranger.sdk.CreateSandboxes(w.ctx, []string{stranger.namespace + "/fork"}, client.SandboxOptions{Source: original.Id})
	w.check(err)
	w.wantError(stolen[0].Err(), api.NotFound)

	results, err := owner.sdk.CreateSandboxes(w.ctx, names, from)
	w.check(err)
	w.wantError(results[0].Err(), api.AlreadyExists)
	var forks []*api.Sandbox
	for i, result := range results[1:] {
		if result.Sandbox.GetName() != names[i+1] || result.Sandbox.Head != original.Head {
			t.Fatalf("%s got %v", names[i+1], result)
		}
		forks = append(forks, result.Sandbox)
	}
	refused, err := stranger.sdk.DeleteSandboxes(w.ctx, forks[:1], client.SandboxDeletion{})
	w.check(err)
	w.wantError(refused[0].Err(), api.NotFound)

	w.check(failure(owner.host.OpenSandbox(w.ctx, forks[0].Id, 0)))
	results, err = owner.sdk.DeleteSandboxes(w.ctx, forks, client.SandboxDeletion{})
	w.check(err)
	w.wantError(results[0].Err(), api.SandboxTaken)
	if i := slices.IndexFunc(results[1:], func(r *api.SandboxResult) bool { return !r.Sandbox.GetDeleted() }); i >= 0 {
		t.Errorf("the deletion of %s got %v", forks[i+1].Name, results[i+1])
	}
	if left := listed(w, owner.sdk.Sandboxes(w.ctx, owner.namespace)); len(left) != 2 {
		t.Errorf("%d sandboxes are left, and not only the original and the one that is open", len(left))
	}
}

func TestALateCallForManySandboxesChangesNothing(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithSandboxes(t, config.EngineRaft, false))
	template := w.publish("", 1)
	names := []string{sandboxNameOn("acme", 0), "no name", sandboxNameOn("acme", 1)}
	creation := &api.CreateSandboxesRequest{Token: token(), Names: names, Source: template.Id}
	created := ask(w, w.sdk.Raw().CreateSandboxes, creation).Results
	w.wantError(created[1].Err(), api.InvalidArgument)
	deletion := &api.DeleteSandboxesRequest{Token: token()}
	for _, i := range []int{0, 2} {
		box := created[i].Sandbox
		deletion.Requests = append(deletion.Requests, &api.DeleteSandboxRequest{Sandbox: box.Id, ExpectedGeneration: box.Generation, TrashForMs: 3600_000})
	}
	deleted := ask(w, w.sdk.Raw().DeleteSandboxes, deletion).Results
	w.check(failure(w.sdk.UndeleteSandbox(w.ctx, deleted[0].Sandbox)))
	w.delete(template)

	creation.Names = names[2:]
	if again := ask(w, w.sdk.Raw().CreateSandboxes, creation).Results[0].Sandbox; again.GetId() != created[2].Sandbox.Id || !again.Deleted {
		t.Errorf("the repeat of the creation got %v", again)
	}
	if again := ask(w, w.sdk.Raw().DeleteSandboxes, deletion).Results[0]; again.Err() != nil || again.Sandbox.Deleted {
		t.Errorf("the repeat of the deletion got %v", again)
	}

	w.cli(0, "sandbox", "fork", names[0], "acme/a", "acme/b")
	if output := w.cli(0, "sandbox", "delete", "acme/a", "acme/b", "acme/none"); strings.Count(output, "deleted ") != 2 {
		t.Errorf("the command said %q", output)
	}
	if left := listed(w, w.sdk.Sandboxes(w.ctx, "acme")); len(left) != 1 {
		t.Errorf("these are left: %v", left)
	}
}
