// Package resume gets a VM's memory to the host before the VM asks for it. Without that, each page
// fault of a cold resume would wait for the store, one after another. docs/internals/resume.md
// describes it for operators, and journal/working-sets.md says why it works this way.
//
// Nothing here is needed for correctness. Every byte that the package pushes is read and verified
// through the mapped file's own chain, and a fault never waits for it.
package resume

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/family"
	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/volume/cache"
)

// reloadAfter is how long we assume that a pushed working set stays in the page cache.
const reloadAfter = 10 * time.Second

// A Scan returns the pages of a memory file that are in a process's page tables. It fails if the process does not map the file.
type Scan func() ([]uint32, error)

// Options configure a Prefetcher.
type Options struct {
	// Push puts whole pages of a memory file into the kernel's page cache: that of one of its bases, unless that is nil.
	Push func(image *volume.Image, base *family.Base, runs []fusedev.Pages) error
	// With ShareMemory, a VMM is expected to map the base that Families chooses.
	Families    *family.Families
	ShareMemory bool
	// Watch returns the Scan of a process. It must not wait.
	Watch func(pid int, image *volume.Image) Scan
	// MakeExact is called once for the process that has resumed a volume's VM. From then on, if
	// possible, a Scan has only the pages that the VM uses, and not their neighbours.
	MakeExact func(ctx context.Context, v *volume.Volume, pid int)
	// FillRate is the host's budget for the background fill, in bytes a second. With zero, nothing is filled.
	FillRate int64
	// FillLimit is the most bytes that are filled for one memory file, or for the disks of one volume.
	FillLimit int64
	// Cores says whether the host has any to spare.
	Cores *IdleMeter
	Log   *slog.Logger
}

// A Prefetcher works for all the volumes of a host. It is safe for concurrent use.
type Prefetcher struct {
	o      Options
	stages *stages
	budget *budget
	cores  *IdleMeter
	// These are semaphores. decoding limits the goroutines that decode working sets, and following
	// limits those that prefetch after a read or a fault.
	decoding  *semaphore.Weighted
	following chan struct{}

	mu       sync.Mutex
	images   map[*volume.Image]*memory
	learners map[*volume.Volume]*learner
	disks    map[*volume.Volume]*disks
}

// A job is the prefetching for one memory file, or for the disks of one volume.
type job struct {
	*Prefetcher
	log    *slog.Logger
	ctx    context.Context // ends when the image is released, or the volume is closed
	cancel context.CancelFunc
	filled atomic.Int64 // the bytes that its fills have requested
}

func (p *Prefetcher) newJob(about ...any) *job {
	j := &job{Prefetcher: p, log: p.o.Log.With(about...)}
	j.ctx, j.cancel = context.WithCancel(context.Background())
	return j
}

// A memory is the state of one mapped file, which forks share.
type memory struct {
	*job
	image *volume.Image

	// opened is closed once chain has been assigned. chain is nil if there is nothing to read.
	opened chan struct{}
	chain  *cache.Chain
	// listed is closed once the working set has been read into set.
	listed chan struct{}
	set    workingSet
	// pushing is the set of neighbourhoods that are being pushed.
	pushing sync.Map
	target  atomic.Pointer[target]
	// wasCorrected is set once a fault has changed the target.
	wasCorrected atomic.Bool
	// ownDecoding keeps this file's decoding to half of the cores. Its VMM is starting meanwhile, at a lower priority than ours.
	ownDecoding *semaphore.Weighted

	// isUsed is set once a process has shown interest in the file. Until then nothing is decoded or filled.
	isUsed atomic.Bool
	// working counts the stages that are being fetched or pushed, and faulted counts all faults.
	working, faulted atomic.Int64

	mu          sync.Mutex
	loading     bool
	isLoadStale bool // the load that is under way must be repeated
	loadedAt    time.Time
	fetched     map[region]bool
	faults      map[region]int // since the region was last pushed
}

// New returns a Prefetcher that has nothing to do yet.
func New(o Options) *Prefetcher {
	return &Prefetcher{
		o:         o,
		stages:    newStages(),
		budget:    newBudget(o.FillRate),
		cores:     o.Cores,
		decoding:  semaphore.NewWeighted(coreCount()),
		following: make(chan struct{}, maxFollowing),
		images:    map[*volume.Image]*memory{},
		learners:  map[*volume.Volume]*learner{},
		disks:     map[*volume.Volume]*disks{},
	}
}

