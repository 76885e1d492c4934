package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	maxKeepLast = 1000
	maxLifetime = api.MaxLifetime
)

func (f *form) lifetime(name string, milliseconds int64) int64 {
	f.see(strconv.FormatInt(milliseconds, 10))
	if milliseconds < 0 || milliseconds > maxLifetime.Milliseconds() {
		f.reject(name, "use 0 for none, or up to 200 years in milliseconds")
	}
	return milliseconds
}

// message adds a message to the fingerprint, and returns it encoded. Nil takes no bytes.
func (f *form) message(m proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	if err != nil {
		f.reject("request", "%v", err)
	}
	f.see(string(encoded))
	return encoded
}

// rule checks a namespace's retention rule, which may be absent.
func (f *form) rule(rule *api.RetentionRule) {
	if rule == nil {
		return
	}
	f.anyRule(rule)
	if keepsNone(rule) {
		f.reject("rule", "set older_than_ms or keep_last, or it would delete every snapshot; to remove a rule, send none")
	}
}

func keepsNone(rule *api.RetentionRule) bool { return rule.KeepLast == 0 && rule.OlderThanMs == 0 }

// anyRule checks a rule that may keep nothing.
func (f *form) anyRule(rule *api.RetentionRule) {
	f.labels(rule.Labels)
	f.lifetime("rule.older_than_ms", rule.OlderThanMs)
	f.text("rule.per_label", rule.PerLabel, 0, maxName)
	switch {
	case len(rule.ProtoReflect().GetUnknown()) > 0:
		f.reject("rule", "it has a field that this version does not know, and which might spare some snapshots")
	case rule.KeepLast < 0 || rule.KeepLast > maxKeepLast:
		f.reject("rule.keep_last", "use 0 to %d", maxKeepLast)
	case rule.AbandonedAfterMs < 0 || rule.AbandonedAfterMs > maxLifetime.Milliseconds():
		f.reject("rule.abandoned_after_ms", "use 0 for never, or up to 200 years in milliseconds")
	case rule.KeepLast != 0:
	case rule.PerLabel != "":
		f.reject("rule.per_label", "it needs keep_last")
	case rule.AcrossLabels:
		f.reject("rule.across_labels", "it needs keep_last")
	case rule.AbandonedAfterMs != 0:
		f.reject("rule.abandoned_after_ms", "it needs keep_last")
	}
}

// CheckPrune says what is wrong with a request to run a rule once, if anything is.
func CheckPrune(req *api.PruneRequest) error {
	var f form
	f.namespace(req.Namespace)
	f.anyRule(req.Rule)
	if keepsNone(req.Rule) && !req.KeepNone {
		f.reject("rule", "set older_than_ms or keep_last, or it would delete every snapshot that has its labels; if you mean that, set keep_none")
	}
	if len(req.Only) > api.MaxPruned {
		f.reject("only", "name at most %d snapshots", api.MaxPruned)
	}
	for _, id := range req.Only {
		field(&f, "only", id, ids.ParseSnapshot)
	}
	if req.NowUnixMs < 0 {
		f.reject("now_unix_ms", "give a time in milliseconds since 1970, or 0 for the cluster's")
	}
	return f.err
}

// CheckRule says what is wrong with a retention rule, if anything is.
func CheckRule(rule *api.RetentionRule) error {
	var f form
	f.rule(rule)
	return f.err
}

// SetExpiry changes when a snapshot expires.
func (s Expiries) SetExpiry(ctx context.Context, req *api.SetExpiryRequest) (*api.SetExpiryResponse, error) {
	f := newForm("expiry")
	id := field(f, "snapshot", req.Snapshot, ids.ParseSnapshot)
	ttl := f.lifetime("ttl_ms", req.TtlMs)
	request := f.fingerprintOrRetry(req.Token, req.RetriedToken)
	if f.err != nil {
		return nil, f.err
	}
	var mustStay error
	if ttl == 0 && !req.AcceptRetention {
		mustStay = s.checkNoRuleCovers(ctx, id)
	}
	s.replacements.beforeShowing(id, "", s.admission.readersWait)
	snapshot, err := decide(ctx, s, func(tx *catalog.Tx) (schema.Snapshot, error) { return expiry.SetExpiry(tx, request, id, ttl, mustStay) })
	if err != nil {
		return nil, err
	}
	return &api.SetExpiryResponse{Snapshot: snapshotReply(snapshot)}, nil
}

