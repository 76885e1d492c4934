package agent

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// outageCheckEvery is how long a suspension goes on before it asks whether anything can be saved. Most end sooner, and never ask.
const outageCheckEvery = 2 * time.Second

// saveUnlessCutOff is saveForGood, but does not keep a VM paused through an outage. A large upload may take
// any time, so only an empty layer can tell one from the other.
func (s *suspender) saveUnlessCutOff(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest) (string, error) {
	if s.a.controlOf(v, req) == nil {
		return s.saveForGood(ctx, v, req)
	}
	check := func(ctx context.Context) error {
		if err := v.Trial.CheckSaving(ctx, optionsOf(req)); err != nil {
			return fmt.Errorf("%w; its VM was not ended, so suspend it again later", err)
		}
		return nil
	}
	if v.Trial.WasCutOff() {
		if err := check(ctx); err != nil {
			return "", err
		}
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	var checking sync.WaitGroup
	defer checking.Wait()
	defer giveUp(nil)
	checking.Go(func() {
		for clock.Sleep(ctx, outageCheckEvery) {
			if err := check(ctx); err != nil {
				giveUp(err)
			}
		}
	})
	snapshot, err := s.saveForGood(ctx, v, req)
	if err != nil && ctx.Err() != nil {
		return "", context.Cause(ctx)
	}
	return snapshot, err
}
