// Package wire carries one replica's Raft traffic over its node's HTTP port, on
// connections that are upgraded from HTTP/1.1. Each peer has its own
// connection and goroutine, so one that stalls holds up no other.
package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/raftio"
	pb "github.com/lni/dragonboat/v4/raftpb"

	"github.com/tidemark/tidemark/internal/engine/raft/fuse"
)

const (
	dialPatience    = 2 * time.Second
	messagePatience = 2 * time.Second
	receivePatience = 5 * time.Second
	rebuildPatience = 20 * time.Second // the receiver is silent while it syncs the rows
	redialAfter     = 50 * time.Millisecond
)

// Options configure a Transport.
type Options struct {
	Path   string      // where every node serves this shard's Transport
	Header http.Header // says who is calling
	TLS    *tls.Config // for https URLs
	Fuse   *fuse.Fuse
	Log    *slog.Logger

	// Allow sees each message, on its way in or out, and may change it or have it dropped.
	Allow func(*pb.Message) bool
	// HangUp is told when a connection that has brought a replica's messages ends.
	HangUp func(replica uint64)
	// Leader returns whom the replica takes for the leader, or 0.
	Leader func() (id, term uint64)
	// Export and Install move the rows, ahead of each of Dragonboat's snapshots.
	Export  func(ctx context.Context, send func(page []byte) error) error
	Install func(next func() (page []byte, err error)) error
}

// A Transport is both Dragonboat's transport and its factory.
type Transport struct {
	opts       Options
	onMessages raftio.MessageHandler
	onChunk    raftio.ChunkHandler

	ctx      context.Context
	cancel   context.CancelFunc
	delivery sync.RWMutex // held by Close, since a closed Dragonboat must not be called
	rebuilds sync.Map     // URL → the *rebuild that is being sent there
}

