package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// lookUpTimeout bounds how long a request waits for another shard, if it may do without the answer.
	lookUpTimeout = 2 * time.Second
	// neededLookUpTimeout is for an answer without which it can never succeed, so it outlasts that of a
	// shard with a slow disk or store. It leaves time for the decision, which a retry needs anyway (I8).
	neededLookUpTimeout = 8 * time.Second
)

// LookUpAge describes the snapshot or layer that a publish on another shard names.
func (s Ages) LookUpAge(ctx context.Context, req *api.LookUpAgeRequest) (*api.Snapshot, error) {
	if layer, err := ids.ParseLayer(req.Id); err == nil {
		return look(ctx, s, func(view catalog.Committed) (*api.Snapshot, error) {
			age := &api.Snapshot{CreatedUnixMs: policy.LastPublished(view.View, layer)}
			if req.HolderNumber != 0 {
				age.BeganUnixMs = policy.HeldSince(view.View, req.HolderNumber, layer)
			}
			if req.MarksIn != "" {
				marks, _ := policy.MarksOfChain(view.View, layer, req.MarksIn)
				age.Marks = marksReply(marks)
			}
			return age, nil
		})
	}
	f := newForm("age")
	id := field(f, "id", req.Id, ids.ParseSnapshot)
	if f.err != nil {
		return nil, f.err
	}
	var stamp uint64
	read := func(view catalog.Committed) (*api.Snapshot, error) {
		snapshot, err := view.Snapshot(id)
		stamp = snapshot.Stamp
		if err == schema.UnknownSnapshot {
			return nil, err
		}
		age := snapshotReply(snapshot)
		if snapshot.Deleted {
			t, _ := view.Trashed(id.Serial)
			age.TrashedUntilUnixMs = t.Until
		}
		if req.FindPush {
			showFinishedPush(age, view.View, snapshot)
			catalog.LifespanOf(view.View, snapshot).Show(age)
		}
		return age, nil
	}
	if req.FindPush {
		return look(ctx, s, read)
	}
	// This shows no more than GetSnapshot does, and an AddLayers under a grant may be waiting for it.
	return lookAnd(ctx, s, read, func(tx *catalog.Tx) {
		tx.AllowEarly()
		tx.RestsOn(stamp)
	})
}

var errLookUpLate = errors.New("a shard has not answered in time")

// lookUp asks a shard, which may be this one, and waits for a limited time.
func lookUp[Req, Reply any](ctx context.Context, limit time.Duration, ask func(context.Context, Req) (Reply, error), req Req) (none Reply, _ error) {
	if batch.WouldWait(ctx) {
		return none, ctx.Err()
	}
	deadline := time.Now().Add(limit)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	reply, err := ask(ctx, req)
	if err != nil && !time.Now().Before(deadline) {
		err = fmt.Errorf("%w: %w", errLookUpLate, err)
	}
	return reply, err
}

// parseFollows checks the ID of a snapshot or a layer.
func parseFollows(id string) (string, error) {
	if _, err := ids.ParseLayer(id); err == nil {
		return id, nil
	}
	_, err := ids.ParseSnapshot(id)
	return id, err
}

// follow gives a publish the time that its snapshot must come after and, if it is to inherit them, its marks. A checkpoint
// does not fail if a lookup fails. The present is later anyway, and a snapshot with no marks only displaces less.
func (s Ages) follow(ctx context.Context, publish *catalog.Publish, follows string, inheritsMarks bool) {
	req := &api.LookUpAgeRequest{Id: follows}
	if inheritsMarks {
		req.MarksIn = publish.Namespace
	}
	if inheritsMarks && follows == "" {
		var elsewhere ids.Layer
		publish.Marks, elsewhere = policy.MarksOfChain(s.committed(ctx).View, publish.Head, publish.Namespace)
		if elsewhere.Serial != 0 {
			req.Id = elsewhere.String()
		}
	}
	if req.Id == "" {
		return
	}
	earlier, _ := lookUp(ctx, lookUpTimeout, s.Peers.LookUpAge, req)
	publish.After = earlier.GetCreatedUnixMs()
	if inheritsMarks {
		publish.Marks = parseMarks(earlier.GetMarks())
	}
}

// awaitDate holds the answer to a publish back. A snapshot's date may be a little in the future.
// Descendants on this shard are dated after it all the same, but those on other shards go by their clocks. So if there may
// be any, the caller hears of the snapshot only once its date has passed.
func (s Ages) awaitDate(ctx context.Context, published *schema.Snapshot) error {
	const margin = 100 * time.Millisecond // each ancestor may have added a millisecond
	if s.sleep == nil {
		return nil
	}
	view := s.committed(ctx)
	if !policy.MayHaveForeignDescendants(view.View, published.Head) {
		return nil
	}
	layer, _ := view.LayerOrLink(published.Head.Serial)
	if view.State().Shards < 2 || layer.Published != published.Created {
		return nil
	}
	if !batch.WouldWait(ctx) {
		s.sleep(ctx, policy.MostAhead+margin)
	}
	return ctx.Err()
}

