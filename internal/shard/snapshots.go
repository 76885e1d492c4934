package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/server/auth/grants"
)

// Publish seals a head and makes it a snapshot.
func (s *Shard) Publish(ctx context.Context, req *api.PublishRequest) (*api.PublishResponse, error) {
	f := newForm("publish")
	publish := catalog.Publish{
		Head:      field(f, "head", req.Head, ids.ParseLayer),
		Namespace: f.namespace(req.Namespace),
		Labels:    f.labels(req.Labels),
		TTL:       f.lifetime("ttl_ms", req.TtlMs),
		Origin:    f.origin(req),
		Marks:     f.marks(req),
	}
	publish.BeganConfirmed = req.BeganConfirmed
	optional(f, "follows", req.Follows, parseFollows)
	optional(f, "copy_of", req.CopyOf, ids.ParseSnapshot)
	if req.Follows != "" && req.CopyOf != "" {
		f.reject("follows", "a copy keeps the age of its original, so it cannot follow anything")
	}
	if req.TtlMs != 0 && req.CopyOf != "" {
		f.reject("ttl_ms", "a copy keeps the expiry of its original")
	}
	checkpoint := f.checkpoint(req, publish.Head)
	publish.Request = f.request(req.Token, req.Holder)
	if f.err != nil {
		return nil, f.err
	}
	if err := s.checkNumber(ctx, publish.Holder); err != nil {
		return nil, err
	}
	key, err := s.offer(req.EncryptionKey)
	if err != nil {
		return nil, err
	}
	publish.Key = key
	publish.LostElsewhere = s.lostElsewhere
	permit, denied := authorise(ctx, s, s.Grants.Publish, req)
	applyPermit(&publish.Request, permit, denied)
	publish.Sequencer, err = s.sequencer(checkpoint, req, publish.Holder, permit)
	if err != nil {
		return nil, err
	}
	publisher := publisherOf(req, permit.Terms)
	decision := func(tx *catalog.Tx, verdicts catalog.Verdicts) (schema.Snapshot, error) {
		tx.Actor = publisher
		return tx.Publish(publish, verdicts)
	}
	turn, err := s.Admission.admit(ctx, req.Caller, permit, denied, 1)
	if err != nil {
		return nil, err
	}
	defer turn.end()
	if denied != nil { // only a retry can succeed, and that needs neither the store nor other shards
		snapshot, err := decide(ctx, s, func(tx *catalog.Tx) (schema.Snapshot, error) { return decision(tx, nil) })
		return s.publishReply(req, snapshot, err)
	}
	if err := s.completePublish(ctx, &publish, req, permit); err != nil {
		return nil, err
	}
	snapshot, err := sealing(ctx, s, req, publish.Head, decision)
	return s.publishReply(req, snapshot, err)
}

// completePublish fills in what the permit decides, and what other shards know. None of
// that is in the request's fingerprint, so a retry does not depend on it.
func (s *Shard) completePublish(ctx context.Context, publish *catalog.Publish, req *api.PublishRequest, permit grants.Permit) (err error) {
	f := newForm("publish")
	publish.Namespace = f.namespace(permit.Namespace)
	publish.Labels = f.labels(permit.Labels)
	publish.Confined = permit.Confined
	if f.err != nil {
		return f.err
	}
	publish.Holdings, err = s.lookUpHoldings(ctx, publish, permit.Follows)
	if err != nil {
		return err
	}
	publish.SaidToBeLost = s.askAboutLosses(ctx, publish.Head)
	publish.CopyOf, err = s.original(ctx, req.CopyOf, publish.Namespace, permit.Labels)
	s.follow(ctx, publish, permit.Follows, inheritsMarks(req))
	return err
}

func (s *Shard) publishReply(req *api.PublishRequest, snapshot schema.Snapshot, err error) (*api.PublishResponse, error) {
	if err != nil {
		return nil, err
	}
	return &api.PublishResponse{Snapshot: snapshotReply(snapshot), Opened: s.openedBy(req.Checkpoint, snapshot.ID)}, nil
}

// DeleteSnapshot deletes a snapshot. It needs shard 0 only if the snapshot has ever been named.
func (s *Shard) DeleteSnapshot(ctx context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	reply, err := s.deleteSnapshot(ctx, req, 0)
	if !errors.Is(err, schema.SnapshotNamed) || len(req.Names) == 0 {
		return reply, err
	}
	// Only the names stand in the way, so they will seldom have to be put back.
	reply, err = s.Peers.DeleteNamedSnapshot(ctx, req)
	if api.ReasonOf(err).Retryable() {
		return nil, fmt.Errorf("asking shard 0 to remove the snapshot's names: %v", err)
	}
	return reply, err
}

