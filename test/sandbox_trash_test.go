package test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestTheCommandsOfTheTrashTakeSandboxes(t *testing.T) {
	t.Parallel()
	w := startOwnedWithSandboxes(t)
	refused := func(why string, args ...string) {
		t.Helper()
		output, err := w.command(localtest.Binary(t), args...).CombinedOutput()
		w.expect(err != nil, args)
		w.wantText(string(output), why)
	}
	template := w.publish("", 1)
	w.cli(0, "sandbox", "create", "acme/box", template.Id)
	id := w.sandbox("acme/box").Id

	writer := w.openSandbox(w.host, id, 0)
	writer.namespace = "acme"
	first := writer.save("")
	writer.save("")
	refused("close its volume", "rm", "acme/box", "--yes")
	writer.close()
	refused("snapshot", "snapshot", "delete", "acme/box", "--yes")
	w.cli(0, "name", "set", "acme/box:latest", first.Id)
	refused("acme/box:latest is a snapshot", "rm", "acme/box", "--now", "--yes")

	w.cli(0, "rm", "acme/box:latest", id, "--yes")
	w.wantText(w.cli(0, "ls", "--deleted", "--namespace", "acme"), id)
	w.expect(!strings.Contains(w.cli(0, "snapshot", "list", "--deleted", "--namespace", "acme"), id), "a sandbox among the snapshots")
	refused("acme/box:latest is a snapshot", "undelete", "acme/box")
	w.cli(0, "rm", first.Id, "--now", "--yes")
	w.cli(0, "undelete", "acme/box")
	w.expect(w.sandbox("acme/box").Sequence == 2, w.sandbox(id))

	w.cli(0, "rm", "acme/box@1", "--trash-for", "2d", "--yes")
	w.expect(time.Until(time.UnixMilli(w.sandbox(id).TrashedUntilUnixMs)) > 24*time.Hour, w.sandbox(id))
	refused("ls --deleted", "rm", "acme/box", "--now", "--yes")
	w.cli(0, "sandbox", "create", "acme/box")
	for range 2 {
		w.cli(0, "rm", id+"@1", "--now", "--yes")
	}
	w.wantError(failure(w.sdk.Sandbox(w.ctx, id)), api.NotFound)
	w.cli(0, "rm", "acme/box", "--now", "--yes") // Its successor was still there.
	w.expect(len(listed(w, w.sdk.DeletedSandboxes(w.ctx, "acme"))) == 0, "a sandbox in the trash")
}
