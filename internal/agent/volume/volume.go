package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/internal/agent/receipt"
	"github.com/tidemark/tidemark/internal/agent/room"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/volume/cache"
)

// A Volume is a set of files that can be read, written and checkpointed. It is safe
// for concurrent use.
type Volume struct {
	m        *Manager
	id       uint64
	name     string
	replaces uint64 // as in the record
	made     time.Time
	image    *Image           // may be nil
	overlay  *overlay.Overlay // nil if it is broken
	broken   error            // why it could not be adopted
	rebooted *rebootRecord    // as in the record
	kept     []func()         // each releases a chain or an image that a broken volume keeps
	needs    []*chain         // those of them that its unsaved writes lie on
	unknown  bool             // it is broken, and nothing says which chains it needs
	synced   atomic.Uint64    // a generation whose directory is known to outlast a power cut
	syncing  sync.Mutex       // held while synced is raised

	// Each of these has one of the volume's jobs.
	Captures Captures
	Grant    Grant
	Place    Place
	Receipts Receipts
	Refusals Refusals
	Trial    Trial
	Unsaved  Unsaved

	incomplete atomic.Int64              // counts the checkpoints that may yet be added to
	outcomes   outcomes                  // of those, for the forks that wait for them
	settled    chan struct{}             // closed once it waits for no other volume; see follow.go
	offloader  atomic.Pointer[offloader] // set during a capture

	ctx    context.Context // ends when the volume or its Manager is closed
	cancel context.CancelCauseFunc

	// publishing is held by whoever moves the volume from one chain to the next.
	// Changing record, base and next takes mu too, so either is enough to read them.
	publishing turn
	stacker    stacker
	publisher  publisher
	closed     bool

	// These limit IsConfirmedAfterReboot and rescueImage.
	rebootTimeout, rescueTimeout backoff.Timeout

	mu      sync.Mutex
	record  volumeRecord
	base    *chain
	next    *uploaded       // as in the record
	omitted *chain          // as in the record; changing it takes publishing too
	last    <-chan struct{} // closed once all checkpoints so far have ended
	start   *chain          // as in the record; changing it takes publishing too
	wanted  *receipt.Wanted // by the latest checkpoint that this process has begun to publish, or nil
	failure failure
	// isReplaced says that a rollback has given its name to another volume, or is about to.
	isReplaced       bool
	hasReleasedImage bool
}

func (m *Manager) blankVolume(id uint64, record volumeRecord) *Volume {
	none := make(chan struct{})
	close(none)
	v := &Volume{m: m, id: id, name: record.Name, replaces: record.Replaces, record: record, rebooted: record.Rebooted, publishing: newTurn(), last: none, settled: none}
	v.stacker.v, v.publisher.v = v, v
	v.Place.v, v.Receipts.v, v.Trial.v, v.Unsaved.v = v, v, v, v
	v.Captures = Captures{v: v, backlog: m.newBacklog(id)}
	v.Grant = Grant{v: v, lent: newTurn()}
	v.Grant.lent <- struct{}{}
	now := time.Now()
	age := now.Sub(time.UnixMicro(record.Made))
	v.made = now.Add(-max(age, 0)) // the clock may have been set back
	v.ctx, v.cancel = context.WithCancelCause(m.tasks.ctx)
	return v
}

// Chain returns the chain that the volume's files are read from now, or nil if none is open.
// Its hold may end at any time, and requests through it then fail.
func (v *Volume) Chain() *cache.Chain {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.base == nil {
		return nil
	}
	return v.base.opened.Load()
}

// Room returns the budget of the disk that has the volume's writes.
func (v *Volume) Room() *room.Disk { return v.m.Room() }

// Made returns when the volume was made, with a monotonic reading.
func (v *Volume) Made() time.Time { return v.made }

// newVolume makes a volume of a chain and some new files. It exists once its record
// is written, which is the last step.
func (m *Manager) newVolume(record volumeRecord, base *chain, newFiles map[string]int64, o OpenOptions) (*Volume, error) {
	id, err := m.disk.create(volumesDir)
	if err != nil {
		return nil, err
	}
	record.Boot = m.options.BootID
	record.Base.Chain = base.record
	record.Created = newFiles
	record.Made = time.Now().UnixMicro()
	v := m.blankVolume(id, record)
	v.base = base
	base.Retain()
	if err := v.setUp(newFiles, o); err != nil {
		_ = m.disk.remove(volumesDir, id) // if this fails, the next Manager removes it, since it has no record
		v.letGo()
		return nil, err
	}
	return v, nil
}

