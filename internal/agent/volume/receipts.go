package volume

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/receipt"
	"github.com/tidemark/tidemark/internal/base/dirs"
)

// A token's receipt is dropped only when it is older than receipt.Life and there are keptReceipts later
// ones, so neither quick checkpoints nor a wrong clock can end it early.
const keptReceipts = 1024

// Receipts has the outcomes of the calls that have opened, saved and suspended a volume, so that a repeat gets the same answer.
type Receipts struct {
	v         *Volume
	hasSynced atomic.Bool // see sync
}

// Published returns the snapshot that an earlier checkpoint with o's token has made, or nil if there
// was none. It also knows of one whose Publish was finished after its caller gave up or died.
//
// It fails with api.SnapshotDeleted if that snapshot is gone, and with api.TokenMismatch if o states
// another namespace, other labels, another lifetime or another mode than the earlier checkpoint.
func (rs *Receipts) Published(ctx context.Context, o PublishOptions) (*api.Snapshot, error) {
	return published(ctx, rs.dir(), rs.lastRecorded(), o, rs.Confirm)
}

// lastRecorded must come before a look at the receipts' files, because a checkpoint files its receipt before it replaces this one.
func (rs *Receipts) lastRecorded() *receipt.Receipt {
	rs.v.mu.Lock()
	defer rs.v.mu.Unlock()
	return rs.v.record.Last
}

// AwaitOutcome waits until a token's checkpoint has an outcome, if its Publish may have been sent.
func (rs *Receipts) AwaitOutcome(ctx context.Context, token string) error {
	v := rs.v
	v.mu.Lock()
	next := v.record.Next
	v.mu.Unlock()
	if token == "" || next == nil || next.Token != token {
		return nil
	}
	return v.whenSettled(ctx, func(context.Context) error { return nil })
}

// whenSettled calls do with the lock Volume.publishing, once every Publish that may have been sent has its outcome.
func (v *Volume) whenSettled(ctx context.Context, do func(context.Context) error) error {
	if err := v.m.tasks.begin(); err != nil {
		return err
	}
	defer v.m.tasks.end()
	ctx, cancel := within(ctx, v.ctx)
	defer cancel()
	err := v.publishing.take(ctx)
	if err == nil {
		defer v.publishing.give()
		err = v.publisher.finishEarlier(ctx)
	}
	if v.ctx.Err() != nil {
		return ErrClosed
	}
	if err != nil {
		return fmt.Errorf("a checkpoint of volume %s has no outcome yet: %w", v.name, err)
	}
	return do(ctx)
}

// A confirmer is Receipt.Confirm, with the holds that it may cite.
type confirmer func(context.Context, *receipt.Receipt) (*api.Snapshot, error)

// published is Receipts.Published for the receipts in a directory, and for a last one, which may be nil or have no file yet.
func published(ctx context.Context, receipts receipt.Dir, last *receipt.Receipt, o PublishOptions, confirm confirmer) (*api.Snapshot, error) {
	r, err := receiptOf(receipts, last, o.Token)
	if r == nil {
		return nil, err
	}
	if difference := r.Difference(o.Wanted()); difference != "" {
		return nil, fmt.Errorf("%w: the token %q has made a snapshot with %s; repeat that request as it was, or use a new token",
			api.TokenMismatch, o.Token, difference)
	}
	snapshot, err := confirm(ctx, r)
	if errors.Is(err, api.SnapshotDeleted) {
		err = fmt.Errorf("%w; the token %q makes no other, so to save the volume, take a checkpoint with a new token", err, o.Token)
	}
	return snapshot, err
}

// receiptOf returns a token's receipt, or nil.
func receiptOf(receipts receipt.Dir, last *receipt.Receipt, token string) (*receipt.Receipt, error) {
	r, err := receipts.OfToken(token)
	isLast := last != nil && token != "" && last.Token == token
	if r == nil && err == nil && isLast {
		return last, nil
	}
	return r, err
}

// Wanted returns what the options ask of a snapshot.
func (o PublishOptions) Wanted() receipt.Wanted {
	return receipt.Wanted{Namespace: o.Namespace, Labels: o.Labels, TTL: o.TTL, Mode: o.Mode}
}

// Confirm is Receipt.Confirm for one of the volume's snapshots.
func (rs *Receipts) Confirm(ctx context.Context, r *receipt.Receipt) (*api.Snapshot, error) {
	return rs.v.citing(ctx, func(host *client.Host) (*api.Snapshot, error) { return r.Confirm(ctx, host) })
}

// confirmFiles is Receipt.ConfirmFiles for one of the volume's snapshots.
func (rs *Receipts) confirmFiles(ctx context.Context, r *receipt.Receipt) (*api.Snapshot, error) {
	return rs.v.citing(ctx, func(host *client.Host) (*api.Snapshot, error) { return r.ConfirmFiles(ctx, host) })
}

// findSnapshot asks the catalog for a snapshot by its ID or name.
func (v *Volume) findSnapshot(ctx context.Context, snapshot string) (*api.Snapshot, error) {
	return v.citing(ctx, func(host *client.Host) (*api.Snapshot, error) {
		found, _, err := host.Snapshot(ctx, snapshot)
		return found, err
	})
}

