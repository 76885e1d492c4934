package agent_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// beside returns a second agent on the same directories, as in the next pod of a rolling update.
func (h host) beside() *agenttest.Agent {
	next := agenttest.New(h.w.T, h.w.cluster)
	next.Command = h.Command
	return next
}

func (h host) awaitLog(path, text string) {
	h.w.Helper()
	h.w.eventually("the log says "+text, func() bool {
		log, _ := os.ReadFile(path)
		return strings.Contains(string(log), text)
	})
}

func TestANewAgentTakesTheMountOverFromOneThatRuns(t *testing.T) {
	for name, stopsFirst := range map[string]bool{"RollingUpdate": false, "DeletedPod": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			content := files{"memory": noise(mib), "disk": noise(mib)}
			h := w.startHost("--take-over")
			h.openUnread("vm", w.push(content))
			memory, disk := h.beginReads("vm")
			memory.wantWaiting()
			old := h.Status().ServerPid
			if stopsFirst {
				h.Signal(syscall.SIGTERM)
				h.awaitLog(h.Log, "stopping once no process uses the mount")
			}
			h.beside().Launch()
			h.AwaitSuccessor(old)
			if !stopsFirst {
				h.Signal(syscall.SIGTERM)
			}
			h.awaitExit()
			h.KillAll() // as the end of its container would
			w.refusing.Store(false)
			memory.want(content["memory"])
			disk.want(content["disk"])
			w.wantSnapshot(h.checkpoint("vm"), content)
		})
	}
}

func TestAnAgentThatStandsByTakesTheMountBack(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{"FromOneThatDies": syscall.SIGKILL, "FromOneThatStops": syscall.SIGTERM} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			content := files{"memory": noise(mib), "disk": noise(mib)}
			h := w.startHost("--take-over")
			h.open("vm", w.push(content))
			vm := w.mapMemory(h.Path("vm", "memory"))
			old := h.Status().ServerPid
			next := h.beside()
			next.Launch()
			h.AwaitSuccessor(old)

			newer := h.Status().ServerPid
			next.Signal(signal)
			host{next, w}.awaitExit()
			next.KillAll()
			h.AwaitSuccessor(newer)
			w.check(vm.evict())
			_, err := vm.read(0, mib)
			w.check(err)
			w.wantFile(h.Path("vm", "memory"), content["memory"])
		})
	}
}

func TestReadsSurviveAKillOfBothWithAKeeper(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "disk": noise(mib)}
	h := w.newHost()
	log, err := os.Create(filepath.Join(w.TempDir(), "keeper.log"))
	w.check(err)
	defer log.Close()
	keeper := exec.Command(localtest.Binary(w), "agent", "keep", "--state", h.State)
	keeper.Stderr = log
	w.check(keeper.Start())
	defer keeper.Wait()
	defer keeper.Process.Kill()
	h.start()
	h.needResend()
	h.awaitLog(log.Name(), "keeping the mount")

	h.openUnread("vm", w.push(content))
	memory, disk := h.beginReads("vm")
	memory.wantWaiting()
	h.KillAll()
	h.start()
	w.refusing.Store(false)
	memory.want(content["memory"])
	disk.want(content["disk"])
}
