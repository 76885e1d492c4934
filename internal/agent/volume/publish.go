package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/base/waits"
	"github.com/tidemark/tidemark/internal/ids"
)

// A checkpoint takes these steps, and the process may die between any two:
//
//  1. Build a layer, add it to the catalog, and upload it. No record names its
//     hold yet, so the next Manager would release that.
//  2. Record it as the volume's next chain.
//  3. Publish it. The journal has the request before it is sent, so the next
//     Manager would repeat it under its token, and learn the one outcome.
//  4. Name its snapshot in a link. Ask the catalog for its hold's proof, and then for the snapshot.
//  5. Record it as the volume's base, and drop the generations that it includes.
//
// A salvage can undo step 3, so the later steps go only by what the catalog says in
// step 4. The caller hears of no snapshot that the catalog has not shown then, and the volume drops no
// writes for a chain on which the catalog has not confirmed a hold. Silence counts for neither.
//
// The caller also hears of the snapshot only once the link is made and the directory is synced, so that
// the volume never names an earlier one after a restart or a reboot. If step 5 has to wait, the overlay
// must be flushed too; see errNotFlushed.
//
// The caller of any function in this file must hold the lock Volume.publishing.

// A publisher takes a volume's checkpoints through those steps.
type publisher struct {
	v         *Volume
	published *chain // as in the record
	// receiptsWritten counts this process's calls of writeReceipt.
	receiptsWritten int
}

// An uploaded is a checkpoint between steps 2 and 5.
type uploaded struct {
	chain      *chain
	generation uint64
	// isFlushed says that a reboot cannot recover files that are older than the generation; see errNotFlushed.
	isFlushed bool
}

// finishRound is the timeout of the first background try at step 3.
const finishRound = 5 * time.Second

func (p *publisher) publish(ctx context.Context, generation uint64, o PublishOptions) (*api.Snapshot, error) {
	v := p.v
	if err := v.overlay.RestoreDirectory(); err != nil {
		return nil, err
	}
	if err := p.finishEarlier(ctx); err != nil {
		return nil, fmt.Errorf("the checkpoint before has no outcome yet: %w", err)
	}
	if earlier, err := v.Receipts.Published(ctx, o); earlier != nil || err != nil {
		return earlier, err
	}
	if err := cmp.Or(p.checkRecovered(o), v.Grant.checkTerms(), v.Grant.checkLabels(o.Labels)); err != nil {
		return nil, err
	}
	if err := v.Grant.settleExtension(ctx); err != nil {
		return nil, err
	}
	o.SaveAs = v.record.saveAs(o)
	_ = v.Grant.holdUnderExtension(ctx) // the upload asks again
	to, err := p.destinationOf(ctx, o)
	if err != nil {
		return nil, err
	}
	v.stacker.placeLayers(to.placement())
	isFork := v.record.Borrowed // as it was when the labels were checked
	awaitFlush := p.flushForReceipt(o)
	next, omits, isRenewed, err := p.uploadThroughRenewals(ctx, generation, o)
	if err != nil {
		return nil, err
	}
	options := client.PublishOptions{Namespace: to.namespace, Labels: o.Labels, TTL: o.TTL, Checkpoint: to.checkpoint}
	if isRenewed {
		options.Citing, err = p.citeRenewal(ctx)
		if err != nil {
			next.Release()
			return nil, err
		}
	}
	record := v.record
	record.Next = &position{Chain: next.record, Generation: generation, Token: o.Token, Mode: o.Mode, Omits: omits}
	record.Next.Suspends = o.Suspends
	record.Next.LeavesOut = o.Omit
	record.Next.HasOlderTerms = isRenewed
	record.Next.Unchanged = !v.hasChangesThrough(generation)
	record.Writer.Holder = cmp.Or(record.Writer.Holder, next.draft.Request().Holder)
	if err := v.save(record); err != nil {
		next.Release()
		return nil, err
	}
	next.isNext.Store(true)
	v.setNext(&uploaded{chain: next, generation: generation, isFlushed: awaitFlush()})

	p.describeWriter(&options, generation, isFork)
	if !v.stacker.extendsBase(next) && !next.rescued {
		options.Follows = v.base.head()
	}
	snapshot, err := p.finish(ctx, options, true)
	if v.next != nil {
		p.finishInBackground()
	} else if err == nil && !o.Last {
		v.stacker.mergeInBackground()
	}
	if snapshot != nil && v.record.Base.Generation < generation {
		if err := p.flushPublished(); err != nil {
			return nil, notRecorded(snapshot, err)
		}
	}
	if snapshot == nil || v.next == nil {
		return snapshot, err
	}
	// Step 5 has to wait for the hold's proof, or for room on the disk.
	if err := v.m.disk.syncVolume(v.id); err != nil {
		return nil, notRecorded(snapshot, err)
	}
	return snapshot, nil
}

