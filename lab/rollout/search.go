package main

// The load search: a tree that grows by one generation after another. Each lane forks one of the generation before,
// reads, changes a little, and saves. A few lanes win most of the forks. A sandbox is deleted once its children are saved.

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	searchPhase = "search"
	// rootFamily gives all sandboxes the same hot pages.
	rootFamily = 0
)

func searchLoad() load {
	return load{
		phases: func(p *plan, add func(string, int64)) {
			add("prepare", p.Prepare)
			add(searchPhase, p.Search)
			add("verify", p.Verify)
		},
		guests: func(p *plan, spawn func(string, int, string)) {
			if p.Host == 0 {
				spawn("root", parent, "prepare")
			}
			for lane := range p.lanes() {
				if p.firstHost(lane) == p.Host {
					spawn("lane", lane, searchPhase)
				}
				if p.secondHost(lane) == p.Host {
					spawn("judge", lane, "verify")
				}
			}
		},
		lives:      map[string]func(*guest){"root": (*guest).beRoot, "lane": (*guest).searchInLane, "judge": (*guest).judgeLeaf},
		fill:       (*plan).fillWithText,
		operations: func(p *plan) int { return 2 + p.lanes()*(p.Generations+2) },
		needed:     (*report).neededBySearch,
		summarise:  (*report).summariseSearch,
	}
}

// parentOf returns the lane from which a lane forks in a generation. The first generation forks the root.
func (p *plan) parentOf(lane, generation int) int {
	if generation == 1 {
		return parent
	}
	ranking := p.random(6, parent, generation).Perm(p.lanes())
	return ranking[int(logUniform(p.random(7, lane, generation), float64(p.lanes())))-1]
}

// edits is what a lane writes in a generation: 64 KiB to 2 MiB.
func (p *plan) edits(lane, generation int) []run {
	const leastPages, spread = 16, 32
	r := p.random(8, lane, generation)
	return p.touches(r, rootFamily, int(leastPages*logUniform(r, spread)))
}

// A tree remembers the edits, which take long to work out.
type tree struct {
	*plan
	known map[uint32][]run
}

func newTree(p *plan) tree { return tree{p, map[uint32][]run{}} }

// writers says who last wrote each page of a sandbox.
func (t tree) writers(lane, generation int) []uint32 {
	writers := make([]uint32, t.pages())
	for ; generation > 0; lane, generation = t.parentOf(lane, generation), generation-1 {
		v := version(lane, generation)
		if t.known[v] == nil {
			t.known[v] = t.edits(lane, generation)
		}
		for page := range pagesOf(t.known[v]) {
			if writers[page] == 0 {
				writers[page] = v
			}
		}
	}
	return writers
}

func (g *guest) beRoot() {
	g.become(parent, 0)
	g.operation("prepare", "boot", func() {
		g.boot(0)
		_, g.op.Stored, _ = g.listLayers(g.Stores)
	})
	if err := g.retire(g.api, parent, 0); err != nil {
		g.step("delete", func() error { return err })
	}
	sleepUntil(g.startOf("delete") - 1) // The collector has had the time of the last phase.
	g.operation("verify", "list", func() { _, g.op.Stored, _ = g.listLayers(g.Stores) })
	g.operation("delete", "empty", g.awaitEmptyBuckets)
}

func (g *guest) searchInLane() {
	history := newTree(g.plan)
	var retiring sync.WaitGroup
	failures := make(chan error, g.Generations)
	for generation := 1; generation <= g.Generations; generation++ {
		from := g.parentOf(g.child, generation)
		g.become(g.child, generation)
		g.writers = history.writers(from, generation-1)
		g.grow(from, generation)
		if generation < g.Generations {
			retiring.Go(func() { failures <- g.retire(newAPI(g.plan, generation), g.child, generation) })
		}
	}
	retiring.Wait()
	close(failures)
	for err := range failures {
		g.step("delete", func() error { return err })
	}
}

