package agent_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func (h host) place(volume string) *api.OpenedSandbox {
	listing, err := h.ListVolumes(h.w.ctx, &api.ListVolumesRequest{})
	h.w.check(err)
	for _, v := range listing.Volumes {
		if v.Name == volume {
			return v.Sandbox
		}
	}
	return nil
}

func (h host) awaitPromise(volume string) {
	h.w.Helper()
	h.w.eventually("the place of "+volume+" is decided", func() bool { return !h.place(volume).Provisional })
	if h.place(volume).Deposed {
		h.w.Fatalf("%s has lost its place", volume)
	}
}

// openSandbox opens ml/NAME as the volume NAME.
func (h host) openSandbox(name string, args ...string) {
	h.w.Helper()
	h.w.run(h.command(append([]string{"open", name, "--sandbox", "ml/" + name}, args...)...)...)
}

func TestSandboxesOutlastAnOutageAndTheLossOfAllDisks(t *testing.T) {
	t.Parallel()
	for name, serverDies := range map[string]bool{"TheServerLives": false, "TheServerDies": true} {
		t.Run(name, func(t *testing.T) { loseEarlyOpens(startWorld(t, 3, open), serverDies) })
	}
}

func loseEarlyOpens(w *world, serverDies bool) {
	original := files{"disk": noise(16 * page)}
	template := w.push(original)
	content := map[string]files{}
	for _, name := range []string{"alone", "rivalled", "closed", "moved", "taken", "expiring"} {
		w.run("sandbox", "create", "ml/"+name, template)
		content[name] = original.clone()
	}
	h := w.startEnrolledHost("web-1")
	other := w.startEnrolledHost("web-2")
	h.openSandbox("closed")
	other.openSandbox("moved")
	other.openSandbox("taken", "--durable")
	if other.place("taken").Provisional {
		w.Error("a durable open is provisional")
	}

	server := h.Status().ServerPid
	kept := []string{"alone", "moved", "taken", "expiring"}
	w.loseDisks(true, func() {
		h.close("closed")
		other.close("moved")
		w.wantRefusal(api.Unavailable, other.command("open", "moved", "--sandbox", "ml/moved", "--durable", "--timeout", "2s")...)
		w.eventually("that volume is open", func() bool { return other.place("moved") != nil })
		other.close("moved")
		for _, name := range []string{"alone", "rivalled", "moved", "expiring"} {
			h.openSandbox(name)
		}
		h.openSandbox("taken", "--take-over", fmt.Sprint(w.sandbox("ml/taken").Generation))
		for _, name := range append(kept, "rivalled") {
			h.scribble(name, content[name])
		}
		if listed := w.run(h.command("list")...); strings.Count(listed, "(provisional)") != 5 {
			w.Errorf("while the bucket is down, every place should be provisional:\n%s", listed)
		}
		if box := w.sandbox("ml/closed"); box.Writer != "" {
			w.Errorf("the sandbox was not closed while the bucket was down: %v", box)
		}
		w.check(syscall.Kill(int(server), syscall.SIGSTOP))
		h.Signal(syscall.SIGSTOP)
	})
	defer h.Signal(syscall.SIGCONT)
	w.startAndRecover()
	w.awaitStatus(`host "web-1"`)
	if w.sandbox("ml/alone").Writer != "" || w.sandbox("ml/closed").Writer == "" {
		w.Fatal("the open and the close should have been lost")
	}
	w.run("sandbox", "expire", "ml/expiring", "--ttl", "1s")
	other.openSandbox("rivalled")
	other.awaitPromise("rivalled")

	if serverDies {
		w.check(syscall.Kill(int(server), syscall.SIGKILL))
		h.Signal(syscall.SIGCONT)
		h.AwaitSuccessor(server)
	} else {
		w.check(syscall.Kill(int(server), syscall.SIGCONT))
		h.Signal(syscall.SIGCONT)
	}
	for _, name := range kept {
		h.awaitPromise(name)
		h.checkpoint(name)
		w.wantSnapshot(w.sandbox("ml/"+name).Head, content[name])
	}
	if box := w.sandbox("ml/closed"); box.Writer != "" {
		w.Errorf("the close was not repeated: %v", box)
	}
	w.wantRefusal(api.SandboxTaken, other.command("checkpoint", "taken")...)
	if !other.place("taken").Deposed {
		w.Error("the volume does not say that it has been taken over")
	}

	w.eventually("the loser says so", func() bool { return h.place("rivalled").Deposed })
	w.wantRefusal(api.SandboxTaken, h.command("checkpoint", "rivalled")...)
	w.wantSnapshot(w.run(h.command("checkpoint", "rivalled", "--save-as", "ml/rescued")...), content["rivalled"])
	h.awaitPromise("rivalled")
	w.wantSnapshot(other.checkpoint("rivalled"), original)
	w.run("fsck")
}

