//go:build large

package realvm

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/testbed"
)

var (
	rounds     = flag.Int("rounds", 5, "how many checkpoints are timed in each case")
	other      = flag.String("other", "", "the absolute `path` of another tidemark, which is timed in turn with this one, on its own cluster and unattached")
	agentCores = flag.String("agent-cores", "", "the `list` of cores on which agents run, as taskset takes it")
)

// A timedCase describes a guest, and what it changes before each checkpoint.
type timedCase struct {
	name   string
	boots  bool
	memory int64
	// The guest writes span bytes once. In each round it rewrites some of those, in runs of one length.
	span, changed, run int64
	// ballooned is how many of those bytes it gives to its balloon before each round.
	ballooned int64
}

var timedCases = []timedCase{
	{name: "Idle", memory: gib, run: page},
	{name: "10MiBAfter2GiB", memory: 4 * gib, span: 2 * gib, changed: 10 * mib, run: 4 * page},
	{name: "10MiBAfterABoot", boots: true, memory: gib, span: 256 * mib, changed: 10 * mib, run: 4 * page},
	{name: "10MiBWithABalloon", memory: 4 * gib, span: 2 * gib, changed: 10 * mib, run: 4 * page, ballooned: 32 * mib},
	{name: "1GiB", memory: 2 * gib, span: gib, changed: gib, run: mib},
}

// A way of saving has a VM of its own, which is paused while the other ways have their turn.
type way struct {
	firecracker
	name    string
	figures map[string][]float64
	last    string // its latest snapshot, if it has an agent
}

// This prints figures, and asserts only that the last snapshots are right.
func TestTimesOfFirecracker(t *testing.T) {
	r := newFirecrackerRig(t)
	for _, c := range timedCases {
		r.run(c.name, c.measure)
	}
}

func (c timedCase) measure(r rig) {
	ways := c.startWays(r)
	for round := range int64(*rounds) {
		for _, w := range ways {
			w.setPaused(false)
			if c.ballooned > 0 {
				w.inflate(2*round*c.ballooned%c.span, c.ballooned)
			}
			began := time.Now()
			w.scatter(c.span, c.changed, c.run)
			w.record("the guest's writes, ms", time.Since(began).Seconds()*1e3)
			time.Sleep(200 * time.Millisecond) // a sandbox is idle for a moment before it is saved
			w.save()
			w.setPaused(true)
		}
	}
	for _, w := range ways {
		line := w.name
		for _, figure := range slices.Sorted(maps.Keys(w.figures)) {
			values := slices.Sorted(slices.Values(w.figures[figure]))
			line += fmt.Sprintf(" | %s: %.4g (worst %.4g)", figure, values[len(values)/2], values[len(values)-1])
		}
		r.t.Log(line)
		w.verifyLast()
	}
	r.t.Logf("the machine's load: %s", r.read("/proc/loadavg"))
}

func (c timedCase) template(r rig) string {
	if c.boots {
		return r.tidemark("push", "memory="+r.zeros(c.memory))
	}
	return r.pushTemplate(c.memory, 256*mib)
}

func (c timedCase) startWays(r rig) []*way {
	template := c.template(r)
	var ways []*way
	add := func(name string, f firecracker) {
		w := &way{firecracker: f, name: name, figures: map[string][]float64{}}
		w.start()
		w.write(0, c.span)
		w.save()
		clear(w.figures)
		w.setPaused(true)
		ways = append(ways, w)
	}
	addAgent := func(name string, h host, template string) {
		h.open("vm", template)
		add(name, h.launchFirecracker("vm"))
	}
	add("Firecracker's own diff", r.launchLocalFirecracker(r.restore(template)))
	addAgent("the agent", r.newHost(), template)
	if *other != "" {
		theirs := newRigOf(r.t, testbed.WithNodesOf(*other, local.Options{}))
		theirs.program, theirs.unattached = *other, true
		addAgent("the other agent", theirs.newHost(), c.template(theirs))
	}
	return ways
}

// pushTemplate returns the snapshot of a guest that has booted without an agent, and has written some bytes.
func (r rig) pushTemplate(memory, written int64) string {
	dir := r.tempDir()
	f := r.launchLocalFirecracker(dir)
	f.boot(memory)
	f.write(0, written)
	r.check(f.tryOwnSnapshot(snapshotInto(dir, "Diff")))
	f.kill()
	return r.tidemark("push", "memory="+dir+"/memory.diff", "state="+dir+"/state")
}

func (w *way) record(figure string, value float64) {
	w.figures[figure] = append(w.figures[figure], value)
}

func (w *way) save() {
	if w.Agent == nil {
		w.saveLocally()
		return
	}
	seconds, counts, began := w.serverSeconds(), w.store.Counts(), time.Now()
	resp, err := w.tryCheckpoint(nil)
	w.check(err)
	w.record("until durable, s", time.Since(began).Seconds())
	w.record("pause, ms", float64(resp.PauseUs)/1e3)
	w.record("the agent's CPU, s", w.serverSeconds()-seconds)
	w.record("uploaded, MiB", float64(w.store.Counts().Since(counts).Uploaded)/mib)
	w.last = resp.Snapshot.Id
}

// saveLocally has Firecracker write a diff to a new file. Releases before 1.17 cannot be told not to sync it.
func (w *way) saveLocally() {
	dir := w.tempDir()
	defer os.RemoveAll(dir)
	request := snapshotInto(dir, "Diff")
	if _, minor := w.describe(); minor >= 17 {
		request["sync_snapshot_files"] = false
	}
	began := time.Now()
	w.check(w.tryOwnSnapshot(request))
	w.record("pause, ms", time.Since(began).Seconds()*1e3)
}

func (w *way) serverSeconds() float64 {
	process, err := procfs.NewProc(int(w.Status().ServerPid))
	w.check(err)
	stat, err := process.Stat()
	w.check(err)
	return stat.CPUTime()
}

// verifyLast ends the way's VM, and checks its last snapshot.
func (w *way) verifyLast() {
	w.setPaused(false)
	writes := w.writes()
	w.kill()
	if w.last == "" {
		return
	}
	restored := w.launchLocalFirecracker(w.restore(w.last))
	defer restored.kill()
	restored.start()
	restored.verify()
	if got := restored.writes(); got != writes {
		w.t.Errorf("the guest had written %d pages, and its snapshot has %d", writes, got)
	}
}
