package test

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// An attached is a running `tidemark attach` of a disk three layers deep, with
// QEMU's tools as its client.
type attached struct {
	*world
	snapshot string
	chain    []*api.Layer
	disk     string // a file with the right bytes

	launcher []string // the command through which it is run, if any
	cmd      *exec.Cmd
	stderr   strings.Builder
	uri      string
}

func pushDisk(w *world) *attached {
	a := &attached{world: w, disk: filepath.Join(w.TempDir(), "disk")}
	data := make([]byte, 6<<20)
	for i, changed := range [][]byte{data[:5<<20], data[1000:300_000], data[2<<20 : 3<<20]} {
		rand.Read(changed)
		clear(data[4<<20:][:i*100_000])
		w.check(os.WriteFile(a.disk, data, 0o600))
		parent := a.snapshot
		args := []string{"push", "disk=" + a.disk}
		if parent != "" {
			args = append(args, "--parent", parent)
		}
		a.snapshot = w.cli(0, args...)
		if parent != "" {
			w.check(w.sdk.DeleteSnapshot(w.ctx, parent))
		}
	}
	var err error
	_, a.chain, err = w.sdk.Snapshot(w.ctx, a.snapshot)
	w.check(err)
	return a
}

// start keeps no cache, so that every read goes to the store.
func (a *attached) start(flags ...string) *attached {
	// Unlike a.command, it may live as long as the test.
	args := slices.Concat(a.launcher, []string{localtest.Binary(a), "attach", a.snapshot, "--cache-mib=0"}, flags)
	a.cmd = exec.CommandContext(a.ctx, args[0], args[1:]...)
	a.cmd.Env = a.command("").Env
	a.cmd.Stderr = &a.stderr
	a.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := a.cmd.StdoutPipe()
	a.check(errors.Join(err, a.cmd.Start()))
	a.uri, err = bufio.NewReader(out).ReadString('\n')
	if err != nil {
		a.ends(0)
	}
	a.uri = strings.TrimSpace(a.uri)
	return a
}

func (a *attached) ends(code int) {
	a.Helper()
	if err := a.cmd.Wait(); a.cmd.ProcessState.ExitCode() != code {
		a.Fatalf("attach ended with %v, want code %d:\n%s", err, code, &a.stderr)
	}
}

func (a *attached) interrupt() {
	a.Helper()
	a.check(a.cmd.Process.Signal(os.Interrupt))
	a.ends(0)
	a.wantNoHolds()
}

func (a *attached) wantNoHolds() {
	a.Helper()
	if holds := a.holds(a.host); len(holds) > 0 {
		a.Fatalf("attach left the holds %v", holds)
	}
}

// The exit codes of qemu-img compare. Wrong bytes would be 1.
const identical, readFailed = 0, 4

func (a *attached) compare() *exec.Cmd {
	return a.command("qemu-img", "compare", "-f", "raw", "-F", "raw", a.disk, a.uri)
}

// An expiry refuses the URLs that were signed before some moment, as S3 does after an hour.
type expiry struct{ before, refused atomic.Int64 }

func (e *expiry) download(w http.ResponseWriter, r *http.Request, store http.Handler) {
	if signed, _ := time.Parse("20060102T150405Z", r.URL.Query().Get("X-Amz-Date")); signed.Unix() < e.before.Load() {
		e.refused.Add(1)
		http.Error(w, "<Error><Code>AccessDenied</Code><Message>Request has expired</Message></Error>", http.StatusForbidden)
		return
	}
	store.ServeHTTP(w, r)
}

// now waits for a new second, because URLs are dated in whole ones.
func (e *expiry) now() {
	time.Sleep(time.Second)
	e.before.Store(time.Now().Unix())
}

func TestAttach(t *testing.T) {
	t.Parallel()
	var urls expiry
	tap := &storetap.Tap{Download: urls.download}
	t.Cleanup(tap.Close)
	cluster := localtest.Start(t, local.Options{Shards: 2, Front: tap.Front})
	for _, s := range []scenario{
		{"Sockets", attachSockets},
		{"Holes", attachHoles},
		{"Fenced", attachFenced},
		{"Restarted", attachRestarted},
		{"Terminated", attachTerminated},
		{"CopiedJournal", copiedJournal},
		{"DeadHost", deadHost},
		{"Faults", func(w *world) { attachUnderFaults(w, &urls) }},
	} {
		t.Run(s.name, func(t *testing.T) { s.run(enter(t, cluster)) })
	}
	// The alarm about a damaged layer pauses deletion, so no other case may share this one's cluster.
	t.Run("Corrupt", func(t *testing.T) { attachCorrupt(enter(t, localtest.Start(t, local.Options{Shards: 2}))) })
}