func TestWritersLoseNothingWhenASalvageTakesTheirSandboxesBack(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	original := files{"disk": noise(16 * page)}
	template := w.push(original)
	h := w.startHost()
	content := map[string]files{}
	begin := func(name string) {
		w.run("sandbox", "create", "ml/"+name, template)
		content[name] = original.clone()
		h.openSandbox(name)
		h.scribble(name, content[name])
		h.checkpoint(name)
	}
	begin("level")
	begin("ahead")
	earlier := content["ahead"].clone()
	point := strings.Fields(w.run("backup", "take"))[0]
	begin("newer")
	h.scribble("ahead", content["ahead"])
	h.checkpoint("ahead")
	for name := range content {
		w.writeAt(h.Path(name, "disk"), content[name]["disk"], noise(page), 0)
	}
	localtest.Salvage(t, w.cluster, "--to", point)

	h.checkpoint("level")
	w.wantSnapshot(w.sandbox("ml/level").Head, content["level"])
	for name, reason := range map[string]api.Reason{"ahead": api.SandboxMoved, "newer": api.NotFound} {
		w.wantRefusal(reason, h.command("checkpoint", name)...)
		if output, _ := w.tidemark(h.command("checkpoint", name)...); !strings.Contains(output, "--save-as") {
			t.Errorf("the refusal does not say what to do:\n%s", output)
		}
		w.run(h.command("checkpoint", name, "--save-as", "ml/saved-"+name)...)
	}
	for name := range content {
		h.close(name)
	}
	for name, want := range map[string]files{"level": content["level"], "ahead": earlier, "saved-ahead": content["ahead"], "saved-newer": content["newer"]} {
		h.openSandbox(name)
		w.wantFile(h.Path(name, "disk"), want["disk"])
		w.wantSnapshot(w.sandbox("ml/"+name).Head, want)
	}
}

func TestWritersKeepTheirPlacesWhenASalvageThatWentTooFarIsCorrected(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	content := files{"disk": noise(16 * page)}
	template := w.push(content)
	h := w.startEnrolledHost("web-1")
	other := w.startEnrolledHost("web-2")
	tooEarly := strings.Fields(w.run("backup", "take"))[0]
	w.run("sandbox", "create", "ml/box", template)
	other.openSandbox("box", "--durable")
	right := strings.Fields(w.run("backup", "take"))[0]
	h.openSandbox("box", "--durable", "--take-over", fmt.Sprint(w.sandbox("ml/box").Generation))
	h.scribble("box", content)

	localtest.Salvage(t, w.cluster, "--to", tooEarly)
	w.wantRefusal(api.NotFound, h.command("checkpoint", "box")...)
	localtest.Salvage(t, w.cluster, "--to", right)

	w.wantRefusal(api.SandboxTaken, other.command("open", "rival", "--sandbox", "ml/box")...)
	w.wantRefusal(api.SandboxTaken, other.command("checkpoint", "box")...)
	h.checkpoint("box")
	w.wantSnapshot(w.sandbox("ml/box").Head, content)
	h.awaitPromise("box")
}
