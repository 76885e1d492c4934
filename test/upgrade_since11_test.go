package test

import (
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// storedSince11 has the kinds of things that row format 11 was the first to store. It is zero for earlier formats.
type storedSince11 struct {
	Writer client.SandboxWriter // of an open sandbox with two checkpoints
	Head   string               // the layer of the second
	Fork   string               // a sandbox with no checkpoint, which starts from that layer

	Trashed      string // a snapshot
	TrashedUntil time.Time
}

const namespaceSince11 = "since-11"

func (w *world) fillSince11() (stored storedSince11) {
	template, err := w.checkpoint(w.host, "", client.PublishOptions{Namespace: namespaceSince11})
	w.check(err)
	box, err := w.sdk.CreateSandbox(w.ctx, namespaceSince11+"/open", client.SandboxOptions{Source: template.Id})
	w.check(err)
	writer := w.openSandbox(w.register("writer", "first"), box.Name, 0)
	writer.namespace = namespaceSince11
	stored.Head = writer.save(writer.save(template.Head).Head).Head
	stored.Writer = writer.SandboxWriter
	ask(w, w.sdk.Raw().TakeTicket, &api.TakeTicketRequest{Token: token(), Holder: writer.Holder, Durable: true})

	fork, err := w.sdk.CreateSandbox(w.ctx, namespaceSince11+"/fork", client.SandboxOptions{Source: box.Id})
	w.check(err)
	stored.Fork = fork.Name

	const longestStay = 366 * 24 * time.Hour
	stored.Trashed = template.Id
	stored.TrashedUntil = w.trash(template.Id, client.Deletion{TrashFor: longestStay})
	w.check(w.sdk.SetTrash(w.ctx, namespaceSince11, time.Hour))
	return stored
}

func (w *world) checkSince11(stored storedSince11) {
	if stored.Head == "" {
		return
	}
	writer := &boxWriter{SandboxWriter: stored.Writer, w: w, host: w.sdk.Host(stored.Writer.Holder), namespace: namespaceSince11}
	w.wantError(failure(w.host.OpenSandbox(w.ctx, writer.Name, 0)), api.SandboxTaken)
	last := writer.save(stored.Head)
	writer.close()
	w.openSandbox(w.host, writer.Name, 0).wantOpened(last.Head)
	w.openSandbox(w.host, stored.Fork, 0).wantOpened(stored.Head)

	if time.Until(stored.TrashedUntil) > time.Hour { // A sample outlives the longest stay.
		w.check(failure(w.sdk.Undelete(w.ctx, stored.Trashed)))
	}
	added, err := w.checkpoint(w.host, "", client.PublishOptions{Namespace: namespaceSince11})
	w.check(err)
	w.expect(!w.trash(added.Id, client.Deletion{}).IsZero(), "the namespace to have lost its trash")
}
