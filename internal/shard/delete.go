package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/late"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/grants"
)

// DeleteSnapshot deletes a snapshot. It needs shard 0 only if the snapshot has ever been named.
func (ds Deletions) DeleteSnapshot(ctx context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	call := &deleteCall{s: ds.s, req: req}
	reply, err := run[*api.DeleteSnapshotResponse](ctx, ds.s, call)
	if len(req.Names) == 0 || !errors.Is(err, errNeedsUnnaming) {
		return reply, err
	}
	// Only the names stand in the way, so they will seldom have to be put back.
	onward := proto.CloneOf(req)
	onward.AfterRefusal = call.afterRefusal
	reply, err = ds.s.Peers.DeleteNamedSnapshot(ctx, onward)
	if api.ReasonOf(err).Retryable() {
		return nil, fmt.Errorf("asking shard 0 to remove the snapshot's names: %v", err)
	}
	return call.conclude(ctx, reply, err)
}

var errNeedsUnnaming = errors.New("shard 0 has yet to remove the snapshot's names")

// deleteSnapshot removes no names. Unnaming is the serial of shard 0's record, if shard 0 has removed them and sends the request.
func (ds Deletions) deleteSnapshot(ctx context.Context, req *api.DeleteSnapshotRequest, unnaming uint64) (*api.DeleteSnapshotResponse, error) {
	return run[*api.DeleteSnapshotResponse](ctx, ds.s, &deleteCall{s: ds.s, req: req, unnaming: unnaming})
}

type deleteCall struct {
	s        *Shard
	req      *api.DeleteSnapshotRequest
	unnaming uint64

	deletion
	stay catalog.Stay
	// unknownToCaller says that the snapshot is forgotten or is another tenant's. The answer must not tell which.
	unknownToCaller bool
	// These are from prepareDeletion, for the present attempt.
	checkSuccessors func(*catalog.Tx) error
	attempted       func()
	// cleared is the last intent to name the snapshot that shard 0 has cancelled, and toClear one that still stands.
	cleared, toClear uint64
	// afterRefusal is the last refusal that this call is known to follow, and wouldChange is from its latest decision.
	afterRefusal *uint64
	wouldChange  bool
}

func (c *deleteCall) Prepare(ctx context.Context) error {
	s, req := c.s, c.req
	f := newForm("delete")
	c.stay = f.stay(req)
	c.afterRefusal = req.AfterRefusal
	c.id = field(f, "snapshot", req.Snapshot, ids.ParseSnapshot)
	c.replacement = optional(f, "replaced_by", req.ReplacedBy, ids.ParseSnapshot)
	if c.replacement == c.id {
		f.reject("replaced_by", "a snapshot cannot replace itself")
	}
	c.kept = f.successors("in_favour_of", req.InFavourOf)
	if len(c.kept) > 0 && req.ReplacedBy != "" {
		f.reject("in_favour_of", "give this or replaced_by, and not both")
	}
	c.pruning = req.Pruning && req.ReplacedBy == ""
	c.purges = req.TrashMode == api.TrashMode_TRASH_MODE_PURGE
	c.laterIsRead = c.unnaming != 0 // by the call that has asked shard 0 to remove the names
	if f.err != nil {
		return f.err
	}
	denied := s.Grants.DeleteSnapshot(ctx, lookUps{s, neededLookUpTimeout}, req)
	if errors.Is(denied, grants.ErrNothingToDelete) {
		c.unknownToCaller = true
		return nil
	}
	if denied != nil || c.hasSuccessors() || c.pruning {
		if batch.WouldWait(ctx) {
			return ctx.Err()
		}
	}
	if denied != nil {
		return cmp.Or(s.do(ctx, func(*catalog.Tx) {}), denied) // a refusal waits for its commit too (I2)
	}
	c.checkSuccessors, c.attempted = successorsOf(s).prepareDeletion(ctx, &c.deletion)
	return nil
}

