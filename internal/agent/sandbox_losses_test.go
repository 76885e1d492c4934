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
		t.Run(name, func(t *testing.T) { loseDisksUnderWriters(startDoubting(t), serverDies) })
	}
}

func loseDisksUnderWriters(w *world, serverDies bool) {
	original := files{"disk": noise(16 * page)}
	template := w.push(original)
	content := map[string]files{}
	for _, name := range []string{"alone", "rivalled", "closed", "moved", "taken", "unanswered"} {
		w.run("sandbox", "create", "ml/"+name, template)
		content[name] = original.clone()
	}
	h := w.startEnrolledHost("web-1")
	other := w.startEnrolledHost("web-2")
	other.openSandbox("moved")
	other.openSandbox("taken", "--durable")
	other.close("moved")
	w.eventually("the place is free", func() bool { return w.sandbox("ml/moved").Writer == "" })
	for _, name := range []string{"closed", "alone", "rivalled", "moved"} {
		h.openSandbox(name)
	}
	h.openSandbox("taken", "--take-over", fmt.Sprint(w.sandbox("ml/taken").Generation))
	if listed := w.run(h.command("list")...); strings.Contains(listed, "(provisional)") {
		w.Errorf("an open was answered before its place was promised:\n%s", listed)
	}

	server := h.Status().ServerPid
	kept := []string{"alone", "rivalled", "moved", "taken"}
	w.loseDisks(true, func() {
		h.close("closed")
		w.wantRefusal(api.Unavailable, other.command("open", "unanswered", "--sandbox", "ml/unanswered", "--timeout", "2s")...)
		for _, name := range kept {
			h.scribble(name, content[name])
		}
		w.check(syscall.Kill(int(server), syscall.SIGSTOP))
		h.Signal(syscall.SIGSTOP)
	})
	defer h.Signal(syscall.SIGCONT)
	w.startAndRecover()
	w.awaitStatus(`host "web-1"`)
	if w.sandbox("ml/closed").Writer == "" {
		w.Fatal("the close, which no node has answered, should have been lost")
	}
	w.wantRefusal(api.SandboxTaken, other.command("open", "rivalled", "--sandbox", "ml/rivalled")...)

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
	w.eventually("the close is repeated", func() bool { return w.sandbox("ml/closed").Writer == "" })
	w.wantRefusal(api.SandboxTaken, other.command("checkpoint", "taken")...)
	if !other.place("taken").Deposed {
		w.Error("the volume does not say that it has been taken over")
	}
	w.wantSnapshot(w.run(other.command("checkpoint", "taken", "--save-as", "ml/rescued")...), original)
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
