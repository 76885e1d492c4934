// Package slowstore puts the delay and the bandwidth of a cloud's object store
// before the store of a local cluster, and counts what hosts ask of it.
package slowstore

import (
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"time"
)

// Every request waits for Delay, and its body or its reply then flows at BytesPerSecond.
const (
	Delay          = 20 * time.Millisecond
	BytesPerSecond = 100e6
)

// Counts are totals since the proxy started.
type Counts struct {
	Requests     int64 // by hosts, which use presigned URLs
	NodeRequests int64 // by nodes, about layers, apart from deletions and listings
	Downloaded   int64 // bytes, by anyone
	Uploaded     int64
}

// Since returns what was counted after an earlier reading.
func (c Counts) Since(earlier Counts) Counts {
	return Counts{
		Requests:     c.Requests - earlier.Requests,
		NodeRequests: c.NodeRequests - earlier.NodeRequests,
		Downloaded:   c.Downloaded - earlier.Downloaded,
		Uploaded:     c.Uploaded - earlier.Uploaded,
	}
}

// A Proxy stands before one store. The zero value is ready for Front.
type Proxy struct {
	server *http.Server

	mu     sync.Mutex
	counts Counts
}

// Front is a local.Options.Front.
func (p *Proxy) Front(name, listen string) (string, error) {
	if !strings.HasPrefix(name, "store") {
		return "http://" + listen, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	store := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listen})
	store.Transport = &http.Transport{MaxIdleConnsPerHost: 1024, DisableCompression: true}
	store.ErrorLog = log.New(io.Discard, "", 0) // clients see the errors, and may hang up
	store.ModifyResponse = func(reply *http.Response) error {
		reply.Body = p.pace(reply.Body, &p.counts.Downloaded)
		return nil
	}
	p.server = &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		aboutOneLayer := r.Method != http.MethodDelete && strings.Contains(r.URL.Path, "/layers/")
		if r.URL.Query().Has("X-Amz-Signature") {
			p.add(&p.counts.Requests, 1)
		} else if aboutOneLayer {
			p.add(&p.counts.NodeRequests, 1)
		}
		time.Sleep(Delay)
		r.Body = p.pace(r.Body, &p.counts.Uploaded)
		store.ServeHTTP(w, r)
	})}
	go func() { _ = p.server.Serve(listener) }() // Close ends it
	return "http://" + listener.Addr().String(), nil
}

// Counts returns the totals so far.
func (p *Proxy) Counts() Counts {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.counts
}

// Close ends the proxy.
func (p *Proxy) Close() {
	if p.server != nil {
		_ = p.server.Close()
	}
}

func (p *Proxy) add(counter *int64, n int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	*counter += n
}

func (p *Proxy) pace(body io.ReadCloser, counter *int64) io.ReadCloser {
	return &pacedBody{ReadCloser: body, proxy: p, counter: counter, start: time.Now()}
}

// A pacedBody hands over no byte before the time at which it would have arrived.
type pacedBody struct {
	io.ReadCloser
	proxy   *Proxy
	counter *int64
	start   time.Time
	total   int64
}

func (b *pacedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.total += int64(n)
	b.proxy.add(b.counter, int64(n))
	due := b.start.Add(time.Duration(float64(b.total) / BytesPerSecond * float64(time.Second)))
	time.Sleep(time.Until(due))
	return n, err
}
