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

func TestAnAgentReadsIndexesWhileItsPlaceWaitsForTheBucket(t *testing.T) {
	w := startWorld(t, 3, open, withSandboxes)
	h := w.startHost()
	content := files{"disk": noise(mib)}
	name := w.newSandbox(content)
	before := w.downloaded.Load()
	w.refusingHeads.Store(true)
	opened := make(chan error, 1)
	go func() {
		_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Sandbox: name, Token: "first"})
		opened <- err
	}()
	w.eventually("the agent has read an index", func() bool { return w.downloaded.Load() > before })
	if len(opened) > 0 {
		t.Fatalf("the bucket lacks the place, and the open has returned %v", <-opened)
	}
	w.refusingHeads.Store(false)
	w.check(<-opened)
	w.wantFile(h.Path("vm", "disk"), content["disk"])
}