// checkNoRuleCovers fails if a retention rule would apply to a snapshot once it has no expiry.
// Whoever removes an expiry wants to keep the snapshot, and the rule might delete it at once.
func (s Expiries) checkNoRuleCovers(ctx context.Context, id ids.Snapshot) error {
	snapshot, err := decide(ctx, s, func(tx *catalog.Tx) (schema.Snapshot, error) { return tx.Snapshot(id) })
	if err != nil {
		return fmt.Errorf("reading the snapshot: %v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	retention, err := s.Peers.ReadRetention(ctx, &api.ReadRetentionRequest{Namespace: snapshot.Namespace})
	if err != nil {
		return fmt.Errorf("asking shard 0 for the namespace's retention rule: %v", err)
	}
	if retention.Rule == nil || !expiry.Covers(retention.Rule, snapshotReply(snapshot)) {
		return nil
	}
	return api.Errorf(api.InvalidArgument, "ttl_ms: with no expiry, the retention rule of %s may delete %v at once, so its expiry stays; "+
		"to keep it, give it a name or a later expiry; to leave it to the rule, set accept_retention", snapshot.Namespace, id)
}

// ReadRetention returns what a pass over a namespace needs to know. It runs on shard 0.
func (s Expiries) ReadRetention(ctx context.Context, req *api.ReadRetentionRequest) (*api.ReadRetentionResponse, error) {
	f := newForm("get")
	namespace := f.namespace(req.Namespace)
	if f.err != nil {
		return nil, f.err
	}
	return decideInBackground(ctx, s, func(tx *catalog.Tx) (*api.ReadRetentionResponse, error) {
		reply := tx.Tenants().Retention(namespace)
		reply.Namespace = namespace
		reply.NowUnixMs = expiry.RetentionTime(tx)
		reply.ToTrash = tx.Usage().RuleHasTrial(namespace)
		reply.Paused = whyNotRetaining(tx.State)
		if reply.ToTrash && !req.HasTrash && reply.Paused == "" {
			reply.Paused = "a new rule's deletions go to the trash; finish upgrading the nodes"
		}
		return reply, nil
	})
}

func whyNotRetaining(state *schema.State) string {
	if err := expiry.MayRetain(state); err != nil {
		return err.Error()
	}
	return ""
}

// ClearSnapshots is ClearSnapshot for many. It runs on shard 0. With an intent of 0, it only
// reports whether the snapshot has a name.
func (s Expiries) ClearSnapshots(ctx context.Context, req *api.ClearSnapshotsRequest) (*api.ClearSnapshotsResponse, error) {
	f := newForm("tickets")
	var snapshots []ids.Snapshot
	for _, intent := range req.Intents {
		snapshots = append(snapshots, field(f, "snapshot", intent.Snapshot, ids.ParseSnapshot))
	}
	if f.err != nil {
		return nil, f.err
	}
	return decideInBackground(ctx, s, func(tx *catalog.Tx) (*api.ClearSnapshotsResponse, error) {
		reply := &api.ClearSnapshotsResponse{Paused: whyNotRetaining(tx.State)}
		if tx.State.AwaitsBases() { // A name may have moved to a copy that is in no backup and no log (C3).
			reply.Paused = cmp.Or(reply.Paused, "retention spares the snapshots that have had a name until every shard has been upgraded")
		}
		for i, id := range snapshots {
			tx.RestsOn(req.Intents[i].Intent) // as in ClearSnapshot
			reply.Named = append(reply.Named, names.Clear(tx, id, req.Intents[i].Intent) != nil)
		}
		return reply, nil
	})
}

// DeleteDue deletes snapshots for retention, in the same steps as DeleteSnapshot. One that
// is named meanwhile is left for the next pass.
func (s Expiries) DeleteDue(ctx context.Context, req *api.DeleteDueRequest) (*api.DeleteDueResponse, error) {
	snapshots, successors, err := s.parseDue(req)
	if err != nil {
		return nil, err
	}
	batch, unanswered := s.withoutAwaitedCopies(ctx, snapshots)
	batch, unread := s.withoutNeededCheckpoints(ctx, batch, successors)
	unanswered = cmp.Or(unread, unanswered)
	due := expiry.Due{Namespace: req.Namespace, Rule: req.RuleVersion, HasTrial: req.ToTrash, Now: req.NowUnixMs}
	first, err := s.deleteDue(ctx, due, batch, successors)
	if err != nil || len(first.toClear) == 0 {
		return &api.DeleteDueResponse{Deleted: int64(first.deleted)}, cmp.Or(err, unanswered)
	}
	cleared, err := s.clearAll(ctx, first.toClear)
	if err != nil {
		return nil, err
	}
	second, err := s.deleteDue(ctx, due, cleared, successors)
	return &api.DeleteDueResponse{Deleted: int64(first.deleted + second.deleted)}, cmp.Or(err, unanswered)
}

// withoutAwaitedCopies leaves out the copies to which a squash has yet to move a name. They are due as soon as they are
// published, if only that name keeps the original. The others are returned even if shard 0 does not answer.
func (s Expiries) withoutAwaitedCopies(ctx context.Context, snapshots []ids.Snapshot) (batch []expiry.Deleting, _ error) {
	var originals []expiry.Deleting
	copies := map[ids.Snapshot][]expiry.Deleting{} // by original
	for _, id := range snapshots {
		original := catalog.BeingSquashed(s.Arbiter.Committed().View, id)
		if original.Serial == 0 {
			batch = append(batch, expiry.Deleting{ID: id})
			continue
		}
		if copies[original] == nil {
			originals = append(originals, expiry.Deleting{ID: original})
		}
		copies[original] = append(copies[original], expiry.Deleting{ID: id})
	}
	if len(originals) == 0 {
		return batch, nil
	}
	nameless, err := s.clearAll(ctx, originals) // with no intents, this only asks
	for _, original := range nameless {
		batch = append(batch, copies[original.ID]...)
	}
	return batch, err
}

// parseDue returns the snapshots that a request wants deleted, and the successors of each.
func (s Expiries) parseDue(req *api.DeleteDueRequest) (snapshots []ids.Snapshot, successors map[ids.Snapshot][]ids.Snapshot, err error) {
	snapshots, err = s.ownSnapshots(req.Snapshots)
	if err != nil {
		return nil, nil, err
	}
	f := newForm("due")
	successors = map[ids.Snapshot][]ids.Snapshot{}
	for _, succession := range req.Successions {
		doomed, err := s.ownSnapshots(succession.Snapshots)
		if err != nil {
			return nil, nil, err
		}
		kept := f.successors("successors", succession.Successors)
		for _, id := range doomed {
			successors[id] = kept
		}
		snapshots = append(snapshots, doomed...)
	}
	return snapshots, successors, f.err
}

func (s core) ownSnapshots(texts []string) (snapshots []ids.Snapshot, _ error) {
	f := newForm("snapshots")
	for _, text := range texts {
		id := field(f, "snapshots", text, ids.ParseSnapshot)
		if id.Shard != s.ID {
			f.reject("snapshots", "%s is not on shard %d", text, s.ID)
		}
		snapshots = append(snapshots, id)
	}
	return snapshots, f.err
}

type dueResult struct {
	deleted       int
	toClear, left []expiry.Deleting
}

// deleteDue deletes those of a batch whose successors are all there, in the steps that replace.go describes.
func (s Expiries) deleteDue(ctx context.Context, due expiry.Due, batch []expiry.Deleting, successors map[ids.Snapshot][]ids.Snapshot) (dueResult, error) {
	var doomed, kept []ids.Snapshot
	for _, d := range batch {
		if len(successors[d.ID]) > 0 {
			doomed = append(doomed, d.ID)
			kept = append(kept, successors[d.ID]...)
		}
	}
	if len(doomed) == 0 {
		return s.decideDue(ctx, due, batch, func() bool { return false })
	}
	c := s.successors.confirm(ctx, due.Namespace, doomed, kept)
	defer s.replacements.finish(c.attempt)
	view := s.Arbiter.Committed()
	batch = slices.DeleteFunc(slices.Clone(batch), func(d expiry.Deleting) bool {
		// A rule deletes only what has no expiry. If a checkpoint leaves its sandbox meanwhile, the decision spares it.
		row, _ := view.Snapshot(d.ID)
		lasting := catalog.Lifespan{Sandbox: catalog.LifespanOf(view.View, row).Sandbox}
		return !c.outlast(due.Namespace, lasting, successors[d.ID])
	})
	if len(batch) == 0 {
		return dueResult{}, c.failure
	}
	for i := range batch {
		batch[i].KeptInstead = len(successors[batch[i].ID])
	}
	return s.decideDue(ctx, due, batch, c.attempt.hasEnded)
}

// decideDue takes as many decisions as a batch needs.
func (s Expiries) decideDue(ctx context.Context, due expiry.Due, batch []expiry.Deleting, attemptHasEnded func() bool) (all dueResult, _ error) {
	for {
		some, err := decideInBackground(ctx, s, func(tx *catalog.Tx) (r dueResult, err error) {
			if attemptHasEnded() {
				return r, errAttemptEnded
			}
			r.deleted, r.toClear, r.left, err = expiry.DeleteDue(tx, due, batch)
			return r, err
		})
		all.deleted += some.deleted
		all.toClear = append(all.toClear, some.toClear...)
		if err != nil || len(some.left) == 0 {
			return all, err
		}
		batch = some.left
	}
}

// clearAll returns the snapshots that shard 0 has found to have no name.
func (s Expiries) clearAll(ctx context.Context, batch []expiry.Deleting) (cleared []expiry.Deleting, _ error) {
	req := &api.ClearSnapshotsRequest{}
	for _, d := range batch {
		req.Intents = append(req.Intents, &api.Intent{Snapshot: d.ID.String(), Intent: d.Intent})
	}
	reply, err := s.Peers.ClearSnapshots(ctx, req)
	if err != nil {
		return nil, fmt.Errorf("asking shard 0 for the snapshots' names: %v", err)
	}
	if reply.Paused != "" { // shard 0 may have lost names that an operator will set again
		return nil, fmt.Errorf("on shard 0, %s", reply.Paused)
	}
	for i, named := range reply.Named {
		if !named {
			cleared = append(cleared, batch[i])
		}
	}
	return cleared, nil
}