func coreCount() int64 { return int64(min(runtime.GOMAXPROCS(0), runtime.NumCPU())) }

// Start fetches what a volume that has just been opened needs first, and returns at once.
// The rest waits until a process uses the volume, since many are opened only to be saved or inspected.
func (p *Prefetcher) Start(v *volume.Volume) {
	p.WatchDisks(v)
	if v.Mapped() == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	m, isNew := p.memoryOf(v.Mapped())
	p.learners[v] = newLearner(m, v)
	if isNew {
		go func() {
			p.cores.IsBusy() // this starts a new measuring period
			m.open()
			m.report("fetching a working set", m.fetchStage(0))
		}()
	}
}

// use loads the working set, unless that was just done, and after the first time fills the cache. It returns at once.
func (m *memory) use() {
	wasUsed := m.isUsed.Swap(true)
	mustLoad := m.beginLoad()
	if !mustLoad && wasUsed {
		return
	}
	if !wasUsed {
		go func() { m.report("pushing captured pages", m.pushCaptured()) }()
	}
	go func() {
		<-m.listed
		if mustLoad && m.o.ShareMemory && !m.wasCorrected.Load() {
			m.aim(m.o.Families.Choose(m.ctx, m.image))
		}
		for ; mustLoad; mustLoad = m.endLoad() {
			m.report("loading a working set", m.load())
		}
		if !wasUsed {
			m.fillMemory()
		}
	}()
}

// WatchDisks makes the reads of a volume's writable files fetch ahead, until Forget.
func (p *Prefetcher) WatchDisks(v *volume.Volume) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.disks[v] = &disks{job: p.newJob("volume", v.Name()), reads: map[region]int{}}
}

// Adopt is like Start, for a memory file that an earlier server had open. Its VMs are already
// running, so only the background fill continues. No working set is learnt from them, because the
// order in which they touched their pages is lost.
func (p *Prefetcher) Adopt(image *volume.Image) {
	p.mu.Lock()
	defer p.mu.Unlock()
	m, isNew := p.memoryOf(image)
	if isNew {
		m.isUsed.Store(true)
		go func() {
			m.open()
			m.fillMemory()
		}()
	}
}

// memoryOf returns the state of an image, and creates it if necessary. The caller must hold p.mu,
// and must call open if the state is new.
func (p *Prefetcher) memoryOf(image *volume.Image) (m *memory, isNew bool) {
	m = p.images[image]
	if m != nil {
		return m, false
	}
	m = &memory{
		job: p.newJob("head", image.Head()), image: image, ownDecoding: semaphore.NewWeighted(max(1, coreCount()/2)),
		opened: make(chan struct{}), listed: make(chan struct{}),
		fetched: map[region]bool{}, faults: map[region]int{},
	}
	m.target.Store(&target{own: &pushedPages{}})
	p.images[image] = m
	return m, true
}

// Release ends all work on a memory file that nobody uses any more.
func (p *Prefetcher) Release(image *volume.Image) {
	p.mu.Lock()
	defer p.mu.Unlock()
	m := p.images[image]
	if m != nil {
		m.cancel()
		delete(p.images, image)
	}
}

// stateOf returns the state of an image, or nil if it has none.
func (p *Prefetcher) stateOf(image *volume.Image) *memory {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.images[image]
}

// readable returns the state of an image whose chain is open, or nil.
func (p *Prefetcher) readable(image *volume.Image) *memory {
	m := p.stateOf(image)
	if m == nil || !isClosed(m.opened) || m.chain == nil {
		return nil
	}
	return m
}

// report logs why some prefetching was abandoned. The VM only runs slower, and if the failure
// persists, the VM's own reads report it.
func (j *job) report(work string, err error) {
	isOver := j.ctx.Err() != nil || errors.Is(err, volume.ErrClosed) || errors.Is(err, client.ErrReleased)
	if err != nil && !isOver {
		j.log.Warn("gave up "+work, "error", err)
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
