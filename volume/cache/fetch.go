package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/buffers"
	"github.com/tidemark/tidemark/layer"
)

// requestSize is the most that one request asks for. With 20 ms to the store and 100 MB/s a stream,
// such a request takes 1.5 times as long as the smallest.
const requestSize = 1 << 20

// fillRequestSize takes the place of requestSize in the background, where the number of requests matters more than their time.
const fillRequestSize = 8 << 20

func (p Priority) requestSize() int64 {
	if p == Background {
		return fillRequestSize
	}
	return requestSize
}

// errStalled ends a request that has taken too long, since a connection can stall without breaking.
var errStalled = errors.New("the store did not answer in time")

// errNoGuess ends a guess that the host cannot afford.
var errNoGuess = errors.New("the host is too strained to guess")

// An object is a layer, and the hold through which it can be read.
type object struct {
	id     objectID
	layer  string // its ID in the catalog
	size   int64
	hold   layer.Source
	source *Source
	place  int // its position in the hold's chain
}

// A want is a reader's request to the cache for some bytes.
type want struct {
	object *object
	span
	// around, if set, is a wider span. If the store has to be asked for the wanted bytes, the same
	// request also fetches the missing pages of around that are next to them.
	around span
	// longest, if set, replaces the priority's requestSize.
	longest  int64
	priority Priority
	timeout  time.Duration // the timeout of the requests that it causes
	// guessed means that the bytes which no reader waits for are a guess, and are left out if the host cannot afford one.
	guessed bool
	// earnsRequest means that each request which it causes earns requestWorth.
	earnsRequest bool
	// fresh means to take the bytes only from the store, because those at hand have proved wrong.
	fresh bool
	// viaPeers means to ask other hosts first.
	viaPeers bool
	// alone means not to wait for another chain's request, because one of those has failed.
	alone bool
}

// awaited returns the bytes that a reader is waiting for, if any.
func (w want) awaited() span {
	if w.priority != needed {
		return span{}
	}
	return w.span
}

// A fetch is one request for whole pages. Its data and err are set before done is closed.
type fetch struct {
	object *object
	span
	started time.Time
	fresh   bool // all its bytes come from the store
	done    chan struct{}
	err     error
	// data is read through copyTo. Once the fetch has been forgotten it may be nil, if isOnDisk is set.
	data     []byte
	dataMu   sync.RWMutex
	isOnDisk bool
	// retired is closed after done, once the disk has been given the data.
	retired chan struct{}

	// These are guarded by the fetcher's lock.
	finished   bool
	asksPeers  bool
	isRefunded bool
	hedges     []*fetch
}

// copyTo fills p from an offset of the object, unless the fetch has left its bytes to the disk.
func (r *fetch) copyTo(p []byte, offset int64) (isCopied bool) {
	r.dataMu.RLock()
	defer r.dataMu.RUnlock()
	if r.data == nil {
		return false
	}
	copy(p, r.data[offset-r.start:])
	return true
}

func (r *fetch) weight() int64 { return int64(cap(r.data)) }

// dropData gives up the buffer of a fetch that has been forgotten, unless a late reader could find its bytes nowhere else.
func (r *fetch) dropData() {
	if r.isOnDisk && r.dataMu.TryLock() {
		defer r.dataMu.Unlock()
		buffers.Recycle(r.data)
		r.data = nil
	}
}

// A fetcher asks the store for each page once, however many chains want it.
type fetcher struct {
	disk    *disk
	slots   *slots
	window  *storeWindow
	link    *link
	guesses *guesses
	isBusy  func() bool
	peers   Peers

	ctx     context.Context // ends at close
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu sync.Mutex
	// pages has the fetches that are under way, and those in recent.
	pages pageTable
	// unwritten has the fetches that have finished, and are not retired yet.
	unwritten map[*fetch]bool
	// recent has the latest finished fetches, oldest first. They serve the readers if the disk keeps nothing.
	recent                   []*fetch
	recentBytes, recentLimit int64
	hedging                  hedging
	counts                   Stats
}

func newFetcher(d *disk, recentLimit int64, o Options) *fetcher {
	l := &link{}
	ctx, cancel := context.WithCancel(context.Background())
	return &fetcher{
		disk: d, window: newStoreWindow(), ctx: ctx, cancel: cancel, pages: pageTable{windows: map[windowID]*windowFetches{}}, recentLimit: recentLimit,
		slots: newSlots(l), link: l, guesses: newGuesses(), isBusy: o.IsBusy, peers: o.Peers,
		hedging: hedging{enabled: !o.NoHedging, credit: firstHedgeCredit}, unwritten: map[*fetch]bool{},
	}
}

