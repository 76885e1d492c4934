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

	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/internal/agent/pipeline"
	"github.com/tidemark/tidemark/internal/agent/room"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/layer"
)

// A VM's changed memory need not fit on the disk. When a capture finds no room for more, the volume offloads what it has
// of the memory file: it stores that as a layer of no snapshot, reads the file from that chain, and frees the room.
// Nothing that can be read changes, so the capture just goes on.
//
// That chain is Volume.omitted, and omit.go says how the next checkpoint takes the file from there.
// See journal/bugs/a-capture-needs-room-for-all-changed-memory.md.

const (
	// The VM may be paused during an offload. So the store must first take an empty layer within trialTime,
	// and then gets leastOffloadTime and a second for each offloadRate bytes.
	trialTime        = 15 * time.Second
	leastOffloadTime = time.Minute
	offloadRate      = 4 << 20
	// mostOffloads bounds those of one copy of the memory. Less than that part of it is never offloaded.
	mostOffloads = 256

	// A guest's write that a capture has left no room is tried again after each roomPause, for longestWaitForRoom.
	roomPause          = 50 * time.Millisecond
	longestWaitForRoom = 2 * time.Minute
	// freeingTime allows for the files of a finished checkpoint, which are removed in the background.
	freeingTime = 5 * time.Second
)

// ErrMakingRoom is returned by a write whose caller has given up waiting for room.
var ErrMakingRoom = errors.New("the VM's memory is being moved to the store, to make room for the rest")

// An offloader makes room for one capture.
type offloader struct {
	v       *Volume
	ctx     context.Context
	options PublishOptions

	sawOthersSaving atomic.Pointer[time.Time] // see expectsRoomFromOthers

	mu   sync.Mutex
	last *offload // or nil; none follows one that has failed
}

type offload struct {
	done chan struct{} // closed once err is set
	err  error
}

// AllowOffloads lets writes to the memory file wait for an offload instead of failing for lack of room, until
// done is called. The options are those of the checkpoint that is being captured, whose namespace pays.
func (v *Volume) AllowOffloads(ctx context.Context, o PublishOptions) (done func()) {
	ctx, cancel := within(ctx, v.ctx)
	v.offloader.Store(&offloader{v: v, ctx: ctx, options: o})
	return func() {
		v.offloader.Store(nil)
		cancel()
	}
}

// writerOf returns the Writer for a file of a checkpoint, or of the volume as it is now if that is nil.
func (v *Volume) writerOf(c *Checkpoint, file string) overlay.Writer {
	w := v.overlay.Writer
	if c != nil {
		w = v.overlay.WriterOf(c.generation)
	}
	o := v.offloader.Load()
	if o == nil || !v.isMemory(file) {
		return v.m.waitingForRoom(w)
	}
	seen := o.lastEnded()
	firstRefused := sync.OnceValue(time.Now)
	return w.MakingRoom(func(ctx context.Context, refusal error) error {
		next := o.after(seen, c)
		if next == nil {
			next = v.m.runningOffload()
		}
		if next == nil {
			// The VM may be paused, so an outage of the store must not delay this for longer than it would an offload.
			if time.Since(firstRefused()) > trialTime || !o.expectsRoomFromOthers() {
				return refusal
			}
			return cmp.Or(pauseForRoom(ctx), context.Cause(o.ctx))
		}
		if err := next.await(ctx); err != nil {
			return err
		}
		if next.err != nil {
			return fmt.Errorf("%w; nor could the memory be moved to the store: %v", refusal, next.err)
		}
		seen = o.lastEnded()
		return context.Cause(o.ctx)
	})
}

// waitingForRoom has a guest's write wait for the room that captured memory is about to give back, instead of failing.
// A guest whose own VM is being captured waits only for offloads, because that capture may be waiting for the write.
func (m *Manager) waitingForRoom(w overlay.Writer) overlay.Writer {
	var refused time.Time
	triesAgain := true // room may have been made just after the refusal
	return w.MakingRoom(func(ctx context.Context, refusal error) error {
		if refused.IsZero() {
			refused = time.Now()
		}
		// Such a guest never gets room.ErrFull, since it may use the reserve.
		awaitsCapture := errors.Is(refusal, room.ErrFull) && time.Since(refused) < longestWaitForRoom && m.wasJustSavingMemory()
		if awaitsCapture || m.runningOffload() != nil {
			triesAgain = true
			return pauseForRoom(ctx)
		}
		if !triesAgain {
			return refusal
		}
		triesAgain = false
		return nil
	})
}

