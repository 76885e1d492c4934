package test

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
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
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1, Configure: quickSuspicion})
	w.pushFrom(w.TempDir())
	machine, _, _ := strings.Cut(w.holdersOfCommands()[0].Host, "/")
	w.setQuota(client.HostScope(machine), &api.Quota{Holders: new(int64(6))})
	for range 5 {
		w.pushFrom(w.TempDir())
	}
	eventually(w, "a holder for one run is fenced", func() bool { return len(w.holdersOfCommands()) < 6 }) // On a busy machine, a run may give its last report up.
	holders := w.holdersOfCommands()
	w.expect(len(holders) >= 3, holders)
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

func quickSuspicion(_ int, c *config.Node) { c.Hosts.SuspectAfter = 2 * time.Second }

func TestTheHoldsOfACommandThatDiedWithItsDirectoryAreReported(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1, Configure: quickSuspicion})
	a := pushDisk(w)
	a.launcher = []string{"env", "TIDEMARK_HOLDER=", "TIDEMARK_STATE=" + w.TempDir()}
	a.start("--socket", w.socketPath()).crash()
	holder := w.holdersOfCommands()[0]
	w.run(w.handOverFromNewContainer(), 0) // Its hold is no leftover.
	w.waitForStatus(1, "fallen silent", holder.Id)
	left := w.holds(w.sdk.Host(holder.Id))
	w.expect(len(left) == 1, left)
	w.cli(0, "release", left[0])
	w.waitForStatus(0, "All is well")
}

func (w *world) handOverFromNewContainer() *exec.Cmd {
	cmd := w.command(localtest.Binary(w), "push", "--hold", "disk="+w.file([]byte("data")))
	cmd.Env = append(cmd.Env, "TIDEMARK_HOLDER=", "TIDEMARK_STATE="+w.TempDir())
	return cmd
}

func TestCommandsThatHandOverAHoldLeaveRoomForTheAgent(t *testing.T) {
	t.Parallel()
	const quota, lasting = 10, 5
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2, Configure: quickSuspicion})
	w.run(w.handOverFromNewContainer(), 0)
	machine, _, _ := strings.Cut(w.holdersOfCommands()[0].Host, "/")
	w.setQuota(client.HostScope(machine), &api.Quota{Holders: new(int64(quota))})
	for range quota - 2 {
		w.run(w.handOverFromNewContainer(), 0)
	}
	refusal, _ := w.handOverFromNewContainer().CombinedOutput()
	w.check(failure(w.sdk.Register(w.ctx, machine, "next-boot")))
	w.wantText(string(refusal), "quota")

	holders := w.holdersOfCommands()
	w.expect(len(holders) == quota-1, holders)
	slices.SortFunc(holders, func(a, b *api.Holder) int { return len(b.BootId) - len(a.BootId) }) // Those for one run come first.
	for _, holder := range holders[1:] {
		for _, hold := range w.holds(w.sdk.Host(holder.Id)) {
			w.cli(0, "release", hold)
		}
	}
	if !comesTrueWithin(10*time.Second, func() bool { return len(w.holdersOfCommands()) == lasting+1 }) {
		t.Errorf("the emptied holders for one run keep their room")
	}
	w.expect(len(w.holds(w.sdk.Host(holders[0].Id))) == 1, "a hold that was handed over to have ended")
}

func TestACommandThatEndsSparesANewHoldOfItsHolder(t *testing.T) {
	t.Parallel()
	var planned, due atomic.Pointer[func()]
	w := startIntercepted(t, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		switch filepath.Base(r.URL.Path) {
		case "Publish":
			due.CompareAndSwap(nil, planned.Swap(nil))
		case "FenceHost", "RegisterHost": // The command gives its holder up.
			if pin := due.Swap(nil); pin != nil {
				(*pin)()
			}
		}
		node.ServeHTTP(w, r)
	})
	snapshot := w.pushText("", "in use")
	w.pushFrom(w.TempDir())
	machine, _, _ := strings.Cut(w.holdersOfCommands()[0].Host, "/")
	w.setQuota(client.HostScope(machine), &api.Quota{Holders: new(int64(6))})
	for range 2 {
		w.pushFrom(w.TempDir())
	}
	var pinned atomic.Pointer[api.Hold]
	planned.Store(new(func() {
		ofOneRun := slices.MaxFunc(w.holdersOfCommands(), func(a, b *api.Holder) int { return len(a.BootId) - len(b.BootId) })
		pin := &api.PinRequest{Token: token(), Holder: ofOneRun.Id, Target: &api.PinRequest_Snapshot{Snapshot: snapshot.Id}}
		pinned.Store(ask(w, w.sdk.Raw().Pin, pin).Hold)
	}))
	w.pushFrom(w.TempDir())
	eventually(w, "the pin is confirmed", func() bool { return pinned.Load() != nil })
	if ask(w, w.sdk.Raw().GetHold, &api.GetHoldRequest{Hold: pinned.Load().Id}).Hold.Released {
		t.Error("the command has ended a hold that was not its own")
	}
	w.expect(len(w.holdersOfCommands()) == 4, "a holder to have been fenced with its hold")
}
