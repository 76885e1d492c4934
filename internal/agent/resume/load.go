package resume

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

const (
	// A file of up to smallFile bytes is assumed to be the state of the VM's devices.
	smallFile = 8 << 20
	// maxFetchedFiles limits how many small files are prefetched, and of how many disks the first sector.
	maxFetchedFiles = 8
	// maxRun is the most bytes that are fetched and decoded in one step. They fit in one request.
	maxRun = 1000 << 10
	// streams is how many such steps run at once for one working set.
	streams = 128
)

const (
	// maxPushDelay is how long a busy host delays pushing a stage, to leave the cores to the VMs that are starting.
	maxPushDelay = 2 * time.Second
	// hungryFaults is after how many faults it pushes the stage all the same. They have then cost about a quarter of what the push will.
	hungryFaults = 128
	// turnInterval is how often a stage that waits looks at the faults and the cores.
	turnInterval = 10 * time.Millisecond
)

// open opens the chain, and reads the working set's list.
func (m *memory) open() {
	defer close(m.listed)
	m.chain = m.image.Chain()
	close(m.opened)
	if m.chain == nil {
		return
	}
	m.fetchSmallFiles()
	set, err := readWorkingSet(m.ctx, m.chain, m.image.Size())
	m.report("reading a working set", err)
	m.set = set
	if len(set) > 0 {
		m.fetchFirstSectors()
	}
}

// readWorkingSet returns nil if the chain has none.
func readWorkingSet(ctx context.Context, chain *cache.Chain, memorySize int64) (workingSet, error) {
	list := chain.Layers().Image(ListFile)
	if list == nil {
		return nil, nil
	}
	data := make([]byte, min(list.Size, maxListBytes))
	if err := chain.ReadAt(ctx, ListFile, data, 0); err != nil {
		return nil, err
	}
	return decodeWorkingSet(data, memorySize), nil
}

// fetchSmallFiles starts to fetch the state of the VM's devices, which the VMM reads before any memory.
func (m *memory) fetchSmallFiles() {
	m.fetchBeginnings(smallFile, func(file *layer.Image) bool { return file.Size <= smallFile })
}

// fetchFirstSectors starts to fetch the disks' partition tables, which QEMU reads before it resumes its VM.
func (m *memory) fetchFirstSectors() {
	m.fetchBeginnings(layer.BlockSize, func(file *layer.Image) bool { return file.Size > smallFile })
}

// fetchBeginnings starts to fetch the first bytes of some of the files beside the memory.
func (m *memory) fetchBeginnings(length int64, isWanted func(*layer.Image) bool) {
	files := slices.DeleteFunc(m.chain.Layers().Images(), func(file *layer.Image) bool {
		return !isWanted(file) || file.Hidden() || file.Name == m.image.Name()
	})
	for _, file := range files[:min(len(files), maxFetchedFiles)] {
		go func() {
			err := m.chain.Prefetch(m.ctx, file.Name, []layer.Extent{{Length: length}}, cache.Soon)
			m.report("fetching "+file.Name, err)
		}()
	}
}

// beginLoad reports whether the caller must load the working set. Forks that are opened together load it once.
func (m *memory) beginLoad() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.loading || time.Since(m.loadedAt) < reloadAfter {
		return false
	}
	m.loading = true
	return true
}

// endLoad reports whether the caller must load the working set once more.
func (m *memory) endLoad() (mustRepeat bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.loading, m.isLoadStale = m.isLoadStale, false
	m.loadedAt = time.Now()
	return m.loading
}

// loadAgain is for a working set that has been pushed to the wrong file.
func (m *memory) loadAgain() {
	m.mu.Lock()
	m.isLoadStale = m.loading
	wasLoaded := !m.loadedAt.IsZero()
	m.loadedAt = time.Time{}
	m.mu.Unlock()
	if wasLoaded {
		m.use()
	}
}

func (m *memory) mustRepeatLoad() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.isLoadStale
}

// stage returns the runs of one stage of the working set, which may have none.
func (m *memory) stage(stage int) []layer.Extent {
	if stage > lastStage {
		return nil
	}
	start := 0
	if stage > 0 {
		start = stageEnds[stage-1]
	}
	return runsOf(m.set[min(start, len(m.set)):min(stageEnds[stage], len(m.set))])
}

// load brings in the working set, one stage after another. Fetching runs one stage ahead of pushing,
// because it costs a quarter of the CPU and saves the VM from waiting for the store.
func (m *memory) load() error {
	if len(m.set) == 0 {
		return nil
	}
	m.target.Load().own.forgetAll() // an earlier load may have been long ago
	var fetching errgroup.Group
	for stage := 0; len(m.stage(stage)) > 0 && (stage == 0 || !m.mustRepeatLoad()); stage++ {
		isDue := m.awaitTurn(stage)
		if !isDue {
			break
		}
		pushed := make(chan error, 1)
		go func() { pushed <- m.pushStage(stage) }()
		fetching.Go(func() error { return m.fetchStage(stage + 1) })
		if err := <-pushed; err != nil {
			return err
		}
	}
	return fetching.Wait()
}

// awaitTurn reports whether to push a stage. A busy host waits until its VMs show by their faults that they have
// got that far. After a while it pushes the stage anyway, unless it is optional, and its pages are then read on faults.
func (m *memory) awaitTurn(stage int) (isDue bool) {
	hungryAt := m.faulted.Load() + hungryFaults
	deadline := time.Now().Add(maxPushDelay)
	for stage > 0 && m.cores.IsBusy() && m.faulted.Load() < hungryAt {
		if time.Now().After(deadline) {
			return stage < optionalStage
		}
		if !clock.Sleep(m.ctx, turnInterval) {
			return false
		}
	}
	return true
}

