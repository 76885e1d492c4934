package test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// agentScript notes each run, and does what a file says: fail, succeed, or
// until then wait.
const agentScript = `cd "$0"; echo "$FENCE_HOST" >> runs
while [ -e runs ] && [ ! -e result ]; do sleep 0.05; done
cat result; grep -q off result`

func (w *world) leadingNode(shard int) (leader *local.Process) {
	w.Helper()
	eventually(w, "the shard has a leader", func() bool {
		url := w.leaderOf(shard)
		i := slices.IndexFunc(w.cluster.Nodes(), func(p *local.Process) bool { return p.URL == url && p.Running() })
		if i >= 0 {
			leader = w.cluster.Nodes()[i]
		}
		return i >= 0
	})
	return leader
}

func (w *world) holder(host string) *api.Holder {
	w.Helper()
	return ask(w, w.sdk.Raw().ListHolders, &api.ListHoldersRequest{Host: host}).Holders[0]
}

// keepAlive registers a host that sends heartbeats until it is told to die.
func (w *world) keepAlive(name string) (host *client.Host, die func()) {
	host = w.register(name, "boot")
	ctx, die := context.WithCancel(w.ctx)
	w.Cleanup(die)
	go host.KeepAlive(ctx)
	eventually(w, name+" is watched", func() bool { return w.holder(name).Watched })
	return host, die
}

// TestFenceAgent has a host die under load. The agent fails, and then shard
// 0's leader is killed while it runs. Then the whole cluster stands still.
func TestFenceAgent(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	const silence = 4 * time.Second
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 2, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Hosts = config.Hosts{SuspectAfter: silence, FenceAgent: config.FenceAgent{
			Command: []string{"sh", "-c", agentScript, dir}, After: silence, Timeout: timeout, AtOnce: 2, Rest: time.Second,
		}}
	}}))
	runs := func() []string {
		text, _ := os.ReadFile(filepath.Join(dir, "runs"))
		return strings.Fields(string(text))
	}
	result := filepath.Join(dir, "result")
	w.check(os.WriteFile(result, []byte("the BMC does not answer"), 0o600))

	living := []string{"a", "b", "c"}
	for _, name := range living {
		w.keepAlive(name)
	}
	victim, die := w.keepAlive("victim")
	var layers []*api.Layer
	for _, s := range w.publishOnEveryShard() {
		_, err := victim.Pin(w.ctx, s.Id)
		w.check(err)
		w.delete(s)
		layers = append(layers, s.layers...)
	}
	var l load
	stop := l.start(w, w.publishOnEveryShard()) // as a holder that sends no heartbeats
	defer stop()

	die()
	eventually(w, "the agent has failed", func() bool { return strings.Contains(w.holder("victim").NotFencedBecause, "BMC") })
	w.wantText(w.cli(0, "holders", "--suspects"), victim.ID(), "suspect", "the BMC does not answer")
	w.check(os.Remove(result))
	before := len(runs())
	eventually(w, "the agent runs again", func() bool { return len(runs()) > before })
	leader := w.leadingNode(0)
	leader.Kill()
	w.expect(w.holder("victim").Suspect && len(w.holds(victim)) == len(layers), w.holder("victim"))

	w.check(os.WriteFile(result, []byte("chassis power is off"), 0o600))
	w.waitUntilGone(layers...)
	w.wantText(w.cli(0, "holders", "victim"), "fenced", "reported success: chassis power is off")
	w.restart(leader)

	for _, node := range w.cluster.Nodes() {
		node.Freeze()
	}
	time.Sleep(2 * silence)
	for _, node := range w.cluster.Nodes() {
		node.Thaw()
	}
	for until := time.Now().Add(2 * silence); time.Now().Before(until); time.Sleep(50 * time.Millisecond) {
		for _, name := range append(living, t.Name()) {
			h := w.holder(name)
			w.expect(!h.Suspect && !h.Fenced, h)
		}
	}
	w.expect(slices.Equal(slices.Compact(runs()), []string{"victim"}), runs())
}

// leaderDiesWhileFencing kills shard 0's leader amid fences that nobody sends
// again. Each that was recorded must be finished on every shard all the same.
func leaderDiesWhileFencing(w *world) {
	roots := w.publishOnEveryShard()
	hosts := make([]*client.Host, 60)
	for i := range hosts {
		hosts[i] = w.register("fenced", fmt.Sprintf("%02d", i))
		for _, s := range roots {
			_, err := hosts[i].Pin(w.ctx, s.Id)
			w.check(err)
		}
	}
	leader := w.leadingNode(0)
	once := api.NewRepositoryServiceClient(http.DefaultClient, leader.URL)
	acknowledged := make([]bool, len(hosts))
	var kill sync.Once
	var callers sync.WaitGroup
	for i, host := range hosts[:len(hosts)-1] { // the last is never fenced
		callers.Go(func() {
			_, err := once.FenceHost(w.ctx, &api.FenceHostRequest{Holder: host.ID()})
			acknowledged[i] = err == nil
			kill.Do(leader.Kill)
		})
	}
	callers.Wait()
	w.restart(leader)
	unfinished := 0
	for i, h := range ask(w, w.sdk.Raw().ListHolders, &api.ListHoldersRequest{Host: "fenced"}).Holders {
		if !h.Fenced {
			w.expect(!acknowledged[i], h)
			continue // but its fence may have been relayed, and land at any time
		}
		eventually(w, "the holds have ended", func() bool { return len(w.holds(hosts[i])) == 0 })
		for _, s := range roots {
			_, err := hosts[i].Pin(w.ctx, s.Id)
			w.wantError(err, api.HolderFenced)
		}
		if !acknowledged[i] {
			unfinished++
		}
	}
	w.Log(unfinished, "fences were recorded and not acknowledged")
	w.expect(len(w.holds(hosts[len(hosts)-1])) == len(roots), "a bystander to lose holds")
}
