package resume

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/layer"
)

const (
	// minInterval is the shortest time between two scans of a VMM's page tables. Comparing the
	// scans shows the order in which the VM first touched its pages.
	minInterval = 20 * time.Millisecond
	// After watchFor, the page tables are scanned only when a checkpoint is taken.
	watchFor = time.Minute
	// mapWithin is how long after opening a volume's file a process may take to map its memory.
	mapWithin = 10 * time.Second
	// maxCandidates bounds the processes that are watched for one volume.
	maxCandidates = 4
)

// A learner finds out which pages the VM of one volume touches. Pushed pages cause no faults that
// the agent would see, so it reads the VMM's page tables. Forks share a memory file, but each has
// its own learner, so that a checkpoint never reveals what another fork's VM has done.
type learner struct {
	memory *memory
	volume *volume.Volume
	ctx    context.Context // ends when the volume is closed
	cancel context.CancelFunc

	mu         sync.Mutex
	candidates map[int]Scan
	vmm        int // the first of the candidates that mapped the memory file, or 0
	scanVMM    Scan
	touched    workingSet
	isTouched  []uint64   // has a bit for each of the same pages
	recorded   workingSet // what a Review last wrote, or nil
	// began is when the VMM was found, and reviewed is when Review last looked at it.
	began, reviewed time.Time
}

func newLearner(m *memory, v *volume.Volume) *learner {
	l := &learner{memory: m, volume: v, candidates: map[int]Scan{}}
	l.ctx, l.cancel = context.WithCancel(m.ctx)
	return l
}

func (p *Prefetcher) learnerOf(v *volume.Volume) *learner {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.learners[v]
}

// Forget ends the work for a volume that is being closed.
func (p *Prefetcher) Forget(v *volume.Volume) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if d := p.disks[v]; d != nil {
		d.cancel()
		delete(p.disks, v)
	}
	l := p.learners[v]
	if l != nil {
		l.cancel()
		delete(p.learners, v)
	}
}

// Opened is called when a process opens one of a volume's own files, such as its state or a disk.
// Every VMM does that, so this finds the VMM without the user naming it, and loads its working set. Opened does not block.
func (p *Prefetcher) Opened(v *volume.Volume, pid int) {
	l := p.learnerOf(v)
	if l == nil || pid == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.vmm == 0 && l.candidates[pid] == nil && len(l.candidates) < maxCandidates {
		l.memory.use()
		l.candidates[pid] = p.o.Watch(pid, l.memory.image)
		go l.watch(pid, l.candidates[pid])
	}
}

// watch scans a process's page tables until the process turns out not to be the VMM, or enough
// pages have been seen.
func (l *learner) watch(pid int, scan Scan) {
	defer l.dropCandidate(pid)
	began := time.Now()
	makeExact := sync.OnceFunc(func() {
		<-l.memory.opened
		if l.memory.hasData() {
			l.memory.o.MakeExact(l.ctx, l.volume, pid)
		}
	})
	for {
		// Order matters most among the first pages, so the scans are frequent at first.
		age := time.Since(began)
		interval := max(minInterval, age/4)
		if l.memory.cores.IsBusy() { // the VM is slower too
			interval *= 2
		}
		if age > watchFor || !clock.Sleep(l.ctx, interval) {
			return
		}
		pages, err := scan()
		if errors.Is(err, fs.ErrNotExist) || err != nil && age > mapWithin {
			return
		}
		if err != nil {
			continue
		}
		wantsMore := l.add(pid, scan, pages)
		if !wantsMore {
			return
		}
		makeExact()
	}
}

func (l *learner) dropCandidate(pid int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.candidates, pid)
}

