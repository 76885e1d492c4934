package shard

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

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
	// maxLifetime keeps sums of times far from overflow.
	maxLifetime = 200 * 365 * 24 * time.Hour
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

// rule checks a retention rule, which may be absent.
func (f *form) rule(rule *api.RetentionRule) {
	if rule == nil {
		return
	}
	f.labels(rule.Labels)
	f.lifetime("rule.older_than_ms", rule.OlderThanMs)
	f.text("rule.per_label", rule.PerLabel, 0, maxName)
	switch {
	case len(rule.ProtoReflect().GetUnknown()) > 0:
		f.reject("rule", "it has a field that this version does not know, and which might spare some snapshots")
	case rule.KeepLast < 0 || rule.KeepLast > maxKeepLast:
		f.reject("rule.keep_last", "use 0 to %d", maxKeepLast)
	case rule.KeepLast == 0 && rule.OlderThanMs == 0:
		f.reject("rule", "set older_than_ms or keep_last, or it would delete every snapshot; to remove a rule, send none")
	case rule.KeepLast == 0 && rule.PerLabel != "":
		f.reject("rule.per_label", "it needs keep_last")
	}
}

// CheckRule says what is wrong with a retention rule, if anything is.
func CheckRule(rule *api.RetentionRule) error {
	var f form
	f.rule(rule)
	return f.err
}

// SetExpiry changes when a snapshot expires.
func (s *Shard) SetExpiry(ctx context.Context, req *api.SetExpiryRequest) (*api.SetExpiryResponse, error) {
	f := newForm("expiry")
	id := field(f, "snapshot", req.Snapshot, ids.ParseSnapshot)
	ttl := f.lifetime("ttl_ms", req.TtlMs)
	request := f.fingerprint(req.Token)
	if f.err != nil {
		return nil, f.err
	}
	var mustStay error
	if ttl == 0 && !req.AcceptRetention {
		mustStay = s.checkNoRuleCovers(ctx, id)
	}
	snapshot, err := decide(ctx, s, func(tx *catalog.Tx) (schema.Snapshot, error) { return expiry.SetExpiry(tx, request, id, ttl, mustStay) })
	if err != nil {
		return nil, err
	}
	return &api.SetExpiryResponse{Snapshot: snapshotReply(snapshot)}, nil
}

// checkNoRuleCovers fails if a retention rule would apply to a snapshot once it has no expiry.
// Whoever removes an expiry wants to keep the snapshot, and the rule might delete it at once.
func (s *Shard) checkNoRuleCovers(ctx context.Context, id ids.Snapshot) error {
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
func (s *Shard) ReadRetention(ctx context.Context, req *api.ReadRetentionRequest) (*api.ReadRetentionResponse, error) {
	f := newForm("get")
	namespace := f.namespace(req.Namespace)
	if f.err != nil {
		return nil, f.err
	}
	return decideInBackground(ctx, s, func(tx *catalog.Tx) (*api.ReadRetentionResponse, error) {
		reply := tx.Tenants().Retention(namespace)
		reply.Namespace = namespace
		reply.NowUnixMs = expiry.RetentionTime(tx)
		reply.Paused = whyNotRetaining(tx.State)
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
func (s *Shard) ClearSnapshots(ctx context.Context, req *api.ClearSnapshotsRequest) (*api.ClearSnapshotsResponse, error) {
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
		for i, id := range snapshots {
			reply.Named = append(reply.Named, names.Clear(tx, id, req.Intents[i].Intent) != nil)
		}
		return reply, nil
	})
}

// DeleteDue deletes snapshots for retention, in the same steps as DeleteSnapshot. One that
// is named meanwhile is left for the next pass.
func (s *Shard) DeleteDue(ctx context.Context, req *api.DeleteDueRequest) (*api.DeleteDueResponse, error) {
	snapshots, err := s.ownSnapshots(req.Snapshots)
	if err != nil {
		return nil, err
	}
	var batch []expiry.Deleting
	for _, id := range snapshots {
		_, _ = s.Arbiter.Committed().Snapshot(id) // prefetch the row, so that the arbiter does not wait for it
		batch = append(batch, expiry.Deleting{ID: id})
	}
	due := expiry.Due{Namespace: req.Namespace, Rule: req.RuleVersion, Now: req.NowUnixMs}
	first, err := s.deleteDue(ctx, due, batch)
	if err != nil || len(first.toClear) == 0 {
		return &api.DeleteDueResponse{Deleted: int64(first.deleted)}, err
	}
	cleared, err := s.clearAll(ctx, first.toClear)
	if err != nil {
		return nil, err
	}
	second, err := s.deleteDue(ctx, due, cleared)
	return &api.DeleteDueResponse{Deleted: int64(first.deleted + second.deleted)}, err
}

func (s *Shard) ownSnapshots(texts []string) (snapshots []ids.Snapshot, _ error) {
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
	deleted int
	toClear []expiry.Deleting
}

func (s *Shard) deleteDue(ctx context.Context, due expiry.Due, batch []expiry.Deleting) (dueResult, error) {
	return decideInBackground(ctx, s, func(tx *catalog.Tx) (r dueResult, err error) {
		r.deleted, r.toClear, err = expiry.DeleteDue(tx, due, batch)
		return r, err
	})
}

// clearAll returns the snapshots that shard 0 has found to have no name.
func (s *Shard) clearAll(ctx context.Context, batch []expiry.Deleting) (cleared []expiry.Deleting, _ error) {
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

// CheckKept says which of some snapshots can be restored, and have no expiry. Retention deletes
// older snapshots only after this confirmation. It fails if any shard that has a part of their
// chains cannot confirm that it is intact.
func (s *Shard) CheckKept(ctx context.Context, req *api.CheckKeptRequest) (*api.CheckKeptResponse, error) {
	snapshots, err := s.ownSnapshots(req.Snapshots)
	if err != nil {
		return nil, err
	}
	others := map[ids.Shard]bool{}
	reply, err := look(ctx, s, func(view catalog.Committed) (*api.CheckKeptResponse, error) {
		reply := &api.CheckKeptResponse{}
		state := view.State()
		for _, id := range snapshots {
			snapshot, gone := view.Snapshot(id)
			if gone != nil || snapshot.Expires != 0 || !view.Whole(&state, snapshot.Head) {
				continue
			}
			if s.checkUnwraps(snapshot) != nil {
				continue
			}
			for _, e := range view.Chain(snapshot.Head) {
				others[e.ID.Shard] = true
			}
			reply.Kept = append(reply.Kept, id.String())
		}
		return reply, nil
	})
	if err != nil {
		return nil, err
	}
	// The committed state lacks some things that only this epoch knows, so this check runs as a
	// decision.
	_, err = decideInBackground(ctx, s, func(tx *catalog.Tx) (struct{}, error) { return struct{}{}, expiry.MayRetain(tx.State) })
	if err != nil {
		return nil, err
	}
	delete(others, s.ID)
	for _, other := range slices.Sorted(maps.Keys(others)) {
		if _, err := s.Peers.CheckKept(ctx, &api.CheckKeptRequest{Shard: uint32(other)}); err != nil {
			return nil, fmt.Errorf("shard %d has layers of the newest snapshots: %v", other, err)
		}
	}
	return reply, nil
}
