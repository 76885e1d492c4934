// Package ancestors merges the common ancestors of a host's forks once, for all of them.
//
// A Copy is a short chain with the same files as the first layers of a long one. It is made from those layers
// alone, so any chain that begins with them can go on from it, and no fork's own bytes reach another.
// See journal/shared-merges.md.
package ancestors

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
)

const (
	// trunkDepth is where a Copy of more layers is divided in two. Cousins differ only in their last few
	// layers, so they share the lower part.
	trunkDepth = 32
	// linger is how long a Copy outlasts its last user. A search closes one generation before it opens the next.
	linger = 20 * time.Second
	// mostTraces bounds the copies that a Table remembers.
	mostTraces = 8192
)

// errStopped is the outcome of a Copy that was asked for after the Table's tasks had ended.
var errStopped = errors.New("the agent is stopping")

// A Chain is a stack of layers, which stays held until its last user releases it.
type Chain interface {
	Retain()
	Release()
	Trace() Trace
}

// A Trace is what it takes to pin a chain again. After its release, a Copy lasts as long as the snapshots that lie on it.
type Trace struct {
	Head string
	Key  []byte
}

// A Scope says who may share a Copy. Its layers count against a namespace's quota, and only a hold of that namespace reaches them.
type Scope struct{ Namespace, GrantedNamespace string }

// A Request asks for a Copy of the first layers of a chain.
type Request[C Chain] struct {
	Scope
	Original C
	Layers   []*api.Layer // those of Original to copy
	// Merge makes a chain with the files of Original's first layers, of which there are depth. If onto is
	// set, that Copy is finished, and the new chain must be its chain and one more layer.
	Merge func(ctx context.Context, depth int, onto *Copy[C]) (C, error)
	// Recall holds a chain that an earlier Merge has made. After any error, it is merged again.
	Recall func(context.Context, Trace) (C, error)
}

type key struct {
	Scope
	head string // the last of the layers that are copied
}

// A Table has the copies that a host is making or holds. It is safe for concurrent use.
type Table[C Chain] struct {
	ctx   context.Context
	start func(task func()) bool

	mu      sync.Mutex
	copies  map[key]*Copy[C]
	traces  map[key]Trace            // of the copies that have been finished
	leaving map[*time.Timer]*Copy[C] // each timer ends one use
}

// NewTable returns a Table whose merges end with ctx. It runs each with start, which may refuse.
func NewTable[C Chain](ctx context.Context, start func(task func()) bool) *Table[C] {
	return &Table[C]{ctx: ctx, start: start, copies: map[key]*Copy[C]{}, traces: map[key]Trace{}, leaving: map[*time.Timer]*Copy[C]{}}
}

// A Copy stands for the first layers of a chain.
type Copy[C Chain] struct {
	// Covers is the number of those layers.
	Covers int
	// Chain is valid once Await has succeeded, and until Leave.
	Chain C

	table  *Table[C]
	key    key
	onto   *Copy[C] // the one on which it was merged, or nil
	cancel context.CancelFunc
	done   chan struct{} // closed once onto, Chain and err are set
	err    error
	users  int // guarded by the Table's lock
}

// Join returns the Copy that a request asks for, and begins to make it if nobody has. The caller must call Leave.
func (t *Table[C]) Join(r Request[C]) *Copy[C] {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.join(r, len(r.Layers))
}

func (t *Table[C]) join(r Request[C], depth int) *Copy[C] {
	k := key{r.Scope, r.Layers[depth-1].Id}
	if c := t.copies[k]; c != nil {
		c.users++
		return c
	}
	ctx, cancel := context.WithCancel(t.ctx)
	c := &Copy[C]{Covers: depth, table: t, key: k, cancel: cancel, done: make(chan struct{}), users: 1}
	r.Original.Retain()
	if t.start(func() { c.run(ctx, r) }) {
		t.copies[k] = c
		return c
	}
	r.Original.Release()
	c.err = errStopped
	close(c.done)
	return c
}

