// Package proxy carries the traffic between the processes of a cluster. It injects the faults of a
// network, such as partitions and lost or repeated messages, and those of an object store.
package proxy

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/lab/torture/history"
)

// lateTimeout bounds a delivery whose sender may be long gone.
const lateTimeout = 10 * time.Second

// A Network is all the proxies of one cluster, and the faults now in force.
type Network struct {
	record *history.Recorder
	// These say how to reach a store, a node on behalf of a client, and a node on behalf of another
	// node.
	toStore, asClient, asNode *upstream
	serverTLS                 *tls.Config

	// healed is closed by Heal, and late counts the requests still held back.
	healed chan struct{}
	late   sync.WaitGroup

	mu           sync.Mutex
	random       *rand.Rand
	names        map[string]string // by URL
	stores       map[string]store  // by URL
	servers      []*http.Server
	flushed      chan struct{} // closed and replaced by Flush
	cuts         []*Cut
	disturbances []*Disturbance
	changed      chan struct{} // closed and replaced when a cut comes or goes
}

// New returns a network with no proxies and no faults.
func New(seed uint64, record *history.Recorder) *Network {
	plain := newUpstream(nil)
	return &Network{
		record:  record,
		toStore: plain, asClient: plain, asNode: plain,
		healed:  make(chan struct{}),
		random:  rand.New(rand.NewPCG(seed, 0)),
		names:   map[string]string{},
		stores:  map[string]store{},
		flushed: make(chan struct{}),
		changed: make(chan struct{}),
	}
}

// A Cut is a one-way partition. It stops everything that some parties send to some others. A party
// is a node's name, or Clients.
type Cut struct {
	From, To []string
	// Reset breaks connections. Without it they hang, and go on when the cut ends.
	Reset bool
}

// Clients is the party of every caller that is not a node.
const Clients = "clients"

// A Disturbance applies a MessageFault to a share of the messages.
type Disturbance struct {
	MessageFault MessageFault
	Share        float64
	// Delay is for the faults that make a message late.
	Delay time.Duration
	// Party, if it is set, confines Lag to the streams to and from that party.
	Party string
}

// A MessageFault is something that can go wrong with one message.
type MessageFault int

// These can happen to a call to a node.
const (
	LoseRequest MessageFault = iota
	LoseReply
	// Repeat delivers a request again after the delay.
	Repeat
	// DelayRequest delivers a request late, even if its sender has given up.
	DelayRequest
	DelayReply
	// Lag delays the bytes of mux connections and of the replicas' streams.
	Lag
)

// These can happen to a request to the store.
const (
	SlowDown MessageFault = Lag + 1 + iota
	LoseDeleteReply
	LosePutReply
	// LatePut and LateDelete fail at once, and take effect after the delay.
	LatePut
	LateDelete
	// FailKeys makes the deletion of some keys fail, inside batches that succeed. It is always the
	// same keys.
	FailKeys
	// ShortListing ends a page after a few keys, and BrokenListing in mid-reply.
	ShortListing
	BrokenListing
	// StaleListing repeats an earlier answer to the same listing.
	StaleListing
	// DenyLayer and DenyOwnObject tell a node that an object does not exist. The
	// second is for ownership records, markers and all else that is not a layer.
	DenyLayer
	DenyOwnObject
)

// Cut starts a cut, and returns the function that ends it.
func (n *Network) Cut(c Cut) (end func()) { return impose(n, &n.cuts, &c) }

// Disturb starts a disturbance, and returns the function that ends it. The messages that it has
// delayed stay delayed after that.
func (n *Network) Disturb(disturbance Disturbance) (end func()) {
	return impose(n, &n.disturbances, &disturbance)
}

func impose[T any](n *Network, all *[]*T, one *T) func() {
	n.change(func() { *all = append(*all, one) })
	return func() {
		n.change(func() { *all = slices.DeleteFunc(*all, func(t *T) bool { return t == one }) })
	}
}

func (n *Network) change(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
	close(n.changed)
	n.changed = make(chan struct{})
}

// Heal ends every fault for good, and delivers what is still held back.
func (n *Network) Heal() {
	n.change(func() {
		n.cuts = nil
		n.disturbances = nil
		select {
		case <-n.healed:
		default:
			close(n.healed)
		}
	})
	n.late.Wait()
}

