package volume

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/agent/receipt"
)

// WithFault has a function called before each change to the disk, which it can prevent.
func WithFault(o Options, fault func(step string) error) Options {
	o.fault = fault
	return o
}

// WithWitnessUnder sets where the witness is kept. There is none if that is not a tmpfs.
func WithWitnessUnder(o Options, base string) Options {
	o.witnessBase = base
	return o
}

// CloseJournal stops all writes to the journal of holds and the notes of releases, as the death of the process would.
func (m *Manager) CloseJournal() {
	m.holds.playsDead.Store(true)
	_ = m.holds.close()
}

// CheckHolds has each hold ask the catalog about itself, as it does every few minutes.
func (m *Manager) CheckHolds() { m.checkInBackground() }

// CheckForRollCall returns nil if the Manager would answer the roll call after a salvage.
func (m *Manager) CheckForRollCall() error { return m.checkHolds(m.tasks.ctx) }

// WitnessPath returns where the Manager's witness is.
func (m *Manager) WitnessPath() string { return m.disk.witness.Path() }

// WithIndexBudget sets how large a checkpoint may make the indexes of a chain.
func WithIndexBudget(o Options, bytes int64) Options {
	o.indexBudget = bytes
	return o
}

// WithMostWaiting sets how many of a volume's captures may wait.
func WithMostWaiting(o Options, captures int) Options {
	o.mostWaiting = captures
	return o
}

// WithCoverEvery sets how many generations are parked at a time.
func WithCoverEvery(o Options, generations int) Options {
	o.coverEvery = generations
	return o
}

// WithPatience makes checkpoints wait for a brief merge, however slow the machine is.
func WithPatience(o Options) Options {
	o.briefWait = time.Hour
	return o
}

// AwaitMerge waits until no merge is running.
func (v *Volume) AwaitMerge() {
	if err := v.publishing.take(v.ctx); err != nil {
		return
	}
	defer v.publishing.give()
	if v.stacker.merge != nil {
		<-v.stacker.merge.done
	}
}

// HeldLayers returns the layers of the holds that cover the volume's chain, and its Image's.
func (v *Volume) HeldLayers() []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return []string{v.base.holder().head(), v.image.chain.holder().head()}
}

// AwaitSettled waits until a fork or a rollback waits for no other volume.
func (v *Volume) AwaitSettled() { <-v.settled }

// OutliveSharedMerges ends those that no volume uses, as the passing of time would.
func (m *Manager) OutliveSharedMerges() { m.ancestors.DropUnused() }

// NoteRelease records that a hold has been released.
func (m *Manager) NoteRelease(hold string) { m.holds.noteRelease(hold) }

// OutliveClosedReceipts makes the sweep that would come once the receipts of closed volumes are old.
func (m *Manager) OutliveClosedReceipts() { m.dropClosed(time.Now().Add(receipt.Life + time.Second)) }

// LoseReleaseOf leaves a grant's hold in the catalog, although the Manager knows it as released.
func (m *Manager) LoseReleaseOf(ctx context.Context, grant string) error {
	host := m.holds.host.Load()
	kept, err := askForHold(ctx, host.Client().Host(host.ID()).WithGrant(grant))
	if err == nil {
		m.holds.noteRelease(grantedHoldOf(kept))
	}
	return err
}

// WaitLongForPins makes opens wait for the pin before theirs, however slow the machine is.
func (m *Manager) WaitLongForPins() { m.holds.pins.spacing = time.Hour }

// OpensOfLatestPin returns how many opens share the last of a snapshot's pins, of which one must be under way.
func (m *Manager) OpensOfLatestPin(snapshot string) int {
	pins := &m.holds.pins
	pins.mu.Lock()
	defer pins.mu.Unlock()
	return pins.latest[pinTarget{snapshot: snapshot}].opens
}