// grow makes the lane's sandbox of one generation. The wait for its parent is not part of the operation.
func (g *guest) grow(from, generation int) {
	workingSet, edits := g.toolsWorkingSet(rootFamily, g.child, generation), g.edits(g.child, generation)
	var source reply
	g.step("await parent", func() (err error) { source, err = g.await(g.sandboxAt(from, generation-1), 1); return err })
	g.operation(searchPhase, "generation", func() {
		g.op.Generation = generation
		g.step("create", func() error {
			_, err := g.call("Sandbox/CreateSandbox", fields{"token": token(), "name": g.name, "source": source.Sandbox.ID})
			return err
		})
		g.resume(workingSet, version(from, generation-1))
		g.step("work", func() error { return g.change(edits, version(g.child, generation), true) })
		g.save(edits, version(g.child, generation), fields{})
		g.step("close", g.close)
	})
}

// retire deletes a sandbox once its children are saved. It first waits until its parent is gone, whose
// owner could otherwise look for this sandbox too late.
func (p *plan) retire(a *api, lane, generation int) error {
	for child := range p.lanes() {
		if p.parentOf(child, generation+1) != lane {
			continue
		}
		if _, err := a.await(p.sandboxAt(child, generation+1), 1); err != nil {
			return err
		}
	}
	if err := p.awaitParentGone(a, lane, generation); err != nil {
		return err
	}
	return a.purge(p.sandboxAt(lane, generation))
}

func (p *plan) awaitParentGone(a *api, lane, generation int) error {
	if generation == 0 {
		return nil
	}
	name := p.sandboxAt(p.parentOf(lane, generation), generation-1)
	for began := time.Now(); time.Since(began) < patience; time.Sleep(200 * time.Millisecond) {
		if r, _ := a.call("Sandbox/GetSandbox", fields{"sandbox": name}); r.Code == "not_found" {
			return nil
		}
	}
	return fmt.Errorf("%s has not been deleted", name)
}

// judgeLeaf reads all of a sandbox of the last generation, on another host.
func (g *guest) judgeLeaf() {
	g.become(g.child, g.Generations)
	g.writers = newTree(g.plan).writers(g.child, g.Generations)
	g.operation("verify", "verify", func() {
		g.step("await leaf", func() error { _, err := g.await(g.name, 1); return err })
		g.resume(g.everything(), version(g.child, g.Generations))
		g.step("close", g.close)
	})
	g.operation("delete", "delete", func() {
		g.step("await parent", func() error { return g.awaitParentGone(g.api, g.child, g.Generations) })
		g.step("delete", func() error { return g.purge(g.name) })
	})
}

// neededBySearch counts only the uploads. What a host must fetch depends on what its cache has kept.
func (r *report) neededBySearch(phase string) (down, up []float64, distinct float64) {
	_, up, _ = r.neededByStrangers(phase)
	return make([]float64, r.Hosts), up, 0
}

// summariseSearch compares the slowest generation with the typical one, and the stored bytes with the live ones.
func (r *report) summariseSearch() {
	slowest := make([]float64, r.Generations)
	var stored int64
	for _, o := range r.ops {
		if o.Generation > 0 {
			slowest[o.Generation-1] = max(slowest[o.Generation-1], o.End-o.Start)
		} else if o.Op == "list" {
			stored = o.Stored
		}
	}
	worst := slices.Index(slowest, slices.Max(slowest))
	took := slowest[worst]
	median := quantile(slowest, .5)
	fmt.Printf("\nA generation's slowest lane took %.2f s at the median, and %.2f s (%.1fx) in generation %d\n", median, took, took/median, worst+1)

	live := map[[2]uint32]bool{}
	history := newTree(r.plan)
	for lane := range r.lanes() {
		for page, writer := range history.writers(lane, r.Generations) {
			live[[2]uint32{uint32(page), writer}] = true
		}
	}
	distinct := float64(len(live)) * pageSize * r.ratio
	fmt.Printf("The last generation has %.0f MiB of distinct bytes, and the buckets had %.0f MiB (%.1fx)\n", distinct/mib, float64(stored)/mib, float64(stored)/distinct)
}
