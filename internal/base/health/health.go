// Package health collects what is wrong with a node, so that `tidemark status`
// and the alerts can report it. Whoever notices a problem sets it, and clears it
// when it is over.
package health

import (
	"maps"
	"slices"
	"sync"
)

// A Problem is something that an operator should know about.
type Problem struct {
	// Kind names the class of the problem in snake case, such as "bucket_full".
	// It becomes the label of a metric, and docs/how-to/monitoring.md lists every kind.
	Kind string
	// What says what is wrong, and Advice what to do about it.
	What, Advice string
}

// A Registry holds a node's present problems. It is safe for concurrent use, and
// its zero value is ready.
type Registry struct {
	mu       sync.Mutex
	problems map[string]Problem
}

// Set records a problem under a key of the caller's choice, such as "store 2".
// It replaces any problem that has the same key.
func (r *Registry) Set(key string, p Problem) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.problems == nil {
		r.problems = map[string]Problem{}
	}
	r.problems[key] = p
}

// Clear forgets the problem with this key, if there is one.
func (r *Registry) Clear(key string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.problems, key)
}

// Problems returns the present problems, in the order of their keys.
func (r *Registry) Problems() []Problem {
	r.mu.Lock()
	defer r.mu.Unlock()
	var all []Problem
	for _, key := range slices.Sorted(maps.Keys(r.problems)) {
		all = append(all, r.problems[key])
	}
	return all
}
