package test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// The last release knows no sandboxes. It would publish a checkpoint as a plain snapshot, and delete a head when asked to.
func TestSandboxesDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	previous := buildPrevious(t)
	for _, engine := range []string{config.EngineRaft, config.EnginePostgres} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			cluster := localtest.Start(t, local.Options{
				Engine: engine, Nodes: 3, Shards: sandboxShards,
				NodeBinary: func(config.Node) string { return previous }, SaveNode: saveWithoutDefaults, Configure: quickPasses,
			})
			u := &upgrade{world: enter(t, cluster), previous: previous}
			u.useSandboxesBesideAnOlderNode()
		})
	}
}

func (u *upgrade) useSandboxesBesideAnOlderNode() {
	template := u.publish("", 1)
	nodes := u.cluster.Nodes()
	older := nodes[0]
	for _, node := range nodes[1:] {
		u.switchTo(localtest.Binary(u), node)
		u.check(node.Ready(u.within(timeout)))
	}
	older.Stop() // so that the upgraded nodes lead
	fresh := u.newSandbox(template, 0)
	used := u.newSandbox(template, 1)
	u.delete(template)
	u.check(older.Start())
	u.check(older.Ready(u.within(timeout)))

	writer := u.openSandbox(u.host, used.Name, 0)
	saved := writer.save(template.Head)
	direct := mux.NewClient(older.URL, &http.Client{})
	open := &api.PinRequest{Token: token(), Holder: u.host.ID(), Target: &api.PinRequest_Sandbox{Sandbox: fresh.Id}}
	add := &api.AddLayersRequest{Token: token(), Holder: u.host.ID(), Beside: used.Id, Layers: []*api.LayerSpec{randomLayers(1)[0].Spec}}
	for _, err := range []error{failure(direct.Pin(u.ctx, open)), failure(direct.AddLayers(u.ctx, add))} {
		u.expect(api.ReasonOf(err) == api.Unavailable, err)
		u.wantText(err.Error(), "no sandboxes")
	}

	// This client is told only of the older node, and must find the others.
	sdk, err := client.New(client.Config{Nodes: []string{older.URL}})
	u.check(err)
	successor := u.openSandbox(sdk.Host(u.host.ID()), used.Name, writer.Generation)
	saved = successor.save(saved.Head)
	successor.close()
	u.check(sdk.Close(u.ctx))

	u.switchTo(u.previous, nodes...)
	eventually(u, "the older version refuses the shard", func() bool {
		if _, err := u.sdk.Raw().DeleteSnapshot(u.within(time.Second), &api.DeleteSnapshotRequest{Snapshot: saved.Id}); err == nil {
			u.Fatal("the older version has deleted the head of a sandbox")
		}
		status, _ := u.command(u.previous, "status").CombinedOutput()
		return bytes.Contains(status, []byte("run the version that wrote it"))
	})
	u.switchTo(localtest.Binary(u), nodes...)
	u.openSandbox(u.host, fresh.Name, 0).wantOpened(template.Head)
	u.openSandbox(u.host, used.Name, 0).wantOpened(saved.Head)
	u.cli(0, "fsck")
}