// add records the pages that a process has touched, and reports whether to keep scanning that
// process.
func (l *learner) add(pid int, scan Scan, pages []uint32) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.vmm != 0 && l.vmm != pid {
		return false
	}
	if l.vmm == 0 {
		l.vmm, l.scanVMM, l.began = pid, scan, time.Now()
	}
	for _, page := range pages {
		word, bit := int(page/64), uint64(1)<<(page%64)
		l.isTouched = append(l.isTouched, make([]uint64, max(0, word+1-len(l.isTouched)))...)
		if len(l.touched) < maxPages && l.isTouched[word]&bit == 0 {
			l.isTouched[word] |= bit
			l.touched = append(l.touched, page)
		}
	}
	return len(l.touched) < usualPages
}

// Review looks at a volume's VM, and returns a function that writes a new working set into its next checkpoint, if
// the present one is out of date. The new set has the pages that the VM has touched, in that order, interleaved
// with the pages of the inherited set. Neither makes a network request.
func (p *Prefetcher) Review(v *volume.Volume, isTemplate bool) (record func(*volume.Checkpoint) error) {
	keep := func(*volume.Checkpoint) error { return nil }
	l := p.learnerOf(v)
	if l == nil || !isClosed(l.memory.listed) || !l.memory.hasData() {
		return keep
	}
	if isDue := l.beginReview(); !isDue && !isTemplate {
		return keep
	}
	limit := max(usualPages, len(l.memory.set))
	if isTemplate {
		limit = maxPages
	}
	for pid, scan := range l.toScan(limit) {
		pages, err := scan()
		// A scan fails if the process is not the VMM or has exited. We then rely on the earlier
		// scans.
		if err == nil {
			l.add(pid, scan, pages)
		}
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	learnt := l.touched.mergedWith(l.memory.set)
	learnt = learnt[:min(len(learnt), limit)]
	if l.current().isNearlyAsGoodAs(learnt) {
		return keep
	}
	list := learnt.encode()
	return func(checkpoint *volume.Checkpoint) error {
		l.mu.Lock()
		defer l.mu.Unlock()
		err := checkpoint.SetFile(ListFile, list)
		if err == nil {
			l.recorded = learnt
		}
		return err
	}
}

// beginReview reports whether Review should look at the VM. That takes up to 10 ms, and an old
// VM's first touches say little about a resume. So after watchFor it looks ever more rarely.
func (l *learner) beginReview() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	age := time.Since(l.began)
	isOld := l.vmm != 0 && age > watchFor
	if isOld && time.Since(l.reviewed) < age/4 {
		return false
	}
	l.reviewed = time.Now()
	return true
}

// AwaitList returns once the working set that a volume has inherited has been read, or ctx has ended. Until then, a checkpoint ignores it.
func (p *Prefetcher) AwaitList(ctx context.Context, v *volume.Volume) {
	if l := p.learnerOf(v); l != nil {
		select {
		case <-l.memory.listed:
		case <-ctx.Done():
		}
	}
}

// WorkingSet returns the runs of pages in the working set that a volume has now, the most urgent first.
func (p *Prefetcher) WorkingSet(v *volume.Volume) []layer.Extent {
	l := p.learnerOf(v)
	if l == nil || !isClosed(l.memory.listed) {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return runsOf(l.current())
}

// current returns the set that Record last wrote, or else the snapshot's. The caller must hold l.mu.
func (l *learner) current() workingSet {
	if l.recorded == nil {
		return l.memory.set
	}
	return l.recorded
}

// toScan returns the processes to scan at a checkpoint. That is the VMM, or all the candidates if
// the VMM is not known yet. It returns none if limit pages have been seen.
func (l *learner) toScan(limit int) map[int]Scan {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.touched) >= limit {
		return nil
	}
	if l.vmm != 0 {
		return map[int]Scan{l.vmm: l.scanVMM}
	}
	return maps.Clone(l.candidates)
}

// hasData reports whether the memory file has any stored data. If not, the VM was booted and not
// resumed, and the pages that a boot touches say nothing about what a resume needs.
func (m *memory) hasData() bool {
	if m.chain == nil {
		return false
	}
	for piece := range m.file().Pieces(0, m.image.Size()) {
		if piece.Chunk != nil {
			return true
		}
	}
	return false
}
