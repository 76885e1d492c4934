package test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// pushFrom runs a command as a container with that state directory does.
func (w *world) pushFrom(state string) {
	w.Helper()
	cmd := w.command(localtest.Binary(w), "push", "disk="+w.file([]byte("data")))
	cmd.Env = append(cmd.Env, "TIDEMARK_HOLDER=", "TIDEMARK_STATE="+state)
	w.run(cmd, 0)
}

// holdersOfCommands returns those that are not fenced.
func (w *world) holdersOfCommands() (holders []*api.Holder) {
	for h, err := range w.sdk.Holders(w.ctx, "") {
		w.check(err)
		if strings.HasSuffix(h.Host, "/cli") && !h.Fenced {
			holders = append(holders, h)
		}
	}
	return holders
}

func TestContainersOfOneMachineShareNoHolder(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	one, other := w.TempDir(), w.TempDir()
	for _, state := range []string{one, other, one} {
		w.pushFrom(state)
	}
	holders := w.holdersOfCommands()
	w.expect(len(holders) == 2, holders)
}

func TestCommandsWorkAfterTheirHolderIsFenced(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	state := w.TempDir()
	for range 3 {
		w.pushFrom(state)
		holders := w.holdersOfCommands()
		w.expect(len(holders) == 1, holders)
		w.check(w.sdk.Fence(w.ctx, holders[0].Id, "a command was killed"))
	}
}

func TestShortLivedContainersDoNotUseUpTheQuotaOfHoldersForGood(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	w.pushFrom(w.TempDir())
	machine, _, _ := strings.Cut(w.holdersOfCommands()[0].Host, "/")
	w.setQuota(client.HostScope(machine), &api.Quota{Holders: new(int64(6))})
	for range 5 {
		w.pushFrom(w.TempDir())
	}
	holders := w.holdersOfCommands()
	w.expect(len(holders) >= 3 && len(holders) < 6, holders) // On a busy machine, a run may give its fence up.
}

func TestStatusWarnsBeforeAHostsCredentialEnds(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true}))
	isWarnedWith := func(valid string, want bool) {
		path := filepath.Join(w.TempDir(), "host.pem")
		w.cli(0, "certs", "issue", "host", "web", "--dir", w.cluster.Authority(), "--out", path, "--valid", valid)
		sdk, err := client.New(client.Config{Nodes: []string{w.cluster.Nodes()[0].URL}, Credential: path})
		w.check(err)
		defer sdk.Close(w.ctx)
		host, err := sdk.Register(w.ctx, "web", "boot")
		w.check(err)
		eventually(w, "status has judged a credential for "+valid, func() bool {
			ask(w, sdk.Raw().Heartbeat, &api.HeartbeatRequest{Holder: host.ID()})
			return want == slices.ContainsFunc(w.collector(0).Problems, func(p *api.Problem) bool { return p.Kind == "host_credential_ending" })
		})
	}
	isWarnedWith("24h", true)
	isWarnedWith("8760h", false)
}

func TestTheHoldsOfACommandThatDiedWithItsDirectoryAreReported(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "dead-command-unreported")
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	a := pushDisk(w)
	a.launcher = []string{"env", "TIDEMARK_HOLDER=", "TIDEMARK_STATE=" + w.TempDir()}
	a.start("--socket", w.socketPath()).crash()
	holder := w.holdersOfCommands()[0]
	w.expect(len(w.holds(w.sdk.Host(holder.Id))) == 1, holder)
	if !holder.Watched {
		bug.Errorf("the holder keeps its hold, and will never be a suspect")
	}
}
