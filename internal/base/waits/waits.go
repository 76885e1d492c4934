// Package waits knows what this process is waiting for, and why. Whoever retries or queues without a
// bound notes that here, so that commands and the agent can tell their users.
package waits

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// Patience is how long a wait may last before it is told.
const Patience = 5 * time.Second

// Store is what a transfer waits for.
const Store = "the store"

// A Wait is for one goroutine, except that any may call Advance after Begin.
// It costs no lock and no allocation until Begin or Failed is called.
type Wait struct {
	what  string
	began time.Time
	entry *entry
}

type entry struct {
	what string

	mu       sync.Mutex
	since    time.Time
	cause    error
	failedAt time.Time
}

var present sync.Map // the set of *entry

// For returns a wait that counts only once a try has failed. Call its End.
func For(what string) Wait { return Wait{what: what, began: time.Now()} }

// Begin returns a wait that counts even if nothing fails. Call its End.
func Begin(what string) *Wait {
	w := For(what)
	w.enter()
	return &w
}

func (w *Wait) enter() {
	if w.entry == nil {
		w.entry = &entry{what: w.what, since: w.began}
		present.Store(w.entry, nil)
	}
}

// Failed notes why the last try has failed.
func (w *Wait) Failed(cause error) {
	w.enter()
	w.entry.mu.Lock()
	defer w.entry.mu.Unlock()
	w.entry.cause = cause
	w.entry.failedAt = time.Now()
}

// Advance notes some progress, from which the wait counts anew. Progress just after a failure
// does not count, because every try may send its bytes and then be refused.
func (w *Wait) Advance() {
	w.entry.mu.Lock()
	defer w.entry.mu.Unlock()
	if now := time.Now(); now.Sub(w.entry.failedAt) > Patience {
		w.entry.since = now
		w.entry.cause = nil
	}
}

// End ends the wait.
func (w *Wait) End() {
	if w.entry != nil {
		present.Delete(w.entry)
	}
}

// A Lasting is a wait that has outlasted Patience.
type Lasting struct {
	For    string
	Waited time.Duration
	Cause  string // empty if no try has failed
}

func (l Lasting) String() string {
	text := fmt.Sprintf("waiting for %s (%v so far)", l.For, l.Waited.Round(time.Second))
	if l.Cause != "" {
		text += ": " + l.Cause
	}
	return text
}

// List returns the longest lasting wait for each thing, with the latest cause of any of them.
func List() []Lasting {
	longest := map[string]Lasting{}
	failedAt := map[string]time.Time{}
	for key := range present.Range {
		e := key.(*entry)
		e.mu.Lock()
		if waited := time.Since(e.since); waited >= Patience {
			l := longest[e.what]
			l.For = e.what
			l.Waited = max(l.Waited, waited)
			if e.cause != nil && e.failedAt.After(failedAt[e.what]) {
				l.Cause = strings.ToValidUTF8(e.cause.Error(), "?") // it may quote any server
				failedAt[e.what] = e.failedAt
			}
			longest[e.what] = l
		}
		e.mu.Unlock()
	}
	return slices.SortedFunc(maps.Values(longest), func(a, b Lasting) int { return cmp.Compare(a.For, b.For) })
}
