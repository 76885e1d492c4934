package main

// The load brief: sandboxes that share nothing, and are each used once. In every round each lane saves a new one,
// while a random other host resumes and deletes the one that the lane saved in the round before.

import (
	"fmt"
	"strconv"
	"strings"
)

const roundPrefix = "round"

func briefLoad() load {
	return load{
		phases: func(p *plan, add func(string, int64)) {
			add(roundName(0), p.Prepare)
			for round := 1; round <= p.Steps; round++ {
				add(roundName(round), p.Step)
			}
		},
		guests: func(p *plan, spawn func(string, int, string)) {
			if p.Host == 0 {
				spawn("watcher", parent, "delete")
			}
			for lane := range p.lanes() {
				for round := range p.Steps {
					if p.firstHost(lane) == p.Host {
						spawn("saver", lane, roundName(round))
					}
					if p.userOf(lane, round) == p.Host {
						spawn("user", lane, roundName(round+1))
					}
				}
			}
		},
		lives: map[string]func(*guest){
			"saver": (*guest).saveOnce, "user": (*guest).useOnce,
			"watcher": func(g *guest) { g.operation("delete", "empty", g.awaitEmptyBuckets) },
		},
		fill:       (*plan).fillWithText,
		operations: func(p *plan) int { return 1 + 2*p.lanes()*p.Steps },
		needed:     (*report).neededByStrangers,
	}
}

func roundName(round int) string { return fmt.Sprint(roundPrefix, round) }

func roundOf(phase string) int { return must(strconv.Atoi(strings.TrimPrefix(phase, roundPrefix))) }

// userOf returns the host that resumes what a lane has saved in a round. Some hosts get more than others.
func (p *plan) userOf(lane, round int) int {
	return (p.firstHost(lane) + 1 + p.random(5, lane, round).IntN(p.Hosts-1)) % p.Hosts
}

// become makes the guest the sandbox of a lane in a round.
func (g *guest) become(lane, round int) {
	g.name = g.sandboxAt(lane, round)
	g.volume = fmt.Sprintf("r%d-%d-%d", g.Start, lane+1, round)
}

func (p *plan) sandboxAt(lane, round int) string { return fmt.Sprint(p.sandbox(lane), "-", round) }

func (g *guest) saveOnce() {
	round := roundOf(g.begins)
	g.become(g.child, round)
	g.operation(g.begins, "save", func() { g.boot(version(g.child, round)) })
}

func (g *guest) useOnce() {
	round := roundOf(g.begins) - 1
	saved := version(g.child, round)
	g.become(g.child, round)
	for page := range g.writers {
		g.writers[page] = saved
	}
	workingSet := g.toolsWorkingSet(saved, g.child, round)
	g.operation(g.begins, "use", func() {
		g.step("await save", func() error { _, err := g.await(g.name, 1); return err })
		g.resume(workingSet, saved)
		g.step("close", g.close)
		g.step("delete", func() error { return g.purge(g.name) })
	})
}

// neededByStrangers counts every byte that is read or written, since no two sandboxes share any.
func (r *report) neededByStrangers(phase string) (down, up []float64, distinct float64) {
	down, up = make([]float64, r.Hosts), make([]float64, r.Hosts)
	for _, o := range r.ops {
		if o.Phase == phase {
			down[o.Host] += float64(o.Checked) * r.ratio
			up[o.Host] += float64(o.Written) * r.ratio
		}
	}
	return down, up, total(down)
}
