package test

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/torture/proxy"
)

// The node stays in touch, so nothing but its measured speed can move its shards.
// The test does not run beside the others, because a node counts as slow only if its peers
// are quick, and dozens of clusters on one machine, or on one disk, leave none that is.
func TestANodeWithASlowNetworkHandsOverItsShards(t *testing.T) {
	network := proxy.New(1, nil)
	t.Cleanup(network.Close)
	w := enter(t, localtest.Start(t, local.Options{
		Dir:       memoryDir(t),
		Nodes:     3,
		Shards:    3,
		Configure: func(_ int, c *config.Node) { c.CacheMiB = 32 },
		Front: func(name, listen string) (string, error) {
			if strings.HasPrefix(name, "node") {
				return network.FrontNode(name, listen)
			}
			return "http://" + listen, nil
		},
	}))
	snapshots := w.publishOnEveryShard()
	stop := w.keepPinning(snapshots)
	defer stop()

	// The victim is measured by the other leaders, so it must not be the only one.
	var victim *local.Process
	eventually(w, "a sound node leads some of the shards in use, but not all", func() bool {
		for _, victim = range w.cluster.Nodes() {
			report := w.reportOf(victim)
			led := shardsLed(report, cluster.IdleLoad)
			if led > 0 && shardsLed(report, 0) < len(snapshots) && !report.Speed.Slow {
				return true
			}
		}
		return false
	})

	// Among nodes that are all late, as on a starved machine, one is slow only if it is ten times as
	// late as the others. Only then is the lag raised, so that it is still slow by that rule.
	// It rises in small steps. A jump is a silence, in which an election would take the node's shards.
	const overloadedFrom, factor, step = 10 * time.Millisecond, 10, 10 * time.Millisecond
	lag := 100 * time.Millisecond
	disturb := func() (end func()) {
		return network.Disturb(proxy.Disturbance{MessageFault: proxy.Lag, Share: 1, Delay: lag, Party: victim.Name})
	}
	end := disturb()
	defer func() { end() }()
	eventually(w, "the delayed node knows that it is slow, and leads nothing", func() bool {
		others := w.leastDelayBeside(victim)
		if others > overloadedFrom && factor*others > lag {
			end()
			lag = min(factor*others, lag+step)
			end = disturb()
		}
		report := w.reportOf(victim)
		return report.Speed.Slow && shardsLed(report, 0) == 0
	})
	eventually(w, "its metrics say that it is slow", func() bool {
		_, text := w.ask(http.DefaultClient, "GET", "http://"+victim.Listen+"/metrics", "")
		return strings.Contains(text, `kind="node_slow"`)
	})
	for _, s := range snapshots {
		w.restore(s)
	}
}

// memoryDir returns a directory whose writes no other test can delay.
func memoryDir(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "tidemark-test-")
	check(t, err)
	t.Cleanup(func() { check(t, os.RemoveAll(dir)) })
	return dir
}

// keepPinning pins and releases each snapshot until stop is called. It does not wait for
// answers, because a shard with late answers would then have too little load to count as in use.
func (w *world) keepPinning(snapshots []saved) (stop func()) {
	running, cancel := context.WithCancel(w.ctx)
	var wg sync.WaitGroup
	pin := func(s saved) {
		hold, err := w.host.Pin(w.ctx, s.Id)
		if err == nil {
			err = hold.Release(w.ctx)
		}
		if err != nil {
			w.Error(err)
			cancel()
		}
	}
	wg.Go(func() {
		for ticks := time.Tick(10 * time.Millisecond); running.Err() == nil; <-ticks {
			for _, s := range snapshots {
				wg.Go(func() { pin(s) })
			}
		}
	})
	return func() {
		cancel()
		wg.Wait()
	}
}

// leastDelayBeside returns the delay of the quickest of the other nodes, or 0 if none is known. It takes
// only what those measure of each other. If the victim had a part in it, the lag could raise itself
// until any system gave in.
func (w *world) leastDelayBeside(victim *local.Process) time.Duration {
	speeds := map[string]cluster.Speed{}
	for _, node := range w.cluster.Nodes() {
		if node != victim {
			speeds[node.URL] = w.reportOf(node).Speed
		}
	}
	var delays []time.Duration
	for _, leader := range speeds {
		for url, follower := range speeds {
			if acks, measured := leader.Acks[url]; measured {
				delays = append(delays, max(acks, follower.Own))
			}
		}
	}
	if len(delays) == 0 {
		return 0
	}
	return slices.Min(delays)
}

// reportOf asks a node directly, past its proxy.
func (w *world) reportOf(node *local.Process) (report cluster.Report) {
	w.Helper()
	_, text := w.ask(http.DefaultClient, "GET", "http://"+node.Listen+"/cluster/status", "")
	w.check(json.Unmarshal([]byte(text), &report))
	return report
}

func shardsLed(report cluster.Report, leastLoad int) (count int) {
	for _, replica := range report.Hosted {
		if replica.Leads && replica.Load >= leastLoad {
			count++
		}
	}
	return count
}