// deleteSnapshot removes no names. Unnaming is the serial of shard 0's record, if shard 0 has removed them and sends the request.
func (s *Shard) deleteSnapshot(ctx context.Context, req *api.DeleteSnapshotRequest, unnaming uint64) (*api.DeleteSnapshotResponse, error) {
	f := newForm("delete")
	stay := f.stay(req)
	needsUnnaming := len(req.Names) > 0 && unnaming == 0
	id := field(f, "snapshot", req.Snapshot, ids.ParseSnapshot)
	replacement := optional(f, "replaced_by", req.ReplacedBy, ids.ParseSnapshot)
	if replacement == id {
		f.reject("replaced_by", "a snapshot cannot replace itself")
	}
	kept := f.successors("in_favour_of", req.InFavourOf)
	if len(kept) > 0 && req.ReplacedBy != "" {
		f.reject("in_favour_of", "give this or replaced_by, and not both")
	}
	if f.err != nil {
		return nil, f.err
	}
	_, _ = s.Arbiter.Committed().Snapshot(id) // prefetch the row, so that the arbiter does not wait for it
	if denied := s.Grants.DeleteSnapshot(ctx, lookUps{s, neededLookUpTimeout}, req); denied != nil {
		return nil, cmp.Or(s.do(ctx, func(*catalog.Tx) {}), denied) // a refusal waits for its commit too (I2)
	}
	d := &deletion{id: id, replacement: replacement, kept: kept, pruning: req.Pruning && req.ReplacedBy == ""}
	var last uint64
	for range raceAttempts {
		cleared := last
		checkSuccessors, done := s.prepareDeletion(ctx, d) // again each time, since shard 0 may have been slow
		intent, err := decide(ctx, s, func(tx *catalog.Tx) (uint64, error) {
			if err := sandbox.MayDelete(&tx.View, id, req.ReplacedBy != ""); err != nil {
				return 0, err
			}
			if err := tx.CheckUndeletions(id, req.GetUndeletions(), d.pruning); err != nil {
				return 0, err
			}
			if err := checkSuccessors(tx); err != nil {
				return 0, err
			}
			if _, gone := tx.Snapshot(id); gone == nil && needsUnnaming {
				return 0, schema.SnapshotNamed
			}
			tx.Actor = actorOf(req.Caller)
			tx.Stay = stay
			toClear := tx.ReplaceSnapshot(id, replacement, cleared)
			if req.TrashMode == api.TrashMode_TRASH_MODE_PURGE {
				tx.Purge(id.Serial)
			}
			if toClear == 0 {
				tx.RestsOnItself() // A deposed group may find nothing to delete.
			}
			return toClear, nil
		})
		done()
		if errors.Is(err, errSpared) {
			return &api.DeleteSnapshotResponse{Spared: true}, nil
		}
		if err != nil {
			return nil, err
		}
		if intent == 0 {
			return s.deletedReply(id)
		}
		if _, err := s.Peers.ClearSnapshot(ctx, &api.Intent{Snapshot: req.Snapshot, Intent: intent, Unnaming: unnaming}); api.ReasonOf(err) == api.SnapshotNamed {
			return nil, schema.SnapshotNamed
		} else if err != nil {
			return nil, fmt.Errorf("asking shard 0 for the snapshot's names: %v", err)
		}
		last = intent
	}
	return nil, errors.New("the snapshot is being named")
}

// deletedReply reads what remains of a snapshot that has just been deleted.
func (s *Shard) deletedReply(id ids.Snapshot) (*api.DeleteSnapshotResponse, error) {
	view := s.Arbiter.Committed()
	tombstone, err := view.Snapshot(id)
	reply := &api.DeleteSnapshotResponse{Unknown: err == schema.UnknownSnapshot}
	if tombstone.ReplacedBy.Serial != 0 {
		reply.ReplacedBy = tombstone.ReplacedBy.String()
	}
	if t, found := view.Trashed(id.Serial); found {
		reply.TrashedUntilUnixMs = t.Until
	}
	return reply, view.Err()
}

