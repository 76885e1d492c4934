package proxy

import (
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// FrontNode puts a proxy before the node at an address, and returns its URL.
func (n *Network) FrontNode(name, address string) (string, error) {
	return n.serve(name, n.serverTLS, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n.mu.Lock()
		from, ok := n.names[r.Header.Get(api.FromHeader)]
		n.mu.Unlock()
		if !ok {
			from = Clients
		}
		if r.Header.Get("Upgrade") != "" {
			n.stream(w, r, from, name, address)
		} else {
			n.call(r.Context(), n.upstreamFor(from).receive(r, address), from, name).writeTo(w)
		}
	}))
}

// call carries a request and its reply, or returns nil.
func (n *Network) call(ctx context.Context, m message, from, to string) *reply {
	deliver := func(ctx context.Context) *reply {
		if !n.pass(ctx, from, to) {
			return nil
		}
		return n.send(ctx, m)
	}
	if _, lost := n.injects(LoseRequest); lost {
		return nil
	}
	if delay, ok := n.injects(Repeat); ok {
		n.later(delay, func(ctx context.Context) { deliver(ctx) })
	}
	var answer *reply
	if delay, ok := n.injects(DelayRequest); ok {
		answers := make(chan *reply, 1)
		n.later(delay, func(ctx context.Context) { answers <- deliver(ctx) })
		select {
		case answer = <-answers:
		case <-ctx.Done():
		}
	} else {
		answer = deliver(ctx)
	}
	if delay, ok := n.injects(DelayReply); ok {
		n.hold(ctx, delay)
	}
	if _, lost := n.injects(LoseReply); lost || !n.pass(ctx, to, from) {
		return nil
	}
	return answer
}

// stream carries an upgraded connection, on which replicas talk or calls travel.
func (n *Network) stream(w http.ResponseWriter, r *http.Request, from, to, address string) {
	if !n.pass(r.Context(), from, to) {
		hangUp()
	}
	far, err := n.upstreamFor(from).dial(address)
	if err != nil {
		hangUp()
	}
	defer far.Close()
	if err := r.Write(far); err != nil {
		hangUp()
	}
	near, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		hangUp()
	}
	defer near.Close()
	var node io.ReadWriter = far
	if r.URL.Path == mux.Path {
		outer, inner := net.Pipe()
		defer outer.Close()
		node = outer
		go (&muxProxy{Network: n, caller: inner, node: far, upgrade: r.Clone(context.Background()), from: from, to: to}).run()
	}
	go func() {
		n.pump(near, node, to, from)
		near.Close()
	}()
	n.pump(node, buffered, from, to)
}

// pump copies one direction of a stream. A cut holds back its end too, as it
// would hold back a FIN.
func (n *Network) pump(dst io.Writer, src io.Reader, from, to string) {
	type chunk struct {
		bytes []byte
		due   time.Time
	}
	chunks := make(chan chunk, 256)
	done := make(chan struct{})
	defer close(done)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 32<<10)
		for {
			size, err := src.Read(buffer)
			if size == 0 && err != nil {
				return
			}
			lag, _ := n.injects(Lag, from, to)
			select {
			case chunks <- chunk{append([]byte(nil), buffer[:size]...), time.Now().Add(lag)}:
			case <-done:
				return
			}
		}
	}()
	ctx := context.Background()
	for c := range chunks {
		if wait := time.Until(c.due); wait > 0 {
			n.hold(ctx, wait)
		}
		if !n.pass(ctx, from, to) {
			return
		}
		if _, err := dst.Write(c.bytes); err != nil {
			return
		}
	}
	n.pass(ctx, from, to)
}
