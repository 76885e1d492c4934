// Package storetap is a proxy between a local cluster and its object stores. Tests and
// benchmarks use it to count, delay or falsify the stores' answers.
//
// The torture test has a proxy of its own, in lab/torture/proxy. That one buffers each
// request so that it can deliver it late or twice, whereas this one streams large layers.
package storetap

import (
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
)

// A Hook serves a request in the store's place. It may pass the request on to the store.
type Hook func(w http.ResponseWriter, r *http.Request, store http.Handler)

// A Tap runs one proxy for each store. The zero value passes everything on unchanged.
// Set its fields before the first proxy starts.
type Tap struct {
	// Download, if it is set, serves each GET of a presigned URL.
	Download Hook
	// LostDeletes is the share of batch deletions that the store carries out and never answers.
	LostDeletes float64
	// Request, if it is set, serves all other requests.
	Request Hook
	// Reply, if it is set, may change each of the store's replies.
	Reply func(*http.Response)

	mu      sync.Mutex
	servers []*http.Server
}

// Presigned reports whether a request is a host's: it is for a layer, and has its signature in the URL.
// A node signs its conditional writes in the same way, but those are for no layer.
func Presigned(r *http.Request) bool {
	return r.URL.Query().Has("X-Amz-Signature") && strings.Contains(r.URL.Path, "/layers/")
}

// Front can be used as local.Options.Front. It starts a proxy for each store, and none for a node.
func (t *Tap) Front(name, listen string) (string, error) {
	if !strings.HasPrefix(name, "store") {
		return "http://" + listen, nil
	}
	return t.Start("http://" + listen)
}

// Start starts a proxy for the store at a URL, and returns the proxy's URL.
func (t *Tap) Start(storeURL string) (string, error) {
	target, err := url.Parse(storeURL)
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	store := httputil.NewSingleHostReverseProxy(target)
	store.Transport = &http.Transport{MaxIdleConnsPerHost: 1024, DisableCompression: true}
	store.ErrorLog = log.New(io.Discard, "", 0) // clients see the errors, and may hang up
	store.ModifyResponse = func(reply *http.Response) error {
		if t.Reply != nil {
			t.Reply(reply)
		}
		return nil
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.serve(w, r, store)
	})}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.servers = append(t.servers, server)
	go func() { _ = server.Serve(listener) }() // Close ends it
	return "http://" + listener.Addr().String(), nil
}

func (t *Tap) serve(w http.ResponseWriter, r *http.Request, store http.Handler) {
	isDownload := r.Method == http.MethodGet && Presigned(r)
	isBatchDelete := r.Method == http.MethodPost && r.URL.Query().Has("delete")
	switch {
	case isDownload && t.Download != nil:
		t.Download(w, r, store)
	case isBatchDelete && rand.Float64() < t.LostDeletes:
		store.ServeHTTP(httptest.NewRecorder(), r)
		<-r.Context().Done()
	case t.Request != nil:
		t.Request(w, r, store)
	default:
		store.ServeHTTP(w, r)
	}
}

// Close stops the proxies.
func (t *Tap) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, server := range t.servers {
		_ = server.Close()
	}
}