// GetSnapshot reads a snapshot and its chain in one decision.
func (s *Shard) GetSnapshot(ctx context.Context, req *api.GetSnapshotRequest) (*api.GetSnapshotResponse, error) {
	f := newForm("get")
	id := field(f, "snapshot", req.Snapshot, ids.ParseSnapshot)
	insteadOf := f.successors("instead_of", req.InsteadOf)
	if req.OrTrashed && req.OnlyIfIntact {
		f.reject("or_trashed", "nothing may be deleted in favour of a snapshot in the trash, so leave out only_if_intact")
	}
	if f.err != nil {
		return nil, f.err
	}
	if req.OrTrashed {
		return s.getEvenIfTrashed(ctx, id)
	}
	if req.OnlyIfIntact {
		if _, err := s.checkRestorable(ctx, id, insteadOf); err != nil {
			return nil, err
		}
	}
	s.replacements.beforeShowing(id, "", s.Admission.readersWait)
	type whole struct {
		snapshot schema.Snapshot
		chain    []schema.Entry
		missing  bool
	}
	w, err := decide(ctx, s, func(tx *catalog.Tx) (w whole, err error) {
		w.snapshot, err = tx.Snapshot(id)
		tx.AllowEarly()
		tx.RestsOn(w.snapshot.Stamp)
		if err == nil {
			w.chain = tx.Chain(w.snapshot.Head)
			_, w.missing = s.findingIn(&tx.View, tx.State, w.snapshot.Head)
		}
		return w, err
	})
	if err != nil {
		return nil, err
	}
	reply := &api.GetSnapshotResponse{Snapshot: snapshotReply(w.snapshot), Chain: s.layersReply(sealedLayers(w.chain))}
	reply.Snapshot.Missing = w.missing
	reply.Intact = req.OnlyIfIntact
	return reply, nil
}

// ListShardSnapshots lists a namespace's snapshots on this shard. A page is
// too many reads for a decision, so it is read after an empty commit.
func (s *Shard) ListShardSnapshots(ctx context.Context, shardReq *api.ListShardSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	f := newForm("list")
	req := shardReq.Request
	query := names.Query{
		Namespace: f.namespace(req.GetNamespace()),
		Labels:    f.labels(req.GetLabels()),
		After:     optional(f, "page_token", req.GetPageToken(), ids.ParseSnapshot).Serial,
		Limit:     f.pageSize(req.GetPageSize()),
	}
	f.needsNoWriters(req)
	if f.err != nil {
		return nil, f.err
	}
	s.replacements.beforeShowing(ids.Snapshot{}, query.Namespace, s.Admission.readersWait)
	return look(ctx, s, func(view catalog.Committed) (*api.ListSnapshotsResponse, error) {
		var page *api.ListSnapshotsResponse
		var readErr error
		waitErr := s.Admission.listInTurn(ctx, shardReq.Share, func() { page, readErr = s.snapshotsReply(view, query, req) })
		return page, cmp.Or(waitErr, readErr)
	})
}

func (s *Shard) snapshotsReply(view catalog.Committed, query names.Query, req *api.ListSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	if req.GetTrashed() {
		return s.trashReply(view, query, req.Sizes)
	}
	reply := &api.ListSnapshotsResponse{}
	snapshots, next := names.FindSnapshots(view.View, query)
	if next != 0 {
		reply.NextPageToken = ids.Snapshot{Shard: s.ID, Serial: next}.String()
	}
	state := view.State()
	if req.GetOnlyIfIntact() {
		if err := s.checkIntact(state); err != nil {
			return nil, err
		}
	}
	for _, snapshot := range snapshots {
		// A caller that keeps the newest of a listing must not count one that cannot be restored.
		if !view.Whole(&state, snapshot.Head) && !req.GetWithMissing() {
			continue
		}
		if req.GetOnlyIfIntact() {
			if err := s.checkUnwraps(snapshot); err != nil {
				return nil, err
			}
		}
		var chain []schema.Entry
		if req.GetSizes() {
			sizing := s.Arbiter.Committed()
			chain = sizing.Chain(snapshot.Head)
			if sizing.Err() != nil {
				if _, gone := view.Snapshot(snapshot.ID); gone == nil {
					return nil, sizing.Err()
				}
				continue // it was deleted just now
			}
		}
		listed := snapshotReply(snapshot)
		listed.SandboxHead = view.IsSandboxHead(snapshot)
		if req.GetFindPushes() {
			showFinishedPush(listed, view.View, snapshot)
		}
		_, listed.Missing = s.findingIn(view.View, &state, snapshot.Head)
		for _, e := range chain {
			listed.Size = listed.Size + e.Spec.Size
			listed.Depth = listed.Depth + 1
		}
		reply.Snapshots = append(reply.Snapshots, listed)
	}
	return reply, nil
}

// checkIntact fails if a layer of this shard may be lost although its snapshots are listed.
// Those may be on any shard, so it does not matter whether this one lists any.
func (s *Shard) checkIntact(state schema.State) error {
	if state.Losses.Alarms > 0 {
		return api.Errorf(api.LayerCondemned, "shard %d has missing or damaged layers, so the newest snapshots may not be restorable; run tidemark fsck", s.ID)
	}
	if state.Drop.UnderWay {
		return schema.ErrDropping
	}
	return nil
}