// citing calls find with a host that cites the volume's holds.
func (v *Volume) citing(ctx context.Context, find func(*client.Host) (*api.Snapshot, error)) (*api.Snapshot, error) {
	chains, _, _ := v.retainChains() // a volume that is broken or closed has no holds to cite
	for _, c := range chains {
		defer c.Release()
	}
	cited, err := holdsOf(ctx, chains...)
	if err != nil {
		return nil, err
	}
	return find(v.m.holds.host.Load().Citing(cited...))
}

func (d *disk) receiptsOf(id uint64) receipt.Dir {
	return receipt.Dir(filepath.Join(d.path(volumesDir, id), receiptsDir))
}

func (rs *Receipts) dir() receipt.Dir { return rs.v.m.disk.receiptsOf(rs.v.id) }

// Opening returns OpenOptions.Receipt, or nil if that is forgotten or cannot be read.
func (rs *Receipts) Opening() *receipt.Receipt {
	r, _ := rs.dir().Read(receipt.OpenKey) // no request is then taken for a repeat
	return r
}

// ForgetOpening makes Opening return nil, and undoes SpendToken.
func (rs *Receipts) ForgetOpening() error {
	v := rs.v
	if opening := rs.Opening(); opening != nil && v.m.CheckTokenUnspent(v.name, opening) != nil {
		_ = os.Remove(v.m.spentPath(v.name, opening.Token)) // at worst, a repeat needs a new token
	}
	return os.Remove(rs.dir().Path(receipt.OpenKey))
}

// errNotFlushed means that a reboot could recover files that are older than a published checkpoint. Nobody may hear
// of that checkpoint until a flush succeeds, or the record has it as the base.
var errNotFlushed = errors.New("the host's disk has failed to flush the volume's writes")

func (p *publisher) flushPublished() error {
	if err := p.v.overlay.FlushAgain(); err != nil {
		return fmt.Errorf("%w: %w", errNotFlushed, err)
	}
	return nil
}

// flushForReceipt begins the flush that a token's receipt will need, so that it runs beside the upload. The
// checkpoint's generation must be complete. After a failure, writeReceipt flushes again.
func (p *publisher) flushForReceipt(o PublishOptions) (await func() (isFlushed bool)) {
	outcome := make(chan bool, 1)
	isStarted := o.Token != "" && p.v.m.tasks.start(func() { outcome <- p.v.overlay.FlushAgain() == nil })
	return func() bool { return isStarted && <-outcome }
}

// recordWithOutcome returns the volume's record with the receipt of the next checkpoint.
func (p *publisher) recordWithOutcome(snapshot *api.Snapshot) volumeRecord {
	next := p.v.record.Next
	r := &receipt.Receipt{Token: next.Token, Snapshot: proto.CloneOf(snapshot), Mode: next.Mode, Suspends: next.Suspends}
	r.SetPublish(p.v.next.chain.draft.PublishRequest())
	record := p.v.record
	record.Last = r
	isLasting := r.Publish.TtlMs == 0
	if !next.Unchanged || record.Work != nil && isLasting {
		record.Work = r
	}
	return record
}

// writeReceipt records the outcome of the next checkpoint. The volume's record gets it in memory, and the disk gets
// that with the record that drops Next. A token's receipt is synced now, so that a crash in between does not hide the outcome.
// After errNotFlushed, nothing has the outcome. The caller must hold the lock Volume.publishing.
func (p *publisher) writeReceipt(snapshot *api.Snapshot) error {
	v := p.v
	if err := v.m.disk.fileLastReceipt(v.id, v.record); err != nil {
		return err
	}
	record := p.recordWithOutcome(snapshot)
	if record.Last.Token == "" {
		v.setRecord(record)
		return nil
	}
	// After a reboot the receipt acknowledges the checkpoint, even if the record does not have it yet.
	if !v.next.isFlushed {
		if err := p.flushPublished(); err != nil {
			return err
		}
	}
	v.setRecord(record)
	if p.receiptsWritten%keptReceipts == 0 {
		v.Receipts.dir().DropOld(keptReceipts)
		// If a reboot took the open's receipt, its repeat would make a volume that lacks this one. There may be none.
		_ = dirs.Sync(v.Receipts.dir().Path(receipt.OpenKey))
	}
	p.receiptsWritten++
	return v.m.disk.fileReceipt(v.id, record.Last)
}

func (d *disk) fileReceipt(id uint64, r *receipt.Receipt) error {
	if err := d.fault("write a receipt"); err != nil {
		return err
	}
	return d.receiptsOf(id).Write(receipt.KeyOf(r.Token), r)
}

// fileLastReceipt gives a token's receipt its file, if only the record has it. That is so after errNotFlushed.
func (d *disk) fileLastReceipt(id uint64, record volumeRecord) error {
	last := record.Last
	if last == nil || last.Token == "" {
		return nil
	}
	if _, err := os.Lstat(d.receiptsOf(id).Path(receipt.KeyOf(last.Token))); !errors.Is(err, fs.ErrNotExist) {
		return nil // a file that cannot be read is reported to whoever repeats its token
	}
	return d.fileReceipt(id, last)
}
