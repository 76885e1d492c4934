package main

import "fmt"

// A load is what the guests of a run do. Its first phase prepares, and its last is "delete".
type load struct {
	// phases calls add for each one.
	phases func(p *plan, add func(name string, seconds int64))
	// guests calls spawn for each process that this host runs, with the phase in which it begins.
	guests func(p *plan, spawn func(life string, child int, phase string))
	lives  map[string]func(*guest)
	fill   func(p *plan, page []byte, number int, version uint32)
	// operations is how many a whole run has.
	operations func(p *plan) int
	// needed returns the stored bytes that each host must fetch and send in a phase, and the distinct ones among all that are fetched.
	needed func(r *report, phase string) (down, up []float64, distinct float64)
	// summarise, if set, prints what the phases' tables do not show.
	summarise func(r *report)
}

func (p *plan) load() load {
	switch p.Load {
	case "brief":
		return briefLoad()
	case "search":
		return searchLoad()
	}
	return fanoutLoad()
}

func (p *plan) lanes() int { return p.Hosts * p.Children }

func fanoutLoad() load {
	return load{
		phases: func(p *plan, add func(string, int64)) {
			add("prepare", p.Prepare)
			add("fanout", p.Fanout)
			for step := 1; step <= p.Steps; step++ {
				add(fmt.Sprint("step", step), p.Step)
			}
			add("move", p.Move)
			add("verify", p.Verify)
		},
		guests: func(p *plan, spawn func(string, int, string)) {
			if p.Host == 0 {
				spawn("parent", parent, "prepare")
			}
			for child := range p.lanes() {
				if p.firstHost(child) == p.Host {
					spawn("first", child, "fanout")
				}
				if p.secondHost(child) == p.Host {
					spawn("second", child, "move")
				}
			}
			if p.Cold {
				sleepUntil(p.startOf("move") - 2)
				emptyCache(p.Dir + "/cache")
			}
		},
		lives:      map[string]func(*guest){"parent": (*guest).beParent, "first": (*guest).liveFirst, "second": (*guest).liveSecond},
		fill:       (*plan).fillLikeHeap,
		operations: func(p *plan) int { return 3 + p.lanes()*(5+p.Steps) },
		needed:     (*report).neededByForks,
	}
}