func (v *Volume) setUp(newFiles map[string]int64, o OpenOptions) (err error) {
	dir := v.m.disk.path(volumesDir, v.id)
	if err := overlay.Init(dir, v.m.options.fault); err != nil {
		return err
	}
	_, isInBase := v.base.Sizes()[o.Memory]
	if _, isNew := newFiles[o.Memory]; isInBase || isNew {
		v.record.Memory = o.Memory
	}
	options := v.m.overlayOptions(v.id)
	options.Volatile = v.record.Memory
	v.overlay, err = overlay.Open(dir, v.base, options)
	if err != nil {
		return err
	}
	for name, size := range newFiles {
		if err := v.overlay.Create(name); err != nil {
			return err
		}
		if err := v.overlay.Truncate(name, size); err != nil {
			return err
		}
	}
	if memory := v.File(o.Memory); memory != nil {
		v.image, err = v.m.retainImage(v.base, o.Memory, memory.Size())
		if err != nil {
			return err
		}
		v.record.Image = v.image.id
	}
	if o.Receipt != nil {
		if err := v.Receipts.dir().Create(receipt.OpenKey, o.Receipt); err != nil {
			return err
		}
	}
	if err := v.m.unlinkClosed(v.name); err != nil {
		return err
	}
	return v.m.disk.rewriteVolume(v.id, v.record)
}

// prefetchSums fetches the blocks' sums, which checkpoints need to tell which blocks have really
// changed.
func (v *Volume) prefetchSums(base *chain) {
	base.Retain()
	v.m.tasks.start(func() {
		defer base.Release()
		_ = base.opened.Load().PrefetchSums(v.ctx, cache.Background) // a checkpoint fetches what is missing
	})
}

// ID identifies the Volume across restarts. No other Volume or Image ever has it.
func (v *Volume) ID() uint64 { return v.id }

// Name returns the name under which the Volume was opened.
func (v *Volume) Name() string { return v.name }

// Mapped returns the memory file as it was when the volume was opened, or nil if it
// has none. That is what a VM maps. The File of the same name is what the next
// checkpoint will have.
func (v *Volume) Mapped() *Image { return v.image }

func (v *Volume) isMemory(file string) bool { return v.image != nil && v.image.file == file }

// A Status describes a Volume.
type Status struct {
	// Origin is the ID or the name that Open was given, or else the ID that it chose. It is empty after Create.
	Origin string
	// Snapshot is the ID of the last checkpoint, or of the snapshot that was opened.
	// It may have been deleted since. It is empty if a volume that cannot be used does not
	// know, and Err then says how to find it. Head is the ID of its last layer.
	Snapshot, Head string
	Depth          int
	// DirtyBytes have been written, zeroed, cut off or removed since the last checkpoint.
	DirtyBytes int64
	// WaitingCaptures counts the checkpoints that PublishLater has yet to make durable.
	WaitingCaptures int
	// StoredBytes are those of the chain's layers. VisibleBytes is the part of them
	// that can still be read, or 0 if nothing has been read since a restart.
	StoredBytes, VisibleBytes int64
	// Layers has the same for each layer, root first.
	Layers []LayerStatus
	// Terms are those of the volume's latest grant, or nil.
	Terms *api.Terms
	// SaveAs names the sandbox that its next checkpoint will create, if any.
	SaveAs string
	// Sandbox is its place as a sandbox's writer, or nil. The caller must not change it.
	Sandbox  *client.SandboxWriter
	Standing Standing // of that place
	// Err says why the volume cannot be used, or why its last checkpoint failed.
	Err error
	// AtRisk says that the catalog no longer keeps all the layers that the volume reads, or may be about to give some up.
	AtRisk bool
	// Unchecked says why some unsaved writes have no checksums, so that their loss could go unnoticed.
	Unchecked error
}

// Status describes the volume. It makes no request.
func (v *Volume) Status() Status {
	waitingCaptures := len(waitingIn(v.lineage()))
	v.mu.Lock()
	status := Status{Origin: v.record.Origin, Err: cmp.Or(v.lastFailure(), v.m.holds.recoveryProblem())}
	status.Snapshot = v.record.Snapshot
	status.WaitingCaptures = waitingCaptures
	status.SaveAs = v.record.saveAs(PublishOptions{})
	status.Terms = v.record.Terms
	status.Sandbox = v.record.Sandbox
	status.Standing = v.Place.standing()
	if status.Sandbox == nil && v.IsRecovered() {
		status.Sandbox, status.Standing = v.rebooted.Sandbox, Deposed
	}
	base := v.base
	omitted := v.omitted
	v.mu.Unlock()
	view, err := v.view()
	if err != nil {
		status.Err = v.explainDamage(err, status.Snapshot)
		status.AtRisk = slices.ContainsFunc(v.needs, (*chain).atRisk)
		return status
	}
	defer view.Release()
	if v.image != nil {
		status.Err = cmp.Or(v.image.holding().problem(), status.Err)
	}
	status.Err = cmp.Or(base.problem(), v.Grant.checkTerms(), status.Err)
	if v.IsRecovered() {
		status.Err = errors.Join(v.rebootProblem(), status.Err)
	}
	status.AtRisk = base.atRisk() || v.image != nil && v.image.holding().atRisk()
	if omitted != nil && omitted.atRisk() {
		status.AtRisk = true
	}
	status.Unchecked = view.Unchecked()
	status.DirtyBytes = view.WrittenBytes() + view.DroppedBytes() + v.offloadedBytes()
	status.Head = base.head()
	status.Depth = base.depth()
	status.Layers = base.status()
	for _, l := range status.Layers {
		status.StoredBytes += l.Stored
		status.VisibleBytes += l.Visible
	}
	return status
}

