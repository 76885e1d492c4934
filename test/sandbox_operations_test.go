package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
)

func startOwnedWithSandboxes(t *testing.T) *world {
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: sandboxShards})
	return w
}

func TestSandboxesKeepTheirNamesWhenShardsAreAdded(t *testing.T) {
	t.Parallel()
	w := startOwnedWithSandboxes(t)
	ids := map[string]string{}
	createSome := func() (onNewShards int) {
		for range 12 {
			box, err := w.sdk.CreateSandbox(w.ctx, fmt.Sprint("acme/box", len(ids)), client.SandboxOptions{})
			w.check(err)
			ids[box.Name] = box.Id
			if shardOf(box.Id) >= sandboxShards {
				onNewShards++
			}
		}
		return onNewShards
	}
	createSome()
	w.killAll()
	w.setShards(2 * sandboxShards)
	w.startAll()
	w.awaitShards(2 * sandboxShards)
	eventually(w, "the new shards get sandboxes", func() bool { return createSome() > 0 })

	for name, id := range ids {
		again, err := w.sdk.CreateSandbox(w.ctx, name, client.SandboxOptions{})
		w.check(err)
		if found := w.sandbox(name); found.Id != id || again.Id != id {
			t.Errorf("%s was %s, is found as %s, and was created again as %s", name, id, found.Id, again.Id)
		}
	}
	for req := (&api.ListSandboxesRequest{Namespace: "acme", PageSize: 2}); ; {
		page, err := w.sdk.Raw().ListSandboxes(w.ctx, req)
		w.check(err)
		for _, box := range page.Sandboxes {
			if ids[box.Name] != box.Id {
				t.Fatalf("%v is listed twice, or wrongly", box)
			}
			delete(ids, box.Name)
		}
		req.PageToken = page.NextPageToken
		if req.PageToken == "" {
			break
		}
	}
	if len(ids) > 0 {
		t.Errorf("the listing lacks %v", ids)
	}
}

func TestABackupHasTheSandboxes(t *testing.T) {
	t.Parallel()
	w := startOwnedWithSandboxes(t)
	template := w.publish("", 1)
	fresh, used := w.newSandbox(template, 1), w.newSandbox(template, 0)
	w.delete(template)
	writer := w.openSandbox(w.host, used.Name, 0)
	saved := writer.save("")
	if why := w.cli(0, "why", template.Head); !strings.Contains(why, fresh.Name) {
		t.Errorf("why does not say that %s keeps its base:\n%s", fresh.Name, why)
	}

	w.restoreFrom(w.cli(0, "backup", "take"))
	w.awaitShards(sandboxShards)
	w.cli(0, "fsck")
	host := w.register("after-the-restore", "1")
	w.openSandbox(host, fresh.Name, 0).wantOpened(template.Head)
	_, err := host.OpenSandbox(w.ctx, used.Name, 0)
	w.wantError(err, api.SandboxTaken) // Its VM may still run.
	w.openSandbox(host, used.Name, writer.Generation).wantOpened(saved.Head)
}

func TestADeletedSandboxStaysAsItsNamespaceSays(t *testing.T) {
	t.Parallel()
	w := startOwnedWithSandboxes(t)
	create := func(name string) (*api.Sandbox, error) {
		return w.sdk.CreateSandbox(w.ctx, name, client.SandboxOptions{})
	}
	trashed := func(namespace string) []*api.Sandbox { return listed(w, w.sdk.DeletedSandboxes(w.ctx, namespace)) }

	w.cli(0, "namespace", "set", "careful", "--trash", "24h")
	box, err := create("careful/box")
	w.check(err)
	w.deleteSandbox(box.Name)
	w.cli(0, "sandbox", "delete", box.Id, "--now")
	if kept := trashed("careful"); len(kept) != 1 || time.Until(time.UnixMilli(kept[0].TrashedUntilUnixMs)) < 23*time.Hour {
		t.Errorf("under a least time of a day, the trash has %v", kept)
	}

	w.cli(0, "quota", "set", "--namespace", "small", "--snapshots", "1")
	box, err = create("small/first")
	w.check(err)
	_, err = create(sandboxNameOn("small", shardOf(box.Id)))
	w.wantError(err, api.QuotaExceeded)
	w.cli(0, "sandbox", "delete", box.Name)
	_, err = create(sandboxNameOn("small", shardOf(box.Id)))
	w.wantError(err, api.QuotaExceeded)
	if kept := trashed("small"); len(kept) != 1 {
		t.Errorf("under a full quota, the trash has %v", kept)
	}
	w.cli(0, "sandbox", "delete", box.Id, "--now")
	eventually(w, "the emptied trash has given room", func() bool {
		_, err := create(sandboxNameOn("small", shardOf(box.Id)))
		return err == nil
	})
	if left := trashed("small"); len(left) > 0 {
		t.Errorf("the trash still has %v", left)
	}
}