func (f *fetcher) close() {
	f.mu.Lock()
	f.cancel() // under the lock, so that no request starts after it
	f.mu.Unlock()
	f.running.Wait()
}

func (f *fetcher) stats() Stats {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.counts
}

// get makes one try at filling p with the wanted bytes, which are not verified.
// If p is nil, it only waits until they are in the cache.
func (f *fetcher) get(ctx context.Context, w want, p []byte) error {
	fetches, err := f.begin(ctx, w, p)
	if err != nil {
		return err
	}
	for _, first := range fetches {
		part := first.overlap(w.span)
		winner, err := f.await(ctx, first, w)
		if err != nil {
			return err
		}
		if winner.err != nil && winner.object != w.object {
			// The failure may be due to the other chain's hold, so it says nothing about ours.
			return fmt.Errorf("%w: %v", errOtherChain, winner.err)
		}
		if winner.err != nil {
			return winner.err
		}
		if p == nil || winner.copyTo(p[part.start-w.start:part.end-w.start], part.start) {
			continue
		}
		late := w
		late.span, late.around = part, span{}
		if err := f.get(ctx, late, p[part.start-w.start:part.end-w.start]); err != nil {
			return err
		}
	}
	return nil
}

// begin reads what the disk has into p, unless that is nil, and returns fetches for the rest.
func (f *fetcher) begin(ctx context.Context, w want, p []byte) ([]*fetch, error) {
	marks := make([]byte, w.pages())
	if !w.fresh {
		marks = f.disk.read(w.object.id, w.span, p)
	}
	if !slices.ContainsFunc(marks, isMissing) {
		return nil, nil
	}
	readers := f.peers.Readers(ctx, w.object.source, w.object.place, w.priority != needed)
	if readers >= crowd {
		w.object.source.crowdedAt.Store(new(time.Now()))
	}
	if w.priority == relayed && readers >= throng && !f.lacksRoom() {
		w.around = w.widened(window, w.object.size)
	}
	w.viaPeers = readers > 0 && !w.fresh
	f.window.admit(ctx, w.priority)
	// A slot is held only to start requests, and not to wait for those of others.
	room, err := f.slots.acquire(ctx, w.object.id, w.priority, min(w.size(), w.priority.requestSize()))
	if err != nil {
		return nil, err
	}
	defer f.slots.release(room)
	if w.guessed {
		if err := f.afford(&w, readers); err != nil {
			return nil, err
		}
	}
	if w.priority != needed && !w.fresh {
		marks = f.disk.read(w.object.id, w.span, p) // look again, because the wait may have been long
	}
	if w.around.size() == 0 || w.fresh {
		return f.claim(w, w.firstPage(), marks)
	}
	wider := f.disk.read(w.object.id, w.around, nil)
	copy(wider[w.firstPage()-w.around.firstPage():], marks) // keep the earlier marks, which say what is in p
	return f.claim(w, w.around.firstPage(), wider)
}

func isMissing(mark byte) bool { return mark != pageWritten }

// claim finds or starts a fetch for each wanted page that the disk lacks. The
// marks are those of the pages from firstPage on, and may go beyond the wanted ones.
func (f *fetcher) claim(w want, firstPage int64, marks []byte) ([]*fetch, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ctx.Err() != nil {
		return nil, fs.ErrClosed
	}
	unclaimed := func(page int64) bool {
		i := page - firstPage
		return i >= 0 && i < int64(len(marks)) && isMissing(marks[i]) && f.find(w, page) == nil
	}
	endsStripe := func(page int64) bool { return w.viaPeers && page*pageSize%StripeSize == 0 }
	mostPages := cmp.Or(w.longest, w.priority.requestSize()) / pageSize
	var fetches []*fetch
	for page := w.firstPage(); page < w.firstPage()+w.pages(); page++ {
		if !isMissing(marks[page-firstPage]) {
			continue
		}
		if unclaimed(page) {
			from := page
			to := page + 1
			for to-from < mostPages && !endsStripe(to) && unclaimed(to) {
				to++
			}
			for to-from < mostPages && !endsStripe(from) && unclaimed(from-1) {
				from--
			}
			started := f.start(w, from, to-from)
			if w.guessed {
				f.guesses.fetching(w.object.id, started.span, w.awaited())
			}
			if w.earnsRequest {
				f.guesses.missed()
			}
		}
		found := f.find(w, page)
		if len(fetches) == 0 || fetches[len(fetches)-1] != found {
			fetches = append(fetches, found)
		}
	}
	return fetches, nil
}

