package volume

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/receipt"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/base/waits"
)

// A follower takes the steps that come before the first checkpoint of a fork or of a rollback:
//
//  1. Wait for the outcome of the capture on which the volume was opened. If that is durable, move to its chain, and drop the links.
//     Otherwise the volume keeps them, and so its first checkpoint has those bytes too.
//  2. Wait for the checkpoints of the volume that it replaces. Take that one's place and its receipts, and remove it.
//
// The process may die at any point, and the next Manager takes what is left of both steps.
type follower struct {
	v        *Volume
	outcome  *outcome // or nil
	replaced *Volume  // or nil
}

// newFollower holds back a volume's checkpoints until run has ended. The volume must have none yet, and be unknown to others.
func newFollower(v *Volume) *follower {
	v.settled = make(chan struct{})
	v.last = v.settled
	if follows := v.record.Follows; follows != nil {
		v.outcomes.expect(follows.Generation) // A rollback to its start follows it in turn.
	}
	return &follower{v: v}
}

// adoptFollowers comes before the adopted volumes go on with their checkpoints, and the followers must run only after that.
func (m *Manager) adoptFollowers() (followers []*follower) {
	byID := map[uint64]*Volume{}
	for _, v := range m.allVolumes() {
		byID[v.id] = v
		for _, c := range v.Captures.backlog.Waiting() {
			v.outcomes.expect(c.Generation)
		}
		if v.broken == nil && (v.record.Follows != nil || m.replaced[v.replaces] != nil) {
			followers = append(followers, newFollower(v))
		}
	}
	for _, f := range followers {
		f.replaced = m.replaced[f.v.replaces]
		if follows := f.v.record.Follows; follows != nil {
			f.outcome = adoptOutcome(byID[follows.Volume], follows.Generation)
		}
	}
	return followers
}

// adoptOutcome returns nil if a volume is gone, or has gone on too far to say what became of its generation.
func adoptOutcome(v *Volume, generation uint64) *outcome {
	if v == nil || v.broken != nil {
		return nil
	}
	if v.record.Base.Generation != generation {
		return v.outcomes.watch(generation)
	}
	var past outcomes
	past.expect(generation)
	defer past.announce(generation, v.base, v.record.Snapshot)
	return past.watch(generation)
}

func (f *follower) run() {
	v := f.v
	defer close(v.settled) // If the volume is not settled then, it is closed.
	if f.outcome != nil {
		defer f.outcome.release()
	}
	if f.replaced != nil {
		shrinkReplaced(f.replaced)
	}
	if err := f.followCapture(); err != nil && v.ctx.Err() == nil {
		v.m.log.Warn("a fork cannot move to its parent's checkpoint, and will save those bytes itself", "volume", v.name, "error", err)
	}
	if f.replaced == nil {
		return
	}
	wait := waits.For("the checkpoints from before a rollback")
	defer wait.End()
	var pause backoff.Backoff
	for err := f.takeOver(); err != nil && pause.Wait(v.ctx) == nil; err = f.takeOver() {
		wait.Failed(err)
	}
}

// shrinkReplaced frees the descriptors and the memory that a volume does not need to save its captures. An outage's rollbacks would take too much.
func shrinkReplaced(v *Volume) {
	if v.overlay != nil && v.incomplete.Load() == 0 {
		_ = v.overlay.ParkAll() // after an error, its files stay open
	}
	v.releaseImage()
}

// releaseImage may be called again. Afterwards only the Image's name and size may be used.
func (v *Volume) releaseImage() {
	v.mu.Lock()
	had := v.image != nil && !v.hasReleasedImage
	v.hasReleasedImage = true
	v.mu.Unlock()
	if had {
		v.image.Release()
	}
}

// followCapture is step 1.
func (f *follower) followCapture() error {
	v := f.v
	if f.outcome != nil {
		if err := await(v.ctx, f.outcome.known); err != nil {
			return err
		}
	}
	if err := v.publishing.take(v.ctx); err != nil {
		return err
	}
	defer v.publishing.give()
	record := v.record
	if record.Follows == nil || v.ctx.Err() != nil {
		return nil
	}
	generation := record.Follows.Generation
	defer v.outcomes.announce(generation, nil, "")
	record.Follows = nil
	v.setRecord(record) // The disk gets this with the next change.
	if f.outcome == nil || f.outcome.chain == nil {
		return nil
	}
	return f.move(record, generation)
}

