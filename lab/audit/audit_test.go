package audit

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/localceph"
)

// shortRun is how long the faults go on in `make test`.
const shortRun = 15 * time.Second

var (
	duration = flag.Duration("duration", shortRun, "how long faults go on")
	seed     = flag.Uint64("seed", 1, "picks the faults, but not their timing against the users")
	engine   = flag.String("engine", config.EngineRaft, "the catalog's engine")
	timeout  = flag.Duration("patience", 3*time.Minute, "how long everything may take once the faults have ended")
)

type audit struct {
	recorder
	retries atomic.Int64
	storms  time.Duration // how long faults go on
	done    atomic.Bool   // ends them sooner
	// onlyTickets makes the SDK's hosts take tickets, and the audit's own calls durable.
	onlyTickets bool

	ctx         context.Context // ends with the timeout
	working     context.Context // ends once the users have
	rest        context.CancelFunc
	users       sync.WaitGroup
	background  sync.WaitGroup
	binary, dir string
	cluster     *local.Cluster  // nil if somebody else runs it
	ceph        *localceph.Ceph // nil unless it has the bucket
	file        clusterfile.File
	credential  string       // an admin's, if the nodes want one
	https       *http.Client // presents it
	nodes       []string
	sdk         *client.Client
	distant     *client.Client // its pins are slow

	beginning sync.Mutex // see beginMove
}

func TestAudit(t *testing.T) {
	a := startWatched(t, *engine, *duration)
	a.raceForNames()
	a.watchHosts()
	pruner := a.register("pruner", "1")
	a.repeat(200*time.Millisecond, func() { a.prune(pruner) })
	a.crashAgents("crashing1")
	a.crashAgents("crashing2")
	a.checkpoint(true)
	a.checkpoint(false)
	a.deepen()
	a.users.Go(a.breakNodes)
	a.users.Go(a.breakStore)
	a.users.Wait()
	a.clearUp()
	a.rest()
	a.background.Wait()
	a.judge(t, "fault", "set", "replay", "pin", "delete", "prune", "recovered", "leftovers", "agent", "zombie", "push", "restore", "lazy")
}

// judge applies the rules. A run that lacks some of the work proves too little.
func (a *audit) judge(t *testing.T, work ...string) {
	// What began after the timeout ran out could only fail, and would bury the cause.
	deadline, _ := a.ctx.Deadline()
	r := a.soFar().where(func(e event) bool { return a.began.Add(e.Start).Before(deadline) })
	if a.ctx.Err() != nil {
		t.Error("the patience ran out")
	}
	t.Logf("seed %d: %d events, and %d tries with no answer\n%s", *seed, len(r), a.retries.Load(), tally(r))
	violations := 0
	for _, rule := range rules {
		broken := rule.check(r)
		violations += len(broken)
		if len(broken) > 0 {
			t.Errorf("%s: broken %d times, first by %v", rule.name, len(broken), broken[:min(10, len(broken))])
		}
	}
	t.Logf("verdict: %d violations of %d rules in %d events", violations, len(rules), len(r))
	for _, op := range work {
		if !slices.ContainsFunc(r, func(e event) bool { return e.Op == op }) {
			t.Errorf("the run had no %s", op)
		}
	}
	if t.Failed() {
		a.keep(t, r)
	}
}

// startWatched starts a cluster that has the audit as its fence agent.
func startWatched(t *testing.T, engine string, storms time.Duration) *audit {
	a := &audit{storms: storms}
	agent := httptest.NewServer(http.HandlerFunc(a.fenceAgent))
	t.Cleanup(agent.Close)
	a.start(t, local.Options{Engine: engine, Configure: func(_ int, c *config.Node) {
		c.Hosts = config.Hosts{SuspectAfter: silence, FenceAgent: config.FenceAgent{
			Webhook: agent.URL, After: silence, Timeout: agentTimeout, AtOnce: 2, Rest: time.Second,
		}}
	}})
	return a
}

// start starts three nodes with three shards, which mark and list often.
func (a *audit) start(t *testing.T, o local.Options) {
	also := o.Configure
	o.Nodes, o.Shards, o.Configure = 3, 3, func(i int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.MarkRest = 2 * time.Second
		c.Collector.ReconcileRest = 2 * time.Second
		if also != nil {
			also(i, c)
		}
	}
	if *onCeph {
		a.startOnCeph(t, o)
		return
	}
	a.cluster = localtest.Start(t, o)
	a.binary = a.cluster.Nodes()[0].Command[0] // the product, unless the nodes need the lab
	a.join(t, a.cluster.File(), a.cluster.Admin())
}

