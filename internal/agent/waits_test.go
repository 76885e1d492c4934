package agent_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestAWaitForTheStoreIsToldEverywhere(t *testing.T) {
	w := newWorld(t, 1)
	snapshot := w.push(files{"disk": noise(mib)})
	h := w.startHost()
	w.refusing.Store(true)

	outputs := []string{h.Log}
	var commands []*exec.Cmd
	for _, args := range [][]string{
		{"restore", snapshot, w.TempDir(), "--cluster", w.cluster.Path()},
		{"volume", "open", "vm", snapshot, "--agent", h.State, "--timeout", "0"},
	} {
		stderr, err := os.Create(filepath.Join(w.TempDir(), args[0]))
		w.check(err)
		defer stderr.Close()
		cmd := exec.CommandContext(w.ctx, localtest.Binary(w), args...)
		cmd.Env = append(os.Environ(), "TIDEMARK_STATE="+w.TempDir())
		cmd.Stderr = stderr
		w.check(cmd.Start())
		commands = append(commands, cmd)
		outputs = append(outputs, stderr.Name())
	}
	told := regexp.MustCompile(`waiting for.*the store.*the store said 503`)
	for _, path := range outputs {
		w.eventually(path+" says why", func() bool {
			text, _ := os.ReadFile(path)
			return told.Match(text)
		})
	}
	h.awaitProblem("agent_store_failing")

	w.refusing.Store(false)
	for _, cmd := range commands {
		w.check(cmd.Wait())
	}
	h.Await("the problem to end", func(s *api.GetAgentStatusResponse) bool {
		return !slices.ContainsFunc(s.Problems, func(p *api.Problem) bool { return p.Kind == "agent_store_failing" })
	})
}