func (m *memory) fetchStage(stage int) error {
	return m.inStage(stage, func(ranges []layer.Extent) error {
		return m.chain.Prefetch(m.ctx, m.image.Name(), ranges, cache.Soon)
	})
}

func (m *memory) pushStage(stage int) error { return m.inStage(stage, m.push) }

// inStage does some work on a stage. On a strained host, that on the earlier stages of all working sets comes first.
func (m *memory) inStage(stage int, work func([]layer.Extent) error) error {
	ranges := m.stage(stage)
	if len(ranges) == 0 {
		return nil
	}
	m.working.Add(1)
	defer m.working.Add(-1)
	leave := m.stages.enter(stage)
	defer leave()
	if m.chain.IsStrained() {
		m.stages.yield(m.ctx, stage)
	}
	return work(ranges)
}

// push fetches some ranges of the memory file, the earlier ones first, and puts them into the page cache.
// It leaves out the pages that are there already.
func (m *memory) push(ranges []layer.Extent) error {
	to := m.target.Load()
	pages, release := to.claim(ranges)
	defer release()
	plan := m.plan(to, pages)
	group, ctx := errgroup.WithContext(m.ctx)
	group.SetLimit(streams)
	group.Go(func() error {
		return m.pushBatch(to, func(b *batch) error { return addPieces(b, plan.zeros, nil) })
	})
	for _, run := range plan.runs() {
		group.Go(func() error { return m.loadRun(ctx, plan, run) })
	}
	return group.Wait()
}

// A plan says where some pages of a memory file are stored.
type plan struct {
	to     *target
	pieces map[*layer.Chunk][]layer.Piece
	// places has, for each chunk, the index of the first requested range that needs it. A lower
	// index is more urgent.
	places map[*layer.Chunk]int
	zeros  []layer.Piece
}

func (m *memory) file() *layer.Image { return m.chain.Layers().Image(m.image.Name()) }

func (m *memory) plan(to *target, ranges []layer.Extent) *plan {
	p := &plan{to: to, pieces: map[*layer.Chunk][]layer.Piece{}, places: map[*layer.Chunk]int{}}
	for place, run := range ranges {
		for piece := range m.file().Pieces(run.Offset, run.Length) {
			if piece.Chunk == nil {
				p.zeros = append(p.zeros, piece)
				continue
			}
			if p.pieces[piece.Chunk] == nil {
				p.places[piece.Chunk] = place
			}
			p.pieces[piece.Chunk] = append(p.pieces[piece.Chunk], piece)
		}
	}
	return p
}

// runs groups the chunks into runs that can each be fetched with one request, and returns the most
// urgent run first.
func (p *plan) runs() [][]*layer.Chunk {
	chunks := layer.SortChunks(slices.Collect(maps.Keys(p.pieces)))
	runs := slices.Collect(layer.Runs(chunks, maxRun, layer.SmallGap))
	firstPlace := func(run []*layer.Chunk) int {
		first := maxPages
		for _, chunk := range run {
			first = min(first, p.places[chunk])
		}
		return first
	}
	slices.SortFunc(runs, func(a, b []*layer.Chunk) int { return cmp.Compare(firstPlace(a), firstPlace(b)) })
	return runs
}

// loadRun fetches some chunks, and pushes the pages that the plan wants of them.
func (m *memory) loadRun(ctx context.Context, p *plan, run []*layer.Chunk) error {
	var ranges []layer.Extent
	for _, chunk := range run {
		piece := p.pieces[chunk][0]
		ranges = append(ranges, layer.Extent{Offset: piece.Offset, Length: piece.Length})
	}
	err := m.chain.Prefetch(ctx, m.image.Name(), ranges, cache.Soon)
	if err != nil {
		return err
	}
	giveBack, err := m.takeCore(ctx)
	if err != nil {
		return err
	}
	// The read of a damaged chunk retries for ever, so we give up our decoding slot after a while.
	// Otherwise the read would keep other volumes from decoding.
	defer giveBack()
	timer := time.AfterFunc(maxYield, giveBack)
	defer timer.Stop()
	return m.pushBatch(p.to, func(b *batch) error {
		return m.chain.Layers().Read(ctx, run, func(chunk *layer.Chunk, data []byte) error {
			return addPieces(b, p.pieces[chunk], data)
		})
	})
}

// takeCore waits for a turn to decode. Its result may be called more than once.
func (m *memory) takeCore(ctx context.Context) (giveBack func(), err error) {
	if err := m.ownDecoding.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := m.decoding.Acquire(ctx, 1); err != nil {
		m.ownDecoding.Release(1)
		return nil, err
	}
	return sync.OnceFunc(func() {
		m.decoding.Release(1)
		m.ownDecoding.Release(1)
	}), nil
}

// addPieces adds some pieces of one chunk to a batch. If the chunk's data is nil, they are zeros.
func addPieces(b *batch, pieces []layer.Piece, data []byte) error {
	for _, piece := range pieces {
		err := b.add(piece.Offset, piece.Length, func(p []byte, offset int64) error {
			if data == nil {
				clear(p)
			} else {
				copy(p, data[piece.Skip+offset-piece.Offset:])
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
