package agent_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
)

const sandboxShards = 2

func withSandboxes(c *config.Node) {
	c.Shards = sandboxShards
	c.Testing.RecordEvery = 0
	c.Collector.RetentionRest = 200 * time.Millisecond
}

// nameAwayFrom returns a name whose sandbox will be on another shard than an ID, so that its layers need a link.
func nameAwayFrom(id string) string {
	taken, _ := ids.ShardOf(id)
	for {
		if name := (ids.SandboxName{Namespace: "ml", Own: ids.NewToken().String()}); name.Anchor(sandboxShards) != taken {
			return name.String()
		}
	}
}

func (w *world) newSandbox(content files) string {
	w.Helper()
	template := w.push(content)
	name := nameAwayFrom(template)
	w.run("sandbox", "create", name, template)
	w.check(w.sdk.DeleteSnapshot(w.ctx, template))
	return name
}

func (w *world) sandbox(name string) *api.Sandbox {
	w.Helper()
	box, err := w.sdk.Sandbox(w.ctx, name)
	w.check(err)
	return box
}

// wantRefusal runs a command that must fail for a reason.
func (w *world) wantRefusal(reason api.Reason, args ...string) {
	w.Helper()
	if output, err := w.tidemark(args...); err == nil || !strings.Contains(output, string(reason)) {
		w.Fatalf("tidemark %v should be refused with %s, and gave %v:\n%s", args, reason, err, output)
	}
}

// command returns the command line of `tidemark volume` on the host.
func (h host) command(args ...string) []string {
	return append(append([]string{"volume"}, args...), "--agent", h.Socket())
}

func (h host) scribble(name string, content files) {
	h.w.writeAt(h.Path(name, "disk"), content["disk"], noise(page), page)
}

func TestADeposedVolumeKeepsItsWritesAndGoesOnAsANewSandbox(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	first, second := w.startHost(), w.startHost()
	content := files{"disk": noise(mib)}
	name := w.newSandbox(content)
	w.run(first.command("open", "vm", "--sandbox", name)...)
	first.scribble("vm", content)
	saved := w.run(first.command("checkpoint", "vm")...)
	stale := content.clone()
	first.scribble("vm", stale)

	w.wantRefusal(api.SandboxTaken, second.command("open", "vm", "--sandbox", name)...)
	var shown struct{ Generation, Sequence, Head string }
	w.check(json.Unmarshal([]byte(w.run("sandbox", "get", name, "--json")), &shown))
	if shown.Sequence != "1" || shown.Head != saved {
		t.Fatalf("after the checkpoint %s, the sandbox is %+v", saved, shown)
	}
	w.run(second.command("open", "vm", "--sandbox", name, "--take-over", shown.Generation)...)
	w.wantFile(second.Path("vm", "disk"), content["disk"])
	w.wantRefusal(api.SandboxTaken, first.command("checkpoint", "vm")...)
	w.wantRefusal(api.SandboxTaken, first.command("checkpoint", "vm", "--save-as", name)...)
	second.scribble("vm", content)
	second.checkpoint("vm")
	second.close("vm")

	first.KillServer()
	w.wantRefusal(api.SandboxTaken, first.command("checkpoint", "vm")...) // The place is free, but the volume is stale.
	w.run("sandbox", "fork", name, "ml/fork")
	w.wantRefusal(api.AlreadyExists, first.command("checkpoint", "vm", "--save-as", "ml/fork")...)
	rescued := nameAwayFrom(saved)
	for range 2 {
		w.wantSnapshot(w.run(first.command("checkpoint", "vm", "--save-as", rescued)...), stale)
	}
	first.KillServer()
	first.scribble("vm", stale)
	first.checkpoint("vm")
	first.close("vm")
	for sandbox, want := range map[string]files{name: content, rescued: stale, "ml/fork": content} {
		w.run(second.command("open", "vm", "--sandbox", sandbox)...)
		w.wantFile(second.Path("vm", "disk"), want["disk"])
		second.close("vm")
	}
}

