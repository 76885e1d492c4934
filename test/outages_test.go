package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/transport/mux"
	"github.com/tidemark/tidemark/lab/storetap"
)

// A storeProxy is one node's way to the store. It can fail, or show another time.
type storeProxy struct {
	down atomic.Bool
	skew atomic.Int64
}

func (p *storeProxy) start(t *testing.T, store string) (proxyURL string) {
	return startTap(t, &storetap.Tap{Request: p.serve, Reply: p.setDate}, store)
}

func (p *storeProxy) serve(w http.ResponseWriter, req *http.Request, store http.Handler) {
	if p.down.Load() && !storetap.Presigned(req) {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	store.ServeHTTP(w, req)
}

func (p *storeProxy) setDate(resp *http.Response) {
	resp.Header.Set("Date", time.Now().Add(time.Duration(p.skew.Load())).UTC().Format(http.TimeFormat))
}

// startWithProxies returns a cluster of three nodes, each of which leads one shard.
func startWithProxies(t *testing.T, engine string, settings ...func(int, *config.Node)) (*world, *[3]storeProxy) {
	var proxies [3]storeProxy
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 3, Engine: engine, Configure: func(i int, c *config.Node) {
		c.CacheMiB = 32
		c.Stores[0].URL = proxies[i].start(t, c.Stores[0].URL)
		for _, set := range settings {
			set(i, c)
		}
	}}))
	for _, node := range w.cluster.Nodes() {
		w.waitUntilItLeads(node)
	}
	return w, &proxies
}

func (w *world) waitUntilItLeads(node *local.Process) {
	eventually(w, node.Name+" leads a shard", func() bool { return slices.Contains(w.topology().Leaders, node.URL) })
}

func (w *world) waitUntilOnlyItLeads(node *local.Process) {
	eventually(w, node.Name+" leads every shard", func() bool {
		return !slices.ContainsFunc(w.topology().Leaders, func(leader string) bool { return leader != node.URL })
	})
}

// Under load, one node loses its way to the store, and another sees a store whose
// clock is far away. The third must take their shards, and keep them meanwhile.
func TestALeaderWithoutTheStoreHandsOver(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{config.EngineRaft, config.EnginePostgres} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			w, proxies := startWithProxies(t, engine)
			nodes := w.cluster.Nodes()
			var l load
			stop := l.start(w, w.publishOnEveryShard())
			proxies[0].down.Store(true)
			proxies[1].skew.Store(int64(-14*time.Minute - 30*time.Second))
			w.waitUntilOnlyItLeads(nodes[2])
			w.waitForStatus(1, "node "+nodes[0].URL+": store 1", "Check the store", "node "+nodes[1].URL+": store 1", "Set the clock")
			l.waitForProgress(w, "on the one fit node")
			for range 30 {
				time.Sleep(100 * time.Millisecond)
				leaders := w.topology().Leaders
				w.expect(!slices.Contains(leaders, nodes[0].URL) && !slices.Contains(leaders, nodes[1].URL), leaders)
			}
			w.expect(w.metrics()["tidemark_node_problem"] >= 2, "the alert has nothing to fire on")

			proxies[0].down.Store(false)
			w.waitUntilItLeads(nodes[0])
			l.waitForProgress(w, "with the store back")
			stop()
			for _, s := range l.kept[max(0, len(l.kept)-100):] {
				w.restore(s)
			}
		})
	}
}

// The nodes lose the store one after another, and get it back in the same way.
func TestLeadersStayWhileTheStoreIsDownForAll(t *testing.T) {
	t.Parallel()
	w, proxies := startWithProxies(t, config.EngineRaft, withoutLease)
	w.check(w.host.TakeTicket(w.ctx))
	bases := w.publishOnEveryShard()
	pinFor := func(d time.Duration) {
		for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			for _, base := range bases {
				w.check(w.pin(base.Id).Release(w.ctx))
			}
		}
	}
	for i := range proxies {
		proxies[i].down.Store(true)
		pinFor(time.Second)
	}
	for _, node := range w.cluster.Nodes() {
		eventually(w, node.Name+" is unfit", func() bool {
			pinFor(100 * time.Millisecond)
			return strings.Contains(w.logOf(node), "unfit to lead")
		})
	}
	for i := range proxies {
		proxies[i].down.Store(false)
		pinFor(time.Second)
	}
	w.waitForStatus(0)
	for _, node := range w.cluster.Nodes() {
		// An election may move a leader on a busy machine, so look for the reason.
		for line := range strings.Lines(w.logOf(node)) {
			w.expect(!strings.Contains(line, "handing over") || !strings.Contains(line, "store"), line)
		}
	}
}

