package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func smallPlan() *plan {
	return &plan{Hosts: 3, Children: 4, Steps: 2, MemoryMiB: 32, DiskMiB: 8, WorkingMiB: 8, BigMiB: 12, Seed: 1, Cold: true}
}

func TestAGuestFindsOneWrongBit(t *testing.T) {
	p := smallPlan()
	g := newGuest(p, "first", 0)
	g.memory = make([]byte, p.MemoryMiB*mib)
	g.disk = must(os.Create(filepath.Join(t.TempDir(), "disk")))
	defer g.disk.Close()
	must(0, g.change(g.everything(), 0, false))
	must(0, g.change(p.changes(0, 1), version(0, 1), true))
	// The next host knows only the plan.
	g.writers = p.versions(0, 1)
	if err := g.check(g.everything()); err != nil {
		t.Fatal(err)
	}
	g.writers = p.versions(0, 0)
	if g.check(g.everything()) == nil {
		t.Error("a step's writes pass for the parent's bytes")
	}
	g.writers = p.versions(0, 1)
	g.memory[1234567] ^= 1
	if err := g.check(g.everything()); err == nil || !strings.Contains(err.Error(), "memory at 1234567") {
		t.Errorf("a flipped bit gave %v", err)
	}
}

func TestEachHostGetsAsManyChildrenAsItGives(t *testing.T) {
	p := smallPlan()
	arrivals := make([]int, p.Hosts)
	for child := range p.Hosts * p.Children {
		if p.secondHost(child) == p.firstHost(child) {
			t.Errorf("child %d does not move", child)
		}
		arrivals[p.secondHost(child)]++
	}
	if !slices.Equal(arrivals, []int{4, 4, 4}) {
		t.Errorf("the hosts get %v", arrivals)
	}
}

func TestNeededBytesCountACommonPageOnceForAHost(t *testing.T) {
	r := &report{plan: smallPlan(), ratio: 1}
	down, _, distinct := r.neededByForks("fanout")
	common, own := 0.9*8*mib, 0.1*8*mib
	if down[0] != 0 {
		t.Errorf("the parent's host needs %.0f bytes", down[0])
	}
	if down[1] <= common || down[1] > common+4*own+pageSize {
		t.Errorf("a cold host needs %.0f bytes", down[1])
	}
	if distinct <= down[1] || distinct > total(down)-common+pageSize {
		t.Errorf("%.0f of %.0f bytes are distinct", distinct, total(down))
	}
}

func TestASearchKnowsEachPagesLastWriter(t *testing.T) {
	p := smallPlan()
	p.Load = "search"
	const lane, depth = 5, 30
	path := []int{lane}
	for generation := depth; generation > 1; generation-- {
		path = append(path, p.parentOf(path[len(path)-1], generation))
	}
	g := newGuest(p, "lane", lane)
	g.memory = make([]byte, p.MemoryMiB*mib)
	g.disk = must(os.Create(filepath.Join(t.TempDir(), "disk")))
	defer g.disk.Close()
	must(0, g.change(g.everything(), 0, false))
	for generation := 1; generation <= depth; generation++ {
		ancestor := path[depth-generation]
		must(0, g.change(p.edits(ancestor, generation), version(ancestor, generation), true))
	}
	g.writers = newTree(p).writers(lane, depth)
	if err := g.check(g.everything()); err != nil {
		t.Fatal(err)
	}
	g.writers = newTree(p).writers(lane+1, depth)
	if g.check(g.everything()) == nil {
		t.Error("a sandbox passes for another of its generation")
	}
}

func TestNoSandboxOfTheBriefIsUsedWhereItWasSaved(t *testing.T) {
	p := smallPlan()
	for lane := range p.lanes() {
		for round := range 20 {
			if host := p.userOf(lane, round); host == p.firstHost(lane) || host >= p.Hosts {
				t.Fatalf("lane %d is used on host %d in round %d", lane, host, round)
			}
		}
	}
}
