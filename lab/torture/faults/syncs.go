package faults

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/lab/torture/failingsync"
	"github.com/tidemark/tidemark/lab/torture/history"
)

// A sync that fails destroys nothing that was synced before. So these faults may befall any number of
// disks at once, and give no excuse for a loss, a recovery, or the exit of a node.

// syncKinds are in the deck only with Options.FailingSyncs.
var syncKinds = []kind{
	{"failing-syncs", 4, func(f *fault) { f.withSoundDisks((*fault).failSomeSyncs) }},
	{"failing-majority", 2, func(f *fault) { f.withSoundDisks((*fault).failSyncsOfMajority) }},
	{"no-syncs", 2, func(f *fault) { f.withSoundDisks((*fault).failAllSyncs) }},
	{"store-failing-syncs", 3, (*fault).failSyncsOfStore},
}

// withSoundDisks keeps other damage away from a fault. A replica whose sync has failed may be
// rebuilt, and its disk then counts as emptied.
func (f *fault) withSoundDisks(cause func(*fault, []*process)) {
	if !f.lockDisks() {
		return
	}
	defer f.disks.Unlock()
	nodes := f.shuffled()
	if slices.ContainsFunc(nodes, (*process).corrupted) || !f.awaitRecovered(f.ctx) {
		return
	}
	cause(f, nodes)
	f.awaitRecovered(f.ctx)
	f.users.Probe(f.ctx)
}

func (f *fault) setSyncs(share float64, processes ...*process) {
	f.say("%v of the syncs of %v fail", share, names(processes))
	for _, p := range processes {
		f.check(failingsync.Set(p.Config, share))
	}
}

// repairSyncs ends the failures. Often the processes are restarted too, as after a repair.
func (f *fault) repairSyncs(processes ...*process) {
	f.setSyncs(0, processes...)
	if f.IntN(2) == 0 && f.claim(processes...) {
		f.crash(processes...)
		f.restart(processes...)
		f.release(processes...)
	}
}

func (f *fault) anyShare() float64 { return []float64{0.002, 0.02, 0.3, 1}[f.IntN(4)] }

func (f *fault) failSomeSyncs(nodes []*process) {
	nodes = nodes[:1+f.IntN(len(nodes))]
	f.setSyncs(f.anyShare(), nodes...)
	f.leaveInPlace()
	f.repairSyncs(nodes...)
}

// failSyncsOfMajority lets a node fall behind, and brings it back when the disks of all the others
// have failed. It must not become the truth.
func (f *fault) failSyncsOfMajority(nodes []*process) {
	behind := nodes[0]
	if !f.claim(behind) {
		return
	}
	f.crash(behind)
	f.wait(1500*time.Millisecond, 3*time.Second)
	f.setSyncs(1, nodes[1:]...)
	f.wait(0, time.Second)
	f.restart(behind)
	f.release(behind)
	f.wait(4*time.Second, 8*time.Second)
	f.repairSyncs(nodes[1:]...)
}

// failAllSyncs fails every sync of every node, and records whether a write was confirmed all the same.
func (f *fault) failAllSyncs(nodes []*process) {
	f.setSyncs(1, nodes...)
	e := history.Event{Op: history.Unsynced, Start: f.record.Now(), Result: history.OK}
	ctx, cancel := context.WithTimeout(f.ctx, 4*time.Second)
	defer cancel()
	if f.users.Grants(ctx) {
		e.Result = history.Failed
		e.Detail = "a pin was confirmed while no node could sync"
	}
	f.record.Add(e)
	f.repairSyncs(nodes...)
}

// failSyncsOfStore ends with a restart, because the local store takes no more writes after a failed sync.
func (f *fault) failSyncsOfStore() {
	store := f.stores[f.IntN(len(f.stores))]
	if !f.claim(store) {
		return
	}
	defer f.release(store)
	store.noteFailingSyncs(true)
	f.setSyncs(f.anyShare(), store)
	f.leaveInPlace()
	f.setSyncs(0, store)
	f.crash(store)
	f.check(store.supervise(f.record)) // it records the exits so far, which alone have an excuse
	store.noteFailingSyncs(false)
	f.restart(store)
}

func (p *process) noteFailingSyncs(fail bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.syncsFail = fail
}

// refusedToStart reports whether a store has exited because a sync failed while it was starting.
func refusedToStart(crash error) bool {
	text := strings.TrimSpace(crash.Error())
	lastLine := text[strings.LastIndex(text, "\n")+1:]
	return strings.HasPrefix(lastLine, "tidemark: ") && strings.HasSuffix(lastLine, "input/output error; check the disk, then restart the store")
}
