package test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// A severableRelay passes connections on to a node until it is cut.
type severableRelay struct {
	net.Listener
	mu    sync.Mutex
	conns []net.Conn
}

func (r *severableRelay) serve(node string) {
	for {
		in, err := r.Accept()
		if err != nil {
			return
		}
		out, err := net.Dial("tcp", node)
		if err != nil {
			in.Close()
			continue
		}
		r.mu.Lock()
		r.conns = append(r.conns, in, out)
		r.mu.Unlock()
		for _, ends := range [][2]net.Conn{{in, out}, {out, in}} {
			go func() {
				_, _ = io.Copy(ends[0], ends[1])
				ends[0].Close()
			}()
		}
	}
}

func (r *severableRelay) cut() {
	r.Close()
	time.Sleep(100 * time.Millisecond) // for a connection that has just been accepted
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, conn := range r.conns {
		conn.Close()
	}
}

// startBehindRelays starts nodes on PostgreSQL that each lead a shard. It returns their relays by URL.
func startBehindRelays(t *testing.T, nodes int) (*world, map[string]*severableRelay) {
	relays := map[string]*severableRelay{}
	front := func(name, listen string) (string, error) {
		if !strings.HasPrefix(name, "node") {
			return "http://" + listen, nil
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return "", err
		}
		url, relay := "http://"+listener.Addr().String(), &severableRelay{Listener: listener}
		relays[url] = relay
		go relay.serve(listen)
		t.Cleanup(relay.cut)
		return url, nil
	}
	w := enter(t, localtest.Start(t, local.Options{Nodes: nodes, Shards: nodes, Engine: config.EnginePostgres, Front: front}))
	for _, node := range w.cluster.Nodes() {
		w.waitUntilItLeads(node)
	}
	return w, relays
}

// The node still reaches the database, and so could renew its leases for ever.
func TestANodeThatNobodyCanReachLosesItsLeases(t *testing.T) {
	w, relays := startBehindRelays(t, 3)
	s := w.publishOnEveryShard()[1]
	leader := w.leaderOf(1)
	relays[leader].cut()

	if _, _, err := w.sdk.Snapshot(w.within(40*time.Second), s.Id); err != nil {
		t.Fatalf("40 s after %s was cut off, the leader of shard 1 is %s, and it answers nobody: %v", leader, w.topology().Leaders[1], err)
	}
}

// Neither node reaches the other, so only their callers tell them apart.
func TestOfTwoNodesTheOneThatNobodyCallsLosesItsLeases(t *testing.T) {
	t.Parallel()
	w, relays := startBehindRelays(t, 2)
	s := w.publishOnEveryShard()[1]
	called := w.cluster.Nodes()[0]
	if called.URL == w.leaderOf(1) {
		called = w.cluster.Nodes()[1]
	}
	w.check(w.sdk.Close(w.ctx))
	for _, relay := range relays {
		relay.cut()
	}
	direct := api.NewRepositoryServiceClient(http.DefaultClient, "http://"+called.Listen)
	eventually(w, "the node that is called leads the other's shard", func() bool {
		_, err := direct.GetSnapshot(w.within(5*time.Second), &api.GetSnapshotRequest{Snapshot: s.Id})
		return err == nil
	})
}

// A crash empties the unlogged tables, so the list of lost nodes must not be one.
func TestStatusRemembersADeadNodeThroughACrashOfPostgres(t *testing.T) {
	t.Run("after its lease has run out", func(t *testing.T) { statusRemembersADeadNode(t, true) })
	t.Run("at the same moment", func(t *testing.T) { statusRemembersADeadNode(t, false) })
}

func statusRemembersADeadNode(t *testing.T, missedFirst bool) {
	w := enter(t, localtest.Start(t, local.Options{Nodes: 2, Shards: 2, Engine: config.EnginePostgres, Configure: func(_ int, c *config.Node) {
		c.Testing.RecordEvery = recordEvery
	}}))
	living, dead := w.cluster.Nodes()[0], w.cluster.Nodes()[1]
	w.waitForStatus(0, dead.URL, "All is well.")
	dead.Kill()
	if missedFirst {
		w.waitUntilOnlyItLeads(living)
		w.waitForStatus(1, dead.URL, "no answer")
	}

	primary := w.cluster.Databases()[0]
	primary.Kill()
	w.restart(primary)
	w.publishOnEveryShard()
	for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		output, err := w.command(localtest.Binary(w), "status").CombinedOutput()
		if err == nil && strings.Contains(string(output), "All is well.") {
			t.Fatalf("%s is still dead, and status says:\n%s", dead.URL, output)
		}
	}
}
