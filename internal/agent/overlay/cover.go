package overlay

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidemark/tidemark/layer"
)

// While the bucket is away, each capture leaves a generation that must stay as it is. A read would pass through them all.
// So after each run of them comes a cover: a generation that has all their changes, and so changes nothing that can be read.
// The run is then parked. See journal/an-hour-without-the-bucket.md.
//
// Freeze leaves a number out for the cover. It is built in coverDir, and exists once that is renamed.

const (
	// DefaultCoverEvery is the default of Options.CoverEvery. With it, 4,096 generations leave at most 128 open.
	DefaultCoverEvery = 64

	coverDir = "covering"
	// coveredFile lists the generations that a cover hides. Without it they are loaded like any others, which is only slower.
	coveredFile = "covered"
)

// nextNumber returns the number of the generation that follows a View's last.
func (o *Overlay) nextNumber(v *View) uint64 {
	next := v.top().number + 1
	if countChanged(v.uncovered()) >= o.coverEvery && o.reserved.CompareAndSwap(0, next) {
		next++
	}
	return next
}

// uncovered returns the View's generations after its last cover.
func (v *View) uncovered() []*generation {
	first := len(v.generations)
	for first > 0 && v.generations[first-1].covered == nil {
		first--
	}
	return v.generations[first:]
}

func countChanged(generations []*generation) (count int) {
	for _, g := range generations {
		if len(g.all()) > 0 {
			count++
		}
	}
	return count
}

// lockReshaping takes the lock reshaping for a change after which no cover can be made of the present generations.
func (o *Overlay) lockReshaping() {
	o.reshaping.Lock()
	o.reserved.Store(0)
}

// WantsCover reports whether Cover may have work to do.
func (o *Overlay) WantsCover(through uint64) bool {
	reserved := o.reserved.Load()
	return reserved != 0 && reserved < through
}

// Cover parks a run of generations, if one is due. All generations up to through must be complete, and that one must be about to
// be saved, since the cover counts as a change until then. After an error nothing has changed, and a later call tries again.
func (o *Overlay) Cover(ctx context.Context, through uint64) error {
	if !o.reshaping.TryLock() {
		return nil
	}
	defer o.reshaping.Unlock()
	number := o.reserved.Load()
	if number == 0 || number > through {
		return nil
	}
	defer o.reserved.Store(0)
	v, err := o.viewUpTo(number)
	if err != nil {
		return err
	}
	defer v.Release()
	run := v.uncovered()
	if countChanged(run) < o.coverEvery/2 { // The base has come to include the others.
		return nil
	}
	cover, err := o.buildCover(ctx, v, run, number)
	if err == nil {
		cover.views.Add(1)
		defer cover.release()
		err = o.insertCover(cover)
	}
	if err != nil {
		_ = os.RemoveAll(filepath.Join(o.dir.path, coverDir)) // the next try repeats it
		return err
	}
	o.log.mu.Lock()
	defer o.log.mu.Unlock()
	o.log.isKnown = false // so that a reboot need not load the run
	return nil
}

// buildCover returns the cover of a View's last generations, loaded from its own directory.
func (o *Overlay) buildCover(ctx context.Context, v *View, run []*generation, number uint64) (*generation, error) {
	draft := newGeneration(o.dir, number)
	draft.dir = filepath.Join(o.dir.path, coverDir)
	draft.frozen.Store(true)
	draft.views.Add(1)
	defer draft.release()
	if err := cmp.Or(o.dir.fault("make a cover"), os.RemoveAll(draft.dir), os.Mkdir(draft.dir, 0o700)); err != nil {
		return nil, err
	}
	covered := fileNames{}
	headers := map[string]header{}
	for _, g := range run {
		covered[g.number] = g.mapFiles()
		for name, d := range g.all() {
			h := d.currentHeader()
			if earlier, has := headers[name]; has {
				h.Inherits = min(h.Inherits, earlier.Inherits)
			}
			headers[name] = h
		}
	}
	for name, h := range headers {
		if err := draft.copyFrom(ctx, v, run, name, h); err != nil {
			return nil, err
		}
	}
	for _, g := range append(slices.Clip(run), draft) {
		if err := g.prepareToPark(); err != nil {
			return nil, err
		}
	}
	if err := draft.writeCovered(covered); err != nil {
		return nil, err
	}
	cover := newGeneration(o.dir, number)
	cover.frozen.Store(true)
	if err := cmp.Or(o.dir.fault("name a cover"), ctx.Err()); err != nil {
		return nil, err
	}
	if err := os.Rename(draft.dir, cover.dir); err != nil {
		return nil, err
	}
	if err := cover.load(); err != nil {
		cover.uncount()
		cover.close()
		return nil, errors.Join(err, o.removeUnusedCover(cover))
	}
	return cover, nil
}

// removeUnusedCover is for one that has its directory, and is in no View. The next Open must not find it, since a fold
// may yet put later changes below it. So it leaves in one step.
func (o *Overlay) removeUnusedCover(cover *generation) error {
	scrap := filepath.Join(o.dir.path, coverDir)
	if err := os.Rename(cover.dir, scrap); err != nil {
		return o.dir.markDamaged(err)
	}
	cover.witness().Remove()
	return os.RemoveAll(scrap)
}

