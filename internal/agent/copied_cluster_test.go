//go:build hardship

package agent_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

// A twinNetwork has a cluster and its copy at the same URLs. Each node reaches only its own cluster's nodes.
type twinNetwork struct {
	t            *testing.T
	isCopy       sync.Map // by the PID of each node
	copyOf       sync.Map // the copy's address, by the original's
	clientsMoved atomic.Bool
	clients      sync.Map // their connections
}

func (n *twinNetwork) front(_, original string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go n.carry(near, original)
		}
	}()
	return "http://" + listener.Addr().String(), nil
}

func (n *twinNetwork) carry(near net.Conn, address string) {
	defer near.Close()
	toCopy, isNode := n.sideOf(near)
	if !isNode {
		n.clients.Store(near, true)
		defer n.clients.Delete(near)
		toCopy = n.clientsMoved.Load()
	}
	if toCopy {
		copied, _ := n.copyOf.Load(address)
		address, _ = copied.(string)
	}
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	go func() {
		_, _ = io.Copy(near, far)
		near.Close()
	}()
	_, _ = io.Copy(far, near)
}

// sideOf finds the node that has the other end of a connection. Nothing that a copy sends tells it from its original.
func (n *twinNetwork) sideOf(c net.Conn) (isCopy, isNode bool) {
	ends := fmt.Sprintf(":%04X 0100007F:%04X 01 ", c.RemoteAddr().(*net.TCPAddr).Port, c.LocalAddr().(*net.TCPAddr).Port)
	var socket string
	for try := 0; socket == "" && try < 5; try++ { // A read can miss a line while others come and go.
		table, _ := os.ReadFile("/proc/net/tcp")
		if _, rest, found := strings.Cut(string(table), ends); found {
			socket = "socket:[" + strings.Fields(rest)[5] + "]"
		}
	}
	for pid, side := range n.isCopy.Range {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		for _, descriptor := range descriptors {
			if target, err := os.Readlink(descriptor); err == nil && target == socket {
				return side.(bool), true
			}
		}
	}
	return false, false
}

// startCopy starts a node on the directory that copyRunningDirs has made, and returns its address.
func (n *twinNetwork) startCopy(w *world, node *local.Process) string {
	settings, err := config.Load(node.Config)
	w.check(err)
	settings.Dir += ".old"
	settings.Listen = strings.Replace(node.Listen, "127.0.0.1", "127.0.0.2", 1)
	settings.Stores[0].URL = w.cluster.Buckets()[0].URL
	file := settings.Dir + ".toml"
	w.check(settings.Save(file))
	n.copyOf.Store(node.Listen, settings.Listen)
	// It must make no connection before its PID is known.
	cmd := exec.Command("sh", "-c", `read line; exec "$0" serve --config "$1"`, node.Command[0], file)
	begin, err := cmd.StdinPipe()
	w.check(err)
	w.check(cmd.Start())
	w.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	n.isCopy.Store(cmd.Process.Pid, true)
	w.check(begin.Close())
	return settings.Listen
}

func (n *twinNetwork) moveClients() {
	n.clientsMoved.Store(true)
	for c := range n.clients.Range {
		if _, isNode := n.sideOf(c.(net.Conn)); !isNode { // The originals connected before their PIDs were known.
			c.(net.Conn).Close()
		}
	}
}

// The original cannot hear the copy's question, so the copy wins with no operator. The original goes on granting with no lease.
func TestAFleetOutlastsACopyThatDeposesARunningMajority(t *testing.T) {
	tap, cutOff := startCuttingTap(t)
	network := &twinNetwork{t: t}
	f := startWorldWith(t, open, local.Options{Nodes: 3, Shards: 1, Front: network.front, Configure: func(_ int, c *config.Node) {
		c.Testing.WithoutLease = true
		c.Stores[0].URL, _ = tap.Start(c.Stores[0].URL) // The node would not start without a URL.
	}}).startFleet()
	for _, node := range f.cluster.File().Nodes {
		network.isCopy.Store(node.PID, false)
	}
	f.survive("Copy", func(t *trial) {
		cutOff.Store(true)
		defer cutOff.Store(false)
		t.copyRunningDirs()
		t.startVMs()
		var address string
		for _, node := range t.cluster.Nodes() {
			address = network.startCopy(t.world, node)
		}
		copied := api.NewRepositoryServiceClient(http.DefaultClient, "http://"+address)
		t.eventually("the copy deletes the VMs' snapshot", func() bool {
			_, err := copied.DeleteSnapshot(t.within(5*time.Second), &api.DeleteSnapshotRequest{Snapshot: t.snapshot})
			return err == nil
		})
		t.startVMs() // Only the deposed original can still pin it.
		network.moveClients()
	})
	f.finish()
}
