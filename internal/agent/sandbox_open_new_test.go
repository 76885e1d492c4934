package agent_test

import (
	"testing"

	"github.com/tidemark/tidemark/api"
)

func TestAVolumeCreatesItsSandboxAndOutlastsARestart(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	h := w.startHost()
	content := files{"disk": noise(mib)}
	template := w.push(content)
	name := nameAwayFrom(template)
	w.run(h.command("open", "vm", "--sandbox", name, "--from", template, "--ttl", "1h")...)
	w.wantRefusal(api.SandboxTaken, h.command("open", "second", "--sandbox", name, "--from", template, "--ttl", "1h")...)
	w.check(w.sdk.DeleteSnapshot(w.ctx, template))

	h.KillServer()
	w.wantFile(h.Path("vm", "disk"), content["disk"])
	h.scribble("vm", content)
	saved := w.run(h.command("checkpoint", "vm")...)
	h.close("vm")
	if box := w.sandbox(name); box.Head != saved || box.ExpiresUnixMs == 0 {
		t.Fatalf("after the checkpoint %s, the sandbox is %v", saved, box)
	}

	w.run(h.command("open", "fork", "--sandbox", name+".fork", "--from", name)...)
	w.wantFile(h.Path("fork", "disk"), content["disk"])
}
