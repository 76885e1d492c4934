package raft

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster/gossip"
	"github.com/tidemark/tidemark/internal/engine/raft/codec"
	"github.com/tidemark/tidemark/internal/engine/raft/wire"
	"github.com/tidemark/tidemark/internal/ids"
)

// A network has this node's links to the nodes that it shares a shard with.
type network struct {
	ctx    context.Context
	end    context.CancelFunc
	dialer wire.Dialer

	mu    sync.Mutex // held to change peers
	peers atomic.Pointer[map[string]*peer]
}

// A peer has the connections to one node, which all shards share. Heartbeats have a connection of
// their own, so that they never wait behind entries.
type peer struct {
	messages, heartbeats *wire.Link
}

func newNetwork(dialer wire.Dialer) *network {
	n := &network{dialer: dialer}
	n.ctx, n.end = context.WithCancel(context.Background())
	n.peers.Store(&map[string]*peer{})
	return n
}

func (n *network) peer(url string) *peer {
	if p := (*n.peers.Load())[url]; p != nil {
		return p
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	peers := maps.Clone(*n.peers.Load())
	if peers[url] == nil {
		peers[url] = &peer{wire.NewLink(n.ctx, n.dialer, url+messagesPath), wire.NewLink(n.ctx, n.dialer, url+heartbeatsPath)}
		n.peers.Store(&peers)
	}
	return peers[url]
}

// keep closes the links to all nodes but these. It keeps the links to these open, and so ready for
// an election, by sending an empty frame.
func (n *network) keep(urls map[string]bool) {
	for url := range urls {
		n.peer(url).messages.Send(func(frame []byte) []byte { return frame })
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	peers := maps.Clone(*n.peers.Load())
	for url, p := range peers {
		if !urls[url] {
			p.messages.Close()
			p.heartbeats.Close()
			delete(peers, url)
		}
	}
	n.peers.Store(&peers)
}

func (n *network) send(url string, shard ids.Shard, m *pb.Message) {
	n.peer(url).messages.Send(func(frame []byte) []byte {
		return codec.AppendMessage(codec.AppendNumbers(frame, uint64(shard)), m)
	})
}

// serveFrames takes a connection from another node's link, and calls read until each frame is used up.
func (e *Engine) serveFrames(w http.ResponseWriter, req *http.Request, read func(*codec.Reader)) (frames int) {
	maps.Copy(w.Header(), e.self.Header())
	in, err := wire.Accept(w, req)
	if err != nil {
		return 0
	}
	defer in.Close()
	defer context.AfterFunc(e.network.ctx, in.Close)()
	for ; err == nil; frames++ {
		var payload []byte
		_, payload, err = in.Next()
		if err != nil {
			break
		}
		frame := codec.NewReader(payload)
		for frame.More() {
			read(frame)
		}
		err = frame.Err()
	}
	e.opts.Log.Debug("connection ended", "error", err)
	return frames
}

func (e *Engine) serveMessages(w http.ResponseWriter, req *http.Request) {
	e.serveFrames(w, req, func(frame *codec.Reader) {
		r := e.running(ids.Shard(frame.Number()))
		m := frame.Message()
		if r != nil && frame.Err() == nil && m.GetSnapshot() == nil { // a snapshot is accepted only in a rebuild, after its rows
			r.receive(m)
		}
	})
}

// serveHeartbeats receives a node's heartbeats. When the connection ends, it checks whether that
// node's process has died, so that its followers need not wait for a timeout. It checks by dialling
// the node, because a proxy or a firewall can end connections too.
func (e *Engine) serveHeartbeats(w http.ResponseWriter, req *http.Request) {
	from := gossip.CallerOf(req).URL
	var sender *pulse // nil for a version that sends none
	frames := e.serveFrames(w, req, func(frame *codec.Reader) {
		p := readHeartbeat(frame)
		if frame.Err() != nil {
			return
		}
		p.sleepy = p.sleepy && sender != nil
		if p.isPulse() {
			sender = e.pulses.hear(time.Now(), from, p, e.tuning.silence, &e.jitter)
		} else if r := e.running(p.shard); r != nil {
			r.receiveHeartbeat(p, sender)
		}
	})
	if frames == 0 {
		return // this connection was only another node's check of that kind
	}
	orphans := map[*replica]uint64{}
	for _, r := range e.replicas() {
		if leader, _ := r.follows(); leader != 0 && r.k.members().Voters[leader] == from {
			orphans[r] = leader
		}
	}
	if len(orphans) > 0 && e.network.dialer.Refuses(e.network.ctx, from+heartbeatsPath) {
		for r, leader := range orphans {
			r.leaderHungUp(leader)
		}
	}
}
