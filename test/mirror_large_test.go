//go:build large

package test

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"log/slog"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/mirror"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/latency"
	"github.com/tidemark/tidemark/lab/storetap"
)

// These measure a mirror, and assert no speed. `make mirror` runs them.

var (
	mirrorRate   = flag.Int("mirror-rate", 350, "checkpoints a second")
	mirrorPhase  = flag.Duration("mirror-phase", 30*time.Second, "how long each phase of the load lasts")
	mirrorLayers = flag.Int("mirror-layers", 2_000_000, "how many layers a promoted catalog has")
	mirrorShards = flag.Int("mirror-shards", 60, "how many shards the first site has")
	mirrorRounds = flag.Int("mirror-rounds", 300, "for how many rounds a mirror runs before its promotion; a day has 17,280")
	mirrorAgeing = flag.Duration("mirror-ageing", 20*time.Minute, "the most time that those rounds may take")
)

// A farLink delays each request by a round trip, and shares a bandwidth among those to the mirror.
type farLink struct {
	bytesPerSecond float64 // 0 for no limit
	sent           atomic.Int64

	mu   sync.Mutex
	free time.Time
}

const farRoundTrip = 80 * time.Millisecond

func (l *farLink) tap(t *testing.T) *storetap.Tap {
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		time.Sleep(farRoundTrip)
		req.Body = farBody{req.Body, l}
		store.ServeHTTP(reply, req)
	}}
	t.Cleanup(tap.Close)
	return tap
}

type farBody struct {
	io.ReadCloser
	link *farLink
}

func (b farBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	l := b.link
	l.sent.Add(int64(n))
	if l.bytesPerSecond == 0 {
		return n, err
	}
	l.mu.Lock()
	if now := time.Now(); l.free.Before(now) {
		l.free = now
	}
	l.free = l.free.Add(time.Duration(float64(n) / l.bytesPerSecond * float64(time.Second)))
	due := l.free
	l.mu.Unlock()
	time.Sleep(time.Until(due))
	return n, err
}

// withFarMirror puts both sites' stores a round trip away from the mirror's process, which is worse than either site would be.
func withFarMirror(w *world, link *farLink, nodes int) *mirrored {
	w.ctx = w.Context()
	m := withMirror(w, local.Options{Nodes: nodes}, 0)
	m.settings.Every = config.DefaultMirror().Every
	m.settings.From[0].URL = startTap(w, new(farLink).tap(w.T), m.settings.From[0].URL)
	m.settings.To[0].URL = startTap(w, link.tap(w.T), m.settings.To[0].URL)
	w.check(m.settings.Save(m.file))
	return m
}

func randomLayer(size int) client.Source {
	data := make([]byte, size)
	rand.Read(data)
	return client.Bytes("disk", data)
}

// A steadyLoad has sandboxes that each keep their last checkpoint. Some are far busier than the rest.
type steadyLoad struct {
	*world
	chains [2000]struct {
		sync.Mutex
		writer client.SandboxWriter
		head   string
	}
	stored atomic.Int64
}

func (l *steadyLoad) checkpoint() error {
	n := int(float64(len(l.chains)) * mathrand.Float64() * mathrand.Float64())
	for !l.chains[n].TryLock() {
		n = (n + 1) % len(l.chains)
	}
	chain := &l.chains[n]
	defer chain.Unlock()
	if chain.writer.Sequence%10 == 9 { // This stands for a merge.
		chain.head = ""
	}
	size := 4096 << mathrand.N(7)
	snapshot, err := saveCheckpoint(l.ctx, l.host, &chain.writer, chain.head, randomLayer(size))
	if err == nil {
		chain.head = snapshot.Head
		l.stored.Add(int64(size))
	}
	return err
}

func (l *steadyLoad) open() {
	const teams = 20
	template := l.publish("", 1)
	var opening errgroup.Group
	opening.SetLimit(64)
	for n := range l.chains {
		opening.Go(func() (err error) {
			namespace := fmt.Sprint("team-", n%teams)
			if n < teams {
				err = l.sdk.SetRetention(l.ctx, namespace, &api.RetentionRule{KeepLast: 1})
			}
			if err == nil {
				l.chains[n].head = template.Head
				l.chains[n].writer, err = l.openNewSandbox(fmt.Sprint(namespace, "/box-", n), template)
			}
			return err
		})
	}
	l.check(opening.Wait())
}

func (l *steadyLoad) phase() *latency.Recorder {
	var times latency.Recorder
	latency.OpenLoop(*mirrorRate*int(mirrorPhase.Seconds()), *mirrorPhase, func(_ int, due time.Time) { times.Record(due, l.checkpoint()) })
	l.check(times.Err)
	return &times
}

