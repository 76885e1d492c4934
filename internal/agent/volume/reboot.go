package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/receipt"
)

// A volume that had synced writes when its machine stopped is recovered: it has those writes, and new holds on
// its chain, so that a checkpoint can save them. It is never served again, because it lacks the other writes.
// So is a volume whose checkpoint is gone, since only its holds keep that work.

// A rebootRecord has what a recovered volume has lost.
type rebootRecord struct {
	// Sandbox is the place that it had. That ends with the fence of the earlier boot.
	Sandbox *client.SandboxWriter `json:"sandbox,omitempty"`
	// Next is the checkpoint that was under way, whose outcome it cannot learn.
	Next *position `json:"next,omitempty"`
	// Snapshot is the one that it had before that checkpoint.
	Snapshot string `json:"snapshot,omitempty"`
	// Unconfirmed is the generation of its base, if it was recovered because no snapshot was known to have that.
	Unconfirmed uint64 `json:"unconfirmed,omitempty"`
	// LostWrites says that it had writes after the generation Unconfirmed, and that none of those is left.
	LostWrites bool `json:"lost_writes,omitempty"`
	// LostStores is the same for stores that a mapping may have had.
	LostStores bool `json:"lost_stores,omitempty"`
	// Extension is the hold of its latest grant, if no checkpoint had used that. Its new holds inherit those terms.
	Extension *chainRecord `json:"extension,omitempty"`
}

// mayHoldOnlyCopy reports whether a volume of an earlier boot has saved work whose checkpoint the catalog does not confirm.
func (m *Manager) mayHoldOnlyCopy(ctx context.Context, r volumeRecord, cited ...string) bool {
	if r.Base.Generation == 0 {
		return false
	}
	err := confirmWork(ctx, r.Work, r.lastReceipt(), func(ctx context.Context, r *receipt.Receipt) (*api.Snapshot, error) {
		return r.ConfirmFiles(ctx, m.holds.host.Load().Citing(cited...))
	})
	isOfSandbox := r.Sandbox != nil || r.isUnconfirmed() && r.Rebooted.Sandbox != nil
	if isOfSandbox && errors.Is(err, api.SnapshotDeleted) {
		return !m.confirmsSealed(ctx, headOf(r.Base.Chain.Layers), cited...) // if it is, the sandbox has only moved on
	}
	return err != nil
}

// recovered returns the record of an earlier boot as this boot uses it. The disk gets that with its next
// change, and until then each Manager works it out again.
func (r volumeRecord) recovered(boot string) volumeRecord {
	var lost rebootRecord
	if r.Rebooted != nil {
		lost = *r.Rebooted
	}
	if r.Sandbox != nil {
		lost.Sandbox = r.Sandbox
	}
	if r.Next != nil {
		lost.Next = r.Next
		lost.Snapshot = r.Snapshot
		r.Snapshot = ""
	}
	lost.Extension = cmp.Or(r.Extension, lost.Extension)
	if r.Base.Omits == r.Memory { // no checkpoint can have the memory now
		r.Base.Omits, r.Omitted, r.Offloaded = "", nil, 0
	}
	r.Rebooted = &lost
	r.Boot = boot
	r.Image = 0
	r.Sandbox = nil
	r.Next = nil
	r.Published = nil
	r.Extension = nil
	r.Follows, r.Start, r.SaveAs = nil, nil, ""
	r.Writer.Holder = "" // it is another writer, so retention keeps its checkpoints from before the crash
	return r
}

// IsRecovered reports whether the volume has only what was synced before its machine stopped.
func (v *Volume) IsRecovered() bool { return v.rebooted != nil }

