package ownership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// GetOwnership says whether this history owns the shard. It answers even if the shard grants
// nothing.
func (o *Owner) GetOwnership(ctx context.Context, _ *api.GetOwnershipRequest) (*api.Ownership, error) {
	state, err := decide(ctx, o, func(tx *catalog.Tx) (schema.State, error) { return *tx.State, nil })
	if err != nil {
		return nil, err
	}
	return o.Describe(state), nil
}

// Describe is GetOwnership for a state that the caller has just read.
func (o *Owner) Describe(state schema.State) *api.Ownership {
	o.mu.Lock()
	defer o.mu.Unlock()
	reply := &api.Ownership{Shards: uint32(state.Shards), Records: o.values}
	switch {
	case state.Mode == schema.ModeSuperseded:
		reply.State = api.OwnershipState_OWNERSHIP_STATE_FOREIGN
	case errors.Is(o.failure, recovery.ErrRecordStale):
		reply.State = api.OwnershipState_OWNERSHIP_STATE_STALE
	case errors.Is(o.failure, recovery.ErrRecordMissing):
		reply.State = api.OwnershipState_OWNERSHIP_STATE_MISSING
	case state.Mode.Starting() && state.Ownership.Wait.Time == 0, !state.Ownership.Founded, state.Mode == schema.ModeStranded:
		reply.State = api.OwnershipState_OWNERSHIP_STATE_UNCHECKED
	case state.Mode.Starting():
		reply.State = api.OwnershipState_OWNERSHIP_STATE_WAITING
	default:
		reply.State = api.OwnershipState_OWNERSHIP_STATE_OWNER
	}
	reply.Problem = o.problem(reply.State, state.Mode)
	o.describeLog(reply, state)
	return reply
}

// problem returns what an operator should know, or nil. It reports neither a single failure of the
// store nor the normal wait after a cold start.
func (o *Owner) problem(state api.OwnershipState, mode schema.Mode) *api.Problem {
	const salvage = "turn all nodes off, and run tidemark salvage --disk (docs/how-to/salvage.md)"
	unwritten := (o.Clock.Monotonic() - o.writtenAt).Round(time.Second)
	failure := cmp.Or(o.failure, o.further.failure, o.confirmFailure)
	effect := "it deletes nothing"
	if o.further.failure != nil {
		effect = "it seals and deletes nothing"
	}
	if o.failure != nil {
		effect = "it deletes nothing, and answers only the calls that need no bucket"
	}
	allWait := o.WaitsForStore() || o.lacksLease(o.Clock.Monotonic())
	if mode.Starting() || allWait && o.failure != nil {
		effect = "it answers no call and deletes nothing"
	}
	switch {
	case mode == schema.ModeStranded:
		return &api.Problem{
			Kind:   "stranded",
			What:   "it neither grants nor deletes, because it was upgraded before it had settled after a restore, a forced start or an accepted loss",
			Advice: salvage,
		}
	case state == api.OwnershipState_OWNERSHIP_STATE_FOREIGN:
		return &api.Problem{
			Kind:   "foreign_record",
			What:   "it neither grants nor deletes, because another history of it owns the bucket: these disks are a copy or are old, or a second cluster uses the same bucket",
			Advice: "turn this cluster off if it is the copy; if it is the best that is left, turn the other off and run tidemark recover",
		}
	case state == api.OwnershipState_OWNERSHIP_STATE_STALE:
		return &api.Problem{
			Kind:   "record_stale",
			What:   "it makes and deletes no layer, because its leader's bucket lacks an ownership record that was confirmed: that bucket is a copy, or has been rolled back",
			Advice: "give every node the right bucket, or finish the copy; if this one is the best that is left, " + salvage,
		}
	case state == api.OwnershipState_OWNERSHIP_STATE_UNCHECKED:
		return &api.Problem{
			Kind:   "record_unread",
			What:   fmt.Sprintf("it has started cold, and grants nothing until it has read its ownership record in every bucket (%v)", o.reason()),
			Advice: "if this lasts, mend the store; tidemark doctor tries it",
		}
	case failure == nil || unwritten <= max(2*o.Period, requestTimeout):
		return nil
	case state == api.OwnershipState_OWNERSHIP_STATE_MISSING:
		return &api.Problem{
			Kind:   "record_missing",
			What:   "its ownership record is gone from a bucket or is damaged, so " + effect + "; after a cold start it grants nothing",
			Advice: "find out who deleted or changed it, and put it back; if you cannot, " + salvage,
		}
	case !errors.Is(o.failure, recovery.ErrMustWait):
		return &api.Problem{
			Kind:   "record_unwritten",
			What:   fmt.Sprintf("%s, because it has not been able to write its ownership record for %v (%v)", effect, unwritten, failure),
			Advice: "mend the store; tidemark doctor tries it",
		}
	}
	return nil
}

