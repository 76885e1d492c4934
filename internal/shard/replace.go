package shard

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// copyCanReplace returns a check, for the decision that deletes a snapshot in favour of a copy.
// The caller's word is not enough. It may have named the wrong snapshot, or its request may be
// a late retry, from before the copy was deleted or lost.
//
// The snapshot counts as being replaced until done is called, and the check fails after that.
func (s *Shard) copyCanReplace(ctx context.Context, id, replacement ids.Snapshot) (check func(*catalog.Tx) error, done func()) {
	if replacement.Serial == 0 {
		return func(*catalog.Tx) error { return nil }, func() {}
	}
	attempt := s.replacements.begin(id)
	found, failure := s.askAboutCopy(ctx, replacement)
	check = func(tx *catalog.Tx) error {
		original, gone := tx.Snapshot(id)
		switch reason := api.ReasonOf(failure); {
		case gone != nil:
			return nil
		case attempt.ended.Load(): // the caller has left, and the decision runs late
			return errors.New("the replacement was given up")
		case reason == api.NotFound || reason == api.SnapshotDeleted || reason == api.InvalidArgument:
			return api.Errorf(reason, "replaced_by: %v stays, since %v cannot take its place: %v", id, replacement, failure)
		case failure != nil:
			return fmt.Errorf("asking the shard of the copy: %v", failure)
		case found.Namespace != original.Namespace || found.CreatedUnixMs != original.Created:
			return api.Errorf(api.InvalidArgument, "replaced_by: %v is not a copy of %v; publish it with copy_of", replacement, id)
		case found.ExpiresUnixMs != original.Expires:
			// The user has changed the expiry since the copy was published, so the copy might expire too soon.
			return api.Errorf(api.InvalidArgument, "replaced_by: the copy has another expiry than the snapshot; delete the copy, and make it again")
		}
		return nil
	}
	return check, func() { s.replacements.end(attempt) }
}

func (s *Shard) askAboutCopy(ctx context.Context, id ids.Snapshot) (*api.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	turn, err := s.Admission.replacing.Enter(ctx, "all callers", 1)
	if err != nil {
		return nil, err
	}
	defer turn.End()
	return s.Peers.CheckCopy(ctx, &api.CheckCopyRequest{Snapshot: id.String()})
}

// CheckCopy returns a snapshot if it can be restored: it is not deleted or being replaced, its key opens,
// and the bucket has every object of its chain now. A false 404 only keeps the original (I13).
func (s *Shard) CheckCopy(ctx context.Context, req *api.CheckCopyRequest) (*api.Snapshot, error) {
	f := newForm("copy")
	id := field(f, "snapshot", req.Snapshot, ids.ParseSnapshot)
	if f.err != nil {
		return nil, f.err
	}
	var layers []schema.Layer
	read := func(view catalog.Committed) (*api.Snapshot, error) {
		snapshot, err := view.Snapshot(id)
		if err != nil {
			return nil, err
		}
		state := view.State()
		if !view.Whole(&state, snapshot.Head) {
			return nil, api.Errorf(api.InvalidArgument, "a layer of snapshot %v is missing; run tidemark fsck", id)
		}
		layers = nil
		for _, entry := range view.Chain(snapshot.Head) {
			layers = append(layers, schema.Layer{ID: entry.ID, Spec: entry.Spec})
		}
		return snapshotReply(snapshot), s.checkUnwraps(snapshot)
	}
	if _, err := look(ctx, s, read); err != nil {
		return nil, err
	}
	verdicts, storeErr := s.Store.ReadTails(ctx, layers)
	// This comes before the last read, which then sees the deletion of an attempt that has ended.
	if s.replacements.has(id) {
		return nil, fmt.Errorf("snapshot %v is being replaced itself", id)
	}
	// The store may have been slow, and the snapshot deleted meanwhile.
	reply, err := look(ctx, s, read)
	if err != nil {
		return nil, err
	}
	if storeErr != nil {
		return nil, fmt.Errorf("asking the store about snapshot %v: %v", id, storeErr)
	}
	for _, layer := range layers {
		if !verdicts[layer.ID] {
			return nil, api.Errorf(api.InvalidArgument, "the bucket does not have layer %v as it was declared; run tidemark fsck", layer.ID)
		}
	}
	return reply, nil
}
