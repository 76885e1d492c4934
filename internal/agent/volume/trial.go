package volume

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/pipeline"
	"github.com/tidemark/tidemark/layer"
)

// A trial is an empty layer. It shows whether a checkpoint that keeps a VM paused can be expected to end.

// savingTrialTime is the first limit of CheckSaving.
const savingTrialTime = 5 * time.Second

// storeTrial returns a trial's chain, which must be released. It takes no lock, because earlier checkpoints keep theirs through an outage.
func (v *Volume) storeTrial(ctx context.Context, where placement) (*chain, error) {
	chains, _, err := v.retainChains()
	if err != nil {
		return nil, err
	}
	for _, c := range chains {
		defer c.Release()
	}
	cited, err := holdsOf(ctx, chains...)
	if err != nil {
		return nil, err
	}
	return v.m.store(ctx, newLayer{
		placement: where,
		cited:     cited,
		relative:  v.m.holds.empty(),
		purpose:   pipeline.Trial,
		build: func(ctx context.Context, b layer.Builder) (*layer.Object, error) {
			return b.Build(ctx, layer.Input{Name: "trial", Whole: true})
		},
	})
}

// CheckSaving fails with api.Unavailable if a trial for a checkpoint's namespace is not sealed within seconds. It allows
// twice the time after each failure, so a store that is only slow passes in the end. A refusal is no failure, since the checkpoint gets that too.
func (v *Volume) CheckSaving(ctx context.Context, o PublishOptions) error {
	began := time.Now()
	trying, cancel := v.trialTimeout.Try(ctx, savingTrialTime)
	defer cancel()
	err := v.sealTrial(trying, o)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	isLate := err != nil && trying.Err() != nil
	v.isCutOff.Store(isLate)
	if !isLate {
		return nil
	}
	return fmt.Errorf("%w: the catalog and the bucket have taken nothing of volume %s for %v: %v",
		api.Unavailable, v.name, time.Since(began).Round(time.Second), err)
}

func (v *Volume) sealTrial(ctx context.Context, o PublishOptions) error {
	v.mu.Lock()
	namespace, err := v.namespaceOf(o)
	where := placement{namespace: namespace}
	if v.record.Sandbox != nil {
		where.sandbox = v.record.Sandbox.ID // only that shard matters
	}
	v.mu.Unlock()
	if err != nil {
		return err
	}
	trial, err := v.storeTrial(ctx, where)
	if err != nil {
		return err
	}
	defer trial.Release()
	return trial.draft.Seal(ctx)
}

// WasCutOff reports whether the last CheckSaving has failed.
func (v *Volume) WasCutOff() bool { return v.isCutOff.Load() }
