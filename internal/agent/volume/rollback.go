package volume

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/backlog"
	"github.com/tidemark/tidemark/internal/agent/receipt"
)

// A rollback opens a new volume on the target, and that one's record replaces the old volume in one step. The old volume
// goes on saving its captures, with no name. The new one then takes its place, and saves a capture of no changes. So the
// catalog learns of a rollback as of any checkpoint, and a sandbox's head never goes back (I18).

// RollbackOptions describe a rollback.
type RollbackOptions struct {
	// The target is the capture with this token, or else this snapshot, or else the volume's start.
	Capture, Snapshot string
	// Grant names the target's snapshot. It is used only if the volume's holds do not cover that.
	Grant string
	// Token and Labels are those of the rollback's own capture.
	Token  string
	Labels map[string]string
	// Receipt is as in OpenOptions.
	Receipt *receipt.Receipt
	// Prepare, if set, is the last step that can prevent the rollback. It is given the new volume's ID, and ends all use of the old one.
	Prepare func(id uint64) error
}

// RollBack replaces v by a volume of the same name, which has the files of an earlier point. The caller must begin no checkpoint of v meanwhile.
func (m *Manager) RollBack(ctx context.Context, v *Volume, o RollbackOptions) (*Volume, error) {
	if err := m.tasks.begin(); err != nil {
		return nil, err
	}
	defer m.tasks.end()
	r := rollback{v: v, o: o}
	if err := r.check(ctx); err != nil {
		return nil, err
	}
	p, err := r.findTarget(ctx)
	if err != nil {
		return nil, err
	}
	defer p.release()
	record, err := r.retire()
	if err != nil {
		return nil, err
	}
	next, err := p.open(v, record, func(next *Volume) error { return r.prepare(next, p) })
	if err != nil {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.isReplaced = false
		return nil, fmt.Errorf("volume %s has not been rolled back: %w", v.name, err)
	}
	_ = m.disk.syncVolume(next.id) // If that fails, a reboot may bring the old volume back, as if the capture were lost.
	m.mu.Lock()
	defer m.mu.Unlock()
	m.replaced[v.id], m.volumes[v.name] = v, next
	if next.record.Rollback != nil {
		next.outcomes.expect(next.record.Opened)
	}
	p.begin(next, v)
	next.Captures.resume()
	next.Place.confirm()
	return next, nil
}

type rollback struct {
	v *Volume
	o RollbackOptions
}

func (r rollback) isToStart() bool { return r.o.Capture == "" && r.o.Snapshot == "" }

// check refuses a rollback that could not be saved, and waits while too many captures do.
func (r rollback) check(ctx context.Context) error {
	v := r.v
	if err := v.Broken(); err != nil {
		return err
	}
	if !r.isGranted() {
		return fmt.Errorf("%w: the grant of volume %s does not let it roll its sandbox back; extend it with one that has may_roll_back", api.NotGranted, v.name)
	}
	if wanted := r.wanted(); wanted != nil {
		if err := cmp.Or(v.Grant.checkTerms(), v.checkDestination(PublishOptions{Labels: wanted.Labels})); err != nil {
			return err
		}
	}
	return v.Captures.awaitRoom(ctx)
}

// isGranted foresees a node's check of the rollback's checkpoint, so that a refusal drops no writes.
func (r rollback) isGranted() bool {
	v := r.v
	hasWaitingCaptures := len(waitingIn(v.lineage())) > 0
	v.mu.Lock()
	defer v.mu.Unlock()
	switch terms := v.record.Terms; {
	case terms == nil:
		return true
	case v.record.Sandbox != nil:
		return terms.AllowsRollback(v.record.Sandbox.ID)
	case v.record.SaveAs != "" && !v.record.Borrowed && hasWaitingCaptures: // The first of those makes it a sandbox's writer.
		return terms.MayRollBack
	}
	return true
}

func (r rollback) findTarget(ctx context.Context) (*point, error) {
	f := finder{v: r.v, volumes: 1, grant: r.o.Grant}
	switch {
	case r.o.Capture != "":
		return f.capture(ctx, r.o.Capture)
	case r.o.Snapshot != "":
		return f.checkpoint(ctx, r.o.Snapshot)
	}
	return f.start(ctx)
}

