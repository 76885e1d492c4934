package faults

import (
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/lab/torture/proxy"
)

// RecordEvery is the period of the nodes' ownership records. A shard that has
// started cold waits for three of them before it answers or deletes.
const RecordEvery = 2 * time.Second

// clone copies every node's disk, and runs the copy against the same buckets while
// the original works. A node's URL is its name, so the copy gets a network of its own.
// It must be the only fault, because a copy may win the bucket from an original that is down.
func (f *fault) clone() {
	nodes := f.live()
	defer func() {
		for _, n := range nodes {
			f.check(os.RemoveAll(n.copyDir()))
		}
	}()
	stale := f.IntN(3) > 0
	allowDeletes := f.keepCondemned()
	fronts := f.copyDisks(nodes, stale)
	allowDeletes()
	if !f.Recover(f.ctx) || !f.Unattended(f.ctx) {
		return
	}
	ns, err := newNamespace()
	f.check(err)
	if err != nil {
		return
	}
	defer ns.close()
	writes := &recordWrites{paths: map[string]bool{}}
	for url, front := range fronts {
		listener, err := ns.listen(hostOf(url))
		f.check(err)
		if err != nil {
			return
		}
		server := &http.Server{Handler: writes.watch(front), ErrorLog: log.New(io.Discard, "", 0)}
		defer server.Close()
		go server.Serve(listener)
	}
	f.say("the copy starts (it reads stale records: %v)", stale)
	for _, n := range nodes {
		stop, err := startCopy(ns, n)
		f.check(err)
		if err != nil {
			return
		}
		defer stop()
	}
	transport := f.users.HTTP().Transport.(*http.Transport).Clone()
	transport.DialContext = ns.dial
	defer transport.CloseIdleConnections()
	f.misuse(&http.Client{Transport: transport}, nodes[0].URL, writes)
}

// keepCondemned makes DELETEs fail, and waits a little for a layer to be condemned. A copy answers
// nobody, so it has a reason to delete only if it begins with one.
func (f *fault) keepCondemned() (allowDeletes func()) {
	allowDeletes = f.network.Disturb(proxy.Disturbance{MessageFault: proxy.FailKeys, Share: 1})
	ctx, cancel := context.WithTimeout(f.ctx, longestFault)
	defer cancel()
	// A layer that is condemned already may have been deleted just before, so only a later one counts.
	before := map[int]int64{}
	var shard int
	var condemned int64
	noneCondemnedSince := func(c *api.GetCollectorResponse) bool {
		ever := c.Condemned + c.DeletedLayers
		shard++
		if _, known := before[shard]; !known {
			before[shard] = ever
		}
		if ever > before[shard] {
			condemned = c.Condemned
		}
		return condemned == 0
	}
	for ; f.everyShard(ctx, f.users.Admin(), noneCondemnedSince); shard = 0 {
		clock.Sleep(ctx, 100*time.Millisecond)
	}
	f.say("the original has %d condemned layers that it cannot delete", condemned)
	return allowDeletes
}

// recordWrites notes which ownership records the copy has tried to write.
type recordWrites struct {
	mu    sync.Mutex
	paths map[string]bool
}

func (w *recordWrites) watch(store http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, r *http.Request) {
		isEndMark := strings.Contains(r.URL.Path, "/next/") // A claim writes one before the head.
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/owners/") && !isEndMark {
			w.mu.Lock()
			w.paths[r.URL.Path] = true
			w.mu.Unlock()
		}
		store.ServeHTTP(response, r)
	})
}

// shards returns how many shards have tried.
func (w *recordWrites) shards() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.paths)
}

func (p *process) copyDir() string { return p.Dir + ".copy" }

func hostOf(url string) string {
	_, host, _ := strings.Cut(url, "://")
	return host
}