// Flush delivers all the messages that are being delayed. No disturbance may be in force.
func (n *Network) Flush() {
	n.change(func() {
		close(n.flushed)
		n.flushed = make(chan struct{})
	})
	n.late.Wait()
}

// Close stops the proxies.
func (n *Network) Close() {
	n.Heal()
	for _, s := range n.servers {
		s.Close()
	}
	for _, l := range []*upstream{n.toStore, n.asClient, n.asNode} {
		l.http1.CloseIdleConnections()
		l.http2.CloseIdleConnections()
	}
}

// injects decides at random whether a fault happens to a message between some parties, and returns
// its delay.
func (n *Network) injects(m MessageFault, parties ...string) (time.Duration, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, disturbance := range n.disturbances {
		applies := disturbance.Party == "" || slices.Contains(parties, disturbance.Party)
		if disturbance.MessageFault == m && applies && n.random.Float64() < disturbance.Share {
			return disturbance.Delay, true
		}
	}
	return 0, false
}

// pass waits while a cut is in the way, and reports whether the message gets through.
func (n *Network) pass(ctx context.Context, from, to string) bool {
	for {
		cut := false
		reset := false
		n.mu.Lock()
		for _, c := range n.cuts {
			if slices.Contains(c.From, from) && slices.Contains(c.To, to) {
				cut = true
				reset = reset || c.Reset
			}
		}
		changed := n.changed
		n.mu.Unlock()
		if !cut || reset {
			return !cut
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// hold waits out a delay, unless the network heals or is flushed, or ctx ends first.
func (n *Network) hold(ctx context.Context, delay time.Duration) {
	n.mu.Lock()
	flushed := n.flushed
	n.mu.Unlock()
	select {
	case <-flushed:
	case <-time.After(delay):
	case <-n.healed:
	case <-ctx.Done():
	}
}

// later runs a delivery after a delay, whatever becomes of the sender.
func (n *Network) later(delay time.Duration, deliver func(context.Context)) {
	run := func() {
		n.hold(context.Background(), delay)
		ctx, cancel := context.WithTimeout(context.Background(), lateTimeout)
		defer cancel()
		deliver(ctx)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	select {
	case <-n.healed: // Heal may be waiting already, and must not be given more
		go run()
	default:
		n.late.Go(run)
	}
}

func (n *Network) serve(name string, secure *tls.Config, handler http.Handler) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: handler, Protocols: new(http.Protocols), ErrorLog: log.New(io.Discard, "", 0)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	server.Protocols.SetHTTP2(true)
	url := scheme(secure) + "://" + listener.Addr().String()
	if secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	n.change(func() {
		n.names[url] = name
		n.servers = append(n.servers, server)
	})
	go server.Serve(listener)
	return url, nil
}

// A message is a request that has been read whole, so it can be sent any number of times.
type message struct {
	*http.Request
	body     []byte
	upstream *upstream
}

type reply struct {
	status int
	header http.Header
	body   []byte
}

func (l *upstream) receive(r *http.Request, backend string) message {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		hangUp()
	}
	out := r.Clone(context.Background()) // keeps Host, which the store's signatures cover
	out.URL.Scheme = scheme(l.tls)
	out.URL.Host = backend
	out.RequestURI = ""
	out.TransferEncoding = nil
	return message{out, body, l}
}

// send returns nil if no whole reply came.
func (n *Network) send(ctx context.Context, m message) *reply {
	r := m.Clone(ctx)
	r.Body = http.NoBody
	r.ContentLength = int64(len(m.body))
	if len(m.body) > 0 {
		r.Body = io.NopCloser(bytes.NewReader(m.body))
	}
	transport := m.upstream.http1
	if m.ProtoMajor == 2 {
		transport = m.upstream.http2
	}
	response, err := transport.RoundTrip(r)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil
	}
	return &reply{response.StatusCode, response.Header, body}
}

func (r *reply) writeTo(w http.ResponseWriter) {
	if r == nil {
		hangUp()
	}
	maps.Copy(w.Header(), r.header)
	w.WriteHeader(r.status)
	w.Write(r.body)
}

// hangUp ends the handler, and breaks its connection or stream with no reply.
func hangUp() { panic(http.ErrAbortHandler) }
