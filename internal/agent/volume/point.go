package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/overlay"
)

// A point is an earlier state of a volume, on which a fork or a rollback opens other volumes. It is a held
// chain, and the frozen generations on that if it is not durable. It must be released soon, since those cannot be dropped meanwhile.
type point struct {
	base     *chain
	snapshot string // of a durable point

	// These are set only if it is not durable.
	shared    *overlay.Shared
	at        captureRef
	outcome   *outcome // nil if the capture has failed
	split     splitBase
	offloaded int64
}

func (p *point) release() {
	if p.shared == nil {
		p.base.Release()
		return
	}
	p.shared.Release()
	if p.outcome != nil {
		p.outcome.release()
	}
}

// A finder looks for the points of a volume, and of those that it has replaced.
type finder struct {
	v       *Volume
	volumes int    // how many will be opened on the point
	grant   string // for a pin, or ""
}

// capture returns the point of a token's capture. It waits for the bucket only if it cannot share that capture's files.
func (f finder) capture(ctx context.Context, token string) (*point, error) {
	for _, w := range f.v.lineage() {
		c := w.Captures.backlog.Find(token)
		if c != nil && c.Omit == "" { // Otherwise the overlay has bytes that the capture leaves out.
			if p, err := f.share(w, c.Generation, false); p != nil || err != nil {
				return p, err
			}
		}
		if c != nil {
			if err := w.Captures.awaitEnd(ctx, c); err != nil {
				return nil, err
			}
		}
		r, err := receiptOf(w.Receipts.dir(), w.Receipts.lastRecorded(), token)
		switch {
		case err != nil:
			return nil, err
		case r != nil && r.Snapshot == nil:
			return nil, fmt.Errorf("%w: the capture's snapshot has been deleted", api.SnapshotDeleted)
		case r != nil:
			return f.durable(ctx, r.Snapshot.Head, r.Snapshot.Id)
		case c != nil && c.Failure != nil:
			return nil, w.Captures.reportFailure(c)
		}
	}
	return nil, ErrUnknownCapture
}

// share returns the point of a volume's generation, or nil if its files cannot be shared. A generation whose capture
// has ended may have later writes folded into it, unless it is inherited.
func (f finder) share(w *Volume, generation uint64, isInherited bool) (*point, error) {
	if w.broken != nil {
		return nil, w.broken
	}
	shared, err := w.overlay.Share(generation)
	if errors.Is(err, overlay.ErrIncluded) || errors.Is(err, ErrClosed) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	p := &point{shared: shared, at: captureRef{w.id, generation}, outcome: w.outcomes.watch(generation), base: chainOf(shared.Base(), "")}
	hasEnded := p.outcome == nil && !isInherited
	if hasEnded || !shared.Fits(f.volumes+1) {
		p.release()
		return nil, nil
	}
	if split, isSplit := shared.Base().(splitBase); isSplit {
		p.split, p.offloaded = split, w.offloadedBytes()
	}
	return p, nil
}

// start returns the point at which the volume was forked or opened.
func (f finder) start(ctx context.Context) (*point, error) {
	for _, w := range f.v.lineage() {
		start := w.startRecord()
		if start.Capture != nil && start.Capture.Volume == w.id {
			if p, err := f.share(w, start.Capture.Generation, true); p != nil || err != nil {
				return p, err
			}
			if err := await(ctx, w.settled); err != nil {
				return nil, err
			}
			start = w.startRecord()
		}
		if start.Head != "" {
			return f.durable(ctx, start.Head, start.Snapshot)
		}
	}
	return nil, fmt.Errorf("%w: volume %s has no start to go back to; it was created empty, or opened by an earlier release, or forked from a capture that has failed",
		api.NotFound, f.v.name)
}

func (v *Volume) startRecord() startRecord {
	v.mu.Lock()
	defer v.mu.Unlock()
	return *cmp.Or(v.record.Start, &startRecord{})
}

