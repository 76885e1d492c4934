// Package slowstore gives a local cluster's store the latency and the bandwidth of a cloud's object
// store, and counts the requests that it gets.
package slowstore

import (
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/lab/storetap"
)

// Every request waits for Delay, and its body or its reply then flows at BytesPerSecond.
const (
	Delay          = 20 * time.Millisecond
	BytesPerSecond = 100e6
)

// With a tail, one request in tailShare waits for tailDelay instead.
const (
	tailShare = 100
	tailDelay = 300 * time.Millisecond
)

// Counts are totals since the proxy started.
type Counts struct {
	Requests     int64 // by hosts, which use presigned URLs
	NodeRequests int64 // by nodes, about layers, apart from deletions and listings
	Downloaded   int64 // bytes, by anyone
	Uploaded     int64 // bytes, apart from the ballast, which the nodes enlarge whenever they see fit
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

// A Proxy slows the stores of one cluster. Make it with New.
type Proxy struct {
	// HasTail makes 1% of the requests take 300 ms.
	HasTail atomic.Bool

	tap storetap.Tap

	mu     sync.Mutex
	counts Counts
}

// New returns a proxy that has no store yet.
func New() *Proxy {
	p := &Proxy{}
	p.tap.Request = p.serve
	p.tap.Reply = func(reply *http.Response) {
		reply.Body = p.pace(reply.Body, &p.counts.Downloaded)
	}
	return p
}

// Front can be used as local.Options.Front.
func (p *Proxy) Front(name, listen string) (string, error) { return p.tap.Front(name, listen) }

func (p *Proxy) serve(w http.ResponseWriter, r *http.Request, store http.Handler) {
	aboutOneLayer := r.Method != http.MethodDelete && strings.Contains(r.URL.Path, "/layers/")
	if storetap.Presigned(r) {
		p.add(&p.counts.Requests, 1)
	} else if aboutOneLayer {
		p.add(&p.counts.NodeRequests, 1)
	}
	time.Sleep(p.delay())
	uploaded := &p.counts.Uploaded
	if strings.Contains(r.URL.Path, "/ballast/") {
		uploaded = new(int64)
	}
	r.Body = p.pace(r.Body, uploaded)
	store.ServeHTTP(w, r)
}

func (p *Proxy) delay() time.Duration {
	if p.HasTail.Load() && rand.N(tailShare) == 0 {
		return tailDelay
	}
	return Delay
}

// Counts returns the totals so far.
func (p *Proxy) Counts() Counts {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.counts
}

// Close stops the proxy.
func (p *Proxy) Close() { p.tap.Close() }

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