func (c *deleteCall) Decide(tx *catalog.Tx) error {
	if c.unknownToCaller {
		tx.RestsOnItself() // A deposed group lacks the later snapshots.
		return grants.ErrNothingToDelete
	}
	req, id := c.req, c.id
	uncited := c.checkRefusals(tx)
	if err := sandbox.MayDelete(&tx.View, id, req.ReplacedBy != ""); err != nil {
		return err
	}
	if err := late.CheckSnapshot(&tx.View, id, req.GetUndeletions()); err != nil {
		return err
	}
	if err := c.checkSuccessors(tx); err != nil {
		return err
	}
	needsUnnaming := len(req.Names) > 0 && c.unnaming == 0 && c.wouldChange
	// A late request may still ask shard 0, so that callers who are all refused do not keep stopping each other.
	if uncited != nil && (needsUnnaming || !tx.MayBeNamed(id, c.cleared)) {
		tx.AllowEarly()
		return uncited
	}
	if needsUnnaming {
		return errNeedsUnnaming
	}
	tx.Actor = actorOf(req.Caller)
	tx.Stay = c.stay
	c.toClear = tx.ReplaceSnapshot(id, c.replacement, req.SameFiles, c.cleared)
	if c.purges {
		tx.Purge(id.Serial)
	}
	if c.toClear == 0 {
		tx.RestsOnItself() // A deposed group may find nothing to delete.
	}
	return nil
}

func (c *deleteCall) Reply(ctx context.Context, decided error) (proto.Message, error) {
	reply, err := c.finish(ctx, decided)
	if c.unnaming != 0 { // Shard 0 passes this on to the call that concludes.
		return reply, err
	}
	return c.conclude(ctx, reply, err)
}

// finish takes the steps after the first decision.
func (c *deleteCall) finish(ctx context.Context, decided error) (*api.DeleteSnapshotResponse, error) {
	for attempt := 1; ; attempt++ {
		c.End()
		switch {
		case errors.Is(decided, grants.ErrNothingToDelete):
			return &api.DeleteSnapshotResponse{Unknown: true}, nil
		case errors.Is(decided, errSpared):
			return &api.DeleteSnapshotResponse{Spared: true}, nil
		case uncitedRefusal(decided) != nil:
			return &api.DeleteSnapshotResponse{UncitedRefusal: uncitedRefusal(decided)}, nil
		case decided != nil:
			return nil, decided
		case c.toClear == 0:
			return c.s.Deletions().deletedReply(ctx, c.deletion)
		case batch.WouldWait(ctx):
			return nil, ctx.Err()
		}
		_, err := c.s.Peers.ClearSnapshot(ctx, &api.Intent{Snapshot: c.req.Snapshot, Intent: c.toClear, Unnaming: c.unnaming})
		switch {
		case api.ReasonOf(err) == api.SnapshotNamed:
			return nil, schema.SnapshotNamed
		case err != nil:
			return nil, fmt.Errorf("asking shard 0 for the snapshot's names: %v", err)
		case attempt == raceAttempts:
			return nil, errors.New("the snapshot is being named")
		}
		c.cleared = c.toClear
		c.checkSuccessors, c.attempted = successorsOf(c.s).prepareDeletion(ctx, &c.deletion) // again, since shard 0 may have been slow
		_, decided = decide(ctx, c.s, withoutResult(c.Decide))
	}
}

// End ends the present attempt.
func (c *deleteCall) End() {
	if c.attempted != nil {
		c.attempted()
		c.attempted = nil
	}
}

// deletedReply reads what remains of a snapshot that has just been deleted.
func (ds Deletions) deletedReply(ctx context.Context, d deletion) (*api.DeleteSnapshotResponse, error) {
	view, id := ds.s.committed(ctx), d.id
	tombstone, err := view.Snapshot(id)
	reply := &api.DeleteSnapshotResponse{Unknown: err == schema.UnknownSnapshot}
	if tombstone.ReplacedBy.Serial != 0 {
		reply.ReplacedBy = tombstone.ReplacedBy.String()
	} else if d.replacement.Serial != 0 && !view.Has(schema.SnapshotKey(id.Serial)) {
		reply.Unknown = true // The trash's rows of format 11 name no copy, so this very squash may have deleted it.
	}
	if t, found := view.Trashed(id.Serial); found {
		reply.TrashedUntilUnixMs = t.Until
	}
	return reply, view.Err()
}