func (w *world) logOf(p *local.Process) string {
	text, err := os.ReadFile(p.Log)
	w.check(err)
	return string(text)
}

// More publishes than a shard admits wait for a frozen store. Pins and releases are
// made beside them on the same connection, with no retry, and none may be refused.
func TestPublishesThatWaitForTheStoreLeaveRoomForPins(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1, Configure: withoutLease}))
	ticket := w.takeTicket()
	base := w.publish("", 1)
	draft := w.add("", randomLayers(1)...)
	leader := w.leadingNode(0)
	relay := w.cluster.Nodes()[(slices.Index(w.cluster.Nodes(), leader)+1)%3]
	w.cluster.Stores()[0].Freeze()
	defer w.cluster.Stores()[0].Thaw()

	var h2 http.Protocols
	h2.SetUnencryptedHTTP2(true)
	oneConnection := &http.Transport{Protocols: &h2}
	defer oneConnection.CloseIdleConnections()
	toLeader := mux.NewClient(leader.URL, http.DefaultClient)
	defer toLeader.Close()
	toRelay := mux.NewClient(relay.URL, http.DefaultClient)
	defer toRelay.Close()
	for _, route := range []struct {
		name      string
		service   api.RepositoryServiceClient
		publishes int
	}{
		{"one HTTP/2 connection", api.NewRepositoryServiceClient(&http.Client{Transport: oneConnection}, leader.URL), 1000},
		{"a trunk to the leader", toLeader, 6000},
		{"a trunk to another node", toRelay, 6000},
	} {
		pinAndRelease := func() {
			for range 50 {
				pinned, err := route.service.Pin(w.ctx, &api.PinRequest{Token: token(), Holder: w.host.ID(), Ticket: ticket, Target: &api.PinRequest_Snapshot{Snapshot: base.Id}})
				if err == nil {
					_, err = route.service.Release(w.ctx, &api.ReleaseRequest{Hold: pinned.Hold.Id, Ticket: ticket})
				}
				if err != nil {
					t.Fatalf("on %s: %v", route.name, err)
				}
			}
		}
		pinAndRelease() // this also gives the mux connections time to connect
		stop := w.floodWithPublishes(route.service, &api.PublishRequest{Token: token(), Holder: w.host.ID(), Head: draft.Layers()[0].Id}, route.publishes)
		pinAndRelease()
		stop()
	}
}

// floodWithPublishes keeps n publishes under way, and returns once the node refuses some.
func (w *world) floodWithPublishes(service api.RepositoryServiceClient, req *api.PublishRequest, n int) (stop func()) {
	ctx, cancel := context.WithCancel(w.ctx)
	var refused atomic.Bool
	var wg sync.WaitGroup
	for range n {
		wg.Go(func() {
			for ctx.Err() == nil {
				if _, err := service.Publish(ctx, req); api.ReasonOf(err) == api.Overloaded {
					refused.Store(true)
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		wg.Wait()
	}
	w.Cleanup(stop)
	eventually(w, "publishes are refused", refused.Load)
	return stop
}

// Shard 0 loses its majority for good, in a cluster with credentials. A node that
// then restarts knows no holder, and its shard's new leader has heard of no load.
func TestOtherShardsGoOnWithoutShardZero(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 5, Shards: 2, Secure: true, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
	}}))
	var worker machine
	eventually(w, "a holder is at home on shard 1", func() bool {
		worker = w.newMachine() // all the holders of one machine have the same home
		return shardOf(worker.Host.ID()) == 1
	})
	ada := w.newTenant("--read", w.namespace())
	base := w.publishOnShard(1)
	pinOn := func(node *local.Process) {
		service := api.NewRepositoryServiceClient(worker.http, node.URL)
		req := &api.PinRequest{Token: token(), Holder: worker.Host.ID(), Target: &api.PinRequest_Snapshot{Snapshot: base.Id}}
		req.Grant = w.grant(ada, worker, base.Id, func(g *client.Grant) { g.Token = req.Token })
		eventually(w, node.Name+" grants a pin", func() bool {
			_, err := service.Pin(w.ctx, req)
			return err == nil
		})
	}
	for _, node := range w.cluster.Nodes() {
		pinOn(node)
	}

	survivors := w.stopOnlyShardZero()
	w.waitForStatus(1, "shard 0: ", "start or reconnect", "A majority is lost")
	for _, node := range survivors {
		node.Kill()
		w.restart(node) // this waits for /readyz
		pinOn(node)
	}
	for range 30 {
		draft, err := worker.WithGrant(w.grant(ada, worker, "")).AddLayers(w.within(timeout/4), "", randomLayers(1)...)
		w.check(err)
		w.check(draft.Release(w.ctx))
	}
}