// hasLostAllWrites reports whether a reboot has taken all the writes since the last checkpoint. Their writer may take them
// for durable, because the kernel lets sync and syncfs succeed without telling the agent.
func (v *Volume) hasLostAllWrites() bool {
	if v.rebooted == nil || v.overlay == nil {
		return errors.Is(v.broken, ErrRebooted) && !errors.Is(v.broken, errStoresLost)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.rebooted.LostWrites && v.rebooted.Unconfirmed == v.record.Base.Generation
}

// LostMemory returns the name of a recovered volume's memory file, whose changes are never synced, or "".
func (v *Volume) LostMemory() string {
	if !v.IsRecovered() {
		return ""
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.record.Memory
}

// KeepsState reports whether a recovered volume should be saved with --as-is. Unlike that, --no-vm looks for
// a saved VM. But it drops the file state, which is useless only in a VM that is lost or outdated. This reads
// no file, so false is only a guess: the checkpoint then checks that the file is a VM's.
func (v *Volume) KeepsState() bool {
	return v.IsRecovered() && v.LostMemory() == "" && v.File("state") != nil && !v.hasOutdatedVM()
}

// rebootProblem says what to do with a recovered volume, and returns nil for any other.
func (v *Volume) rebootProblem() error {
	lost := v.rebooted
	if lost == nil {
		return nil
	}
	v.mu.Lock()
	isUnconfirmed := v.record.isUnconfirmed()
	v.mu.Unlock()
	left := "of the writes since the volume's last checkpoint, only those that were synced are left"
	if isUnconfirmed {
		left = "the volume's last checkpoint may be gone, but its files are left"
	} else if !v.HasChanges() {
		return rebootError("the writes that were synced have been saved; close it, and open its last snapshot")
	}
	keepsState := v.KeepsState()
	flags := "--no-vm"
	if keepsState {
		flags = "--as-is"
	}
	if lost.Sandbox != nil {
		flags += " --save-as NEW-SANDBOX"
	}
	advice := fmt.Sprintf("%s; save them with `tidemark volume checkpoint %s %s` and close it, or close it with --discard", left, v.name, flags)
	if keepsState {
		advice += "; if its file state is a saved VM's, give --no-vm instead, unless that VM was saved after the last write to its disks"
	} else if v.File("state") != nil {
		advice += "; if its file state may be data, that is refused, and --as-is keeps the file"
	}
	if v.LostMemory() == "" && v.File("state") == nil {
		advice += "; --as-is saves them without looking for a saved VM"
	}
	var err error = rebootError(advice)
	if lost.Next != nil {
		err = withUnknownOutcome(err, lost.Next, lost.Snapshot)
	}
	return err
}

// hasOutdatedVM reports whether other files have changed beside the memory and the state that the volume's snapshot has.
func (v *Volume) hasOutdatedVM() bool {
	contents, err := v.Contents()
	if err != nil {
		return false
	}
	defer contents.Release()
	return v.HasChanges() && !contents.IsChanged("memory") && !contents.IsChanged("state")
}

// A rebootError is ErrRebooted with other advice.
type rebootError string

func (e rebootError) Error() string      { return "the machine has restarted, and " + string(e) }
func (rebootError) Is(target error) bool { return target == ErrRebooted }

// withUnknownOutcome tells of a checkpoint that was under way. If the disk was full, it may even have been confirmed to its caller.
func withUnknownOutcome(err error, next *position, earlier string) error {
	return fmt.Errorf("%w; it was publishing layer %s, so its last snapshot is the one with that head if there is one, and otherwise %q",
		err, headOf(next.Chain.Layers), earlier)
}

// checkRecovered refuses a checkpoint whose caller could take it for one from before the crash. It needs the lock Volume.publishing.
func (p *publisher) checkRecovered(o PublishOptions) error {
	v := p.v
	lost := v.rebooted
	if lost == nil {
		return nil
	}
	isForLostPlace := lost.Sandbox != nil && v.record.Sandbox == nil && o.SaveAs == ""
	mayHaveSnapshot := lost.Next != nil && o.Token != "" && o.Token == lost.Next.Token
	hasStaleMemory := v.record.Memory != "" && o.Omit != v.record.Memory && !o.KeepsOldMemory
	if mayHaveSnapshot {
		return fmt.Errorf("the outcome of the token %q is unknown, so use a new token: %w", o.Token, v.rebootProblem())
	}
	if isForLostPlace || hasStaleMemory {
		return v.rebootProblem()
	}
	return nil
}