func TestTheCommandsOfSandboxes(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	h := w.startHost()
	content := files{"disk": noise(mib), "notes": noise(page)}
	name := w.newSandbox(content)
	push := func(sequence int) []string {
		path := filepath.Join(t.TempDir(), "notes")
		content["notes"] = noise(page)
		w.check(os.WriteFile(path, content["notes"], 0o600))
		return []string{"push", "--sandbox", name, "--sequence", fmt.Sprint(sequence), "notes=" + path}
	}
	first := w.run(push(0)...)
	kept := files{"disk": content["disk"], "notes": content["notes"]}
	w.wantRefusal(api.SandboxMoved, push(0)...)
	second := w.run(push(1)...)
	w.wantSnapshot(second, content)
	w.wantRefusal(api.SandboxHead, "rm", second, "--yes")
	w.wantRefusal(api.InvalidArgument, "squash", first)

	w.run(h.command("open", "vm", "--sandbox", name)...)
	for _, command := range [][]string{push(2), {"sandbox", "rollback", name, "1"}, {"sandbox", "delete", name}} {
		w.wantRefusal(api.SandboxTaken, command...)
	}
	w.run("sandbox", "rollback", name, first, "--take-over", fmt.Sprint(w.sandbox(name).Generation))
	w.wantRefusal(api.SandboxMoved, "sandbox", "rollback", name, "1", "--sequence", "2")
	w.wantRefusal(api.SandboxTaken, h.command("checkpoint", "vm")...)
	if log := w.run("sandbox", "log", name, "--json"); strings.Count(log, `"sequence"`) != 3 {
		t.Errorf("the log is\n%s", log)
	}

	for range 2 {
		w.run("sandbox", "delete", name)
	}
	if strings.Contains(w.run("sandbox", "list", "ml"), name) || !strings.Contains(w.run("sandbox", "list", "ml", "--deleted"), name) {
		t.Error("the sandbox is not listed as deleted")
	}
	for range 2 {
		w.run("sandbox", "undelete", name)
	}
	w.wantSnapshot(w.sandbox(name).Head, kept)
	id := w.sandbox(name).Id
	w.run("sandbox", "delete", name+"@1")
	w.run("sandbox", "delete", id+"@1", "--now")
	w.wantRefusal(api.NotFound, "sandbox", "undelete", name)
	w.wantRefusal(api.SnapshotDeleted, "snapshot", "get", first)

	for _, help := range [][]string{{"--help"}, {"volume", "open", "--help"}, {"push", "--help"}} {
		if text := w.run(help...); !strings.Contains(text, "--sandbox") && !strings.Contains(text, "\n  sandbox ") {
			t.Errorf("the help lacks sandboxes:\n%s", text)
		}
	}
}

func TestASandboxIsClosedThroughAnOutageAndARestart(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	h := w.startHost()
	name := w.newSandbox(files{"disk": noise(mib)})
	w.wantRefusal(api.InvalidArgument, h.command("open", "vm", "--sandbox", name, "--memory", "absent")...)
	w.run(h.command("open", "vm", "--sandbox", name)...) // The open that failed has freed the place.

	node := w.cluster.Nodes()[0]
	node.Kill()
	h.close("vm")
	h.KillAll()
	w.check(node.Start())
	if w.sandbox(name).Writer == "" {
		t.Fatal("the sandbox was closed while the catalog was down")
	}
	h.start()
	w.eventually("the place is free", func() bool { return w.sandbox(name).Writer == "" })
}

func TestASandboxUnderGrants(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	w, h := s.w, s.host
	grant := func(name string, takeOver uint64) string {
		text, err := s.signer.Sign(client.Grant{
			Host: "web-17", Sandbox: w.sandbox(name).Id, TakeOver: takeOver, Namespace: "ml", Deadline: time.Now().Add(time.Hour),
		})
		w.check(err)
		return text
	}
	content := files{"disk": noise(mib)}
	name := w.newSandbox(content)
	w.wantRefusal(api.NotGranted, h.command("open", "vm", "--sandbox", name)...)
	opening := h.command("open", "vm", "--grant", grant(name, 0), "--token", "once")
	w.run(opening...)
	h.KillServer()
	w.run(opening...)
	h.scribble("vm", content)
	saved := h.checkpoint("vm")

	w.run(h.command("open", "successor", "--grant", grant(name, w.sandbox(name).Generation))...)
	w.wantFile(h.Path("successor", "disk"), content["disk"])
	h.scribble("vm", content)
	w.wantRefusal(api.SandboxTaken, h.command("checkpoint", "vm")...)
	rescued := nameAwayFrom(saved)
	w.wantRefusal(api.NotGranted, h.command("checkpoint", "vm", "--save-as", rescued)...)
	w.run("sandbox", "create", rescued)
	_, err := h.ExtendVolume(w.ctx, &api.ExtendVolumeRequest{Name: "vm", Grant: grant(rescued, 0)})
	w.check(err)
	w.run(h.command("checkpoint", "vm", "--save-as", rescued)...)
	h.scribble("vm", content)
	h.checkpoint("vm")
	w.wantSnapshot(w.sandbox(rescued).Head, content)
}

// With more checkpoints than a chain has layers, the volume must merge, and onto the sandbox's shard.
func TestASandboxIsMergedAndKeepsItsLastCheckpoints(t *testing.T) {
	const checkpoints, keep = 70, 3
	w := startWorld(t, 1, open, withSandboxes)
	h := w.startHost()
	content := files{"disk": noise(mib)}
	name := w.newSandbox(content)
	w.run("retention", "set", "ml", "--keep-last", fmt.Sprint(keep), "--yes")
	for i := range checkpoints {
		if i%25 == 0 {
			h.close("vm")
			w.run(h.command("open", "vm", "--sandbox", name)...)
		}
		h.scribble("vm", content)
		h.checkpoint("vm")
	}
	box := w.sandbox(name)
	if box.Sequence != checkpoints {
		t.Errorf("after %d checkpoints, the sandbox is %v", checkpoints, box)
	}
	w.wantSnapshot(box.Head, content)
	w.eventually("the rule has left the last few", func() bool {
		return strings.Count(w.run("sandbox", "log", name, "--json"), `"sequence"`) == keep
	})
	w.run("fsck")
}
