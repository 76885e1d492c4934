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

// An Extent is a range of a file whose content a new layer sets. It starts at a multiple of
// BlockSize, and ends at such a multiple or at the end of the file.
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
	// Cumulative says that Extents also have what was written before the parent was made, as with a VM's mapped
	// memory. A block that equals Base then counts as not written anew, and its copy is confirmed only once.
	Cumulative bool
	// Removed says that the file no longer exists. Only Name may be set with it.
	Removed bool
	// Hot is the file's working set: whole blocks, each once, the most urgent first. Those that the layer
	// stores are at its beginning, in that order, so that a few requests fetch them.
	Hot []Extent
	// Gather stores all of Hot, even what an ancestor has. Data must then have those blocks outside Extents too.
	//
	// A template's resume then needs a fraction of the requests. It is off because it stores up to the whole working
	// set again. Turn it on for a snapshot that many hosts will resume. See journal/storing-working-sets-together.md.
	Gather bool

	// from is set in a merge, where the content comes from this file of an existing chain instead
	// of from Data.
	from *Image
	// common is how many of that chain's first layers the new layer's parent has too.
	common int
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
	return cmp.Or(in.checkHot(), CheckName(in.Name))
}

// blame adds the file's name to an error. It returns nil for nil.
func (in *Input) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", in.Name, err)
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
	// NewSpareScratch, if set, takes the place of NewScratch for all but the sums, which are 0.4% of the data. Its files
	// may refuse or drop any bytes with ErrNotKept. Each read of those then makes them again from the inputs,
	// which works until the context of Build ends.
	NewSpareScratch func() (Scratch, error)
	// Progress, if set, is called with the number of bytes just read. Many goroutines call it at
	// once.
	Progress func(n int64)
	// Workers limits how many cores are used. Each worker needs about 4 MiB of memory. The default
	// is all cores, and 32 workers for a merge.
	Workers int
	// Parent is the chain on which Build's layer will lie, or nil for a root. The layer points to the
	// blocks that Parent's files have, and does not store them again.
	Parent *Chain
	// Replaced is how many of Parent's last layers the layer must not point to, because Object.MoveOnto will replace them.
	Replaced int
	// Encrypt gives the layer a new random key. The child of an encrypted layer always gets one.
	//
	// The layer's object is then of no use without the key. That gain was not measured; it adds 8% to decoding,
	// and less than the noise to building. It is off because the caller must keep the key, without which the layer
	// is lost. Turn it on unless the data is public, as packages files and volume do. See
	// journal/layer-format-2.md and journal/encryption-keys.md.
	Encrypt bool
	// ConfirmLater, if set, lets the build go on before the store has shown the blocks that it leaves to
	// ancestors. Its Object must not be sealed unless ConfirmLater.Wait returns nil.
	//
	// A small layer is then built and uploaded without a wait for the store's reads. It is off because the caller must
	// build again after ErrUnconfirmed. Set it if the inputs can be read twice. See journal/durable-sooner.md.
	ConfirmLater *Confirmation

	chunkSize int // if set, it overrides chunkSizeFor
}

// Build makes a layer of some files. It stores each distinct block once, and reads from the store
// those that it leaves to an ancestor.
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
	job.ctx = ctx
	defer job.release()
	if b.NewSpareScratch != nil {
		job.remaker = newRemaker(ctx, job, inputs)
	}
	for group := range slices.Chunk(job.divide(inputs), batchesAtOnce) {
		err := job.add(ctx, group)
		if err != nil {
			return nil, err
		}
	}
	return job.finish()
}

// DataSize returns how many bytes a Builder reads from some inputs.
func DataSize(inputs []Input) int64 {
	var total int64
	for _, in := range inputs {
		total += dataIn(in.Extents)
		if in.Gather {
			total += dataIn(in.Hot) - dataIn(withData(in.Hot, in.Extents))
		}
	}
	return total
}

