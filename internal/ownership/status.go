package ownership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/shipper"
)

// describeLog adds the state of the shard's log in the bucket to a reply. The caller has locked mu.
func (o *Owner) describeLog(reply *api.Ownership, state schema.State) {
	if o.Shipper == nil {
		return
	}
	log := o.Shipper.Status()
	sinceHead := o.Clock.Monotonic() - o.shippedAt
	reply.Log = &api.LogStatus{
		ShippedIndex: log.Shipped.Index,
		BaseUnixMs:   log.Base.Taken, BaseIndex: log.Base.At.Index, BaseRows: log.Base.Rows, BaseBytes: log.Base.Stored,
		BaseEveryMs: o.Shipper.BaseEvery.Milliseconds(),
		HeadPuts:    log.Puts.Heads, IncrementPuts: log.Puts.Increments, SegmentPuts: log.Puts.Segments, BasePuts: log.Puts.Bases, PutBytes: log.Puts.Bytes,
	}
	if log.Shipped.Index != 0 {
		reply.Log.UnshippedEntries = max(log.Committed.Index, log.Shipped.Index) - log.Shipped.Index
	}
	if written := o.unnoted.Load(); written != nil { // only the next answer would tell the rows of it
		state.Shipping.Below = max(state.Shipping.Below, written.Covers())
	}
	if state.Unshipped() != schema.NothingUnshipped {
		reply.Log.LagMs = o.lag(&state).Milliseconds()
	}
	baseIsLate := errors.Is(o.failure, shipper.ErrAwaitsBase) || log.BaseFailure != nil
	if log.AwaitsBase && baseIsLate && sinceHead > requestTimeout {
		reply.Problem = &api.Problem{
			Kind:   "log_awaits_base",
			What:   fmt.Sprintf("its log in the bucket has yet to begin, so it confirms and deletes nothing until its rows have been copied there (%v)", baseProgress(log)),
			Advice: "wait, and mend the store if the copy fails; tidemark doctor tries it",
		}
	}
	reply.Problem = cmp.Or(reply.Problem, o.baseProblem(log))
	if reply.Problem == nil && state.AwaitsBases() && log.Age > longUpgrade {
		reply.Problem = &api.Problem{
			Kind:   "log_has_no_base",
			What:   "it deletes no layer until every shard has been upgraded, and has copied its rows to the bucket",
			Advice: "upgrade the remaining nodes",
		}
	}
}

// longUpgrade is how long an upgrade may hold up deletion before that is a problem.
const longUpgrade = 30 * time.Minute

// baseProblem reports a log that lacks the base which it should have by now.
func (o *Owner) baseProblem(log shipper.Status) *api.Problem {
	overdue := o.Shipper.Now().Sub(time.UnixMilli(log.Base.Taken)) > o.Shipper.BaseEvery+time.Hour
	switch {
	case log.Damage != nil:
		return &api.Problem{
			Kind:   "log_damaged",
			What:   fmt.Sprintf("%v; it cannot be recovered from the bucket until its rows have been copied there again (%v)", log.Damage, baseProgress(log)),
			Advice: "keep the nodes' disks, mend the store if the copy fails, and find out what changed the object, such as a lifecycle rule",
		}
	case log.Shipped.Index == 0, log.Age < requestTimeout:
	case overdue && log.BaseFailure != nil:
		return &api.Problem{
			Kind:   "base_overdue",
			What:   fmt.Sprintf("its rows cannot be copied to the bucket, so its log there grows, and a recovery would take longer (%v)", log.BaseFailure),
			Advice: "mend the store, or make room in it; tidemark doctor tries it",
		}
	}
	return nil
}

// CheckLog reads back the shard's log, and reports the first damage that would stop a recovery. A nil owner has no log.
func (o *Owner) CheckLog(ctx context.Context, report func(problem string)) error {
	if o == nil || o.Shipper == nil {
		return nil
	}
	damage, err := o.Shipper.Check(ctx)
	if damage != nil {
		report(fmt.Sprintf("%v; the shard is writing a new base, which mends the log", damage))
	}
	return err
}

func baseProgress(log shipper.Status) error {
	return cmp.Or(log.BaseFailure, errors.New("that is under way"))
}
