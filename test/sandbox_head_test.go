package test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
)

func TestASandboxIsRestoredAfterItsSourceIsDeleted(t *testing.T) {
	t.Parallel()
	w := enter(t, startClusterWithSandboxes(t, config.EngineRaft, true))
	owner, stranger, machine := w.newTenant(), w.newTenant(), w.newMachine()
	unrelated := w.chain(w.push(noise(100)))[0].Id
	for apart := range 2 {
		data := noise(5000)
		template := w.push(data)
		box, err := w.sdk.CreateSandbox(w.ctx, sandboxNameOn(owner.namespace, shardOf(template)+apart), client.SandboxOptions{Source: template})
		w.check(err)
		head := func() string { return strings.TrimSpace(w.jq(".[0].head", "sandbox", "get", box.Name)) }
		w.expect(head() == template, "another head than the template")
		w.check(w.sdk.DeleteSnapshot(w.ctx, template))
		for _, source := range []string{head(), box.Name} {
			dir := t.TempDir()
			w.cli(0, "restore", source, dir)
			restored, err := os.ReadFile(filepath.Join(dir, "disk"))
			w.expect(err == nil && bytes.Equal(restored, data), "other bytes")
		}
		hold, err := owner.host.PinSandbox(w.ctx, box.Name)
		w.check(err)
		w.expect(len(hold.EncryptionKey()) > 0, "a layer in the clear")
		w.expect(w.sandbox(box.Name).Generation == box.Generation, "a pin to open the sandbox")

		for host, layer := range map[*client.Host]string{stranger.host: box.BaseLayer, machine.Host: box.BaseLayer, owner.host: unrelated} {
			_, err := host.Client().Raw().Pin(w.ctx, &api.PinRequest{
				Token: token(), Holder: host.ID(), Target: &api.PinRequest_Layer{Layer: layer}, CitedSandbox: box.Id,
			})
			w.wantError(err, api.NotGranted)
		}
	}
}