// joinBelow returns the Copy on which to merge so many of a request's layers, or nil.
func (t *Table[C]) joinBelow(r Request[C], depth int) *Copy[C] {
	t.mu.Lock()
	defer t.mu.Unlock()
	for below := depth - 1; below > 0; below-- {
		k := key{r.Scope, r.Layers[below-1].Id}
		if _, isFinished := t.traces[k]; isFinished || t.copies[k] != nil {
			return t.join(r, below)
		}
	}
	if depth > trunkDepth {
		return t.join(r, trunkDepth)
	}
	return nil
}

// Covered returns how many of a chain's first layers a finished Copy stands for. That may have been deleted since.
func (t *Table[C]) Covered(scope Scope, layers []*api.Layer) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	for depth := len(layers); depth > 0; depth-- {
		if _, isFinished := t.traces[key{scope, layers[depth-1].Id}]; isFinished {
			return depth
		}
	}
	return 0
}

func (t *Table[C]) traceOf(k key) (_ Trace, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	trace, found := t.traces[k]
	return trace, found
}

// remember drops any other Trace if there are too many.
func (t *Table[C]) remember(k key, trace Trace) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for other := range t.traces {
		if len(t.traces) < mostTraces {
			break
		}
		delete(t.traces, other)
	}
	t.traces[k] = trace
}

func (c *Copy[C]) run(ctx context.Context, r Request[C]) {
	defer close(c.done)
	defer r.Original.Release()
	c.Chain, c.err = c.recallOrMerge(ctx, r)
	if c.err != nil {
		c.Forget()
		return
	}
	c.table.remember(c.key, c.Chain.Trace())
}

func (c *Copy[C]) recallOrMerge(ctx context.Context, r Request[C]) (none C, _ error) {
	if trace, found := c.table.traceOf(c.key); found {
		if recalled, err := r.Recall(ctx, trace); err == nil {
			return recalled, nil
		}
	}
	c.onto = c.table.joinBelow(r, c.Covers)
	if c.onto != nil {
		if err := c.onto.Await(ctx); err != nil {
			return none, err
		}
	}
	return r.Merge(ctx, c.Covers, c.onto)
}

// Await returns once the Copy is finished, or with the reason why it is not.
func (c *Copy[C]) Await(ctx context.Context) error {
	select {
	case <-c.done:
		return c.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Forget makes the next Join begin anew. It is for a Copy that has proved useless, and leaves its users as they are.
func (c *Copy[C]) Forget() {
	t := c.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.copies[c.key] == c {
		delete(t.copies, c.key)
		delete(t.traces, c.key)
	}
}

// Leave undoes one Join. A Copy that nobody joins again soon is cancelled, or released.
func (c *Copy[C]) Leave() {
	t := c.table
	t.mu.Lock()
	defer t.mu.Unlock()
	var timer *time.Timer
	timer = time.AfterFunc(linger, func() {
		t.mu.Lock()
		_, isDue := t.leaving[timer] // unless DropUnused has come first
		delete(t.leaving, timer)
		t.mu.Unlock()
		if isDue {
			c.drop()
		}
	})
	t.leaving[timer] = c
}

// DropUnused ends the copies that everybody has left, without waiting for more users.
func (t *Table[C]) DropUnused() {
	t.mu.Lock()
	leaving := t.leaving
	t.leaving = map[*time.Timer]*Copy[C]{}
	t.mu.Unlock()
	for timer, c := range leaving {
		timer.Stop()
		c.drop()
	}
}

// drop ends one use. After the last, it releases the chain and the Copy below.
func (c *Copy[C]) drop() {
	t := c.table
	t.mu.Lock()
	c.users--
	isLast := c.users == 0
	if isLast && t.copies[c.key] == c {
		delete(t.copies, c.key)
	}
	t.mu.Unlock()
	if !isLast {
		return
	}
	c.cancel()
	<-c.done
	if c.err == nil {
		c.Chain.Release()
	}
	if c.onto != nil {
		c.onto.drop()
	}
}