func TestMeasureAMirrorUnderLoad(t *testing.T) {
	w := startFirstSite(t, local.Options{Nodes: 3, Shards: *mirrorShards, Front: farStore(t, 20*time.Millisecond).Front})
	link := &farLink{}
	m, load := withFarMirror(w, link, 1), &steadyLoad{world: w}
	load.open()
	showAlone := func() {
		times := load.phase().Times
		t.Logf("with no mirror: a checkpoint takes %.1f ms, and %.1f ms at p99", times.Millis(0.5), times.Millis(0.99))
	}
	showAlone()
	process := m.startMirror()
	m.awaitWhole()
	sent, stored := link.sent.Load(), load.stored.Load()
	var lags latency.Histogram
	var sampler sync.WaitGroup
	sampling, stop := context.WithCancel(w.ctx)
	sampler.Go(func() {
		for ; sampling.Err() == nil; time.Sleep(100 * time.Millisecond) {
			lags.Record(time.Since(time.UnixMilli(m.mirrorStatus().WholeUnixMs)))
		}
	})
	times := load.phase().Times
	stop()
	sampler.Wait()
	m.awaitWhole()
	t.Logf("with a mirror:  a checkpoint takes %.1f ms, and %.1f ms at p99", times.Millis(0.5), times.Millis(0.99))
	t.Logf("its lag is %.1f s, and %.1f s at p99; it sends %.3f times the bytes of the new layers",
		lags.Millis(0.5)/1000, lags.Millis(0.99)/1000, float64(link.sent.Load()-sent)/float64(load.stored.Load()-stored))
	m.onSecondSite(0, "drill")
	process.end(syscall.SIGTERM)
	w.cli(0, "mirror", "forget", m.settings.To[0].Place())
	showAlone()
}

// The copy runs from the process's start until the mirror has its first whole time.
func TestMeasureAMirrorsFirstCopy(t *testing.T) {
	w := startFirstSite(t, local.Options{Nodes: 1, Shards: 4})
	m := withFarMirror(w, &farLink{bytesPerSecond: 50e6}, 1)
	var saving errgroup.Group
	saving.SetLimit(8)
	for n := range 1200 {
		saving.Go(func() error {
			size := 4096 << (n % 11)
			if n%300 == 0 {
				size = 100 << 20
			}
			draft, err := w.host.AddLayers(w.ctx, "", randomLayer(size))
			if err == nil {
				_, err = draft.Publish(w.ctx, "team", nil)
			}
			return err
		})
	}
	w.check(saving.Wait())
	plain, bytes := m.copyPlainly()
	began := time.Now()
	m.startMirror()
	eventually(w, "the mirror is whole", func() bool { return m.mirrorStatus().WholeUnixMs != 0 })
	took := time.Since(began)
	t.Logf("%d MB: a plain copy takes %.1f s, and the mirror %.1f s, which is %.0f%% of its speed", bytes/1e6, plain.Seconds(), took.Seconds(), 100*plain.Seconds()/took.Seconds())
}

// copyPlainly lists the layers' objects, and streams as many at once as the mirror does.
func (m *mirrored) copyPlainly() (_ time.Duration, bytes int64) {
	elsewhere := m.settings.To[0]
	elsewhere.Prefix = "plain"
	buckets, err := s3.OpenAll([]config.Store{m.settings.From[0], elsewhere, m.cluster.Buckets()[0]})
	m.check(err)
	objects, err := s3.ObjectsUnder(m.ctx, buckets[2], s3.LayersPrefix)
	m.check(err)
	sums := make([][sha256.Size]byte, len(objects)) // A plain copy would need none, so they cost it no time.
	for i, o := range objects {
		head, err := buckets[2].Head(m.ctx, s3.LayersPrefix+o.Key)
		m.check(err)
		sums[i], bytes = head.SHA256, bytes+o.Size
	}
	began := time.Now()
	_, err = s3.ObjectsUnder(m.ctx, buckets[0], s3.LayersPrefix)
	m.check(err)
	var copying errgroup.Group
	copying.SetLimit(m.settings.Parallel)
	for i, o := range objects {
		copying.Go(func() error {
			body, err := buckets[0].Open(m.ctx, s3.LayersPrefix+o.Key)
			if err != nil {
				return err
			}
			defer body.Close()
			return s3.Upload(m.ctx, buckets[1], s3.LayersPrefix+o.Key, o.Size, sums[i], body)
		})
	}
	m.check(copying.Wait())
	return time.Since(began), bytes
}

// A thinLoad gives each shard one write in each round. That makes the longest chains, since no shard takes a new base.
type thinLoad struct {
	mirror.Cluster
	fill   func(shard, layers int) error
	rounds atomic.Int64
}

func (l *thinLoad) NoteMirror(ctx context.Context, req *api.NoteMirrorRequest) (*api.NoteMirrorResponse, error) {
	if req.Status != nil {
		l.rounds.Add(1)
	} else if err := l.fill(int(req.Shard), 1); err != nil {
		return nil, err
	}
	return l.Cluster.NoteMirror(ctx, req)
}

