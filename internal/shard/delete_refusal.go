package shard

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/late"
)

// This file takes the steps that package late describes.

// mayBeLate stops a deletion that does not cite its snapshot's last refusal.
type mayBeLate struct{ refusal *api.DeletionRefusal }

func (mayBeLate) Error() string { return api.RefusedMeanwhile().Error() }

// checkRefusals notes what a decision sees of the snapshot, and returns mayBeLate unless this request may delete it.
func (c *deleteCall) checkRefusals(tx *catalog.Tx) error {
	_, c.wouldChange = tx.AtStake(c.id, c.purges)
	last := late.LastRefusal(&tx.View, c.id)
	if c.afterRefusal == nil { // The call has come straight to this node, so it begins here.
		c.afterRefusal = &last.Serial
	}
	if !c.wouldChange || last.Serial <= *c.afterRefusal {
		return nil
	}
	return mayBeLate{&api.DeletionRefusal{Serial: last.Serial, AgeMs: last.Age(&tx.Tx)}}
}

// conclude returns a deletion's outcome once its caller may be told.
func (c *deleteCall) conclude(ctx context.Context, reply *api.DeleteSnapshotResponse, outcome error) (*api.DeleteSnapshotResponse, error) {
	if reply.GetUncitedRefusal() != nil && c.req.AfterRefusal == nil {
		return nil, api.RefusedMeanwhile()
	}
	refused := reply.GetSpared() || outcome != nil && !api.ReasonOf(Explain(outcome)).Retryable()
	if !refused || !c.wouldChange {
		return reply, outcome
	}
	if batch.WouldWait(ctx) {
		return nil, ctx.Err()
	}
	_, err := decide(ctx, c.s, withoutResult(func(tx *catalog.Tx) error {
		if late.RecordRefusal(tx, c.id, c.purges) != nil {
			return errFinishedElsewhere
		}
		return nil
	}))
	if err != nil {
		return nil, err
	}
	return reply, outcome
}

// uncitedRefusal returns the refusal that has stopped a decision, if one has.
func uncitedRefusal(decided error) *api.DeletionRefusal {
	stopped, _ := errors.AsType[mayBeLate](decided)
	return stopped.refusal
}