// move is like the last step of a checkpoint. It needs the lock Volume.publishing.
func (f *follower) move(record volumeRecord, generation uint64) error {
	v, next := f.v, f.outcome.chain
	record.Base, record.Inherited = position{Chain: next.record, Generation: generation}, next.depth()
	record.Snapshot, record.Origin = f.outcome.snapshot, f.outcome.snapshot
	record.Omitted, record.Offloaded = nil, 0
	if opened := next.opened.Load(); opened != nil {
		record.AdmittedIndexes = opened.Layers().PoolCost()
	}
	start := v.startRecord().Capture
	isStart := start != nil && *start == captureRef{v.id, generation}
	if isStart {
		record.Start = &startRecord{Head: next.head(), Snapshot: record.Snapshot, Chain: &next.record}
	}
	if err := v.saveDurably(record); err != nil {
		return err
	}
	old := v.base
	next.Retain()
	v.mu.Lock()
	v.base = next
	if isStart {
		next.Retain()
		v.start = next
	}
	v.mu.Unlock()
	_ = v.overlay.Rebase(next, generation) // it fails only once the volume is closed
	v.outcomes.announce(generation, next, record.Snapshot)
	v.setOmitted(nil)
	old.Release()
	return nil
}

// takeOver is step 2. It can be repeated after an error.
func (f *follower) takeOver() error {
	v, old := f.v, f.replaced
	old.mu.Lock()
	last := old.last
	old.mu.Unlock()
	if err := await(v.ctx, last); err != nil {
		return err
	}
	if old.ctx.Err() == nil { // Otherwise an earlier try has got as far as the removal.
		if err := old.whenSettled(v.ctx, f.inherit); err != nil {
			return err
		}
	}
	if err := v.ctx.Err(); err != nil {
		return err
	}
	old.cancel(ErrClosed)
	return old.remove(func(old *Volume) {
		opening, _ := old.Receipts.dir().Read(receipt.OpenKey)
		_ = v.m.spend(old.name, opening) // This makes the directory for the link.
		if first := old.record.First; first != 0 {
			_ = os.Symlink(filepath.Base(v.m.closedPath(old.name, first)), v.m.closedPath(old.name, old.id)) // as in keepReceipts
		}
	})
}

// inherit needs the replaced volume's lock Volume.publishing.
func (f *follower) inherit(ctx context.Context) error {
	v, old := f.v, f.replaced
	if err := v.publishing.take(ctx); err != nil {
		return err
	}
	defer v.publishing.give()
	if err := v.ctx.Err(); err != nil {
		return err
	}
	if err := f.moveReceipts(); err != nil && old.broken == nil {
		return err
	}
	record := v.record
	if old.record.Sandbox != nil && !v.IsRecovered() {
		record.Sandbox = old.record.Sandbox
	}
	if record.Writer.Holder == "" {
		record.Writer.Holder = old.record.Writer.Holder
	}
	inheritsStart := v.start == nil && old.start != nil
	if inheritsStart {
		record.Start = old.record.Start
	}
	if err := v.saveDurably(record); err != nil {
		return err
	}
	if inheritsStart {
		old.start.Retain()
		v.mu.Lock()
		defer v.mu.Unlock()
		v.start = old.start
	}
	return nil
}

// moveReceipts swaps the two volumes' directories of receipts, since there may be a day's worth. Until then, the new volume has only that of its rollback.
func (f *follower) moveReceipts() error {
	from, to := f.replaced.Receipts.dir(), f.v.Receipts.dir()
	entries, err := os.ReadDir(string(to))
	if err != nil || len(entries) > 1 {
		return err
	}
	opening, err := to.Read(receipt.OpenKey)
	if err != nil {
		return err
	}
	err = errors.Join(f.v.m.disk.fileLastReceipt(f.replaced.id, f.replaced.record), dirs.Make(string(from)), f.v.m.options.fault("move receipts"))
	if err == nil && opening != nil {
		err = from.Write(receipt.OpenKey, opening)
	}
	if err != nil {
		return err
	}
	return unix.Renameat2(unix.AT_FDCWD, string(from), unix.AT_FDCWD, string(to), unix.RENAME_EXCHANGE)
}