// checkpoint returns the point of one of the volume's snapshots, or of its sandbox's.
func (f finder) checkpoint(ctx context.Context, id string) (*point, error) {
	var sandbox, writer string
	for _, w := range f.v.lineage() {
		w.mu.Lock()
		record := w.record
		w.mu.Unlock()
		for head, snapshot := range record.Checkpoints {
			if snapshot == id {
				return f.durable(ctx, head, id)
			}
		}
		if record.Start != nil && record.Start.Snapshot == id {
			return f.durable(ctx, record.Start.Head, id)
		}
		if record.Sandbox != nil {
			sandbox = record.Sandbox.ID
		}
		if record.Last != nil {
			writer = cmp.Or(record.Last.Snapshot.GetWriter(), writer)
		}
	}
	if f.grant != "" { // Its signer has chosen the snapshot, about which the host may not ask.
		return f.durable(ctx, "", id)
	}
	found, err := f.v.findSnapshot(ctx, id)
	if err != nil {
		return nil, adviseGrant(err)
	}
	isOfSandbox := sandbox != "" && found.Sandbox == sandbox
	isOwn := writer != "" && found.Writer == writer
	if !isOfSandbox && !isOwn {
		return nil, fmt.Errorf("%w: %s is no checkpoint of volume %s, or of its sandbox; open it as another volume", api.InvalidArgument, id, f.v.name)
	}
	return f.durable(ctx, found.Head, found.Id)
}

// durable returns the point of a snapshot. It pins that, unless one of the volume's holds covers its last layer.
func (f finder) durable(ctx context.Context, head, snapshot string) (*point, error) {
	held := heldChains(f.v.lineage())
	for _, c := range held {
		defer c.Release()
	}
	for _, c := range held {
		if base, err := c.upTo(ctx, head); base != nil || err != nil {
			return &point{base: base, snapshot: snapshot}, err
		}
	}
	holds := f.v.m.holds
	base, err := outlastRecovery(ctx, holds, func() (*chain, error) { return holds.pin(ctx, snapshot, OpenOptions{ForkOf: f.v, Grant: f.grant}) })
	return &point{base: base, snapshot: snapshot}, adviseGrant(explain(err))
}

func adviseGrant(err error) error {
	if errors.Is(err, api.NotGranted) {
		return fmt.Errorf("%w\nThe host no longer holds that snapshot, so it needs a grant that names it", err)
	}
	return err
}

// heldChains returns the chains on which some volumes lie or have started, the newest first. The caller must release them.
func heldChains(volumes []*Volume) (held []*chain) {
	for i := range volumes {
		v := volumes[len(volumes)-1-i]
		v.mu.Lock()
		chains := []*chain{v.base, v.start}
		if v.image != nil && !v.hasReleasedImage {
			chains = append(chains, v.image.chain)
		}
		for _, c := range chains {
			if c != nil && v.ctx.Err() == nil && c.isHeld() { // as in retainChains
				c.Retain()
				held = append(held, c)
			}
		}
		v.mu.Unlock()
	}
	return held
}

// open makes a volume on the point, with the memory file and the terms of another. The record needs its name, its writer and its
// lineage. The new volume exists once that is written, just after prepare. The caller must then call begin.
func (p *point) open(from *Volume, record volumeRecord, prepare func(*Volume) error) (_ *Volume, err error) {
	m := from.m
	id, err := m.disk.create(volumesDir)
	if err != nil {
		return nil, err
	}
	record.Boot, record.Made = m.options.BootID, time.Now().UnixMicro()
	record.Base.Chain, record.Inherited = p.base.record, p.base.depth()
	record.Snapshot, record.Origin = p.snapshot, p.snapshot
	if opened := p.base.opened.Load(); opened != nil {
		record.AdmittedIndexes = opened.Layers().PoolCost()
	}
	if p.outcome != nil {
		record.Follows = &p.at
	}
	v := m.blankVolume(id, record)
	v.base = p.base
	v.base.Retain()
	defer func() {
		if err != nil {
			_ = m.disk.remove(volumesDir, id) // if this fails, the next Manager removes it, since it has no record
			v.letGo()
		}
	}()
	if err := inheritTerms(v, from); err != nil {
		return nil, err
	}
	if err := p.openFiles(v, from.image); err != nil {
		return nil, err
	}
	if err := prepare(v); err != nil {
		return nil, err
	}
	return v, m.disk.rewriteVolume(id, v.record)
}

