package layer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// An Extent is a range of a file that a new layer decides. It starts at a
// multiple of BlockSize, and ends at one or at the file's end.
type Extent struct {
	Offset, Length int64
	// Zero says that the range is zeros, so that it need not be read.
	Zero bool
}

// An Input is one file of a new layer.
type Input struct {
	Name string
	Size int64
	// Data must stay open and unchanged while the Object is in use.
	Data io.ReaderAt
	// Extents are in order. The holes between them mean "as in the parent".
	Extents []Extent
	// Whole says that nothing comes from the parent, so holes are zeros.
	Whole bool
	// Base, if set, is the parent's file. Blocks that equal it become holes.
	Base *Image
	// Removed says that the file no longer exists. Only Name may be set with it.
	Removed bool

	// from, if set, takes the place of Data in a merge.
	from *Image
}

func (in *Input) check() error {
	if in.Size < 0 || in.Size > maxFileSize || in.Whole && in.Base != nil {
		return fmt.Errorf("%s has an impossible size, or is both whole and based on another file", in.Name)
	}
	if in.Removed && (in.Size != 0 || in.Whole) {
		return fmt.Errorf("%s is removed, and so can have no content", in.Name)
	}
	var end int64
	for _, e := range in.Extents {
		if e.Offset < end || e.Length <= 0 || e.Length > in.Size-e.Offset {
			return fmt.Errorf("%s: the extent at byte %d is out of order or out of range", in.Name, e.Offset)
		}
		end = e.Offset + e.Length
		if e.Offset%BlockSize != 0 || end%BlockSize != 0 && end != in.Size {
			return fmt.Errorf("%s: the extent at byte %d is not made of %d-byte blocks", in.Name, e.Offset, BlockSize)
		}
	}
	return CheckName(in.Name)
}

func (in *Input) mode() mode {
	switch {
	case in.Removed:
		return modeRemoved
	case in.Whole:
		return modeWhole
	}
	return modeDiff
}

// rank orders the files of a layer. A block that several files have is stored
// among the blocks of the first, so the files that are fetched in bulk come first.
func (in *Input) rank() int {
	switch {
	case strings.HasPrefix(in.Name, HiddenPrefix):
		return 0
	case in.Name == "memory":
		return 1
	}
	return 2
}

// A Builder makes layers.
type Builder struct {
	// NewScratch is called up to once for each worker, one call at a time. The
	// caller closes those files when it has finished with the Object.
	NewScratch func() (Scratch, error)
	// Progress, if set, is told of the bytes read, by many goroutines.
	Progress func(n int64)
	// Workers bounds the cores that are used, at about 4 MiB each. The default is all.
	Workers int
	// Parent is the chain on which Build's layer will lie, or nil for a root.
	Parent *Chain
	// Encrypt gives the layer a new random key. The child of an encrypted layer always gets one.
	Encrypt bool

	chunkSize int // if set, it overrides chunkSizeFor
}

// Build makes a layer of some files. It stores each distinct block once.
func (b Builder) Build(ctx context.Context, inputs ...Input) (*Object, error) {
	inputs = slices.SortedFunc(slices.Values(inputs), func(a, b Input) int {
		return cmp.Or(cmp.Compare(a.rank(), b.rank()), strings.Compare(a.Name, b.Name))
	})
	for i := range inputs {
		err := inputs[i].check()
		if err != nil {
			return nil, err
		}
		if i > 0 && inputs[i].Name == inputs[i-1].Name {
			return nil, fmt.Errorf("two files are named %s", inputs[i].Name)
		}
	}
	job := b.begin(DataSize(inputs))
	defer job.release()
	for i := range inputs {
		err := job.addFile(ctx, &inputs[i])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", inputs[i].Name, err)
		}
	}
	return job.finish()
}

// DataSize returns how many bytes a Builder reads from some inputs.
func DataSize(inputs []Input) int64 {
	var total int64
	for _, in := range inputs {
		for _, e := range in.Extents {
			if !e.Zero {
				total += e.Length
			}
		}
	}
	return total
}

// chunkSizeFor gives a huge layer larger chunks, so that its index stays small.
func chunkSizeFor(dataSize int64) int {
	const enoughChunks = 1 << 20
	size := ChunkSize
	for size < MaxChunkSize && dataSize/int64(size) > enoughChunks {
		size *= 2
	}
	return size
}

// A buildJob is one layer in the making.
type buildJob struct {
	Builder
	object  *Object
	index   *index
	workers []*worker

	numbering  sync.Mutex
	unnumbered []*share
	blocks     blockTable
}

func (b Builder) begin(dataSize int64) *buildJob {
	job := &buildJob{Builder: b, object: &Object{}, index: &index{}}
	job.chunkSize = cmp.Or(b.chunkSize, chunkSizeFor(dataSize))
	var ancestors []Key
	if b.Parent != nil {
		for _, x := range b.Parent.indexes {
			ancestors = append(ancestors, x.key)
			job.Encrypt = job.Encrypt || x.encrypted
		}
	}
	if job.Encrypt {
		job.object.Key = newKey()
		job.index.encrypted = true
		job.index.sealer = newSealer(job.object.Key)
		job.index.ancestors = ancestors
	}
	// The workers wait for each other while the table grows, so it starts with room for all blocks.
	job.blocks = blockTable{index: job.index, numbers: newSumTable(int(min(dataSize/BlockSize, maxRemembered)))}
	return job
}

func (job *buildJob) release() {
	for _, w := range job.workers {
		w.release()
	}
}

// addWorkers adds workers until there are n.
func (job *buildJob) addWorkers(n int) error {
	for len(job.workers) < n {
		scratch, err := job.NewScratch()
		if err != nil {
			return err
		}
		job.workers = append(job.workers, newWorker(job, scratch))
	}
	return nil
}

// sharesAtOnce bounds the memory for the sums that shares are compared with, to 8 MiB.
const sharesAtOnce = 1024

func (job *buildJob) addFile(ctx context.Context, in *Input) error {
	v := &version{name: in.Name, size: in.Size, mode: in.mode()}
	job.index.versions = append(job.index.versions, v)
	for batch := range slices.Chunk(split(in, v), sharesAtOnce) {
		err := loadSums(ctx, in, batch)
		if err == nil {
			err = job.pack(ctx, batch)
		}
		if err != nil {
			return err
		}
		for i, s := range batch {
			job.index.chunks = append(job.index.chunks, s.chunks...)
			job.object.add(s.segments...)
			batch[i] = nil
		}
	}
	return nil
}

// pack has the workers take the shares in order.
func (job *buildJob) pack(ctx context.Context, shares []*share) error {
	busy := min(cmp.Or(job.Workers, cores()), len(shares))
	err := job.addWorkers(busy)
	if err != nil {
		return err
	}
	job.unnumbered = shares
	var taken atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for _, w := range job.workers[:busy] {
		group.Go(func() error {
			for ctx.Err() == nil {
				i := int(taken.Add(1)) - 1
				if i >= len(shares) {
					return nil
				}
				err := w.pack(ctx, shares[i])
				if err != nil {
					return err
				}
			}
			return context.Cause(ctx)
		})
	}
	return group.Wait()
}

// finish puts the sums and the tail behind the chunks.
func (job *buildJob) finish() (*Object, error) {
	if len(job.blocks.page) > 0 {
		err := job.blocks.endPage(&job.workers[0].spool)
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(job.index.versions, func(a, b *version) int { return strings.Compare(a.name, b.name) })
	o := job.object
	o.index = job.index
	o.add(job.blocks.pages...)
	err := o.addTail()
	if err != nil {
		return nil, err
	}
	return o, nil
}