func (o *Owner) reason() error {
	return cmp.Or(o.failure, o.confirmFailure, errors.New("it is asking"))
}

// EnsureRecord succeeds if the buckets have a record of this shard, whichever history wrote it. It
// also succeeds if a record has gone missing, because only an operator can repair that, and waiting
// would not help.
func (o *Owner) EnsureRecord(ctx context.Context) error {
	// A new shard whose leaders keep changing would never get beyond this step if each had to repeat it.
	if o.Arbiter.Committed().State().Ownership.Founded {
		return nil
	}
	err := o.round(ctx)
	if errors.Is(err, recovery.ErrMustWait) || schema.IsHalt(err) || errors.Is(err, recovery.ErrRecordMissing) {
		return nil
	}
	if err == nil {
		_, err = o.confirmLatest(ctx)
	}
	return err
}

// WriteFinalRecord is called before a clean stop that will leave the shard without a majority. The
// shard first stops granting, so the record covers everything that it has granted. A shard that
// later starts from these disks then knows that no original is still running, and need not wait.
//
// Every node that stops makes this call, and repeats it while it waits for its other shards. They all
// wait for the same write, which goes on even if they give up.
func (o *Owner) WriteFinalRecord(ctx context.Context, _ *api.WriteFinalRecordRequest) (*api.WriteFinalRecordResponse, error) {
	o.mu.Lock()
	o.stopped = true
	o.stoppedAt = o.Clock.Monotonic()
	o.mu.Unlock()
	o.asked.Notify() // This wakes keepRecord, which notices if the shard does not stop after all.
	record, err := decide(ctx, o, func(tx *catalog.Tx) (recovery.RecordWrite, error) { return recovery.StopGranting(tx, o.writer()), nil })
	if err != nil {
		return nil, err
	}
	err = o.awaitRecord(ctx, o.firstFinal(record))
	if err != nil && !o.mayNotWrite() {
		return nil, err
	}
	if err == nil {
		o.confirmFinal(ctx)
	}
	return &api.WriteFinalRecordResponse{}, nil
}

// confirmFinal tries to have the final record count as written. An idle shard's last record may be days old, and
// without this one, a copy of the bucket that lacks the last moment's publishes would pass for the original (I15).
func (o *Owner) confirmFinal(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	o.mu.Lock()
	o.offerToWitnesses(o.everywhere)
	o.mu.Unlock()
	_, _ = o.confirmLatest(ctx) // The stop is clean all the same.
}

// firstFinal returns the first final record that it was given. All records after that one are final too.
func (o *Owner) firstFinal(record recovery.RecordWrite) recovery.RecordWrite {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.final = cmp.Or(o.final, record)
	return o.final
}

// mayNotWrite reports whether the last round found that the records are not yet, or no longer, this
// history's to replace. It has then answered nothing that a final record could vouch for.
func (o *Owner) mayNotWrite() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return errors.Is(o.failure, recovery.ErrMustWait) || schema.IsHalt(o.failure)
}
