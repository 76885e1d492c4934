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
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/overlay"
)

// A checkpoint takes these steps, and the process may die between any two:
//
//  1. Build a layer, add it to the catalog, and upload it. No record names its
//     hold yet, so the next Manager would release that.
//  2. Record it as the volume's next chain.
//  3. Publish it. The journal has the request before it is sent, so the next
//     Manager would repeat it under its token, and learn the one outcome.
//  4. Name its snapshot in a link, and get its hold's proof. Then record it as the volume's base, and
//     drop the generations that it includes.
//
// The caller hears of the snapshot only once the link is made and the directory is synced, so that
// the volume never names an earlier one after a restart or a reboot.
//
// The caller of any function in this file must hold the lock Volume.publishing.

// An uploaded is a checkpoint between steps 2 and 4.
type uploaded struct {
	chain      *chain
	generation uint64
}

// finishRound is the timeout of each background try at step 3.
const finishRound = 5 * time.Second

func (v *Volume) publish(ctx context.Context, generation uint64, o PublishOptions) (*api.Snapshot, error) {
	if err := v.finishEarlier(ctx); err != nil {
		return nil, fmt.Errorf("the checkpoint before has no outcome yet: %w", err)
	}
	if earlier, err := v.Published(ctx, o); earlier != nil || err != nil {
		return earlier, err
	}
	if err := cmp.Or(v.checkTerms(), v.checkLabels(o.Labels)); err != nil {
		return nil, err
	}
	v.chargeTo(o.Namespace)
	next, err := v.upload(ctx, generation, o.Last)
	if err != nil {
		return nil, err
	}
	record := v.record
	record.Next = &position{Chain: next.record, Generation: generation, Token: o.Token}
	record.Writer.Holder = cmp.Or(record.Writer.Holder, next.draft.Request().Holder)
	if err := v.save(record); err != nil {
		next.Release()
		return nil, err
	}
	v.setNext(&uploaded{chain: next, generation: generation})

	options := client.PublishOptions{Namespace: o.Namespace, Labels: o.Labels, TTL: o.TTL}
	v.describeWriter(&options, generation)
	if !v.extendsBase(next) && !next.rescued {
		options.Follows = v.base.head()
	}
	snapshot, err := v.finish(ctx, options)
	if v.next != nil {
		v.finishInBackground()
	} else if err == nil && !o.Last {
		v.mergeInBackground()
	}
	if snapshot == nil {
		return nil, err
	}
	if v.next == nil {
		return snapshot, nil
	}
	if errors.Is(err, api.NotFound) || errors.Is(err, api.LayerNotSealed) {
		// The snapshot is younger than the hold or the seal that its shard has lost. This reason has the checkpoint repeated.
		return nil, fmt.Errorf("%w: the catalog has gone back in time just after it published snapshot %s: %v", api.NotFound, snapshot.Id, err)
	}
	// The rest of step 4 has to wait for the catalog, or for room on the disk.
	if v.record.Snapshot == snapshot.Id {
		err = v.m.disk.syncVolume(v.id)
	}
	if err != nil {
		return nil, fmt.Errorf("snapshot %s is published, but the volume cannot record that: %w", snapshot.Id, err)
	}
	return snapshot, nil
}

// chargeTo makes a namespace pay for the layers that the volume adds from now on.
func (v *Volume) chargeTo(namespace string) {
	if namespace != v.namespace {
		// otherwise the earlier namespace would pay for a layer that only this one uses
		v.dropMerge()
		v.namespace = namespace
	}
}

// extendsBase reports whether a chain is the base and one more layer. If not, it is on a merged one.
func (v *Volume) extendsBase(c *chain) bool {
	return headOf(c.record.Layers[:c.depth()-1]) == v.base.head()
}

func (v *Volume) save(record volumeRecord) error {
	if err := v.m.disk.write(volumesDir, v.id, record); err != nil {
		return err
	}
	v.setRecord(record)
	return nil
}