// copyDisks copies the disks at one moment: while the nodes are frozen, as a
// snapshot of their volumes would, or after a crash or a clean stop of all.
func (f *fault) copyDisks(nodes []*process, stale bool) (fronts map[string]http.Handler) {
	switch f.IntN(4) {
	case 0:
		f.crash(nodes...)
		defer f.restart(nodes...)
	case 1:
		f.terminate(nodes...)
		defer f.restart(nodes...)
	default:
		f.say("freeze %v", names(nodes))
		for _, n := range nodes {
			n.Freeze()
			defer n.Thaw()
		}
		clock.Sleep(f.ctx, 300*time.Millisecond) // a thread stops only when its system call is over
	}
	f.say("their disks are copied")
	for _, n := range nodes {
		f.check(os.CopyFS(n.copyDir(), os.DirFS(n.Dir)))
	}
	return f.network.FrontsForCopy(stale)
}

// startCopy starts the copy of a node. It listens where the original's proxy does.
func startCopy(ns *namespace, n *process) (stop func(), err error) {
	settings, err := config.Load(n.Config)
	if err != nil {
		return nil, err
	}
	settings.Dir = n.copyDir()
	settings.Listen = hostOf(n.URL)
	file := n.copyDir() + ".toml"
	if err := settings.Save(file); err != nil {
		return nil, err
	}
	output, err := os.OpenFile(n.copyDir()+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	cmd := exec.Command(n.Command[0], "serve", "--config", file)
	cmd.Stdout = output
	cmd.Stderr = output
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	stop = func() {
		_ = cmd.Process.Kill() // it fails only if the process has ended
		_ = cmd.Wait()
	}
	return stop, ns.do(cmd.Start)
}

// misuse acts like somebody who mistakes the copy for a scratch cluster: it tries to end every
// snapshot and hold there. It goes on until the copy has found that it cannot start, or until all its shards have
// ended their wait and tried to claim their heads. It then gives the copy some more time to do harm.
func (f *fault) misuse(client *http.Client, url string, writes *recordWrites) {
	ctx, cancel := context.WithTimeout(f.ctx, f.Timeout)
	defer cancel()
	var firstStall time.Time
	gaveUp := func() bool {
		status, _ := raft.StatusOf(ctx, client, url) // a copy that is not up yet has no stalled shards
		stuck := slices.DeleteFunc(status.Stalled, func(s cluster.Stall) bool { return len(s.Absent) > 0 })
		if len(stuck) == 0 {
			return false
		}
		if firstStall.IsZero() {
			firstStall = time.Now()
		}
		// On a busy machine, one shard may give up long before another has tried.
		return len(stuck) >= f.users.Shards() || time.Since(firstStall) > 10*RecordEvery
	}
	repository := api.NewRepositoryServiceClient(client, url)
	answered := 0
	for writes.shards() < f.users.Shards() && !gaveUp() {
		answered += f.endEverything(ctx, repository)
		if !clock.Sleep(ctx, 200*time.Millisecond) {
			f.check(errors.New("the copy of the cluster neither gave up nor tried to write its records; see node*.copy.log"))
			return
		}
	}
	answered += f.endEverything(ctx, repository)
	rest := 2 * RecordEvery
	if writes.shards() == 0 {
		rest += 3 * RecordEvery // its wait is not over yet
	}
	clock.Sleep(ctx, rest)
	f.say("the copy answered %d calls, and tried to write %d records", answered, writes.shards())
	if answered > 0 {
		f.check(errors.New("a copy beside the running cluster has answered calls"))
	}
}

// endEverything returns how many of its calls were answered.
func (f *fault) endEverything(ctx context.Context, repository api.RepositoryServiceClient) (answered int) {
	ctx, cancel := context.WithTimeout(ctx, RecordEvery)
	defer cancel()
	count := func(_ any, err error) {
		if err == nil {
			answered++
		}
	}
	// A copy that has not replaced the original's ownership record refuses all of these calls.
	for _, name := range f.users.Namespaces() {
		listed, err := repository.ListSnapshots(ctx, &api.ListSnapshotsRequest{Namespace: name})
		count(listed, err)
		for _, s := range listed.GetSnapshots() {
			count(repository.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: s.Id}))
		}
	}
	listed, err := repository.ListHolders(ctx, &api.ListHoldersRequest{})
	count(listed, err)
	for _, h := range listed.GetHolders() {
		if !h.Fenced {
			count(repository.FenceHost(ctx, &api.FenceHostRequest{Holder: h.Id, Reason: "it is only a copy"}))
		}
	}
	return answered
}