func notRecorded(snapshot *api.Snapshot, err error) error {
	return fmt.Errorf("snapshot %s is published, but the volume cannot record that: %w", snapshot.Id, err)
}

// placeLayers says where the layers go that the volume adds from now on.
func (s *stacker) placeLayers(p placement) {
	if p != s.placement {
		// otherwise the earlier namespace would pay for a layer that only this one uses
		s.dropMerge()
		s.placement = p
	}
}

// extendsBase reports whether a chain is the base and one more layer. If not, it is on a merged one.
func (s *stacker) extendsBase(c *chain) bool {
	return headOf(c.record.Layers[:c.depth()-1]) == s.v.base.head()
}

func (v *Volume) save(record volumeRecord) error {
	if err := v.m.disk.rewriteVolume(v.id, record); err != nil {
		return err
	}
	v.setRecord(record)
	return nil
}

func (v *Volume) saveDurably(record volumeRecord) error {
	if err := v.m.disk.rewriteVolume(v.id, record); err != nil {
		return err
	}
	if err := v.m.disk.syncVolume(v.id); err != nil {
		return err
	}
	v.setRecord(record)
	return nil
}

func (v *Volume) setRecord(record volumeRecord) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.record = record
}

// finish takes steps 3 to 5. It leaves v.next set if they must be tried again, and then returns an error.
// It returns the snapshot if the caller may hear of it. With isAwaited, the checkpoint's caller is still there,
// so a request that has expired unused is replaced by a new one.
func (p *publisher) finish(ctx context.Context, o client.PublishOptions, isAwaited bool) (*api.Snapshot, error) {
	snapshot, unheld, err := p.publishNext(ctx, o, isAwaited)
	if err != nil {
		return nil, err
	}
	switch {
	case snapshot.GetMissing():
		err = fmt.Errorf("snapshot %s is published; keep the volume open, and run tidemark fsck: %w", snapshot.Id, client.ErrMissing)
		return nil, errors.Join(err, p.keepWrites(snapshot))
	case unheld == nil:
		err = p.advance(snapshot)
	case api.ReasonOf(unheld).Retryable() && !api.HoldInDoubt.In(unheld):
		err = unheld // the next try asks again
	default:
		err = p.keepWrites(snapshot)
	}
	if snapshot == nil {
		return nil, errors.Join(fmt.Errorf("%w: %w", api.SnapshotDeleted, client.ErrDeleted), err)
	}
	return snapshot, err
}