func (v *Volume) saveDurably(record volumeRecord) error {
	if err := v.m.disk.write(volumesDir, v.id, record); err != nil {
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

// finish takes steps 3 and 4. It leaves v.next set if they must be tried again.
func (v *Volume) finish(ctx context.Context, o client.PublishOptions) (*api.Snapshot, error) {
	snapshot, err := v.next.chain.draft.PublishWith(ctx, o)
	switch {
	case err == nil:
		return snapshot, v.advance(ctx, snapshot)
	case errors.Is(err, client.ErrDeleted):
		// Somebody has deleted it already, but its chain is ours to build on while we hold it.
		return nil, errors.Join(fmt.Errorf("%w: %w", api.SnapshotDeleted, err), v.advance(ctx, nil))
	case refused(err), api.FutureToken.In(err) && ids.FarAhead(v.next.chain.draft.PublishRequest().GetToken()):
		return nil, errors.Join(err, v.abandonNext())
	}
	return nil, err
}

// refused reports whether err is a node's final answer to a token.
func refused(err error) bool {
	reason := api.ReasonOf(err)
	return !reason.Retryable() && reason != api.Unauthenticated && reason != api.PermissionDenied
}

// advance is step 4. The snapshot is nil if it has been deleted.
func (v *Volume) advance(ctx context.Context, snapshot *api.Snapshot) error {
	record := v.record
	if snapshot != nil && snapshot.Id != record.Snapshot {
		record.Snapshot = snapshot.Id
		if err := v.m.disk.linkSnapshot(v.id, record); err != nil {
			return err
		}
		v.setRecord(record)
	}
	next := v.next
	err := next.chain.awaitProof(ctx)
	if snapshot == nil && next.chain.problem() != nil {
		return v.abandonNext() // nothing keeps its layer, so the next checkpoint must have its writes
	}
	if err != nil {
		return err
	}
	record.Snapshot = snapshot.GetId()
	if token := record.Next.Token; token != "" {
		if err := v.writeReceipt(token, next.chain.draft.PublishRequest(), snapshot); err != nil {
			return err
		}
	}
	record.Base = *record.Next
	record.Next = nil
	record.Extension = nil // the new base has its terms
	if err := v.saveDurably(record); err != nil {
		return err
	}
	if !v.extendsBase(next.chain) {
		v.dropMerge()
	}
	// The head must change before the overlay drops the changes that it includes. In the other order,
	// the volume would for a moment look like the old head with no changes.
	old := v.base
	v.mu.Lock()
	v.base = next.chain
	v.next = nil
	v.mu.Unlock()
	_ = v.overlay.Rebase(next.chain, next.generation) // it fails only once the volume is closed
	old.Release()
	v.setExtension(nil)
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

// abandonNext gives up a checkpoint that is not published and never will be.
func (v *Volume) abandonNext() error {
	record := v.record
	record.Next = nil
	if err := v.save(record); err != nil {
		return err
	}
	v.setNext(nil)
	return nil
}

// finishEarlier finds the outcome of a checkpoint whose caller gave up or died in step 3. The data
// would be safe without that outcome. But if the checkpoint was published, it could end up dated
// after its successor, and retention would then keep the wrong one.
func (v *Volume) finishEarlier(ctx context.Context) error {
	if v.next == nil {
		return nil
	}
	if err := await(ctx, v.next.chain.inherited); err != nil {
		return errors.Join(err, v.m.holds.recoveryProblem())
	}
	draft := v.next.chain.draft
	if draft == nil || draft.PublishRequest() == nil {
		return v.abandonNext() // its hold is lost, or its request was never sent
	}
	sent := draft.PublishRequest()
	ttl := time.Duration(sent.TtlMs) * time.Millisecond
	_, err := v.finish(ctx, client.PublishOptions{Namespace: sent.Namespace, Labels: sent.Labels, Follows: sent.Follows, TTL: ttl})
	if v.next != nil {
		return err
	}
	return nil
}

// finishInBackground calls finishEarlier until it succeeds. It takes the lock Volume.publishing
// itself for each try.
func (v *Volume) finishInBackground() {
	v.m.tasks.start(func() {
		var pause backoff.Backoff
		for {
			if err := v.publishing.take(v.ctx); err != nil {
				return
			}
			ctx, cancel := context.WithTimeout(v.ctx, finishRound)
			err := v.finishEarlier(ctx)
			cancel()
			v.publishing.give()
			if err == nil || v.ctx.Err() != nil {
				return
			}
			_ = pause.Wait(v.ctx) // the next round sees that the volume is closed
		}
	})
}

// upload is step 1. It returns the new chain, which the caller must release.
func (v *Volume) upload(ctx context.Context, generation uint64, last bool) (*chain, error) {
	view, err := v.overlay.View(generation)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	if v.base.problem() == nil {
		next, err := v.uploadOnHeldChain(ctx, view, last)
		// NotGranted can also mean that the base is lost, because a request that cites a lost hold
		// is refused before its layer is looked up.
		if !errors.Is(err, api.NotGranted) && !errors.Is(err, api.NotFound) && !errors.Is(err, api.LayerCondemned) {
			return next, err
		}
	}
	return v.uploadOnSurvivors(ctx, view)
}

// uploadOnHeldChain puts the layer on the base, or on a merged copy of it.
func (v *Volume) uploadOnHeldChain(ctx context.Context, view *overlay.View, last bool) (*chain, error) {
	urgency := layer.Background
	if last {
		urgency = layer.Leaving
	}
	var noRoom error
	for {
		parent, err := v.chooseParent(ctx, urgency)
		if err != nil {
			return nil, errors.Join(noRoom, err)
		}
		next, err := v.uploadOn(ctx, parent, view)
		if !errors.Is(err, errNoRoomForIndex) || urgency == layer.Forced {
			return next, err
		}
		noRoom = err
		urgency = layer.Forced
	}
}

// uploadOnSurvivors is for a base whose last layers the catalog has lost, in a restore or
// a forced start. The new layer lies on those that are left, and includes what the others
// had. That comes from the cache, or from the store until the operator resumes deletion.
func (v *Volume) uploadOnSurvivors(ctx context.Context, view *overlay.View) (*chain, error) {
	v.dropMerge()
	cited, err := v.citations(ctx)
	if err != nil {
		return nil, err
	}
	survivors, err := v.m.holds.pinSurvivors(ctx, v.base, cited, v.extension != nil)
	if err != nil {
		return nil, err
	}
	defer survivors.Release()
	if survivors.depth() < v.base.depth() {
		v.m.log.Warn("the catalog has lost layers of a volume, so its checkpoint includes their data",
			"volume", v.name, "lost", v.base.depth()-survivors.depth())
	}
	next, err := v.uploadOn(ctx, parent{survivors, survivors.depth()}, view)
	if err != nil {
		return nil, err
	}
	next.rescued = v.extension != nil
	return next, nil
}
