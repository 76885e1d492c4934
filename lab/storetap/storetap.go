// Package storetap stands before the stores of a local cluster, to count, delay
// or spoil what hosts download, and to lose the replies to deletions.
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
	"sync/atomic"
)

// A Tap is a proxy for each store. The zero value passes everything on.
type Tap struct {
	// Download, if it is set before the cluster starts, serves each GET of a
	// presigned URL, and may pass it on to the store.
	Download func(w http.ResponseWriter, r *http.Request, store http.Handler)
	// LostDeletes is the share of deletions that the store carries out and never answers.
	LostDeletes float64

	downloaded atomic.Int64
	servers    []*http.Server
}

// Front is a local.Options.Front.
func (t *Tap) Front(name, listen string) (string, error) {
	if !strings.HasPrefix(name, "store") {
		return "http://" + listen, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	store := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listen})
	store.Transport = &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}
	store.ErrorLog = log.New(io.Discard, "", 0) // clients see the errors, and may hang up
	store.ModifyResponse = func(resp *http.Response) error {
		if isDownload(resp.Request) {
			t.downloaded.Add(max(0, resp.ContentLength))
		}
		return nil
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case t.Download != nil && isDownload(r):
			t.Download(w, r, store)
		case r.Method == http.MethodPost && r.URL.Query().Has("delete") && rand.Float64() < t.LostDeletes:
			store.ServeHTTP(httptest.NewRecorder(), r)
			<-r.Context().Done()
		default:
			store.ServeHTTP(w, r)
		}
	})}
	t.servers = append(t.servers, server)
	go func() { _ = server.Serve(listener) }() // Close ends it
	return "http://" + listener.Addr().String(), nil
}

func isDownload(r *http.Request) bool {
	return r.Method == http.MethodGet && r.URL.Query().Has("X-Amz-Signature")
}

// Downloaded returns how many bytes the stores have begun to send to hosts.
func (t *Tap) Downloaded() int64 { return t.downloaded.Load() }

// Close ends the proxies.
func (t *Tap) Close() {
	for _, server := range t.servers {
		_ = server.Close()
	}
}