// copyFrom gives a draft of a cover what a run of a View's last generations has changed in a file.
func (g *generation) copyFrom(ctx context.Context, v *View, run []*generation, name string, h header) error {
	plan := coverPlan{run: run, name: name, size: h.Size}
	resolve(run, name, 0, h.Size, func(piece Piece) bool {
		if piece.Kind == Written || piece.Kind == Zeros && piece.From < h.Inherits {
			plan.add(piece)
		}
		return true
	})
	h.Fragments = nil
	end, fits := g.parent.budget.disk.Disk().BeginCopy(plan.written)
	if !fits {
		return errNoRoomToFold
	}
	defer end()
	d, err := g.deltaFor(name, h, nil)
	if err != nil {
		return err
	}
	buffer := batchBuffers.Get().(*[BatchBytes]byte)
	defer batchBuffers.Put(buffer)
	for batch := range Batches(plan.extents) {
		runs, err := readBatch(buffer[:], batch, v.File(ctx, name))
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := d.applyWholeRuns(runs); err != nil {
			return err
		}
	}
	d.changing.Lock()
	defer d.changing.Unlock()
	for _, f := range plan.fragments {
		p := buffer[:f.To-f.From]
		if err := v.fill(ctx, name, p, f.From); err != nil {
			return err
		}
		if err := d.write(p, f.From, fetched{layer.RoundDown(f.From): givenUp}); err != nil {
			return err
		}
	}
	return nil
}

// A coverPlan lists what a cover takes of one file. It needs no byte of the base.
type coverPlan struct {
	run  []*generation
	name string
	size int64

	extents   []layer.Extent // of whole blocks
	fragments []fragment
	end       int64 // of the last extent
	written   int64
}

// add takes the pieces in order.
func (c *coverPlan) add(piece Piece) {
	from, to := min(layer.RoundUp(piece.From), piece.To), layer.RoundDown(piece.To)
	c.addEdge(fragment{piece.From, from})
	c.addBlocks(from, to, piece.Kind == Zeros)
	c.addEdge(fragment{max(from, to), piece.To})
}

// addEdge takes a part of a block. It takes the whole block unless some of that is inherited.
func (c *coverPlan) addEdge(part fragment) {
	if part.From >= part.To {
		return
	}
	start := layer.RoundDown(part.From)
	end := min(start+blockSize, c.size)
	if isLocal := resolve(c.run, c.name, start, end, func(p Piece) bool { return p.Kind != Inherited }); isLocal {
		c.addBlocks(start, end, false)
	} else {
		c.fragments = append(c.fragments, part)
	}
}

func (c *coverPlan) addBlocks(from, to int64, isZeros bool) {
	from = max(from, c.end)
	if from >= to {
		return
	}
	c.extents, c.end = append(c.extents, layer.Extent{Offset: from, Length: to - from, Zero: isZeros}), to
	if !isZeros {
		c.written += to - from
	}
}

// applyWholeRuns takes a batch in which only the end of the file may lie within a block.
func (d *delta) applyWholeRuns(runs []run) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	if !slices.ContainsFunc(runs, run.hasPartialBlock) {
		return d.applyRuns(examine(runs))
	}
	for _, r := range runs {
		if err := d.applyRun(r, nil); err != nil {
			return err
		}
	}
	return nil
}

// insertCover puts a cover in the place of the generations that it hides.
func (o *Overlay) insertCover(cover *generation) error {
	o.sharing.Lock()
	defer o.sharing.Unlock()
	o.parking.Lock()
	defer o.parking.Unlock()
	if cover.number <= o.included+1 || cover.covered == nil {
		return o.removeUnusedCover(cover)
	}
	if err := o.inventory.listCover(cover); err != nil {
		return errors.Join(err, o.removeUnusedCover(cover))
	}
	o.parkCovered(cover)
	return o.replace(func(v *View) *View {
		others := slices.DeleteFunc(slices.Clone(v.generations), func(g *generation) bool {
			_, isCovered := cover.covered[g.number]
			return isCovered
		})
		i, _ := slices.BinarySearchFunc(others, cover.number, func(g *generation, n uint64) int { return cmp.Compare(g.number, n) })
		return newView(v.base, slices.Insert(others, i, cover))
	})
}

// parkCovered needs the lock of parking.
func (o *Overlay) parkCovered(cover *generation) {
	for number, maps := range cover.covered {
		if number > o.included {
			o.park(number, maps, cover.number)
		}
	}
}

func (g *generation) writeCovered(covered fileNames) error {
	text, _ := json.Marshal(covered) // it has only plain values
	return os.WriteFile(filepath.Join(g.dir, coveredFile), slices.Concat(checksumOfLine(text), []byte(" "), text), 0o600)
}

// readCovered makes a generation that is being loaded a cover, if it has a whole list. Nothing is folded into a cover.
func (g *generation) readCovered() {
	line, _ := os.ReadFile(filepath.Join(g.dir, coveredFile))
	sum, text, _ := bytes.Cut(line, []byte(" "))
	var covered fileNames
	if bytes.Equal(sum, checksumOfLine(text)) && json.Unmarshal(text, &covered) == nil {
		g.covered = covered
		g.shared.Store(true)
	}
}