func (w *world) publishOnShard(shard int) (s saved) {
	eventually(w, "the shard has a new root", func() bool {
		s = w.publish("", 1)
		return shardOf(s.Id) == shard
	})
	return s
}

// stopOnlyShardZero kills two voters of shard 0 that have no replica of shard 1,
// and returns the other nodes.
func (w *world) stopOnlyShardZero() (survivors []*local.Process) {
	first := w.cluster.Nodes()[0].URL
	admin := http.DefaultClient
	if strings.HasPrefix(first, "https:") {
		admin = w.issue(certs.Order{Role: certs.Admin, Name: "root"}).http
	}
	_, text := w.ask(admin, "GET", first+"/cluster/status", "")
	var status raft.Status
	w.check(json.Unmarshal([]byte(text), &status))
	for _, node := range w.cluster.Nodes() {
		if status.Members[0].At(node.URL) != 0 && status.Members[1].At(node.URL) == 0 {
			node.Kill()
		} else {
			survivors = append(survivors, node)
		}
	}
	if len(survivors) != 3 {
		w.Fatalf("the shards should share one node, and are placed like this: %v", status.Members)
	}
	return survivors
}

// Without TLS too, a node that starts while shard 0 is down learns from the others whose holder a new caller has.
func TestANodeThatStartsWithoutShardZeroCopiesTheListOfHosts(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 5, Shards: 2, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
	}}))
	base := w.publishOnShard(1)
	idle := w.register(token(), "boot")
	holder, err := ids.ParseHolder(idle.ID())
	w.check(err)
	awaitHolder := func(node *local.Process) {
		peer := api.NewPeerServiceClient(http.DefaultClient, node.URL)
		eventually(w, node.Name+" knows the holder", func() bool {
			page, _ := peer.ListHosts(w.ctx, &api.ListHostsRequest{AfterHolder: holder.Number - 1, FromCopy: true})
			return len(page.GetHosts()) > 0
		})
	}
	for _, node := range w.cluster.Nodes() {
		awaitHolder(node)
	}
	for _, node := range w.stopOnlyShardZero() {
		node.Kill()
		w.restart(node)
		awaitHolder(node)
	}
	_, err = idle.Pin(w.ctx, base.Id)
	w.check(err)
}

// A shard that is down leaves the others serving, even if no node remembers the list of hosts.
func TestAnIdleHostIsServedAfterAllNodesRestartWithoutShardZero(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 5, Shards: 2, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
	}}))
	base := w.publishOnShard(1)
	idle := w.register(token(), "boot")
	busy := w.register(token(), "boot")
	_, err := busy.Pin(w.ctx, base.Id)
	w.check(err)
	holder, err := ids.ParseHolder(idle.ID())
	w.check(err)
	for _, node := range w.cluster.Nodes() { // Each asks for new holders twice a second.
		eventually(w, node.Name+" has noted the idle holder", func() bool {
			list, _ := os.ReadFile(filepath.Join(node.Dir, "hosts"))
			return strings.Contains(string(list), fmt.Sprintf(`"number":%d,`, holder.Number))
		})
	}
	survivors := w.stopOnlyShardZero()
	for _, node := range survivors {
		node.Kill()
	}
	for _, node := range survivors {
		w.start(node)
	}
	_, err = busy.Pin(w.ctx, base.Id)
	w.check(err)
	// The call is a bare one, because the SDK would try to settle an unanswered pin when it is closed.
	pin := &api.PinRequest{Token: token(), Holder: idle.ID(), Target: &api.PinRequest_Snapshot{Snapshot: base.Id}}
	if _, err := w.sdk.Raw().Pin(w.within(5*time.Second), pin); err != nil {
		t.Fatalf("a host with no hold on shard 1 got %v", err)
	}
}