// wanted returns what the rollback's capture asks for, which is much as the volume's latest checkpoint did.
// It returns nil for a volume that goes back to its start before any checkpoint.
func (r rollback) wanted() *receipt.Wanted {
	v := r.v
	v.mu.Lock()
	defer v.mu.Unlock()
	latest := cmp.Or(v.wanted, v.record.Rollback)
	if last := v.record.Last; v.wanted == nil && last != nil && last.Publish != nil {
		latest = &receipt.Wanted{Namespace: last.Publish.Namespace, Labels: last.Publish.Labels, TTL: time.Duration(last.Publish.TtlMs) * time.Millisecond}
	}
	hasBegunOne := v.last != v.settled && !isClosed(v.last)
	hasCheckpoints := latest != nil || hasBegunOne || v.record.Next != nil || v.record.Base.Generation > v.record.Opened
	if !hasCheckpoints && r.isToStart() {
		return nil
	}
	wanted := *cmp.Or(latest, &receipt.Wanted{})
	wanted.Mode = ""
	// A sandbox's checkpoints need no labels to be found, and the latest one's would describe other files.
	if len(r.o.Labels) > 0 || v.record.Sandbox != nil || v.record.SaveAs != "" {
		wanted.Labels = r.o.Labels
	}
	return &wanted
}

// retire refuses the old volume any further checkpoint, and returns the record of the new one.
func (r rollback) retire() (volumeRecord, error) {
	v := r.v
	wanted := r.wanted()
	v.mu.Lock()
	defer v.mu.Unlock()
	newest, err := v.overlay.Generation()
	if err != nil || v.isReplaced {
		return volumeRecord{}, ErrClosed
	}
	v.isReplaced = true
	old := v.record
	// To retention the two are one writer, so the generations go on rising.
	return volumeRecord{Name: v.name, Writer: old.Writer, Sandbox: old.Sandbox, lineageRecord: lineageRecord{
		Opened: newest + 1, Checkpoints: old.Checkpoints, SaveAs: old.SaveAs,
		Replaces: v.id, First: cmp.Or(old.First, v.id), Rollback: wanted,
	}}, nil
}

// prepare takes the last steps before the new volume's record is written.
func (r rollback) prepare(next *Volume, p *point) error {
	if r.isToStart() && p.shared != nil {
		p.makeStart(next)
	} else {
		r.keepStart(next)
	}
	if err := os.Mkdir(string(next.Receipts.dir()), 0o700); err != nil {
		return err
	}
	if r.o.Receipt != nil {
		if err := next.Receipts.dir().Create(receipt.OpenKey, r.o.Receipt); err != nil {
			return err
		}
	}
	if wanted := next.record.Rollback; wanted != nil {
		if err := next.Captures.backlog.Add(&backlog.Capture{Token: r.o.Token, Generation: next.record.Opened, Wanted: *wanted}); err != nil {
			return err
		}
	}
	if r.o.Prepare == nil {
		return nil
	}
	return r.o.Prepare(next.id)
}

// keepStart gives the new volume the old one's start.
func (r rollback) keepStart(next *Volume) {
	old := r.v
	old.mu.Lock()
	defer old.mu.Unlock()
	start, held := old.record.Start, old.start
	switch {
	case start == nil || start.Head == "":
	case held != nil:
	case start.Chain != nil:
		start = nil // The old volume is just moving to that chain, which follower.inherit passes on.
	case old.image != nil && old.image.chain.head() == start.Head: // So far the Image has kept it.
		held = old.image.chain
		start = &startRecord{Head: start.Head, Snapshot: start.Snapshot, Chain: &held.record}
	}
	if held != nil {
		held.Retain()
	}
	next.record.Start, next.start = start, held
}

// HasCapturedRollback reports whether the rollback that has made the volume has taken a capture.
func (v *Volume) HasCapturedRollback() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.record.Rollback != nil
}

// discardReplaced removes the volumes that v has replaced, with their captures. They would come back under its name if it went first.
func (m *Manager) discardReplaced(v *Volume) error {
	lineage := v.lineage()
	replaced := lineage[:len(lineage)-1]
	for _, old := range replaced {
		old.cancel(ErrClosed)
	}
	for _, old := range replaced {
		if err := old.remove(leaveAll); err != nil {
			return err
		}
		_ = m.unlinkClosed(v.name) // The name's link is to lead to v's receipts.
	}
	return nil
}