func pauseForRoom(ctx context.Context) error {
	if !clock.Sleep(ctx, roomPause) {
		return fmt.Errorf("%w: %w", ErrMakingRoom, ctx.Err())
	}
	return nil
}

// expectsRoomFromOthers reports whether any call within freeingTime has found that another volume is saving
// enough memory to offload. That volume gives the room back by an offload, or at the end of its checkpoint.
func (o *offloader) expectsRoomFromOthers() bool {
	willGiveRoom := func(other *Volume) bool {
		return other != o.v && other.image != nil && other.isSavingMemory() && other.hasEnoughToOffload()
	}
	if slices.ContainsFunc(o.v.m.allVolumes(), willGiveRoom) {
		o.sawOthersSaving.Store(new(time.Now()))
	}
	saw := o.sawOthersSaving.Load()
	return saw != nil && time.Since(*saw) < freeingTime
}

func (v *Volume) hasEnoughToOffload() bool { return v.roomOf(v.image.file) > v.image.size/mostOffloads }

// wasJustSavingMemory reports whether any call has found isSavingMemory true within freeingTime.
func (m *Manager) wasJustSavingMemory() bool {
	if m.isSavingMemory() {
		m.sawSavingMemory.Store(new(time.Now()))
	}
	saw := m.sawSavingMemory.Load()
	return saw != nil && time.Since(*saw) < freeingTime
}

// isSavingMemory reports whether any VM's memory is being captured or uploaded.
func (m *Manager) isSavingMemory() bool {
	return slices.ContainsFunc(m.allVolumes(), (*Volume).isSavingMemory)
}

func (v *Volume) isSavingMemory() bool {
	v.mu.Lock()
	last := v.last
	v.mu.Unlock()
	isUploading := v.image != nil && last != nil && !isClosed(last)
	return v.offloader.Load() != nil || isUploading && v.roomOf(v.image.file) > 0
}

func (o *offload) await(ctx context.Context) error {
	if err := await(ctx, o.done); err != nil {
		return fmt.Errorf("%w: %w", ErrMakingRoom, err)
	}
	return nil
}

func (o *offloader) latest() *offload {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.last
}

// lastEnded returns the last offload if it has ended, and otherwise nil.
func (o *offloader) lastEnded() *offload {
	if last := o.latest(); last != nil && isClosed(last.done) {
		return last
	}
	return nil
}

// runningOffload returns an offload of any volume that is about to free some room, or nil.
func (m *Manager) runningOffload() *offload {
	for _, v := range m.Volumes() {
		o := v.offloader.Load()
		if o == nil {
			continue
		}
		if last := o.latest(); last != nil && !isClosed(last.done) {
			return last
		}
	}
	return nil
}

// after returns the offload for a write that lacks room although the offload seen had ended. It starts one if need be,
// and returns nil if there is too little to offload.
func (o *offloader) after(seen *offload, c *Checkpoint) *offload {
	o.mu.Lock()
	defer o.mu.Unlock()
	hasFailed := seen != nil && seen.err != nil
	if o.last != seen || hasFailed {
		return o.last
	}
	v := o.v
	if !v.hasEnoughToOffload() {
		return nil
	}
	next := &offload{done: make(chan struct{})}
	started := v.m.tasks.start(func() {
		defer close(next.done)
		next.err = o.offload(o.ctx, c)
		if next.err != nil {
			v.m.log.Warn("a VM's memory does not fit on the disk, and cannot be moved to the store", "volume", v.name, "error", next.err)
		}
	})
	if !started {
		return nil
	}
	o.last = next
	return next
}

