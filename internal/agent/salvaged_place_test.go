package agent_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestAVolumeSaysThatASalvageHasLostItsOpen(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	content := files{"disk": noise(16 * page)}
	template := w.push(content)
	h := w.startHost()
	for _, name := range []string{"kept", "lost"} {
		w.run("sandbox", "create", "ml/"+name, template)
	}
	h.openSandbox("kept", "--durable")
	var rollBacks []func()
	for shard := range sandboxShards {
		rollBacks = append(rollBacks, localtest.KeepHead(t, w.cluster, shard))
	}
	h.openSandbox("lost", "--durable")
	h.scribble("lost", content)
	w.cluster.Nodes()[0].Kill()
	for _, rollBack := range rollBacks {
		rollBack()
	}
	localtest.Salvage(t, w.cluster)

	w.eventually("the volume says that it has lost its place", func() bool { return h.place("lost").Deposed })
	h.awaitPromise("kept")
	w.wantSnapshot(w.run(h.command("checkpoint", "lost", "--save-as", "ml/rescued")...), content)
}
