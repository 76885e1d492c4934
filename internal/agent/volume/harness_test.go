package volume_test

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/witness"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/transport/mux"
	"github.com/tidemark/tidemark/volume/cache"
)

// timeout bounds every wait, so that a test which hangs says where.
const timeout = 90 * time.Second

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually waits until check has nothing to complain of.
func eventually(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// A repository is a real cluster, and a client of it that no fault touches.
type repository struct {
	*local.Cluster
	shards int
	sdk    *client.Client
	hosts  atomic.Int64
	// hostTLS, if set, has the credential of the host "web", under which all hosts register.
	hostTLS *tls.Config
}

func startRepository(t testing.TB, nodes, shards int) *repository {
	return startRepositoryWith(t, local.Options{Nodes: nodes, Shards: shards})
}

func startRepositoryWith(t testing.TB, o local.Options) *repository {
	r := &repository{Cluster: localtest.Start(t, o), shards: o.Shards}
	var err error
	r.sdk, err = client.New(client.Config{Nodes: r.File().URLs(), Credential: r.Admin()})
	must(t, err)
	t.Cleanup(func() { _ = r.sdk.Close(t.Context()) })
	return r
}

// awaitEmpty waits until the catalog has no hold and no snapshot, and all layers are deleted.
func (r *repository) awaitEmpty(t testing.TB) {
	t.Helper()
	eventually(t, func() error {
		for shard := range r.shards {
			left, err := r.sdk.Raw().GetCollector(t.Context(), &api.GetCollectorRequest{Shard: uint32(shard)})
			must(t, err)
			if left.Holds+left.Snapshots+left.Layers > 0 {
				return fmt.Errorf("shard %d is left with %d holds, %d snapshots and %d layers", shard, left.Holds, left.Snapshots, left.Layers)
			}
		}
		return nil
	})
}

var errDead = errors.New("the process is dead")

// A host is a machine with a Manager, whose process can die at any step.
type host struct {
	*volume.Manager
	t          testing.TB
	repository *repository
	dir        string
	holder     string
	options    volume.Options // start fills in what is required
	indexBytes int64          // of the cache, or 0 for the default
	life       *life

	// steps counts changes to the disk, and each side of every request.
	steps atomic.Int64
	// diskSteps counts only the changes to the disk.
	diskSteps atomic.Int64
	// dieAt is the step that the process does not live to take, or 0.
	dieAt atomic.Int64
	// fullAt is the change to the disk from which on it is full, or 0.
	fullAt atomic.Int64
	// refuse, if set, says whether the disk has no room for a step.
	refuse atomic.Pointer[func(step string) bool]
	// onStep, if set, is told of each step first.
	onStep atomic.Pointer[func(step string)]
	// storeFaults is the percentage of requests to the store that go wrong.
	storeFaults atomic.Int64
	// delay, if set, says how long a call to a node takes. See newSlowableHost.
	delay atomic.Pointer[func(call string) time.Duration]
	// intercept, if set, sees each request to the store first, and may fail it.
	intercept atomic.Pointer[func(*http.Request) error]

	gets, puts, uploaded atomic.Int64
	// objects has the paths that puts and uploaded have counted, since a late upload is sent twice.
	objects sync.Map
}

// A life is one process. Once it is dead it reaches neither the disk nor the network,
// so whatever its goroutines still do on their way out leaves no trace.
type life struct {
	ctx     context.Context
	end     context.CancelFunc
	dying   sync.Once
	isDead  atomic.Bool // set before the rest of the death, which a process must not outlive to record
	manager atomic.Pointer[volume.Manager]
	sdk     *client.Client
	cache   *cache.Cache
}

func newHost(t testing.TB, r *repository) *host {
	return newHostIn(t, r, t.TempDir())
}

func newHostIn(t testing.TB, r *repository, dir string) *host {
	h := &host{t: t, repository: r, dir: dir}
	h.options.BootID = "first"
	h.register()
	h.start()
	t.Cleanup(func() {
		h.kill()
		// A release that the kill has interrupted is tried once more, and notes that in the directory that is about to go.
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		_ = h.life.sdk.Close(ctx)
	})
	return h
}

// forgetWitness makes the next process take the disk's word, as one in a new container does.
func (h *host) forgetWitness() {
	must(h.t, witness.Forget(witness.DefaultBase(), filepath.Join(h.dir, "state")))
}

func (h *host) register() {
	name := fmt.Sprint("host-", h.repository.hosts.Add(1))
	if h.repository.hostTLS != nil {
		name = "web/" + name
	}
	registered, err := h.repository.sdk.Register(h.t.Context(), name, h.options.BootID)
	must(h.t, err)
	h.holder = registered.ID()
}

func (h *host) start() {
	l := &life{}
	l.ctx, l.end = context.WithCancel(h.t.Context())
	h.life = l
	var err error
	l.sdk, err = client.New(client.Config{
		Nodes:     h.repository.File().URLs(),
		NodeHTTP:  &http.Client{Transport: nodeTransport{h, &http.Transport{DialContext: wire{h, l}.dial, TLSClientConfig: h.repository.hostTLS}}},
		StoreHTTP: &http.Client{Transport: &storeTransport{wire: wire{h, l}}},
	})
	must(h.t, err)
	l.cache, err = cache.Open(filepath.Join(h.dir, "cache"), cache.Options{IndexBytes: h.indexBytes})
	must(h.t, err)
	o := h.options
	o.Dir = filepath.Join(h.dir, "state")
	h.t.Cleanup(func() { _ = witness.Forget(witness.DefaultBase(), o.Dir) }) // the process may still be writing notes
	o.Host = l.sdk.Host(h.holder)
	o.Cache = l.cache
	h.Manager, err = volume.NewManager(l.ctx, volume.WithFault(o, wire{h, l}.changeDisk))
	must(h.t, err)
	l.manager.Store(h.Manager)
}

func (l *life) die() {
	l.dying.Do(func() {
		l.isDead.Store(true)
		if m := l.manager.Load(); m != nil {
			m.CloseJournal()
		}
		l.end()
	})
}

func (l *life) hasEnded() bool { return l.isDead.Load() || l.ctx.Err() != nil }

func (h *host) dead() bool { return h.life.hasEnded() }

// kill ends the process, and waits for what is left of it.
func (h *host) kill() {
	h.dieAt.Store(0)
	h.life.die()
	_ = h.life.sdk.Close(h.life.ctx)
	_ = h.Close()
	_ = h.life.cache.Close()
}

func (h *host) restart() {
	h.kill()
	h.start()
}

// restartCold also empties the cache, so that all reads need the store.
func (h *host) restartCold() {
	h.kill()
	must(h.t, os.RemoveAll(filepath.Join(h.dir, "cache")))
	h.start()
}

// ctx ends with the process.
func (h *host) ctx() context.Context {
	ctx, cancel := context.WithTimeout(h.life.ctx, timeout)
	context.AfterFunc(h.life.ctx, cancel)
	return ctx
}

// held returns the layers on which the catalog says that the host has holds.
func (h *host) held() map[string]int {
	layers := map[string]int{}
	for hold, err := range h.repository.sdk.Host(h.holder).Holds(h.t.Context()) {
		must(h.t, err)
		layers[hold.Layer]++
	}
	return layers
}

// awaitClean waits until a host with no volumes has no holds and no files of theirs.
func (h *host) awaitClean() {
	h.t.Helper()
	h.OutliveClosedReceipts()
	h.OutliveSharedMerges()
	eventually(h.t, func() error {
		if held := h.held(); len(held) > 0 {
			return fmt.Errorf("holds are left on %v", held)
		}
		return nil
	})
	state := filepath.Join(h.dir, "state")
	must(h.t, filepath.WalkDir(state, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && path != state && filepath.Dir(path) != state {
			return fmt.Errorf("%s is left", path)
		}
		return err
	}))
}

