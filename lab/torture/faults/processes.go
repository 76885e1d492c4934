package faults

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/torture/history"
)

// A process is a node, a store or a database, and what the test has done to it.
type process struct {
	*local.Process
	// claimed says that a fault has the process to itself. Injector.mu guards it.
	claimed bool
	// images are copies of its disk, oldest first. They go with the claim.
	images []string
	// unrepaired counts the damage to its disk since it last had all its replicas ready.
	unrepaired atomic.Int32

	mu sync.Mutex
	// down says that the test has killed it, and has yet to start it again.
	down bool
	// allowedExits is how many more times it may exit because its disk was damaged.
	allowedExits int
	// syncsFail says that its syncs have been made to fail, and that it has not been stopped since.
	syncsFail bool
	// flipped has the damaged files.
	flipped []flippedFile
	exits   int
}

// Supervise restarts processes that exit, as an init system would, and
// records each exit, until ctx ends.
func (in *Injector) Supervise(ctx context.Context) {
	for last := false; !last; {
		last = !clock.Sleep(ctx, 200*time.Millisecond)
		for _, p := range slices.Concat(in.live(), in.stores, in.databases) {
			in.check(p.supervise(in.record))
		}
	}
}

func (p *process) supervise(record *history.Recorder) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, crash := range p.Crashes()[p.exits:] {
		e := history.Event{Op: history.Exit, Start: record.Now(), Name: p.Name, Result: history.Failed, Detail: crash.Error()}
		if p.allowedExits > 0 {
			p.allowedExits--
			e.Result = "after damage"
		} else if p.syncsFail && refusedToStart(crash) {
			e.Result = "after a failed sync"
		}
		p.exits++
		record.Add(e)
	}
	if p.down || p.Running() {
		return nil
	}
	return p.Start()
}

// claim takes the processes for one fault, once no other fault has any of
// them. It reports false if that takes too long.
func (f *fault) claim(processes ...*process) bool {
	for range 100 {
		f.mu.Lock()
		free := !slices.ContainsFunc(processes, func(p *process) bool { return p.claimed })
		for _, p := range processes {
			p.claimed = p.claimed || free
		}
		f.mu.Unlock()
		if free || !clock.Sleep(f.ctx, 100*time.Millisecond) {
			return free
		}
	}
	return false
}

func (f *fault) release(processes ...*process) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range processes {
		p.claimed = false
	}
}

// stop ends processes at the same moment.
func (f *fault) stop(end func(*local.Process), processes ...*process) {
	var ends sync.WaitGroup
	for _, p := range processes {
		ends.Go(func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.down = true
			end(p.Process)
		})
	}
	ends.Wait()
}

func (f *fault) crash(processes ...*process) {
	f.say("kill %v", names(processes))
	f.stop((*local.Process).Kill, processes...)
}

// terminate stops processes cleanly.
func (f *fault) terminate(processes ...*process) {
	f.say("stop %v with SIGTERM", names(processes))
	f.stop((*local.Process).Stop, processes...)
}

// restart starts the processes that are down.
func (f *fault) restart(processes ...*process) {
	f.say("start %v", names(processes))
	for _, p := range processes {
		p.mu.Lock()
		p.down = false
		err := p.Start()
		p.mu.Unlock()
		f.check(err)
	}
}

func (f *fault) kill() {
	n := f.shuffled()[0]
	if !f.claim(n) {
		return
	}
	defer f.release(n)
	if f.IntN(5) == 0 {
		f.terminate(n)
	} else {
		f.crash(n)
	}
	f.takeImage(n)
	f.leaveInPlace()
	f.restart(n)
	if f.IntN(3) == 0 { // again, while it is in the start gate or catching up
		f.wait(0, 2*time.Second)
		f.crash(n)
		f.restart(n)
	}
}

// restartAll ends all nodes at once, and starts them one by one.
func (f *fault) restartAll(end func(...*process)) {
	nodes := f.shuffled()
	if !f.claim(nodes...) {
		return
	}
	defer f.release(nodes...)
	end(nodes...)
	for _, n := range nodes {
		f.takeImage(n)
	}
	for _, n := range nodes {
		f.wait(0, 500*time.Millisecond)
		f.restart(n)
	}
}

func (f *fault) freeze() {
	nodes := f.shuffled()
	if f.IntN(6) > 0 {
		nodes = nodes[:1]
	}
	f.suspend(nodes...)
}

func (f *fault) suspend(processes ...*process) {
	if !f.claim(processes...) {
		return
	}
	defer f.release(processes...)
	f.say("freeze %v", names(processes))
	for _, p := range processes {
		p.Freeze()
		defer p.Thaw()
	}
	f.leaveInPlace()
}

func (f *fault) storeDown() {
	store := f.stores[0]
	if len(f.stores) > 1 {
		store = f.stores[f.IntN(len(f.stores))]
	}
	if f.IntN(2) == 0 {
		f.suspend(store)
	} else if f.claim(store) {
		defer f.release(store)
		f.crash(store)
		f.leaveInPlace()
		f.restart(store)
	}
}

// addShard raises the number of shards in every node's file, and restarts one
// node. The others learn of it from that one, or when a fault restarts them.
func (f *fault) addShard() {
	if !f.lockDisks() { // damage is measured by probes, which must reach every shard
		return
	}
	defer f.disks.Unlock()
	nodes := f.shuffled()
	if f.addedShards == f.MoreShards {
		return
	}
	if !f.claim(nodes[0]) {
		return
	}
	f.addedShards++
	shards := f.users.Shards() + 1
	f.say("shards = %d", shards)
	for _, n := range nodes {
		settings, err := config.Load(n.Config)
		settings.Shards = shards
		f.check(errors.Join(err, settings.Save(n.Config+".new"), os.Rename(n.Config+".new", n.Config)))
	}
	f.crash(nodes[0])
	f.restart(nodes[0])
	f.release(nodes[0])
	f.users.Reach(f.ctx, shards)
}

func (f *fault) join() {
	if !f.lockDisks() { // loseNode must know all the nodes
		return
	}
	defer f.disks.Unlock()
	if f.joined < f.Spares {
		f.joined++
		f.release(f.addNode()...)
	}
}

// addNode returns the new node, claimed, or nothing if it could not be started.
func (f *fault) addNode(join ...string) []*process {
	p, err := f.cluster.AddNode(join...)
	f.check(err)
	if err != nil {
		return nil
	}
	f.say("%s joins", p.Name)
	added := &process{Process: p, claimed: true}
	f.setNodes(func(nodes []*process) []*process { return append(nodes, added) })
	return []*process{added}
}

func (in *Injector) setNodes(change func([]*process) []*process) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.nodes = change(in.nodes)
	var urls []string
	for _, n := range in.nodes {
		urls = append(urls, n.URL)
	}
	in.users.SetNodes(urls)
}

// FailOver kills a node, starts it again once the others serve every shard,
// and reports whether the cluster then recovered. It is for scripted tests.
func (in *Injector) FailOver(ctx context.Context, name string) bool {
	nodes := in.live()
	n := nodes[slices.Index(names(nodes), name)]
	f := in.scriptedFault(ctx, kind{name: "fail-over", cause: func(f *fault) {
		f.crash(n)
		in.users.Probe(ctx)
		f.restart(n)
	}})
	f.run()
	return in.Recover(ctx)
}
