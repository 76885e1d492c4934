package agent_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

const (
	page = 4096
	mib  = 1 << 20
	// timeout bounds every wait for something that should happen.
	timeout = time.Minute
	// moment is how long a test watches for something that should not happen.
	moment = 500 * time.Millisecond
)

func TestMain(m *testing.M) { agenttest.Main(m) }

// A world is a cluster of one test's own. Its methods end the test on an error.
type world struct {
	*testing.T
	ctx     context.Context
	cluster *local.Cluster
	sdk     *client.Client
	// While refusing is set, the store fails each download and counts it in refused.
	refusing atomic.Bool
	refused  atomic.Int64
	// downloaded counts the bytes that the store has set out to send.
	downloaded atomic.Int64
	// stall, if set, is taken by the next upload of a layer, which waits until it is closed.
	stall atomic.Pointer[storetap.Stall]
	// While refusingUploads is set, the store takes no layer.
	refusingUploads atomic.Bool
	// While refusingHeads is set, no shard can ship its log.
	refusingHeads atomic.Bool
	// While refusingNodes is set, the store serves only presigned URLs.
	refusingNodes atomic.Bool
}

func newWorld(t *testing.T, nodes int) *world { return startWorld(t, nodes, open) }

// A security says what a cluster wants of a host.
type security int

const (
	open security = iota
	withCertificates
	withGrants
)

func startWorld(t *testing.T, nodes int, wants security, settings ...func(*config.Node)) *world {
	return startWorldWith(t, wants, local.Options{Nodes: nodes, Shards: 1, Configure: func(_ int, c *config.Node) {
		for _, set := range settings {
			set(c)
		}
	}})
}

// startWorldWith gives o.Front only the nodes.
func startWorldWith(t *testing.T, wants security, o local.Options) *world {
	agenttest.NeedFUSE(t)
	t.Parallel()
	localtest.AwaitRoom(t)
	ctx, cancel := context.WithTimeout(context.Background(), 4*timeout+*duration)
	t.Cleanup(cancel)
	w := &world{T: t, ctx: ctx}
	tap := &storetap.Tap{Download: func(out http.ResponseWriter, r *http.Request, store http.Handler) {
		if w.refusing.Load() {
			w.refused.Add(1)
			http.Error(out, "the test says no", http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(out, r)
		length, _ := strconv.ParseInt(out.Header().Get("Content-Length"), 10, 64)
		w.downloaded.Add(length)
	}}
	tap.Request = func(out http.ResponseWriter, r *http.Request, store http.Handler) {
		if stall := w.stall.Load(); stall != nil {
			stall.Await(w.ctx, r)
		}
		if w.refusingUploads.Load() && r.Method == http.MethodPut && storetap.Presigned(r) {
			http.Error(out, "the test says no", http.StatusServiceUnavailable)
			return
		}
		if w.refusingNodes.Load() && !storetap.Presigned(r) {
			http.Error(out, "the test says no", http.StatusServiceUnavailable)
			return
		}
		if w.refusingHeads.Load() && r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/owners/") {
			http.Error(out, "the test says no", http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(out, r)
	}
	t.Cleanup(tap.Close)
	given := o
	o.Secure = wants != open
	o.Front = func(name, listen string) (string, error) {
		switch {
		case strings.HasPrefix(name, "store"):
		case given.Front != nil:
			return given.Front(name, listen)
		case o.Secure:
			return "https://" + listen, nil
		}
		return tap.Front(name, listen)
	}
	o.Configure = func(i int, c *config.Node) {
		c.CacheMiB = 32
		c.Access.Grants = wants == withGrants
		c.Collector.MarkRest = 200 * time.Millisecond
		c.Hosts.SuspectAfter = 2 * time.Second
		c.Testing.RecordEvery = time.Second // a restored catalog waits for three of these
		if given.Configure != nil {
			given.Configure(i, c)
		}
	}
	w.cluster = localtest.Start(t, o)
	var err error
	w.sdk, err = client.New(client.Config{Nodes: w.cluster.File().URLs(), Credential: w.cluster.Admin()})
	w.check(err)
	t.Cleanup(func() { w.check(w.sdk.Close(ctx)) })
	return w
}

// stallNextUpload makes the store keep the next upload of a layer waiting until resume is called.
func (w *world) stallNextUpload() (hasBegun func() bool, resume func()) {
	stall := storetap.NewStall()
	w.stall.Store(stall)
	return stall.IsReached, func() { close(stall.Ended) }
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) wantError(what string, err, want error) {
	w.Helper()
	if !errors.Is(err, want) {
		w.Fatalf("%s: got error %v, want %v", what, err, want)
	}
}

func (w *world) eventually(what string, holds func() bool) {
	w.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.Fatalf("waited in vain until %s", what)
		}
	}
}

func (w *world) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(w.ctx, d)
	w.Cleanup(cancel)
	return ctx
}

func (w *world) snapshots() []*api.Snapshot {
	w.Helper()
	var all []*api.Snapshot
	for snapshot, err := range w.sdk.Snapshots(w.ctx, "") {
		w.check(err)
		all = append(all, snapshot)
	}
	return all
}

