// Package regroup has the models of a cold start and of a recovery, for the rules G1 to G19 of
// docs/internals/log.md. regroup_test.go lists their shapes and variants. Package model explains the
// method. These models share tables of logs, so they have an explorer of their own, and run one at a time.
package regroup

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

// A graph is the states found so far, in breadth-first order.
type graph[S comparable] struct {
	next      func(S, step[S])
	states    []S
	from      []int32 // where each state was first reached from
	fairEdges [][2]int32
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