// inheritTerms makes the hold with another volume's latest terms the extension of a new one, unless its base has that hold.
func inheritTerms(v, from *Volume) error {
	from.mu.Lock()
	defer from.mu.Unlock()
	if from.ctx.Err() != nil { // as in retainChains
		return ErrClosed
	}
	v.record.Terms = from.record.Terms
	v.record.Borrowed = v.record.Borrowed || from.record.Borrowed
	latest := cmp.Or(from.Grant.renewal, from.Grant.extension, from.base).holder()
	if latest != v.base.holder() && latest.record.Owner != "" {
		latest.Retain()
		v.Grant.extension, v.record.Extension = latest, &latest.record
	}
	return nil
}

// openFiles gives a new volume its overlay, and an Image of the same file as like, which may be nil.
func (p *point) openFiles(v *Volume, like *Image) (err error) {
	m := v.m
	dir, notes := m.disk.path(volumesDir, v.id), m.disk.witnessOf(volumesDir, v.id)
	if p.shared == nil {
		err = overlay.Init(dir, m.options.fault)
	} else {
		err = p.shared.LinkInto(dir, notes, "")
	}
	if err != nil {
		return err
	}
	if omitted := p.split.omitted; omitted != nil {
		omitted.Retain()
		v.omitted = omitted
		v.record.Base.Omits, v.record.Omitted, v.record.Offloaded = p.split.file, &omitted.record, p.offloaded
	}
	options := m.overlayOptions(v.id)
	options.Inherited = v.record.Opened
	if like != nil {
		options.Volatile = like.file
	}
	if v.record.Rollback != nil {
		options.Captured = []uint64{v.record.Opened}
	}
	v.overlay, err = overlay.Open(dir, overlayBase(v.base, v.omitted, v.record.Base.Omits), options)
	memory := options.Volatile
	if err != nil || v.File(memory) == nil {
		return err
	}
	v.image, err = p.retainImage(m, memory, v.File(memory).Size())
	if err == nil {
		v.record.Memory, v.record.Image = memory, v.image.id
	}
	return err
}

func (p *point) retainImage(m *Manager, file string, size int64) (*Image, error) {
	if p.shared == nil {
		return m.retainImage(p.base, file, size)
	}
	below := chainOf(p.shared.Base(), file)
	if !p.shared.Changes(file) {
		return m.retainImage(below, file, size)
	}
	m.makingImage.Lock()
	defer m.makingImage.Unlock()
	if p.outcome != nil && p.outcome.image != nil && p.outcome.image.Retain() {
		return p.outcome.image, nil
	}
	image, err := m.newImage(below, file, size, p.shared)
	if p.outcome != nil {
		p.outcome.image = image
	}
	return image, err
}

// makeStart makes the point the start of a volume that is being opened on it.
func (p *point) makeStart(v *Volume) {
	if p.shared != nil {
		v.record.Start = &startRecord{Capture: &captureRef{v.id, p.at.Generation}}
		return
	}
	p.base.Retain()
	v.start, v.record.Start = p.base, &startRecord{Head: p.base.head(), Snapshot: p.snapshot, Chain: &p.base.record}
}

// begin lets a volume that has been opened on the point go on. It must be unknown to others so far.
func (p *point) begin(v, replaced *Volume) {
	if p.outcome != nil {
		p.outcome.users.Add(1)
	}
	f := newFollower(v)
	f.outcome, f.replaced = p.outcome, replaced
	v.m.tasks.start(f.run)
}