// A LayerStatus says how many bytes a layer has, and how many of those can still be read.
type LayerStatus struct {
	ID              string
	Stored, Visible int64
}

func (c *chain) status() []LayerStatus {
	layers := make([]LayerStatus, c.depth())
	for i, l := range c.record.Layers {
		layers[i] = LayerStatus{ID: l.Id, Stored: l.Spec.Size}
	}
	if opened := c.opened.Load(); opened != nil {
		for i, usage := range opened.Layers().Usage() {
			layers[i].Visible = usage.Visible
		}
	}
	return layers
}

// Broken returns why the volume must not be served, or nil. Unless it has been recovered,
// it does not know its files, and can only be closed.
func (v *Volume) Broken() error { return cmp.Or(v.broken, v.rebootProblem()) }

// MarkDamaged is for a caller who knows that the volume lacks a write which has been acknowledged.
// Its reads, changes and checkpoints fail with ErrDamaged from then on, also after a restart.
func (v *Volume) MarkDamaged(why error) {
	if v.broken == nil {
		v.overlay.MarkDamaged(why)
	}
}

// explainDamage adds to ErrDamaged what is left of the volume.
func (v *Volume) explainDamage(err error, snapshot string) error {
	if !errors.Is(err, ErrDamaged) || snapshot == "" {
		return err
	}
	return fmt.Errorf("%w; what was written to %s since snapshot %s cannot be saved", err, v.name, snapshot)
}

// view returns the files as they are now. The caller must release it.
func (v *Volume) view() (*overlay.View, error) {
	if v.broken != nil {
		return nil, v.broken
	}
	return v.overlay.View(overlay.Newest)
}

// releaseWait is how long Close waits for the catalog.
const releaseWait = 5 * time.Second

// Close removes the volume, with all that was written since its last checkpoint. It
// fails the checkpoints that are under way. It waits a little for the holds to be
// released, and then leaves that to the background.
func (v *Volume) Close(ctx context.Context) error {
	if err := v.m.tasks.begin(); err != nil {
		return err
	}
	defer v.m.tasks.end()
	v.cancel(ErrClosed)
	if err := v.m.discardReplaced(v); err != nil {
		return fmt.Errorf("closing volume %s: %w", v.name, err)
	}
	if err := v.remove(leaveAll); err != nil {
		return fmt.Errorf("closing volume %s: %w", v.name, err)
	}
	ctx, cancel := context.WithTimeout(ctx, releaseWait)
	defer cancel()
	_ = v.m.holds.awaitReleases(ctx)
	return nil
}

// leaveAll frees the places of a volume that is about to be removed, and keeps its receipts.
func leaveAll(v *Volume) {
	v.Place.leave()
	v.Place.leaveNext()
	v.m.keepReceipts(v.id, v.record, v.Unsaved.endsSaved)
}

// remove calls leave with the lock publishing, while the volume still has its record.
func (v *Volume) remove(leave func(*Volume)) error {
	_ = v.publishing.take(context.Background()) // whoever holds the lock has been cancelled
	defer v.publishing.give()
	if v.closed {
		return nil
	}
	if v.overlay != nil {
		v.overlay.Close()
	}
	leave(v)
	if err := v.m.disk.remove(volumesDir, v.id); err != nil {
		return err
	}
	v.closed = true
	v.letGo()
	v.m.mu.Lock()
	defer v.m.mu.Unlock()
	delete(v.m.replaced, v.id)
	if v.m.volumes[v.name] == v {
		delete(v.m.volumes, v.name)
	}
	return nil
}

// letGo releases all that a volume uses, once it has no record.
func (v *Volume) letGo() {
	v.cancel(ErrClosed)
	v.stacker.dropMerge()
	if v.overlay != nil {
		v.overlay.Close()
	}
	v.setNext(nil)
	v.publisher.setPublished(nil)
	v.Grant.setExtension(nil)
	v.setOmitted(nil)
	v.outcomes.abandon()
	if v.start != nil {
		v.start.Release()
	}
	if v.base != nil {
		v.base.Release()
	}
	v.releaseImage()
	for _, release := range v.kept {
		release()
	}
}