func dataIn(extents []Extent) (total int64) {
	for _, e := range extents {
		if !e.Zero {
			total += e.Length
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

// A buildJob is the state of one call of Build.
type buildJob struct {
	Builder
	ctx      context.Context // of Build, for the reads that outlast a batch
	object   *Object
	index    *index
	workers  []*worker
	dataSize int64
	known    *knownBlocks // nil until the first batches are added
	silent   sync.Map     // has the *index of each ancestor that the store has failed to send
	remaker  *remaker     // nil without NewSpareScratch

	numbering  sync.Mutex
	sums       spool // for the pages of sums, if the workers' own files are spare ones
	unnumbered []*batch
	blocks     blockTable
}

func (b Builder) begin(dataSize int64) *buildJob {
	job := &buildJob{Builder: b, object: &Object{}, index: &index{}, dataSize: dataSize}
	job.chunkSize = cmp.Or(b.chunkSize, chunkSizeFor(dataSize))
	var ancestors []Key
	if b.Parent != nil {
		job.index.depth = b.Parent.Depth()
		for _, x := range b.Parent.indexes {
			ancestors = append(ancestors, x.key)
			job.Encrypt = job.Encrypt || x.encrypted
		}
	}
	if job.Encrypt {
		job.object.Key = newKey()
		job.index.encrypted = true
		job.index.crypter = newCrypter(job.object.Key)
		job.index.ancestors = ancestors
	}
	// Growing the table would block all workers, so it starts with room for all blocks.
	job.blocks = blockTable{index: job.index, numbers: newSumTable(int(min(dataSize/BlockSize, maxRemembered)))}
	return job
}

func (job *buildJob) release() {
	for _, w := range job.workers {
		w.release()
	}
	if job.known != nil {
		job.known.release()
	}
}

// addWorkers adds workers until there are n.
func (job *buildJob) addWorkers(n int) error {
	for len(job.workers) < n {
		scratch, err := job.newWorkerScratch()
		if err != nil {
			return err
		}
		job.workers = append(job.workers, newWorker(job, scratch))
	}
	return nil
}

func (job *buildJob) newWorkerScratch() (_ Scratch, err error) {
	if job.remaker == nil {
		return job.NewScratch()
	}
	if job.sums.Scratch == nil {
		job.sums.Scratch, err = job.NewScratch()
		if err != nil {
			return nil, err
		}
	}
	return job.NewSpareScratch()
}

func (job *buildJob) mostWorkers() int { return cmp.Or(job.Workers, cores()) }

// batchesAtOnce is how many batches have their blocks' sums loaded at a time. It limits the memory
// for those sums to 8 MiB.
const batchesAtOnce = 1024

// divide gives each input a version, and returns their batches in the order in which they are stored: those of
// hidden files, those of working sets, and then the rest.
func (job *buildJob) divide(inputs []Input) []*batch {
	size := batchSizeFor(job.dataSize)
	var hidden, hot, cold []*batch
	for i := range inputs {
		in := &inputs[i]
		v := &version{name: in.Name, size: in.Size, mode: in.mode()}
		job.index.versions = append(job.index.versions, v)
		first, rest := in.divideByHeat()
		hot = append(hot, pass{in: in, version: v, extents: first, isHot: true, gathers: in.Gather}.split(size)...)
		others := pass{in: in, version: v, extents: rest}.split(size)
		if strings.HasPrefix(in.Name, HiddenPrefix) {
			hidden = append(hidden, others...)
		} else {
			cold = append(cold, others...)
		}
	}
	return slices.Concat(hidden, hot, cold)
}

// add packs some batches into the layer, and forgets them.
func (job *buildJob) add(ctx context.Context, batches []*batch) error {
	var loading sync.WaitGroup
	if job.known == nil {
		loading.Go(func() { job.known = job.loadKnownBlocks(ctx) })
	}
	err := loadSums(ctx, batches)
	loading.Wait()
	if err == nil {
		err = job.pack(ctx, batches)
	}
	if err != nil {
		return err
	}
	for _, s := range batches {
		job.index.chunks = append(job.index.chunks, s.chunks...)
		job.object.add(s.segments...)
		if s.isHot && len(s.chunks) > 0 {
			job.index.hot = len(job.index.chunks)
		}
	}
	clear(batches)
	return nil
}

// pack runs the workers until they have packed all the batches. They take the batches in order.
func (job *buildJob) pack(ctx context.Context, batches []*batch) error {
	busy := min(job.mostWorkers(), len(batches), 1+int(job.dataSize/MaxChunkSize))
	err := job.addWorkers(busy)
	if err != nil {
		return err
	}
	job.unnumbered = batches
	var taken atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for _, w := range job.workers[:busy] {
		group.Go(func() error {
			for ctx.Err() == nil {
				i := int(taken.Add(1)) - 1
				if i >= len(batches) {
					return nil
				}
				err := w.pack(ctx, batches[i])
				if err != nil {
					return batches[i].in.blame(err)
				}
			}
			return context.Cause(ctx)
		})
	}
	return group.Wait()
}

// finish appends the pages of sums and the tail after the chunks, and returns the object.
func (job *buildJob) finish() (*Object, error) {
	if len(job.blocks.page) > 0 {
		err := job.blocks.endPage(job.workers[0].sumsSpool())
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(job.index.versions, func(a, b *version) int { return strings.Compare(a.name, b.name) })
	for _, v := range job.index.versions {
		v.sortExtents()
	}
	job.index.listTargets(job.Parent)
	var first uint32
	for i := range job.index.chunks {
		job.index.chunks[i].first = first
		first += uint32(job.index.chunks[i].Size / BlockSize)
	}
	o := job.object
	o.index = job.index
	o.sums = job.blocks.numbers.sums
	o.add(job.blocks.pages...)
	err := o.addTail()
	if err != nil {
		return nil, err
	}
	return o, nil
}
