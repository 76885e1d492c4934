package main

import (
	"slices"
	"strings"
)

// neededByForks works out from the plan the stored bytes that each host must fetch and send in a phase, and the distinct ones
// among all that are fetched. A host needs a page only once, unless its cache is deleted. Host 0 has all of the parent.
func (r *report) neededByForks(name string) (down, up []float64, distinct float64) {
	down, up = make([]float64, r.Hosts), make([]float64, r.Hosts)
	size := pageSize * r.ratio
	has := make([][]bool, r.Hosts) // of the parent's pages
	for host := range has {
		has[host] = slices.Repeat([]bool{host == 0}, r.pages())
	}
	for number, ph := range r.phases()[1 : 3+r.Steps] {
		counted, anywhere := 0.0, make([]bool, r.pages())
		if ph.name == name {
			counted = size
		}
		for host := 0; ph.name == "move" && r.Cold && host < r.Hosts; host++ {
			clear(has[host])
		}
		for child := range r.Hosts * r.Children {
			host, runs, writers := r.firstHost(child), r.workingSet(child), []uint32(nil)
			isStep := strings.HasPrefix(ph.name, "step")
			if ph.name == "move" && counted > 0 {
				host, writers = r.secondHost(child), r.versions(child, r.Steps)
			} else if isStep {
				runs = r.changes(child, number)
			}
			for page := range pagesOf(runs) {
				if isStep {
					up[host] += counted
				}
				switch {
				case isStep && page >= r.memoryPages(): // A write to the disk reads nothing.
				case writers != nil && writers[page] != 0:
					down[host], distinct = down[host]+counted, distinct+counted
				case !has[host][page]:
					has[host][page], down[host] = true, down[host]+counted
					if !anywhere[page] {
						anywhere[page], distinct = true, distinct+counted
					}
				}
			}
		}
	}
	return down, up, distinct
}