// join starts the clock.
func (a *audit) join(t *testing.T, file clusterfile.File, credential string) {
	var err error
	a.https, err = presenting(credential)
	if err != nil {
		t.Fatal(err)
	}
	a.file, a.credential, a.dir, a.nodes, a.began = file, credential, t.TempDir(), file.URLs(), time.Now()
	var cancel context.CancelFunc
	a.ctx, cancel = context.WithTimeout(t.Context(), a.storms+*calm+*timeout)
	a.working, a.rest = context.WithCancel(a.ctx)
	t.Cleanup(cancel)
	connect := func(c client.Config) *client.Client {
		c.Nodes = a.nodes
		sdk, err := client.New(c)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = sdk.Close(a.ctx) }) // the rules have seen to its holds
		return sdk
	}
	a.sdk = connect(client.Config{Credential: credential})
	t.Cleanup(func() {
		cancel()
		a.background.Wait()
	})
	a.distant = connect(client.Config{NodeHTTP: &http.Client{Transport: slowPins{a.https.Transport}}})
}

func (a *audit) stormy() bool { return time.Since(a.began) < a.storms && !a.done.Load() }

// repeat starts a user, who works at least once, and until the faults end.
func (a *audit) repeat(interval time.Duration, work func()) {
	a.users.Go(func() {
		for work(); a.stormy(); work() {
			time.Sleep(interval)
		}
	})
}

func (a *audit) until(done func() bool) bool {
	for !done() {
		time.Sleep(50 * time.Millisecond)
		if a.ctx.Err() != nil {
			return false
		}
	}
	return true
}

// await is for what is promised to happen in the end.
func (a *audit) await(what string, done func() bool) {
	e := a.begin(event{Op: "await", Name: what})
	if !a.until(done) {
		e.Err = "it never happened"
	}
	a.end(e)
}

// clearUp restores what killed commands may have left, and drops everything
// that its owner knows of. Then the bucket has to empty.
func (a *audit) clearUp() {
	for _, s := range list[snapshot](a, "ListSnapshots", "snapshots", fields{"namespace": "files"}) {
		a.restore(nil, s.ID, s.Labels["sum"])
	}
	for _, h := range list[holder](a, "ListHolders", "holders", fields{}) {
		if strings.HasSuffix(h.Host, "/cli") {
			a.note(event{Op: "leftovers", Holder: h.ID, Got: strings.Join(a.holds(h.ID), " ")})
		} else if slices.Contains([]string{mute, rebooted, napping, "crashing1", "crashing2"}, h.Host) {
			a.note(event{Op: "fence", Holder: h.ID})
			a.must("FenceHost", fields{"holder": h.ID}, nil)
		}
	}
	for _, n := range list[named](a, "ListNames", "names", fields{}) {
		if strings.HasPrefix(n.Name, "squashed/") {
			a.must("SetName", fields{"token": a.begun(""), "name": n.Name}, nil)
		} else {
			a.point(n.Name, "")
		}
	}
	a.mustRun("fsck")
	for _, namespace := range []string{"", "files", "pruned", "other"} {
		for some := range slices.Chunk(list[snapshot](a, "ListSnapshots", "snapshots", fields{"namespace": namespace}), 100) {
			a.users.Go(func() {
				for _, s := range some {
					a.must("DeleteSnapshot", fields{"snapshot": s.ID}, nil)
				}
			})
		}
	}
	a.users.Wait()
	a.awaitMatch("the bucket has no layer", a.unlikeBucket(nil))
}

// tally counts the events of each kind, by how they ended.
func tally(r record) string {
	counts := map[string]int{}
	for _, e := range r {
		kind := e.Op
		switch e.Op {
		case "fault", "push", "await", "leak", "status", "why", "steer", "recovery", "granting", "quota", "secret":
			kind += ", " + e.Name
		case "look":
			kind += ", " + e.Got
		}
		counts[strings.TrimSuffix(fmt.Sprintf("%s: %.40s", kind, e.Err), ": ")]++
	}
	var text strings.Builder
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&text, "%8d %s\n", counts[kind], kind)
	}
	return text.String()
}

// keep saves the record and the logs of a run that failed.
func (a *audit) keep(t *testing.T, r record) {
	dir, err := os.MkdirTemp("", "tidemark-audit-")
	if err != nil {
		t.Fatal(err)
	}
	var lines []byte
	for _, e := range r {
		lines = fmt.Appendln(lines, e)
	}
	files := map[string][]byte{"record.jsonl": lines}
	if a.cluster != nil {
		for _, p := range a.cluster.Processes() {
			files[p.Name+".log"], _ = os.ReadFile(p.Log) // localtest reports a missing log
		}
	}
	for name, data := range files {
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
			t.Error(err)
		}
	}
	t.Logf("the record, which begins at %v, and the logs are in %s", a.began, dir)
}
