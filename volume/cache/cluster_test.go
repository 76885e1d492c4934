package cache_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

// A deep is a real cluster with a snapshot at each depth from 1 to 60.
type deep struct {
	host      *client.Host
	store     *http.Client
	snapshots []string
	first     []byte // the first block, which only the root has
}

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// newDeep pushes a disk of random bytes, then diffs that each change a 256th of
// its blocks. It calls before ahead of each download.
func newDeep(t testing.TB, nodes int, size int64, before func(*http.Request)) *deep {
	tap := &storetap.Tap{Download: func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		before(r)
		store.ServeHTTP(w, r)
	}}
	t.Cleanup(tap.Close)
	cluster := localtest.Start(t, local.Options{Nodes: nodes, Front: tap.Front})
	d := &deep{store: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}}
	sdk, err := client.New(client.Config{Nodes: cluster.File().URLs(), StoreHTTP: d.store})
	must(t, err)
	t.Cleanup(func() { must(t, sdk.Close(t.Context())) })
	d.host, err = sdk.Register(t.Context(), "host", "boot")
	must(t, err)

	source := rand.NewChaCha8([32]byte{})
	data := make([]byte, size)
	_, _ = source.Read(data)
	d.first = bytes.Clone(data[:layer.BlockSize])
	o := files.PushOptions{Files: []files.File{{Name: "disk", Path: filepath.Join(t.TempDir(), "disk")}}}
	must(t, os.WriteFile(o.Files[0].Path, data, 0o600))
	for blocks := size / layer.BlockSize; len(d.snapshots) < 60; {
		snapshot, err := files.Push(t.Context(), d.host, o)
		must(t, err)
		d.snapshots = append(d.snapshots, snapshot.Id)
		o.Parent = snapshot.Id
		o.Files[0].Diff = true
		diff, err := os.Create(o.Files[0].Path)
		must(t, err, diff.Truncate(size))
		for range blocks / 256 {
			_, _ = source.Read(data[:layer.BlockSize])
			_, err := diff.WriteAt(data[:layer.BlockSize], (1+rand.New(source).Int64N(blocks-1))*layer.BlockSize)
			must(t, err)
		}
		must(t, diff.Close())
	}
	return d
}

// firstBlock returns the time from before the pin until the block is verified.
func (d *deep) firstBlock(ctx context.Context, t testing.TB, depth int, through func(layer.Source) layer.Source) time.Duration {
	d.store.CloseIdleConnections() // as on a host that has been idle
	began := time.Now()
	hold, err := d.host.Pin(ctx, d.snapshots[depth-1])
	must(t, err)
	c, err := cache.Open("", cache.Options{NoHedging: true})
	must(t, err)
	chain, err := c.OpenChain(ctx, through(hold))
	must(t, err)
	got := make([]byte, layer.BlockSize)
	err = chain.ReadAt(ctx, "disk", got, 0)
	took := time.Since(began)
	must(t, c.Close())
	must(t, err, hold.Release(ctx))
	if !bytes.Equal(got, d.first) || len(hold.Chain()) != depth {
		t.Fatalf("the block is wrong, or the chain of %d layers is", len(hold.Chain()))
	}
	return took
}

func asItIs(s layer.Source) layer.Source { return s }

// The store answers nothing until it has been asked for all 60 indexes, so a
// reader that waited for one before it asked for another would never finish.
func TestTheSDKAsksForAllIndexesAtOnce(t *testing.T) {
	var counting atomic.Bool
	var requests atomic.Int64
	all := make(chan struct{})
	d := newDeep(t, 1, 1<<20, func(r *http.Request) {
		if !counting.Load() {
			return
		}
		if requests.Add(1) == 60 {
			close(all)
		}
		select {
		case <-all:
		case <-r.Context().Done():
		}
	})
	counting.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	d.firstBlock(ctx, t, 60, asItIs)
	if requests.Load() != 61 {
		t.Errorf("the first block took %d requests, want 60 indexes and one chunk", requests.Load())
	}
}

// inTurn makes one request at a time, to show what walking the chain would cost.
type inTurn struct {
	layer.Source
	mu sync.Mutex
}

func (s *inTurn) ReadRange(ctx context.Context, i int, p []byte, offset int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Source.ReadRange(ctx, i, p, offset)
}

// BenchmarkFirstBlock makes the table in journal/runs/results/first-block.md.
func BenchmarkFirstBlock(b *testing.B) {
	var delay atomic.Int64
	d := newDeep(b, 3, 1<<30, func(*http.Request) { time.Sleep(time.Duration(delay.Load())) })
	for _, added := range []time.Duration{0, 20 * time.Millisecond} {
		delay.Store(int64(added))
		measure := func(name string, depth int, through func(layer.Source) layer.Source) {
			b.Run(fmt.Sprintf("added=%v/%s", added, name), func(b *testing.B) {
				var times []float64
				for b.Loop() {
					times = append(times, d.firstBlock(b.Context(), b, depth, through).Seconds()*1000)
				}
				slices.Sort(times)
				b.ReportMetric(0, "ns/op") // which would count the release
				b.ReportMetric(times[len(times)/2], "median-ms")
				b.ReportMetric(times[len(times)-1], "worst-ms")
			})
		}
		measure("depth=1", 1, asItIs)
		measure("depth=60", 60, asItIs)
		measure("depth=60,in-turn", 60, func(s layer.Source) layer.Source { return &inTurn{Source: s} })
	}
}

func TestAPushWithACacheReadsOnlyTheIndexesAgain(t *testing.T) {
	var requests atomic.Int64
	d := newDeep(t, 1, 1<<20, func(r *http.Request) {
		if r.Method == http.MethodGet {
			requests.Add(1)
		}
	})
	dir := t.TempDir()
	o := files.PushOptions{Parent: d.snapshots[55], Files: []files.File{{Name: "disk", Path: filepath.Join(t.TempDir(), "disk")}}}
	// The first push needs one request for each layer, which brings its sums too. Every push then checks each index.
	for i, want := range []int64{56 + 56, 57, 58} {
		must(t, os.WriteFile(o.Files[0].Path, bytes.Repeat([]byte{1, byte(i)}, 1<<19), 0o600))
		var err error
		o.Cache, err = cache.Open(dir, cache.Options{NoHedging: true}) // as a new process would
		must(t, err)
		requests.Store(0)
		snapshot, err := files.Push(t.Context(), d.host, o)
		must(t, err, o.Cache.Close())
		o.Parent = snapshot.Id
		if requests.Load() != want {
			t.Errorf("push %d read from the store %d times, want %d", i, requests.Load(), want)
		}
	}
}
