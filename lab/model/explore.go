// Package model has small models of Tidemark's protocol, and a checker that visits every state of
// each. README.md lists them. They model the rules, and share no code with the product.
//
// A model is a comparable state, a function that offers every possible next state, and a function
// that says whether a state is clean, which usually means that no garbage is left. Messages are not
// modelled as queues. Once a message has been sent it can be delivered at any later time, any
// number of times, or never. That covers loss, duplication and every delay.
//
// Safety is checked at every step. Liveness is checked at the end: from every reachable state, fair
// steps alone must be able to reach a clean state. A failure of that is reported as a "leak".
//
// Each model also has variants, which each break one rule. The tests require the violation that
// follows, which shows that the rule is needed and that the model can see its absence.
package model

import (
	"fmt"
	"slices"
)

// A step is the callback through which a model offers one possible next state. The name and i label
// it in a trace. A fair step is one that a healthy system takes sooner or later. The violation is
// "" if the step breaks no property.
type step[S any] func(name string, i int, fair bool, next S, violation string)

// variant names the rule that the present exploration breaks. It is "" for the real protocol.
var variant string

// is reports whether a variant is the one being explored.
func is(v string) bool { return variant == v }

// A Result is what an exploration found.
type Result struct {
	States    int
	Violation string   // "" if every property holds
	Trace     []string // the steps of a shortest path to the violation
}

// Check explores a model with one rule changed, or with none if changed is "". It is not safe for
// concurrent use.
func Check(model, changed string) Result {
	variant = changed
	switch model {
	case "core":
		return explore(core{}, coreNext, coreClean)
	case "link":
		return explore(link{parent: sealed, head: true}, linkNext, linkClean)
	case "join":
		return explore(join{}, joinNext, joinClean)
	case "fences":
		return explore(fences{listed: 1}, fencesNext, fencesClean)
	case "copies":
		return explore(copies{}, copiesNext, copiesClean)
	case "sleep":
		return explore(sleep{}, sleepNext, sleepClean)
	case "name":
		return explore(name{}, nameNext, nameClean)
	case "horizon":
		return explore(horizon{lag: window}, horizonNext, horizonClean)
	case "serial":
		return explore(newSerial(), serialNext, serialClean)
	case "stale":
		return explore(newStale(), staleNext, staleClean)
	case "number":
		return explore(number{}, numberNext, func(number) bool { return true })
	case "committee":
		return explore(committee{}, committeeNext, func(committee) bool { return true })
	case "chair":
		return explore(chair{}, chairNext, func(chair) bool { return true })
	case "intent":
		return explore(intent{}, intentNext, func(intent) bool { return true })
	case "numbered":
		return explore(numbered{}, numberedNext, func(numbered) bool { return true })
	case "mirror":
		return explore(newMirror(), mirrorNext, mirrorClean)
	case "cut":
		return explore(cut{}, cutNext, func(cut) bool { return true })
	case "group":
		return explore(group{}, groupNext, func(group) bool { return true })
	case "block":
		return explore(newBlock(), blockNext, blockClean)
	}
	if sh, ok := shapes[model]; ok {
		return explore(sh.start(), sh.next, sh.clean)
	}
	panic("no model is called " + model)
}

// A graph is the states found so far, in breadth-first order.
type graph[S comparable] struct {
	next      func(S, step[S])
	states    []S
	from      []int32 // where each state was first reached from
	fairEdges [][2]int32
}

// Step and Explore are for the models in other packages.
type Step[S any] = step[S]

// Explore visits every state that can be reached from init.
func Explore[S comparable](init S, next func(S, Step[S]), clean func(S) bool) Result {
	return explore(init, next, clean)
}

func explore[S comparable](init S, next func(S, step[S]), clean func(S) bool) Result {
	g := graph[S]{next: next, states: []S{init}, from: []int32{-1}}
	index := map[S]int32{init: 0}
	for at := int32(0); int(at) < len(g.states); at++ {
		var found Result
		next(g.states[at], func(name string, i int, fair bool, s S, violation string) {
			if found.Violation == "" && violation != "" {
				found = Result{len(g.states), violation, append(g.trace(at), label(name, i))}
			}
			if found.Violation != "" || s == g.states[at] {
				return
			}
			to, seen := index[s]
			if !seen {
				to = int32(len(g.states))
				index[s] = to
				g.states = append(g.states, s)
				g.from = append(g.from, at)
			}
			if fair {
				g.fairEdges = append(g.fairEdges, [2]int32{at, to})
			}
		})
		if found.Violation != "" {
			return found
		}
	}
	if at := g.stuck(clean); at >= 0 {
		return Result{len(g.states), "leak", g.trace(int32(at))}
	}
	return Result{States: len(g.states)}
}

// stuck returns the first state from which no sequence of fair steps leads to a clean state, or -1
// if there is none.
func (g *graph[S]) stuck(clean func(S) bool) int {
	good := make([]bool, len(g.states))
	for i, s := range g.states {
		good[i] = clean(s)
	}
	for changed := true; changed; {
		changed = false
		for _, e := range slices.Backward(g.fairEdges) {
			if good[e[1]] && !good[e[0]] {
				good[e[0]] = true
				changed = true
			}
		}
	}
	return slices.Index(good, false)
}

// trace returns the labels of the steps that lead from the initial state to another.
func (g *graph[S]) trace(at int32) []string {
	var trace []string
	for ; g.from[at] >= 0; at = g.from[at] {
		taken := ""
		g.next(g.states[g.from[at]], func(name string, i int, _ bool, s S, _ string) {
			if taken == "" && s == g.states[at] {
				taken = label(name, i)
			}
		})
		trace = append(trace, taken)
	}
	slices.Reverse(trace)
	return trace
}

func label(name string, i int) string { return fmt.Sprint(name, "(", i, ")") }
