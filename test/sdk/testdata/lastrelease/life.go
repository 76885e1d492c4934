// Life takes sandboxes, snapshots and names through their lives, as a scheduler and a host with no agent do.
// The arguments are the host and its credential.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func want[T comparable](got, wanted T) {
	if got != wanted {
		panic(fmt.Sprintf("got %v, want %v", got, wanted))
	}
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	hostName, credential := os.Args[1], os.Args[2]
	nodes := strings.Split(os.Getenv("TIDEMARK_NODE"), ",")
	key := os.Getenv("TIDEMARK_API_KEY")
	scheduler := must(client.New(client.Config{Nodes: nodes, APIKey: key, Authority: os.Getenv("TIDEMARK_AUTHORITY")}))
	signer := must(client.NewSigner(key))
	machine := must(client.New(client.Config{Nodes: nodes, Credential: credential}))
	host := must(machine.Register(ctx, hostName, "a program"))
	check(host.TakeTicket(ctx))

	open := func(box *api.Sandbox) (*client.Hold, error) {
		grant := client.Grant{Host: hostName, Sandbox: box.Id, Namespace: "acme", Deadline: time.Now().Add(time.Hour)}
		return host.WithGrant(must(signer.Sign(grant))).OpenSandbox(ctx, box.Id, 0)
	}
	end := func(hold *client.Hold) {
		check(host.CloseSandbox(ctx, *hold.Writer()))
		check(hold.Release(ctx))
	}
	save := func(box *api.Sandbox, text string) *api.Snapshot {
		hold := must(open(box))
		_, err := open(box)
		want(errors.Is(err, api.SandboxTaken), true)
		draft := must(host.Citing(hold.ID()).Beside(box.Id).AddLayersIn(ctx, "acme", hold.Head(), client.Bytes("disk", []byte(text))))
		saved := must(draft.PublishWith(ctx, client.PublishOptions{Namespace: "acme", Checkpoint: hold.Writer().NextCheckpoint()}))
		check(draft.Release(ctx))
		end(hold)
		return saved
	}
	grant := must(signer.Sign(client.Grant{Host: hostName, Namespace: "acme", Deadline: time.Now().Add(time.Hour)}))
	root := must(host.WithGrant(grant).AddLayersIn(ctx, "acme", "", client.Bytes("disk", []byte("a template"))))
	template := must(root.Publish(ctx, "acme", nil))
	created := must(scheduler.CreateSandbox(ctx, "acme/go", client.SandboxOptions{Source: template.Id}))
	check(errors.Join(root.Release(ctx), scheduler.DeleteSnapshot(ctx, template.Id)))
	first, second := save(created, "one"), save(created, "two")

	for range 2 {
		deleted := must(scheduler.DeleteSandbox(ctx, must(scheduler.Sandbox(ctx, created.Name)), client.SandboxDeletion{TrashFor: time.Hour}))
		must(scheduler.UndeleteSandbox(ctx, deleted))
	}

	const name = "acme/go:latest"
	check(scheduler.MoveName(ctx, name, "", second.Id))
	want(must(scheduler.SetName(ctx, name, first.Id)), second.Id)
	want(errors.Is(scheduler.MoveName(ctx, name, "", second.Id), api.NameMoved), true)
	want(errors.Is(scheduler.DeleteSnapshot(ctx, first.Id), api.SnapshotNamed), true)
	must(scheduler.Delete(ctx, first.Id, client.Deletion{TrashFor: time.Hour, Names: []string{name}}))
	must(scheduler.Undelete(ctx, first.Id))
	named := must(scheduler.CreateSandbox(ctx, "acme/go-named", client.SandboxOptions{Source: name}))
	want(must(scheduler.SetName(ctx, name, "")), first.Id)
	check(scheduler.DeleteSnapshot(ctx, first.Id))

	fork := must(scheduler.CreateSandbox(ctx, "acme/go-fork", client.SandboxOptions{Source: created.Name}))
	for box, text := range map[*api.Sandbox]string{created: "two", fork: "two", named: "one"} {
		hold := must(open(box))
		want(string(must(hold.Read(ctx, len(hold.Chain())-1))), text)
		end(hold)
		_, err := scheduler.DeleteSandbox(ctx, must(scheduler.Sandbox(ctx, box.Name)), client.SandboxDeletion{})
		if box == created { // This could be from before the checkpoint's undeletion.
			want(errors.Is(err, api.SandboxMoved), true)
		} else {
			check(err)
		}
	}
	check(errors.Join(scheduler.Close(ctx), machine.Close(ctx)))
}