// publishNext takes steps 3 and 4. It returns a nil snapshot if somebody has deleted it already, and
// says in unheld why the catalog has not confirmed a hold on its chain.
//
// After any doubt it repeats the publish, whose answer is final. A catalog that has gone back in time
// refuses that, or makes another snapshot, which is checked in its turn.
func (p *publisher) publishNext(ctx context.Context, o client.PublishOptions, isAwaited bool) (snapshot *api.Snapshot, unheld, err error) {
	next := p.v.next.chain
	timeout := slowestAnswer
	if isAwaited {
		timeout = checkTimeout // The caller can have its snapshot without the proof, but no later checkpoint can begin.
	}
	var doubted *api.Snapshot
	for began := time.Now(); ; {
		snapshot, err = next.draft.PublishWith(ctx, o)
		if isAwaited && errors.Is(err, api.TokenExpired) { // The draft takes a new token only if the old one has made nothing.
			snapshot, err = next.draft.PublishWith(ctx, o)
		}
		if doubted == nil { // On a slow store a read takes nearly as long as a publish, and giving up would only cause another publish.
			timeout = max(timeout, min(time.Since(began), 2*checkTimeout))
		}
		if err == nil || errors.Is(err, client.ErrDeleted) {
			p.noteSequence(next.draft)
		}
		switch {
		case errors.Is(err, client.ErrDeleted):
			return nil, next.awaitProof(ctx, timeout), nil
		case err != nil && refused(err) && doubted != nil:
			// This reason has the checkpoint repeated from what it has frozen.
			err = fmt.Errorf("%w: the catalog has lost snapshot %s just after it published it: %v", api.NotFound, doubted.Id, err)
			return nil, nil, errors.Join(err, p.abandonNext())
		case err != nil && refused(err), api.FutureToken.In(err) && ids.FarAhead(next.draft.PublishRequest().GetToken()):
			return nil, nil, errors.Join(err, p.abandonNext())
		case err != nil:
			return nil, nil, err
		case snapshot.Id == doubted.GetId():
			return snapshot, unheld, nil
		}
		if err := p.link(snapshot); err != nil {
			return nil, nil, notRecorded(snapshot, err)
		}
		unheld = next.awaitProof(ctx, timeout)
		if unheld == nil {
			asking, cancel := context.WithTimeout(ctx, timeout)
			shown, err := p.v.findSnapshot(asking, snapshot.Id)
			cancel()
			if err == nil && shown.Id == snapshot.Id {
				snapshot.Missing = shown.Missing
				return snapshot, nil, nil
			}
		}
		doubted = snapshot
	}
}

// refused reports whether err is a node's final answer to a token.
func refused(err error) bool {
	reason := api.ReasonOf(err)
	return !reason.Retryable() && reason != api.Unauthenticated && reason != api.PermissionDenied
}

// link makes a snapshot the one that the volume names.
func (p *publisher) link(snapshot *api.Snapshot) error {
	v := p.v
	record := v.record
	if record.Snapshot == snapshot.Id {
		return nil
	}
	record.Snapshot = snapshot.Id
	if err := v.m.disk.linkSnapshot(v.id, record); err != nil {
		return err
	}
	v.setRecord(record)
	return nil
}

// keepWrites takes the place of step 5 for a published checkpoint that the volume cannot build on.
// The next checkpoint has its changes again. The snapshot is nil if it has been deleted.
//
// If only a layer is missing, the checkpoint still has its hold. The volume keeps that until it has a later
// one, as it does for any last checkpoint.
func (p *publisher) keepWrites(snapshot *api.Snapshot) error {
	v := p.v
	if err := p.writeReceipt(snapshot); err != nil {
		return err
	}
	if !snapshot.GetMissing() {
		return p.abandonNext()
	}
	record := v.record
	record.Published = &record.Next.Chain
	record.Next = nil
	if err := v.saveDurably(record); err != nil {
		return err
	}
	v.next.chain.isNext.Store(false)
	v.next.chain.Retain()
	p.setPublished(v.next.chain)
	v.setNext(nil)
	return nil
}

// setPublished takes over the caller's use of a chain, which may be nil, and releases the one before.
func (p *publisher) setPublished(published *chain) {
	if p.published != nil {
		p.published.Release()
	}
	p.published = published
}