// offload stores the memory as a checkpoint has it, or as it is now if that is nil.
func (o *offloader) offload(ctx context.Context, c *Checkpoint) error {
	v := o.v
	v.mu.Lock()
	namespace, err := v.namespaceOf(o.options)
	v.mu.Unlock()
	if err != nil {
		return err
	}
	if err := o.tryStoreSoon(ctx, namespace); err != nil {
		return err
	}
	if c == nil {
		c, err = v.Freeze()
		if err != nil {
			return err
		}
		defer c.Discard()
	}
	ctx, cancel := context.WithTimeout(ctx, leastOffloadTime+time.Duration(v.roomOf(v.image.file)/offloadRate)*time.Second)
	defer cancel()
	if err := c.takeTurn(ctx); err != nil {
		return err
	}
	defer v.publishing.give()
	if err := v.publisher.finishEarlier(ctx); err != nil {
		return err
	}
	bytes := v.roomOf(v.image.file)
	if bytes == 0 {
		return nil // an earlier checkpoint has made the room
	}
	if err := v.overlay.CheckUnshared(v.image.file, c.generation); err != nil {
		return err
	}
	memory, err := v.stacker.storeMemory(ctx, c.generation, namespace)
	if err != nil {
		return err
	}
	record := v.record
	record.Base.Omits, record.Omitted = v.image.file, &memory.record
	record.Offloaded = min(record.Offloaded+bytes, v.image.size)
	if err := v.save(record); err != nil {
		memory.Release()
		return err
	}
	v.setOmitted(memory)
	v.m.log.Info("moved a VM's memory to the store for lack of room", "volume", v.name, "bytes", bytes)
	return v.overlay.RebaseFile(ctx, overlayBase(v.base, memory, v.image.file), v.image.file, c.generation)
}

func (o *offloader) tryStoreSoon(ctx context.Context, namespace string) error {
	ctx, cancel := context.WithTimeout(ctx, trialTime)
	defer cancel()
	trial, err := o.v.Trial.store(ctx, placement{namespace: namespace})
	if err == nil {
		trial.Release()
	}
	return err
}

// storeMemory returns a sealed chain whose memory file is that of a generation. The caller must hold the lock Volume.publishing.
func (s *stacker) storeMemory(ctx context.Context, generation uint64, namespace string) (*chain, error) {
	view, err := s.v.overlay.View(generation)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	name, parent := s.v.image.file, cmp.Or(s.v.omitted, s.v.base)
	below, err := parent.indexes(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.v.Grant.settleExtension(ctx); err != nil {
		return nil, err
	}
	cited, err := s.v.Grant.citations(ctx, parent)
	if err != nil {
		return nil, err
	}
	changes := pipeline.Difference{View: view, Base: below, Parent: below, Covers: parent.depth()}
	if parent.depth() >= maxDepth {
		parent, changes.Parent, changes.Covers = s.v.m.holds.empty(), nil, 0
	}
	sizes := withSize(parent.Sizes(), name, s.v.image.size)
	memory, err := s.v.m.store(ctx, newLayer{
		placement: placement{namespace: namespace},
		cited:     cited,
		relative:  parent,
		above:     parent.depth(),
		sizes:     sizes,
		data:      layer.DataSize([]layer.Input{changes.Input(ctx, name, s.v.image.size)}),
		build: func(ctx context.Context, b layer.Builder) (*layer.Object, error) {
			b.Parent = changes.Parent
			b.Encrypt = b.Encrypt || len(s.v.base.record.Key) > 0
			object, err := b.Build(ctx, changes.Input(ctx, name, s.v.image.size))
			if err != nil {
				return nil, err
			}
			return object, cmp.Or(s.checkIndexRoom(changes.Parent, object), s.v.overlay.Check())
		},
	})
	if err != nil {
		return nil, err
	}
	if err := memory.seal(ctx); err != nil {
		memory.Release()
		return nil, err
	}
	return memory, nil
}

// roomOf returns how much of the disk a file's unsaved changes take, or 0 if the volume cannot be read.
func (v *Volume) roomOf(file string) int64 {
	view, err := v.view()
	if err != nil {
		return 0
	}
	defer view.Release()
	return view.RoomOf(file)
}

// offloadedBytes returns about how many bytes of the memory file's unsaved changes are not in the overlay.
func (v *Volume) offloadedBytes() int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.record.Offloaded
}