func attachSockets(w *world) {
	a := pushDisk(w)
	w.wantText(w.cli(3, "attach", a.snapshot, "memory"), "no file named memory")
	w.run(a.start("--listen=127.0.0.1:0").compare(), identical)
	w.wantText(w.run(w.command("qemu-io", "-f", "raw", "-c", "write 0 512", a.uri), 1), "can't open")
	a.interrupt()

	// A live socket is left alone. A killed run's is taken over, and so is its hold.
	dir, err := os.MkdirTemp("", "a b")
	w.check(err)
	defer os.RemoveAll(dir)
	socket := "--socket=" + filepath.Join(dir, "nbd")
	a.start(socket)
	w.wantText(w.cli(1, "attach", a.snapshot, socket), "address already in use")
	w.check(a.cmd.Process.Kill())
	a.ends(-1)
	a.snapshot = a.chain[2].Id // its head will do
	w.run(a.start(socket).compare(), identical)
	a.interrupt()
}

func attachHoles(w *world) {
	a := pushDisk(w).start()
	jq := w.command("jq", "-c", "map(select(.zero)) | last | [.start, .length]")
	jq.Stdin = strings.NewReader(w.run(w.command("qemu-img", "map", "-f", "raw", "--output", "json", a.uri), 0))
	w.wantText(w.run(jq, 0), "[5242880,1048576]")
	w.run(a.compare(), identical)
	a.interrupt()
}

func attachCorrupt(w *world) {
	a := pushDisk(w).start("--give-up-after=100ms")
	object, err := os.OpenFile(objectPath(w.store, a.chain[2].Key), os.O_WRONLY, 0)
	w.check(err)
	_, err = object.WriteAt([]byte("bit rot"), 1000)
	w.check(errors.Join(err, object.Close()))
	w.run(a.compare(), readFailed)
	w.run(w.command("qemu-io", "-r", "-f", "raw", "-c", "read 0 1M", a.uri), 0) // the rest is still served
	a.interrupt()
	w.wantText(a.stderr.String(), a.chain[2].Id, "does not match its checksum")
}

func attachFenced(w *world) {
	a := pushDisk(w).start()
	w.check(w.sdk.Fence(w.ctx, w.host.ID(), "taken for dead"))
	w.run(a.compare(), identical) // the snapshot still keeps the bytes
	w.check(w.sdk.DeleteSnapshot(w.ctx, a.snapshot))
	w.waitUntilGone(a.chain...)
	w.run(a.compare(), readFailed)
	a.ends(4)
	w.wantText(a.stderr.String(), "tidemark: reading disk", "fenced")
}

// Three readers compare the whole disk over and over. No read may fail or be
// wrong, and after each fault there must be new reads that complete.
func attachUnderFaults(w *world, urls *expiry) {
	a := pushDisk(w).start()
	w.check(w.sdk.DeleteSnapshot(w.ctx, a.snapshot))
	const readers = 3
	var passes atomic.Int64
	var over atomic.Bool
	var reading sync.WaitGroup
	stop := func() { over.Store(true); reading.Wait() }
	defer stop()
	for range readers {
		reading.Go(func() {
			for ; !over.Load(); passes.Add(1) {
				if out, err := a.compare().CombinedOutput(); err != nil {
					w.Errorf("qemu-img compare: %v: %s", err, out)
					return
				}
			}
		})
	}
	readOn := func(after string) {
		enough := passes.Load() + readers + 1
		eventually(w, "the disk is read again after "+after, func() bool { return passes.Load() >= enough })
	}

	// Each node dies in turn, so the leader of the hold's shard does, and the
	// URLs expire as it does.
	for _, node := range w.cluster.Nodes() {
		refused := urls.refused.Load()
		urls.now()
		node.Kill()
		readOn(node.Name + " was killed")
		urls.now()
		readOn(fmt.Sprint("the URLs expired without ", node.Name))
		if urls.refused.Load() < refused+2 {
			w.Fatal("no URL was refused, so this proves nothing")
		}
		w.restart(node)
	}
	store := w.cluster.Stores()[0]
	store.Kill()
	time.Sleep(time.Second)
	w.restart(store)
	readOn("the store was killed")
	stop()

	// Ctrl-C works while a read waits for the store, and the hold's leader has just died.
	store.Freeze()
	waiting := a.compare()
	w.check(waiting.Start())
	time.Sleep(time.Second)
	for _, node := range w.cluster.Nodes() {
		if node.URL == w.topology().Leaders[shardOf(a.snapshot)] {
			node.Kill()
			break
		}
	}
	w.check(a.cmd.Process.Signal(os.Interrupt))
	a.ends(0)
	store.Thaw()
	a.wantNoHolds()
	if waiting.Wait() == nil {
		w.Fatal("the disk was read from a frozen store")
	}
	w.waitUntilGone(a.chain...)
}
