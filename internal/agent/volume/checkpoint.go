package volume

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/internal/agent/pipeline"
	"github.com/tidemark/tidemark/internal/base/waits"
	"github.com/tidemark/tidemark/layer"
)

// errEnded is returned by a Checkpoint's methods after Publish or Discard.
var errEnded = errors.New("the checkpoint has been published or discarded")

// A Checkpoint is the state of all of a volume's files at one instant. Checkpoints
// are published in the order of Freeze, so each must end in Publish, PublishLater or Discard.
type Checkpoint struct {
	v          *Volume
	generation uint64
	previous   <-chan struct{} // closed once all earlier checkpoints have ended
	done       chan struct{}   // closed once this one has too

	mu      sync.Mutex // held while something is added
	ended   bool
	failure error // the first error from adding to it
}

// Freeze begins a checkpoint, which has every write that has returned and none
// that begins later. It takes constant time, and does no I/O.
func (v *Volume) Freeze() (*Checkpoint, error) {
	if v.broken != nil {
		return nil, v.broken
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.isReplaced {
		return nil, ErrClosed
	}
	generation, err := v.overlay.Freeze()
	if err != nil {
		return nil, err
	}
	v.incomplete.Add(1)
	return v.checkpointOf(generation), nil
}

// checkpointOf puts a frozen generation's checkpoint after all the others. The caller must hold the lock mu.
func (v *Volume) checkpointOf(generation uint64) *Checkpoint {
	c := &Checkpoint{v: v, generation: generation, previous: v.last, done: make(chan struct{})}
	v.last = c.done
	return c
}

// UseReserve lets the volume's changes go beyond their budget until done is called. It is for the files
// that must be written before Freeze, such as a VM's state; see overlay.Overlay.UseReserve.
func (v *Volume) UseReserve(files ...string) (done func()) {
	if v.broken != nil {
		return func() {}
	}
	return v.overlay.UseReserve(files...)
}

// Volume returns the volume of which this is a checkpoint.
func (c *Checkpoint) Volume() *Volume { return c.v }

// add makes a change that counts as made just before Freeze. If it fails, the
// checkpoint may have half of it, and so can no longer be published.
func (c *Checkpoint) add(change func(overlay.Writer) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended {
		return errEnded
	}
	if c.failure == nil {
		c.failure = change(c.v.overlay.WriterOf(c.generation))
	}
	return c.failure
}

// Add gives the checkpoint more changes to a file, such as a VM's dirty pages. It
// reads each extent from data, at the extent's own offset, before it returns. From
// then on the changes are the volume's, like any write. If it fails, so will Publish.
func (c *Checkpoint) Add(file string, extents []layer.Extent, data io.ReaderAt) error {
	return c.add(func(overlay.Writer) error {
		if err := c.v.writerOf(c, file).Copy(c.v.ctx, file, extents, data); err != nil {
			return fmt.Errorf("adding to %s: %w", file, err)
		}
		return nil
	})
}

// SetFile is Add for the whole of a file, which need not exist yet.
func (c *Checkpoint) SetFile(file string, content []byte) error {
	return c.add(func(w overlay.Writer) error {
		err := w.Create(file)
		if errors.Is(err, fs.ErrExist) {
			err = w.Truncate(file, 0)
		}
		if err != nil {
			return err
		}
		return w.WriteAt(c.v.ctx, file, content, 0)
	})
}

// RemoveFile takes a file out of the checkpoint, if it has it.
func (c *Checkpoint) RemoveFile(file string) error {
	return c.add(func(w overlay.Writer) error {
		if err := w.Remove(file); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

// PublishOptions describe a checkpoint's snapshot.
type PublishOptions struct {
	// Namespace lists the snapshot, and pays for its layer and for the merges that follow it.
	Namespace string
	Labels    map[string]string
	// TTL, if set, has the cluster delete the snapshot after this long, unless it has a name.
	TTL time.Duration
	// Last says that the volume is about to leave this host. A merge in the background
	// would come too late, so the checkpoint merges first if the chain needs it.
	//
	// The next host then opens a shorter chain, a gain that was not measured by itself. It is off because the
	// checkpoint waits for the merge. Set it for the checkpoint before a move or a close. journal/merge-policy.md
	// describes merges, and no entry is about the option itself.
	Last bool
	// Token, if set, makes a checkpoint safe to repeat. If an earlier checkpoint with the same token
	// has made a snapshot, Publish answers as Receipts.Published does, and acts like Discard.
	Token string
	// Mode is the caller's word for how it has made the checkpoint's content, such as with a VM or without.
	// If it is set, a repeat of the token must give the same.
	Mode string
	// Omit, if set, names a file that is all zeros in the snapshot, and of which none of its layers has a byte.
	// It must be the same in all of a volume's checkpoints. The volume keeps the file; see Checkpoint.Keep.
	Omit string
	// KeepsOldMemory lets a recovered volume's snapshot have the memory file of the checkpoint before. No VM must be able to resume from it.
	KeepsOldMemory bool
	// WorkingSet says how to arrange the memory file's pages in the layer.
	WorkingSet pipeline.WorkingSet
	// SaveAs, if set, names a new sandbox. This is its first checkpoint, and the volume writes it from then on.
	SaveAs string
	// Suspends has the effect of Receipts.MarkSuspended, even if the snapshot appears only after its caller has gone.
	Suspends bool
}

// Publish makes a snapshot of the checkpoint, and returns once that is durable. It
// waits for earlier checkpoints, and through faults, until ctx ends.
//
// After an error nothing is lost: the next checkpoint has this one's changes. If ctx
// ended during the last request, the snapshot may appear all the same, whole.
func (c *Checkpoint) Publish(ctx context.Context, o PublishOptions) (*api.Snapshot, error) {
	if err := c.end(); err != nil {
		return nil, err
	}
	defer c.letNextGo()
	c.noteWanted(o)
	return c.publishAndNote(ctx, o)
}

func (c *Checkpoint) noteWanted(o PublishOptions) {
	c.v.mu.Lock()
	defer c.v.mu.Unlock()
	c.v.wanted = new(o.Wanted())
}

// publishAndNote makes one try, and keeps its outcome for Status.
func (c *Checkpoint) publishAndNote(ctx context.Context, o PublishOptions) (*api.Snapshot, error) {
	snapshot, err := c.publish(ctx, o)
	if err != nil {
		err = fmt.Errorf("checkpoint of volume %s: %w", c.v.name, adviseDeposed(explain(err)))
	}
	c.v.mu.Lock()
	defer c.v.mu.Unlock()
	err = c.v.explainDamage(err, c.v.record.Snapshot)
	c.v.failure = failure{err, c.generation}
	if place := c.v.record.Sandbox; place != nil && o.SaveAs == "" {
		c.v.Place.noteRefusal(*place, err)
	}
	return snapshot, err
}

// A failure is the error of a volume's last checkpoint, if it had one.
type failure struct {
	err        error
	generation uint64
}

// lastFailure returns nil if the checkpoint has succeeded after its caller gave up. The caller must hold the lock mu.
func (v *Volume) lastFailure() error {
	if v.record.Base.Generation >= v.failure.generation && v.record.Snapshot != "" {
		return nil
	}
	return v.failure.err
}

func (c *Checkpoint) publish(ctx context.Context, o PublishOptions) (*api.Snapshot, error) {
	v := c.v
	if c.failure != nil {
		return nil, c.failure
	}
	if err := v.m.tasks.begin(); err != nil {
		return nil, err
	}
	defer v.m.tasks.end()
	ctx, cancel := within(ctx, v.ctx)
	defer cancel()
	if err := c.takeTurn(ctx); err != nil {
		return nil, fmt.Errorf("waiting for the checkpoint before: %w", err)
	}
	defer v.publishing.give()
	if v.ctx.Err() != nil {
		return nil, ErrClosed
	}
	snapshot, err := outlastRecovery(ctx, v.m.holds, func() (*api.Snapshot, error) { return v.publisher.publish(ctx, c.generation, o) })
	if err != nil && v.ctx.Err() != nil {
		return nil, ErrClosed
	}
	return snapshot, err
}

// Discard gives up a checkpoint, and leaves its changes to the next one. It does
// nothing after Publish, so it can be deferred.
func (c *Checkpoint) Discard() {
	if err := c.end(); err == nil {
		c.letNextGo()
	}
}

// end refuses all further additions. It fails if that was done before.
func (c *Checkpoint) end() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended {
		return errEnded
	}
	c.ended = true
	c.v.incomplete.Add(-1)
	return nil
}

// letNextGo lets the next checkpoint be published, once all earlier ones have ended too.
func (c *Checkpoint) letNextGo() {
	go func() {
		_ = await(c.v.ctx, c.previous) // once the volume is closed, order no longer matters
		c.v.foldThrough(c.generation)
		close(c.done)
	}()
}

// foldThrough combines the overlay generations that failed checkpoints have left into one.
func (v *Volume) foldThrough(generation uint64) {
	if err := v.m.tasks.begin(); err != nil {
		return
	}
	defer v.m.tasks.end()
	if err := v.publishing.take(v.ctx); err != nil {
		return
	}
	defer v.publishing.give()
	// Leave out the generations of a checkpoint that may yet be published. They must stay separate
	// from later ones.
	taken := v.record.Base.Generation
	if v.next != nil {
		taken = v.next.generation
	}
	if generation > taken {
		_ = v.overlay.Fold(v.ctx, taken+1, generation) // it only saves space
	}
}

// takeTurn waits for the checkpoint before, and takes the lock Volume.publishing.
func (c *Checkpoint) takeTurn(ctx context.Context) error {
	defer waits.Begin("an earlier checkpoint of the same volume").End()
	if err := await(ctx, c.previous); err != nil {
		return err
	}
	return c.v.publishing.take(ctx)
}
