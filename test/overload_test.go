//go:build hardship

package test

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// lastAllowedCore returns the highest core that this process may use.
func lastAllowedCore(t *testing.T) string {
	var allowed unix.CPUSet
	check(t, unix.SchedGetaffinity(0, &allowed))
	core := 1023
	for !allowed.IsSet(core) {
		core--
	}
	return fmt.Sprint(core)
}

// The nodes are short of CPU, and 100 hosts give up on 500 releases each. The shard must serve others again.
func TestAbandonedReleasesDoNotOutlastAnOverload(t *testing.T) {
	const hosts, holdsOfEach, rivals = 100, 500, 8
	core := lastAllowedCore(t)
	cluster := localtest.Start(t, local.Options{Nodes: 3, Shards: 1, NodeCores: core, Configure: func(_ int, c *config.Node) { c.CacheMiB = 32 }})
	w := enter(t, cluster)
	snapshot := w.publish("", 3)

	holds := make([][]*client.Hold, hosts)
	var calls sync.WaitGroup
	for i := range holds {
		sdk, err := client.New(client.Config{Nodes: cluster.File().URLs()})
		w.check(err)
		t.Cleanup(func() { _ = sdk.Close(w.within(0)) })
		host, err := sdk.Register(w.ctx, fmt.Sprint("host", i), "boot")
		w.check(err)
		calls.Go(func() {
			for range holdsOfEach {
				hold, err := host.Pin(w.ctx, snapshot.Id)
				if err != nil {
					t.Error(err)
					return
				}
				holds[i] = append(holds[i], hold)
			}
		})
	}
	calls.Wait()

	// From here on the nodes get about a quarter of their core, which is enough for thousands of calls a second.
	for range rivals {
		rival := exec.Command("timeout", "120", "taskset", "-c", core, "sh", "-c", "while :; do :; done")
		w.check(rival.Start())
		t.Cleanup(func() {
			_ = rival.Process.Signal(syscall.SIGTERM)
			_ = rival.Wait() // it was ended
		})
	}
	for _, list := range holds {
		for _, hold := range list {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(w.ctx, time.Second)
				defer cancel()
				_ = hold.Release(ctx)
			})
		}
	}
	calls.Wait()

	gone := time.Now()
	served, tried := 0, 0
	for inARow := 0; inARow < 5; time.Sleep(200 * time.Millisecond) {
		if time.Since(gone) > time.Minute {
			t.Fatalf("a minute after the last caller gave up, the shard has served %d of another host's %d pins within 2 s", served, tried)
		}
		tried++
		inARow++
		if _, err := w.host.Pin(w.within(2*time.Second), snapshot.Id); err != nil {
			inARow = 0
		} else {
			served++
		}
	}
	t.Logf("the shard served again after %v", time.Since(gone))
}

// Thousands of callers of the bare API pin one snapshot through all nodes, and never back off.
func TestAFloodOfBarePinsOnOneShardLeavesTheOtherServing(t *testing.T) {
	const callers = 5000
	cluster := localtest.Start(t, local.Options{Nodes: 3, Shards: 2, NodeCores: lastAllowedCore(t), Configure: func(_ int, c *config.Node) { c.CacheMiB = 32 }})
	w := enter(t, cluster)
	all := w.publishOnEveryShard()
	hot, other := all[1], all[0]
	holder := w.register("flood", "boot").ID()

	flood, stop := context.WithCancel(w.ctx)
	var calls sync.WaitGroup
	urls := cluster.File().URLs()
	for i := range callers {
		connection := &http.Client{Timeout: 2 * time.Second, Transport: new(http.Transport)}
		service := api.NewRepositoryServiceClient(connection, urls[i%len(urls)])
		calls.Go(func() {
			defer connection.CloseIdleConnections()
			for flood.Err() == nil {
				pinned, err := service.Pin(flood, &api.PinRequest{Token: token(), Holder: holder, Target: &api.PinRequest_Snapshot{Snapshot: hot.Id}})
				if err == nil {
					_, _ = service.Release(flood, &api.ReleaseRequest{Hold: pinned.Hold.Id})
				}
			}
		})
	}
	var tried, failed int
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(time.Second) {
		ctx := w.within(5 * time.Second)
		hold, err := w.host.Pin(ctx, other.Id)
		if err == nil {
			err = hold.Release(ctx)
		}
		tried++
		if err != nil {
			failed++
		}
	}
	stop()
	calls.Wait()
	if failed > 0 {
		t.Errorf("on the other shard, %d of %d holds were not granted and released within 5 s", failed, tried)
	}
	w.restore(hot)
	w.restore(other)
}
