package volume

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/pipeline"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/layer"
)

// A Trial seals an empty layer. That shows whether a checkpoint that keeps a VM paused can be expected to end.
type Trial struct {
	v        *Volume
	timeout  backoff.Timeout
	isCutOff atomic.Bool
}

// savingTrialTime is the first limit of CheckSaving.
const savingTrialTime = 5 * time.Second

// store returns a trial's chain, which must be released. It takes no lock, because earlier checkpoints keep theirs through an outage.
func (t *Trial) store(ctx context.Context, where placement) (*chain, error) {
	chains, _, err := t.v.retainChains()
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
	return t.v.m.store(ctx, newLayer{
		placement: where,
		cited:     cited,
		relative:  t.v.m.holds.empty(),
		purpose:   pipeline.Trial,
		build: func(ctx context.Context, b layer.Builder) (*layer.Object, error) {
			return b.Build(ctx, layer.Input{Name: "trial", Whole: true})
		},
	})
}

// CheckSaving fails with api.Unavailable if a trial for a checkpoint's namespace is not sealed within seconds. It allows
// twice the time after each failure, so a store that is only slow passes in the end. A refusal is no failure, since the checkpoint gets that too.
func (t *Trial) CheckSaving(ctx context.Context, o PublishOptions) error {
	began := time.Now()
	trying, cancel := t.timeout.Try(ctx, savingTrialTime)
	defer cancel()
	err := t.seal(trying, o)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	isLate := err != nil && trying.Err() != nil
	t.isCutOff.Store(isLate)
	if !isLate {
		return nil
	}
	return fmt.Errorf("%w: the catalog and the bucket have taken nothing of volume %s for %v: %v",
		api.Unavailable, t.v.name, time.Since(began).Round(time.Second), err)
}

func (t *Trial) seal(ctx context.Context, o PublishOptions) error {
	v := t.v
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
	trial, err := t.store(ctx, where)
	if err != nil {
		return err
	}
	defer trial.Release()
	return trial.draft.Seal(ctx)
}

// WasCutOff reports whether the last CheckSaving has failed.
func (t *Trial) WasCutOff() bool { return t.isCutOff.Load() }