// original looks up the snapshot that a publish claims to copy. What it finds
// is left to the decision, because a retry must get its first answer even if
// the original has since been deleted, or its shard is down (I8).
func (s Ages) original(ctx context.Context, copyOf, namespace string, labels map[string]string) (*policy.Original, error) {
	if copyOf == "" {
		return nil, nil
	}
	found, err := lookUp(ctx, neededLookUpTimeout, s.Peers.LookUpAge, &api.LookUpAgeRequest{Id: copyOf, FindPush: true})
	switch {
	case api.ReasonOf(err) == api.NotFound:
		return &policy.Original{Refusal: schema.UnknownSnapshot}, nil
	case err != nil:
		return &policy.Original{}, nil
	case found.Deleted:
		return &policy.Original{Refusal: schema.SnapshotDeleted}, nil
	case found.Namespace != namespace || !maps.Equal(found.Labels, labels):
		return nil, api.Errorf(api.InvalidArgument, "copy_of: a copy must have the namespace and the labels of its original")
	}
	id, _ := ids.ParseSnapshot(copyOf) // Publish has checked it
	origin := schema.Origin{Began: found.BeganUnixMs, Writer: parseWriter(found.Writer), Step: found.Step, Uploaded: found.UploadBeganUnixMs}
	if found.FinishedPush { // no hold says anything about the copy
		origin = schema.Origin{Began: origin.Began}
	}
	marks := parseMarks(found.Marks)
	if found.Sandbox != "" { // The copy is in no sandbox; see schema.Snapshot.LeaveSandbox.
		origin, marks = schema.Origin{}, nil
	}
	return &policy.Original{
		ID: id, Created: found.CreatedUnixMs, Expires: found.ExpiresUnixMs, LatestCreated: found.LatestCreatedUnixMs,
		Released: found.ReleasedUnixMs, Undeleted: found.UndeletedUnixMs, Origin: origin, Marks: marks,
	}, nil
}

// created checks the date that a snapshot brings from another repository.
func (f *form) created(req *api.PublishRequest) int64 {
	switch {
	case req.CreatedUnixMs == 0:
		return 0
	case req.CreatedUnixMs < 0:
		f.reject("created_unix_ms", "give a time in milliseconds since 1970, or 0 for the present")
	case req.CopyOf != "", req.Checkpoint != nil:
		f.reject("created_unix_ms", "leave it out of a copy, and of a checkpoint")
	}
	f.see(fmt.Sprint("created ", req.CreatedUnixMs))
	return req.CreatedUnixMs
}

// origin checks what a publish says about its writer. A retry may change those fields, so they are not in the fingerprint.
func (f *form) origin(req *api.PublishRequest) schema.Origin {
	if req.BeganUnixMs < 0 {
		f.reject("began_unix_ms", "give a time in milliseconds since 1970, or 0 for the default")
	}
	if req.BeganConfirmed && req.BeganUnixMs == 0 {
		f.reject("began_confirmed", "it needs began_unix_ms")
	}
	if req.Step < 0 || req.Step != 0 && req.Writer == "" {
		f.reject("step", "it needs a writer, and cannot be negative")
	}
	origin := schema.Origin{Began: req.BeganUnixMs, Step: req.Step}
	if req.Writer != "" {
		origin.Writer = policy.WriterID(cmp.Or(req.FirstHolder, req.Holder), req.Writer)
	}
	return origin
}

// lookUpHoldings finds out what a publisher's holds say about its writer. See policy/origin.go.
func (s Ages) lookUpHoldings(ctx context.Context, publish *catalog.Publish, follows string) (policy.Holdings, error) {
	view := s.committed(ctx)
	held := policy.Holdings{Holder: publish.Holder}
	held.Head, _ = policy.OldestHold(view.View, publish.Holder.Number, publish.Head)
	if publish.Origin.Began != 0 {
		return held, view.Err()
	}
	deadline := time.Now().Add(lookUpTimeout)
	head, _ := view.LayerOrLink(publish.Head.Serial)
	followed, _ := ids.ParseLayer(follows) // it is zero for a snapshot's ID
	for _, layer := range []ids.Layer{publish.Head, head.Parent, followed} {
		if since := s.heldSince(ctx, time.Until(deadline), view, publish.Holder, layer); since != 0 {
			held.Since = min(since, cmp.Or(held.Since, since))
		}
	}
	return held, view.Err()
}

// heldSince is policy.HeldSince for a layer of any shard, or for none. A publish does not fail
// if that shard is down. It then displaces no other push.
func (s Ages) heldSince(ctx context.Context, limit time.Duration, view catalog.Committed, holder ids.Holder, layer ids.Layer) int64 {
	if layer.Serial == 0 {
		return 0
	}
	if layer.Shard == s.ID {
		return policy.HeldSince(view.View, holder.Number, layer)
	}
	if link, found := view.LinkTo(layer); found {
		if _, mayHold := policy.OldestHold(view.View, holder.Number, link.ID); mayHold { // It has opened a sandbox that starts there.
			return policy.LongAgo
		}
	}
	age, err := lookUp(ctx, limit, s.Peers.LookUpAge, &api.LookUpAgeRequest{Id: layer.String(), HolderNumber: holder.Number})
	if err != nil {
		return policy.LongAgo
	}
	return age.BeganUnixMs
}