// find returns a fetch of a page that w can use, or nil. The caller holds the lock.
func (f *fetcher) find(w want, page int64) *fetch {
	found := f.pages.at(w.object.id, page)
	switch {
	case found == nil:
	case found.finished && (w.fresh || found.err != nil):
		return nil
	case w.fresh && !found.fresh:
		return nil
	case !found.finished && w.alone && found.object != w.object:
		return nil
	}
	return found
}

// start makes a request for some pages. The caller holds the lock.
func (f *fetcher) start(w want, firstPage, pages int64) *fetch {
	next := &fetch{object: w.object, started: time.Now(), done: make(chan struct{}), retired: make(chan struct{})}
	next.fresh, next.asksPeers = w.fresh, w.viaPeers
	next.span = span{firstPage * pageSize, min(w.object.size, (firstPage+pages)*pageSize)}
	f.pages.add(next)
	release := f.slots.occupy(w.object.id, w.priority, next.size())
	f.running.Go(func() {
		defer release()
		f.run(next, w)
	})
	return next
}

func (f *fetcher) run(r *fetch, w want) {
	defer close(r.retired)
	defer f.retire(r)
	data := buffers.Take(r.size())
	// Look at the disk again, because another fetch may have finished since the reader looked. From
	// now on, other readers wait for this fetch instead.
	lacking := r.span
	if !w.fresh {
		lacking = r.trim(f.disk.read(r.object.id, r.span, data))
	}
	if lacking.size() == 0 {
		f.finish(r, data, nil)
		r.isOnDisk = true
		return
	}
	part := data[lacking.start-r.start : lacking.end-r.start]
	err := f.obtain(r, w, part, lacking.start)
	f.finish(r, data, err)
	// The readers have their bytes already, so a slow disk does not hold them up.
	r.isOnDisk = err == nil && f.disk.write(r.object.id, part, lacking.start)
}

// trim shortens a span of whole pages by dropping the pages at either end that the disk has.
func (s span) trim(marks []byte) span {
	first := slices.IndexFunc(marks, isMissing)
	if first < 0 {
		return span{}
	}
	end := len(marks)
	for !isMissing(marks[end-1]) {
		end--
	}
	return span{s.start + int64(first)*pageSize, min(s.end, s.start+int64(end)*pageSize)}
}

func (f *fetcher) download(ctx context.Context, w want, p []byte, offset int64) error {
	f.mu.Lock()
	f.counts.Requests++
	f.counts.FetchedBytes += int64(len(p))
	f.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, w.timeout)
	defer cancel()
	ctx = client.OnSlowDown(ctx, func(ctx context.Context) { f.window.refused(ctx, w.priority) })
	began := time.Now()
	err := w.object.hold.ReadRange(ctx, w.object.place, p, offset)
	switch {
	case err == nil:
		f.window.served()
		f.link.observeStore(int64(len(p)), time.Since(began))
		f.mu.Lock()
		f.hedging.observe(int64(len(p)), time.Since(began))
		f.mu.Unlock()
	case f.ctx.Err() != nil:
		err = fs.ErrClosed
	case ctx.Err() != nil:
		err = fmt.Errorf("%w: %v", errStalled, err)
	}
	return err
}

func (f *fetcher) finish(r *fetch, data []byte, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	r.data = data
	r.err = err
	r.finished = true
	r.hedges = nil
	f.unwritten[r] = true
	close(r.done)
}

// awaitWrites waits until the disk has been given all that readers have got so far.
func (f *fetcher) awaitWrites() {
	f.mu.Lock()
	finished := maps.Clone(f.unwritten)
	f.mu.Unlock()
	for r := range finished {
		<-r.retired
	}
}

// retire keeps a fetch that succeeded among the recent ones.
func (f *fetcher) retire(r *fetch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.unwritten, r)
	if r.err != nil {
		f.pages.remove(r)
		return
	}
	f.recent = append(f.recent, r)
	f.recentBytes += r.weight()
	for f.recentBytes > f.recentLimit {
		oldest := f.recent[0]
		f.recent[0] = nil
		f.recent = f.recent[1:]
		f.recentBytes -= oldest.weight()
		f.pages.remove(oldest)
		oldest.dropData()
	}
}