// The layers are rows with no objects, which a promotion does not look for. Every second one has a snapshot.
func TestMeasureAMirrorsPromotion(t *testing.T) {
	const batch = 1000
	shards := *mirrorShards
	w := startFirstSite(t, local.Options{Nodes: 1, Shards: shards, Configure: func(_ int, c *config.Node) { c.Testing.Filler = true }})
	w.ctx = t.Context()
	var delay, requests atomic.Int64
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		time.Sleep(time.Duration(delay.Load()))
		requests.Add(1)
		store.ServeHTTP(reply, req)
	}}
	t.Cleanup(tap.Close)
	m := withMirror(w, local.Options{Nodes: 3, Front: tap.Front}, 0)
	m.settings.Every = time.Millisecond
	began := time.Now()
	var filling errgroup.Group
	filling.SetLimit(4 * shards)
	fill := func(shard, layers int) error {
		req := &api.LoadFillerRequest{Token: token(), Shard: uint32(shard)}
		for i := range layers {
			sum := make([]byte, sha256.Size)
			rand.Read(sum)
			req.Layers = append(req.Layers, &api.Filler{Back: uint32(min(i%10, 1)), Size: 1 << 20, Sha256: sum, Publish: i%2 == 1})
		}
		return failure(w.sdk.Raw().LoadFiller(w.ctx, req))
	}
	for n := range *mirrorLayers / batch {
		filling.Go(func() error { return fill(n%shards, batch) })
	}
	w.check(filling.Wait())
	kept := w.publish("", 1)
	w.cli(0, "sandbox", "create", w.namespace()+"/box", kept.Id)
	filled := time.Now()
	cluster := &thinLoad{Cluster: w.sdk.Raw(), fill: fill}
	mirroring, stop := context.WithCancel(w.ctx)
	var process errgroup.Group
	process.Go(func() error {
		return (&mirror.Process{Config: m.settings, Cluster: cluster, Log: slog.New(slog.DiscardHandler)}).Run(mirroring)
	})
	for m.mirrorStatus().WholeUnixMs == 0 {
		time.Sleep(100 * time.Millisecond)
	}
	t.Logf("filling took %.0f s, and the mirror's first copy of the rows %.0f s", filled.Sub(began).Seconds(), time.Since(filled).Seconds())
	for cluster.rounds.Load() < int64(*mirrorRounds) && time.Since(filled) < *mirrorAgeing {
		time.Sleep(100 * time.Millisecond)
	}
	stop()
	w.check(process.Wait())
	m.destroyFirstSite()

	delay.Store(int64(20 * time.Millisecond))
	requests.Store(0)
	began = time.Now()
	second, _ := m.promote()
	hold, err := second.host.OpenSandbox(second.ctx, w.namespace()+"/box", 0)
	w.check(err)
	w.check(cmp.Or(readAll(second.ctx, hold), hold.Release(second.ctx)))
	steps := slices.DeleteFunc(m.promotion, func(line string) bool { return strings.Contains(line, "shard ") })
	t.Logf("%s\n%d layers and %d rounds: a sandbox is open and read %.1f s after the command, and %d requests",
		strings.Join(steps, "\n"), *mirrorLayers, cluster.rounds.Load(), time.Since(began).Seconds(), requests.Load())
}

// The mirror and its store get a quarter of the cores, and its store is in memory. So only its requests can slow the first site.
func TestMeasureAMirrorsCostToTheFirstSite(t *testing.T) {
	cores := runtime.NumCPU()
	first, second := fmt.Sprint("0-", cores*3/4-1), fmt.Sprint(cores*3/4, "-", cores-1)
	pin := func(pid int, cores string) {
		if said, err := exec.Command("taskset", "-a", "-p", "-c", cores, fmt.Sprint(pid)).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
	}
	pin(os.Getpid(), first)
	defer pin(os.Getpid(), fmt.Sprint("0-", cores-1))
	w := startFirstSite(t, local.Options{Nodes: 3, Shards: *mirrorShards, Front: farStore(t, 20*time.Millisecond).Front})
	w.ctx = t.Context()
	inMemory, err := os.MkdirTemp("/dev/shm", "mirror")
	w.check(err)
	t.Cleanup(func() { w.check(os.RemoveAll(inMemory)) })
	m, load := withMirror(w, local.Options{Nodes: 1, Dir: inMemory}, 0), &steadyLoad{world: w}
	m.settings.Every = config.DefaultMirror().Every
	w.check(m.settings.Save(m.file))
	pin(m.second.Stores()[0].PID(), second)
	load.open()
	var alone, beside latency.Histogram
	measure := func(name string, all *latency.Histogram) {
		times := load.phase().Times
		all.Merge(times)
		t.Logf("%s: a checkpoint takes %.1f ms, and %.1f ms at p99", name, times.Millis(0.5), times.Millis(0.99))
	}
	measure("to warm up", new(latency.Histogram))
	for range 2 {
		measure("with no mirror", &alone)
		process := m.startMirror()
		pin(process.Process.Pid, second)
		m.awaitWhole()
		measure("with a mirror", &beside)
		process.end(syscall.SIGTERM)
		w.cli(0, "mirror", "forget", m.settings.To[0].Place())
	}
	measure("with no mirror", &alone)
	t.Logf("the p99 is %.1f ms alone and %.1f ms beside a mirror, which is %.3f times as long", alone.Millis(0.99), beside.Millis(0.99), beside.Millis(0.99)/alone.Millis(0.99))
}