// New returns a transport for one NodeHost.
func New(opts Options) *Transport {
	t := &Transport{opts: opts}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Create implements config.TransportFactory.
func (t *Transport) Create(_ config.NodeHostConfig, onMessages raftio.MessageHandler, onChunk raftio.ChunkHandler) raftio.ITransport {
	t.onMessages, t.onChunk = onMessages, onChunk
	return t
}

// Validate implements config.TransportFactory. The configuration checks URLs.
func (t *Transport) Validate(url string) bool { return url != "" }

// Name implements raftio.ITransport.
func (t *Transport) Name() string { return protocol }

// Start implements raftio.ITransport. The node's HTTP server does the listening.
func (t *Transport) Start() error { return nil }

// Cut ends all traffic at once, and for good.
func (t *Transport) Cut() { t.cancel() }

// Close implements raftio.ITransport.
func (t *Transport) Close() error {
	t.Cut()
	t.delivery.Lock()
	defer t.delivery.Unlock()
	return nil
}

func (t *Transport) deliver(handle func() error) error {
	t.delivery.RLock()
	defer t.delivery.RUnlock()
	if err := t.ctx.Err(); err != nil {
		return err
	}
	return handle()
}

func (t *Transport) allowed(messages []pb.Message) []pb.Message {
	kept := messages[:0]
	for i := range messages {
		if t.opts.Allow(&messages[i]) {
			kept = append(kept, messages[i])
		}
	}
	return kept
}

// ServeHTTP takes a connection from a peer's Transport.
func (t *Transport) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	in, err := accept(w, r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	defer in.conn.Close()
	defer context.AfterFunc(t.ctx, func() { in.conn.Close() })()
	err = t.opts.Fuse.Do(func() error { return t.receive(in) })
	t.opts.Log.Debug("connection ended", "error", err)
}

func (t *Transport) receive(in *receiver) error {
	var from uint64
	defer func() {
		if from != 0 {
			t.opts.HangUp(from)
		}
	}()
	for {
		kind, payload, err := in.next()
		if err != nil {
			return err
		}
		if kind == rowsFrame {
			return t.receiveRebuild(in, payload)
		}
		var batch pb.MessageBatch
		if err := batch.Unmarshal(payload); err != nil {
			return err
		}
		if len(batch.Requests) > 0 {
			from = batch.Requests[0].From
		}
		batch.Requests = t.allowed(batch.Requests)
		if len(batch.Requests) == 0 {
			continue
		}
		if err := t.deliverMessages(batch); err != nil {
			return err
		}
		if i := slices.IndexFunc(batch.Requests, func(m pb.Message) bool { return m.Type == pb.TimeoutNow }); i >= 0 {
			batch.Requests = batch.Requests[i : i+1]
			go t.insist(batch)
		}
	}
}

func (t *Transport) deliverMessages(batch pb.MessageBatch) error {
	return t.deliver(func() error {
		t.onMessages(batch)
		return nil
	})
}

// Refuses reports whether the node at a URL turns down a connection to its replica.
// One that only stays silent does not.
func (t *Transport) Refuses(target string) bool {
	out, err := dial(t.ctx, target+t.opts.Path, t.opts, messagePatience)
	if err != nil {
		return !os.IsTimeout(err) && t.ctx.Err() == nil
	}
	out.conn.Close()
	return false
}

// Committed tells this replica that its log is committed up to an index, by a
// heartbeat from nobody.
func (t *Transport) Committed(group, id, index uint64) {
	t.deliverOwn(pb.Message{Type: pb.Heartbeat, ShardID: group, To: id, Commit: index})
}

// Tick moves this replica's election timer on by some ticks. now is the number of
// real ticks so far, by which Dragonboat goes on timing its requests.
func (t *Transport) Tick(group, id uint64, ticks int, now uint64) {
	tick := pb.Message{Type: pb.LocalTick, ShardID: group, From: id, To: id, Hint: now}
	t.deliverOwn(slices.Repeat([]pb.Message{tick}, ticks)...)
}

func (t *Transport) deliverOwn(messages ...pb.Message) {
	const defaultDeployment = 1
	batch := pb.MessageBatch{BinVer: raftio.TransportBinVersion, DeploymentId: defaultDeployment, Requests: messages}
	_ = t.deliverMessages(batch) // it fails only if the replica is stopping
}

// insist repeats a leader's request to take over. Dragonboat ignores it unless
// every committed entry has been applied, which under load is never so when it
// first arrives. Once it has worked, the repeats are of an old term.
func (t *Transport) insist(batch pb.MessageBatch) {
	for wait := time.Millisecond; wait < 100*time.Millisecond; wait += wait / 2 {
		time.Sleep(wait)
		if t.deliverMessages(batch) != nil {
			return
		}
	}
}

// receiveRebuild installs the rows, and only then lets Dragonboat see the
// snapshot that stands for them.
func (t *Transport) receiveRebuild(in *receiver, payload []byte) error {
	kind, first := byte(rowsFrame), true
	err := t.opts.Install(func() (_ []byte, err error) {
		if !first {
			kind, payload, err = in.next()
		}
		if first = false; err == nil && kind != rowsFrame {
			err = io.EOF
		}
		return payload, err
	})
	for err == nil {
		var chunk pb.Chunk
		if err := chunk.Unmarshal(payload); err != nil {
			return err
		}
		err = t.deliver(func() error {
			if !t.onChunk(chunk) {
				return errors.New("the snapshot was refused")
			}
			return nil
		})
		if err != nil {
			break
		}
		if chunk.IsLastChunk() {
			return in.ack(installed)
		}
		_, payload, err = in.next()
	}
	t.opts.Log.Warn("rebuild failed", "error", err)
	return err
}

// GetConnection implements raftio.ITransport.
func (t *Transport) GetConnection(_ context.Context, target string) (raftio.IConnection, error) {
	return newStandIn(t.ctx, &link{t: t, url: target + t.opts.Path}, t.opts.Leader), nil
}

// A link is the way to one peer. It never fails, because Dragonboat would then
// shun the peer for seconds. It redials, and meanwhile drops messages, which
// Raft expects.
type link struct {
	t      *Transport
	url    string
	out    *sender
	failed time.Time
	held   []pb.Message // at most one
}

func (l *link) Close() {
	if l.out != nil {
		l.out.conn.Close()
		l.out = nil
	}
}

func (l *link) SendMessageBatch(batch pb.MessageBatch) error {
	if batch.Requests = l.thin(l.t.allowed(batch.Requests)); len(batch.Requests) == 0 {
		return nil
	}
	if l.out != nil && l.send(&batch) || time.Since(l.failed) < redialAfter {
		return nil
	}
	var err error
	if l.out, err = dial(l.t.ctx, l.url, l.t.opts, messagePatience); err != nil || !l.send(&batch) {
		l.failed = time.Now()
	}
	return nil
}

// thin holds back a leader's news of a commit until there is something else to
// send, which is a heartbeat at the latest. Under load the next entries bring
// the same news, and half of all packets are saved. No answer waits for a
// follower to apply an entry.
func (l *link) thin(messages []pb.Message) []pb.Message {
	var kept []pb.Message
	for _, m := range messages {
		switch {
		case m.Type != pb.Replicate:
			kept = append(append(kept, l.held...), m)
			l.held = l.held[:0]
		case len(m.Entries) > 0:
			kept, l.held = append(kept, m), l.held[:0]
		default:
			l.held = append(l.held[:0], m)
		}
	}
	return kept
}

func (l *link) send(batch *pb.MessageBatch) bool {
	err := l.out.send(messagesFrame, batch.SizeUpperLimit(), batch.MarshalTo)
	if err != nil {
		l.Close()
	}
	return err == nil
}

// GetSnapshotConnection implements raftio.ITransport. Dragonboat forgets a rebuild
// when it is elected again, or hears late that an earlier one failed. It then asks
// for a second, which only shares the outcome of the first.
func (t *Transport) GetSnapshotConnection(_ context.Context, target string) (raftio.ISnapshotConnection, error) {
	r := &rebuild{t: t, target: target, closed: make(chan struct{})}
	if first, found := t.rebuilds.LoadOrStore(target, r); found {
		return repeat{first.(*rebuild)}, nil
	}
	var err error
	if r.out, err = dial(t.ctx, target+t.opts.Path, t.opts, rebuildPatience); err != nil {
		r.Close()
	}
	return r, err
}

type rebuild struct {
	t         *Transport
	target    string
	out       *sender
	installed bool
	closed    chan struct{}
}

func (r *rebuild) Close() {
	if r.out != nil {
		r.out.conn.Close()
	}
	r.t.rebuilds.Delete(r.target)
	close(r.closed)
}

type repeat struct{ first *rebuild }

func (repeat) Close() {}

func (r repeat) SendChunk(pb.Chunk) error {
	if <-r.first.closed; !r.first.installed {
		return errors.New("the rebuild that was under way has failed")
	}
	return nil
}

// SendChunk sends the rows first. They are read after the snapshot was taken,
// so they are at least as new. It returns from the last chunk only when all is
// installed, or Dragonboat would start over.
func (r *rebuild) SendChunk(chunk pb.Chunk) error {
	if chunk.ChunkId == 0 {
		r.t.opts.Log.Info("rebuilding a replica", "node", r.target)
		err := r.t.opts.Export(r.t.ctx, func(page []byte) error {
			return r.out.send(rowsFrame, len(page), func(frame []byte) (int, error) { return copy(frame, page), nil })
		})
		if err != nil {
			return fmt.Errorf("sending rows: %w", err)
		}
	}
	if err := r.out.send(chunkFrame, chunk.Size(), chunk.MarshalTo); err != nil || !chunk.IsLastChunk() {
		return err
	}
	<-r.out.ended
	r.installed = r.out.err == nil
	return r.out.err
}
