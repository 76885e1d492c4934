package tables

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/threads"
	"github.com/tidemark/tidemark/internal/engine"
)

// Trees share nothing but their pool, so a large batch can be applied to all of them at once. Rows that
// only extend a table, as a checkpoint's do, are divided further: each part becomes a tree, and those are then joined.

// LoadBytes is a size of batch that keeps eight cores busy in a Loader.
const LoadBytes = 4 << 20

// partBytes is the least size of a part. Each leaves one page partly empty.
var partBytes = LoadBytes / 8

// A job is some writes to one tree, in order.
type job struct {
	tree   *tree
	starts []int // the writes' offsets in their batch
	bytes  int
	rows   int64 // how many it has added, less those that it has deleted

	// unsorted is false as long as all the writes are puts with rising keys.
	unsorted bool
	lastKey  []byte
	// A job with a trunk fills a new tree, which then joins that one at a seam.
	trunk *tree
	seam  bound
}

// A division has the writes of a batch by table.
type division [256]job

var packers = sync.Pool{New: func() any { return new(packer) }}

// A Loader applies the large batches of a start. It keeps its buffers for the next, and its zero value is ready.
type Loader struct{ division division }

// Apply is [Tables.Apply] on all of the process's cores.
func (l *Loader) Apply(t *Tables, batch *engine.Batch) error {
	d := &l.division
	if err := d.divide(batch); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed || len(t.views) > 0 {
		return t.applyLocked(batch)
	}
	t.rows.load(batch, d)
	return nil
}

func (d *division) divide(batch *engine.Batch) error {
	for table := range d {
		d[table] = job{starts: d[table].starts[:0]}
	}
	for at := 0; at < len(batch.Bytes()); {
		op, key, _, next := batch.At(at)
		if next == 0 {
			return engine.ErrCorruptBatch
		}
		if len(key) == 0 {
			return errEmptyKey
		}
		j := &d[key[0]]
		if !j.unsorted {
			j.unsorted = op != engine.Put || bytes.Compare(key, j.lastKey) <= 0
			j.lastKey = key
		}
		j.starts = append(j.starts, at)
		j.bytes += next - at
		at = next
	}
	return nil
}

func (f *forest) load(batch *engine.Batch, d *division) {
	var jobs []*job
	for table := range d {
		if j := &d[table]; len(j.starts) > 0 {
			j.tree = f.ensureTree(byte(table))
			jobs = append(jobs, j.split(batch)...)
		}
	}
	f.pool.loading = true
	var workers errgroup.Group
	workers.SetLimit(threads.Most())
	longestFirst := func(a, b *job) int { return cmp.Compare(len(b.starts), len(a.starts)) }
	for _, j := range slices.SortedFunc(slices.Values(jobs), longestFirst) {
		workers.Go(func() error {
			j.run(batch)
			return nil
		})
	}
	_ = workers.Wait() // no job fails
	f.pool.loading = false
	for _, j := range jobs {
		f.rows += j.rows
		if j.trunk != nil {
			j.trunk.join(j.seam, j.tree)
		}
	}
}

// split returns the parts of a table's job, in order.
func (j *job) split(batch *engine.Batch) []*job {
	key := func(i int) []byte {
		_, key, _, _ := batch.At(j.starts[i])
		return key[1:]
	}
	count := min(j.bytes/partBytes, len(j.starts))
	if j.unsorted || count < 2 || !j.tree.endsBefore(key(0)) {
		return []*job{j}
	}
	parts := make([]*job, count)
	for i := range parts {
		from, to := i*len(j.starts)/count, (i+1)*len(j.starts)/count
		part := &job{tree: j.tree, starts: j.starts[from:to]}
		if i > 0 {
			part.tree = newTree(j.tree.pool)
			part.trunk = j.tree
			part.seam = boundBetween(key(from-1), key(from))
		}
		parts[i] = part
	}
	return parts
}

func (j *job) run(batch *engine.Batch) {
	t := j.tree
	own := packers.Get().(*packer)
	t.packer = own
	for starts := range slices.Chunk(j.starts, mostLanes) {
		j.apply(batch, starts)
	}
	t.packer = &t.pool.packer
	packers.Put(own)
}

// apply makes up to mostLanes writes, whose searches wait for memory together.
func (j *job) apply(batch *engine.Batch, starts []int) {
	if j.unsorted && !j.tree.isSmall() {
		j.prefetch(batch, starts)
	}
	var rows int64
	for _, at := range starts {
		op, key, value, _ := batch.At(at)
		rows += j.tree.apply(op, key[1:], value)
	}
	j.rows += rows
}

func (j *job) prefetch(batch *engine.Batch, starts []int) {
	var s search
	var keys [mostLanes][]byte
	for i, at := range starts {
		_, keys[i], _, _ = batch.At(at)
		if j.tree.mayBeUncached(keys[i][1:]) {
			s.add(i, j.tree, keys[i][1:])
		}
	}
	s.run(keys[:])
}

// endsBefore reports whether all of the tree's keys are below one.
func (t *tree) endsBefore(key []byte) bool {
	if t.empty() {
		return true
	}
	at, p := t.find(key)
	i, _ := t.search(p, key)
	return t.isLast(at) && i == int(p.count)
}

// join takes the pages of a tree whose keys are all higher.
func (t *tree) join(seam bound, higher *tree) {
	for n, pages := range higher.nodes.items {
		if n > 0 {
			seam = higher.nodes.bound(n)
		}
		t.nodes.insert(t.nodes.len(), seam, pages)
	}
}
