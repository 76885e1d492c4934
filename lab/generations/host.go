package main

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/volume/cache"
)

// A distant store answers after this delay, and sends this many bytes a second on each stream.
const (
	storeDelay = 20 * time.Millisecond
	streamRate = 100e6
)

// traffic counts what all hosts have asked of the store.
type traffic struct{ gets, fetched, puts, uploaded atomic.Int64 }

type storeTransport struct {
	http.Transport
	traffic *traffic
	distant bool
}

func (s *storeTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := s.Transport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if r.Method == http.MethodPut {
		s.traffic.puts.Add(1)
		s.traffic.uploaded.Add(r.ContentLength)
		return resp, nil
	}
	s.traffic.gets.Add(1)
	s.traffic.fetched.Add(resp.ContentLength)
	if s.distant {
		time.Sleep(storeDelay + time.Duration(float64(resp.ContentLength)/streamRate*float64(time.Second)))
	}
	return resp, nil
}

// A host starts with an empty cache.
type host struct {
	*volume.Manager
	dir   string
	sdk   *client.Client
	cache *cache.Cache
}

func (e *experiment) newHost(ctx context.Context, distant bool) (*host, error) {
	dir, err := os.MkdirTemp(e.dir, "host-")
	if err != nil {
		return nil, err
	}
	h := &host{dir: dir}
	transport := &storeTransport{Transport: http.Transport{MaxIdleConnsPerHost: 128}, traffic: &e.traffic, distant: distant}
	h.sdk, err = client.New(client.Config{Nodes: e.nodes, StoreHTTP: &http.Client{Transport: transport}})
	if err != nil {
		return nil, err
	}
	holder, err := h.sdk.Register(ctx, "host", "boot")
	if err != nil {
		return nil, err
	}
	// Without guesses, the counts show what the layout of the chain costs.
	h.cache, err = cache.Open(filepath.Join(dir, "cache"), cache.Options{DiskBytes: 2 << 30, NoHedging: true, ReadAhead: -1})
	if err != nil {
		return nil, err
	}
	h.Manager, err = volume.NewManager(ctx, volume.Options{Dir: filepath.Join(dir, "state"), Host: holder, Cache: h.cache})
	return h, err
}

func (h *host) close(ctx context.Context) (err error) {
	for _, v := range h.Volumes() {
		err = errors.Join(err, v.Close(ctx))
	}
	return errors.Join(err, h.Close(), h.cache.Close(), h.sdk.Close(ctx), os.RemoveAll(h.dir))
}