// advance is step 5. The snapshot is nil if it has been deleted.
func (p *publisher) advance(snapshot *api.Snapshot) error {
	v := p.v
	// A flush that fails must not stop this step, which may be what frees the disk. The receipt then comes with the new base.
	err := p.writeReceipt(snapshot)
	if err != nil && !errors.Is(err, errNotFlushed) {
		return err
	}
	next := v.next
	record := p.recordWithOutcome(snapshot)
	record.Snapshot = snapshot.GetId()
	record.Base = *record.Next
	record.Inherited = min(record.Inherited, commonDepth(v.base.record.Layers, next.chain.record.Layers))
	record.Next = nil
	record.Published = nil
	record.noteCheckpoint(snapshot, next.chain.record.Layers)
	if !record.Base.HasOlderTerms {
		record.Extension = nil
	}
	record.Omitted = nil
	var omitted *chain
	if record.Base.Omits != "" {
		omitted = cmp.Or(v.omitted, v.base)
		record.Omitted = &omitted.record
	} else {
		record.Offloaded = 0
	}
	if err := v.saveDurably(record); err != nil {
		return err
	}
	next.chain.isNext.Store(false)
	if !v.stacker.extendsBase(next.chain) {
		v.stacker.dropMerge()
	}
	if omitted != nil {
		omitted.Retain()
	}
	earlier := v.omitted
	// The head must change before the overlay drops the changes that it includes. In the other order,
	// the volume would for a moment look like the old head with no changes.
	old := v.base
	v.mu.Lock()
	v.base = next.chain
	v.omitted = omitted
	v.next = nil
	v.mu.Unlock()
	_ = v.overlay.Rebase(overlayBase(next.chain, omitted, record.Base.Omits), next.generation) // it fails only once the volume is closed
	v.outcomes.announce(next.generation, next.chain, record.Snapshot)
	old.Release()
	if earlier != nil {
		earlier.Release()
	}
	p.setPublished(nil)
	if record.Extension == nil {
		v.Grant.setExtension(nil)
	}
	return nil
}

// setNext takes over the caller's use of a checkpoint's chain, if there is one, and releases the one before.
func (v *Volume) setNext(next *uploaded) {
	v.mu.Lock()
	old := v.next
	v.next = next
	v.mu.Unlock()
	if old != nil {
		old.chain.Release()
	}
}

// abandonNext gives up the next chain, and leaves its changes to a later checkpoint.
func (p *publisher) abandonNext() error {
	record := p.v.record
	record.Next = nil
	if err := p.v.saveDurably(record); err != nil {
		return err
	}
	p.v.setNext(nil)
	return nil
}

// finishEarlier finds the outcome of a checkpoint whose caller gave up or died in step 3. The data
// would be safe without that outcome. But if the checkpoint was published, it could end up dated
// after its successor, and retention would then keep the wrong one.
func (p *publisher) finishEarlier(ctx context.Context) error {
	v := p.v
	if v.next == nil {
		return nil
	}
	if err := await(ctx, v.next.chain.inherited); err != nil {
		return errors.Join(err, v.m.holds.recoveryProblem())
	}
	draft := v.next.chain.draft
	if draft == nil || draft.PublishRequest() == nil {
		return p.abandonNext() // the catalog has lost its hold, or its request was never sent
	}
	sent := draft.PublishRequest()
	ttl := time.Duration(sent.TtlMs) * time.Millisecond
	_, err := p.finish(ctx, client.PublishOptions{Namespace: sent.Namespace, Labels: sent.Labels, Follows: sent.Follows, TTL: ttl, Checkpoint: sent.Checkpoint}, false)
	if v.next != nil {
		return err
	}
	return nil
}

// finishInBackground calls finishEarlier until it succeeds. It takes the lock Volume.publishing
// itself for each try.
func (p *publisher) finishInBackground() {
	v := p.v
	v.m.tasks.start(func() {
		var pause backoff.Backoff
		wait := waits.For("an interrupted checkpoint to be finished")
		defer wait.End()
		var timeout backoff.Timeout
		for {
			if err := v.publishing.take(v.ctx); err != nil {
				return
			}
			ctx, cancel := timeout.Try(v.ctx, finishRound)
			err := p.finishEarlier(ctx)
			cancel()
			v.publishing.give()
			if err == nil || v.ctx.Err() != nil {
				return
			}
			wait.Failed(err)
			_ = pause.Wait(v.ctx) // the next round sees that the volume is closed
		}
	})
}