func (w *world) holds(holder string) int {
	w.Helper()
	count := 0
	for _, err := range w.sdk.Host(holder).Holds(w.ctx) {
		w.check(err)
		count++
	}
	return count
}

// files is the content of a volume or a snapshot, by name.
type files map[string][]byte

func noise(size int) []byte {
	data := make([]byte, size)
	var seed [32]byte
	for i := range seed {
		seed[i] = byte(rand.Uint32())
	}
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

// tidemark runs a command against the cluster, and returns its output.
func (w *world) tidemark(args ...string) (string, error) {
	return w.runProgram(localtest.BinaryFor(w, args), args)
}

func (w *world) runProgram(program string, args []string) (string, error) {
	cmd := exec.CommandContext(w.ctx, program, args...)
	cmd.Env = append(os.Environ(), "TIDEMARK_CLUSTER="+w.cluster.Path(), "TIDEMARK_STATE="+w.TempDir(), "TIDEMARK_CREDENTIAL="+w.cluster.Admin())
	output, err := cmd.CombinedOutput()
	return strings.TrimSpace(localtest.WithoutWaits(output)), err
}

func (w *world) run(args ...string) string {
	w.Helper()
	output, err := w.tidemark(args...)
	if err != nil {
		w.Fatalf("tidemark %v: %v\n%s", args, err, output)
	}
	return output
}

// push makes a snapshot with no agent's help, so that no agent has its bytes.
func (w *world) push(content files) string {
	w.Helper()
	return w.run(w.pushArgs(content)...)
}

// pushWith is push by another release, which can then read the snapshot.
func (w *world) pushWith(program string, content files) string {
	w.Helper()
	output, err := w.runProgram(program, w.pushArgs(content))
	if err != nil {
		w.Fatalf("%s push: %v\n%s", program, err, output)
	}
	return output
}

func (w *world) pushArgs(content files) []string {
	dir := w.TempDir()
	args := []string{"push"}
	for name, data := range content {
		w.check(os.WriteFile(dir+"/"+name, data, 0o600))
		args = append(args, name+"="+dir+"/"+name)
	}
	return args
}

// wantSnapshot restores a snapshot with no agent's help, and compares it.
func (w *world) wantSnapshot(snapshot string, want files) {
	w.Helper()
	dir := w.TempDir()
	defer os.RemoveAll(dir)
	w.run("restore", snapshot, dir)
	entries, err := os.ReadDir(dir)
	w.check(err)
	if len(entries) != len(want) {
		w.Fatalf("snapshot %s has the files %v, and should have %d", snapshot, entries, len(want))
	}
	for name, data := range want {
		w.wantFile(dir+"/"+name, data)
	}
}

func (w *world) wantFile(path string, want []byte) {
	w.Helper()
	got, err := os.ReadFile(path)
	w.check(err)
	w.wantBytes(path, got, want)
	// The kernel's cache must not hide what the agent would answer.
	w.dropCachedPages(path)
	got, err = os.ReadFile(path)
	w.check(err)
	w.wantBytes(path, got, want)
}

func (w *world) dropCachedPages(path string) {
	w.Helper()
	file, err := os.Open(path)
	w.check(err)
	w.check(errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
}

func (w *world) wantBytes(what string, got, want []byte) {
	w.Helper()
	if bytes.Equal(got, want) {
		return
	}
	at := 0
	for at < min(len(got), len(want)) && got[at] == want[at] {
		at++
	}
	w.Fatalf("wrong bytes in %s from offset %d; it has %d, and should have %d", what, at, len(got), len(want))
}

// writeAt changes a file, and the bytes that it should equal.
func (w *world) writeAt(path string, model, data []byte, offset int) {
	w.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	w.check(err)
	_, err = file.WriteAt(data, int64(offset))
	w.check(errors.Join(err, file.Close()))
	copy(model[offset:], data)
}

// A host is an agent in a world.
type host struct {
	*agenttest.Agent
	w *world
}

func (w *world) startHost(flags ...string) host {
	w.Helper()
	return host{agenttest.Start(w.T, w.cluster, flags...), w}
}

func (w *world) newHost(flags ...string) host {
	w.Helper()
	return host{agenttest.New(w.T, w.cluster, flags...), w}
}

func (h host) start() {
	h.w.Helper()
	h.Launch()
	h.AwaitReady()
}

func (h host) open(name, snapshot string) *api.Volume {
	h.w.Helper()
	resp, err := h.OpenVolume(h.w.ctx, &api.OpenVolumeRequest{Name: name, Snapshot: snapshot})
	h.w.check(err)
	return resp.Volume
}

func (h host) create(name string, sizes map[string]int64) {
	h.w.Helper()
	_, err := h.CreateVolume(h.w.ctx, &api.CreateVolumeRequest{Name: name, Files: sizes})
	h.w.check(err)
}

func (h host) checkpoint(name string) string {
	h.w.Helper()
	resp, err := h.CheckpointVolume(h.w.ctx, &api.CheckpointVolumeRequest{Name: name})
	h.w.check(err)
	return resp.Snapshot.Id
}

// close drops a volume, whatever it has.
func (h host) close(name string) {
	h.w.Helper()
	_, err := h.CloseVolume(h.w.ctx, &api.CloseVolumeRequest{Name: name, Discard: true})
	h.w.check(err)
}

func (h host) awaitProblem(kind string) {
	h.w.Helper()
	h.Await("the problem "+kind, func(s *api.GetAgentStatusResponse) bool {
		return slices.ContainsFunc(s.Problems, func(p *api.Problem) bool { return p.Kind == kind })
	})
}

// A mapping is a memory file that is mapped as a VMM maps it.
type mapping struct {
	w     *world
	file  *os.File
	pages []byte
}

func newMapping(w *world, path string) (*mapping, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	pages, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
	return &mapping{w: w, file: file, pages: pages}, err
}

// mapMemory returns a mapping that ends with the test.
func (w *world) mapMemory(path string) *mapping {
	w.Helper()
	m, err := newMapping(w, path)
	w.check(err)
	w.Cleanup(m.unmap)
	return m
}

func (m *mapping) unmap() {
	_ = unix.Munmap(m.pages) // it may be gone already
	m.pages = nil
	m.file.Close()
}

// read has the kernel touch the pages. A fault that waits then does not stop Go's
// garbage collector, and one that fails gives EFAULT and not SIGBUS.
func (m *mapping) read(offset, length int) ([]byte, error) {
	fd, err := unix.MemfdCreate("copy", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	copied := os.NewFile(uintptr(fd), "copy")
	defer copied.Close()
	_, err = copied.Write(m.pages[offset : offset+length])
	if err != nil {
		return nil, err
	}
	data := make([]byte, length)
	_, err = copied.ReadAt(data, 0)
	return data, err
}

func (m *mapping) want(what string, want []byte) {
	m.w.Helper()
	got, err := m.read(0, len(m.pages))
	m.w.check(err)
	m.w.wantBytes(what, got, want)
}

// evict drops the pages that no other mapping has, as a host that is short of memory
// would. It also drops this mapping's own writes.
func (m *mapping) evict() error {
	return errors.Join(unix.Madvise(m.pages, unix.MADV_DONTNEED), unix.Fadvise(int(m.file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// A pending is a read that goes on while the test does something else.
type pending struct {
	w    *world
	what string
	done chan struct{}
	data []byte
	err  error
}

func (w *world) begin(what string, read func() ([]byte, error)) *pending {
	p := &pending{w: w, what: what, done: make(chan struct{})}
	go func() {
		defer close(p.done)
		p.data, p.err = read()
	}()
	return p
}

func (p *pending) wantWaiting() {
	p.w.Helper()
	select {
	case <-p.done:
		p.w.Fatalf("%s did not wait: %d bytes, error %v", p.what, len(p.data), p.err)
	case <-time.After(moment):
	}
}

func (p *pending) await() error {
	p.w.Helper()
	select {
	case <-p.done:
	case <-time.After(timeout):
		p.w.Fatalf("%s never ended", p.what)
	}
	return p.err
}

func (p *pending) want(want []byte) {
	p.w.Helper()
	err := p.await()
	if err != nil {
		p.w.Fatalf("%s failed: %v", p.what, err)
	}
	p.w.wantBytes(p.what, p.data, want)
}

// beginReads starts to read all of a volume's memory, through a mapping, and its disk.
func (h host) beginReads(name string) (memory, disk *pending) {
	h.w.Helper()
	m := h.w.mapMemory(h.Path(name, "memory"))
	memory = h.w.begin("a read of memory", func() ([]byte, error) { return m.read(0, len(m.pages)) })
	disk = h.w.begin("a read of the disk", func() ([]byte, error) { return readBothWays(h.Path(name, "disk")) })
	// If the test fails, the reads must end before the mapping does.
	h.w.Cleanup(func() {
		h.KillAll()
		<-memory.done
	})
	return memory, disk
}

// readBothWays reads a file through the page cache and past it, at the same time. The kernel
// tries a failed read of the first kind again, so only the second shows every failure.
func readBothWays(path string) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var cached []byte
	var cachedErr error
	var reader sync.WaitGroup
	reader.Go(func() { cached, cachedErr = os.ReadFile(path) })
	direct, err := io.ReadAll(file)
	reader.Wait()
	if err == nil && cachedErr == nil && !bytes.Equal(cached, direct) {
		return nil, errors.New("the page cache has other bytes than a direct read gives")
	}
	return direct, errors.Join(err, cachedErr)
}

func needProgram(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		t.Fatalf("%v; `make system-packages` installs it", err)
	}
	return path
}

// mincore sets the low bit of each element of resident whose page is in memory.
func mincore(pages, resident []byte) error {
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&pages[0])), uintptr(len(pages)), uintptr(unsafe.Pointer(&resident[0])))
	if errno != 0 {
		return errno
	}
	return nil
}

func (p *pending) isDone() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}
