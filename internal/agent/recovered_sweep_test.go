package agent_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
)

func TestASweepAfterARebootSavesOnlyTheSandboxesThatExist(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	w, h := s.w, s.host
	sweep := exampleSweep(h, s.credential)
	for name, isDeleted := range map[string]bool{"ml/kept": false, "ml/deleted": true} {
		content := files{"disk": noise(4 * page), "state": noise(page)} // with no memory, that is plain data
		w.run("sandbox", "create", name, w.push(content))
		h.KillAll()
		h.boot(recoveredCard)
		h.volume("open", "vm", "--grant", s.signed(client.Grant{Sandbox: w.sandbox(name).Id}, time.Hour))
		rescued := fmt.Sprint(name, ".recovered-", w.sandbox(name).Generation)
		h.writeAndCrash(content)
		if listed := h.listed("vm"); !listed.GetSandbox().GetDeposed() {
			t.Fatalf("the volume is not listed as its sandbox's deposed writer: %v", listed)
		}
		if isDeleted {
			w.run("sandbox", "delete", name)
		}
		sweep()
		w.eventually("all holds are released", func() bool { return w.holds(h.Status().Holder) == 0 })
		if !isDeleted {
			w.wantSnapshot(w.sandbox(rescued).Head, content)
		} else if _, err := w.sdk.Sandbox(w.ctx, rescued); err == nil {
			t.Error("a deleted sandbox's work was saved")
		}
	}
}

// exampleSweep returns a function that runs the example scheduler's sweep on a host.
func exampleSweep(h host, authority string) func() {
	python := examplePython(h, authority)
	return func() { python("../../examples/scheduler/scheduler.py", "sweep", "web-17") }
}

// examplePython returns a function that runs Python with the example scheduler's variables.
func examplePython(h host, authority string) func(args ...string) {
	w := h.w
	key := strings.Fields(w.run("api-key", "create", "example", "--write", "ml", "--read", "default", "--sign-grants"))
	return func(args ...string) {
		cmd := exec.CommandContext(w.ctx, "python3", append([]string{"-B"}, args...)...)
		cmd.Env = []string{
			"PYTHONPATH=../../sdk/python/src:../../examples/scheduler", "TIDEMARK_AGENTS=web-17=" + h.Socket(), "TIDEMARK_API_KEY=" + key[len(key)-1],
			"TIDEMARK_NODE=" + strings.Join(w.cluster.File().URLs(), ","), "TIDEMARK_AUTHORITY=" + authority,
		}
		if output, err := cmd.CombinedOutput(); err != nil {
			w.Fatalf("Python got %v: %s", err, output)
		}
	}
}

// rescue opens a sandbox with the content, syncs a write to its disk and the new files, reboots, and sweeps.
// It returns the name that the rescue tries first, which beforeSweep gets too. The content then has all that was synced.
func rescue(t *testing.T, content, created files, beforeSweep func(w *world, name string)) (*world, string) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	w, h := s.w, s.host
	w.run("sandbox", "create", "ml/box", w.push(content))
	h.KillAll()
	h.boot(recoveredCard)
	h.volume("open", "vm", "--grant", s.signed(client.Grant{Sandbox: w.sandbox("ml/box").Id}, time.Hour))
	name := fmt.Sprint("ml/box.recovered-", w.sandbox("ml/box").Generation)
	for fileName, data := range created {
		file, err := os.Create(h.insidePath("vm", fileName))
		w.check(err)
		_, err = file.Write(data)
		w.check(errors.Join(err, file.Sync(), file.Close()))
	}
	maps.Copy(content, created)
	h.writeAndCrash(content)
	if beforeSweep != nil {
		beforeSweep(w, name)
	}
	exampleSweep(h, s.credential)()
	return w, name
}

func TestARescueKeepsDataFilesThatAreNamedLikeAVMs(t *testing.T) {
	content := files{"disk": noise(4 * page)}
	w, name := rescue(t, content, files{"memory": []byte("notes"), "state": []byte("step 17")}, nil)
	w.wantSnapshot(w.sandbox(name).Head, content)
}

func TestARescueSavesAFileThatMayBeAVMsState(t *testing.T) {
	content := files{"disk": noise(1 << 20), "boot": make([]byte, 1<<20), "memory": make([]byte, 1<<20), "seed": noise(5120)}
	copy(content["boot"][510:], "\x55\xaa")
	w, name := rescue(t, content, nil, nil)
	w.wantSnapshot(w.sandbox(name).Head, content)
}

func TestARescueLeavesAnEarlierOnesSandboxAlone(t *testing.T) {
	content, earlier := files{"disk": noise(4 * page)}, files{"disk": noise(page)}
	w, name := rescue(t, content, nil, func(w *world, name string) {
		w.run("sandbox", "create", name)
		w.run(append(w.pushArgs(earlier), "--sandbox", name, "--sequence", "0")...)
	})
	w.wantSnapshot(w.sandbox(name).Head, earlier)
	w.wantSnapshot(w.sandbox(name+"-2").Head, content)
}

func TestARescueKeepsADataFileCalledStateBesideAMemoryFile(t *testing.T) {
	content := files{"disk": noise(4 * page), "memory": noise(4 * page)}
	w, name := rescue(t, content, files{"state": []byte("step 17")}, nil)
	w.wantSnapshot(w.sandbox(name).Head, content)
}