// A wire is how one life of a host reaches the world.
type wire struct {
	host *host
	life *life
}

func (w wire) step(name string) error {
	if w.life.hasEnded() {
		return errDead
	}
	if tell := w.host.onStep.Load(); tell != nil {
		(*tell)(name)
	}
	number := w.host.steps.Add(1)
	if number == w.host.dieAt.Load() {
		w.life.die()
	}
	if w.life.hasEnded() {
		return errDead
	}
	return nil
}

func (w wire) changeDisk(step string) error {
	err := w.step(step)
	number := w.host.diskSteps.Add(1)
	if refuse := w.host.refuse.Load(); err == nil && refuse != nil && (*refuse)(step) {
		return syscall.ENOSPC
	}
	fullAt := w.host.fullAt.Load()
	if err == nil && fullAt != 0 && number >= fullAt && !strings.HasPrefix(step, "remove") {
		return syscall.ENOSPC
	}
	return err
}

func (w wire) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return nodeConn{conn, w}, nil
}

type nodeConn struct {
	net.Conn
	wire
}

func (c nodeConn) Write(p []byte) (int, error) {
	if err := c.step("send to a node"); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c nodeConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err := c.step("hear from a node"); err != nil {
		return 0, err
	}
	return n, err
}

type nodeTransport struct {
	host *host
	*http.Transport
}

func (n nodeTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if delay := n.host.delay.Load(); delay != nil {
		if r.URL.Path == mux.Path { // Calls on a mux connection would not come by here.
			return &http.Response{StatusCode: http.StatusNotFound, Request: r, Body: http.NoBody}, nil
		}
		clock.Sleep(r.Context(), (*delay)(filepath.Base(r.URL.Path)))
	}
	return n.Transport.RoundTrip(r)
}

type storeTransport struct {
	wire
	http.Transport
}

func (s *storeTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	h := s.host
	if err := s.step("send to the store"); err != nil {
		return nil, err
	}
	if intercept := h.intercept.Load(); intercept != nil {
		if err := (*intercept)(r); err != nil {
			return nil, err
		}
	}
	if r.Method != http.MethodPut {
		h.gets.Add(1)
	} else if _, isRepeat := h.objects.LoadOrStore(r.URL.Path, true); !isRepeat {
		h.puts.Add(1)
		h.uploaded.Add(r.ContentLength)
	}
	fault := -1
	if rand.Int64N(100) < h.storeFaults.Load() {
		fault = rand.IntN(3)
	}
	if fault == 0 {
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Request: r, Body: http.NoBody}, nil
	}
	resp, err := s.Transport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	err = s.step("hear from the store")
	if err != nil || fault == 1 {
		resp.Body.Close()
		return nil, errors.New("the reply was lost")
	}
	if fault == 2 {
		resp.Body = struct {
			io.Reader
			io.Closer
		}{io.LimitReader(resp.Body, resp.ContentLength/2), resp.Body}
	}
	return resp, nil
}

func noise(n int) []byte {
	data := make([]byte, n)
	_, _ = cryptorand.Read(data) // it never fails
	return data
}

func create(t testing.TB, h *host, name string, sizes map[string]int64) *volume.Volume {
	t.Helper()
	v, err := h.Create(h.ctx(), name, sizes, volume.OpenOptions{Memory: "memory"})
	must(t, err)
	return v
}

func publish(t testing.TB, h *host, v *volume.Volume) *api.Snapshot {
	t.Helper()
	checkpoint, err := v.Freeze()
	must(t, err)
	snapshot, err := checkpoint.Publish(h.ctx(), volume.PublishOptions{})
	must(t, err)
	return snapshot
}
